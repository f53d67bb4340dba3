package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.WorkloadKind;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** SIGKILL and SIGSTOP during a flash crowd, in which the ranking changes in every tick. */
class CrashIT extends FaultTestBase {
    CrashIT() {
        super(WorkloadKind.FLASH_CROWD, 100, /* usesProxies= */ false);
    }

    @Test
    @Tag("system")
    void killedSiteIsStaleAndLosesNoEvent() throws Exception {
        cluster.killNodes(List.of("s2"));

        TopK answer = load.waitForSite("is stale", "s2", TopK.Site::stale);
        assertThat(answer.status()).isNotEqualTo(TopK.Status.LIVE);
        load.checkReachableRanking("c1", "s2");

        cluster.restartNodes(List.of("s2"));
    }

    @Test
    @Tag("system")
    void pausedSiteIsStaleAndCatchesUp() throws Exception {
        cluster.pauseNode("s3");

        load.waitForSite("is stale", "s3", TopK.Site::stale);
        load.checkReachableRanking("c2", "s3");

        cluster.resumeNode("s3");
    }

    @Test
    @Tag("system")
    void killedLeaderIsReplaced() throws Exception {
        for (int round = 0; round < 2; round++) {
            killAndRestartLeader();
        }
    }

    /** The pollers' requests wait in the paused leader's sockets, and are the first that it handles on resuming. */
    @Test
    @Tag("system")
    void pausedLeaderServesNoOldAnswer() throws Exception {
        for (int round = 0; round < 2; round++) {
            String leader = cluster.waitForLeader();
            cluster.pauseNode(leader);
            measureWait("failover", load::waitUntilLive);
            long newVersion = load.waitUntilLive().version();

            cluster.resumeNode(leader);
            assertThat(waitUntilServing(leader).version()).isGreaterThanOrEqualTo(newVersion);
        }
    }

    @Test
    void killingEveryNodeLosesNoEvent() throws Exception {
        cluster.killNodes(cluster.getNodeIdsExcept());

        cluster.restartNodes(cluster.getNodeIdsExcept());
    }
}
