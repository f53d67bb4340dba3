package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.RankingStatistics;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The upgrade with windows, filters and weights that the previous release created. Every version is recounted. */
@Tag("system")
class RankingsUpgradeIT extends UpgradeTestBase {
    @Override
    WorkloadSettings customizeWorkload(WorkloadSettings settings) {
        return settings.withRecords(/* newSingleUseShare= */ 0.1);
    }

    @Override
    void createRankingForOldSites() throws Exception {
        createRanking("for-old-sites", "--window=10s", "--k=10");
    }

    @Test
    void everyMixedStateGivesExactLiveAnswers() throws Exception {
        createRanking("recent", "--window=10s", "--step=1s");
        createRanking("bytes", "--weight=bytes", "--window=12s", "--step=2s", "--k=20");
        createRanking("all-bytes", "--weight=bytes", "--k=20");
        createRanking("errors", "--key=path", "--where=status>=500", "--window=10s", "--k=5");
        createRanking("clients", "--key=client", "--k=20", "--exact-counts");
        createRanking("today", "--window=day", "--time-zone=Europe/Berlin", "--k=20");
        prepareCluster();
        // A crash leaves entries that are not committed. The empty replica gets the old log, or an old snapshot, from a
        // peer.
        String leaderId = cluster.waitForLeader();
        cluster.killNodes(cluster.getCoordinatorIds());
        cluster.removeData(leaderId);
        startUpgradedCoordinators(cluster.getSiteIds());
        upgradeNodes("s2");
        checkFirstUpgradedSiteIsServed();
        upgradeNodes("s3");
        upgradeNodes("s1", "s1.m1", "s1.m2");
        checkUpgradedCluster();
        checkExactCountsKeepTheEvents();

        restartLoad(
                () -> assertThat(load.getReport().rankings())
                        .allMatch(ranking -> ranking.checkedVersionCount() > 0 && ranking.skippedVersionCount() == 0)
                        .extracting(RankingStatistics::name)
                        .containsAll(rankingNames),
                getFedSiteIds());
    }

    private void checkExactCountsKeepTheEvents() throws Exception {
        List<Long> firstPositions = listFirstPositions(load.waitUntilLive("all-bytes"));
        cluster.runAdminCommand(
                cluster.waitForLeader(),
                "rankings",
                "create",
                "all-bytes",
                "--weight=bytes",
                "--k=20",
                "--exact-counts");
        TopK exact = load.waitForRanking(
                "all-bytes",
                "has exact counts and a total",
                answer -> answer.total() != null
                        && answer.ranking().stream().allMatch(entry -> entry.countMin() == entry.countMax()));
        assertThat(listFirstPositions(exact)).isEqualTo(firstPositions);
    }

    private static List<Long> listFirstPositions(TopK answer) {
        return answer.sites().stream().map(TopK.Site::first).toList();
    }
}
