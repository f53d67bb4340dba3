package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.BrowserTab.ENTER;
import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.terminal.RankingCsv;
import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The dashboard in a browser, on scripted responses. */
class DashboardViewIT extends BrowserTestBase {
    private static final String DEFAULT = "/v1/rankings/default";
    private static final String HOSTILE_KEY = "=<img src=x onerror=alert(1)>,\"\033\u200b";
    private static final Instant START = Instant.parse("2100-01-01T12:00:00Z"); // A future time adds no age to a lag.

    private ScriptedCoordinator coordinator;

    @BeforeEach
    void startCoordinator() throws IOException {
        coordinator = new ScriptedCoordinator();
    }

    @AfterEach
    void stopCoordinator() {
        coordinator.close();
    }

    @Test
    void showsHostileKeysAsTextAndExportsTheCsvOfTopWithAByteOrderMark() throws IOException {
        TopK answer = createAnswer(7, HOSTILE_KEY, "/plain");
        openPage(answer);
        tab.waitForTexts(KEYS, "=<img src=x onerror=alert(1)>,\"\\x1B\\u{200B}", "/plain");
        tab.clickElement("#ranking .export");
        assertThat(browser.waitForDownload("topk-7.csv"))
                .isEqualTo("\uFEFF" + RankingCsv.HEADER + "\n"
                        + String.join("\n", RankingCsv.formatRows("default", TopK.Scope.ALL, answer)) + "\n");
    }

    @Test
    void findsAKeyWithAJoinerDespiteLetterCaseAndStraySpaces() {
        openPage(createAnswer(7, "/other", "/team/\u2764\u200d\u2620"));
        tab.waitForTexts("#ranking td.rank", "1", "2");
        tab.pressKeys("#key-search", " TEAM/\u2764\u200d\u2620 ");
        tab.waitForTexts("#ranking td.rank", "2");
    }

    @Test
    void neverShowsAnOlderVersion() {
        openPage(createAnswer(7, "/a", "/b"));
        tab.waitForTexts(KEYS, "/a", "/b");
        coordinator.setResponse(DEFAULT, createAnswer(6, "/older"));
        long streamCountBefore = countStreams();
        awaitCondition().until(() -> countStreams() > streamCountBefore + 2);
        assertThat(tab.getTexts(KEYS)).containsExactly("/a", "/b");

        coordinator.setResponse(DEFAULT, createAnswer(8, "/b", "/c"));
        tab.waitForTexts("#ranking td.move", "▲ 1", "new");
        assertThat(tab.getTexts("#ranking td.rate")).containsExactly("81.2 ±4.06/s", "–");
        assertThat(tab.getTexts("#change-rows td:nth-child(2)")).containsExactly("in at 2", "out from 1");
    }

    @Test
    void showsMovementFromTheHistoryAsSoonAsItOpens() {
        coordinator.setResponse(DEFAULT + "/history", createAnswer(2, "/a", "/b"));
        openPage(createAnswer(7, "/c", "/a"));
        tab.waitForTexts("#ranking td.move", "new", "▼ 1");
    }

    @Test
    void listsEveryEntryAndExitOfACrowd() {
        openPage(
                createAnswer(7, IntStream.range(0, 12).mapToObj(i -> "/old" + i).toArray(String[]::new)));
        tab.waitForTexts(KEYS, texts -> texts.hasSize(12));
        coordinator.setResponse(
                DEFAULT,
                createAnswer(8, IntStream.range(0, 12).mapToObj(i -> "/new" + i).toArray(String[]::new)));
        tab.waitForTexts("#change-summary", "12 in, 12 out since this view was opened");
        assertThat(tab.getTexts("#change-rows .key")).hasSize(24);
    }

