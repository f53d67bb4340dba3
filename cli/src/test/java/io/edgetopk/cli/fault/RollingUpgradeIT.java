package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.MirrorList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.WorkloadKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a cluster of the previous release under load, in the documented order, and stays in each mixed state. Site s1
 * has two mirrors, s2 has none, and a shipper feeds s3. The flash crowd changes the ranking in every tick, so both
 * versions of the leader exchange plans, rounds and new keys with both versions of the sites.
 */
@Tag("system")
class RollingUpgradeIT extends FaultTestBase {
    /** Each takes one or two ticks. */
    private static final int ANSWERS_PER_STATE = Integer.getInteger("edgetopk.upgrade.answers", 3);

    /** Each election has two candidates. This bound only ends a test in which one version never wins. */
    private static final int MAX_ELECTION_COUNT = 40;

    private static final String NEW_RANKING = "new";

    private FollowedLog followedLog;

    RollingUpgradeIT() {
        super(WorkloadKind.FLASH_CROWD, 100, /* usesProxies= */ false);
    }

    @Override
    ClusterSettings.Builder customizeCluster(ClusterSettings.Builder settings) {
        return settings.siteCount(3).mirrorCount(2);
    }

    @Override
    NodeSpec customizeNode(NodeSpec node) {
        var command = new ArrayList<>(node.command());
        while (!node.id().equals("s1") && command.contains("--mirror")) {
            command.subList(command.indexOf("--mirror"), command.indexOf("--mirror") + 2)
                    .clear();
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
            checkSteadyState();
            upgradeCoordinators();
            checkNewRankingListsOldSitesAsStale();
            upgradeMirrorsAndSites();
            load.waitUntilLive(NEW_RANKING);
            upgradeShipper();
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
                checkNewRankingIsRefused(upgraded);
                emptyReplicaDisk(remaining.get(0)); // The previous release replays what the current one has logged.
            }
        }
    }

    private void checkNewRankingIsRefused(List<String> upgradedIds) throws Exception {
        electLeader(upgradedIds);
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(this::createRanking)
                .matches(refusal -> refusal.getStatusCode() == 409);
    }

    private void checkNewRankingListsOldSitesAsStale() {
        await("the feature level to rise")
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(ApiException.class)
                .until(() -> createRanking() != null);
        TopK answer = load.waitForRanking(NEW_RANKING, "has an answer", any -> true);
        assertThat(answer.status()).isNotEqualTo(TopK.Status.LIVE);
        assertThat(answer.sites()).hasSize(3).allMatch(site -> site.stale() && site.watermark() == 0);
    }

    /** The shipper's events have no time that the load knows, so this ranking is over all time, from each site's upgrade. */
    private Object createRanking() throws IOException {
        return new AdminClient(cluster.getUrls(List.of(cluster.waitForLeader())), ClientOptions.createDefault())
                .put("/v1/admin/rankings/" + NEW_RANKING, Map.of("k", 10), Object.class);
    }

    private void upgradeMirrorsAndSites() throws Exception {
        for (String id : List.of("s1.m1", "s1.m2", "s1", "s2", "s3")) {
            upgradeNode(id);
            waitUntilMirrorsAreInSync();
            checkSteadyState();
            if (id.equals("s2")) {
                killAndRestartLeader();
            }
        }
    }

    /** Lines arrive while no shipper runs, so the new one must start from the position that the old one stored. */
    private void upgradeShipper() throws IOException {
        followedLog.rotateFile();
        followedLog.appendLines();
        followedLog.waitUntilCounted();
        followedLog.appendLines();
        followedLog.close();
        followedLog.appendLines();
        followedLog.startShipper(PreviousRelease.CURRENT_JAR);
        checkSteadyState();
    }

    private void upgradeNode(String id) throws IOException {
        cluster.stopNode(id);
        followedLog.appendLines();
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

    /** Every replica must serve the newest version, whose content the load compares between them. */
    private void checkSteadyState() throws IOException {
        for (int count = 0; count < ANSWERS_PER_STATE; count++) {
            followedLog.appendLines();
            long version = load.waitUntilLive().version();
            for (String id : cluster.getCoordinatorIds()) {
                assertThat(waitUntilServing(id).version()).isGreaterThanOrEqualTo(version);
            }
        }
        followedLog.waitUntilCounted();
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
