package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.simulator.check.AnswerChecker;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.cluster.Cluster;
import io.edgetopk.simulator.cluster.ClusterObserver;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.network.DatagramFaults;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The cluster, the workload and the settings that one seed selects, with the checks that follow every log entry. */
final class SimulationContext implements ClusterObserver {
    private static final double BLOCKED_UDP_PROBABILITY = 0.25;
    private static final int MAX_SITE_COUNT = 12;
    private static final long MAX_COMMIT_LATENCY_US = 25 * MILLISECOND_US;
    private static final int MAX_STALLED_COMMIT_LATENCY_US = 4_000_000;
    private static final long BARRIER_RETRY_DELAY_US = 100 * MILLISECOND_US;

    final Scheduler scheduler = new Scheduler();
    final RandomGenerator random;
    final Cluster cluster;
    final List<SimulatedSite> sites = new ArrayList<>();
    final EventStreams streams;
    final AnswerChecker checker;

    private final long maxEntryCount;
    private final @Nullable Consumer<String> traceWriter;
    private CoordinatorSettings settings;
    private int commitStallCount;
    private BiConsumer<Host, byte[]> frameListener = (sender, frame) -> {};

    SimulationContext(long seed, StoreFactory storeFactory, @Nullable Consumer<String> traceWriter) {
        this.traceWriter = traceWriter;
        random = new SplittableRandom(seed);
        cluster = new Cluster(scheduler, random, this::drawCommitLatencyUs, this);
        streams = new EventStreams(random);
        settings = drawSettings(random);
        for (int i = 1, count = drawElement(random, List.of(1, 3, 3, 3, 3, 5)); i <= count; i++) {
            cluster.addCoordinator("c" + i).setMaxApplyDelayUs(random.nextLong(5 * MILLISECOND_US));
        }
        Map<String, ExpectedLog> expectedLogs = new LinkedHashMap<>();
        double mirroredShare = drawChance(random, 0.3) ? 0.6 : 0;
        int maxRoundTripMs = drawLogUniform(random, 2, 300);
        for (int i = 0, count = drawLogUniform(random, 1, MAX_SITE_COUNT); i < count; i++) {
            long latencyUs = random.nextLong(1, maxRoundTripMs) * MILLISECOND_US / 2;
            var link = new LinkProfile(latencyUs, latencyUs / 20, drawLogUniform(random, 32_000, 1_000_000), 0);
            SiteNode node = cluster.addSite("s" + (i + 1), link);
            if (drawChance(random, BLOCKED_UDP_PROBABILITY)) {
                node.getHost().setDatagramFaults(DatagramFaults.BLOCKED);
            }
            SimulatedSite site = drawChance(random, mirroredShare)
                    ? new MirroredSite(node, this, random.nextInt(1, 3))
                    : new UnmirroredSite(node, this, storeFactory);
            sites.add(site);
            expectedLogs.put(site.getNode().getId(), site.expectedLog);
        }
        checker = new AnswerChecker(expectedLogs, streams.getKeys());
        maxEntryCount = sites.size()
                * streams.getKeys().stream().mapToLong(Limits::getCapacityUnits).sum();
    }

    /** Returns the entries that every key at every site would take. A long key takes several. */
    long getMaxEntryCount() {
        return maxEntryCount;
    }

    /** Returns the sites and their mirrors. */
    List<StorageServer> getServers() {
        return sites.stream().flatMap(site -> site.getServers().stream()).toList();
    }

    /** Returns the leader, in a phase that must have one. */
    CoordinatorNode getLeader() {
        return Objects.requireNonNull(cluster.getLog().getLeader(), "no leader");
    }

    void redrawSettings() {
        settings = drawSettings(random);
    }

    /** While more stalls have begun than ended, some commits take longer than the submitter's timeout. */
    void addCommitStalls(int change) {
        commitStallCount += change;
    }

    /** Starts {@code node} unless it is running. */
    void startCoordinator(CoordinatorNode node) {
        if (!node.getProcess().isAlive()) {
            node.start(settings);
            submitRestartBarrier(node);
        }
    }

    /** Repeats the barrier until it is applied, as a real replica does before it serves. */
    private static void submitRestartBarrier(CoordinatorNode node) {
        node.submit(
                Commands.barrierAfterRestart(),
                applied -> {},
                () -> node.getProcess().schedule(BARRIER_RETRY_DELAY_US, () -> submitRestartBarrier(node)));
    }

    /** {@code listener} receives each frame that a protocol class sends from now on, with its sender. */
    void setFrameListener(BiConsumer<Host, byte[]> listener) {
        frameListener = listener;
    }

    void trace(Supplier<String> line) {
        if (traceWriter != null) {
            traceWriter.accept(String.format(Locale.ROOT, "%10.6f %s", scheduler.getNowUs() * 1e-6, line.get()));
        }
    }

    @Override
    public void handleApplied(
            CoordinatorNode replica, CoordinatorProtocol protocol, long index, SimulatedRaftLog.Entry entry) {
        if (replica == cluster.getLog().getLeader()) {
            trace(() -> replica.getId() + " applies index=" + index + " term="
                    + entry.stamp().term() + ": "
                    + protocol.getAnswer().map(SimulationContext::summarize).orElse("no answer"));
        }
        checker.checkEntry(protocol, index, entry);
    }

    @Override
    public void handleFrameSent(Host sender, long linkId, byte[] frame) {
        frameListener.accept(sender, frame);
        trace(() -> sender.getName() + " sends " + frame.length + " B on link " + linkId + ": " + describeFrame(frame));
    }

    private static String describeFrame(byte[] frame) {
        return MessageCodec.decode(frame).toString().replaceAll("\\[B@\\p{XDigit}+", "...");
    }

    @Override
    public void handleLinkClosed(Host host, long linkId, String reason) {
        trace(() -> host.getName() + " closes link " + linkId + ": " + reason);
    }

    /** Returns the status and the sites of {@code answer} in one line. */
    static String summarize(Answer answer) {
        var text = new StringBuilder("version=" + answer.version() + " k=" + answer.k() + " " + answer.status());
        if (answer.blockedReason() != null) {
            text.append(" " + answer.blockedReason() + " " + answer.blockedBy());
        }
        for (Answer.Site site : answer.sites()) {
            text.append(" " + site.id() + "@" + site.generation() + ":" + site.watermark())
                    .append(site.stale() ? ",stale" : "")
                    .append(site.reachable() ? "" : ",unreachable")
                    .append(site.state() == Answer.SiteState.ACTIVE ? "" : "," + site.state());
        }
        return text.toString();
    }

    @Override
    public String toString() {
        return cluster.getCoordinators().size() + " coordinators, " + sites.size() + " sites, "
                + (getServers().size() - sites.size()) + " mirrors, " + streams + ", "
                + settings;
    }

    private long drawCommitLatencyUs() {
        return commitStallCount > 0 && drawChance(random, 0.3)
                ? drawLogUniform(random, 100_000, MAX_STALLED_COMMIT_LATENCY_US)
                : random.nextLong(MAX_COMMIT_LATENCY_US);
    }

    private static CoordinatorSettings drawSettings(RandomGenerator random) {
        int k = drawChance(random, 0.02) ? CoordinatorSettings.MAX_K : drawLogUniform(random, 1, 150);
        int maxTrackedEntries = drawChance(random, 0.05)
                ? k + drawLogUniform(random, 1, 2_000)
                : CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES;
        return new CoordinatorSettings(k, drawChance(random, 0.15), maxTrackedEntries);
    }
}
