package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.BrowserTab.ENTER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of the dashboard. Each test asserts its bug's symptom, so a fix must replace it with the correct expectation. */
class KnownDashboardBugsIT extends ScriptedDashboardTestBase {
    private static final int PHONE_WIDTH_PIXELS = 390;

    @Test
    void knownBugEntryIsInferredFromAPartialMinute() {
        List<ObjectNode> points = List.of(
                createBounds(40).put("rank", 1).putPOJO("time", START),
                convertToJson(Map.of("scope", "reachable")).putPOJO("time", START.plusSeconds(60)),
                createBounds(40).put("rank", 1).putPOJO("time", START.plusSeconds(120)));
        coordinator.setResponse(DEFAULT + "/history?key", Map.of("points", points));
        openPage(createAnswer(7, "/viral"), "#key=/viral");
        tab.waitForSubstrings("#key-history-summary", "Entered the ranking between 1 Mar 20:01:00");
    }

    @Test
    void knownBugKeyPanelCoversTheBannerAndOmitsTheStatusOnAPhone() {
        setKeyCount("/a", 7000);
        tab.setViewportWidth(PHONE_WIDTH_PIXELS);
        coordinator.setResponse(DEFAULT + "/history?key", Map.of("points", createKeyHistory()));
        openPage(createAnswer(7, "/a"), "#key=/a");
        tab.waitForSubstrings("#key-history-summary", "Ranked since");
        setCurrent(setSites(createAnswer(8, "/a").put("status", "degraded"), createLostSite("lost-site", 5)));
        tab.waitForTexts("#status", "degraded");
        tab.waitForSubstrings("#key-rank", "20:00:08");

        assertThat(tab.getTexts("#key-dialog").get(0)).doesNotContainIgnoringCase("degraded", "stale", "lost-site");
        assertThat(getEdge("#key-dialog", "top")).isLessThan(getEdge("#banner", "bottom"));
    }

    @Test
    void knownBugLookUpDropsTheTrailingSpaceOfAnUnrankedKey() {
        setKeyCount("/un", 0);
        setKeyCount("/un ", 3);
        lookUpKey("/un ");
        tab.waitForSubstrings("#key-count-summary", "no event of exactly this key");
    }

    @Test
    void knownBugLookUpIgnoresTheEscapedSpellingOfAnUnrankedKey() {
        setKeyCount("/esc", 0);
        setKeyCount("/esc\033x", 3);
        lookUpKey("/esc\\x1Bx");
        tab.waitForSubstrings("#key-count-summary", "no event of exactly this key");
    }

    @Test
    void knownBugCsvOfADisconnectedPageSaysLive() throws IOException {
        openPage(createAnswer(21, "/a"));
        tab.waitForTexts("#status", "live");
        coordinator.setError(DEFAULT + "/current", 503, "not_current");
        tab.waitForTexts("#status", "disconnected");
        tab.clickElement("#ranking-export");
        assertThat(browser.waitForDownload("topk-21.csv")).contains(",all,live,");
    }

    @Test
    void knownBugDifferentKeysLookTheSame() throws IOException {
        openPage(createAnswer(22, "/e\033", "/e\\x1B", "=1+1", "'=1+1", "/v", "/v\uFE0F"));
        // U+FE0F has no glyph, and is not escaped.
        tab.waitForTexts(KEYS, "/e\\x1B", "/e\\x1B", "=1+1", "'=1+1", "/v", "/v\uFE0F");
        tab.clickElement("#ranking-export");
        assertThat(browser.waitForDownload("topk-22.csv")).contains("1,/e\\x1B,", "2,/e\\x1B,", "3,'=1+1,", "4,'=1+1,");
    }

    @Test
    void knownBugMarginOfALargeWeightIsTruncated() {
        ObjectNode answer = createAnswer(7, "/a").put("total", 1L << 50);
        answer.withObject("/ranking/0").put("count_min", 1L << 48).put("count_max", (1L << 48) + 68_719_476_736L);
        tab.setViewportWidth(1280);
        openPage(answer);
        tab.waitForSubstrings("#ranking td.margin", "+0..68");
        double overflowPixels = tab.evaluateScript("""
                (() => {
                  const cell = document.querySelector("#ranking td.margin");
                  const { paddingLeft, paddingRight } = getComputedStyle(cell);
                  const range = document.createRange();
                  range.selectNodeContents(cell);
                  const contentWidth = cell.clientWidth - parseFloat(paddingLeft) - parseFloat(paddingRight);
                  return range.getBoundingClientRect().width - contentWidth;
                })()""").asDouble();
        assertThat(overflowPixels).isPositive();
    }

    @Test
    void knownBugLinkOfTheLastHourNamesNoPeriod() {
        setRankings(createSummary("default", Map.of("window", "hour")));
        setLastPeriod("/linked", 18);
        openPage(createAnswer(7, "/open"));
        tab.waitForSubstrings("#definition", "This hour is still open");
        tab.clickElement("#time-period");
        tab.waitForTexts(KEYS, "/linked");

        setLastPeriod("/following", 19);
        tab.reloadPage();
        tab.waitForTexts(KEYS, "/following");
    }

    private void lookUpKey(String text) {
        openPage(createAnswer(7, "/other"));
        tab.waitForTexts(KEYS, "/other");
        tab.pressKeys("#key-search", text + ENTER);
    }

    /** The rank changes each minute, so that the panel's table is long. */
    private static List<ObjectNode> createKeyHistory() {
        return IntStream.range(0, 10)
                .mapToObj(minute ->
                        createBounds(40).put("rank", minute + 1).putPOJO("time", START.plusSeconds(60L * minute)))
                .toList();
    }

    private double getEdge(String selector, String side) {
        return tab.evaluateOnElement(selector, "getBoundingClientRect()." + side)
                .asDouble();
    }

    private void setLastPeriod(String key, int startHour) {
        ObjectNode period = createAnswer(startHour, key)
                .put("final", true)
                .put("period_start", "2020-03-01T" + startHour + ":00:00.000Z")
                .put("period_end", "2020-03-01T" + (startHour + 1) + ":00:00.000Z")
                .putPOJO("awaited_sites", List.of());
        coordinator.setResponse(DEFAULT + "/history?period=last", period);
    }
}
