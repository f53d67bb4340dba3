package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients sent and received against the promises. It has no clock: all times come from the caller, on one
 * monotonic scale. Thread-safe. The record methods are fast, also while another thread is checking rankings.
 *
 * <p>Record each acknowledgement and each read when it completes. A request of unknown outcome is not recorded: retry it
 * with the same producer sequence and record that acknowledgement. An answer that already counts such a request waits
 * until then. Call {@link #checkRankings} at any time, and {@link #finish} when no request is unresolved.
 */
public final class HistoryChecker {
    /** The longest time for which an answer may omit an acknowledged event without a stale flag. */
    public static final long FRESHNESS_BOUND_MS = 2000;

    private final Violations violations = new Violations();
    private final BatchHistory batches = new BatchHistory();
    private final AcknowledgedEventsDurable durability = new AcknowledgedEventsDurable(batches, violations);
    private final List<RankingHistory> rankings = new CopyOnWriteArrayList<>();
    private final RecordedEvents recordedEvents = new RecordedEvents();
    private final RankingChecker reachableRankingChecker = new RankingChecker(recordedEvents, 1);
    private final List<TopK> uncheckedReachableAnswers = new ArrayList<>();

    /** Held while the oracles run, which is without the lock on {@code this}. */
    private final Object rankingLock = new Object();

    /** Creates a checker for the default ranking of arbitrary keys, which go to {@link #recordBatch(SavedBatch, List)}. */
    public static HistoryChecker createForRecordedKeys() {
        var checker = new HistoryChecker();
        checker.addRanking(
                RankingModel.DEFAULT_NAME,
                RankingModel.DEFAULT,
                Long.MIN_VALUE,
                new RankingChecker(checker.recordedEvents, 1));
        return checker;
    }

    /** Starts to check the ranking {@code name}, in place of an earlier one of that name. */
    public synchronized void addRanking(String name, RankingModel model, long timeMs, RankingChecker rankingChecker) {
        deleteRanking(name, timeMs);
        rankings.add(new RankingHistory(name, model, timeMs, rankingChecker, batches, violations));
    }

    /** Records that the ranking {@code name} need not count further events. */
    public synchronized void deleteRanking(String name, long timeMs) {
        findRanking(name).ifPresent(ranking -> ranking.markDeleted(timeMs));
    }

    private Optional<RankingHistory> findRanking(String name) {
        return rankings.stream()
                .filter(ranking -> ranking.name.equals(name) && !ranking.isDeleted())
                .findFirst();
    }

    /** Records a batch and its valid keys. A batch may be recorded again for each duplicate acknowledgement. */
    public synchronized void recordBatch(SavedBatch batch, List<String> keys) {
        if (durability.addBatch(batch, keys.size())
                && !recordedEvents.add(batch.log(), Math.toIntExact(batch.first() - 1), keys)) {
            durability.reportPositions(batch, "for two batches with different keys");
        }
    }

    /**
     * Records a batch that the log's only producer sent after {@code previousEventCount} acknowledged events, and
     * returns whether the site put it directly after them.
     */
    public synchronized boolean recordBatch(SavedBatch batch, long previousEventCount, long eventCount) {
        if (batch.first() != previousEventCount + 1) {
            durability.reportPositions(
                    batch,
                    "after " + previousEventCount + " events: it lost or repeated events, or has another producer");
            return false;
        }
        return durability.addBatch(batch, eventCount);
    }

    /** Records an answer of a ranking or its stream, and returns whether the ranking is checked and the version new. */
    public synchronized boolean recordRead(String rankingName, Read read) {
        return findRanking(rankingName).map(ranking -> ranking.addRead(read)).orElse(false);
    }

    /** Records an answer of a ranking's current view or its stream. */
    public synchronized void recordCurrentRead(String rankingName, Read read) {
        findRanking(rankingName).ifPresent(ranking -> ranking.addCurrentRead(read));
    }

    /** Records an answer of {@code /v1/topk/reachable}, whose ranking is compared with the recorded keys. */
    public synchronized void recordReachableAnswer(TopK answer) {
        uncheckedReachableAnswers.add(answer);
    }

    /** Checks the recorded versions whose events are all known, and returns all violations so far. */
    public List<Violation> checkRankings() {
        return checkRankings(Long.MAX_VALUE);
    }

    /** As {@link #checkRankings()}, up to the first version that was received at or after {@code beforeMs}. */
    public List<Violation> checkRankings(long beforeMs) {
        checkPendingAnswers(beforeMs, /* isFinal= */ false);
        return violations.toList();
    }

    /** Returns whether the newest version of each ranking counts every acknowledged event. */
    public synchronized boolean isEveryBatchCounted() {
        return rankings.stream().allMatch(RankingHistory::isEveryBatchCounted);
    }

    /** Checks the delay of the batches acknowledged in {@code [fromMs, toMs)}, an interval that no fault affected. */
    public synchronized void checkDelay(long fromMs, long toMs, long maxDelayMs) {
        for (RankingHistory ranking : rankings) {
            long delayMs = ranking.getDelayStatistics(fromMs, toMs).maxMs();
            if (delayMs > maxDelayMs) {
                ranking.violations.add(
                        Promise.P4,
                        "no answer counted an event for " + delayMs + " ms after its acknowledgement; the limit is "
                                + maxDelayMs + " ms");
            }
        }
    }

    /** Checks the totals of an interval in which the ranking was stable. */
    public void checkMessageCount(long messageCount, long eventCount) {
        MessageBudget.check(messageCount, eventCount, violations);
    }

    /** Returns the delay of the batches acknowledged in {@code [fromMs, toMs)}, over all rankings. */
    public synchronized DelayStatistics getDelayStatistics(long fromMs, long toMs) {
        return DelayStatistics.merge(rankings.stream()
                .map(ranking -> ranking.getDelayStatistics(fromMs, toMs))
                .toList());
    }

    /** Returns the statistics of each ranking, with the delay of the batches acknowledged from {@code fromMs} on. */
    public synchronized List<RankingStatistics> getRankingStatistics(long fromMs) {
        return rankings.stream()
                .map(ranking -> ranking.createStatistics(fromMs))
                .toList();
    }

    /** Returns the number of versions that have been compared with the oracle. */
    public synchronized long getCheckedVersionCount() {
        return rankings.stream().mapToLong(RankingHistory::getCheckedCount).sum();
    }

    /**
     * Checks all remaining versions, and that the newest one counts every acknowledged event. Returns all violations, at
     * most 10 for each promise.
     */
    public List<Violation> finish() {
        return finish(/* mayEndBlocked= */ false);
    }

    /** As {@link #finish()}. With {@code mayEndBlocked}, the newest version may instead say that it is blocked. */
    public List<Violation> finish(boolean mayEndBlocked) {
        checkPendingAnswers(Long.MAX_VALUE, /* isFinal= */ true);
        synchronized (this) {
            rankings.forEach(ranking -> ranking.checkFinalAnswer(mayEndBlocked));
        }
        return violations.toList();
    }

    private void checkPendingAnswers(long beforeMs, boolean isFinal) {
        synchronized (rankingLock) {
            for (RankingHistory ranking : rankings) {
                TopK answer;
                while ((answer = pollAnswer(ranking, beforeMs, isFinal)) != null) {
                    ranking.violations.addAll(ranking.rankingChecker.check(answer));
                }
            }
            for (TopK reachableAnswer : pollReachableAnswers(isFinal)) {
                violations.addAll(reachableRankingChecker.check(reachableAnswer));
            }
        }
    }

    private synchronized @Nullable TopK pollAnswer(RankingHistory ranking, long beforeMs, boolean isFinal) {
        return ranking.pollAnswer(beforeMs, isFinal);
    }

    private synchronized List<TopK> pollReachableAnswers(boolean isFinal) {
        List<TopK> answers = new ArrayList<>();
        uncheckedReachableAnswers.removeIf(
                answer -> (isFinal || reachableRankingChecker.isCheckable(answer)) && answers.add(answer));
        return answers;
    }
}
