package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.StoreTask;
import io.edgetopk.protocol.site.TaskRunner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Sites and one leader on a virtual clock, for scripted scenarios. Every answer is checked by brute force. A failover
 * restores a new replica from a snapshot.
 */
final class TestCluster {
    static final long CLUSTER_ID = 77;

    /** The wall clock at the start: 2027-01-01, 00:00 UTC. */
    static final long START_EPOCH_MS = 1_798_761_600_000L;

    private static final long COMMIT_MS = 10;

    /** A message that crossed a link. */
    record Sent(TestSite site, boolean isFromSite, Message message, int byteCount, long timeMs) {}

    final List<TestSite> sites = new ArrayList<>();
    final List<Sent> sent = new ArrayList<>();
    CoordinatorProtocol coordinator;

    /** Stops a link for good at the first message to the site that matches. */
    BiPredicate<TestSite, Message> linkFailure = (site, message) -> false;

    /** Delays a message to the site, without delaying those after it. */
    ToLongBiFunction<TestSite, Message> extraDelayMs = (site, message) -> 0;

    /** Delays a frame from a site. */
    ToLongFunction<byte[]> uplinkDelayMs = frame -> 0;

    /** The committed entries, in the format of {@code golden/log-*.txt}. */
    final List<String> logLines = new ArrayList<>();

    /** The coordinator's expectations of reports. */
    final List<Output.Expectation> expectations = new ArrayList<>();

    final List<LateSite> lateSites = new ArrayList<>();

    /** Why either end has closed a link. */
    final List<String> closeReasons = new ArrayList<>();

    /** Changes a frame on its way from a site. */
    BiFunction<TestSite, byte[], byte[]> frameMutation = (site, frame) -> frame;

    boolean expectsInvalidFrames;
    long leaderEpochOffsetMs;
    long commitDelayMs = COMMIT_MS;
    int logBytesPerMs = Integer.MAX_VALUE;
    boolean checksRestoredReplica = true;

    /** They take effect at the next failover. */
    CoordinatorSettings settings;

    private final TreeMap<Long, Deque<Runnable>> events = new TreeMap<>();
    private final Map<Long, TestSite> links = new LinkedHashMap<>();
    private long nowMs;
    private long term = 1;
    private long nextId = 1;

    /** By the ranking's name, with a suffix for its other resources. */
    private final Map<String, Answer> lastAnswers = new HashMap<>();

    TestCluster(int siteCount, CoordinatorSettings settings) {
        this.settings = settings;
        startEmptyCoordinator();
        commit(Commands.initialize(CLUSTER_ID, List.of()));
        for (int index = 0; index < siteCount; index++) {
            sites.add(new TestSite("s" + index, nextId++, () -> START_EPOCH_MS + nowMs));
            restart(sites.get(index));
        }
        runFor(1000);
    }

    Answer getAnswer() {
        commit(Commands.createBarrier());
        return coordinator.getAnswer().orElseThrow();
    }

    Answer getReachableAnswer() {
        return Optional.ofNullable(coordinator.getRankings().get("default"))
                .map(status -> status.reachableAnswer())
                .orElseThrow();
    }

    long getNowMs() {
        return nowMs;
    }

    void startEmptyCoordinator() {
        logLines.clear();
        new ArrayList<>(links.values()).forEach(this::disconnect);
        term++;
        coordinator = new CoordinatorProtocol(
                settings, tasks -> tasks.parallelStream().forEach(Runnable::run));
        handleCoordinatorOutput(coordinator.handleLeaderChanged(term, "c1", true, nowMs));
        runFor(2 * COMMIT_MS);
    }

    void failOver() {
        byte[] snapshot = coordinator.createSnapshot();
        Optional<Answer> answer = coordinator.getAnswer();
        List<TestSite> connected = new ArrayList<>(links.values());
        connected.forEach(this::disconnect);
        term++;
        coordinator = new CoordinatorProtocol(
                settings, tasks -> tasks.parallelStream().forEach(Runnable::run));
        coordinator.restoreSnapshot(snapshot);
        assertThat(coordinator.getAnswer()).isEqualTo(answer);
        assertThat(coordinator.createSnapshot()).isEqualTo(snapshot);
        handleCoordinatorOutput(coordinator.handleLeaderChanged(term, "c1", true, nowMs));
        connected.forEach(this::connect);
    }

