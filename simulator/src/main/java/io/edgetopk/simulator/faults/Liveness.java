package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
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
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks that take time: each runs the simulation until a condition holds, or while one must.
 *
 * <p>Progress is not promised while the leader's limit on tracked entries is too low for every key of every ranking at every site. Each
 * ranking must then either name that limit, or meet its deadline with the time for more rounds.
 */
final class Liveness {
    /** Covers a user timeout on a silently dropped link, a session timeout, and the reconnection after each. */
    static final long RECOVERY_TIMEOUT_US = 30 * SECOND_US;

    /** For a cluster whose running sites all have their sessions: the next tick, the rounds of a proof, and a tick in reserve. */
    private static final long PROGRESS_TIMEOUT_US = 5 * SECOND_US;

    /** Near the limit, a proof can wait for two more ticks in which the sites replace their keys. */
    private static final long LOW_LIMIT_DELAY_US = 3 * SECOND_US;

    /** A view changes its scope at 2 s, with a log entry that can follow one in flight. Reads wait for that entry. */
    private static final long SCOPE_CHANGE_US = 60 * MILLISECOND_US;

    /** Two retransmission timeouts, the test of the connection, its replacement, and a new session's first report. */
    private static final long LOST_BULK_FRAME_TIMEOUT_US = 4 * SECOND_US;

    /** The length of a tick leaves time for this many. */
    private static final int MAX_ROUNDS_PER_TICK = 2;

    static final long OBSERVATION_US = 6 * SECOND_US;
    private static final long POLL_INTERVAL_US = 50 * MILLISECOND_US;

    private final SimulationContext context;
    private long lowLimitEndUs;

    Liveness(SimulationContext context) {
        this.context = context;
    }

    /** Returns whether each ranking's answer lists every running site with its labels, and none as stale without a wrong clock or a late adoption. */
    boolean isLive() {
        CoordinatorNode leader = context.cluster.getLog().getLeader();
        return (leader == null || !leader.getProtocol().isWithholdingAnswers())
                && holdsForAll(ranking -> getProgressingAnswer(ranking)
                        .filter(answer -> listSelectedSiteIds(ranking).stream()
                                .allMatch(siteId -> answer.sites().stream()
                                        .anyMatch(site -> site.id().equals(siteId)
                                                && (!site.stale() || ranking.excusesStaleFlag(answer, site)))))
                        .isPresent());
    }

    /** Waits for live answers that were made after this call. */
    void waitUntilLive(String cause, long timeoutUs) {
        Map<RankingInvariants, Optional<Answer>> before = new HashMap<>();
        context.checker.getLiveRankings().forEach(ranking -> before.put(ranking, getProgressingAnswer(ranking)));
        waitUntil(
                "a live answer " + cause,
                timeoutUs,
                () -> isLive()
                        && holdsForAll(ranking -> listSelectedSiteIds(ranking).isEmpty()
                                || !getProgressingAnswer(ranking).equals(before.get(ranking))));
    }

    /** Waits until each current view has the events that {@code sites} acknowledged before this call. */
    void waitUntilInCurrentView(List<SimulatedSite> sites, long timeoutUs) {
        long startUs = context.scheduler.getNowUs();
        waitUntil(
                "a current view with the events of the reachable sites",
                timeoutUs,
                () -> holdsForAll(ranking -> findOmission(ranking, ranking.getLatestCurrent(), sites, startUs)
                        .isEmpty()));
    }

    /**
     * Waits until each ranking has the events of every merged site through another site. The prefix shows that at the limit on
     * entries too, so only a ranking without any answer is exempt.
     */
    void waitUntilMerged() {
        waitUntil(
                "the events of every merged site",
                RECOVERY_TIMEOUT_US,
                () -> context.checker.getLiveRankings().stream()
                        .allMatch(ranking -> context.removals.areMergesComplete(ranking)
                                || (hasRecentLowLimit() && !ranking.hasAnswer())));
    }

