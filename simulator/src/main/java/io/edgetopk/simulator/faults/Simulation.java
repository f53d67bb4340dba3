package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.ClockHistory;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.simulator.network.DatagramFaults;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.Network;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.storage.SiteStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One deterministic run, which depends on its seed alone.
 *
 * <p>The safety checks apply throughout. A phase of random faults is followed by the recovery from them, by a few
 * single faults with a deadline for each, and by a phase without events.
 */
public final class Simulation {
    private static final long SETTLING_US = 5 * SECOND_US;
    static final long OPERATOR_INTERVAL_US = 4 * SECOND_US;
    private static final long FAILOVER_TIMEOUT_US = 3 * SECOND_US;

    /** The extra time if a site cannot hear the new leader: it must time out on the old link, and on the broken one. */
    private static final long BROKEN_LINK_TIMEOUT_US = 2 * Socket.USER_TIMEOUT_US;

    /** The promise for a site with dead idle links that reports over UDP: it first waits for the leader's heartbeat. */
    private static final long DATAGRAM_FAILOVER_TIMEOUT_US = 20 * SECOND_US;

    /** The longest time between two probes of a site's idle links, with three replicas or more. */
    private static final long IDLE_PROBE_TIMEOUT_US = 37_500 * MILLISECOND_US;

    /** The reconnection delays and handshakes of mirrors and coordinators, and then two ticks. */
    private static final long SITE_RETURN_TIMEOUT_US = 4_500 * MILLISECOND_US;

    private static final long POWER_RETURN_TIMEOUT_US = 5 * SECOND_US;

    /** The first report, a tick until the leader corrects the site's clock, and a tick until the next report. */
    private static final long SLOW_START_TIMEOUT_US = 3_500 * MILLISECOND_US;

    /** The user timeout of the direct link, the wait before a relay is tried, and one attempt at each replica. */
    private static final long RELAY_TIMEOUT_US = 15 * SECOND_US;

    /** The next idle probe causes a connection attempt, unless one is pending. A session then starts on that link. */
    private static final long DIRECT_LINK_TIMEOUT_US =
            Network.CONNECT_TIMEOUT_US + IDLE_PROBE_TIMEOUT_US + IdleMessageCheck.SESSION_START_US;

    /** The barrier, the leader's request to a site, the site's probe and the reset in reply. */
    private static final long LINK_PROBE_TIMEOUT_US = 2 * SECOND_US;

    private static final int CATALOG_CHANGE_COUNT = 3;
    private static final double SINGLE_FAULT_PROBABILITY = 0.2;
    private static final double CALENDAR_PROBABILITY = 0.3;
    private static final double COMBINED_REMOVAL_PROBABILITY = 0.7;
    private static final double RESTORE_PROBABILITY = 0.15;
    private static final double REPEATED_RECOVERY_PROBABILITY = 0.08;
    private static final double KEEPALIVE_LOSS_PROBABILITY = 0.1;
    private static final double CLOCK_CORRECTION_PROBABILITY = 0.7;

    /** The amount of work in a run. Two runs of one seed have equal summaries. */
    public record Summary(
            long eventCount, int faultCount, long checkedAnswerCount, long simulatedSeconds, Set<Feature> features) {}

    private final SimulationContext context;
    private final FaultInjector injector;
    private final Liveness liveness;
    private final boolean isFocusedOnRecoveries;
    private long nextOperatorActionUs;
    private boolean hasJustReset;

    /** Runs after the single faults, so that those can affect a site that still uses a relay. */
    private Runnable relayEndCheck = () -> {};

    /** {@code traceWriter} receives a line for each fault, frame and log entry. */
    public Simulation(long seed, @Nullable Consumer<String> traceWriter) {
        this(seed, SiteStore::open, traceWriter);
    }

    Simulation(long seed, StoreFactory storeFactory, @Nullable Consumer<String> traceWriter) {
        this(new SimulationContext(seed, storeFactory, traceWriter), List.of());
    }

    Simulation(SimulationContext context, List<FaultKind> selectedKinds) {
        this(context, selectedKinds, false);
    }

