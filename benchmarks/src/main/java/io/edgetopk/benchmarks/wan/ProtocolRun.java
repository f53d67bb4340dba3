package io.edgetopk.benchmarks.wan;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.benchmarks.wan.baseline.CostTotals;
import io.edgetopk.benchmarks.wan.traffic.CountChangeModel;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ProtocolStatistics;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.cluster.Cluster;
import io.edgetopk.simulator.cluster.ClusterObserver;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import io.edgetopk.simulator.network.WireCounters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Runs the production protocol classes on one scenario, and checks every answer. */
final class ProtocolRun implements ClusterObserver {
    private static final int COORDINATOR_COUNT = 3;
    private static final int DISTANT_ROUND_TRIP_MS = 600;
    private static final long JITTER_US = 2 * MILLISECOND_US;
    private static final long MIN_COMMIT_LATENCY_US = 10 * MILLISECOND_US;
    private static final long MAX_COMMIT_LATENCY_US = 25 * MILLISECOND_US;
    private static final long REGISTRATION_US = 5 * SECOND_US;
    private static final int SITE_LOSS_LEAD_SECONDS = 20;
    private static final int COMPACTION_INTERVAL_SECONDS = 600;

    private final Scenario scenario;
    private final Consumer<String> trace;
    private final Scheduler scheduler = new Scheduler();
    private final Cluster cluster;
    private final List<ModelledLog> logs = new ArrayList<>();
    private final AnswerMonitor mainMonitor;
    private final AnswerMonitor reachableMonitor;
    private final AnswerMonitor prefixMonitor;
    private long trafficStartUs = Long.MAX_VALUE;
    private double measurementStartSeconds = Double.POSITIVE_INFINITY;
    private double blockedSinceSeconds = Double.POSITIVE_INFINITY;
    private double longestBlockSeconds;
    private int prefixLength;

    /** {@code trace} receives one line for each simulated second, and one for each link that the protocol closes. */
    ProtocolRun(Scenario scenario, long seed, Consumer<String> trace) {
        this.scenario = scenario;
        this.trace = trace;
        var random = new SplittableRandom(~seed);
        cluster = new Cluster(
                scheduler, random, () -> random.nextLong(MIN_COMMIT_LATENCY_US, MAX_COMMIT_LATENCY_US), this);
        var traffic = new CountChangeModel(scenario.traffic, seed);
        Map<String, Integer> siteIndexes = new HashMap<>();
        for (int site = 0; site < scenario.traffic.siteCount; site++) {
            Host host =
                    cluster.addSite("s" + (site + 1), drawLink(site, random)).getHost();
            host.setLossBurstUs(scenario.lossBurstMs * MILLISECOND_US);
            host.setDatagramFaults(scenario.datagramFaults);
            siteIndexes.put(host.getName(), site);
            logs.add(new ModelledLog(traffic, site, this::getNowSeconds));
        }
        for (int seconds = -scenario.traffic.windowSeconds; seconds < 0; seconds += scenario.traffic.stepSeconds) {
            for (ModelledLog log : logs) {
                log.addPastStep(seconds + scenario.traffic.stepSeconds);
            }
        }
        mainMonitor = new AnswerMonitor(traffic, logs, siteIndexes);
        reachableMonitor = new AnswerMonitor(traffic, logs, siteIndexes);
        prefixMonitor = new AnswerMonitor(traffic, logs, siteIndexes);
    }

    private LinkProfile drawLink(int site, SplittableRandom random) {
        int roundTripMs = site < scenario.distantSiteCount
                ? DISTANT_ROUND_TRIP_MS
                : random.nextInt(scenario.minRoundTripMs, scenario.maxRoundTripMs + 1);
        return new LinkProfile(
                roundTripMs * MILLISECOND_US / 2 - JITTER_US / 2,
                JITTER_US,
                scenario.linkBytesPerSecond,
                scenario.lossRate);
    }

    /**
     * Runs the scenario to its end.
     *
     * @throws IllegalStateException on a wrong answer or a failed invariant
     */
    ProtocolResult run() {
        try {
            CoordinatorNode leader = startCluster();
            for (int second = 0; second < scenario.warmUpSeconds; second++) {
                if (second == Math.max(0, scenario.warmUpSeconds - SITE_LOSS_LEAD_SECONDS)) {
                    disconnectLostSites();
                }
                runOneSecond(leader);
            }
            return measure(leader);
        } catch (RuntimeException e) {
            throw new IllegalStateException("at second=" + getNowSeconds() + ": " + e.getMessage(), e);
        }
    }

