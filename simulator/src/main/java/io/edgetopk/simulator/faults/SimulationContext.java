package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.AnswerChecker;
import io.edgetopk.simulator.check.ClockHistory;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.check.FinalAnswerChecker;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.check.QueryChecker;
import io.edgetopk.simulator.cluster.Cluster;
import io.edgetopk.simulator.cluster.ClusterObserver;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.Node;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.network.DatagramFaults;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster, the workload and the settings that one seed selects, with the checks that follow every log entry. */
final class SimulationContext implements ClusterObserver {
    private static final double BLOCKED_UDP_PROBABILITY = 0.25;
    private static final double COMBINED_PROBABILITY = 0.35;
    private static final int MAX_SITE_COUNT = 12;
    private static final int MIN_COMBINED_SITE_COUNT = 3;
    private static final int MAX_COMBINED_SITE_COUNT = 6;
    private static final int COMBINED_RANKING_COUNT = 2;
    private static final double MIN_COMBINED_LIMIT_RATIO = 1.5;
    private static final int MAX_COMBINED_K = 20;
    private static final long MAX_COMMIT_LATENCY_US = 25 * MILLISECOND_US;
    private static final int MAX_STALLED_COMMIT_LATENCY_US = 4_000_000;
    private static final long BARRIER_RETRY_DELAY_US = 100 * MILLISECOND_US;

    /** The coordinator keeps this many single offsets of dormant keys for each entry of its limit, over all rankings. */
    private static final long SITE_OFFSETS_PER_ENTRY = 2;

    /** A new session repairs a disagreement of the two ends, so no answer would show it. */
    private static final Pattern PROTOCOL_ERROR = Pattern.compile("malformed frame|invalid report");

    /** By seed. With 4 bits nearly all keys collide, and with 8 a locator still stands for few. */
    private static final int[] LOCATOR_BITS = {4, Locators.MAX_BIT_COUNT, 8, Locators.MAX_BIT_COUNT};

    /** Makes most keys long enough for a full locator. */
    private static final String LONG_KEY_PREFIX = "/videos/live-1/";

    private record SessionId(long term, long number) {}

    final Scheduler scheduler = new Scheduler();
    final ClockHistory clocks = new ClockHistory(scheduler);
    final RandomGenerator random;
    final Cluster cluster;
    final List<SimulatedSite> sites = new ArrayList<>();
    final EventStreams streams;
    final AnswerChecker checker;
    final PeriodPhases periods;
    final QueryPhases queries;
    final SiteRemovals removals = new SiteRemovals(this);
    final Set<Feature> features = EnumSet.noneOf(Feature.class);

    /** True in the runs that aim at {@link Feature#COMBINATION}, which independent draws would hardly ever give. */
    final boolean isCombined;

    private final long maxEntryCount;
    private final @Nullable Consumer<String> traceWriter;
    private final Map<String, Answer> tracedAnswers = new HashMap<>();
    private final Map<SessionId, Long> resumeTimesUs = new HashMap<>();
    private CoordinatorSettings settings;
    private int commitStallCount;
    private BiConsumer<Host, byte[]> frameListener = (sender, frame) -> {};

    SimulationContext(long seed, StoreFactory storeFactory, @Nullable Consumer<String> traceWriter) {
        this.traceWriter = traceWriter;
        random = new SplittableRandom(seed);
        cluster = new Cluster(scheduler, random, this::drawCommitLatencyUs, this);
        cluster.enablePeriods();
        isCombined = drawChance(random, COMBINED_PROBABILITY);
        cluster.setLocatorBits(LOCATOR_BITS[Math.floorMod(seed, LOCATOR_BITS.length)]);
        streams = new EventStreams(random, isCombined, hasNarrowLocators() ? "" : LONG_KEY_PREFIX);
        for (int i = 1, count = drawElement(random, List.of(1, 3, 3, 3, 3, 5)); i <= count; i++) {
            cluster.addCoordinator("c" + i).setMaxApplyDelayUs(random.nextLong(5 * MILLISECOND_US));
            clocks.recordCoordinatorError("c" + i, 0);
        }
        Map<String, ExpectedLog> expectedLogs = new LinkedHashMap<>();
        double mirroredShare = drawChance(random, 0.3) ? 0.6 : 0;
        int maxRoundTripMs = drawLogUniform(random, 2, 300);
        int siteCount = isCombined
                ? drawLogUniform(random, MIN_COMBINED_SITE_COUNT, MAX_COMBINED_SITE_COUNT)
                : drawLogUniform(random, 1, MAX_SITE_COUNT);
        for (int i = 0; i < siteCount; i++) {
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
            clocks.recordSiteError(site.getId(), 0);
            expectedLogs.put(site.getNode().getId(), site.expectedLog);
        }
        checker = new AnswerChecker(expectedLogs, streams.getKeys(), clocks);
        periods = new PeriodPhases(this, new FinalAnswerChecker(expectedLogs, streams.getKeys()));
        queries = new QueryPhases(this, new QueryChecker(expectedLogs, streams.getKeys(), clocks), seed);
        maxEntryCount = sites.size()
                * streams.getKeys().stream().mapToLong(Limits::getCapacityUnits).sum();
        settings = drawSettings();
    }

