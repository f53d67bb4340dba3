package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.coordinator.period.AnswerPart;
import io.edgetopk.protocol.coordinator.period.ClosingPeriod;
import io.edgetopk.protocol.coordinator.period.PeriodCloser;
import io.edgetopk.protocol.coordinator.period.PeriodProof;
import io.edgetopk.protocol.coordinator.period.PeriodState;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.check.FinalAnswerChecker;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.core.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Shows the answers of closed periods to their checker, and has the phases of a run that close periods. */
final class PeriodPhases {
    /** A site's wait for its senders after a start, a proof from nothing, and the copies, for each of three periods. */
    private static final long CLOSING_TIMEOUT_US = 30 * SECOND_US;

    private static final long SETTLING_US = 3 * SECOND_US;
    private static final String NAME = "closing";

    private final SimulationContext context;
    private final FinalAnswerChecker checker;

    /** The answers that readers have seen, and that a site still has or the cluster cannot have lost. */
    private final Map<AnswerId, PeriodProof> servedProofs = new TreeMap<>();

    PeriodPhases(SimulationContext context, FinalAnswerChecker checker) {
        this.context = context;
        this.checker = checker;
    }

    /** Checks what {@code replica} serves after an entry. */
    void checkAnswers(CoordinatorNode replica, CoordinatorProtocol protocol) {
        if (protocol.getCatalog().collectClosings().isEmpty()) {
            return;
        }
        PeriodState state = protocol.getPeriods(protocol.getRankings());
        state.listClosedAnswers().forEach(answer -> checkAnswer(replica, state, answer.id(), answer.bytes()));
        replica.getArchive().getAnswers().forEach((id, bytes) -> checkAnswer(replica, state, id, bytes));
    }

    /** Call when every coordinator disk is lost, with the sites that the rebuilt cluster waits for. */
    void handleLogErased(List<SimulatedSite> awaitedSites) {
        servedProofs.entrySet().removeIf(served -> {
            boolean isLost = awaitedSites.stream()
                    .noneMatch(site -> site.getNode().getAnswerCopies().containsKey(served.getKey()));
            if (isLost) {
                checker.forgetAnswer(served.getKey(), served.getValue());
            }
            return isLost;
        });
    }

    /**
     * Waits until every period of the short ones is closed, and the leader has each answer that a reader has seen. The operator deletes
     * a ranking whose proof is not promised.
     */
    void waitUntilClosed(Liveness liveness) {
        if (context.checker.getRankings().values().stream()
                .noneMatch(ranking -> ranking.definition().window() instanceof Window.Calendar)) {
            return;
        }
        long deadlineUs = context.scheduler.getNowUs() + CLOSING_TIMEOUT_US;
        while (!runUntilState(
                state -> listUnclosed(state).isEmpty() && listMissing(state).isEmpty(), deadlineUs)) {
            PeriodState state =
                    getState().orElseThrow(() -> new PromiseViolation("liveness: no leader closes the periods"));
            List<ClosingPeriod> unclosed = listUnclosed(state);
            if (unclosed.isEmpty() && isExcused(liveness) && waitUntilStored(state)) {
                break;
            }
            if (unclosed.isEmpty() || !isExcused(liveness)) {
                throw new PromiseViolation("liveness: the leader lacks the answers " + listMissing(state)
                        + ", and these periods are not closed: "
                        + unclosed.stream()
                                .map(closing -> closing.window().startMs() + " "
                                        + closing.findProof().map(PeriodProof::awaitedSiteIds))
                                .toList());
            }
            context.trace(() -> "the operator deletes the rankings whose periods cannot close");
            state.closings().forEach((name, closing) -> {
                if (unclosed.contains(closing)) {
                    context.submitToLeader(Commands.deleteRanking(name));
                }
            });
            deadlineUs += SETTLING_US;
        }
        context.scheduler.runFor(SETTLING_US);
    }

