package io.edgetopk.coordinator.answer;

import io.edgetopk.client.api.SiteSummary;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.state.AnswerSites;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts an answer of the protocol to the form that readers receive. */
public final class AnswerConverter {
    private AnswerConverter() {}

    /** Converts an answer without the creation time of its ranking. */
    public static TopK convertAnswer(Answer answer) {
        return convertAnswer(answer, RankingCatalog.UNKNOWN_TIME, RankingCatalog.UNKNOWN_TIME);
    }

    public static TopK convertAnswer(Answer answer, long createdAtMs, long countedFromMs) {
        return convertAnswer(answer, answer.sites(), createdAtMs, countedFromMs);
    }

    /** Returns the form with {@code sites=summary}. It creates no object for a site that is fresh and has no flag. */
    public static TopK summarizeAnswer(Answer answer, long createdAtMs, long countedFromMs) {
        AnswerSites sites = answer.sites();
        long windowStartMs = Coverage.NO_WINDOW;
        long maxFirst = 1;
        for (int index = 0; index < sites.size(); index++) {
            windowStartMs = Math.max(windowStartMs, sites.getWindowStartMs(index));
            maxFirst = Math.max(maxFirst, sites.getFirst(index));
        }
        return SiteSummarizer.summarize(
                convertAnswer(answer, sites.listStaleOrFlaggedSites(), createdAtMs, countedFromMs),
                sites.getExcludedSites().stream()
                        .map(AnswerConverter::convertSite)
                        .toList(),
                sites.size() + answer.excludedSites().size(),
                new SiteSummary(sites.sumWatermarks(), convertWindowStart(windowStartMs), maxFirst, Map.of(), 0));
    }

    private static TopK convertAnswer(Answer answer, List<Answer.Site> sites, long createdAtMs, long countedFromMs) {
        Answer.Scope scope = answer.scope();
        Answer.BlockedReason blockedReason = answer.blockedReason();
        return new TopK(
                answer.version(),
                answer.k(),
                TopK.Status.valueOf(answer.status().name()),
                Instant.ofEpochMilli(answer.asOfEpochMs()),
                answer.blockedBy(),
                blockedReason == null ? null : TopK.BlockedReason.valueOf(blockedReason.name()),
                convertRanking(answer),
                sites.stream().map(AnswerConverter::convertSite).toList(),
                answer.excludedSites(),
                scope == null ? null : TopK.Scope.valueOf(scope.name()),
                answer.total(),
                convertCreationTime(createdAtMs),
                null,
                null,
                null,
                countedFromMs < createdAtMs ? Instant.ofEpochMilli(countedFromMs) : null);
    }

    public static @Nullable Instant convertCreationTime(long createdAtMs) {
        return createdAtMs == RankingCatalog.UNKNOWN_TIME ? null : Instant.ofEpochMilli(createdAtMs);
    }

    private static List<TopK.Entry> convertRanking(Answer answer) {
        List<TopK.Entry> ranking = new ArrayList<>();
        for (Answer.RankedKey key : answer.ranking()) {
            ranking.add(new TopK.Entry(ranking.size() + 1, key.key().toString(), key.countMin(), key.countMax()));
        }
        return ranking;
    }

    private static @Nullable Instant convertWindowStart(long startMs) {
        return startMs == Coverage.NO_WINDOW ? null : Instant.ofEpochMilli(startMs);
    }

    public static TopK.Site convertSite(Answer.Site site) {
        TopK.SiteState state = TopK.SiteState.valueOf(site.state().name());
        return new TopK.Site(
                site.id(),
                site.generation(),
                site.watermark(),
                site.stale(),
                site.reachable(),
                state,
                site.lagMs(),
                site.first(),
                convertWindowStart(site.windowStartMs()),
                site.mergedInto(),
                site.forked() ? true : null,
                site.clockOffsetMs() == 0 ? null : site.clockOffsetMs(),
                site.laggingSenders(),
                site.gapFirst() == LateAdoptions.NO_GAP ? null : site.gapFirst(),
                site.lostBeforeMs() == SiteEntry.NO_LOSS ? null : Instant.ofEpochMilli(site.lostBeforeMs()));
    }
}
