package io.edgetopk.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code top} and {@code count} on scripted responses, in which site s2 blocks the ranking {@code hot}. */
class TopCommandIT {
    private static final String PATH = "/v1/rankings/hot";

    @TempDir
    private Path directory;

    private ScriptedCoordinator coordinator;

    @BeforeEach
    void startCoordinator() throws IOException {
        coordinator = new ScriptedCoordinator();
        Map<String, ?> definition = Map.of("key", List.of("referrer"), "weight", "bytes");
        coordinator.setResponse(
                "/v1/rankings",
                Map.of("rankings", List.of(Map.of("name", "hot", "definition", definition, "skipped", 1500))));
        coordinator.setResponse(PATH, createAnswer(1, TopK.Status.BLOCKED, "/old", List.of()));
        coordinator.setResponse(PATH + "/current", createCurrent(1, TopK.Scope.REACHABLE, "/partial", List.of("s2")));
        coordinator.setResponse(PATH + "/prefix", createAnswer(1, TopK.Status.DEGRADED, "/proved", List.of()));
        coordinator.setResponse(PATH + "/reachable", createAnswer(1, TopK.Status.LIVE, "/partial", List.of("s2")));
        coordinator.setResponse(PATH + "/history", createAnswer(1, TopK.Status.LIVE, "/stored", List.of()));
    }

    @AfterEach
    void stopCoordinator() {
        coordinator.close();
    }

    @Test
    void showsTheCurrentViewAndWhatItCovers() throws Exception {
        assertThat(ProgramRun.runEdgetopk(directory, createArguments()))
                .containsSubsequence(
                        "LIVE, REACHABLE ONLY",
                        "total 20 bytes since 1970-01-01T00:01:00Z",
                        "excluded (s2)",
                        "25.00%  /partial")
                .doesNotContain("/old");
        assertThat(ProgramRun.runEdgetopk(directory, createArguments("--output=csv")))
                .isEqualTo("""
                        rank,key,count_min,count_max,version,ranking,period_start,period_end,scope,status,total,missing_sites,unit
                        1,/partial,5,5,1,hot,1970-01-01T00:01:00Z,1970-01-01T00:02:00Z,reachable,partial,20,s2,bytes
                        """);
    }

    @Test
    void emptyRankingSaysThatItSkippedItsRecords() throws Exception {
        coordinator.setResponse(
                PATH + "/current",
                createAnswer(1, TopK.Status.LIVE, "/a", List.of()).limitRanking(0));
        assertThat(ProgramRun.runEdgetopk(directory, createArguments()))
                .contains("skipped 1,500 records without a valid value for referrer or bytes.")
                .doesNotContain("No events");
    }

    @Test
    void followsTheCurrentViewAndExplainsAPrefix() throws Exception {
        try (ProgramRun top = ProgramRun.startEdgetopk(directory, createArguments("--watch"))) {
            top.waitForStdout("/partial");
            coordinator.setResponse(PATH + "/current", createCurrent(2, TopK.Scope.PREFIX, "/later", List.of()));
            top.waitForStdout("the proof needs unreachable sites (s2)");
            top.waitForStdout("/later");
        }
    }

    @Test
    void readsThePrefixOrAStoredAnswer() throws Exception {
        assertThat(ProgramRun.runEdgetopk(directory, createArguments("--prefix")))
                .contains("/proved")
                .doesNotContain("/old");
        assertThat(ProgramRun.runEdgetopk(directory, createArguments("--at=2027-01-08T11:00:00+01:00")))
                .contains("/stored");
        assertThat(coordinator.getRequests()).anyMatch(request -> request.contains("at=2027-01-08T10"));
    }