    private CoordinatorNode startCluster() {
        var settings = new CoordinatorSettings(scenario.traffic.k, scenario.exactCounts, scenario.maxTrackedEntries);
        for (int i = 1; i <= COORDINATOR_COUNT; i++) {
            cluster.addCoordinator("c" + i).start(settings);
        }
        CoordinatorNode leader = cluster.initialize(List.of());
        if (scenario.traffic.windowSeconds > 0) {
            Window window =
                    new Window.Sliding(scenario.traffic.windowSeconds * 1000L, scenario.traffic.stepSeconds * 1000L);
            RankingDefinition definition =
                    new RankingDefinition(RecordProjection.KEY, window, settings.k(), settings.exactCounts());
            for (byte[] command : List.of(
                    Commands.deleteRanking(RankingDefinition.DEFAULT_NAME),
                    Commands.putRanking(RankingDefinition.DEFAULT_NAME, definition))) {
                leader.submit(command, protocol -> {}, () -> {});
                scheduler.runFor(SECOND_US);
            }
        }
        // Followers would repeat the leader's work. Their idle links remain, and are counted.
        cluster.getCoordinators().stream()
                .filter(node -> node != leader)
                .forEach(node -> node.setMaxApplyDelayUs(CoordinatorNode.NEVER_APPLY));
        trafficStartUs = scheduler.getNowUs() + REGISTRATION_US;
        for (int site = 0; site < logs.size(); site++) {
            cluster.getSites().get(site).startProcess();
            cluster.getSites().get(site).runProtocol(logs.get(site));
        }
        scheduler.runFor(REGISTRATION_US);
        return leader;
    }

    private void disconnectLostSites() {
        for (int site = getConnectedSiteCount(); site < logs.size(); site++) {
            Host host = cluster.getSites().get(site).getHost();
            for (CoordinatorNode coordinator : cluster.getCoordinators()) {
                host.setBlocked(coordinator.getHost(), true);
                coordinator.getHost().setBlocked(host, true);
            }
        }
    }

    private ProtocolResult measure(CoordinatorNode leader) {
        measurementStartSeconds = getNowSeconds();
        mainMonitor.startMeasurement(measurementStartSeconds);
        prefixMonitor.startMeasurement(measurementStartSeconds);
        if (scenario.lostSiteCount > 0) {
            reachableMonitor.startMeasurement(measurementStartSeconds);
        }
        var costs = new CostRecorder(getConnectedSiteCount());
        costs.addSample(getNowSeconds(), sumCosts());
        ProtocolStatistics initial = leader.getProtocol().getStatistics();
        long initialBusyNanos = leader.getBusyNanos();
        ProtocolResult.Packets initialPackets = getPacketRates();
        ProtocolStatistics latest = initial;
        double tickCount = 0;
        long maxTrackedEntries = 0;
        double prefixLengthSum = 0;
        for (int second = 1; second <= scenario.durationSeconds; second++) {
            changeAddresses(second);
            runOneSecond(leader);
            costs.addSample(getNowSeconds(), sumCosts());
            latest = leader.getProtocol().getStatistics();
            prefixLengthSum += prefixLength;
            tickCount += 1_000.0 / latest.tickMs();
            maxTrackedEntries = Math.max(maxTrackedEntries, latest.trackedEntries());
            if (second % COMPACTION_INTERVAL_SECONDS == 0) {
                leader.saveSnapshot(true);
            }
        }
        updateLongestBlock();
        return new ProtocolResult(
                scenario.durationSeconds / tickCount,
                costs.getCost(),
                getPacketRates().subtract(initialPackets),
                latest.rounds() - initial.rounds(),
                latest.plans() - initial.plans(),
                maxTrackedEntries,
                latest.trackedEntries(),
                latest.watchedKeys(),
                mainMonitor.finishDelays(getConnectedSiteCount(), getNowSeconds()),
                reachableMonitor.finishDelays(getConnectedSiteCount(), getNowSeconds()),
                prefixMonitor.finishDelays(getConnectedSiteCount(), getNowSeconds()),
                prefixLengthSum / scenario.durationSeconds,
                Math.min(1, mainMonitor.getAdvanceCount() / (tickCount * getConnectedSiteCount())),
                longestBlockSeconds,
                (leader.getBusyNanos() - initialBusyNanos) * 1e-9 / scenario.durationSeconds,
                mainMonitor.getCheckedCount() + reachableMonitor.getCheckedCount(),
                (double) logs.stream()
                                .mapToLong(ModelledLog::getTruncatedSearchCount)
                                .sum()
                        / logs.stream().mapToLong(ModelledLog::getSearchCount).sum());
    }

