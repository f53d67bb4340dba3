package io.edgetopk.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgetopk.cli.terminal.RankingCsv;
import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.cli.terminal.Section;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.SiteSummarizer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the dashboard says about an answer. */
class DashboardViewIT extends ScriptedDashboardTestBase {
    private static final String HOSTILE_KEY = "=<img src=x onerror=alert(1)>,\"\033\u200b";

    @Test
    void showsHostileKeysAsTextAndExportsTheCsvOfTopWithAByteOrderMark() throws IOException {
        ObjectNode answer =
                excludeSite(createAnswer(7, HOSTILE_KEY, "/plain"), "s2").put("status", "degraded");
        setSites(answer, createSite("s0", 10).put("window_start", "2020-03-01T19:55:00.000Z"), createLostSite("s1", 5));
        openPage(answer);
        tab.waitForTexts(KEYS, "=<img src=x onerror=alert(1)>,\"\\x1B\\u{200B}", "/plain");
        exportCsv();
        String csv = browser.waitForDownload("topk-7.csv");
        assertThat(csv)
                .endsWith(",default,2020-03-01T19:55:00Z,2020-03-01T20:00:07Z,reachable,partial,70000,s2 s1,events\n");
        List<String> rows = RankingCsv.formatRows("default", "events", TopK.Scope.REACHABLE, convertToTopK(answer));
        assertThat(csv).isEqualTo("\uFEFF" + RankingCsv.HEADER + "\n" + String.join("\n", rows) + "\n");
    }

    @Test
    void showsTotalsSharesAndTheCoordinatorsRates() {
        ObjectNode answer = createAnswer(7, "/a", "/b").putPOJO("event_rate", Map.of("min", 900, "max", 1100));
        answer.withObject("/ranking/0").putPOJO("rate", Map.of("min", 64, "max", 74));
        openPage(answer);
        tab.waitForTexts("#ranking td:is(.share, .rate)", "10.00%", "69 ±5/s", "9.99%", "–");
        assertThat(tab.getTexts("#total-count, #total-share, #total-rate"))
                .containsExactly("70,000", "19.99%", "1k ±100");
        assertThat(tab.getTexts("#status, #banner-title")).containsExactly("live", "Exact over the ranking's 1 site");
    }

    @Test
    void neverShowsAnOlderVersion() {
        openPage(createAnswer(7, "/a", "/b"));
        tab.waitForTexts(KEYS, "/a", "/b");
        setCurrent(createAnswer(6, "/older"));
        waitForRequests("/stream", 3);
        assertThat(tab.getTexts(KEYS)).containsExactly("/a", "/b");
        setCurrent(createAnswer(8, "/b", "/c"));
        tab.waitForTexts(KEYS, "/b", "/c");
    }

    @Test
    void saysThatAStaleSiteCanChangeTheLeadingRanks() {
        ObjectNode prefix = createAnswer(7, "/a").put("scope", "prefix").put("status", "degraded");
        openPage(setSites(prefix, createSite("s0", 10), createLostSite("s1", 5)));
        tab.waitForTexts("#status, #ranking-title, " + KEYS, "partial", "Leading ranks", "/a");
        assertThat(tab.getTexts("#banner > *"))
                .containsExactly(
                        "Leading ranks only: 1 proved over each site's last report",
                        "Recent events of s1 may be missing, and could change any rank.");
    }

    @Test
    void keepsTheSitesFiguresCurrentWhileTheCompleteRankingIsBlocked() {
        setRankings(createSummary("default", Map.of()).put("blocked_reason", "unreachable_sites"));
        coordinator.setResponse(
                DEFAULT + "/prefix", setSites(createAnswer(7), createSite("s0", 10), createLostSite("s1", 5)));
        openPage(excludeSite(createAnswer(7, "/a"), "s1"));
        tab.waitForSubstrings(
                "#banner", "Reachable sites only: 1 of 2", "Every event of s1 is excluded", "do not report");
        tab.waitForTexts("#total-events, #total-sites", "15", "1 of 2");

        coordinator.setResponse(
                DEFAULT + "/prefix", setSites(createAnswer(8), createSite("s0", 700), createLostSite("s1", 5)));
        tab.waitForTexts("#site-rows tr:last-child td", "s0", "current", "50 ms", "700");
        assertThat(tab.getTexts("#status, #total-events")).containsExactly("partial", "705");

        setCurrent(excludeSite(setSites(createAnswer(9, "/a"), createSite("s0", 900)), "s1"));
        tab.waitForTexts("#total-events", "905");
    }