    /** Starts the coordinator from {@code snapshot}, with a first barrier of {@code cause}. No site is connected. */
    void startGroup(byte[] snapshot, Command.Barrier.Cause cause) {
        new ArrayList<>(links.values()).forEach(this::disconnect);
        term++;
        coordinator = new CoordinatorProtocol(settings);
        coordinator.restoreSnapshot(snapshot);
        commit(Commands.createBarrierAfterRestart(cause));
        handleCoordinatorOutput(coordinator.handleLeaderChanged(term, "c1", true, nowMs));
    }

    /**
     * Runs {@code commands} in a second cluster with the same id, whose roster has only {@code site}. This cluster then continues in a new
     * term, without a link.
     */
    void rehearseRebuild(TestSite site, Runnable commands) {
        byte[] snapshot = coordinator.createSnapshot();
        Map<String, Answer> ownAnswers = Map.copyOf(lastAnswers);
        lastAnswers.clear();
        startEmptyCoordinator();
        commit(Commands.initialize(CLUSTER_ID, List.of(site.id)));
        restart(site);
        runFor(3000);
        commands.run();
        runFor(3000);
        lastAnswers.clear();
        lastAnswers.putAll(ownAnswers);
        startGroup(snapshot, Command.Barrier.Cause.RESTART);
    }

    /** Elects the same replica again. Its links stay open, and its uncommitted batch is lost. */
    void reelectLeader() {
        handleCoordinatorOutput(coordinator.handleLeaderChanged(++term, "c1", true, nowMs));
    }

    /** Makes the replica a follower that suspects its leader. Its uncommitted batch is lost. */
    void stepDownAndSuspect() {
        handleCoordinatorOutput(coordinator.handleLeaderChanged(++term, null, false, nowMs));
        handleCoordinatorOutput(coordinator.handleLeaderSuspected(nowMs));
    }

    void restart(TestSite site) {
        disconnect(site);
        start(site);
        connect(site);
    }

    /** Starts the process without a link. */
    void start(TestSite site) {
        site.start(nextId++, nowMs);
    }

    /** Ends the site's links without telling the coordinator, as a power loss or a partition does. */
    void dropLinks(TestSite site) {
        for (long linkId : List.copyOf(links.keySet())) {
            if (links.remove(linkId, site)) {
                site.protocol.handleDisconnected(linkId, site.readClockMs(nowMs));
            }
        }
    }

    void connect(TestSite site) {
        long linkId = nextId++;
        links.put(linkId, site);
        handleCoordinatorOutput(coordinator.handleAuthenticated(linkId, site.id, site.issuedAtMs));
        handleSiteOutput(
                site, site.protocol.handleConnected(linkId, "c1", /* relayed= */ false, site.readClockMs(nowMs)));
    }

    void disconnect(TestSite site) {
        for (long linkId : List.copyOf(links.keySet())) {
            if (links.remove(linkId, site)) {
                site.protocol.handleDisconnected(linkId, site.readClockMs(nowMs));
                handleCoordinatorOutput(coordinator.handleDisconnected(linkId, nowMs));
            }
        }
    }

    void setReportsPaused(TestSite site, boolean isPaused) {
        handleSiteOutput(site, site.protocol.setReportsPaused(isPaused, site.readClockMs(nowMs)));
    }

    /** Gives {@code site} a message on a link that need not lead to the coordinator, and handles its output. */
    void deliverToSite(TestSite site, long linkId, Message message) {
        handleSiteOutput(
                site, site.protocol.handleMessage(linkId, MessageCodec.encode(message), site.readClockMs(nowMs)));
    }

