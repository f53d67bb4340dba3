package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.faults.Draws.drawChance;
import static io.edgetopk.simulator.faults.Draws.drawElement;
import static io.edgetopk.simulator.faults.Draws.drawLogUniform;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.Node;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.storage.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects faults at random times until {@link #stop()}, and ends each after a random duration.
 *
 * <p>A run enables a random subset of the kinds. With all of them in every run, the disruptive ones would mask the
 * states that only the mild ones reach.
 */
final class FaultInjector {
    private static final int MAX_FAULT_DURATION_MS = 15_000;
    private static final int MAX_CLOCK_STEP_MS = 100_000_000;

    private final World world;
    private final RandomGenerator random;
    private final List<FaultKind> kinds;
    private final long maxIntervalUs;
    private final Set<Runnable> repairs = new LinkedHashSet<>();
    private final Map<SimulatedSite, List<MemoryDisk>> backups = new HashMap<>();
    private final Map<Host, LinkProfile> healthyLinks = new HashMap<>();
    private boolean stopped;
    private int faultCount;

    FaultInjector(World world) {
        this.world = world;
        random = world.random;
        double enabledShare = random.nextDouble(0.1, 0.7);
        kinds = Arrays.stream(FaultKind.values())
                .filter(kind -> drawChance(random, enabledShare))
                .toList();
        maxIntervalUs = drawLogUniform(random, 300, 8_000) * MILLISECOND_US;
    }

    List<FaultKind> getKinds() {
        return kinds;
    }

    int getFaultCount() {
        return faultCount;
    }

    void start() {
        world.scheduler.schedule(random.nextLong(maxIntervalUs), () -> {
            if (!stopped && !kinds.isEmpty()) {
                inject(drawElement(random, kinds));
                faultCount++;
                start();
            }
        });
    }

    /** Ends every fault and starts every process. Connections that were silently dropped stay so. */
    void stop() {
        stopped = true;
        List.copyOf(repairs).forEach(this::repair);
        world.cluster.getCoordinators().forEach(world::startCoordinator);
        world.sites.forEach(SimulatedSite::start);
    }

    private void inject(FaultKind kind) {
        SimulatedSite site = drawElement(random, world.sites);
        CoordinatorNode leader = world.cluster.getLog().getLeader();
        CoordinatorNode replica =
                leader != null && random.nextBoolean() ? leader : drawElement(random, world.cluster.getCoordinators());
        String name = kind + " (" + site.getNode().getId() + ", " + replica.getId() + ")";
        world.trace(() -> "FAULT " + name);
        Runnable ending = begin(kind, site, replica);
        Runnable repair = () -> {
            world.trace(() -> "END OF " + name);
            ending.run();
        };
        repairs.add(repair);
        world.scheduler.schedule(
                drawLogUniform(random, 10, MAX_FAULT_DURATION_MS) * MILLISECOND_US, () -> repair(repair));
    }

    private void repair(Runnable repair) {
        if (repairs.remove(repair)) {
            repair.run();
        }
    }

    /** Begins a fault, and returns the action that ends it. */
    private Runnable begin(FaultKind kind, SimulatedSite site, CoordinatorNode replica) {
        Host siteHost = site.getNode().getHost();
        return switch (kind) {
            case SITE_CRASH -> crashSite(site, random.nextBoolean());
            case SITE_CRASH_IN_DISK_OPERATION -> crashInDiskOperation(site);
            case SITE_PAUSE -> pause(site.getNode());
            case SITE_DISK_FULL -> fillDisk(site);
            case SITE_DISK_EMPTIED -> replaceDisk(site, new MemoryDisk());
            case SITE_DISK_ROLLED_BACK -> rollBackDisk(site);
            case SITE_IDLE -> toggle(idle -> site.setProducing(!idle));
            case PARTITION -> partition(siteHost, drawHosts(replica), random);
            case CONNECTION_RESET -> runOnce(() -> breakConnections(siteHost, Socket::reset));
            case CONNECTION_BLACK_HOLE -> runOnce(() -> breakConnections(siteHost, Socket::dropSilently));
            case SLOW_LINK -> slowDown(siteHost);
            case COORDINATOR_CRASH -> crashCoordinator(replica, random.nextBoolean());
            case COORDINATOR_PAUSE -> pause(replica);
            case COORDINATOR_ISOLATION -> toggle(replica::setIsolated);
            case COORDINATOR_LAG -> toggle(lag -> replica.setMaxApplyDelayUs(lag ? 3_000 * MILLISECOND_US : 0));
            case COORDINATOR_SNAPSHOT -> runOnce(() -> saveSnapshot(replica));
            case COMMIT_STALL -> toggle(stalled -> world.addCommitStalls(stalled ? 1 : -1));
            case LEADER_CHANGE -> runOnce(world.cluster.getLog()::deposeLeader);
            case WALL_CLOCK_STEP -> runOnce(() -> stepClock(replica));
            case SETTINGS_CHANGE -> changeSettings(replica);
            case POWER_LOSS_EVERYWHERE -> cutAllPower();
            case RETIRE_COMMAND ->
                submit(replica, Commands.retire(site.getNode().getId()));
            case RESET_COMMAND -> submit(replica, Commands.reset(site.getNode().getId()));
        };
    }

    private Runnable crashSite(SimulatedSite site, boolean powerLoss) {
        site.crash(powerLoss);
        return site::start;
    }

    private Runnable crashInDiskOperation(SimulatedSite site) {
        boolean duringRecovery = drawChance(random, 0.3);
        if (duringRecovery) {
            site.crash(random.nextBoolean());
        }
        MemoryDisk disk = site.getDisk();
        disk.crashAfterOperations(drawLogUniform(random, 1, 100) - 1);
        site.start();
        return () -> {
            if (disk == site.getDisk()) {
                site.crash(false); // The site has not got that far, and must not crash after the fault has ended.
            }
            site.start();
        };
    }

    private static Runnable fillDisk(SimulatedSite site) {
        site.setDiskFull(true);
        return () -> {
            site.setDiskFull(false);
            site.start();
        };
    }

    /** Takes a backup, and restores one if there are earlier ones. A later rollback can thus undo this one. */
    private Runnable rollBackDisk(SimulatedSite site) {
        List<MemoryDisk> copies = backups.computeIfAbsent(site, key -> new ArrayList<>());
        copies.add(site.getDisk().copy());
        MemoryDisk backup = drawElement(random, copies);
        return () -> replaceDisk(site, backup.copy()).run();
    }

    private static Runnable replaceDisk(SimulatedSite site, MemoryDisk replacement) {
        site.replaceDisk(replacement);
        return site::start;
    }

    private static Runnable pause(Node node) {
        SimulatedProcess process = node.getProcess();
        process.pause();
        return process::resume;
    }

    /** Blocks one or both directions between {@code site} and {@code replicas}, and returns the action that heals. */
    static Runnable partition(Host site, List<Host> replicas, RandomGenerator random) {
        int directions = random.nextInt(1, 4);
        return toggle(blocked -> {
            for (Host replica : replicas) {
                if ((directions & 1) != 0) {
                    site.setBlocked(replica, blocked);
                }
                if ((directions & 2) != 0) {
                    replica.setBlocked(site, blocked);
                }
            }
        });
    }

    private List<Host> drawHosts(CoordinatorNode replica) {
        List<CoordinatorNode> replicas = random.nextBoolean() ? List.of(replica) : world.cluster.getCoordinators();
        return replicas.stream().map(Node::getHost).toList();
    }

    private void breakConnections(Host host, Consumer<Socket> action) {
        host.getSockets().stream().filter(socket -> random.nextBoolean()).forEach(action);
    }

    private Runnable slowDown(Host host) {
        LinkProfile healthy = healthyLinks.computeIfAbsent(host, Host::getProfile);
        host.setProfile(new LinkProfile(
                healthy.latencyUs() + random.nextLong(400 * MILLISECOND_US),
                drawLogUniform(random, 1, 1_500) * MILLISECOND_US,
                drawLogUniform(random, 4_000, 32_000),
                random.nextDouble(0.3)));
        return () -> host.setProfile(healthy);
    }

    private Runnable crashCoordinator(CoordinatorNode replica, boolean powerLoss) {
        if (random.nextBoolean()) {
            saveSnapshot(replica);
        } else if (drawChance(random, 0.3)) {
            replica.deleteSnapshot();
        }
        replica.kill(powerLoss);
        return () -> world.startCoordinator(replica);
    }

    private void saveSnapshot(CoordinatorNode replica) {
        if (replica.getProcess().isRunning()) {
            replica.saveSnapshot(random.nextBoolean());
        }
    }

    private void stepClock(Node node) {
        node.getClock().stepEpoch((random.nextBoolean() ? 1L : -1L) * drawLogUniform(random, 1, MAX_CLOCK_STEP_MS));
    }

    private Runnable changeSettings(CoordinatorNode replica) {
        world.redrawSettings();
        return crashCoordinator(replica, false);
    }

    private Runnable cutAllPower() {
        List<Runnable> starts = new ArrayList<>();
        world.cluster.getCoordinators().forEach(replica -> starts.add(crashCoordinator(replica, true)));
        world.sites.forEach(site -> starts.add(crashSite(site, true)));
        return () -> starts.forEach(Runnable::run);
    }

    private static Runnable submit(CoordinatorNode replica, byte[] command) {
        return runOnce(() -> replica.submit(command, applied -> {}, () -> {}));
    }

    private static Runnable toggle(Consumer<Boolean> setter) {
        setter.accept(true);
        return () -> setter.accept(false);
    }

    private static Runnable runOnce(Runnable action) {
        action.run();
        return () -> {};
    }
}
