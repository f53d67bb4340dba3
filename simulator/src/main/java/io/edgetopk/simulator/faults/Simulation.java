package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.Draws.drawChance;
import static io.edgetopk.simulator.faults.Draws.drawElement;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.simulator.check.AnswerChecker;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.site.storage.SiteStore;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One deterministic run, which depends on its seed alone.
 *
 * <p>The safety checks apply throughout. After a phase of faults the run checks liveness: the answer becomes live, it
 * stays within 2 s of the acknowledgements, the reachable sites advance while one site is lost, and in the end every
 * acknowledged event is counted.
 */
public final class Simulation {
    /** Covers a user timeout on a silently dropped link, a session timeout, and the reconnection after each. */
    private static final long RECOVERY_TIMEOUT_US = 30 * SECOND_US;

    private static final long SETTLING_US = 5 * SECOND_US;
    private static final long STEADY_PHASE_US = 6 * SECOND_US;
    private static final long POLL_INTERVAL_US = 50 * MILLISECOND_US;
    private static final long OPERATOR_INTERVAL_US = 4 * SECOND_US;

    /** Faults after which a rebuilt cluster cannot continue the old versions, generations or watermarks. */
    private static final List<FaultKind> FAULTS_WITHOUT_REBUILD = List.of(
            FaultKind.WALL_CLOCK_STEP,
            FaultKind.RESET_COMMAND,
            FaultKind.SITE_DISK_EMPTIED,
            FaultKind.SITE_DISK_ROLLED_BACK);

    /** The amount of work in a run. Two runs of one seed have equal summaries. */
    public record Summary(long eventCount, int faultCount, long checkedAnswerCount, long simulatedSeconds) {}

    private final World world;
    private final FaultInjector injector;

    /** {@code traceWriter} receives a line for each fault, frame and log entry. */
    public Simulation(long seed, @Nullable Consumer<String> traceWriter) {
        this(seed, SiteStore::open, traceWriter);
    }

    Simulation(long seed, StoreFactory storeFactory, @Nullable Consumer<String> traceWriter) {
        world = new World(seed, storeFactory, traceWriter);
        injector = new FaultInjector(world);
    }

    /**
     * Runs all phases.
     *
     * @throws PromiseViolation if a check fails. Any other exception is a failed invariant of the product.
     */
    public Summary run() {
        world.trace(() -> world + ", faults " + injector.getKinds());
        world.cluster.getCoordinators().forEach(world::startCoordinator);
        world.sites.forEach(site -> world.scheduler.schedule(world.random.nextLong(4 * SECOND_US), site::start));
        world.cluster.initialize(List.of());
        new Reader(world).start();
        injector.start();
        world.scheduler.runFor(world.random.nextLong(5, 40) * SECOND_US);
        injector.stop();
        recover();
        if (Collections.disjoint(injector.getKinds(), FAULTS_WITHOUT_REBUILD) && drawChance(world.random, 0.3)) {
            rebuildCoordinators();
        }
        checkFreshness("with all sites", Optional.empty());
        if (world.sites.size() > 1 && drawChance(world.random, 0.3)) {
            loseOneSite();
        }
        world.sites.forEach(site -> site.setProducing(false));
        waitUntil("every acknowledged event is counted", this::isEverythingCounted);
        return new Summary(
                world.scheduler.getEventCount(),
                injector.getFaultCount(),
                world.checker.getCheckedCount(),
                world.scheduler.getNowUs() / SECOND_US);
    }

    /** Waits for a live answer. The operator resets the sites that it reports as having lost their logs. */
    private void recover() {
        world.trace(() -> "PHASE recovery");
        long deadlineUs = world.scheduler.getNowUs() + RECOVERY_TIMEOUT_US;
        // The latest answer can be older than the last faults, so it counts only after some time.
        do {
            world.scheduler.runFor(OPERATOR_INTERVAL_US);
            resetLostSites();
        } while (!isLive() && world.scheduler.getNowUs() < deadlineUs);
        world.scheduler.runFor(SETTLING_US);
        if (!isLive() && world.scheduler.getNowUs() >= deadlineUs) {
            throw createLivenessViolation("the answer is not live");
        }
    }

