package io.edgetopk.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RankingCsvTest {
    private static final Instant START = Instant.parse("2027-01-01T10:00:00Z");
    private static final Instant CREATED_AT = Instant.parse("2027-01-01T10:59:00Z");
    private static final Instant END = Instant.parse("2027-01-01T11:00:00Z");

    @Test
    void namesARetiredSiteOnlyIfTheAnswerLacksItsEvents() {
        TopK answer = createAnswer(
                createSite("complete", TopK.SiteState.RETIRED, 1, 1, null, null),
                createSite("gap", TopK.SiteState.RETIRED, 1, 1, 1L, null),
                createSite("reset", TopK.SiteState.ACTIVE, 2, 1, null, CREATED_AT));

        assertThat(RankingCsv.formatRows("hourly", "events", TopK.Scope.ALL, answer))
                .singleElement()
                .asString()
                .endsWith(",gap reset,events");
        assertThat(answer.sites()).map(TopK.Site::lacksEvents).containsExactly(false, true, true);
    }

    @ParameterizedTest
    @CsvSource({"ACTIVE, 1, 1, 10:00", "ACTIVE, 1, 2, 10:59", "ACTIVE, 2, 1, 10:59", "RETIRED, 1, 1, 10:59"})
    void periodStartsBeforeTheCreationUnlessEarlierEventsAreLeftOut(
            TopK.SiteState state, int generation, long first, String expectedTime) {
        TopK answer = createAnswer(createSite("s1", state, generation, first, null, null));
        String expected = ",hourly,2027-01-01T" + expectedTime + ":00Z," + END + ",";

        assertThat(RankingCsv.formatRows("hourly", "events", new PeriodAnswer(answer, START, END, true, List.of())))
                .singleElement()
                .asString()
                .contains(expected);
        assertThat(RankingCsv.formatRows("hourly", "events", TopK.Scope.ALL, answer))
                .singleElement()
                .asString()
                .contains(expected);
    }

    /** The answer can have late events from {@link #START} on, but the row starts at the creation and has no flag. */
    @Test
    void knownBugPeriodOfAYoungRankingCanExcludeCountedEvents() {
        TopK answer = createAnswer(createSite("s1", TopK.SiteState.ACTIVE, 1, 2, null, null));

        assertThat(RankingCsv.formatRows("hourly", "events", new PeriodAnswer(answer, START, END, true, List.of())))
                .singleElement()
                .asString()
                .endsWith(CREATED_AT + "," + END + ",all,final,5,,events");
    }

    @Test
    void textStatesBothStartsOfAYoungWindow() {
        TopK answer = createAnswer(createSite("s1", TopK.SiteState.ACTIVE, 1, 2, null, null));

        assertThat(RankingText.formatCoverage(new Section("", answer, null)).orElseThrow())
                .contains("total 5 since " + CREATED_AT + ", with later arrivals dated from " + START + ";");
    }

    private static TopK createAnswer(TopK.Site... sites) {
        return new TopK(
                1,
                1,
                TopK.Status.LIVE,
                END,
                List.of(),
                null,
                List.of(new TopK.Entry(1, "/a", 5, 5)),
                List.of(sites),
                List.of(),
                TopK.Scope.ALL,
                BigInteger.valueOf(5),
                CREATED_AT,
                null);
    }

    private static TopK.Site createSite(
            String id, TopK.SiteState state, int generation, long first, Long gapFirst, Instant lostBefore) {
        boolean isActive = state == TopK.SiteState.ACTIVE;
        return new TopK.Site(
                id,
                generation,
                9,
                !isActive,
                isActive,
                state,
                0,
                first,
                START,
                null,
                null,
                null,
                0,
                gapFirst,
                lostBefore);
    }
}
