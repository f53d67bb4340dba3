package io.edgetopk.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SiteCondition;
import io.edgetopk.client.api.SiteSummary;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteSummarizerTest {
    private static final int SITE_COUNT = 4000;
    private static final long WINDOW_START_MS = 1_799_362_800_000L;

    @Test
    void listsOnlyTheSitesThatAreStaleOrIncomplete() throws IOException {
        Answer answer = createAnswer(
                List.of(), index -> createSite(index, index == 17, index == 3000, Answer.SiteState.ACTIVE));

        TopK summary = checkSummary(answer);

        assertThat(summary.sites()).extracting(TopK.Site::id).containsExactly(getId(17), getId(3000));
        assertThat(summary.sumSites().counts()).isEqualTo(Map.of("stale", 1, "forked", 1));
        assertThat(summary.sumSites().omittedCount()).isZero();
        assertThat(Json.toBytes(summary).length).isLessThan(15_000);
    }

    @Test
    void staysSmallWhileEverySiteIsStaleAndKeepsTheRareConditions() throws IOException {
        Answer answer = createAnswer(
                IntStream.range(0, SITE_COUNT)
                        .mapToObj(SiteSummarizerTest::getId)
                        .toList(),
                index -> createSite(
                        index,
                        true,
                        index == 3000,
                        index >= 3900 ? Answer.SiteState.RETIRED : Answer.SiteState.ACTIVE));

        TopK summary = checkSummary(answer);

        assertThat(summary.sites()).hasSize(SiteSummary.MAX_LISTED_SITES);
        assertThat(summary.blockedBy()).hasSize(SiteSummary.MAX_LISTED_SITES);
        assertThat(summary.sumSites().omittedCount()).isEqualTo(SITE_COUNT - SiteSummary.MAX_LISTED_SITES);
        assertThat(summary.listSiteIds(SiteCondition.FORKED)).containsExactly(getId(3000));
        assertThat(summary.findRemedy()).contains(getId(3900));
    }

    /** Returns the summary as a reader receives it. It must agree with the whole answer. */
    private static TopK checkSummary(Answer answer) throws IOException {
        TopK whole = AnswerConverter.convertAnswer(answer, 1, 1);
        TopK summary = Json.MAPPER.readValue(Json.toBytes(AnswerConverter.summarizeAnswer(answer, 1, 1)), TopK.class);
        assertThat(summary).isEqualTo(SiteSummarizer.summarize(whole));
        assertThat(summary.siteCount()).isEqualTo(SITE_COUNT);
        assertThat(summary.ranking()).isEqualTo(whole.ranking());
        assertThat(whole.sites()).containsAll(summary.sites());
        for (SiteCondition condition : SiteCondition.values()) {
            assertThat(summary.countSites(condition))
                    .as("%s", condition)
                    .isEqualTo(whole.listSiteIds(condition).size());
        }
        return summary;
    }

    private static Answer createAnswer(List<String> blockedBy, IntFunction<Answer.Site> createSite) {
        return new Answer(
                7,
                100,
                blockedBy.isEmpty() ? Answer.Status.DEGRADED : Answer.Status.BLOCKED,
                WINDOW_START_MS,
                blockedBy,
                blockedBy.isEmpty() ? null : Answer.BlockedReason.UNREACHABLE_SITES,
                IntStream.range(0, 100)
                        .mapToObj(rank -> new Answer.RankedKey(
                                Key.of("/%063d".formatted(rank)), 1_000_000_000 - rank, 1_000_000_000))
                        .toList(),
                IntStream.range(0, SITE_COUNT).mapToObj(createSite).toList(),
                List.of(),
                BigInteger.TEN,
                null);
    }

    private static Answer.Site createSite(int index, boolean isStale, boolean isForked, Answer.SiteState state) {
        return new Answer.Site(
                getId(index),
                1,
                1000L * index,
                isStale,
                true,
                state,
                900,
                isForked,
                0,
                1 + index,
                WINDOW_START_MS + index,
                null,
                0);
    }

    private static String getId(int index) {
        return "edge-%04d".formatted(index);
    }
}