    Simulation(SimulationContext context, List<FaultKind> selectedKinds, boolean isFocusedOnRecoveries) {
        this.isFocusedOnRecoveries = isFocusedOnRecoveries;
        this.context = context;
        injector = new FaultInjector(context, selectedKinds);
        liveness = new Liveness(context);
    }

    /**
     * Runs all phases.
     *
     * @throws PromiseViolation if a check fails. Any other exception is a failed invariant of the product.
     */
    public Summary run() {
        context.trace(() -> context + ", faults " + injector.getKinds());
        startCluster();
        new SimulatedReader(context).start();
        context.queries.start();
        injector.start();
        context.scheduler.runFor(context.random.nextLong(5, 40) * SECOND_US);
        injector.stop();
        context.queries.stopCreatingRankings();
        recoverFromFaults();
        context.periods.waitUntilClosed(liveness);
        liveness.checkFreshness(context.getRunningSites());
        boolean replicated = context.cluster.getCoordinators().size() > 1;
        var rebuild = new ClusterRebuild(context, liveness);
        runSometimes("rebuild", true, rebuild::run);
        double removalProbability = context.isCombined ? COMBINED_REMOVAL_PROBABILITY : SINGLE_FAULT_PROBABILITY;
        runWithProbability("merge", hasSeveralSites() ? removalProbability : 0, this::mergeSite);
        runSometimes("merge into a second receiver", context.getRunningSites().size() > 2, this::reassignMerge);
        runWithProbability("reset of a lost site", hasSeveralSites() ? removalProbability : 0, this::resetLostSite);
        runSometimes("loss of a disk", true, this::loseDisk);
        runSometimes("rebuild after the removals", true, rebuild::run);
        runSometimes(
                "rebuild while a period closes",
                true,
                () -> context.periods.rebuildWhileClosing(liveness, rebuild::run));
        runWithProbability(
                "restore of all coordinators", RESTORE_PROBABILITY, new ClusterRestore(context, liveness)::run);
        runSometimes("changes of the catalog", findBrokenLinks().isEmpty(), this::changeCatalog);
        runSometimes("power loss everywhere", true, this::restartAllNodes);
        runSometimes("slow start of a site", true, this::restartSiteSlowly);
        runSometimes("loss of a site", hasSeveralSites(), this::loseSite);
        runSometimes("partition from the leader", replicated, this::partitionFromLeader);
        runSometimes("power loss of a follower", replicated, this::restartFollower);
        runSometimes("failover", replicated, this::failOver);
        runWithProbability(
                "correction of the clocks",
                context.findWrongClocks().isEmpty() ? 0 : CLOCK_CORRECTION_PROBABILITY,
                this::correctClocks);
        context.queries.finish(liveness);
        context.trace(() -> "PHASE no more events");
        context.sites.forEach(site -> site.setProducing(false));
        liveness.waitUntilEverythingIsCounted();
        relayEndCheck.run();
        runWithProbability("silence", liveness.hasLowLimit() ? 1 : SINGLE_FAULT_PROBABILITY, this::observeSilence);
        runWithProbability("loss of keepalives", KEEPALIVE_LOSS_PROBABILITY, this::loseKeepalives);
        double recoveryProbability = isFocusedOnRecoveries ? 1 : REPEATED_RECOVERY_PROBABILITY;
        runWithProbability("repeated recoveries", hasSeveralSites() ? recoveryProbability : 0, this::repeatRecoveries);
        return new Summary(
                context.scheduler.getEventCount(),
                injector.getFaultCount(),
                context.checker.getCheckedCount(),
                context.scheduler.getNowUs() / SECOND_US,
                collectFeatures());
    }

    /** Starts the processes within 4 s, and creates the rankings. */
    void startCluster() {
        context.cluster.getCoordinators().forEach(context::startCoordinator);
        context.getServers()
                .forEach(server -> context.scheduler.schedule(context.random.nextLong(4 * SECOND_US), server::start));
        CoordinatorNode firstLeader = context.cluster.initialize(List.of());
        for (int remaining = context.isCombined ? 0 : context.random.nextInt(-2, 4); remaining > 0; remaining--) {
            firstLeader.submit(RankingCommands.drawCreation(context.random), applied -> {}, () -> {});
        }
        if (context.isCombined) {
            firstLeader.submit(RankingCommands.drawWindowCreation(context.random), applied -> {}, () -> {});
        }
        if (!context.isCombined && drawChance(context.random, CALENDAR_PROBABILITY)) {
            firstLeader.submit(RankingCommands.drawCalendarCreation(context.random), applied -> {}, () -> {});
        }
    }

