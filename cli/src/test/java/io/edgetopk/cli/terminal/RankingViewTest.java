package io.edgetopk.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.StringReader;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jline.utils.AttributedString;
import org.jline.utils.NonBlocking;
import org.junit.jupiter.api.Test;

class RankingViewTest {
    private final RankingView view = new RankingView();

    @Test
    void showsRatesMovementBoundsAndWarnings() {
        showAnswer(createAnswer(0, "/a", "/b", "/c"));
        showAnswer(createAnswer(2, "/b", "/a", "/\033[2J" + "長".repeat(40)));
        assertThat(renderText(70, 9))
                .containsExactly(
                        "edgetopk  DEGRADED   10,007 events at 2 sites, 5.00k ±50.0 a second",
                        "version 2 as of 1970-01-01T00:00:02Z",
                        "Recent events may be missing from stale sites (s1).",
                        "",
                        " RANK  MOVE  COUNT              RATE/S  KEY",
                        "    1    ↑1  3,000         1.05k ±11.0  /b",
                        "    2    ↓1  2,899 +0..2     950 ±10.0  /a",
                        "    3   new  2,798 +0..4                /\\x1B[2J長長長長長長長長長長…",
                        "1-3 of 3   q quit   / search   ↑↓ PgUp PgDn scroll");
    }

    @Test
    void scrollsAndSearches() throws IOException {
        showAnswer(createAnswer(0, "/a", "/b", "/q1", "/q2", "/z"));
        view.render(60, 8);
        view.handleKey(Keys.readKey(NonBlocking.nonBlocking("test", new StringReader("\033[6~")), 0));
        assertThat(renderText(60, 8)).last().asString().startsWith("3-4 of 5");
        "/Qq\177\r".chars().forEach(key -> assertThat(view.handleKey(key)).isTrue());
        assertThat(renderText(60, 8)).last().asString().startsWith("1-2 of 2   search: Q");
        assertThat(view.handleKey('q')).isFalse();
    }

    @Test
    void fitsEveryTerminalSize() {
        showAnswer(createAnswer(0, "長".repeat(50), "/b"));
        view.setConnectionError("cannot connect");
        for (int width = 1; width < 70; width++) {
            for (int height = 1; height < 12; height++) {
                List<AttributedString> lines = view.render(width, height);
                assertThat(lines).hasSize(height);
                assertThat(lines.stream()
                                .mapToInt(AttributedString::columnLength)
                                .max()
                                .orElseThrow())
                        .isLessThanOrEqualTo(width);
            }
        }
    }

    @Test
    void sharesTheScreenBetweenSections() {
        var site =
                new TopK.Site("s1", 1, 7, false, true, TopK.SiteState.ACTIVE, 20, 1, Instant.EPOCH, null, null, null);
        var recent = new TopK(
                0,
                5,
                TopK.Status.LIVE,
                Instant.EPOCH,
                List.of(),
                null,
                createAnswer(0, "/c").ranking(),
                List.of(site),
                List.of());
        view.setSections(List.of(
                new Section("All time", createAnswer(0, "/a", "/b", "/c")), new Section("Last minute", recent)));
        assertThat(renderText(60, 11).subList(4, 11))
                .containsExactly(
                        " RANK  MOVE  COUNT              RATE/S  All time",
                        "    1        1,000                      /a",
                        "    2          899 +0..2                /b",
                        " RANK  MOVE  COUNT  Last minute",
                        "    1        1,000  /c",
                        "",
                        "1-2 of 3   q quit   / search   ↑↓ PgUp PgDn scroll");
    }

    private void showAnswer(TopK answer) {
        view.setSections(List.of(new Section("All time", answer)));
    }

    private List<String> renderText(int width, int height) {
        return view.render(width, height).stream()
                .map(line -> line.toString().stripTrailing())
                .toList();
    }

    private static TopK createAnswer(long second, String... keys) {
        long count = 1000 + 1000 * second;
        List<TopK.Entry> ranking = IntStream.range(0, keys.length)
                .mapToObj(i -> new TopK.Entry(i + 1, keys[i], count - 101L * i, count - 99L * i))
                .toList();
        var staleSite = new TopK.Site("s1", 1, 7, true, false, TopK.SiteState.ACTIVE, 3000);
        var freshSite = new TopK.Site("s2", 1, 5000 * second, false, true, TopK.SiteState.ACTIVE, 20);
        return new TopK(
                second,
                5,
                TopK.Status.DEGRADED,
                Instant.ofEpochSecond(second),
                List.of(),
                null,
                ranking,
                List.of(staleSite, freshSite),
                List.of());
    }
}