    /**
     * Returns the limit on entries from which on progress is promised: every key of every ranking and due period at every site. A long key
     * takes several. The combined runs tie most keys, and a site can watch only three quarters of its share.
     */
    long getSufficientEntryLimit() {
        CoordinatorNode leader = cluster.getLog().getLeader();
        int dueCount = leader == null
                ? 0
                : leader.getProtocol().getCatalog().entries().size()
                        - leader.getProtocol().getCatalog().listRankings().size();
        return (long) (maxEntryCount
                * (checker.getRankings().size() + dueCount)
                * (isCombined ? MIN_COMBINED_LIMIT_RATIO : 1));
    }

    boolean hasNarrowLocators() {
        return cluster.getLocatorBits() < Locators.MAX_BIT_COUNT;
    }

    /** Returns the sites that have not been removed for the rest of the run. There is always one. */
    List<SimulatedSite> getRunningSites() {
        return sites.stream().filter(site -> !site.isRemoved()).toList();
    }

    /** Submits an operator's command, which is lost if there is no leader. */
    void submitToLeader(byte[] command) {
        CoordinatorNode leader = cluster.getLog().getLeader();
        if (leader != null) {
            leader.submit(command, applied -> {}, () -> {});
        }
    }

    /** Returns the sites and their mirrors. */
    List<StorageServer> getServers() {
        return sites.stream().flatMap(site -> site.getServers().stream()).toList();
    }

    /** Returns the leader, in a phase that must have one. */
    CoordinatorNode getLeader() {
        return Objects.requireNonNull(cluster.getLog().getLeader(), "no leader");
    }

    /** Moves the wall clock of {@code node}, a site or a coordinator, by {@code stepMs}. */
    void stepClock(Node node, long stepMs) {
        node.getClock().stepEpoch(stepMs);
        long errorMs = node.getClock().getEpochErrorMs();
        trace(() -> node.getId() + " has a clock error of " + errorMs + " ms");
        if (node instanceof SiteNode) {
            clocks.recordSiteError(node.getId(), errorMs);
        } else {
            clocks.recordCoordinatorError(node.getId(), errorMs);
        }
        features.add(Feature.CLOCK_STEP);
    }

    /** Returns the sites and coordinators whose wall clocks are wrong. */
    List<Node> findWrongClocks() {
        return Stream.<Node>concat(cluster.getSites().stream(), cluster.getCoordinators().stream())
                .filter(node -> node.getClock().getEpochErrorMs() != 0)
                .toList();
    }

    void correctClock(Node node) {
        stepClock(node, -node.getClock().getEpochErrorMs());
    }

    void redrawSettings() {
        settings = drawSettings();
    }

    void setSettings(CoordinatorSettings settings) {
        this.settings = settings;
    }

    /** While more stalls have begun than ended, some commits take longer than the submitter's timeout. */
    void addCommitStalls(int change) {
        commitStallCount += change;
    }

    /** Starts {@code node} unless it is running. */
    void startCoordinator(CoordinatorNode node) {
        if (!node.getProcess().isAlive()) {
            List<CoordinatorNode> replicas = cluster.getCoordinators();
            long runningCount = replicas.stream()
                    .filter(replica -> replica.getProcess().isAlive())
                    .count();
            Barrier.Cause cause =
                    2 * runningCount > replicas.size() ? Barrier.Cause.RESTART : Barrier.Cause.GROUP_START;
            node.start(settings);
            submitRestartBarrier(node, cause);
        }
    }

    /** Repeats the barrier until it is applied, as a real replica does before it serves. */
    private static void submitRestartBarrier(CoordinatorNode node, Barrier.Cause cause) {
        node.submit(
                Commands.createBarrierAfterRestart(cause),
                applied -> {},
                () -> node.getProcess().schedule(BARRIER_RETRY_DELAY_US, () -> submitRestartBarrier(node, cause)));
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
        protocol.checkInvariants();
        if (replica == cluster.getLog().getLeader()) {
            trace(() -> replica.getId() + " applies index=" + index + " term="
                    + entry.stamp().term());
            protocol.getRankings().forEach(this::traceChangedAnswers);
        }
        if (checker.checkEntry(protocol, index, entry) && isCombined) {
            long maxOffsetCount = SITE_OFFSETS_PER_ENTRY
                    * replica.getSettings().maxTrackedEntries()
                    / Math.max(1, checker.getRankings().size());
            protocol.listVerifications(RankingDefinition.DEFAULT_NAME)
                    .forEach(verification -> checker.getDefault().checkOffsetSums(verification, maxOffsetCount));
        }
        periods.checkAnswers(replica, protocol);
        queries.checkResults(protocol);
        protocol.getAnswer().ifPresent(answer -> answer.sites().forEach(this::recordFeatures));
        if (checker.getRankings().values().stream()
                .anyMatch(ranking -> !ranking.definition().window().isAllTime())) {
            features.add(Feature.WINDOW);
        }
    }