    private void runOneSecond(CoordinatorNode leader) {
        CostTotals before = sumCosts();
        scheduler.runFor(SECOND_US);
        CostTotals after = sumCosts();
        double siteCount = getConnectedSiteCount();
        trace.accept(String.format(
                Locale.ROOT,
                "%6.0f s: %5.2f messages, %7.1f B up, %7.1f B down, %s, %s",
                getNowSeconds(),
                (after.messages() - before.messages()) / siteCount,
                (after.upPayloadBytes() - before.upPayloadBytes()) / siteCount,
                (after.downPayloadBytes() - before.downPayloadBytes()) / siteCount,
                leader.getProtocol()
                        .getAnswer()
                        .map(answer -> Objects.toString(
                                answer.blockedReason(), answer.status().name()))
                        .orElse(null),
                leader.getProtocol().getStatistics()));
    }

    /** The sites take turns. */
    private void changeAddresses(int second) {
        for (int site = 0; site < logs.size() && scenario.addressChangeSeconds > 0; site++) {
            if ((site + second) % scenario.addressChangeSeconds == 0) {
                cluster.getSites().get(site).getHost().changeAddress();
            }
        }
    }

    /** Returns the totals so far, divided by the sites and the seconds of the measurement. */
    private ProtocolResult.Packets getPacketRates() {
        return new ProtocolResult.Packets(
                getRate(WireCounters::getPacketCount),
                getRate(WireCounters::getDatagramCount),
                getRate(WireCounters::getDatagramBytes));
    }

    private double getRate(ToLongFunction<WireCounters> counter) {
        long total = cluster.getSites().stream()
                .limit(getConnectedSiteCount())
                .flatMap(site ->
                        Stream.of(site.getHost().getSent(), site.getHost().getReceived()))
                .mapToLong(counter)
                .sum();
        return (double) total / getConnectedSiteCount() / scenario.durationSeconds;
    }

    private CostTotals sumCosts() {
        CostTotals totals = CostTotals.ZERO;
        for (int site = 0; site < getConnectedSiteCount(); site++) {
            WireCounters up = cluster.getSites().get(site).getHost().getSent();
            WireCounters down = cluster.getSites().get(site).getHost().getReceived();
            totals = totals.add(new CostTotals(
                    up.getMessageCount() + down.getMessageCount(),
                    up.getWireBytes() + down.getWireBytes(),
                    up.getPayloadBytes(),
                    down.getPayloadBytes()));
        }
        return totals;
    }

    @Override
    public void handleApplied(
            CoordinatorNode replica, CoordinatorProtocol protocol, long index, SimulatedRaftLog.Entry entry) {
        if (replica != cluster.getLog().getLeader()) {
            return;
        }
        double stampSeconds = toTrafficSeconds(entry.stampedAtUs());
        protocol.getAnswer().ifPresent(answer -> {
            mainMonitor.check(answer, stampSeconds, getNowSeconds());
            updateLongestBlock();
            blockedSinceSeconds = answer.status() == Answer.Status.BLOCKED
                    ? Math.min(blockedSinceSeconds, getNowSeconds())
                    : Double.POSITIVE_INFINITY;
        });
        Optional.ofNullable(protocol.getRankings().get(RankingDefinition.DEFAULT_NAME))
                .map(RankingStatus::prefixAnswer)
                .ifPresent(answer -> {
                    prefixMonitor.check(answer, stampSeconds, getNowSeconds());
                    prefixLength = answer.k();
                });
        protocol.getReachableAnswer()
                .ifPresent(answer -> reachableMonitor.check(answer, stampSeconds, getNowSeconds()));
    }

    @Override
    public void handleLinkClosed(Host host, long linkId, String reason) {
        trace.accept(host.getName() + " closes link " + linkId + ": " + reason);
    }

    private void updateLongestBlock() {
        longestBlockSeconds =
                Math.max(longestBlockSeconds, getNowSeconds() - Math.max(blockedSinceSeconds, measurementStartSeconds));
    }

    /** The lost sites are those with the highest indexes. */
    private int getConnectedSiteCount() {
        return logs.size() - scenario.lostSiteCount;
    }

    private double getNowSeconds() {
        return toTrafficSeconds(scheduler.getNowUs());
    }

    private double toTrafficSeconds(long timeUs) {
        return Math.max(0, timeUs - trafficStartUs) / (double) SECOND_US;
    }
}
