package io.edgetopk.benchmarks.wan;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.benchmarks.wan.traffic.ModelledLog;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ProtocolStatistics;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.TickSettings;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.cluster.Cluster;
import io.edgetopk.simulator.cluster.ClusterObserver;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.LinkProfile;
import io.edgetopk.simulator.network.WireCost;
import io.edgetopk.simulator.network.WireCounters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Runs the production protocol classes on one scenario, and checks every answer. */
final class ProtocolRun implements ClusterObserver {
    private static final int COORDINATOR_COUNT = 3;
    private static final long JITTER_US = 2 * MILLISECOND_US;
    private static final long MIN_COMMIT_LATENCY_US = 10 * MILLISECOND_US;
    private static final long MAX_COMMIT_LATENCY_US = 25 * MILLISECOND_US;

    /** From the start of the sites to time 0. */
    private static final long REGISTRATION_US = 5 * SECOND_US;

    /** From the first command to the start of the sites. */
    private static final long CREATION_US = 2 * SECOND_US;
    /** Successive seeds shift time 0 against the ticks by this part of a second, which spreads any number of them evenly. */
    private static final double PHASE_STEP = 0.618034;

    private static final int COMPACTION_INTERVAL_SECONDS = 600;

    private final Scenario scenario;
    private final long seed;
    private final Consumer<String> trace;
    private final BiConsumer<SimulatedRaftLog.Entry, CoordinatorProtocol> entryListener;
    private final Scheduler scheduler = new Scheduler();
    private final ComputationModel computation;
    private final Set<Host> coordinatorHosts = new HashSet<>();
    private final Map<String, RankingMonitor> monitors = new LinkedHashMap<>();
    private final List<ModelledLog> logs = new ArrayList<>();
    private final Totals totals = new Totals();
    private final Attribution attribution = new Attribution();
    private final Cluster cluster;
    private final Traffic traffic;
    private final long startUs;

    /** The latest replica that was seen to lead. */
    private CoordinatorNode leader;

    private ProtocolStatistics statistics;
    private long checkedLogIndex = -1;

    /** {@code trace} receives one line for each simulated second, and one for each link that the protocol closes. */
    ProtocolRun(Scenario scenario, long seed, Consumer<String> trace) {
        this(scenario, seed, trace, (entry, protocol) -> {});
    }

    /** {@code entryListener} gets each entry of the log once, with the leader's state after it. */
    ProtocolRun(
            Scenario scenario,
            long seed,
            Consumer<String> trace,
            BiConsumer<SimulatedRaftLog.Entry, CoordinatorProtocol> entryListener) {
        this.entryListener = entryListener;
        this.scenario = scenario;
        this.seed = seed;
        this.trace = trace;
        computation = new ComputationModel(scenario);
        var random = new SplittableRandom(~seed);
        cluster = new Cluster(
                scheduler, random, () -> random.nextLong(MIN_COMMIT_LATENCY_US, MAX_COMMIT_LATENCY_US), this);
        if (scenario.hourStartSeconds > 0) {
            cluster.enablePeriods();
        }
        var settings = new CoordinatorSettings(scenario.traffic.k, scenario.exactCounts, scenario.maxTrackedEntries);
        for (int i = 1; i <= COORDINATOR_COUNT; i++) {
            CoordinatorNode node = cluster.addCoordinator("c" + i);
            node.setTickSettings(
                    new TickSettings(CoordinatorProtocol.DEFAULT_ELECTION_TIMEOUT_MS, scenario.usesLongTick));
            node.start(settings);
        }
        leader = cluster.initialize(List.of());
        statistics = leader.getProtocol().getStatistics();
        scheduler.runFor(computeStartDelayUs());
        Map<String, RankingDefinition> initialRankings = scenario.getInitialRankings();
        createInitialRankings(initialRankings);
        startUs = scheduler.getNowUs() + REGISTRATION_US;
        long startEpochMs = leader.getClock().getEpochMs() + REGISTRATION_US / MILLISECOND_US;
        traffic = new Traffic(scenario.traffic, seed, startEpochMs, initialRankings);
        initialRankings.forEach(
                (name, definition) -> monitors.put(name, new RankingMonitor(traffic, scenario, name, definition, 0)));
    }

