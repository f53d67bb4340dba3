package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.client.api.MirrorList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.RankingStatistics;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a cluster of the previous release under load, in the documented order, and stays in each mixed state. Site s1
 * has two mirrors, s2 has none, and a shipper feeds s3. The flash crowd changes the rankings in every tick, so both
 * versions of the leader exchange plans, rounds and new keys with both versions of the sites, as datagrams.
 *
 * <p>The load does not know the times and fields of the shipper's events. So the shipper is idle while the named
 * rankings exist, and every version of those is recounted.
 */
@Tag("system")
class RollingUpgradeIT extends FaultTestBase {
    /** Each takes one or two ticks. */
    private static final int ANSWERS_PER_STATE = Integer.getInteger("edgetopk.upgrade.answers", 3);

    /** Each election has two candidates. This bound only ends a test in which one version never wins. */
    private static final int MAX_ELECTION_COUNT = 40;

    private final List<String> rankingNames = new ArrayList<>(List.of("default"));
    private final Map<String, TopK> storedAnswersByPath = new TreeMap<>();
    private FollowedLog followedLog;

    RollingUpgradeIT() {
        super(WorkloadKind.FLASH_CROWD, 100, /* usesProxies= */ false);
    }

    @Override
    ClusterSettings.Builder customizeCluster(ClusterSettings.Builder settings) {
        return settings.siteCount(3).mirrorCount(2);
    }

    @Override
    WorkloadSettings customizeWorkload(WorkloadSettings settings) {
        return settings.withRecords(/* newSingleUseShare= */ 0.1);
    }

    @Override
    NodeSpec customizeNode(NodeSpec node) {
        var command = new ArrayList<>(node.command());
        while (!node.id().equals("s1") && command.contains("--mirror")) {
            command.subList(command.indexOf("--mirror"), command.indexOf("--mirror") + 2)
                    .clear();
        }
        if (node.id().equals("s2")) {
            command.add("--label=region=asia");
        }
        return PreviousRelease.withJar(node.withCommand(command), PreviousRelease.JAR);
    }

    @Override
    List<String> getFedSiteIds() {
        return List.of("s1", "s2");
    }

    @Test
    void everyMixedStateGivesExactLiveAnswers() throws Exception {
        cluster.killNodes(List.of("s2.m1", "s2.m2", "s3.m1", "s3.m2"));
        try (var log = new FollowedLog(cluster, load, "s3")) {
            followedLog = log;
            log.startShipper(PreviousRelease.JAR);
            shipLines();
            createRanking("recent", "--window=10s", "--step=1s");
            createRanking("bytes", "--weight=bytes", "--window=12s", "--step=2s", "--k=20");
            createRanking("errors", "--key=path", "--where=status>=500", "--window=10s", "--k=5");
            createRanking("clients", "--key=client", "--k=20", "--exact-counts");
            createRanking("today", "--window=day", "--time-zone=Europe/Berlin", "--k=20");
            checkSteadyState();
            upgradeCoordinators();
            createRanking("for-old-sites", "--window=10s", "--k=10");
            cluster.runAdminCommand(cluster.waitForLeader(), "rankings", "create", "asia", "--sites=region=asia");
            assertThat(load.waitForRanking("asia", "has an answer", any -> true).sites())
                    .extracting(TopK.Site::id, TopK.Site::stale)
                    .containsExactly(tuple("s2", true));
            checkSteadyState();
            upgradeMirrorsAndFedSites();
            load.waitForRanking(
                    "asia",
                    "counts s2",
                    answer -> answer.status() == TopK.Status.LIVE
                            && !answer.ranking().isEmpty());
            restartLoad(this::checkAndDeleteNamedRankings, getFedSiteIds());
            log.setLoad(load);
            upgradeShipperAndItsSite();
            killAndRestartLeader();
            checkSteadyState();
        }
    }

    private void upgradeCoordinators() throws Exception {
        List<String> upgraded = new ArrayList<>();
        List<String> remaining = new ArrayList<>(cluster.getCoordinatorIds());
        while (!remaining.isEmpty()) {
            String id = remaining.remove(0);
            upgradeNode(id);
            upgraded.add(id);
            waitUntilServing(id);
            for (List<String> leaders : remaining.isEmpty() ? List.of(upgraded) : List.of(upgraded, remaining)) {
                electLeader(leaders);
                restartSite("s2"); // A new session and certificate stream with this version of the leader.
                checkSteadyState();
            }
            if (remaining.size() == 1) {
                electLeader(upgraded);
                createRanking("for-old-replica", "--k=10");
                assertThatThrownBy(() -> createRanking("asia", "--sites=region=asia"))
                        .hasMessageContaining("once every coordinator replica is upgraded");
                emptyReplicaDisk(remaining.get(0)); // The previous release replays what the current one has logged.
                checkSteadyState();
            }
        }
    }

