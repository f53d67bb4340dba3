package io.edgetopk.coordinator;

import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.period.ClockReading;
import io.edgetopk.protocol.coordinator.period.ClosingPeriod;
import io.edgetopk.protocol.coordinator.period.PeriodLedger;
import io.edgetopk.protocol.coordinator.period.PeriodState;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** The applied states of a cluster with the hourly ranking {@code r}. A test sets the fields, and applies an entry. */
public final class StateSequence {
    public static final long HOUR_MS = 3_600_000;
    public static final long START_MS = 500_000 * HOUR_MS;

    public AppliedState previous = AppliedState.INITIAL;
    public AppliedState current = AppliedState.INITIAL;
    public RankingDefinition definition = RankingDefinition.fromFields(Map.of("window", "hour"));
    List<Answer.Site> sites = List.of(createSite("s1", Answer.SiteState.ACTIVE, START_MS));
    public boolean isReachable = true;
    public long term = 1;
    public long leaderErrorMs;
    Window.Closing closing;
    private long termStartMs = Long.MIN_VALUE;

    static Answer.Site createSite(String id, Answer.SiteState state, long windowStartMs) {
        return new Answer.Site(id, 1, 1, false, true, state, 0, false, 0, 1, windowStartMs, null, 0);
    }

    /** The answers' version is {@code elapsedMs}, the true time since {@link #START_MS}. A later term knows it after 5 s, if the sites are reachable. */
    public void applyEntry(long elapsedMs) {
        previous = current;
        boolean isNewTerm = previous.logIndex() >= 0 && previous.clock().stamp().term() != term;
        termStartMs = isNewTerm ? elapsedMs : termStartMs;
        boolean isKnown = isReachable && elapsedMs >= termStartMs + 5000;
        var clock = new ClockReading(
                new Stamp(term, elapsedMs, START_MS + elapsedMs + leaderErrorMs),
                isKnown ? OptionalLong.of(START_MS + elapsedMs) : OptionalLong.empty(),
                0);
        var answer = new Answer(
                elapsedMs,
                1,
                Answer.Status.LIVE,
                START_MS + elapsedMs,
                List.of(),
                null,
                List.of(),
                sites,
                List.of(),
                BigInteger.ZERO,
                null);
        var status = new RankingStatus(1, definition, START_MS, answer, answer, answer, answer, EventCounts.ZERO, true);
        var closings = new TreeMap<String, ClosingPeriod>();
        if (closing != null) {
            closings.put(
                    "r",
                    new ClosingPeriod(
                            2, closing, status, null, Set.of(), Set.of(), Map.of(), Map.of(), Map.of(), Set.of()));
        }
        current = new AppliedState(
                previous.logIndex() + 1,
                false,
                new TreeMap<>(Map.of("r", PublishedRanking.capture("r", status, null))),
                true,
                false,
                "",
                "1",
                previous.statistics(),
                previous.expiry(),
                List.of(),
                1,
                new PeriodState(1, 0, 1, true, clock, PeriodLedger.EMPTY, closings, List.of()),
                AppliedState.INITIAL.queries());
    }
}
