package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.ranking.ZoneRuleUpdates;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes each calendar ranking through its periods, one at a time. The leader proposes each transition as a {@link PeriodUpdate},
 * and the log decides it. Not thread-safe.
 *
 * <table>
 *   <caption>Transitions of a period</caption>
 *   <tr><th>from<th>when<th>to
 *   <tr><td>open<td>a wrong clock has started it too late<td>the next period by the cluster's time, open
 *   <tr><td>open<td>every replica's JDK has other rules of the zone, and every site is reachable<td>open, with those rules
 *   <tr><td>open<td>the grace ends<td>due: the sites report it
 *   <tr><td>due<td>the history or a site has its answer, from a log that was lost<td>decided, with that answer
 *   <tr><td>due<td>it is proved over all its sites<td>decided: the {@link PeriodLedger} has the final answer
 *   <tr><td>due<td>an operator skips it, or the retention ends<td>decided, with an answer that is not final; closed if there is none
 *   <tr><td>decided<td>the {@link SiteBackup} has its copies<td>closed: readers see the answer, and the sites delete the counts
 *   <tr><td>closed<td>a majority of the replicas has stored the answer, or the retention ends<td>released: it leaves the ledger
 * </table>
 */
public final class PeriodCloser {
    /** How often a driver calls {@link #runDueWork}. */
    public static final long INTERVAL_MS = 250;

    /** New rules of a zone apply this much later, so that the sites have them by then. */
    private static final long RULES_DELAY_MS = Duration.ofMinutes(1).toMillis();

    /** After a long outage, an overdue period still gets this long for its proof. */
    private static final long MIN_WAIT_MS = Duration.ofMinutes(1).toMillis();

    /**
     * Each change of the closings sends the whole catalog to every site, so the next waits this long for each other calendar ranking,
     * and takes all changes that are due by then. A ranking's entries take about a third of it at 64 kbit/s.
     */
    private static final long CATALOG_INTERVAL_MS_PER_RANKING = 100;

    /** Bounds the time for which one entry delays the sites' reports. */
    private static final int MAX_ANSWER_BYTES_PER_ENTRY = 1 << 19;

    /** What a replica knows of its group. */
    public interface Replica {
        boolean isLeader();

        /** Returns whether every replica has the time zone database of this one. */
        boolean isZoneDatabaseShared();

        boolean isStoredByMajority(AnswerId id);

        /** Reports a failure that the closer recovers from by itself. */
        void logWarning(String message);
    }

    /** What this leader has done for one due period. */
    private static final class Attempt {
        final long startedAtMs;

        /** The answer that it is writing to the log. */
        @Nullable
        AnswerPart answer;

        Attempt(long startedAtMs) {
            this.startedAtMs = startedAtMs;
        }
    }

    private final Replica replica;
    private final AnswerArchive archive;
    private final long retentionMs;
    private final SiteBackup backup;

    /** By the id of the closing entry. */
    private final Map<Integer, Attempt> attempts = new HashMap<>();

    private long nextCatalogChangeMs = Long.MIN_VALUE;
    private boolean isProposing;

    public PeriodCloser(Replica replica, AnswerArchive archive, Duration retention) {
        this.replica = replica;
        this.archive = archive;
        retentionMs = retention.toMillis();
        backup = new SiteBackup(replica, archive);
    }

    /** Returns what receives the sites' backup frames. */
    public SiteBackup getBackup() {
        return backup;
    }

    /** Call when the last proposal has been applied or has failed. One that takes effect late or twice does no harm. */
    public void handleProposalEnded() {
        isProposing = false;
    }

    /** Returns the frames to send, and at most one proposal. {@code nowMs} is monotonic. */
    public Output runDueWork(PeriodState state, long nowMs) {
        Output output = Output.create();
        backup.runDueWork(state, nowMs, output);
        if (!replica.isLeader() || !state.isCatalogKnown()) {
            attempts.clear();
        } else if (!isProposing) {
            createUpdate(state, nowMs).ifPresent(update -> {
                isProposing = true;
                output.proposals().add(new Output.Proposal(Commands.updatePeriods(update)));
            });
        }
        return output;
    }

    private Optional<PeriodUpdate> createUpdate(PeriodState state, long nowMs) {
        attempts.keySet()
                .retainAll(state.closings().values().stream()
                        .map(ClosingPeriod::id)
                        .toList());
        SortedMap<String, Window.Closing> closings = new TreeMap<>();
        List<AnswerPart> parts = new ArrayList<>();
        state.closings().forEach((name, closing) -> {
            Optional<Window.Closing> next = closing.window().isDue()
                    ? advanceDuePeriod(state, closing, parts, nowMs)
                    : advanceOpenPeriod(state, closing);
            next.filter(unused -> nowMs >= nextCatalogChangeMs).ifPresent(window -> closings.put(name, window));
        });
        if (!closings.isEmpty()) {
            nextCatalogChangeMs =
                    nowMs + CATALOG_INTERVAL_MS_PER_RANKING * (state.closings().size() - 1);
        }
        List<AnswerId> releasedIds = state.listClosedAnswers().stream()
                .map(AnswerPart::id)
                .filter(id -> replica.isStoredByMajority(id) || id.timeMs() < archive.getOldestTimeMs())
                .toList();
        return closings.isEmpty() && parts.isEmpty() && releasedIds.isEmpty()
                ? Optional.empty()
                : Optional.of(new PeriodUpdate(
                        state.catalogVersion(),
                        state.streamActiveSites().findAny().isEmpty(),
                        closings,
                        parts,
                        releasedIds,
                        List.of()));
    }

