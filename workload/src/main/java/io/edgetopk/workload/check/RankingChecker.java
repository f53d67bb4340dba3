package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Compares answers with the oracle. It is fastest on increasing versions. Not thread-safe. */
public final class RankingChecker {
    private final EventSource events;
    private final Oracle oracle;

    /**
     * For answers that omit sites or ranks. They advance while the complete answer does not, and one oracle would count the
     * events between the two again for each version.
     */
    private final Oracle partialOracle;

    private final AtomicLong skippedCount = new AtomicLong();

    public RankingChecker(EventSource events, int threadCount) {
        this.events = events;
        this.oracle = new Oracle(events, threadCount);
        this.partialOracle = new Oracle(events, threadCount);
    }

    /** Returns whether all events up to the watermarks of {@code answer} are known. */
    boolean isCheckable(TopK answer) {
        return findUnknownEvents(answer).isEmpty();
    }

    /** Returns the violations of P2 and of the count bounds, or of P1 if {@code answer} counts unknown events. */
    public List<Violation> check(TopK answer) {
        Violations violations = new Violations();
        Optional<Map.Entry<LogId, Long>> unknown = findUnknownEvents(answer);
        if (unknown.isPresent()) {
            LogId log = unknown.get().getKey();
            violations.add(
                    Promise.P1,
                    "version=" + answer.version() + " " + log + " has watermark="
                            + unknown.get().getValue()
                            + ", but acknowledged batches account for only " + events.getKnownEventCount(log)
                            + " events");
            return violations.toList();
        }
        Map<LogId, EventRange> ranges = new HashMap<>();
        for (TopK.Site site : answer.sites()) {
            Optional<EventRange> range = events.findRange(site);
            if (range.isEmpty()) {
                skippedCount.incrementAndGet();
                return List.of();
            } else if (!answer.excludedSites().contains(site.id())) {
                ranges.put(LogId.of(site), range.get());
            }
        }
        boolean isComplete = answer.excludedSites().isEmpty() && answer.scope() != TopK.Scope.PREFIX;
        Oracle selected = isComplete ? oracle : partialOracle;
        // A prefix can have no rank, and still has a total.
        List<Oracle.KeyCount> expected = selected.rankRanges(ranges, Math.max(1, answer.k()));
        AnswerRules.checkRanking(answer, answer.k() == 0 ? List.of() : expected).ifPresent(violations::add);
        AnswerRules.checkTotal(answer, selected.getTotal()).ifPresent(violations::add);
        return violations.toList();
    }

    /** Returns the number of answers that were not compared, because their window holds events of unknown time. */
    public long getSkippedCount() {
        return skippedCount.get();
    }

    private Optional<Map.Entry<LogId, Long>> findUnknownEvents(TopK answer) {
        return LogId.getWatermarks(answer).entrySet().stream()
                .filter(entry -> entry.getValue() < 0 || entry.getValue() > events.getKnownEventCount(entry.getKey()))
                .findFirst();
    }
}