    /**
     * Runs the scenario to its end.
     *
     * @throws IllegalStateException on a wrong answer or a failed invariant
     */
    RunResult run() {
        AttributionRouter.routeTo(attribution);
        try {
            startNodes();
            scheduleActions();
            // Counts that exist before the run are reported at registration, so their cost belongs to no second.
            scheduler.runFor(REGISTRATION_US);
            List<Totals> totalsBySecond = new ArrayList<>(List.of(sampleTotals()));
            for (int second = 1; second <= scenario.getEndSecond(); second++) {
                changeAddresses(second);
                scheduler.runFor(SECOND_US);
                totalsBySecond.add(sampleTotals());
                traceSecond(totalsBySecond.get(second).subtract(totalsBySecond.get(second - 1)));
                if (second > scenario.warmUpSeconds) {
                    monitors.values().forEach(RankingMonitor::sampleStatus);
                }
                if (second % COMPACTION_INTERVAL_SECONDS == 0) {
                    leader.saveSnapshot(true);
                }
            }
            return new RunResult(
                    scenario,
                    seed,
                    totalsBySecond,
                    monitors.values().stream()
                            .map(monitor -> monitor.finish(getNowSeconds()))
                            .toList(),
                    Map.of());
        } catch (RuntimeException e) {
            throw new IllegalStateException("at second=" + getNowSeconds() + ": " + e.getMessage(), e);
        }
    }

    void createRanking(String name, String fields) {
        RankingDefinition definition = scenario.parseDefinition(fields);
        monitors.put(name, new RankingMonitor(traffic, scenario, name, definition, getNowSeconds()));
        submit(Commands.putRanking(name, definition));
    }

    void deleteRanking(String name) {
        monitors.remove(name);
        submit(Commands.deleteRanking(name));
    }

    /** With {@code powerLoss}, the connections of the replica are dropped silently. */
    void killLeader(boolean powerLoss) {
        leader.kill(powerLoss);
    }

    void pauseLeader() {
        leader.getProcess().pause();
    }

    /** Elections then take 0.27 to 0.43 s, as they did with 400 real sites. The default range also covers an overloaded machine. */
    void useMeasuredElections() {
        cluster.getLog().setElectionTimeoutUs(270 * MILLISECOND_US, 430 * MILLISECOND_US);
    }

    /** Resumes each paused replica, and starts each killed one with an empty disk. */
    void recoverReplicas() {
        leader.saveSnapshot(true);
        for (CoordinatorNode node : cluster.getCoordinators()) {
            if (node.getProcess().isAlive()) {
                node.getProcess().resume();
            } else {
                node.deleteSnapshot();
                node.start(node.getSettings());
                submit(Commands.createBarrierAfterRestart(Barrier.Cause.RESTART));
            }
        }
    }

    void killFollower() {
        cluster.getCoordinators().stream()
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow()
                .kill(false);
    }

    /** Cuts the power of all sites, and starts them again at once. */
    void restartSites() {
        for (int site = 0; site < logs.size(); site++) {
            SiteNode node = cluster.getSites().get(site);
            node.kill(true);
            logs.get(site).restart();
            node.startProcess();
            node.runProtocol(logs.get(site));
        }
    }

    /** Returns the wait after which time 0 has the seed's phase in the tick, or the scenario's hour begins on time. */
    private long computeStartDelayUs() {
        if (scenario.hourStartSeconds == 0) {
            return (long) (Math.abs((double) seed * PHASE_STEP % 1) * SECOND_US);
        }
        long hourStartUs = leader.getClock().getEpochMs() * MILLISECOND_US
                + CREATION_US
                + REGISTRATION_US
                + scenario.hourStartSeconds * SECOND_US;
        return Math.floorMod(-hourStartUs, 3600 * SECOND_US);
    }

    private void createInitialRankings(Map<String, RankingDefinition> definitions) {
        var builtIn = RankingDefinition.createDefault(scenario.traffic.k, scenario.exactCounts);
        boolean keepsBuiltIn = builtIn.equals(definitions.get(RankingDefinition.DEFAULT_NAME));
        if (!keepsBuiltIn) {
            submit(Commands.deleteRanking(RankingDefinition.DEFAULT_NAME));
        }
        scheduler.runFor(CREATION_US / 2);
        definitions.forEach((name, definition) -> {
            if (!(keepsBuiltIn && name.equals(RankingDefinition.DEFAULT_NAME))) {
                submit(Commands.putRanking(name, definition));
            }
        });
        scheduler.runFor(CREATION_US / 2);
    }

