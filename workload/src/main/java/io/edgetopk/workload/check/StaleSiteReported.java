package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;

/**
 * P4, the part that holds under any fault: an answer that omits an event acknowledged more than 2 s before the read
 * started lists the event's site as stale, and an answer with a stale site is not {@code live}. Only
 * the ranking over reachable sites may exclude a site.
 */
final class StaleSiteReported {
    private final BatchHistory batches;
    private final Violations violations;

    StaleSiteReported(BatchHistory batches, Violations violations) {
        this.batches = batches;
        this.violations = violations;
    }

    void checkRead(Read read) {
        TopK answer = read.answer();
        batches.forEachOmission(answer, read.startedAtMs() - HistoryChecker.FRESHNESS_BOUND_MS, omission -> {
            TopK.Site site = omission.site();
            boolean isExcluded = answer.scope() == TopK.Scope.REACHABLE
                    && answer.excludedSites().contains(omission.batch().log().siteId());
            if (site == null ? !isExcluded : !site.stale()) {
                violations.add(
                        Promise.P4,
                        "version=" + answer.version() + " has no stale flag for " + omission + ", acknowledged "
                                + (read.startedAtMs() - omission.batch().acknowledgedAtMs()) + " ms before reader="
                                + read.readerId() + " sent its request");
            }
        });
    }

    void checkStatus(TopK answer) {
        if (!answer.excludedSites().isEmpty()) {
            violations.add(Promise.P4, "version=" + answer.version() + " excludes sites " + answer.excludedSites());
        }
        AnswerRules.checkStatus(answer).ifPresent(violations::add);
    }
}
