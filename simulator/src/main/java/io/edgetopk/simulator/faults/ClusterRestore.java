package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;

import io.edgetopk.protocol.coordinator.Commands;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Restores the disks of all coordinators from backups, without telling them. A minority of the sites can be down then, and returns
 * or is retired. The checks of P3 apply throughout.
 */
record ClusterRestore(SimulationContext context, Liveness liveness) {
    /** The age from which every site knows a later version: a round of notices, each of which can wait for a tick. */
    private static final long MIN_BACKUP_AGE_US = 80 * SECOND_US;

    private static final long SETTLING_US = 5 * SECOND_US;

    void run() {
        LongSupplier restore = context.cluster.backUpCoordinators();
        LongConsumer restoreChecker = context.checker.captureLog();
        context.scheduler.runFor(SETTLING_US);
        if (context.random.nextBoolean()) {
            context.submitToLeader(RankingCommands.drawCreation(context.random));
        }
        context.scheduler.runFor(MIN_BACKUP_AGE_US / 2 - SETTLING_US);
        long watermarkSum = sumWatermarks();
        context.scheduler.runFor(MIN_BACKUP_AGE_US / 2);
        if (sumWatermarks() == watermarkSum) {
            // A known issue: without events the leader sends no notice, so the backup escapes.
            return;
        }
        restoreChecker.accept(restore.getAsLong());
        context.queries.handleLogReplaced();
        List<SimulatedSite> sites = context.getRunningSites();
        SimulatedSite absent = drawElement(context.random, sites);
        boolean hasAbsentSite = sites.size() > 2;
        if (hasAbsentSite) {
            absent.crash(/* powerLoss= */ true);
            context.features.add(Feature.RESTORE_WITH_ABSENT_SITE);
        }
        context.cluster.getCoordinators().forEach(context::startCoordinator);
        // The operator can act before the first site has connected, or after the last.
        context.scheduler.runFor(context.random.nextLong(SETTLING_US, 3 * SETTLING_US));
        context.sites.stream()
                .filter(site -> site.isRemoved() && !context.removals.isMergeSource(site))
                .forEach(site -> context.submitToLeader(Commands.retire(site.getId())));
        if (hasAbsentSite && context.random.nextBoolean()) {
            context.submitToLeader(Commands.retire(absent.getId()));
            context.scheduler.runFor(SETTLING_US);
        }
        absent.start();
        liveness.waitUntilLive("after the restore", Liveness.RECOVERY_TIMEOUT_US);
        liveness.waitUntilMerged();
        context.scheduler.runFor(SETTLING_US);
    }

    private long sumWatermarks() {
        return context.sites.stream()
                .mapToLong(site -> site.expectedLog.getSavedWatermark())
                .sum();
    }
}
