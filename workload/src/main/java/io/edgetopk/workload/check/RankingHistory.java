package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reads of one ranking, and the checks that apply to them. {@link HistoryChecker} synchronizes the calls. */
final class RankingHistory {
    final String name;
    final Violations violations;
    final RankingChecker rankingChecker;

    private final RankingModel model;
    private final long definedAtMs;
    private final AcknowledgedEventsDurable durability;
    private final MonotonicVersion monotonicVersion;
    private final MonotonicVersion currentVersion;
    private final StaleSiteReported staleSiteReported;
    private final AnswerDelay answerDelay;

    /** Labels are not known here, so a ranking over labelled sites must count the sites that it last listed as not retired. */
    private final Set<String> memberIds = new HashSet<>();

    private final Queue<Read> uncheckedReads =
            new PriorityQueue<>(Comparator.comparingLong(read -> read.answer().version()));
    private @Nullable TopK latestAnswer;
    private long polledCount;
    private long deletedAtMs = Long.MAX_VALUE;

    RankingHistory(
            String name,
            RankingModel model,
            long definedAtMs,
            RankingChecker rankingChecker,
            BatchHistory allBatches,
            Violations allViolations) {
        BatchHistory batches = allBatches.selectSites(siteId -> !model.isRegional() || memberIds.contains(siteId));
        this.name = name;
        this.model = model;
        this.definedAtMs = definedAtMs;
        this.rankingChecker = rankingChecker;
        violations = name.equals(RankingModel.DEFAULT_NAME)
                ? allViolations
                : allViolations.withPrefix("ranking=" + name + " ");
        durability = new AcknowledgedEventsDurable(batches, violations);
        monotonicVersion = new MonotonicVersion(violations);
        currentVersion = new MonotonicVersion(violations.withPrefix("current "));
        staleSiteReported = new StaleSiteReported(batches, violations);
        answerDelay = new AnswerDelay(batches);
    }

    /** Returns whether the version of {@code read} is new. */
    boolean addRead(Read read) {
        staleSiteReported.checkRead(read);
        checkWindowLengths(read);
        answerDelay.addRead(read);
        if (!monotonicVersion.checkRead(read)) {
            return false;
        }
        staleSiteReported.checkStatus(read.answer());
        uncheckedReads.add(read);
        if (latestAnswer == null || read.answer().version() > latestAnswer.version()) {
            latestAnswer = read.answer();
            memberIds.clear();
            latestAnswer.sites().stream()
                    .filter(site -> site.state() != TopK.SiteState.RETIRED)
                    .forEach(site -> memberIds.add(site.id()));
        }
        return true;
    }

    /** The versions of the view and of the main answer both follow the leader's clock, so one queue keeps the oracle's steps short. */
    void addCurrentRead(Read read) {
        staleSiteReported.checkRead(read);
        checkWindowLengths(read);
        if (currentVersion.checkRead(read)) {
            AnswerRules.checkScope(read.answer())
                    .or(() -> AnswerRules.checkStatus(read.answer()))
                    .ifPresent(violations::add);
            uncheckedReads.add(read);
        }
    }

    /** A site that is not stale covers at least the window, and at most one step and 2 s more. */
    private void checkWindowLengths(Read read) {
        Duration window = model.window();
        for (TopK.Site site : read.answer().sites()) {
            if (window == null || site.stale()) {
                continue;
            }
            Instant start = site.windowStart();
            long maxLengthMs = window.plus(model.step()).toMillis() + HistoryChecker.FRESHNESS_BOUND_MS;
            if (start == null
                    || read.completedAtMs() - start.toEpochMilli() < window.toMillis()
                    || read.startedAtMs() - start.toEpochMilli() > maxLengthMs) {
                violations.add(
                        Promise.P4,
                        "version=" + read.answer().version() + " has " + site + " in a read from "
                                + Instant.ofEpochMilli(read.startedAtMs()) + " to "
                                + Instant.ofEpochMilli(read.completedAtMs())
                                + ", but window=" + window + " step=" + model.step());
            }
        }
    }

    /** Returns the oldest unchecked version if it was received before {@code beforeMs}, and its events are known. */
    @Nullable
    TopK pollAnswer(long beforeMs, boolean isFinal) {
        Read read = uncheckedReads.peek();
        if (read == null
                || read.completedAtMs() >= beforeMs
                || (!isFinal && !rankingChecker.isCheckable(read.answer()))) {
            return null;
        }
        uncheckedReads.remove();
        durability.checkBatchBoundaries(read.answer());
        polledCount++;
        return read.answer();
    }

    void markDeleted(long timeMs) {
        deletedAtMs = timeMs;
    }

    boolean isDeleted() {
        return deletedAtMs != Long.MAX_VALUE;
    }

    boolean isEveryBatchCounted() {
        return isDeleted() || (latestAnswer != null && durability.isComplete(latestAnswer));
    }

    void checkFinalAnswer(boolean mayEndBlocked) {
        if (isDeleted()) {
            return;
        }
        if (latestAnswer == null) {
            violations.add(Promise.P1, "no reader received an answer");
        } else if (!mayEndBlocked || latestAnswer.status() != TopK.Status.BLOCKED) {
            durability.checkFinalAnswer(latestAnswer);
        }
    }

    /** Returns the delay of the batches acknowledged in {@code [fromMs, toMs)} while the ranking existed. */
    DelayStatistics getDelayStatistics(long fromMs, long toMs) {
        return answerDelay.getStatistics(Math.max(fromMs, definedAtMs), Math.min(toMs, deletedAtMs));
    }

    RankingStatistics createStatistics(long fromMs) {
        long skippedCount = rankingChecker.getSkippedCount();
        return new RankingStatistics(
                name, polledCount - skippedCount, skippedCount, getDelayStatistics(fromMs, Long.MAX_VALUE));
    }

    long getCheckedCount() {
        return polledCount - rankingChecker.getSkippedCount();
    }
}