    @Test
    void estimatesForwardingFromAllEventsWhicheverRankingIsShown() {
        setRankings(
                createSummary("asia", Map.of("sites", Map.of("region", "asia"))), createSummary("default", Map.of()));
        coordinator.setResponse("/v1/status", Map.of("id", "c1", "replicas", List.of()));
        coordinator.setResponse(
                "/v1/rankings/asia/current",
                createAnswer(3, "/" + "long".repeat(50)).putPOJO("event_rate", Map.of("min", 10, "max", 10)));
        openPage(excludeSite(createAnswer(7, "/a"), "s1").putPOJO("event_rate", Map.of("min", 1000, "max", 1000)));
        tab.waitForTexts("#wan-forwarding", "64 kB/s");
        tab.pressKeys("#ranking-select", "a");
        tab.waitForSubstrings("#definition", "at the sites with region=asia");
        waitForRequests("/v1/status", 3);
        assertThat(tab.getTexts("#total-rate, #wan-forwarding")).containsExactly("10", "64 kB/s");
    }

    @Test
    void pointsAtTheOneOf4000SitesThatBlocksTheRanking() {
        openPage(createBlockedAnswer(Instant.parse("2100-01-01T00:00:00Z"), 4000)); // A future time adds no lag.
        tab.waitForTexts("#site-legend li", "1 unreachable", "3,999 reporting");
        assertThat(tab.getTexts("#site-grid div")).hasSize(4000);
        assertThat(tab.getTexts("#site-rows tr:first-child td")).containsExactly("s1", "unreachable", "90 s", "10");
        tab.waitForSubstrings("#banner-text", "do not report: s1.");
    }

    @Test
    void takesTheStatesOf4000PolledSitesFromTheSummary() throws IOException {
        coordinator.setResponse(DEFAULT + "/prefix", createAnswerOf4000Sites(7, 0));
        openPage(summarize(createAnswerOf4000Sites(7, 0)));
        tab.waitForTexts(
                "#banner-title, #total-sites, #site-legend li",
                "Exact over the ranking's 4,000 sites",
                "4,000 of 4,000",
                "4,000 current");
        assertThat(coordinator.getRequests()).contains(DEFAULT + "/current/stream?rates=true&sites=summary");

        setCurrent(summarize(createAnswerOf4000Sites(8, 2)));
        tab.waitForTexts("#total-events, #site-legend li", "32,000", "2 unreachable", "3,998 current");
        assertThat(tab.getTexts("#site-grid div")).hasSize(4000);

        ObjectNode outage = summarize(createAnswerOf4000Sites(9, 1000));
        setCurrent(outage);
        tab.waitForSubstrings("#banner", "Degraded: 1,000 sites are stale", "s0, s1, ", " more may be missing");
        assertThat(RankingText.formatWarnings(convertToTopK(outage)))
                .singleElement()
                .asString()
                .endsWith(" and 992 more).");
    }

    @Test
    void raisesTheLagOfAStaleSiteToTheAgeOfTheProof() {
        openPage(createBlockedAnswer(Instant.now().minus(Duration.ofHours(5)), 2));
        tab.waitForTexts("#site-rows td:nth-child(3)", "5 h", "5 h");
    }

    @Test
    void warnsOfAForkAndOfAWrongClock() throws IOException {
        ObjectNode answer = setSites(
                createAnswer(7), createSite("s1", 10).put("forked", true).put("clock_offset_ms", 9000));
        openPage(answer);
        tab.waitForTexts(
                "#banner-text",
                "Events that a second process of s1 acknowledged are not counted. A wrong clock shifts the windows of s1.");
        assertThat(RankingText.formatWarnings(convertToTopK(answer)))
                .hasSize(2)
                .allMatch(warning -> warning.endsWith("(s1)."));
    }

    @Test
    void warnsOfAResetAndStaysLive() throws IOException {
        ObjectNode answer =
                setSites(createAnswer(7, "/a"), createSite("s1", 10).put("lost_before", "2026-01-01T00:00:00Z"));
        openPage(answer);
        tab.waitForSubstrings("#banner-text", "Events from before a reset may be missing at s1.");
        tab.waitForTexts("#status", "live");
        assertThat(RankingText.formatWarnings(convertToTopK(answer)))
                .containsExactly("Events from before a reset may be missing at sites (s1).");
        exportCsv();
        assertThat(browser.waitForDownload("topk-7.csv")).contains(",s1,");
    }

