package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.RankingChange;
import io.edgetopk.client.api.SiteCondition;
import io.edgetopk.client.api.TopK;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The current view over HTTP, on three replicas. */
@Timeout(180)
class CurrentViewApiTest {
    private static final String CURRENT = "/v1/rankings/default/current";

    @TempDir
    private Path directory;

    @Test
    void advancesOnEveryReplicaAndAcrossAFailoverWhileALostSiteBlocksTheRanking() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            Instant startTime = Instant.now().minusMillis(1);
            cluster.sendPost("c1", "/v1/admin/init", "");
            TestSite first = cluster.connectSite("s1");
            TestSite second = cluster.connectSite("s2");
            for (TestSite site : List.of(first, second)) {
                site.addEvents("/a", 100_000);
                site.addEvents("/b", 50_000);
                // More keys than a site names, so that it could have a few events of any other key.
                IntStream.range(0, 500).forEach(index -> site.addEvents("/rare" + index, 2));
            }
            TopK complete = cluster.awaitAnswer(
                    "c1", CURRENT, answer -> answer.total().longValue() == 302_000 && answer.scope() == TopK.Scope.ALL);
            assertThat(complete.createdAt()).isBetween(startTime, complete.asOf());
            TopK summary = cluster.awaitAnswer(
                    "c1", CURRENT + "?sites=SUMMARY", answer -> answer.status() == TopK.Status.LIVE);
            assertThat(summary.sites()).isEmpty();
            assertThat(summary.siteCount()).isEqualTo(2);
            assertThat(summary.sumSites()).isEqualTo(complete.sumSites());
            assertThat(cluster.sendGet("c1", CURRENT + "?sites=none").body())
                    .contains("sites='none' must be all or summary");
            String leader = cluster.awaitLeader("c1");
            String follower = leader.equals("c1") ? "c2" : "c1";
            Iterator<String> changes = TestCoordinators.HTTP
                    .send(
                            cluster.createRequest(
                                            follower, CURRENT + "/stream?changes=true", TestCoordinators.READ_TOKEN)
                                    .build(),
                            BodyHandlers.ofLines())
                    .body()
                    .filter(line -> line.startsWith("data: "))
                    .iterator();
            assertThat(changes.next()).contains("\"initial\":true", "\"scope\":\"all\"");

            second.close();
            assertThat(changes.next())
                    .as("an event without a new key")
                    .contains("\"entered\":[]", "\"status\":\"degraded\"");
            first.addEvents("/new", 900_000);
            first.addEvents("/tie-b", 300_000);
            first.addEvents("/tie-a", 300_001);
            RankingChange change;
            do {
                change = Json.MAPPER.readValue(changes.next().substring("data: ".length()), RankingChange.class);
            } while (change.entered().stream().noneMatch(entry -> entry.key().equals("/tie-a")));
            assertThat(change.scope()).isEqualTo(TopK.Scope.REACHABLE);
            cluster.awaitAnswer(follower, "/v1/rankings/default", answer -> answer.status() == TopK.Status.BLOCKED);
            TopK partial = cluster.awaitAnswer(
                    follower, "/v1/topk/reachable?sites=summary", answer -> answer.status() == TopK.Status.LIVE);
            assertThat(partial.sumSites().counts()).isEqualTo(Map.of("excluded", 1));
            assertThat(partial.sites())
                    .singleElement()
                    .matches(site ->
                            site.id().equals("s2") && site.stale() && !site.reachable() && site.watermark() == 0);
            assertThat(cluster.awaitAnswer(follower, "/v1/topk?sites=summary", answer -> true)
                            .listSiteIds(SiteCondition.UNREACHABLE))
                    .containsExactly("s2");
            assertThat(cluster.sendGet(follower, "/v1/rankings/default").body())
                    .contains("\"total\":302000", "created_at")
                    .doesNotContain("scope");
            assertThat(cluster.sendGet(follower, "/metrics/rankings?ranking=default,deleted")
                            .body())
                    .contains(
                            "edgetopk_key_rank{key=\"/new\",ranking=\"default\"} 1.0",
                            "edgetopk_key_share{key=\"/new\",ranking=\"default\"} 0.5",
                            "edgetopk_ranking_total_weight{ranking=\"default\"} 1651001.0",
                            "edgetopk_ranking_scope{ranking=\"default\",scope=\"reachable\"} 1.0",
                            "edgetopk_ranking_site_excluded{ranking=\"default\",site=\"s2\"} 1.0",
                            "edgetopk_ranking_exists{ranking=\"deleted\"} 0.0");
            assertThat(cluster.sendGet(follower, "/metrics/rankings?ranking=deleted")
                            .statusCode())
                    .isEqualTo(404);
            assertThat(cluster.sendGet(follower, "/metrics").body())
                    .contains("edgetopk_ranking_advancing{ranking=\"default\"} 1.0");
            cluster.awaitAnswer(
                    follower,
                    CURRENT + "?rates=true",
                    answer -> answer.eventRate() != null
                            && answer.ranking().get(0).rate() != null);

