package io.edgetopk.coordinator;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Converts an answer of the protocol to the form that readers receive. */
public final class AnswerConverter {
    private AnswerConverter() {}

    public static TopK convertAnswer(Answer answer) {
        List<TopK.Entry> ranking = new ArrayList<>();
        for (Answer.RankedKey key : answer.ranking()) {
            ranking.add(new TopK.Entry(ranking.size() + 1, key.key().toString(), key.countMin(), key.countMax()));
        }
        Answer.BlockedReason blockedReason = answer.blockedReason();
        return new TopK(
                answer.version(),
                answer.k(),
                TopK.Status.valueOf(answer.status().name()),
                Instant.ofEpochMilli(answer.asOfEpochMs()),
                answer.blockedBy(),
                blockedReason == null ? null : TopK.BlockedReason.valueOf(blockedReason.name()),
                ranking,
                answer.sites().stream().map(AnswerConverter::convertSite).toList(),
                answer.excludedSites());
    }

    private static TopK.Site convertSite(Answer.Site site) {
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
                site.windowStartMs() == Coverage.NO_WINDOW ? null : Instant.ofEpochMilli(site.windowStartMs()),
                site.mergedInto(),
                site.forked() ? true : null,
                site.clockOffsetMs() == 0 ? null : site.clockOffsetMs());
    }
}