    @Test
    void countShowsWhenAKeyChangedRankAndNamesTheLabelsAfterATypo() throws Exception {
        coordinator.setResponse(
                PATH + "/history",
                new KeyHistory(
                        "/a",
                        List.of(
                                new KeyHistory.Point(Instant.EPOCH, null, null, null),
                                new KeyHistory.Point(
                                        Instant.ofEpochSecond(60), null, null, null, null, TopK.Status.DEGRADED, 1),
                                new KeyHistory.Point(Instant.ofEpochSecond(120), null, null, null),
                                new KeyHistory.Point(Instant.ofEpochSecond(180), 7, 40L, 40L),
                                new KeyHistory.Point(Instant.ofEpochSecond(240), 7, 60L, 60L),
                                new KeyHistory.Point(Instant.ofEpochSecond(300), 7, 90L, 90L))));
        coordinator.setResponse(
                PATH + "/count",
                new KeyTotal(
                        "/a",
                        1,
                        1,
                        List.of(new KeyTotal.SiteCount("s1", 1, 1, 1, Map.of("region", "eu"), 1L, false)),
                        List.of(),
                        BigInteger.ONE));
        String url = "--url=" + coordinator.getUrl();
        assertThat(ProgramRun.runEdgetopk(directory, "count", "/a", "--ranking=hot", url, "--since=6h"))
                .isEqualTo("""
                        TIME                  RANK  COUNT_MIN  SCOPE  STATUS    INCOMPLETE_SITES
                        1970-01-01T00:00:00Z  -     -          all    live      0
                        1970-01-01T00:01:00Z  -     -          all    degraded  1
                        1970-01-01T00:02:00Z  -     -          all    live      0
                        1970-01-01T00:03:00Z  7     40         all    live      0
                        1970-01-01T00:05:00Z  7     90         all    live      0
                        """);
        try (var count = ProgramRun.startEdgetopk(directory, "count", "/a", url, "--since=6h", "--by-site")) {
            assertThat(count.waitForError()).contains("--since excludes --by-site");
        }
        try (var count =
                ProgramRun.startEdgetopk(directory, "count", "/a", "--ranking=hot", url, "--group-by=regoin")) {
            assertThat(count.waitForError()).contains("the labels are [region]");
        }
    }

    @Test
    void countWarnsOfASiteThatDidNotReply() throws Exception {
        var site = new KeyTotal.SiteCount("s2", 1, 4, 9, Map.of(), 9L, true);
        coordinator.setResponse(PATH + "/count", new KeyTotal("/a", 1, 4, List.of(site), null, BigInteger.valueOf(9L)));
        try (var count =
                ProgramRun.startEdgetopk(directory, "count", "/a", "--ranking=hot", "--url=" + coordinator.getUrl())) {
            assertThat(count.waitForSuccess()).isEqualTo("1..4\n");
            assertThat(count.readStderr()).contains("sites that did not reply (s2).");
        }
    }

    private Object[] createArguments(String... arguments) {
        return Stream.concat(Stream.of("top", "--ranking=hot", "--url=" + coordinator.getUrl()), Stream.of(arguments))
                .toArray();
    }

    /** The ranking was created after the start of its window, and after its site's first event. */
    private static TopK createCurrent(long version, TopK.Scope scope, String key, List<String> excludedSites) {
        var site =
                new TopK.Site("s1", 1, 20, false, true, TopK.SiteState.ACTIVE, 10, 2, Instant.EPOCH, null, null, null);
        return new TopK(
                version,
                1,
                TopK.Status.LIVE,
                Instant.ofEpochSecond(120),
                List.of(),
                null,
                List.of(new TopK.Entry(1, key, 5, 5)),
                List.of(site),
                excludedSites,
                scope,
                BigInteger.valueOf(20L),
                Instant.ofEpochSecond(60),
                null);
    }

    private static TopK createAnswer(long version, TopK.Status status, String key, List<String> excludedSites) {
        boolean isBlocked = status == TopK.Status.BLOCKED;
        return new TopK(
                version,
                1,
                status,
                Instant.EPOCH,
                isBlocked ? List.of("s2") : List.of(),
                isBlocked ? TopK.BlockedReason.UNREACHABLE_SITES : null,
                List.of(new TopK.Entry(1, key, 5, 5)),
                List.of(new TopK.Site("s1", 1, 5, isBlocked, true, TopK.SiteState.ACTIVE, 10)),
                excludedSites);
    }
}
