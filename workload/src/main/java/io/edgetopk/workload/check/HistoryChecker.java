package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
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
    private final MonotonicVersion monotonicVersion = new MonotonicVersion(violations);
    private final StaleSiteReported staleSiteReported = new StaleSiteReported(batches, violations);
    private final AnswerDelay answerDelay = new AnswerDelay(batches);
    private final Queue<Read> uncheckedReads =
            new PriorityQueue<>(Comparator.comparingLong(read -> read.answer().version()));
    private final RecordedEvents recordedEvents = new RecordedEvents();
    private final RankingChecker reachableRankingChecker = new RankingChecker(recordedEvents, 1);
    private final List<TopK> uncheckedReachableAnswers = new ArrayList<>();

    /** Held while the oracles run, which is without the lock on {@code this}. */
    private final Object rankingLock = new Object();

    private final RankingChecker rankingChecker;
    private @Nullable TopK latestAnswer;
    private long checkedVersionCount;

    /** Creates a checker for arbitrary keys, which are passed to {@link #recordBatch(SavedBatch, List)}. */
    public HistoryChecker() {
        this.rankingChecker = new RankingChecker(recordedEvents, 1);
    }

    /** Creates a checker for batches that are passed to {@link #recordBatch(SavedBatch, long, long)} without keys. */
    public HistoryChecker(RankingChecker rankingChecker) {
        this.rankingChecker = rankingChecker;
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

    /** Records an answer of {@code /v1/topk} or its stream, and returns whether its version is new to the checker. */
    public synchronized boolean recordRead(Read read) {
        staleSiteReported.checkRead(read);
        answerDelay.addRead(read);
        if (!monotonicVersion.checkRead(read)) {
            return false;
        }
        staleSiteReported.checkStatus(read.answer());
        uncheckedReads.add(read);
        if (latestAnswer == null || read.answer().version() > latestAnswer.version()) {
            latestAnswer = read.answer();
        }
        return true;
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

    /** Returns whether the newest recorded version counts every acknowledged event. */
    public synchronized boolean isEveryBatchCounted() {
        return latestAnswer != null && durability.isComplete(latestAnswer);
    }

    /** Checks the delay of the batches acknowledged in {@code [fromMs, toMs)}, an interval that no fault affected. */
    public synchronized void checkDelay(long fromMs, long toMs, long maxDelayMs) {
        answerDelay.check(fromMs, toMs, maxDelayMs, violations);
    }

    /** Checks the totals of an interval in which the ranking was stable. */
    public void checkMessageCount(long messageCount, long eventCount) {
        MessageBudget.check(messageCount, eventCount, violations);
    }

    /** Returns the delay of the batches acknowledged in {@code [fromMs, toMs)}. */
    public synchronized DelayStatistics getDelayStatistics(long fromMs, long toMs) {
        return answerDelay.getStatistics(fromMs, toMs);
    }

    /** Returns the number of versions that have been compared with the oracle. */
    public synchronized long getCheckedVersionCount() {
        return checkedVersionCount;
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
            if (latestAnswer == null) {
                violations.add(Promise.P1, "no reader received an answer");
            } else if (!mayEndBlocked || latestAnswer.status() != TopK.Status.BLOCKED) {
                durability.checkFinalAnswer(latestAnswer);
            }
        }
        return violations.toList();
    }

    private void checkPendingAnswers(long beforeMs, boolean isFinal) {
        synchronized (rankingLock) {
            TopK answer;
            while ((answer = pollAnswer(beforeMs, isFinal)) != null) {
                violations.addAll(rankingChecker.check(answer));
                countCheckedVersion();
            }
            for (TopK reachableAnswer : pollReachableAnswers(isFinal)) {
                violations.addAll(reachableRankingChecker.check(reachableAnswer));
            }
        }
    }

    private synchronized @Nullable TopK pollAnswer(long beforeMs, boolean isFinal) {
        Read read = uncheckedReads.peek();
        if (read == null
                || read.completedAtMs() >= beforeMs
                || (!isFinal && !rankingChecker.isCheckable(read.answer()))) {
            return null;
        }
        uncheckedReads.remove();
        durability.checkBatchBoundaries(read.answer());
        return read.answer();
    }

    private synchronized List<TopK> pollReachableAnswers(boolean isFinal) {
        List<TopK> answers = new ArrayList<>();
        uncheckedReachableAnswers.removeIf(
                answer -> (isFinal || reachableRankingChecker.isCheckable(answer)) && answers.add(answer));
        return answers;
    }

    private synchronized void countCheckedVersion() {
        checkedVersionCount++;
    }
}
