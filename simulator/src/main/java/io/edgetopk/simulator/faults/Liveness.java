package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.simulator.check.AnswerChecker;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.check.RankingInvariants;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.network.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Checks that take time: each runs the simulation until a condition holds, or while one must.
 *
 * <p>Progress is not promised while the leader's limit on tracked entries is too low for every key at every site. The
 * answer must then either make progress or name that limit, and no deadline but the longest applies.
 */
final class Liveness {
    /** Covers a user timeout on a silently dropped link, a session timeout, and the reconnection after each. */
    static final long RECOVERY_TIMEOUT_US = 30 * SECOND_US;

    /** A view changes its scope at 2 s, with a log entry that can follow one in flight. Reads wait for that entry. */
    private static final long SCOPE_CHANGE_US = 60 * MILLISECOND_US;

    private static final long OBSERVATION_US = 6 * SECOND_US;
    private static final long POLL_INTERVAL_US = 50 * MILLISECOND_US;

    private final SimulationContext context;

    Liveness(SimulationContext context) {
        this.context = context;
    }

    /** Returns whether the latest answer of each ranking lists every site that has its labels, none of them stale. */
    boolean isLive() {
        return holdsForAll(ranking -> ranking.getLatestOfSelectedSites()
                .filter(answer -> answer.sites().size() == countSelectedSites(ranking)
                        && answer.sites().stream().noneMatch(Answer.Site::stale))
                .isPresent());
    }

    /** Waits for live answers that were made after this call. */
    void waitUntilLive(String cause, long timeoutUs) {
        Map<RankingInvariants, Optional<Answer>> before = new HashMap<>();
        context.checker.getLiveRankings().forEach(ranking -> before.put(ranking, ranking.getLatestOfSelectedSites()));
        waitUntil(
                "a live answer " + cause,
                timeoutUs,
                () -> isLive()
                        && holdsForAll(ranking -> countSelectedSites(ranking) == 0
                                || !ranking.getLatestOfSelectedSites().equals(before.get(ranking))));
    }

    /** P1: waits until no batch is pending and the answers cover every acknowledged one. */
    void waitUntilEverythingIsCounted() {
        waitUntil(
                "an answer with every acknowledged event",
                RECOVERY_TIMEOUT_US,
                () -> context.sites.stream().noneMatch(SimulatedSite::hasPendingBatches)
                        && holdsForAll(ranking -> findOmission(
                                        ranking, ranking.getLatestOfSelectedSites(), context.sites, Long.MAX_VALUE)
                                .isEmpty()));
    }

    /**
     * P4: for some seconds, all but the last 2 s of the events of {@code sites} are in each main answer or, if these are
     * not all sites, in each ranking over reachable sites. Either way they are in each current view.
     */
    void checkFreshness(List<SimulatedSite> sites) {
        for (long elapsedUs = 0; elapsedUs < OBSERVATION_US && !hasLowLimit(); elapsedUs += POLL_INTERVAL_US) {
            context.scheduler.runFor(POLL_INTERVAL_US);
            for (RankingInvariants ranking : context.checker.getLiveRankings()) {
                Optional<Answer> answer = sites.size() == context.sites.size()
                        ? ranking.getLatestOfSelectedSites()
                        : ranking.getLatestReachable();
                long boundUs = context.scheduler.getNowUs() - AnswerChecker.FRESHNESS_BOUND_US;
                Optional<String> omission = findOmission(ranking, answer, sites, boundUs)
                        .or(() -> findOmission(ranking, ranking.getLatestCurrent(), sites, boundUs - SCOPE_CHANGE_US)
                                .map(text -> "in the current view, " + text));
                if (omission.isPresent()) {
                    throw new PromiseViolation("P4 delay: " + omission.get() + ", acknowledged over 2 s ago: "
                            + ranking.getWindow() + " " + answer.map(SimulationContext::summarize));
                }
            }
        }
    }

    /** P5: while no site has events, each sends little more than its keepalive. */
    void checkSilence() {
        if (!hasLowLimit()) {
            IdleMessageCheck.checkSites(context);
        }
    }

    /** No site keeps a relay, which costs a follower's work and a hop, while all its direct links are intact. */
    void checkDirectLinks() {
        for (SimulatedSite site : context.sites) {
            List<Socket> sockets = site.getNode().getHost().getSockets();
            if (sockets.stream().anyMatch(Socket::isRelayed) && sockets.stream().noneMatch(Socket::isBroken)) {
                throw new PromiseViolation("liveness: site=" + site.getNode().getId() + " still uses a relay");
            }
        }
    }

    void waitUntil(String expectation, long timeoutUs, BooleanSupplier condition) {
        for (long elapsedUs = 0; !condition.getAsBoolean(); elapsedUs += POLL_INTERVAL_US) {
            if (elapsedUs >= Math.max(timeoutUs, hasLowLimit() ? RECOVERY_TIMEOUT_US : 0)) {
                throw new PromiseViolation(
                        "liveness: expected " + expectation + " within " + elapsedUs / MILLISECOND_US + " ms: "
                                + context.checker.getLiveRankings().stream()
                                        .map(ranking -> ranking.getLatest().map(SimulationContext::summarize))
                                        .toList());
            }
            context.scheduler.runFor(POLL_INTERVAL_US);
        }
    }

    private Optional<String> findOmission(
            RankingInvariants ranking, Optional<Answer> answer, List<SimulatedSite> sites, long timeUs) {
        return sites.stream()
                .map(site -> site.getNode().getId())
                .filter(ranking::isSelected)
                .flatMap(siteId -> ranking.findOmission(answer, siteId, timeUs).stream())
                .findFirst();
    }

    private long countSelectedSites(RankingInvariants ranking) {
        return context.sites.stream()
                .filter(site -> ranking.isSelected(site.getNode().getId()))
                .count();
    }

    /** A ranking at the limit is exempt. One that was never proved has no answer in which to name the limit. */
    private boolean holdsForAll(Predicate<RankingInvariants> condition) {
        return context.checker.getLiveRankings().stream()
                .allMatch(ranking -> condition.test(ranking)
                        || (hasLowLimit()
                                && ranking.getLatest()
                                        .filter(answer -> ranking.hasAnswer())
                                        .map(answer -> answer.blockedReason() == Answer.BlockedReason.STATE_LIMIT)
                                        .orElse(true)));
    }

    private boolean hasLowLimit() {
        CoordinatorNode leader = context.cluster.getLog().getLeader();
        return leader != null && leader.getSettings().maxTrackedEntries() < context.getMaxEntryCount();
    }
}
