package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Destroys the disks of all coordinators, and forms the cluster again from its id and a roster, as the manual says. One site
 * can lose its disk at the same time, or be away until the operator has retired it.
 */
final class ClusterRebuild {
    private static final double SITE_FAULT_PROBABILITY = 0.5;
    private static final long SETTLING_US = 5 * SECOND_US;

    private final SimulationContext context;
    private final Liveness liveness;

    ClusterRebuild(SimulationContext context, Liveness liveness) {
        this.context = context;
        this.liveness = liveness;
    }

    void run() {
        Set<String> names = context.checker.getRankings().keySet();
        recordFeatures();
        List<SimulatedSite> roster = context.sites.stream()
                .filter(site -> !context.removals.isMergeSource(site) || context.random.nextBoolean())
                .toList();
        List<SimulatedSite> absentSites = new ArrayList<>(roster.stream()
                .filter(site -> site.isRemoved() && !context.removals.isMergeSource(site))
                .toList());
        context.sites.forEach(site -> context.removals.findMerge(site).ifPresent(SiteMerge::recordWindowsAhead));
        context.cluster.eraseCoordinators();
        context.checker.handleLogErased();
        context.queries.handleLogReplaced();
        SimulatedSite faulty = drawElement(context.random, context.getRunningSites());
        boolean losesDisk = false;
        // One site must keep the catalog and the era.
        boolean hasFault = context.getRunningSites().size() > 1 && drawChance(context.random, SITE_FAULT_PROBABILITY);
        if (hasFault) {
            losesDisk = faulty instanceof UnmirroredSite && context.random.nextBoolean();
            context.trace(() -> faulty.getId() + " fails with the coordinators");
            if (losesDisk && faulty.permitDiskLoss(faulty)) {
                faulty.replaceDisk(new MemoryDisk());
                faulty.start();
            } else {
                faulty.crash(/* powerLoss= */ true);
                absentSites.add(faulty);
            }
        }
        context.periods.handleLogErased(context.getRunningSites().stream()
                .filter(site -> site != faulty || !hasFault)
                .toList());
        context.cluster.getCoordinators().forEach(context::startCoordinator);
        context.cluster.initialize(roster.stream().map(SimulatedSite::getId).toList());
        if (losesDisk || !absentSites.isEmpty()) {
            // The operator can act before the first site has connected, or after the last.
            context.scheduler.runFor(context.random.nextBoolean() ? 0 : context.random.nextLong(SETTLING_US));
            absentSites.forEach(site -> context.submitToLeader(Commands.retire(site.getId())));
            if (losesDisk) {
                context.submitToLeader(Commands.reset(faulty.getId()));
            }
            context.scheduler.runFor(context.random.nextLong(SETTLING_US));
            faulty.start();
        }
        waitUntilRecovered(names);
    }

    private void recordFeatures() {
        for (Answer.Site site : context.checker
                .getDefault()
                .getLatest()
                .<List<Answer.Site>>map(Answer::sites)
                .orElse(List.of())) {
            if (site.mergedInto() != null) {
                context.features.add(Feature.REBUILD_AFTER_MERGE);
            } else if (site.generation() > 1) {
                context.features.add(Feature.REBUILD_AFTER_RESET);
            }
        }
    }

    private void waitUntilRecovered(Set<String> names) {
        long deadlineUs = context.scheduler.getNowUs() + Liveness.RECOVERY_TIMEOUT_US;
        liveness.waitUntil(
                "the rankings " + names + " after the rebuild",
                Liveness.RECOVERY_TIMEOUT_US,
                () -> context.checker.getRankings().keySet().equals(names));
        liveness.waitUntilLive("after the rebuild", Liveness.RECOVERY_TIMEOUT_US);
        // At a low limit on entries a ranking need not have an answer, so waitUntilLive can return before any site
        // connects.
        if (!context.scheduler.runUntil(
                () -> listUnconnectedSiteIds().isEmpty(), deadlineUs - context.scheduler.getNowUs())) {
            throw new PromiseViolation("liveness: sites=" + listUnconnectedSiteIds() + " have not connected within "
                    + Liveness.RECOVERY_TIMEOUT_US / SECOND_US + " s of the rebuild");
        }
        liveness.waitUntilMerged();
        context.scheduler.runFor(SETTLING_US);
    }

    private List<String> listUnconnectedSiteIds() {
        List<String> connectedIds = context.getLeader().getProtocol().getSites().stream()
                .filter(RegisteredSite::reachable)
                .map(RegisteredSite::id)
                .toList();
        return context.getRunningSites().stream()
                .map(SimulatedSite::getId)
                .filter(siteId -> !connectedIds.contains(siteId))
                .toList();
    }
}