    /** Commits at once, and returns the error of an operator's command. */
    Optional<String> commit(byte[] command) {
        Stamp stamp = new Stamp(term, nowMs, START_EPOCH_MS + nowMs + leaderEpochOffsetMs);
        byte[] snapshot = checksRestoredReplica ? coordinator.createSnapshot() : null;
        handleCoordinatorOutput(coordinator.handleCommitted(stamp, command, nowMs));
        coordinator.checkInvariants();
        if (snapshot != null) {
            checkRestoredReplica(snapshot, stamp, command);
            logLines.add(stamp.term() + " " + stamp.monotonicMs() + " " + stamp.epochMs() + " "
                    + Base64.getEncoder().encodeToString(command) + " "
                    + GoldenFile.formatChecksum(coordinator.createSnapshot()));
        }
        coordinator.getRankings().forEach((name, ranking) -> {
            if (!ranking.definition().projection().conditions().isEmpty()) {
                return; // The recount applies no conditions.
            }
            checkAnswer(name, ranking.answer(), ranking.definition());
            checkAnswer(name + "/reachable", ranking.reachableAnswer(), ranking.definition());
            checkAnswer(name + "/prefix", ranking.prefixAnswer(), ranking.definition());
            checkAnswer(name + "/current", ranking.currentAnswer(), ranking.definition());
        });
        return coordinator.getLastCommandError();
    }

    /** Returns the result of a count query on {@code default}, once it has completed. */
    List<SiteCount> queryCounts(String key) {
        List<SiteCount> counts = new ArrayList<>();
        handleCoordinatorOutput(coordinator.startCountQuery("default", Key.of(key), counts::addAll, getNowMs()));
        for (int elapsedMs = 0; counts.isEmpty() && elapsedMs < 2000; elapsedMs += 10) {
            runFor(10);
        }
        return counts;
    }

    /** Repeats the request until the reply is final, for at most 3 s, and returns the last reply. */
    Message.MergeReply askForMerge(TestSite receiver, MergeSource source, boolean isCommitted) {
        Deque<Message.MergeReply> replies = new ArrayDeque<>();
        receiver.protocol.setMergeReplyListener(replies::add);
        for (int id = 0; id < 15 && replies.stream().noneMatch(Message.MergeReply::isFinal); id++) {
            handleSiteOutput(
                    receiver, receiver.protocol.sendMergeRequest(new Message.MergeRequest(id, source, isCommitted)));
            runFor(200);
        }
        return replies.getLast();
    }