    private void resetLostSites() {
        CoordinatorNode leader = world.cluster.getLog().getLeader();
        for (Answer.Site site : world.checker.getLatest().map(Answer::sites).orElse(List.of())) {
            // A retired site keeps its state when it returns with another log, and only says so itself.
            boolean refusing = world.sites.stream()
                    .anyMatch(candidate -> candidate.getNode().getId().equals(site.id())
                            && candidate.getLedger().hasSeveralBranches()
                            && candidate.getNode().getIngestRefusal().isPresent());
            boolean lost =
                    site.state() == Answer.SiteState.LOG_LOST || (site.state() == Answer.SiteState.RETIRED && refusing);
            if (leader != null && lost) {
                world.trace(() -> "the operator resets " + site.id());
                leader.submit(Commands.reset(site.id()), applied -> {}, () -> {});
            }
        }
    }

    /** Destroys the disks of all coordinators, and forms the cluster again from its id and its roster. */
    private void rebuildCoordinators() {
        world.trace(() -> "PHASE rebuild");
        long version = world.checker.getLatest().map(Answer::version).orElse(0L);
        world.cluster.eraseCoordinators();
        world.checker.handleLogErased();
        world.cluster.getCoordinators().forEach(world::startCoordinator);
        world.cluster.initialize(
                world.sites.stream().map(site -> site.getNode().getId()).toList());
        waitUntil(
                "the rebuilt cluster is live",
                () -> isAtStateLimit()
                        || (isLive() && world.checker.getLatest().orElseThrow().version() > version));
        world.scheduler.runFor(SETTLING_US);
    }

    private void loseOneSite() {
        SimulatedSite site = drawElement(world.random, world.sites);
        world.trace(() -> "PHASE loss of " + site.getNode().getId());
        site.crash(true);
        world.scheduler.runFor(2 * SETTLING_US);
        checkFreshness(
                "without " + site.getNode().getId(), Optional.of(site.getNode().getId()));
        site.start();
        waitUntil("the answer is live after the return of a site", this::isLive);
    }

    /** P4: for some seconds, the latest answer counts all but the last 2 s of the sites other than the lost one. */
    private void checkFreshness(String phase, Optional<String> lostSiteId) {
        world.trace(() -> "PHASE steady, " + phase);
        for (long elapsedUs = 0; elapsedUs < STEADY_PHASE_US; elapsedUs += POLL_INTERVAL_US) {
            world.scheduler.runFor(POLL_INTERVAL_US);
            Optional<Answer> answer =
                    lostSiteId.isPresent() ? world.checker.getLatestReachable() : world.checker.getLatest();
            long timeUs = world.scheduler.getNowUs() - AnswerChecker.FRESHNESS_BOUND_US;
            for (SimulatedSite site : world.sites) {
                String siteId = site.getNode().getId();
                Optional<String> omission = findOmission(answer, siteId, timeUs);
                if (omission.isPresent() && !lostSiteId.equals(Optional.of(siteId)) && !isAtStateLimit()) {
                    throw new PromiseViolation("P4 delay: " + phase + " and no fault, " + omission.get()
                            + ", acknowledged over 2 s ago: " + answer.map(World::summarize));
                }
            }
        }
    }

    private boolean isLive() {
        return isAtStateLimit()
                || world.checker
                        .getLatest()
                        .filter(answer -> answer.sites().size() == world.sites.size()
                                && answer.sites().stream().noneMatch(Answer.Site::stale))
                        .isPresent();
    }

    private boolean isEverythingCounted() {
        return isAtStateLimit()
                || world.sites.stream()
                        .allMatch(site -> !site.hasPendingBatches()
                                && findOmission(
                                                world.checker.getLatest(),
                                                site.getNode().getId(),
                                                Long.MAX_VALUE)
                                        .isEmpty());
    }

    private Optional<String> findOmission(Optional<Answer> answer, String siteId, long timeUs) {
        long watermark = answer.flatMap(present -> AnswerChecker.findSite(present, siteId))
                .map(Answer.Site::watermark)
                .orElse(0L);
        return world.checker.findOmission(siteId, watermark, timeUs);
    }

    /** Liveness is not promised while a leader's limit is too low for one entry for each site and key. */
    private boolean isAtStateLimit() {
        CoordinatorNode leader = world.cluster.getLog().getLeader();
        return leader != null && leader.getSettings().maxTrackedEntries() < world.getMaxEntryCount();
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        for (long elapsedUs = 0; !condition.getAsBoolean(); elapsedUs += POLL_INTERVAL_US) {
            if (elapsedUs >= RECOVERY_TIMEOUT_US) {
                throw createLivenessViolation("expected that " + description);
            }
            world.scheduler.runFor(POLL_INTERVAL_US);
        }
    }

    private PromiseViolation createLivenessViolation(String description) {
        return new PromiseViolation("liveness: after " + RECOVERY_TIMEOUT_US / SECOND_US + " s without a fault, "
                + description + ": " + world.checker.getLatest().map(World::summarize));
    }
}
