package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;

/**
 * P1: each acknowledged batch has positions of its own, is counted whole or not at all, and is counted in the end. A
 * site that lost a batch gives its positions to a later one, and a site that saved a retry twice leaves a gap.
 */
final class AcknowledgedEventsDurable {
    private final BatchHistory batches;
    private final Violations violations;

    AcknowledgedEventsDurable(BatchHistory batches, Violations violations) {
        this.batches = batches;
        this.violations = violations;
    }

    /** Adds {@code batch} to the history and returns true, unless its positions are wrong. */
    boolean addBatch(SavedBatch batch, long eventCount) {
        String problem = null;
        if (batch.first() < 1 || batch.watermark() - batch.first() + 1 != eventCount) {
            problem = "for a batch of " + eventCount + " events";
        } else if (eventCount > 0 && !batches.addBatch(batch)) {
            problem = "although an earlier batch holds some of them";
        }
        if (problem != null) {
            reportPositions(batch, problem);
        }
        return problem == null;
    }

    void reportPositions(SavedBatch batch, String problem) {
        violations.add(
                Promise.P1,
                batch.log() + " acknowledged positions " + batch.first() + ".." + batch.watermark() + " " + problem);
    }

    void checkBatchBoundaries(TopK answer) {
        for (TopK.Site site : answer.sites()) {
            BatchLog log = batches.getLog(LogId.of(site));
            int index = log.findFirstBeyond(site.watermark());
            if (index < log.getBatchCount() && log.getBatch(index).first() <= site.watermark()) {
                violations.add(
                        Promise.P1,
                        "version=" + answer.version() + " " + log.getId() + " has watermark=" + site.watermark()
                                + ", inside the batch that ends at "
                                + log.getBatch(index).watermark());
            }
        }
    }

    /** Returns whether {@code answer} counts every acknowledged event, other than those of lost logs. */
    boolean isComplete(TopK answer) {
        Violations found = new Violations();
        findUncountedBatches(answer, found);
        return found.toList().isEmpty();
    }

    void checkFinalAnswer(TopK answer) {
        findUncountedBatches(answer, violations);
    }

    private void findUncountedBatches(TopK answer, Violations found) {
        batches.forEachOmission(answer, SavedBatch.NOT_ACKNOWLEDGED, omission -> {
            TopK.Site site = omission.site();
            if (site == null || site.state() == TopK.SiteState.ACTIVE) {
                found.add(Promise.P1, "the final version=" + answer.version() + " does not count " + omission);
            }
        });
    }
}
