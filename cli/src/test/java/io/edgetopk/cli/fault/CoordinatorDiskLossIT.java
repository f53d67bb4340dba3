package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.cluster.Ports;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.workload.stream.WorkloadKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("system")
class CoordinatorDiskLossIT extends FaultTestBase {
    CoordinatorDiskLossIT() {
        super(WorkloadKind.REGIONAL, 100, /* usesProxies= */ false);
    }

    @Test
    void leaderWithAnEmptyDiskCatchesUpAndCanReplaceAnotherReplica() throws Exception {
        String emptied = cluster.waitForLeader();
        cluster.killNodes(List.of(emptied));
        cluster.removeData(emptied);
        long version = load.waitUntilLive().version();

        cluster.restartNodes(List.of(emptied));
        assertThat(waitUntilServing(emptied).version()).isGreaterThanOrEqualTo(version);

        List<String> other = cluster.getCoordinatorIdsExcept(emptied).subList(0, 1);
        cluster.killNodes(other);
        load.waitUntilLive();
        cluster.restartNodes(other);
        waitUntilServing(other.get(0));
    }

    /**
     * Only one replica holds the newest versions once the restored one has forgotten them. The restored replica and the
     * lagging one are a majority, which Raft alone would let publish older versions.
     */
    @Test
    void replicaWithAnOldDiskFormsNoMajorityWithALaggingOne() throws Exception {
        String first = cluster.getCoordinatorIdsExcept(cluster.waitForLeader()).get(0);
        cluster.killNodes(List.of(first));
        Path backup = cluster.backUpData(first);
        cluster.restartNodes(List.of(first));
        waitUntilServing(first);
        String lagging = cluster.getCoordinatorIdsExcept(first).get(0);
        String current = cluster.getCoordinatorIdsExcept(first).get(1);
        cluster.killNodes(List.of(lagging));
        load.waitUntilLive();

        cluster.killNodes(List.of(first, current));
        cluster.restoreData(first, backup);
        cluster.restartNodes(List.of(first, lagging));
        checkReadsAreRefused(List.of(first, lagging));

        cluster.restartNodes(List.of(current));
    }

    @Test
    void losingEveryDiskYieldsNoAnswerUntilAllSitesHaveReported() throws Exception {
        List<String> coordinatorIds = cluster.getCoordinatorIds();
        String leader = cluster.waitForLeader();
        String clusterId = cluster.fetchResource(leader, "/v1/status", CoordinatorStatus.class)
                .clusterId();
        cluster.killNodes(coordinatorIds);
        cluster.killNodes(List.of("s1"));
        for (String id : coordinatorIds) {
            cluster.removeData(id);
        }

        cluster.restartNodes(coordinatorIds);
        checkReadsAreRefused(coordinatorIds);

        cluster.runAdminCommand(
                leader, "init", "--cluster-id", clusterId, "--sites", String.join(",", cluster.getSiteIds()));
        checkReadsAreRefused(coordinatorIds);

        cluster.restartNodes(List.of("s1"));
    }

    /** The new replica takes over the HTTP and site addresses of the old one, so no site or reader is reconfigured. */
    @Test
    @Order(Order.DEFAULT + 1) // Last, because the other tests restart replicas with their original --peers.
    void replicaIsReplacedUnderANewIdWhileTheClusterRuns() throws Exception {
        String oldId = cluster.waitForLeader();
        cluster.killNodes(List.of(oldId));
        NodeSpec old = cluster.getSpec(oldId);
        String peers = old.command()
                .get(old.command().indexOf("--peers") + 1)
                .replaceFirst(oldId + "=[^,]+", "c9=" + Ports.HOST + ":" + Ports.reserveFreeRange(1));
        Path tlsRoot = cluster.getDirectory().resolve("tls");
        ProgramRun.runEdgetopk(cluster.getDirectory(), "certs", "--dir", tlsRoot, "--coordinator", "c9");

        cluster.startNode(createReplacement(old, peers, tlsRoot));
        waitForResource("c9", "/v1/status", CoordinatorStatus.class);
        List<String> survivors = cluster.getCoordinatorIdsExcept(oldId);
        setReplicas(List.of(survivors.get(0), survivors.get(1), "c9"), peers);
        cluster.replaceCoordinator(oldId, "c9");
        waitUntilServing("c9");

        // The new replica is needed for a majority, and the restarted one still has the old --peers.
        cluster.killNodes(survivors.subList(0, 1));
        load.waitUntilLive();
        cluster.restartNodes(survivors.subList(0, 1));
        waitUntilServing(survivors.get(0));
    }

    /** An election interrupts the command, which then continues when it is repeated. Any other failure fails the test. */
    private void setReplicas(List<String> ids, String peers) throws Exception {
        await("the change of the replicas")
                .atMost(ProgramRun.TIMEOUT)
                .pollInSameThread()
                .until(() -> {
                    long term = fetchLeaderTerm(ids);
                    try {
                        cluster.runAdminCommand(ids.get(0), "replicas", "set", peers);
                        return true;
                    } catch (AssertionError failure) {
                        if (failure.getMessage().contains("outcome_unknown") && fetchLeaderTerm(ids) > term) {
                            return false;
                        }
                        throw failure;
                    }
                });
    }

    private long fetchLeaderTerm(List<String> ids) {
        return waitForResource(cluster.waitForLeader(ids), "/v1/status", CoordinatorStatus.class)
                .term();
    }

    private static NodeSpec createReplacement(NodeSpec old, String peers, Path tlsRoot) {
        Path dataDirectory = old.dataDirectory().resolveSibling("c9");
        var command = new ArrayList<>(old.command());
        Map.of("--id", "c9", "--data-dir", dataDirectory, "--tls-dir", tlsRoot.resolve("c9"), "--peers", peers)
                .forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
        return new NodeSpec("c9", old.url(), dataDirectory, old.logFile().resolveSibling("c9.log"), command);
    }
}
