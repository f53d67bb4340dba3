package io.edgetopk.simulator.cluster;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.period.PeriodProof;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import io.edgetopk.simulator.network.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Coordinators and sites on one simulated network. A run depends only on its inputs and the seed of {@code random}. */
public final class Cluster {
    private static final double MAX_CLOCK_DRIFT_PPM = 100;
    private static final long INITIALIZATION_TIMEOUT_US = 30 * SECOND_US;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final ClusterObserver observer;
    private final long clusterId;
    private final Network network;
    private final SimulatedRaftLog log;
    private final List<CoordinatorNode> coordinators = new ArrayList<>();
    private final List<SiteNode> sites = new ArrayList<>();
    private final List<PeriodProof> proofs = new ArrayList<>();
    private boolean closesPeriods;
    private int locatorBits = Locators.MAX_BIT_COUNT;

    public Cluster(
            Scheduler scheduler, RandomGenerator random, LongSupplier commitLatencyUs, ClusterObserver observer) {
        this.scheduler = scheduler;
        this.random = random;
        this.observer = observer;
        this.clusterId = random.nextLong() | 1;
        this.network = new Network(scheduler, random);
        this.log = new SimulatedRaftLog(scheduler, random, commitLatencyUs);
    }

    /** Sets the width of the locators, for the next {@link #initialize}. */
    public void setLocatorBits(int bitCount) {
        locatorBits = bitCount;
    }

    public int getLocatorBits() {
        return locatorBits;
    }

    /** Makes the nodes that start from now on close periods and copy their answers. */
    public void enablePeriods() {
        closesPeriods = true;
    }

    boolean closesPeriods() {
        return closesPeriods;
    }

    List<PeriodProof> getProofs() {
        return proofs;
    }

    /** Adds a coordinator that is not started. Add all of them before any site starts. */
    public CoordinatorNode addCoordinator(String id) {
        var node = new CoordinatorNode(this, new Host(id, LinkProfile.LOCAL), createClock());
        coordinators.add(node);
        log.addReplica(node);
        return node;
    }

    /** Adds a site that is not started. */
    public SiteNode addSite(String id, LinkProfile link) {
        var node = new SiteNode(this, new Host(id, link), createClock());
        sites.add(node);
        return node;
    }

    /** Returns a machine on a local link, for a program that the caller runs. */
    public Node createNode(String id) {
        return new Node(scheduler, new Host(id, LinkProfile.LOCAL), createClock());
    }

    /** Runs the simulation until the started coordinators have formed the cluster, and returns the leader. */
    public CoordinatorNode initialize(List<String> roster) {
        byte[] command = Commands.initialize(clusterId, locatorBits, roster);
        long deadlineUs = scheduler.getNowUs() + INITIALIZATION_TIMEOUT_US;
        while (scheduler.getNowUs() < deadlineUs) {
            scheduler.runFor(SECOND_US);
            CoordinatorNode leader = log.getLeader();
            if (leader != null) {
                leader.submit(command, applied -> {}, () -> {});
                if (scheduler.runUntil(() -> leader.getProtocol().getClusterId().isPresent(), 5 * SECOND_US)) {
                    return leader;
                }
            }
        }
        throw new IllegalStateException("the cluster did not form within timeoutUs=" + INITIALIZATION_TIMEOUT_US);
    }

    /** Kills all coordinators and destroys their disks. The next {@link #initialize} uses the same cluster id. */
    public void eraseCoordinators() {
        for (CoordinatorNode node : coordinators) {
            node.kill(random.nextBoolean());
            node.deleteSnapshot();
            node.getArchive().getAnswers().clear();
        }
        log.erase();
    }

    /**
     * Copies the disks of all coordinators, which must have a leader. The result kills them, restores the copies, and returns the
     * number of entries that the log has again.
     */
    public LongSupplier backUpCoordinators() {
        SimulatedRaftLog.Snapshot snapshot =
                Objects.requireNonNull(log.getLeader()).getDriver().createSnapshot();
        long term = log.getTerm();
        var archives = coordinators.stream()
                .map(node -> Map.copyOf(node.getArchive().getAnswers()))
                .toList();
        return () -> {
            eraseCoordinators();
            for (int index = 0; index < coordinators.size(); index++) {
                coordinators.get(index).getArchive().getAnswers().putAll(archives.get(index));
            }
            log.restore(snapshot, term, Commands.createBarrierAfterRestart(Barrier.Cause.GROUP_START));
            return snapshot.entryCount();
        };
    }

    public List<CoordinatorNode> getCoordinators() {
        return Collections.unmodifiableList(coordinators);
    }

    public List<SiteNode> getSites() {
        return Collections.unmodifiableList(sites);
    }

    public SimulatedRaftLog getLog() {
        return log;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    RandomGenerator getRandom() {
        return random;
    }

    public Network getNetwork() {
        return network;
    }

    ClusterObserver getObserver() {
        return observer;
    }

    private Clock createClock() {
        return new Clock(scheduler, random, MAX_CLOCK_DRIFT_PPM);
    }
}
