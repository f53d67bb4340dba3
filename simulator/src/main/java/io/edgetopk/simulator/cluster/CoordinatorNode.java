package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.TickSettings;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.Network;
import io.edgetopk.simulator.network.Route;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A coordinator machine, which runs the production {@link CoordinatorProtocol} on the {@link SimulatedRaftLog}. */
public final class CoordinatorNode extends Node {
    /** An apply delay with which a replica keeps its links and votes, but applies nothing. */
    public static final long NEVER_APPLY = Long.MAX_VALUE;

    private final Cluster cluster;
    private final SimulatedArchive archive;
    private @Nullable CoordinatorDriver driver;
    private SimulatedRaftLog.@Nullable Snapshot savedSnapshot;
    private @Nullable CoordinatorSettings settings;
    private TickSettings tickSettings = TickSettings.DEFAULT;
    private boolean isolated;
    private long maxApplyDelayUs;
    private long maxSubmissionDelayUs;

    CoordinatorNode(Cluster cluster, Host host, Clock clock) {
        super(cluster.getScheduler(), host, clock);
        this.cluster = cluster;
        archive = new SimulatedArchive(cluster.getProofs());
    }

    public SimulatedArchive getArchive() {
        return archive;
    }

    /** Applies from the next start on. */
    public void setTickSettings(TickSettings newSettings) {
        tickSettings = newSettings;
    }

    /** Starts a process that restores the saved snapshot and replays the log from there. */
    public void start(CoordinatorSettings settings) {
        this.settings = settings;
        getHost().setListening(true);
        driver = new CoordinatorDriver(
                cluster, this, startProcess(), new CoordinatorProtocol(settings, ParallelRunner.SERIAL, tickSettings));
        if (savedSnapshot != null) {
            driver.restoreSnapshot(savedSnapshot);
        }
    }

    @Override
    public void kill(boolean powerLoss) {
        super.kill(powerLoss);
        getHost().setListening(false);
        cluster.getLog().handleResignation(this);
    }

    /** Cuts the replica off from the other replicas, or reconnects it. Its links to sites are not affected. */
    public void setIsolated(boolean isolated) {
        this.isolated = isolated;
    }

    /** Sets the upper bound of the random delay between the commit of an entry and its application here. */
    public void setMaxApplyDelayUs(long maxApplyDelayUs) {
        this.maxApplyDelayUs = maxApplyDelayUs;
    }

    /** Sets the upper bound of the random delay of a command on its way to the log, where others can overtake it. */
    public void setMaxSubmissionDelayUs(long maxSubmissionDelayUs) {
        this.maxSubmissionDelayUs = maxSubmissionDelayUs;
    }

    /** Saves a snapshot. With {@code compactLog}, replicas that are further behind must then install it. */
    public void saveSnapshot(boolean compactLog) {
        savedSnapshot = getDriver().createSnapshot();
        if (compactLog) {
            cluster.getLog().compact(savedSnapshot);
        }
    }

    /** Deletes the saved snapshot, so that the next start has to catch up from nothing. */
    public void deleteSnapshot() {
        savedSnapshot = null;
    }

    /** Submits {@code command} through the believed leader. {@code applyHandler} runs once it is applied here. */
    public void submit(byte[] command, Consumer<CoordinatorProtocol> applyHandler, Runnable failureHandler) {
        CoordinatorDriver current = getDriver();
        getProcess().execute(() -> current.submit(current.getBelievedLeader(), command, applyHandler, failureHandler));
    }

    /** Returns the settings of the latest process. */
    public CoordinatorSettings getSettings() {
        return Objects.requireNonNull(settings, "the coordinator was never started");
    }

    /** Returns the state machine of the latest process, for inspection. */
    public CoordinatorProtocol getProtocol() {
        return getDriver().protocol;
    }

    CoordinatorDriver getDriver() {
        return Objects.requireNonNull(driver, "the coordinator was never started");
    }

    long drawSubmissionDelayUs() {
        return cluster.getRandom().nextBoolean() ? 0 : cluster.getRandom().nextLong(maxSubmissionDelayUs + 1);
    }

    boolean isInQuorum() {
        return getProcess().isRunning() && !isolated;
    }

    @Nullable
    CoordinatorNode getBelievedLeader() {
        return getProcess().isAlive() ? getDriver().getBelievedLeader() : null;
    }

    Network.Endpoint createEndpoint(String siteId) {
        return new Network.Endpoint(getProcess(), socket -> getDriver().accept(socket, siteId));
    }

    Route.Relay createRelay() {
        return new Route.Relay(getHost(), getProcess());
    }

    void handleHeartbeat(long term, @Nullable CoordinatorNode leader) {
        getDriver().handleHeartbeat(term, leader);
    }

    void handleMissedHeartbeat() {
        if (getProcess().isRunning()) {
            getDriver().handleMissedHeartbeat();
        }
    }

    void scheduleCatchUp() {
        CoordinatorDriver current = getDriver();
        long committedCount = cluster.getLog().getCommittedCount();
        if (current.getAppliedCount() < committedCount && maxApplyDelayUs != NEVER_APPLY) {
            getProcess()
                    .schedule(
                            cluster.getRandom().nextLong(maxApplyDelayUs + 1),
                            () -> current.applyEntries(committedCount));
        }
    }
}