    void runFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            while (!events.isEmpty() && events.firstKey() <= nowMs) {
                events.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            if (coordinator.getNextDeadlineMs() <= nowMs) {
                handleCoordinatorOutput(coordinator.handleTimer(nowMs));
            }
            for (TestSite site : sites) {
                if (site.protocol.getNextDeadlineMs() <= site.readClockMs(nowMs)) {
                    handleSiteOutput(site, site.protocol.handleTimer(site.readClockMs(nowMs)));
                }
            }
        }
    }

    /** A replica that has just restored a snapshot must reach the same state as one that has applied the whole log. */
    private void checkRestoredReplica(byte[] snapshot, Stamp stamp, byte[] command) {
        CoordinatorProtocol replica = new CoordinatorProtocol(settings);
        replica.restoreSnapshot(snapshot);
        replica.handleCommitted(stamp, command, nowMs);
        assertThat(Arrays.equals(replica.createSnapshot(), coordinator.createSnapshot()))
                .as("the restored replica equals the leader at nowMs=%d", nowMs)
                .isTrue();
    }

    private void handleSiteOutput(TestSite site, Output output) {
        new TaskRunner(site.protocol, site, () -> site.readClockMs(nowMs), task -> deferRead(site, task))
                .runTasks(output);
        assertThat(output.closes().isEmpty() || site.isDiskFull)
                .as("%s", output.closes())
                .isTrue();
        output.closes().forEach(close -> disconnect(site));
        for (Output.Send send : output.sends()) {
            sent.add(new Sent(site, true, MessageCodec.decode(send.frame()), send.frame().length, nowMs));
            deliver(
                    send.linkId(),
                    uplinkDelayMs.applyAsLong(send.frame()),
                    () -> handleCoordinatorOutput(
                            coordinator.handleMessage(send.linkId(), frameMutation.apply(site, send.frame()), nowMs)));
        }
    }

    private boolean deferRead(TestSite site, StoreTask task) {
        SiteProtocol protocol = site.protocol;
        long delayMs = site.takeReadDelayMs();
        if (delayMs > 0) {
            schedule(delayMs, () -> {
                if (site.protocol == protocol) {
                    handleSiteOutput(
                            site,
                            protocol.handleTaskCompleted(TaskRunner.performTask(task, site), site.readClockMs(nowMs)));
                }
            });
        }
        return delayMs > 0;
    }

    private void handleCoordinatorOutput(Output output) {
        expectations.addAll(output.expectations());
        lateSites.addAll(output.lateSites());
        for (Output.Send send : output.sends()) {
            TestSite site = links.get(send.linkId());
            Message message = MessageCodec.decode(send.frame());
            if (site != null && linkFailure.test(site, message)) {
                links.remove(send.linkId());
                site.protocol.handleDisconnected(send.linkId(), site.readClockMs(nowMs));
            } else if (site != null) {
                sent.add(new Sent(site, false, message, send.frame().length, nowMs));
                deliver(
                        send.linkId(),
                        extraDelayMs.applyAsLong(site, message),
                        () -> handleSiteOutput(
                                site,
                                site.protocol.handleMessage(send.linkId(), send.frame(), site.readClockMs(nowMs))));
            }
        }
        for (Output.Close close : output.closes()) {
            closeReasons.add(close.reason());
            if (!expectsInvalidFrames) {
                assertThat(close.reason()).doesNotContain("malformed", "invalid");
            }
            deliver(close.linkId(), 0, () -> {
                TestSite site = links.get(close.linkId());
                disconnect(site);
                connect(site);
            });
        }
        long proposalTerm = term;
        for (Output.Proposal proposal : output.proposals()) {
            schedule(commitDelayMs + proposal.command().length / logBytesPerMs, () -> {
                if (term == proposalTerm) {
                    commit(proposal.command());
                }
            });
        }
    }

    private void deliver(long linkId, long extraMs, Runnable delivery) {
        if (links.containsKey(linkId)) {
            schedule(links.get(linkId).delayMs + extraMs, () -> {
                if (links.containsKey(linkId)) {
                    delivery.run();
                }
            });
        }
    }

    private void schedule(long delayMs, Runnable event) {
        events.computeIfAbsent(nowMs + delayMs, unused -> new ArrayDeque<>()).add(event);
    }

    private void checkAnswer(String resource, Answer answer, RankingDefinition definition) {
        Answer previous = lastAnswers.get(resource);
        if (answer == null || answer.equals(previous)) {
            return;
        }
        lastAnswers.put(resource, answer);
        assertThat(answer.version()).isGreaterThan(previous == null ? 0 : previous.version());
        List<MapCut> cuts = answer.sites().stream()
                .map(site -> sites.stream()
                        .filter(process ->
                                process.id.equals(site.id()) || site.id().equals("log-%016x".formatted(process.logId)))
                        .flatMap(process -> process.recount(site, definition).stream())
                        .findFirst()
                        .orElseThrow())
                .toList();
        if (answer.total() != null) {
            assertThat(answer.total())
                    .isEqualTo(cuts.stream()
                            .mapToLong(cut -> cut.getCoverage().total())
                            .sum());
        }
        List<KeyCount> expected = MapCut.rankTotals(cuts, answer.k());
        assertThat(answer.ranking().stream().map(Answer.RankedKey::key).toList())
                .isEqualTo(expected.stream().map(KeyCount::key).toList());
        for (int index = 0; index < expected.size(); index++) {
            Answer.RankedKey ranked = answer.ranking().get(index);
            assertThat(expected.get(index).count()).isBetween(ranked.countMin(), ranked.countMax());
        }
    }
}