    /** Runs {@code rebuild} at a random step of a period's closing, after which the sites have not learned that it is closed. */
    void rebuildWhileClosing(Liveness liveness, Runnable rebuild) {
        long endSecond = context.scheduler.getNowUs() / SECOND_US + 6;
        context.submitToLeader(RankingCommands.drawCalendarCreation(context.random, NAME, List.of(endSecond)));
        long endMs = Clock.toTrueEpochMs(endSecond * SECOND_US);
        context.scheduler.runFor(SETTLING_US); // A rebuild loses a ranking that no site has saved.
        boolean awaitsClosing = context.random.nextBoolean();
        runUntilState(
                state -> Optional.ofNullable(state.closings().get(NAME))
                        .filter(closing -> awaitsClosing
                                ? closing.window().startMs() >= endMs
                                : closing.findProof()
                                        .filter(PeriodProof::isComplete)
                                        .isPresent())
                        .isPresent(),
                context.scheduler.getNowUs() + CLOSING_TIMEOUT_US);
        if (awaitsClosing) {
            context.sites.forEach(site -> context.cluster
                    .getCoordinators()
                    .forEach(replica ->
                            replica.getHost().setBlocked(site.getNode().getHost(), true)));
            context.scheduler.schedule(
                    SECOND_US,
                    () -> context.sites.forEach(site -> context.cluster
                            .getCoordinators()
                            .forEach(replica ->
                                    replica.getHost().setBlocked(site.getNode().getHost(), false))));
        } else {
            context.scheduler.runFor(context.random.nextLong(SECOND_US));
        }
        rebuild.run();
        waitUntilClosed(liveness);
        context.features.add(Feature.REBUILD_WHILE_CLOSING);
        context.submitToLeader(Commands.deleteRanking(NAME));
        context.scheduler.runFor(SETTLING_US);
    }

    private void checkAnswer(CoordinatorNode replica, PeriodState state, AnswerId id, byte[] bytes) {
        PeriodProof proof = replica.getArchive().decodeAnswer(bytes);
        ClosingPeriod closing = state.findClosing(id.rankingId()).orElse(null);
        if (closing != null
                && checker.checkAnswer(
                        id, proof, closing.ranking().definition(), !context.features.contains(Feature.CLOCK_STEP))) {
            context.trace(() -> "FINAL " + id + ": " + SimulationContext.summarize(proof.answer()));
            boolean hasCopy =
                    context.sites.stream().anyMatch(site -> site.getNode().hasSavedAnswer(bytes));
            if (!hasCopy && state.sites().stream().anyMatch(site -> site.state() != Answer.SiteState.RETIRED)) {
                throw new PromiseViolation("final: " + id + " is served before any site has its copy");
            }
            servedProofs.put(id, proof);
            context.features.add(Feature.FINAL_ANSWER);
        }
    }

    /** A wrong clock can keep a site from ever reporting a period, and a low limit can block the proof. */
    private boolean isExcused(Liveness liveness) {
        return liveness.hasLowLimit() || !context.findWrongClocks().isEmpty();
    }

    /** An excused period can close just before the deadline. Its answer is then in the ledger, and the closer's next pass stores it. */
    private boolean waitUntilStored(PeriodState state) {
        List<AnswerId> loggedIds =
                state.listClosedAnswers().stream().map(AnswerPart::id).toList();
        return loggedIds.containsAll(listMissing(state))
                && runUntilState(
                        later -> listMissing(later).isEmpty(),
                        context.scheduler.getNowUs() + PeriodCloser.INTERVAL_MS * MILLISECOND_US);
    }

    private List<ClosingPeriod> listUnclosed(PeriodState state) {
        long nowMs = Clock.toTrueEpochMs(context.scheduler.getNowUs());
        return state.closings().values().stream()
                .filter(closing -> closing.window().isDue()
                        || closing.window().getEndMs() < nowMs + CLOSING_TIMEOUT_US / MILLISECOND_US)
                .toList();
    }

    private List<AnswerId> listMissing(PeriodState state) {
        return servedProofs.keySet().stream()
                .filter(id -> state.findClosing(id.rankingId()).isPresent()
                        && context.getLeader().getArchive().readAnswer(id).isEmpty())
                .filter(id -> context.getRunningSites().stream()
                        .anyMatch(site -> site.getNode().getAnswerCopies().containsKey(id)))
                .toList();
    }

    private boolean runUntilState(Predicate<PeriodState> condition, long deadlineUs) {
        while (getState().filter(condition).isEmpty()) {
            if (context.scheduler.getNowUs() >= deadlineUs) {
                return false;
            }
            context.scheduler.runFor(10 * MILLISECOND_US);
        }
        return true;
    }

    private Optional<PeriodState> getState() {
        return Optional.ofNullable(context.cluster.getLog().getLeader())
                .map(CoordinatorNode::getProtocol)
                .map(protocol -> protocol.getPeriods(protocol.getRankings()));
    }
}