    /** P1: waits until no batch is pending and the answers cover every acknowledged one. */
    void waitUntilEverythingIsCounted() {
        List<SimulatedSite> sites = context.getRunningSites();
        long deadlineUs = context.scheduler.getNowUs() + RECOVERY_TIMEOUT_US;
        waitUntil(
                "the acknowledgement of every batch",
                RECOVERY_TIMEOUT_US,
                () -> sites.stream().noneMatch(SimulatedSite::hasPendingBatches));
        waitUntil(
                "an answer with every acknowledged event",
                Math.min(getProgressTimeoutUs(), deadlineUs - context.scheduler.getNowUs()),
                () -> holdsForAll(ranking -> findOmission(ranking, getProgressingAnswer(ranking), sites, Long.MAX_VALUE)
                        .isEmpty()));
    }

    /** A link that has died unnoticed is a fault that has not ended. */
    long getProgressTimeoutUs() {
        boolean areLinksIntact = context.getRunningSites().stream()
                .allMatch(site -> site.findBrokenLinks().isEmpty());
        return areLinksIntact ? PROGRESS_TIMEOUT_US : RECOVERY_TIMEOUT_US;
    }

    /**
     * P4: for some seconds, all but the last 2 s of the events of {@code sites} are in each main answer or, if these are
     * not all running sites, in each ranking over reachable sites. Either way they are in each current view.
     */
    void checkFreshness(List<SimulatedSite> sites) {
        checkFreshness(sites, context.checker::getLiveRankings);
    }

    void checkFreshness(List<SimulatedSite> sites, Supplier<List<RankingInvariants>> rankings) {
        for (long elapsedUs = 0; elapsedUs < OBSERVATION_US; elapsedUs += POLL_INTERVAL_US) {
            context.scheduler.runFor(POLL_INTERVAL_US);
            for (RankingInvariants ranking : rankings.get()) {
                Optional<Answer> answer = sites.equals(context.getRunningSites())
                        ? getProgressingAnswer(ranking)
                        : ranking.getLatestReachable();
                long nowUs = context.scheduler.getNowUs();
                long boundUs = getFreshnessBoundUs(sites);
                Optional<String> omission = findOmission(ranking, answer, sites, nowUs - boundUs)
                        .or(() -> findOmissionInCurrentView(ranking, sites));
                if (omission.isPresent() && !isAtLimit(ranking, answer)) {
                    throw new PromiseViolation(
                            "P4 delay: " + omission.get() + ", acknowledged over " + boundUs / SECOND_US + " s ago: "
                                    + ranking.getWindow() + " " + answer.map(SimulationContext::summarize));
                }
            }
        }
        lowLimitEndUs = 0;
    }

    /**
     * P5: once no count has changed for {@code settlingUs}, each site sends little more than its keepalive. After a clock
     * step, events can leave a window later than they should. The observation is then repeated, until none does.
     * While the borders still fall at a low limit, where a site has room for few new keys in a tick, an observation allows
     * for the rounds, and is repeated too.
     */
    void checkSilence(long settlingUs) {
        boolean isSettled = false;
        while (!isSettled) {
            long total = sumWindowTotals();
            context.scheduler.runFor(settlingUs);
            long borderSum = sumRaisedBorders();
            IntConsumer check = IdleMessageCheck.observeSites(context);
            if (!context.features.contains(Feature.CLOCK_STEP) || sumWindowTotals() >= total) {
                isSettled = !hasLowLimit() || sumRaisedBorders() >= borderSum;
                check.accept(isSettled ? 0 : MAX_ROUNDS_PER_TICK);
            }
        }
        context.features.add(Feature.SILENCE);
    }

    /**
     * A connection that was dropped silently is a fault that has not ended. Datagrams hide it until a bulk frame needs
     * TCP, and its repair then has a deadline of its own.
     */
    private long getFreshnessBoundUs(List<SimulatedSite> sites) {
        long lossTimeUs = context.scheduler.getNowUs() - LOST_BULK_FRAME_TIMEOUT_US;
        boolean isRepairing =
                sites.stream().anyMatch(site -> site.getNode().getHost().hasLostBulkFrameSince(lossTimeUs));
        return AnswerChecker.FRESHNESS_BOUND_US + (isRepairing ? LOST_BULK_FRAME_TIMEOUT_US : 0) + getLowLimitDelayUs();
    }

    private long getLowLimitDelayUs() {
        return hasRecentLowLimit() ? LOW_LIMIT_DELAY_US : 0;
    }