    private void createRanking(String name, String... options) throws Exception {
        Stream<String> arguments = Stream.concat(Stream.of("rankings", "create", name), Stream.of(options));
        cluster.runAdminCommand(cluster.waitForLeader(), arguments.toArray());
        rankingNames.add(name);
    }

    private void checkAndDeleteNamedRankings() throws Exception {
        assertThat(load.getReport().rankings())
                .allMatch(ranking -> ranking.checkedVersionCount() > 0 && ranking.skippedVersionCount() == 0)
                .extracting(RankingStatistics::name)
                .containsAll(rankingNames);
        rankingNames.add("asia");
        while (rankingNames.size() > 1) {
            cluster.runAdminCommand(cluster.waitForLeader(), "rankings", "delete", rankingNames.remove(1));
        }
        storedAnswersByPath.keySet().removeIf(path -> !path.startsWith("/v1/rankings/default/"));
    }

    private void upgradeMirrorsAndFedSites() throws Exception {
        for (String id : List.of("s1.m1", "s1.m2", "s1", "s2")) {
            upgradeNode(id);
            waitUntilMirrorsAreInSync();
            checkSteadyState();
        }
        killAndRestartLeader();
        checkSteadyState();
    }

    /** Lines arrive while no shipper runs, so the new one must start from the position that the old one stored. */
    private void upgradeShipperAndItsSite() throws IOException {
        shipLines();
        cluster.stopNode("s3");
        followedLog.appendLines();
        startCurrentRelease("s3");
        shipLines();
        followedLog.rotateFile();
        shipLines();
        followedLog.appendLines();
        followedLog.close();
        followedLog.appendLines();
        followedLog.startShipper(PreviousRelease.CURRENT_JAR);
        shipLines();
    }

    private void shipLines() throws IOException {
        followedLog.appendLines();
        followedLog.waitUntilCounted();
    }

    private void upgradeNode(String id) throws IOException {
        cluster.stopNode(id);
        startCurrentRelease(id);
    }

    private void startCurrentRelease(String id) throws IOException {
        cluster.startNode(PreviousRelease.withJar(cluster.getSpec(id), PreviousRelease.CURRENT_JAR));
    }

    private void electLeader(Collection<String> candidateIds) throws Exception {
        for (int count = 0; !candidateIds.contains(cluster.waitForLeader()); count++) {
            assertThat(count).as("elections that none of %s won", candidateIds).isLessThan(MAX_ELECTION_COUNT);
            killAndRestartLeader();
        }
    }

    private void restartSite(String id) throws IOException {
        cluster.killNodes(List.of(id));
        cluster.restartNodes(List.of(id));
    }

    private void emptyReplicaDisk(String id) throws IOException {
        cluster.killNodes(List.of(id));
        cluster.removeData(id);
        cluster.restartNodes(List.of(id));
        waitUntilServing(id);
    }

    /** Every replica must serve the newest versions, whose content the load compares between them. */
    private void checkSteadyState() throws IOException {
        waitForPath("udp", cluster.getSiteIds());
        for (int count = 0; count < ANSWERS_PER_STATE; count++) {
            long version = load.waitUntilLive().version();
            for (String id : cluster.getCoordinatorIds()) {
                assertThat(waitUntilServing(id).version()).isGreaterThanOrEqualTo(version);
            }
        }
        rankingNames.forEach(load::waitUntilLive);
        checkHistory();
    }

    /** Every replica, of either release, must serve the same stored answers as any did in an earlier state. */
    private void checkHistory() {
        String leader = cluster.waitForLeader();
        for (String name : rankingNames) {
            String path = "/v1/rankings/" + name + "/history?at="
                    + load.waitForRanking(name, "has an answer", any -> true).asOf();
            storedAnswersByPath.put(path, waitForResource(leader, path, TopK.class));
        }
        for (String id : cluster.getCoordinatorIds()) {
            storedAnswersByPath.forEach((path, expected) -> assertThat(waitForResource(id, path, TopK.class))
                    .as("%s from %s", path, id)
                    .usingRecursiveComparison()
                    .comparingOnlyFields("version", "status", "asOf", "ranking")
                    .isEqualTo(expected));
        }
    }

    private void waitUntilMirrorsAreInSync() {
        load.waitUntilLive();
        await("mirrors of s1")
                .atMost(TIMEOUT)
                .failFast(cluster::checkNoUnexpectedExit)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> cluster.fetchResource("s1", "/v1/mirrors", MirrorList.class).mirrors().stream()
                        .allMatch(mirror -> mirror.state() == MirrorList.State.IN_SYNC));
    }
}