    @Test
    void showsNoRateButThePrefixAndTheReachableRankingWhileBlocked() {
        openPage(createAnswer(7, "/a", "/b"));
        tab.waitForTexts(KEYS, "/a", "/b");
        coordinator.setResponse(DEFAULT, createAnswer(8, "/a", "/b"));
        tab.waitForTexts("#total-rate", "0");
        coordinator.setResponse(DEFAULT + "/prefix", createAnswer(9, "/new"));
        TopK reachable = createAnswer(9, "/new", "/b");
        coordinator.setResponse(
                DEFAULT + "/reachable",
                new TopK(
                        9,
                        2,
                        TopK.Status.LIVE,
                        START,
                        List.of(),
                        null,
                        reachable.ranking(),
                        reachable.sites(),
                        List.of("s1")));
        coordinator.setResponse(DEFAULT, createBlockedAnswer(START.plusSeconds(8), 2));
        tab.waitForTexts(".ranking h2", "Proved now: top 1", "Reachable sites only", "Top 2");
        assertThat(tab.getTexts("#prefix td.key, #reachable td.key")).containsExactly("/new", "/new", "/b");
        assertThat(tab.getTexts("#total-rate, #total-saving, #ranking td.rate")).containsExactly("–", "–", "–");
    }

    @Test
    void pointsAtTheOneOf4000SitesThatBlocksTheRanking() {
        openPage(createBlockedAnswer(START, 4000));
        tab.waitForTexts("#site-legend li", "1 unreachable", "3,999 reporting");
        assertThat(tab.getTexts("#site-grid div")).hasSize(4000);
        assertThat(tab.getTexts("#site-rows tr:first-child td")).containsExactly("s1", "unreachable", "90 s", "10");
        assertThat(tab.getTexts("#banner-text")).singleElement().asString().contains("do not report: s1.");
    }

    @Test
    void warnsOfAForkAndOfAWrongClock() {
        var site = new TopK.Site("s1", 1, 10, false, true, TopK.SiteState.ACTIVE, 50, 1, START, null, true, 9000L);
        var answer = new TopK(7, 1, TopK.Status.LIVE, START, List.of(), null, List.of(), List.of(site), List.of());
        openPage(answer);
        tab.waitForTexts(
                "#banner-text",
                "Events that a second process of s1 acknowledged are not counted. A wrong clock shifts the windows of s1.");
        assertThat(RankingText.formatWarnings(answer)).hasSize(2).allMatch(warning -> warning.endsWith("(s1)."));
    }

    @Test
    void raisesTheLagOfAStaleSiteToTheAgeOfTheProof() {
        openPage(createBlockedAnswer(Instant.now().minus(Duration.ofHours(5)), 2));
        tab.waitForTexts("#site-rows td:nth-child(3)", "5 h", "5 h");
    }

    @Test
    void showsEveryDigitOfACountBeyondTheRangeOfADouble() {
        long count = (1L << 60) + 1;
        TopK small = createAnswer(7, "/a");
        openPage(new TopK(
                7,
                1,
                TopK.Status.LIVE,
                START,
                List.of(),
                null,
                List.of(new TopK.Entry(1, "/a", count, count)),
                small.sites(),
                List.of()));
        tab.waitForTexts("#ranking td.count", "1,152,921,504,606,846,977");
        assertThat(tab.evaluateOnElement("#ranking td.count", "scrollWidth"))
                .isEqualTo(tab.evaluateOnElement("#ranking td.count", "clientWidth"));
    }

    @Test
    void choosesARankingAndATimeAndKeepsThemInTheUrl() {
        var definition =
                new RankingSpec(List.of("path"), "", List.of("status>=500"), "bytes", "5m", "10s", null, 2, false);
        coordinator.setResponse(
                "/v1/rankings",
                new RankingList(List.of(
                        new RankingList.Ranking("default", definition, null, null, null, 0, 0, 0, null, null),
                        new RankingList.Ranking("errors", definition, null, null, null, 9, 4, 0, null, null))));
        coordinator.setResponse("/v1/rankings/errors", createAnswer(3, "/failing"));
        coordinator.setResponse("/v1/rankings/errors/history", createAnswer(2, "/failed-earlier"));
        openPage(createAnswer(7, "/a"));
        tab.waitForSubstrings("#definition", "bytes");
        tab.pressKeys("#ranking-select", "e");
        tab.waitForTexts(KEYS, "/failing");
        tab.waitForTexts(
                "#definition",
                "Sum of bytes by path in the last 5m, where status>=500. 4 records lacked a valid field.");
        assertThat(tab.getTexts("#ranking td.rate")).isEmpty();
        tab.clickElement("#time-earlier");
        tab.waitForTexts("#status, " + KEYS, "history", "/failed-earlier");
        tab.reloadPage();
        tab.waitForTexts("#status, " + KEYS, "history", "/failed-earlier");
        tab.clickElement("#time-live");
        tab.waitForTexts("#status, " + KEYS, "live", "/failing");
    }

