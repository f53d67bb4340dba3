package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.client.ship.LineReader.Batch;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Asks the site what its rankings would do with the first lines that are sent with some options, and stops a run whose
 * options must be wrong. Two outcomes do not show that: a ranking can be meant for another sender's fields, and a backlog
 * can be older than a window.
 */
final class RankingCheck {
    private RankingCheck() {}

    static void checkBatch(SiteClient site, Batch batch) throws IOException {
        Map<String, RankingOutcome> outcomes;
        try {
            outcomes = site.checkLines(batch.format().toQuery(), batch.bytes(), batch.start(), batch.end());
        } catch (ApiException e) {
            if (e.isRetryable()) {
                throw e;
            }
            return; // The batch itself gets the same refusal, or the site is too old for a dry run.
        }
        boolean isSkippedByAll =
                outcomes.values().stream().allMatch(outcome -> outcome.countUsable() + outcome.tooOld() == 0);
        String problems = outcomes.entrySet().stream()
                .filter(entry -> isSkippedByAll || isMostlyMisread(entry.getValue()))
                .map(entry -> ShipStatistics.describeOutcome(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining("; "));
        if (!problems.isEmpty()) {
            throw new IOException("the first lines do not fit " + problems
                    + ". Correct the options or the ranking, or continue with --allow-mismatches");
        }
    }

    private static boolean isMostlyMisread(RankingOutcome outcome) {
        long misreadCount = outcome.invalid() + outcome.untimed() + outcome.future();
        return 2 * misreadCount > outcome.countUsable() + outcome.skipped() + outcome.invalid() + outcome.tooOld();
    }
}
