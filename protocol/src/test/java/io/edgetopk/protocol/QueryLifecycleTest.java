package io.edgetopk.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.coordinator.query.QueryStatus;
import io.edgetopk.protocol.coordinator.query.QueryView;
import io.edgetopk.protocol.coordinator.state.QueryRegistry;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The states of a query whose only site is down, and rankings with a time to live. The simulator checks the results of queries. */
class QueryLifecycleTest {
    private static final RankingDefinition QUERY = RankingDefinition.createDefault(3, true)
            .withWindow(new Window.Past(1000, 2000, List.of(new KeyMatch(List.of("host", "path"), "", Key.of("h/a")))));

    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(2, false, 1000));

    @Test
    void runningQueriesAreLimitedAndARepeatedStartChangesNothing() {
        loseSite();
        for (int index = 0; index < RankingCatalog.MAX_QUERIES; index++) {
            assertThat(commit(QueryCommand.ofStart("q" + index, QUERY))).isEmpty();
        }

        assertThat(commit(QueryCommand.ofStart("q0", QUERY))).isEmpty();
        assertThat(commit(QueryCommand.ofStart("extra", QUERY))).contains(QueryRegistry.LIMIT_REFUSAL);
        assertThat(commit(QueryCommand.ofCancel("q3"))).isEmpty();
        assertThat(commit(QueryCommand.ofStart("extra", QUERY))).isEmpty();
        assertThat(getQueries().findStatus("q3")).isEmpty();
        assertThat(cluster.coordinator.getRankings()).containsOnlyKeys("default");
    }

    @Test
    void queryWithoutAnySiteFailsAndItsResultOutlastsAFailoverForTenMinutes() {
        loseSite();
        commit(QueryCommand.ofStart("q", QUERY));
        runWithMaintenance(5000);
        assertThat(getQueries().findStatus("q")).contains(new QueryStatus(QUERY, 0, null));

        runWithMaintenance(10_000);
        cluster.failOver();
        runWithMaintenance(500_000);

        QueryResult result =
                requireNonNull(getQueries().findStatus("q").orElseThrow().result());
        assertThat(result.blockedReason()).isEqualTo(Answer.BlockedReason.UNREACHABLE_SITES);
        assertThat(result.excludedSites()).containsExactly(cluster.sites.get(0).id);
        assertThat(cluster.coordinator.getCatalog().listQueries()).isEmpty();
        cluster.runFor(120_000);
        cluster.commit(Commands.createBarrier());
        assertThat(getQueries().findStatus("q")).isEmpty();
    }

    /** A replica serves the view at the leader's applied index, although it may have applied more. */
    @Test
    void viewOfAnEntryIsUnaffectedByLaterEntries() {
        loseSite();
        commit(QueryCommand.ofStart("q", QUERY));
        QueryView whileRunning = getQueries().captureView();
        runWithMaintenance(15_000);
        QueryView afterEnd = getQueries().captureView();
        commit(QueryCommand.ofCancel("q"));

        assertThat(whileRunning.findStatus("q")).contains(new QueryStatus(QUERY, 0, null));
        assertThat(afterEnd.findStatus("q").orElseThrow().result()).isNotNull();
        assertThat(getQueries().captureView().findStatus("q")).isEmpty();
    }

    @Test
    void changeKeepsTheRetentionsIdAndAPurgeEndsItWithEveryQuery() {
        loseSite();
        commit(QueryCommand.ofRetain("c1", List.of("key"), new Window.Retention(60_000, 1 << 20)));
        int firstId = getRetentionId();
        commit(QueryCommand.ofRetain("c2", List.of("key", "client"), new Window.Retention(120_000, 1 << 20)));
        assertThat(getRetentionId()).isEqualTo(firstId);
        commit(QueryCommand.ofStart("q", QUERY));

        commit(QueryCommand.ofPurge("c3"));

        assertThat(cluster.coordinator.getCatalog().findRetention()).isEmpty();
        assertThat(getQueries().findStatus("q")).isEmpty();
        assertThat(getQueries().getPurgeCount()).isEqualTo(1);
        commit(QueryCommand.ofRetain("c4", List.of("key"), new Window.Retention(60_000, 1 << 20)));
        assertThat(getRetentionId()).isNotEqualTo(firstId);
    }

    @Test
    void timeToLiveCountsFromTheCreationAndCanBeChangedOrEnded() {
        Stream.of("expiring", "extended", "kept").forEach(name -> putRanking(name, Map.of("ttl", "30s")));
        runWithMaintenance(20_000);
        putRanking("expiring", Map.of("k", 5));
        putRanking("extended", Map.of("ttl", "1m"));
        putRanking("kept", Map.of("ttl", "none"));
        assertThat(putRanking("kept", Map.of("ttl", "10s"))).get().asString().contains("would delete it at once");
        runWithMaintenance(8000);
        assertThat(cluster.coordinator.getRankings()).containsKey("expiring");

        runWithMaintenance(6000);
        assertThat(cluster.coordinator.getRankings()).containsOnlyKeys("default", "extended", "kept");
        runWithMaintenance(30_000);
        assertThat(cluster.coordinator.getRankings()).containsOnlyKeys("default", "kept");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "8000, false", "0, true", "2000, true"})
    void rankingThatIsCreatedUnderASlowLeadersClockHasTheClustersTime(long delayMs, boolean hasNewLeader) {
        runWithMaintenance(8000);
        cluster.leaderEpochOffsetMs = -7_200_000;
        if (hasNewLeader) {
            cluster.failOver();
        }
        cluster.runFor(delayMs);
        long expectedMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();
        putRanking("incident", Map.of("ttl", "1h"));
        runWithMaintenance(15_000);

        assertThat(cluster.coordinator.getRankings()).containsKey("incident");
        assertThat(cluster.coordinator.getRankings().get("incident").createdAtMs())
                .isBetween(expectedMs - 2000, expectedMs + 2000);
    }

    @Test
    void offsetsFromASlowFormerLeaderDoNotDateACreation() {
        runWithMaintenance(8000);
        cluster.leaderEpochOffsetMs = -7_200_000;
        runWithMaintenance(8000);
        cluster.leaderEpochOffsetMs = 0;
        cluster.failOver();
        cluster.commit(Commands.createBarrier());

        putRanking("incident", Map.of());

        assertThat(cluster.coordinator.getRankings().get("incident").createdAtMs())
                .isEqualTo(TestCluster.START_EPOCH_MS + cluster.getNowMs());
    }

    @Test
    void stepOfTheLeadersClockDeletesNoRanking() {
        putRanking("incident", Map.of("ttl", "1h"));
        runWithMaintenance(10_000);

        cluster.leaderEpochOffsetMs = 2 * 3_600_000;
        runWithMaintenance(30_000);
        commit(QueryCommand.REMOVE_ENDED);

        assertThat(cluster.coordinator.getRankings()).containsKey("incident");
    }

    private void loseSite() {
        cluster.runFor(3000);
        cluster.disconnect(cluster.sites.get(0));
        cluster.runFor(5000);
    }

    private void runWithMaintenance(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1000) {
            cluster.runFor(1000);
            long epochMs = TestCluster.START_EPOCH_MS + cluster.getNowMs() + cluster.leaderEpochOffsetMs;
            if (getQueries().isRemovalDue(cluster.getNowMs(), epochMs)) {
                commit(QueryCommand.REMOVE_ENDED);
            }
        }
    }

    private Optional<String> putRanking(String name, Map<String, ?> fields) {
        return cluster.commit(
                Commands.putRanking(name, RankingDefinition.fromFields(fields), OmittedSettings.fromFields(fields)));
    }

    private Optional<String> commit(QueryCommand command) {
        return cluster.commit(Commands.updateQueries(command));
    }

    private int getRetentionId() {
        return cluster.coordinator.getCatalog().findRetention().orElseThrow().id();
    }

    private QueryRegistry getQueries() {
        return cluster.coordinator.getQueries();
    }
}