    @Test
    void opensAKeyByKeyboardOnAPhoneAndShowsWhereAndSinceWhen() {
        String key = "/" + "long&path ".repeat(20);
        coordinator.setResponse(
                DEFAULT + "/count",
                new KeyTotal(
                        key,
                        100,
                        100,
                        List.of(
                                new KeyTotal.SiteCount("s1", 10, 10, 10, Map.of("region", "us"), 10L, false),
                                new KeyTotal.SiteCount("s2", 60, 60, 60, Map.of("region", "eu"), 60L, false),
                                new KeyTotal.SiteCount("s3", 30, 30, 30, Map.of("region", "eu"), 30L, false)),
                        null,
                        100L));
        coordinator.setResponse(
                DEFAULT + "/history?key",
                new KeyHistory(
                        key,
                        List.of(
                                new KeyHistory.Point(START, null, null, null),
                                new KeyHistory.Point(START.plusSeconds(60), 7, 40L, 40L),
                                new KeyHistory.Point(START.plusSeconds(120), 1, 90L, 95L))));
        tab.setViewportWidth(390);
        openPage(createAnswer(7, key));
        tab.waitForTexts("#ranking td:is(.move, .count, .margin, .rate)", "", "560", "", "–");
        assertThat(tab.evaluateOnElement("html", "scrollWidth").asInt()).isLessThanOrEqualTo(390);
        tab.pressKeys(KEYS + " a", ENTER);
        tab.waitForTexts("#key-groups-rows td", "region=eu", "90", "90.0%", "region=us", "10", "10.0%");
        tab.waitForTexts("#key-history-rows td:nth-child(2)", "1", "7", "not ranked");
        assertThat(tab.getTexts("#key-text")).containsExactly(key);
        assertThat(tab.getTexts("#key-history-summary"))
                .singleElement()
                .asString()
                .startsWith("Entered the ranking between");
        assertThat(coordinator.getRequests()).contains(DEFAULT + "/count?key=%2F" + "long%26path+".repeat(20));
    }

    @Test
    void linksNoReplicaBehindAProxy() {
        var replica = Map.of("id", "c1", "address", "localhost:1", "role", "leader", "http_port", 1);
        coordinator.setResponse("/v1/status", Map.of("id", "c1", "replicas", List.of(replica)));
        openPage(createAnswer(7, "/a"));
        tab.waitForTexts("#replicas li", "c1 leader");
        assertThat(tab.getTexts("#replicas a")).isEmpty();
    }

    private void openPage(TopK answer) {
        coordinator.setResponse(DEFAULT, answer);
        tab.openPage(coordinator.getUrl());
    }

    private long countStreams() {
        return coordinator.getRequests().stream()
                .filter(request -> request.endsWith("/stream"))
                .count();
    }

    /** Each version is one second and 80 counts after the previous one. */
    private static TopK createAnswer(long version, String... keys) {
        return new TopK(
                version,
                2,
                TopK.Status.LIVE,
                START.plusSeconds(version),
                List.of(),
                null,
                IntStream.range(0, keys.length)
                        .mapToObj(i -> new TopK.Entry(i + 1, keys[i], 80 * version - i, 80 * version - i))
                        .toList(),
                List.of(new TopK.Site("s0", 1, 10, false, true, TopK.SiteState.ACTIVE, 50)),
                List.of());
    }

    /** Site s1 is unreachable, and so every site is stale. */
    private static TopK createBlockedAnswer(Instant asOf, int siteCount) {
        return new TopK(
                100,
                2,
                TopK.Status.BLOCKED,
                asOf,
                List.of("s1"),
                TopK.BlockedReason.UNREACHABLE_SITES,
                createAnswer(8, "/a").ranking(),
                IntStream.range(0, siteCount)
                        .mapToObj(i -> new TopK.Site(
                                "s" + i, 1, 10, true, i != 1, TopK.SiteState.ACTIVE, i == 1 ? 90_000 : 2001))
                        .toList(),
                List.of());
    }
}
