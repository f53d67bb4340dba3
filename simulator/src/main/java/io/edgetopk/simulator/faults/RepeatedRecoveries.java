package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.simulator.check.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Takes one backup of the coordinators, and restores it up to twice, each time after some operations. The operator repeats none of
 * them unless an error message asks for it, so every site must regain its state from the entries that the sites have saved. The checks of P3 apply throughout.
 */
final class RepeatedRecoveries {
    private static final long SETTLING_US = 5 * SECOND_US;

    private final SimulationContext context;
    private final Liveness liveness;
    private final List<Runnable> operations;

    /** Each of {@code otherOperations} starts and ends with a live cluster. */
    RepeatedRecoveries(SimulationContext context, Liveness liveness, List<Runnable> otherOperations) {
        this.context = context;
        this.liveness = liveness;
        operations = new ArrayList<>(otherOperations);
        operations.add(() -> returnSite(retireSite()));
    }

    /** The cluster must have several running sites. */
    void run() {
        SimulatedSite retiredAtBackup = context.random.nextBoolean() ? retireSite() : null;
        LongSupplier restore = context.cluster.backUpCoordinators();
        LongConsumer restoreChecker = context.checker.captureLog();
        // Every site saves a return, and so shows the rollback, however recent the backup is.
        returnSite(retiredAtBackup == null ? retireSite() : retiredAtBackup);
        for (int restoreCount = context.random.nextInt(1, 3); restoreCount > 0; restoreCount--) {
            for (int count = context.random.nextInt(3); count > 0 && hasSeveralSites(); count--) {
                drawElement(context.random, operations).run();
            }
            SimulatedSite retired = hasSeveralSites() && context.random.nextBoolean() ? retireSite() : null;
            restoreBackup(() -> restoreChecker.accept(restore.getAsLong()));
            if (retired != null) {
                returnSite(retired);
            }
            liveness.waitUntilLive("after a repeated restore", Liveness.RECOVERY_TIMEOUT_US);
            liveness.waitUntilMerged();
            context.scheduler.runFor(SETTLING_US);
        }
        context.features.add(Feature.RESTORE_AFTER_COMMANDS);
    }

    private void restoreBackup(Runnable restore) {
        Map<String, Answer.SiteState> expected = collectStates();
        context.trace(() -> "the operator restores the coordinators, which had " + expected);
        List<String> stoppedIds = context.sites.stream()
                .filter(site -> !site.getNode().getProcess().isAlive())
                .map(SimulatedSite::getId)
                .toList();
        restore.run();
        context.queries.handleLogReplaced();
        context.cluster.getCoordinators().forEach(context::startCoordinator);
        context.scheduler.runFor(SETTLING_US);
        if (context.getLeader().getProtocol().isWithholdingAnswers()) {
            // The backup's sites may lack a running majority, and the 503 then asks the operator to retire the others.
            context.getLeader().getProtocol().getSites().stream()
                    .filter(site -> site.state() == Answer.SiteState.ACTIVE && stoppedIds.contains(site.id()))
                    .forEach(site -> {
                        context.trace(() -> "the operator retires " + site.id());
                        context.submitToLeader(Commands.retire(site.id()));
                        expected.remove(site.id()); // A newer entry can end that retirement.
                    });
        }
        boolean isRecovered = context.scheduler.runUntil(
                () -> context.cluster.getLog().getLeader() != null
                        && context.getLeader().getProtocol().isCatalogKnown()
                        && collectStates().entrySet().containsAll(expected.entrySet()),
                Liveness.RECOVERY_TIMEOUT_US);
        if (!isRecovered) {
            throw new PromiseViolation("liveness: expected sites=" + expected + " after the restore, and got "
                    + collectStates() + ": " + context.getLeader().getProtocol().getUnavailableReason());
        }
    }

    private SimulatedSite retireSite() {
        SimulatedSite site = drawElement(context.random, context.getRunningSites());
        context.trace(() -> "the operator stops and retires " + site.getId());
        site.crash(/* powerLoss= */ false);
        liveness.waitUntil("the retirement of site=" + site.getId(), Liveness.RECOVERY_TIMEOUT_US, () -> {
            context.submitToLeader(Commands.retire(site.getId()));
            return collectStates().get(site.getId()) == Answer.SiteState.RETIRED;
        });
        context.scheduler.runFor(SETTLING_US);
        return site;
    }

    private void returnSite(SimulatedSite site) {
        site.start();
        liveness.waitUntilLive("after the return of a retired site", Liveness.RECOVERY_TIMEOUT_US);
        context.scheduler.runFor(SETTLING_US);
    }

    private boolean hasSeveralSites() {
        return context.getRunningSites().size() > 1;
    }

    /** Omits the merged sites, whose states follow from their receivers' reports. */
    private Map<String, Answer.SiteState> collectStates() {
        List<String> mergedIds = context.sites.stream()
                .filter(context.removals::isMergeSource)
                .map(SimulatedSite::getId)
                .toList();
        return context.getLeader().getProtocol().getSites().stream()
                .filter(site -> !mergedIds.contains(site.id()))
                .collect(Collectors.toMap(RegisteredSite::id, RegisteredSite::state));
    }
}
