package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;

/**
 * The response of {@code GET /v1/rankings/NAME/history?period=TIME}: the answer of one calendar period.
 *
 * @param periodEnd exclusive
 * @param isFinal true if the answer has the exact counts of the period's events that were saved until its grace ended
 * @param awaitedSites the sites that must still report. If it is empty and the answer is not final, it never will be.
 */
public record PeriodAnswer(
        @JsonUnwrapped TopK answer,
        Instant periodStart,
        Instant periodEnd,
        @JsonProperty("final") boolean isFinal,
        List<String> awaitedSites) {
    public PeriodAnswer limitRanking(int keyCount) {
        return withAnswer(answer.limitRanking(keyCount));
    }

    public PeriodAnswer withAnswer(TopK newAnswer) {
        return new PeriodAnswer(newAnswer, periodStart, periodEnd, isFinal, awaitedSites);
    }
}