    private Set<Feature> collectFeatures() {
        Set<Feature> features = EnumSet.copyOf(context.features);
        if (context.checker.hasHadDormantKeys()) {
            features.add(Feature.DORMANT_KEYS);
        }
        if (context.checker.hasHadLocatedKey()) {
            features.add(context.hasNarrowLocators() ? Feature.NARROW_LOCATORS : Feature.FULL_LOCATORS);
            if (context.checker.hasHadDormantKeys()) {
                features.add(Feature.LOCATORS_AND_DORMANT_KEYS);
            }
        }
        if (context.checker.hasHadRoundedCount()) {
            features.add(Feature.ROUNDED_COUNTS);
        }
        if (context.sites.stream().anyMatch(site -> site.getNode().getHost().hasUsedBulkLane())) {
            features.add(Feature.BULK_LANE);
        }
        if (features.containsAll(EnumSet.range(Feature.DORMANT_KEYS, Feature.CLOCK_STEP))) {
            features.add(Feature.COMBINATION);
            if (!liveness.hasLowLimit()) {
                features.add(Feature.COMBINATION_WITH_ALL_DEADLINES);
            }
        }
        return features;
    }

    private boolean hasSeveralSites() {
        return context.getRunningSites().size() > 1;
    }

    private void runSometimes(String name, boolean possible, Runnable phase) {
        runWithProbability(name, possible ? SINGLE_FAULT_PROBABILITY : 0, phase);
    }

    private void runWithProbability(String name, double probability, Runnable phase) {
        if (drawChance(context.random, probability)) {
            context.trace(() -> "PHASE " + name);
            phase.run();
        }
    }

    /** Waits for a live answer. The operator resets the sites that it reports as having lost their logs. */
    private void recoverFromFaults() {
        context.trace(() -> "PHASE recovery");
        context.scheduler.runFor(OPERATOR_INTERVAL_US); // Until then the latest answer can be older than the faults.
        liveness.waitUntil("a live answer after the faults", Liveness.RECOVERY_TIMEOUT_US, () -> {
            if (context.scheduler.getNowUs() >= nextOperatorActionUs) {
                nextOperatorActionUs = context.scheduler.getNowUs() + OPERATOR_INTERVAL_US;
                hasJustReset = false;
                resetLostSites();
                context.removals.discardKeptLogs();
                context.getRunningSites().forEach(SimulatedSite::repairMirrors);
            }
            return liveness.isLive()
                    && !hasJustReset
                    && context.removals.listKeptLogIds().isEmpty();
        });
        repairMirrorsPeriodically();
        liveness.waitUntilMerged();
        context.scheduler.runFor(SETTLING_US);
    }

    /** A site can notice a mirror's lost disk after the answer is live, and then waits for the operator. */
    private void repairMirrorsPeriodically() {
        context.scheduler.schedule(OPERATOR_INTERVAL_US, () -> {
            context.getRunningSites().forEach(SimulatedSite::repairMirrors);
            repairMirrorsPeriodically();
        });
    }

    private void resetLostSites() {
        for (Answer.Site site : context.checker
                .getDefault()
                .getLatest()
                .<List<Answer.Site>>map(Answer::sites)
                .orElse(List.of())) {
            // A retired site keeps its state when it returns with another log, and only says so itself.
            boolean refusing = context.getRunningSites().stream()
                    .anyMatch(candidate -> candidate.getNode().getId().equals(site.id())
                            && candidate.expectedLog.hasReplacedDisk()
                            && candidate.getNode().getIngestRefusal().isPresent());
            boolean lost =
                    site.state() == Answer.SiteState.LOG_LOST || (site.state() == Answer.SiteState.RETIRED && refusing);
            if (lost) {
                hasJustReset = true;
                context.trace(() -> "the operator resets " + site.id());
                context.submitToLeader(Commands.reset(site.id()));
            }
        }
    }