    private Optional<Window.Closing> advanceOpenPeriod(PeriodState state, ClosingPeriod closing) {
        long timeMs = getTimeMs(state);
        if (timeMs == 0) {
            return Optional.empty();
        }
        Window.Closing window = closing.window();
        // Without a site, an earlier time can be the leader's error, and would open decided periods again.
        long startMs = state.streamActiveSites().findAny().isPresent()
                ? Math.min(window.startMs(), window.getPaneEndMs(timeMs))
                : window.startMs();
        return Optional.of(createClosing(window.calendar(), startMs, timeMs))
                .filter(next -> next.isDue() || startMs != window.startMs())
                .or(() ->
                        findZoneUpdate(state, closing, timeMs).map(updated -> createClosing(updated, startMs, timeMs)));
    }

    /** A site that is cut off would go on counting by the old rules, and replicas with different JDKs would alternate. */
    private Optional<Window.Calendar> findZoneUpdate(PeriodState state, ClosingPeriod closing, long timeMs) {
        Window.Calendar calendar = closing.window().calendar();
        return new Window.Calendar(calendar.period(), calendar.zoneId())
                .resolveZone()
                .map(Window.Calendar::zoneRules)
                .flatMap(rules -> ZoneRuleUpdates.findUpdate(calendar, rules, timeMs + RULES_DELAY_MS))
                .filter(unused -> replica.isZoneDatabaseShared()
                        && state.sites().stream()
                                .filter(site -> !site.reachable())
                                .map(RegisteredSite::id)
                                .noneMatch(state.listActiveSites(closing.ranking())::contains));
    }

    /** Returns the next period if this one may close, and otherwise adds to {@code parts} what decides it. */
    private Optional<Window.Closing> advanceDuePeriod(
            PeriodState state, ClosingPeriod closing, List<AnswerPart> parts, long nowMs) {
        Window.Closing window = closing.window();
        // An unknown time only delays the next period's becoming due.
        long timeMs = getTimeMs(state);
        Window.Closing next = createClosing(window.calendar(), window.getEndMs(), timeMs);
        Optional<AnswerPart> decision =
                state.ledger().findDecision(closing.ranking().id(), window);
        if (decision.isPresent()) {
            return Optional.of(next)
                    .filter(unused -> backup.hasCopies(decision.get().id(), nowMs));
        }
        Attempt attempt = attempts.computeIfAbsent(closing.id(), id -> new Attempt(nowMs));
        boolean isAbandoned = state.ledger().isSkipped(closing.getFinalId())
                || (timeMs >= window.getGraceEndMs() + retentionMs && nowMs - attempt.startedAtMs >= MIN_WAIT_MS);
        AnswerPart answer = attempt.answer != null
                ? attempt.answer
                : chooseAnswer(state, closing, isAbandoned).orElse(null);
        attempt.answer = answer;
        int freeBytes = MAX_ANSWER_BYTES_PER_ENTRY
                - parts.stream().mapToInt(part -> part.bytes().length).sum();
        if (answer != null && freeBytes > 0) {
            parts.add(answer.slice(state.ledger().getLoggedLength(answer), freeBytes));
        }
        return Optional.of(next).filter(unused -> answer == null && isAbandoned && !backup.isOffered(closing));
    }

    /** A reader may have seen an answer that a lost log has decided, so the period is proved only if none can be found. */
    private Optional<AnswerPart> chooseAnswer(PeriodState state, ClosingPeriod closing, boolean isAbandoned) {
        Optional<AnswerPart> earlier = backup.findDownloadedAnswer(closing).or(() -> readStoredAnswer(closing));
        boolean mayHaveUnknownAnswer = state.ledger().isInherited(closing.getFinalId())
                && !(archive.isCurrent(closing.ranking().id()) && backup.isKnownToLackCopy(closing));
        if (earlier.isPresent() || backup.isOffered(closing) || (mayHaveUnknownAnswer && !isAbandoned)) {
            return earlier;
        }
        return closing.findProof()
                .filter(proof -> proof.isComplete()
                        || (isAbandoned && !proof.answer().sites().isEmpty()))
                .map(proof -> {
                    var id = AnswerId.forPeriod(
                            closing.ranking().id(), closing.window().getEndMs(), proof.isComplete());
                    return AnswerPart.ofWhole(id, archive.encodeProof(id, proof));
                });
    }

    private Optional<AnswerPart> readStoredAnswer(ClosingPeriod closing) {
        AnswerId id = closing.getFinalId();
        try {
            return archive.readAnswer(id).map(bytes -> AnswerPart.ofWhole(id, bytes));
        } catch (IOException unreadable) {
            return Optional
                    .empty(); // The history's queries report it, and the sites have any closed period's answer too.
        }
    }

    /** Returns 0 if the time is unknown. Without a site nothing confirms a step of the leader's clock, so it must last as for an expiry. */
    private static long getTimeMs(PeriodState state) {
        return state.streamActiveSites().findAny().isPresent()
                ? state.clock().timeMs().orElse(0)
                : state.clock().expiryTimeMs();
    }

    private static Window.Closing createClosing(Window.Calendar calendar, long startMs, long timeMs) {
        boolean isDue = timeMs >= calendar.getPaneEndMs(startMs) + calendar.graceMs();
        return new Window.Closing(calendar, 0, startMs, isDue);
    }
}