    /** The deletion of a ranking can make the limit sufficient at once, but the others get its share only with their next plans. */
    private boolean hasRecentLowLimit() {
        if (hasLowLimit()) {
            lowLimitEndUs = context.scheduler.getNowUs() + PROGRESS_TIMEOUT_US;
        }
        return context.scheduler.getNowUs() < lowLimitEndUs;
    }

    private long sumWindowTotals() {
        return streamCertificates()
                .map(Certificate::coverage)
                .filter(Coverage::hasWindow)
                .mapToLong(Coverage::total)
                .sum();
    }

    private long sumRaisedBorders() {
        return streamCertificates()
                .mapToLong(certificate -> certificate.backlog().raisedBorder())
                .sum();
    }

    private Stream<Certificate> streamCertificates() {
        CoordinatorProtocol protocol = context.getLeader().getProtocol();
        return protocol.getRankings().keySet().stream()
                .flatMap(name ->
                        context.sites.stream().flatMap(site -> protocol.getCertificate(name, site.getId()).stream()));
    }

    /** No site keeps a relay, which costs a follower's work and a hop, while all its direct links are intact. */
    void checkDirectLinks() {
        for (SimulatedSite site : context.getRunningSites()) {
            List<Socket> sockets = site.getNode().getHost().getSockets();
            if (sockets.stream().anyMatch(Socket::isRelayed) && sockets.stream().noneMatch(Socket::isBroken)) {
                throw new PromiseViolation("liveness: site=" + site.getNode().getId() + " still uses a relay");
            }
        }
    }

    void waitUntil(String expectation, long timeoutUs, BooleanSupplier condition) {
        for (long elapsedUs = 0; !condition.getAsBoolean(); elapsedUs += POLL_INTERVAL_US) {
            if (elapsedUs >= Math.min(timeoutUs + getLowLimitDelayUs(), Math.max(timeoutUs, RECOVERY_TIMEOUT_US))) {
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

    /** The view waits for no site, so each has its own bound. */
    private Optional<String> findOmissionInCurrentView(RankingInvariants ranking, List<SimulatedSite> sites) {
        long viewTimeUs = context.scheduler.getNowUs() - SCOPE_CHANGE_US;
        return sites.stream()
                .map(List::of)
                .flatMap(site ->
                        findOmission(ranking, ranking.getLatestCurrent(), site, viewTimeUs - getFreshnessBoundUs(site))
                                .stream())
                .map(text -> "in the current view, " + text)
                .findFirst();
    }

    /** Returns the main answer, or the reachable one if a site that has left for good may block the other. */
    private Optional<Answer> getProgressingAnswer(RankingInvariants ranking) {
        return context.removals.hasUnmergeableSite(ranking)
                ? ranking.getLatestReachable()
                : ranking.getLatestOfSelectedSites();
    }

    private List<String> listSelectedSiteIds(RankingInvariants ranking) {
        return context.getRunningSites().stream()
                .map(SimulatedSite::getId)
                .filter(ranking::isSelected)
                .toList();
    }

    private boolean holdsForAll(Predicate<RankingInvariants> condition) {
        return context.checker.getLiveRankings().stream()
                .allMatch(ranking -> condition.test(ranking) || isAtLimit(ranking, Optional.empty()));
    }

    /**
     * A ranking that was never proved has no answer in which to name the limit. If the limit blocks the ranking over
     * reachable sites, that can name the lost ones, as {@code KnownLateAnswersTest} shows.
     */
    private boolean isAtLimit(RankingInvariants ranking, Optional<Answer> checkedAnswer) {
        return hasRecentLowLimit()
                && (!ranking.hasAnswer()
                        || isBlockedFor(ranking.getLatest(), Answer.BlockedReason.STATE_LIMIT)
                        || isBlockedFor(checkedAnswer, Answer.BlockedReason.STATE_LIMIT)
                        || isBlockedFor(checkedAnswer, Answer.BlockedReason.UNREACHABLE_SITES));
    }

    private static boolean isBlockedFor(Optional<Answer> answer, Answer.BlockedReason reason) {
        return answer.filter(present -> present.blockedReason() == reason).isPresent();
    }

    boolean hasLowLimit() {
        CoordinatorNode leader = context.cluster.getLog().getLeader();
        return leader != null && leader.getSettings().maxTrackedEntries() < context.getSufficientEntryLimit();
    }
}