    private void submit(byte[] command) {
        leader.submit(
                command,
                protocol -> protocol.getLastCommandError().ifPresent(error -> {
                    throw new IllegalStateException("a command was refused: " + error);
                }),
                () -> submit(command));
    }

    private void startNodes() {
        for (CoordinatorNode node : cluster.getCoordinators()) {
            coordinatorHosts.add(node.getHost());
            // The idle links of the followers remain, and are counted.
            if (node != leader && !scenario.hasActiveFollowers) {
                node.setMaxApplyDelayUs(CoordinatorNode.NEVER_APPLY);
            }
        }
        for (int site = 0; site < scenario.traffic.siteCount; site++) {
            long roundTripUs = scenario.roundTripsMs.get(site % scenario.roundTripsMs.size()) * MILLISECOND_US;
            SiteNode node = cluster.addSite(
                    Traffic.getSiteId(site),
                    new LinkProfile(
                            (roundTripUs - JITTER_US) / 2, JITTER_US, scenario.linkBytesPerSecond, scenario.lossRate));
            node.getHost().setLossBurstUs(scenario.lossBurstMs * MILLISECOND_US);
            node.getHost().setDatagramFaults(scenario.datagramFaults);
            node.setMaxReadDelayUs(computation.getMaxReadUs(/* isCold= */ false));
            node.setLabels(Scenario.getLabels(site));
            logs.add(new ModelledLog(traffic, site, node.getClock()::getEpochMs));
            node.startProcess();
            node.runProtocol(logs.get(site));
        }
    }

    private void scheduleActions() {
        List<Scenario.Action> actions = new ArrayList<>(scenario.actions);
        actions.add(new Scenario.Action(scenario.siteLossSeconds, run -> run.setLostSitesBlocked(true)));
        if (scenario.siteReturnSeconds > 0) {
            actions.add(new Scenario.Action(scenario.siteReturnSeconds, run -> run.setLostSitesBlocked(false)));
        }
        if (scenario.traffic.ageSeconds == 0) {
            actions.add(new Scenario.Action(0, run -> run.setSitesCold(true)));
            actions.add(new Scenario.Action(ComputationModel.SITE_WARM_UP_SECONDS, run -> run.setSitesCold(false)));
        }
        for (Scenario.Ranking ranking : scenario.rankings) {
            if (ranking.createdAtSeconds() > 0) {
                actions.add(new Scenario.Action(
                        ranking.createdAtSeconds(), run -> run.createRanking(ranking.name(), ranking.fields())));
            }
        }
        actions.forEach(action -> scheduler.scheduleAt(
                startUs + (long) (action.seconds() * SECOND_US),
                () -> action.effect().accept(this)));
    }

    private void setSitesCold(boolean isCold) {
        cluster.getSites().forEach(site -> site.setMaxReadDelayUs(computation.getMaxReadUs(isCold)));
    }

    private void setLostSitesBlocked(boolean isBlocked) {
        for (SiteNode site : cluster.getSites().subList(logs.size() - scenario.lostSiteCount, logs.size())) {
            for (CoordinatorNode coordinator : cluster.getCoordinators()) {
                site.getHost().setBlocked(coordinator.getHost(), isBlocked);
                coordinator.getHost().setBlocked(site.getHost(), isBlocked);
            }
        }
    }

    /** The sites take turns. */
    private void changeAddresses(int second) {
        for (int site = 0; site < logs.size() && scenario.addressChangeSeconds > 0; site++) {
            if ((site + second) % scenario.addressChangeSeconds == 0) {
                cluster.getSites().get(site).getHost().changeAddress();
            }
        }
    }