            TopK last = cluster.awaitAnswer(leader, CURRENT, answer -> true);
            TopK read = cluster.awaitAnswer(follower, CURRENT, answer -> true);
            assertThat(read).matches(answer -> answer.equals(last) || answer.version() > last.version());
            cluster.stopServer(leader);
            first.addEvents("/new", 4);
            TopK next = cluster.awaitAnswer(
                    follower, CURRENT, answer -> answer.total().longValue() == 1_651_005);
            assertThat(next.version()).isGreaterThan(last.version());
            assertThat(next.createdAt()).isEqualTo(complete.createdAt());
        }
    }

    @Test
    void replicaThatLoadsASnapshotGivesAVersionTheSameRates() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            TestSite site = cluster.connectSite("s1");
            String path = CURRENT + "?rates=true";
            site.addEvents("/a", 1000);
            cluster.awaitAnswer(
                    "c3",
                    path,
                    answer -> answer.eventRate() != null && answer.total().longValue() == 1000);
            cluster.awaitAnswer("c3", path, answer -> {
                site.addEvents("/a", 500);
                return answer.eventRate().min() > 0;
            });
            long sampledIndex = cluster.getStatus("c3").appliedIndex();
            // Each replica takes a snapshot after a deletion, and deletes its log.
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/other", "{}");
            cluster.sendCommand("c1", "DELETE", "/v1/admin/rankings/other", "");
            await().atMost(TestCoordinators.TIMEOUT).ignoreExceptions().until(() -> {
                site.addEvents("/a", 7);
                try (var files = Files.walk(directory.resolve("c3/raft"))) {
                    return files.anyMatch(file -> file.toString().matches(".*/snapshot\\.\\d+_\\d+")
                            && Long.parseLong(file.toString().replaceAll(".*_", "")) > sampledIndex);
                }
            });
            cluster.stopServer("c3");
            cluster.startServer("c3");

            List<TopK> answers = await().atMost(TestCoordinators.TIMEOUT)
                    .until(
                            () -> List.of(
                                    cluster.awaitAnswer("c1", path, answer -> answer.eventRate() != null),
                                    cluster.awaitAnswer("c3", path, answer -> true)),
                            pair -> pair.get(0).version() == pair.get(1).version());

            assertThat(answers.get(1)).isEqualTo(answers.get(0));
        }
    }

    @Test
    void refusesInvalidSiteLabels() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            for (String sites : List.of(
                    "\"asia\"",
                    "{\"region\":1}",
                    "{\"region\":null}",
                    "{\"region\":\"\"}",
                    "{\"Region\":\"asia\"}",
                    "{\"a=b\":\"c\"}")) {
                var response = cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/asia", "{\"sites\":" + sites + "}");
                assertThat(response.statusCode()).as(sites).isEqualTo(400);
                assertThat(response.body()).contains("\"message\":\"sites");
            }
        }
    }
}