    private void traceChangedAnswers(String name, RankingStatus ranking) {
        traceChangedAnswer(name, ranking.answer());
        traceChangedAnswer(name + "/reachable", ranking.reachableAnswer());
        traceChangedAnswer(name + "/prefix", ranking.prefixAnswer());
        traceChangedAnswer(name + "/current", ranking.currentAnswer());
    }

    private void traceChangedAnswer(String name, @Nullable Answer answer) {
        if (traceWriter != null && answer != null && !answer.equals(tracedAnswers.put(name, answer))) {
            trace(() -> "ANSWER " + name + ": " + summarize(answer));
        }
    }

    private void recordFeatures(Answer.Site site) {
        if (site.mergedInto() != null) {
            features.add(Feature.MERGE);
        }
        if (ExpectedLog.isKeptLog(site.id()) && site.watermark() > 0) {
            features.add(Feature.KEPT_REPORTS);
        }
        if (site.generation() > 1) {
            features.add(Feature.RESET);
        }
    }

    @Override
    public void handleFrameSent(Host sender, long linkId, byte[] frame) {
        frameListener.accept(sender, frame);
        findResumedSession(frame).ifPresent(session -> resumeTimesUs.put(session, scheduler.getNowUs()));
        trace(() -> sender.getName() + " sends " + frame.length + " B on link " + linkId + ": " + describeFrame(frame));
    }

    @Override
    public void handleFrameReceived(Host receiver, byte[] frame) {
        findResumedSession(frame)
                .map(resumeTimesUs::get)
                .ifPresent(sentAtUs -> clocks.recordResumeDelay(
                        receiver.getName(), (scheduler.getNowUs() - sentAtUs) / MILLISECOND_US));
    }

    private static Optional<SessionId> findResumedSession(byte[] frame) {
        return MessageCodec.decode(frame) instanceof Message.Resume resume
                ? Optional.of(new SessionId(resume.term(), resume.sessionNumber()))
                : Optional.empty();
    }

    private static String describeFrame(byte[] frame) {
        return MessageCodec.decode(frame).toString().replaceAll("\\[B@\\p{XDigit}+", "...");
    }

    @Override
    public void handleLinkClosed(Host host, long linkId, String reason) {
        trace(() -> host.getName() + " closes link " + linkId + ": " + reason);
        if (PROTOCOL_ERROR.matcher(reason).find()) {
            throw new PromiseViolation("protocol: " + host.getName() + " closes the link of a correct peer: " + reason);
        }
    }

    /** Returns the status and the sites of {@code answer} in one line. */
    static String summarize(Answer answer) {
        var text = new StringBuilder("version=" + answer.version() + " k=" + answer.k() + " " + answer.status());
        if (answer.blockedReason() != null) {
            text.append(" " + answer.blockedReason() + " " + answer.blockedBy());
        }
        for (Answer.Site site : answer.sites()) {
            text.append(" " + site.id() + "@" + site.generation() + ":" + site.watermark())
                    .append(
                            site.windowStartMs() == Coverage.NO_WINDOW
                                    ? ""
                                    : ",since " + (site.windowStartMs() - Clock.toTrueEpochMs(0)) / 1000)
                    .append(site.stale() ? ",stale" : "")
                    .append(site.reachable() ? "" : ",unreachable")
                    .append(site.state() == Answer.SiteState.ACTIVE ? "" : "," + site.state())
                    .append(site.mergedInto() == null ? "" : ",in " + site.mergedInto());
        }
        return text.toString();
    }

    @Override
    public String toString() {
        return cluster.getCoordinators().size() + " coordinators, " + sites.size() + " sites, "
                + (getServers().size() - sites.size()) + " mirrors, " + streams + ", locators of "
                + cluster.getLocatorBits() + " bits, "
                + settings;
    }

    private long drawCommitLatencyUs() {
        return commitStallCount > 0 && drawChance(random, 0.3)
                ? drawLogUniform(random, 100_000, MAX_STALLED_COMMIT_LATENCY_US)
                : random.nextLong(MAX_COMMIT_LATENCY_US);
    }

    /**
     * A site makes keys dormant from half of its share of the limit on. So a limit that is just sufficient
     * gives dormant keys with every deadline in force, and a lower one gives more of them than a site can wake.
     */
    private CoordinatorSettings drawSettings() {
        if (isCombined) {
            double limitRatio = drawChance(random, 0.7)
                    ? MIN_COMBINED_LIMIT_RATIO + random.nextDouble(0.2)
                    : random.nextDouble(0.5, 1);
            return new CoordinatorSettings(drawLogUniform(random, 1, MAX_COMBINED_K), drawChance(random, 0.15), (int)
                    Math.ceil(limitRatio * maxEntryCount * COMBINED_RANKING_COUNT));
        }
        int k = drawChance(random, 0.02) ? CoordinatorSettings.MAX_K : drawLogUniform(random, 1, 150);
        int maxTrackedEntries = drawChance(random, 0.05)
                ? k + drawLogUniform(random, 1, 2_000)
                : CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES;
        return new CoordinatorSettings(k, drawChance(random, 0.15), maxTrackedEntries);
    }
}