    private Totals sampleTotals() {
        ProtocolStatistics previous = statistics;
        statistics = leader.getProtocol().getStatistics();
        // A new leader counts from 0.
        totals.add(Totals.ROUNDS, (double) Math.max(0, statistics.rounds() - previous.rounds()));
        totals.add(Totals.PLANS, (double) Math.max(0, statistics.plans() - previous.plans()));
        totals.add(Totals.TICKS, statistics.tickMs() == 0 ? 0 : 1000.0 / statistics.tickMs());
        totals.add(Totals.ENTRY_SECONDS, (double) statistics.trackedEntries());
        totals.set(Totals.BUSY_SECONDS, (double) computation.getBusyNanos() * 1e-9);
        totals.set(Totals.MESSAGES, sumBothDirections(WireCounters::getMessageCount));
        totals.set(Totals.IP_BYTES, sumBothDirections(WireCounters::getWireBytes));
        totals.set(Totals.UDP_BYTES, sumBothDirections(WireCounters::getDatagramBytes));
        totals.set(Totals.DATAGRAMS, sumBothDirections(WireCounters::getDatagramCount));
        totals.set(Totals.PACKETS, sumBothDirections(WireCounters::getPacketCount));
        totals.set(Totals.UP_BYTES, sumConnectedSites(host -> host.getSent().getPayloadBytes()));
        totals.set(
                Totals.DOWN_BYTES, sumConnectedSites(host -> host.getReceived().getPayloadBytes()));
        Map<Integer, String> rankingNames = new HashMap<>();
        leader.getProtocol().getRankings().forEach((name, status) -> {
            if (scenario.rankings.stream().anyMatch(ranking -> ranking.name().equals(name))) {
                rankingNames.put(status.id(), name);
            }
        });
        attribution.drainTo(totals, rankingNames);
        return totals.copy();
    }

    private double sumBothDirections(ToLongFunction<WireCounters> counter) {
        return sumConnectedSites(host -> counter.applyAsLong(host.getSent()) + counter.applyAsLong(host.getReceived()));
    }

    private double sumConnectedSites(ToLongFunction<Host> counter) {
        return (double) cluster.getSites().stream()
                .limit(scenario.getConnectedSiteCount())
                .map(SiteNode::getHost)
                .mapToLong(counter)
                .sum();
    }

    private void traceSecond(Totals second) {
        int siteCount = scenario.getConnectedSiteCount();
        trace.accept(String.format(
                Locale.ROOT,
                "%6.0f s: %5.2f messages, %7.1f B up, %7.1f B down, %s, blocked: %s",
                getNowSeconds(),
                second.get(Totals.MESSAGES) / siteCount,
                second.get(Totals.UP_BYTES) / siteCount,
                second.get(Totals.DOWN_BYTES) / siteCount,
                statistics,
                leader.getProtocol().getRankings().entrySet().stream()
                        .filter(entry -> entry.getValue().answer() != null
                                && entry.getValue().answer().blockedReason() != null)
                        .map(entry -> entry.getKey() + " "
                                + Objects.requireNonNull(entry.getValue().answer())
                                        .blockedReason())
                        .collect(Collectors.joining(", "))));
    }

    @Override
    public void handleApplied(
            CoordinatorNode replica, CoordinatorProtocol protocol, long index, SimulatedRaftLog.Entry entry) {
        if (replica != cluster.getLog().getLeader() || index <= checkedLogIndex) {
            return;
        }
        leader = replica;
        checkedLogIndex = index;
        entryListener.accept(entry, protocol);
        Map<String, RankingStatus> rankings = protocol.getRankings();
        monitors.forEach((name, monitor) -> {
            RankingStatus status = rankings.get(name);
            if (status != null) {
                monitor.checkAnswers(
                        status,
                        toRunSeconds(entry.stampedAtUs()),
                        toRunSeconds(replica.getProcess().getIdleAtUs()));
            }
        });
    }

    @Override
    public long getComputationUs(Host host, Output output, long elapsedNanos) {
        if (!coordinatorHosts.contains(host) || host != leader.getHost()) {
            return 0;
        }
        return computation.chargeCallUs(
                host, output, elapsedNanos, () -> (double) statistics.trackedEntries() / scenario.traffic.siteCount);
    }

    @Override
    public void handleFrameSent(Host sender, long linkId, byte[] frame) {
        totals.add(Totals.PACKET_HEADER_BYTES, (double) (WireCost.getDatagramLinkBytes(frame.length) - frame.length));
        if (!coordinatorHosts.contains(sender)) {
            computation.countSiteFrame(frame);
        }
    }

    @Override
    public void handleLinkClosed(Host host, long linkId, String reason) {
        trace.accept(host.getName() + " closes link " + linkId + ": " + reason);
    }

    private double getNowSeconds() {
        return toRunSeconds(scheduler.getNowUs());
    }

    private double toRunSeconds(long timeUs) {
        return (double) (timeUs - startUs) / SECOND_US;
    }
}