    /** A window that a wrong clock has damaged may be flagged until the damage has left it, and no longer. */
    private void correctClocks() {
        context.findWrongClocks().forEach(context::correctClock);
        liveness.waitUntilLive("after the correction of the clocks", ClockHistory.CORRECTION_TIMEOUT_US);
        if (context.checker.getRankings().size() > 1) {
            context.scheduler.runFor(RankingCommands.MAX_WINDOW_US);
            liveness.waitUntilLive("once mistimed events have expired", ClockHistory.CORRECTION_TIMEOUT_US);
        }
    }

    private void observeSilence() {
        context.scheduler.runFor(context.checker.getRankings().size() > 1 ? RankingCommands.MAX_WINDOW_US : 0);
        liveness.checkSilence(SETTLING_US);
        liveness.checkDirectLinks();
    }

    /** Datagrams leave TCP idle. A session must outlast all but the last lost keepalive, and be replaced at once after that. */
    private void loseKeepalives() {
        Host site =
                drawElement(context.random, context.getRunningSites()).getNode().getHost();
        Host leader = context.getLeader().getHost();
        Socket link = site.getSockets().stream()
                .filter(socket -> socket.hasBeenIntactTo(leader, 0) && !socket.isRelayed())
                .findFirst()
                .orElse(null);
        if (link == null) {
            return;
        }
        int lossCount = context.random.nextInt(1, Socket.MAX_KEEPALIVE_COUNT + 1);
        link.loseKeepalives(lossCount);
        long timeoutUs = Socket.KEEPALIVE_IDLE_US + Liveness.RECOVERY_TIMEOUT_US;
        if (!context.scheduler.runUntil(() -> !link.hasKeepalivesToLose(), timeoutUs)) {
            return; // The site reports over TCP.
        }
        context.features.add(Feature.LOST_KEEPALIVE);
        context.scheduler.runFor(Socket.KEEPALIVE_INTERVAL_US + FAILOVER_TIMEOUT_US);
        liveness.waitUntil("a live answer after " + lossCount + " lost keepalives", 0, liveness::isLive);
        liveness.checkDirectLinks();
        if (lossCount < Socket.MAX_KEEPALIVE_COUNT && !site.getSockets().contains(link)) {
            throw new PromiseViolation(
                    "P5: site=" + site.getName() + " ended its link after " + lossCount + " lost keepalives");
        }
    }

    private void repeatRecoveries() {
        context.sites.forEach(site -> site.setProducing(true));
        var rebuild = new ClusterRebuild(context, liveness);
        new RepeatedRecoveries(
                        context, liveness, List.of(this::mergeSite, this::resetLostSite, this::loseDisk, rebuild::run))
                .run();
    }

    private void mergeSite() {
        context.removals.startMerge(drawElement(context.random, context.getRunningSites()));
        liveness.waitUntilMerged();
        checkRecoveryAfterRemoval("after a merge");
    }

    /** The first receiver saves the counts while it is cut off, and returns after another site has received them. */
    private void reassignMerge() {
        SiteMerge merge = context.removals.startMerge(drawElement(context.random, context.getRunningSites()));
        SimulatedSite first = merge.getReceiver();
        if (context.scheduler.runUntil(merge::isRegistered, Liveness.RECOVERY_TIMEOUT_US)) {
            Host host = first.getNode().getHost();
            context.cluster.getCoordinators().forEach(replica -> host.setBlocked(replica.getHost(), true));
            context.scheduler.runUntil(merge::isAttemptFinished, Liveness.RECOVERY_TIMEOUT_US);
            merge.setReceiver(drawElement(
                    context.random,
                    context.getRunningSites().stream()
                            .filter(site -> site != first)
                            .toList()));
            liveness.waitUntil(
                    "the registration of the second receiver", Liveness.RECOVERY_TIMEOUT_US, merge::isRegistered);
            context.scheduler.runFor(context.random.nextLong(SETTLING_US));
            context.cluster.getCoordinators().forEach(replica -> host.setBlocked(replica.getHost(), false));
            context.features.add(Feature.SECOND_RECEIVER);
        }
        liveness.waitUntilLive("after the return of the first receiver", Liveness.RECOVERY_TIMEOUT_US);
        liveness.waitUntilMerged();
        checkRecoveryAfterRemoval("after a merge into a second receiver");
    }