    @Test
    void warnsOfLaggingSendersOnThePageInTopAndInBothExports() throws IOException {
        ObjectNode answer = setSites(
                createAnswer(9, "/a"),
                createSite("s0", 10),
                createSite("s1", 10).put("lagging_senders", 2));
        openPage(answer);
        tab.waitForTexts(
                "#status, #banner-text", "incomplete", "Shippers have stopped or are behind their logs at s1.");
        assertThat(tab.getTexts("#site-rows tr:first-child td")).startsWith("s1", "2 lagging senders");
        exportCsv();
        TopK topK = convertToTopK(answer);
        assertThat(browser.waitForDownload("topk-9.csv"))
                .endsWith(",all,incomplete,90000,s1,events\n")
                .contains(RankingCsv.formatRows("default", "events", TopK.Scope.ALL, topK));
        assertThat(RankingText.formatTables(List.of(new Section("default", topK)), 1)
                        .get(0))
                .startsWith("INCOMPLETE ");
    }

    @Test
    void showsEveryDigitOfACountBeyondTheRangeOfADouble() {
        long count = (1L << 60) + 1;
        ObjectNode answer = createAnswer(7, "/a").put("total", count + 2);
        answer.withObject("/ranking/0").setAll(createBounds(count));
        openPage(answer);
        tab.waitForTexts("#total-count, #ranking td.count", "1,152,921,504,606,846,979", "1,152,921,504,606,846,977");
        assertThat(tab.evaluateOnElement("#ranking td.count", "scrollWidth"))
                .isEqualTo(tab.evaluateOnElement("#ranking td.count", "clientWidth"));
    }

    @Test
    void showsWhereLongKeysDiffer() {
        String prefix = "/live/2020/03/01/event-with-a-long-name/packager-europe-west/";
        openPage(createAnswer(
                7,
                prefix + "chan7/video/avc1/1080p60/seg_000123.m4s",
                prefix + "chan7/video/avc1/1080p60/seg_000124.m4s",
                prefix + "chan8/video/avc1/1080p60/seg_000124.m4s"));
        for (int width : List.of(1280, 390)) {
            tab.setViewportWidth(width);
            tab.waitForTexts(
                    KEYS,
                    texts -> texts.satisfiesExactly(
                            text -> assertThat(text).contains("chan7", "000123"),
                            text -> assertThat(text).contains("chan7", "000124"),
                            text -> assertThat(text).contains("chan8")));
            assertThat(tab.evaluateScript(
                                    "[...document.querySelectorAll('" + KEYS
                                            + "')].some((e) => e.scrollWidth > e.clientWidth || e.scrollHeight > e.clientHeight)")
                            .asBoolean())
                    .isFalse();
        }
    }

    @Test
    void linksNoReplicaBehindAProxy() {
        var replica = Map.of("id", "c1", "address", "localhost:1", "role", "leader", "http_port", 1);
        coordinator.setResponse("/v1/status", Map.of("id", "c1", "replicas", List.of(replica)));
        openPage(createAnswer(7, "/a"));
        tab.waitForTexts("#replicas li", "c1 leader");
        assertThat(tab.getTexts("#replicas a")).isEmpty();
    }

    /** Site s1 is unreachable, and so every site is stale. */
    private static ObjectNode createBlockedAnswer(Instant asOf, int siteCount) {
        ObjectNode answer = createAnswer(100, "/a")
                .put("status", "blocked")
                .put("blocked_reason", "unreachable_sites")
                .putPOJO("blocked_by", List.of("s1"))
                .putPOJO("as_of", asOf);
        return setSites(
                answer,
                IntStream.range(0, siteCount)
                        .mapToObj(index -> createLostSite("s" + index, 10).put("reachable", index != 1))
                        .toArray(ObjectNode[]::new));
    }

    private static ObjectNode createAnswerOf4000Sites(long version, int lostCount) {
        ObjectNode[] sites = IntStream.range(0, 4000)
                .mapToObj(index ->
                        index < lostCount ? createLostSite("s" + index, version) : createSite("s" + index, version))
                .toArray(ObjectNode[]::new);
        return setSites(createAnswer(version, "/a"), sites).put("status", lostCount == 0 ? "live" : "degraded");
    }

    private static ObjectNode summarize(ObjectNode answer) throws IOException {
        return Json.MAPPER.valueToTree(SiteSummarizer.summarize(convertToTopK(answer)));
    }
}
