package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.WorkloadKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
@Tag("system")
class PartitionIT extends FaultTestBase {
    PartitionIT() {
        super(WorkloadKind.DRIFTING, 100, /* usesProxies= */ true);
    }

    /** Only s1 and s2: an earlier test may have left s3 on a relay, or s4 waiting for its next offer of datagrams. */
    @BeforeEach
    void selectPath() {
        waitForPath("udp", List.of("s1", "s2"));
    }

    /** The old leader keeps its site links, so the sites have two coordinators that believe that they lead. */
    @Test
    void leaderCutOffFromItsPeersRefusesReads() {
        String leader = cluster.waitForLeader();
        cluster.getNetwork().partitionNodes(List.of(leader), cluster.getCoordinatorIdsExcept(leader));

        measureWait("failover", load::waitUntilLive);
        checkReadsAreRefused(List.of(leader));

        cluster.getNetwork().healAll();
        waitUntilServing(leader);
    }

    @Test
    void leaderThatSendsButReceivesNothingIsReplaced() {
        String leader = cluster.waitForLeader();
        cluster.getNetwork().blockOneWay(cluster.getNodeIdsExcept(leader), List.of(leader));

        measureWait("failover", () -> load.waitForProgress(cluster.getSiteIds()));
        cluster.waitForLeader(cluster.getCoordinatorIdsExcept(leader));

        cluster.getNetwork().healAll();
        waitUntilServing(leader);
    }

    @Test
    void siteWhoseReportsAreLostIsStale() {
        cluster.getNetwork().blockOneWay(List.of("s1"), cluster.getCoordinatorIds());

        load.waitForSite("is stale", "s1", TopK.Site::stale);
        load.checkReachableRanking("c1", "s1");

        cluster.getNetwork().healAll();
    }

    /** Its reports still arrive, but it gets no plan and answers no resolution round. */
    @Test
    void siteThatReceivesNothingHidesNoRankChange() {
        cluster.getNetwork().blockOneWay(cluster.getCoordinatorIds(), List.of("s2"));

        String leader = cluster.waitForLeader();
        cluster.getNetwork().partitionNodes(List.of(leader), cluster.getNodeIdsExcept(leader));
        load.waitForSite("is stale", "s2", TopK.Site::stale);
        load.checkReachableRanking(cluster.waitForLeader(cluster.getCoordinatorIdsExcept(leader)), "s2");

        cluster.getNetwork().healAll();
        waitUntilServing(leader);
    }

    @Test
    void siteThatReachesOnlyFollowersStaysLive() {
        String leader = cluster.waitForLeader();
        cluster.getNetwork().partitionNodes(List.of("s3"), List.of(leader));

        measureWait("relay", load::waitUntilLive);
        load.waitUntilLive();

        cluster.getNetwork().healAll();
    }

    /** The idle links to the followers are dropped too, and are the ones that the failover needs. */
    @Test
    void silentlyDroppedLinksAreReplaced() throws Exception {
        dropSiteConnections();
        cluster.getSiteIds().forEach(cluster.getNetwork()::changeDatagramAddresses);
        measureWait("reconnect", load::waitUntilLive);

        killAndRestartLeader();
    }

    /**
     * Reports still arrive from the same UDP address, so nothing shows the fault until TLS is needed: first for the keys
     * of a new ranking, which exceed a datagram, and then for the notice of a failover.
     */
    @Test
    void deadTcpBesideWorkingUdpIsReplaced() throws Exception {
        dropSiteConnections();
        measureWait("reports", load::waitUntilLive);
        cluster.runAdminCommand(cluster.waitForLeader(), "rankings", "create", "new");
        measureWait("new ranking", () -> load.waitUntilLive("new"));
        cluster.runAdminCommand(cluster.waitForLeader(), "rankings", "delete", "new");

        load.waitUntilLive();
        selectPath();
        dropSiteConnections();
        killAndRestartLeader();
    }

    private void dropSiteConnections() {
        for (String siteId : cluster.getSiteIds()) {
            assertThat(cluster.getNetwork().dropConnections(siteId)).isPositive();
        }
    }

    /** The history check fails if a report counts as fresh because it has just arrived. */
    @Test
    void siteWhoseReportsArriveLateIsStale() throws Exception {
        cluster.getNetwork().delayTraffic("s4", cluster.getCoordinatorIds(), Duration.ofMillis(2500));

        load.waitForSite("is stale", "s4", TopK.Site::stale);
        long staleWatermark = CheckedLoad.getSite(load.getLatestAnswer(), "s4").watermark();
        load.waitForSite("advances", "s4", site -> site.watermark() > staleWatermark);

        cluster.getNetwork().healAll();
    }
}
