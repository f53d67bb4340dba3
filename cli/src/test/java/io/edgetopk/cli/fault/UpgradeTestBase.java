package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.MirrorList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.WorkloadKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Upgrades a cluster of the previous release under load, in the documented order, and stays in each mixed state. Site s1
 * has two mirrors, and s2 and s3 have none. The flash crowd changes the rankings in every tick, so both versions of the
 * leader exchange plans, rounds and new keys with both versions of the sites, as datagrams.
 */
abstract class UpgradeTestBase extends FaultTestBase {
    /** Each takes one or two ticks. */
    private static final int ANSWERS_PER_STATE = Integer.getInteger("edgetopk.upgrade.answers", 3);

    /** Each election has two candidates. This bound only ends a test in which one version never wins. */
    private static final int MAX_ELECTION_COUNT = 40;

    /** The ranking over the labelled site s2. It is created while the replicas have both releases. */
    private static final String REGIONAL_RANKING = "asia";

    /** The rankings over all sites, which must be live in every state. */
    final List<String> rankingNames = new ArrayList<>(List.of("default"));

    private final Map<String, TopK> storedAnswersByPath = new TreeMap<>();

    UpgradeTestBase() {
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
        if (node.id().equals("s2")) {
            command.add("--label=region=asia");
        }
        return PreviousRelease.withJar(node.withCommand(command), PreviousRelease.JAR);
    }

    /** Sends events to the sites that the load does not feed. */
    void sendOtherEvents() throws IOException {}

    void waitUntilOtherEventsAreCounted() throws IOException {}

    /** Runs when every coordinator is upgraded, and no site. */
    void createRankingForOldSites() throws Exception {
        createRanking("for-old-sites", "--k=10");
    }

    void upgradeCluster() throws Exception {
        cluster.killNodes(List.of("s2.m1", "s2.m2", "s3.m1", "s3.m2"));
        checkSteadyState();
        upgradeCoordinators();

        createRankingForOldSites();
        waitUntilRegionalRankingAdvances();
        checkSteadyState();

        upgradeMirrorsAndSites();
        waitUntilRegionalRankingAdvances();
    }

    private void waitUntilRegionalRankingAdvances() {
        TopK before = load.waitForRanking(REGIONAL_RANKING, "has an answer", any -> true);
        assertThat(before.sites()).extracting(TopK.Site::id).containsExactly("s2");
        load.waitForRanking(
                REGIONAL_RANKING,
                "counts more events of s2",
                answer -> answer.status() == TopK.Status.LIVE
                        && !answer.ranking().isEmpty()
                        && answer.sites().get(0).watermark()
                                > before.sites().get(0).watermark());
    }

    private void upgradeCoordinators() throws Exception {
        List<String> upgraded = new ArrayList<>();
        List<String> remaining = new ArrayList<>(cluster.getCoordinatorIds());
        while (!remaining.isEmpty()) {
            String leaderId = cluster.waitForLeader();
            String id = remaining.stream()
                    .filter(other -> !other.equals(leaderId))
                    .findFirst()
                    .orElse(leaderId);
            remaining.remove(id);
            upgradeNode(id);
            upgraded.add(id);
            waitUntilServing(id);
            // The current release starts an election sooner, so the previous one rarely wins against it.
            List<List<String>> leaderSequence = switch (remaining.size()) {
                case 2 -> List.of(upgraded, remaining);
                case 1 -> List.of(remaining, upgraded);
                default -> List.of(upgraded);
            };
            for (List<String> leaders : leaderSequence) {
                electLeader(leaders);
                restartSite("s2"); // A new session and certificate stream with this version of the leader.
                checkSteadyState();
            }
            if (remaining.size() == 1) {
                electLeader(upgraded);
                createRanking("for-old-replica", "--k=10");
                createRegionalRanking();
                waitUntilRegionalRankingAdvances();
                emptyReplicaDisk(remaining.get(0)); // The previous release replays what the current one has logged.
                checkSteadyState();
            }
        }
    }

    private void upgradeMirrorsAndSites() throws Exception {
        for (String id : List.of("s1.m1", "s1.m2", "s1", "s2", "s3")) {
            upgradeNode(id);
            waitUntilMirrorsAreInSync();
            checkSteadyState();
            if (id.equals("s2")) {
                killAndRestartLeader();
                checkSteadyState();
            }
        }
    }

    void createRanking(String name, String... options) throws Exception {
        Stream<String> arguments = Stream.concat(Stream.of("rankings", "create", name), Stream.of(options));
        cluster.runAdminCommand(cluster.waitForLeader(), arguments.toArray());
        rankingNames.add(name);
    }

    private void createRegionalRanking() throws IOException {
        new AdminClient(cluster.getUrls(List.of(cluster.waitForLeader())), ClientOptions.createDefault())
                .put("/v1/admin/rankings/" + REGIONAL_RANKING, Map.of("sites", Map.of("region", "asia")), Object.class);
    }

    private void upgradeNode(String id) throws IOException {
        cluster.stopNode(id);
        sendOtherEvents();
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
    void checkSteadyState() throws IOException {
        waitForPath("udp", cluster.getSiteIds());
        for (int count = 0; count < ANSWERS_PER_STATE; count++) {
            sendOtherEvents();
            long version = load.waitUntilLive().version();
            for (String id : cluster.getCoordinatorIds()) {
                assertThat(waitUntilServing(id).version()).isGreaterThanOrEqualTo(version);
            }
        }
        waitUntilOtherEventsAreCounted();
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
                    .comparingOnlyFields("version", "status", "asOf", "ranking", "sites")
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