    private void resetLostSite() {
        context.removals.resetPermanently(drawElement(context.random, context.getRunningSites()));
        context.scheduler.runFor(OPERATOR_INTERVAL_US); // Until then the latest answer can be older than the reset.
        checkRecoveryAfterRemoval("after the reset of a site that stays away");
    }

    /** The reset keeps the site's reports. The current view stays fresh beside them, and the main answer once they are discarded. */
    private void loseDisk() {
        SimulatedSite site = drawElement(context.random, context.getRunningSites());
        CoordinatorProtocol protocol = context.getLeader().getProtocol();
        if (!(site instanceof UnmirroredSite) || context.removals.isReceiver(site) || !site.permitDiskLoss(site)) {
            return;
        }
        long reportedWatermark = getWatermark(protocol, site.getId());
        site.replaceDisk(new MemoryDisk());
        site.start();
        context.scheduler.runFor(context.random.nextLong(SETTLING_US));
        context.submitToLeader(Commands.reset(site.getId()));
        liveness.waitUntil(
                "the acknowledgement of events after a reset", Liveness.RECOVERY_TIMEOUT_US, site::isServing);
        context.scheduler.runFor(SETTLING_US);
        liveness.waitUntilInCurrentView(context.getRunningSites(), liveness.getProgressTimeoutUs());
        long keptWatermark = context.removals.listKeptLogIds().stream()
                .mapToLong(siteId -> getWatermark(protocol, siteId))
                .sum();
        if (keptWatermark < reportedWatermark) {
            throw new PromiseViolation("P1: the reset of site=" + site.getId() + " keeps watermark=" + keptWatermark
                    + " of the reported " + reportedWatermark);
        }
        context.removals.discardKeptLogs();
        context.scheduler.runFor(OPERATOR_INTERVAL_US);
        checkRecoveryAfterRemoval("after kept reports were discarded");
    }

    private static long getWatermark(CoordinatorProtocol protocol, String siteId) {
        return protocol.getCertificate(RankingDefinition.DEFAULT_NAME, siteId)
                .orElseThrow()
                .watermark();
    }

    private void checkRecoveryAfterRemoval(String cause) {
        liveness.waitUntilLive(cause, liveness.getProgressTimeoutUs());
        context.scheduler.runFor(SETTLING_US);
        liveness.checkFreshness(context.getRunningSites());
    }

    /** Creates and deletes a ranking in quick succession. No session restarts, and {@code default} loses no tick. */
    private void changeCatalog() {
        // A site that still uses a relay starts one session when its direct link returns, whatever the catalog does.
        Map<Host, List<Socket>> relaysByHost = new HashMap<>();
        context.getRunningSites().stream()
                .map(site -> site.getNode().getHost())
                .forEach(host -> relaysByHost.put(
                        host,
                        host.getSockets().stream().filter(Socket::isRelayed).toList()));
        long relayCount = relaysByHost.values().stream()
                .filter(relays -> !relays.isEmpty())
                .count();
        var resumeCount = new AtomicLong();
        Set<Host> resumedHosts = new LinkedHashSet<>();
        context.setFrameListener((sender, frame) -> {
            Message message = MessageCodec.decode(frame);
            if ((message instanceof Message.Resume && resumeCount.incrementAndGet() > relayCount)
                    || (message instanceof Message.Resumed && !resumedHosts.add(sender))) {
                throw new PromiseViolation("P5: " + sender.getName() + " restarts a session for a catalog change");
            }
        });
        long intervalUs = Liveness.OBSERVATION_US / (2 * CATALOG_CHANGE_COUNT);
        for (int index = 0; index < 2 * CATALOG_CHANGE_COUNT; index++) {
            byte[] command = RankingCommands.drawTemporaryChange(context.random, /* isCreation= */ index % 2 == 0);
            context.scheduler.schedule(
                    index * intervalUs + context.random.nextLong(intervalUs), () -> context.submitToLeader(command));
        }
        long endUs = context.scheduler.getNowUs() + Liveness.OBSERVATION_US + SECOND_US;
        liveness.checkFreshness(context.getRunningSites(), () -> List.of(context.checker.getDefault()));
        context.scheduler.runFor(endUs - context.scheduler.getNowUs());
        long observedResumeCount = resumeCount.get();
        if (observedResumeCount > 0) {
            context.scheduler.runFor(SECOND_US); // A site closes its relay after the new session has started.
        }
        context.setFrameListener((sender, frame) -> {});
        if (resumedHosts.size() < observedResumeCount) {
            throw new PromiseViolation("P5: the leader starts a session that no site confirms, for a catalog change");
        }
        for (Host host : resumedHosts) {
            if (host.getSockets().containsAll(relaysByHost.getOrDefault(host, List.of()))
                    || host.getSockets().stream().anyMatch(Socket::isRelayed)) {
                throw new PromiseViolation("P5: site=" + host.getName()
                        + " restarts its session for a catalog change, and has left no relay");
            }
        }
    }

    /** The outage can outlast a window, so that the first sites to return expire the certificates of the others. */
    private void restartAllNodes() {
        context.cluster.getCoordinators().forEach(replica -> replica.kill(/* powerLoss= */ true));
        context.getServers().forEach(server -> server.crash(/* powerLoss= */ true));
        context.scheduler.runFor(context.random.nextLong(RankingCommands.MAX_WINDOW_US));
        context.cluster.getCoordinators().forEach(context::startCoordinator);
        context.getServers().forEach(StorageServer::start);
        long term = context.cluster.getLog().getTerm();
        long deadlineUs = context.scheduler.getNowUs() + POWER_RETURN_TIMEOUT_US;
        liveness.waitUntil(
                "an election",
                FAILOVER_TIMEOUT_US,
                () -> context.cluster.getLog().getTerm() > term);
        liveness.waitUntilLive("after the return of power", deadlineUs - context.scheduler.getNowUs());
        context.scheduler.runFor(SETTLING_US);
    }

    /** A starting process on a busy machine reads its first schedule late, so its copy of the leader's clock lags. */
    private void restartSiteSlowly() {
        SimulatedSite site = drawElement(context.random, context.getRunningSites());
        site.crash(/* powerLoss= */ false);
        context.scheduler.runFor(OPERATOR_INTERVAL_US);
        site.start();
        AtomicBoolean isResumeSent = new AtomicBoolean();
        context.setFrameListener((sender, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Resume) {
                isResumeSent.set(true);
            }
        });
        context.scheduler.runUntil(isResumeSent::get, SITE_RETURN_TIMEOUT_US);
        context.setFrameListener((sender, frame) -> {});
        site.getNode().getProcess().pause();
        context.scheduler.runFor(context.random.nextLong(Socket.USER_TIMEOUT_US));
        site.getNode().getProcess().resume();
        liveness.waitUntilLive("after the slow start of a site", SLOW_START_TIMEOUT_US);
        context.scheduler.runFor(SETTLING_US);
    }

    private void loseSite() {
        SimulatedSite lost = drawElement(context.random, context.getRunningSites());
        lost.crash(true);
        context.scheduler.runFor(SETTLING_US);
        liveness.checkFreshness(
                context.getRunningSites().stream().filter(site -> site != lost).toList());
        lost.start();
        liveness.waitUntilLive("after the return of a site", SITE_RETURN_TIMEOUT_US);
    }

    private void partitionFromLeader() {
        Host site =
                drawElement(context.random, context.getRunningSites()).getNode().getHost();
        Host leader = context.getLeader().getHost();
        Runnable healing = FaultInjector.partitionHosts(site, List.of(leader), context.random);
        context.scheduler.runFor(RELAY_TIMEOUT_US);
        liveness.checkFreshness(context.getRunningSites());
        healing.run();
        List<Socket> relayedLinks =
                site.getSockets().stream().filter(Socket::isRelayed).toList();
        long deadlineUs = context.scheduler.getNowUs() + DIRECT_LINK_TIMEOUT_US;
        relayEndCheck = () -> liveness.waitUntil(
                "the end of the relay of site=" + site.getName(),
                deadlineUs - context.scheduler.getNowUs(),
                () -> Collections.disjoint(site.getSockets(), relayedLinks));
        context.scheduler.runFor(SETTLING_US);
    }

    /** The sites' idle links to the follower die unnoticed. Its restart barrier must make the sites find that out. */
    private void restartFollower() {
        CoordinatorNode leader = context.getLeader();
        List<CoordinatorNode> followers = context.cluster.getCoordinators().stream()
                .filter(replica -> replica != leader)
                .toList();
        CoordinatorNode follower = drawElement(context.random, followers);
        List<Socket> brokenBefore = findBrokenLinks();
        follower.kill(/* powerLoss= */ true);
        context.scheduler.runFor(context.random.nextLong(SETTLING_US));
        context.startCoordinator(follower);
        long restartUs = context.scheduler.getNowUs();
        List<Socket> exemptLinks = new ArrayList<>(brokenBefore);
        findBrokenLinks().stream().filter(Socket::isRetransmitting).forEach(exemptLinks::add);
        liveness.waitUntil(
                "the end of the idle links to a restarted replica",
                LINK_PROBE_TIMEOUT_US,
                () -> exemptLinks.containsAll(findBrokenLinks()));
        liveness.waitUntil(
                "the end of the retransmitting links to a restarted replica",
                restartUs + Socket.USER_TIMEOUT_US - context.scheduler.getNowUs(),
                () -> brokenBefore.containsAll(findBrokenLinks()));
        context.scheduler.runFor(SETTLING_US);
    }

    private List<Socket> findBrokenLinks() {
        return context.sites.stream()
                .flatMap(site -> site.findBrokenLinks().stream())
                .toList();
    }

    /** Returns whether {@code site} can report to {@code leader} over UDP, and a NAT has dropped every path from the followers. */
    private static boolean dependsOnHeartbeat(SimulatedSite site, CoordinatorNode leader) {
        Host host = site.getNode().getHost();
        return host.hasChangedAddress()
                && !host.getDatagramFaults().equals(DatagramFaults.BLOCKED)
                && !site.findBrokenLinks().isEmpty()
                && host.getSockets().stream()
                        .allMatch(link -> link.isBroken() || link.hasBeenIntactTo(leader.getHost(), 0));
    }

    private void failOver() {
        CoordinatorNode leader = context.getLeader();
        long term = context.cluster.getLog().getTerm();
        boolean hasBrokenLink = !findBrokenLinks().isEmpty();
        long deadlineUs =
                context.scheduler.getNowUs() + FAILOVER_TIMEOUT_US + (hasBrokenLink ? BROKEN_LINK_TIMEOUT_US : 0);
        List<SimulatedSite> heartbeatSites = List.of();
        if (context.random.nextBoolean()) {
            leader.getProcess().pause();
            // A paused leader's kernel keeps acknowledging reports, so only a probe can reveal the broken link.
            deadlineUs += hasBrokenLink ? IDLE_PROBE_TIMEOUT_US : 0;
        } else {
            boolean isPowerLoss = context.random.nextBoolean();
            heartbeatSites = context.getRunningSites().stream()
                    .filter(site -> isPowerLoss && dependsOnHeartbeat(site, leader))
                    .toList();
            leader.kill(isPowerLoss);
        }
        long failureUs = context.scheduler.getNowUs();
        liveness.waitUntil(
                "an election",
                FAILOVER_TIMEOUT_US,
                () -> context.cluster.getLog().getTerm() > term);
        if (!heartbeatSites.isEmpty()) {
            List<SimulatedSite> otherSites = new ArrayList<>(context.getRunningSites());
            otherSites.removeAll(heartbeatSites);
            liveness.waitUntilInCurrentView(otherSites, deadlineUs - context.scheduler.getNowUs());
            deadlineUs = failureUs + DATAGRAM_FAILOVER_TIMEOUT_US;
        }
        liveness.waitUntilLive("after a failover", deadlineUs - context.scheduler.getNowUs());
    }
}
