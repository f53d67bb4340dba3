package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.coordinator.period.PeriodProof;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checks each answer of a closed period that a reader can see: it equals a brute-force recount of the events that it covers, it covers
 * the period's events or says which sites lack some, and its period never has another.
 */
public final class FinalAnswerChecker {
    private record PeriodId(int rankingId, long endMs) {}

    private final Map<String, ExpectedLog> expectedLogs;
    private final List<Key> keys;
    private final Map<PeriodId, PeriodProof> seenProofs = new HashMap<>();

    /** {@code expectedLogs} is by site id, and {@code keys} by key id. */
    public FinalAnswerChecker(Map<String, ExpectedLog> expectedLogs, List<Key> keys) {
        this.expectedLogs = expectedLogs;
        this.keys = keys;
    }

    /**
     * Checks an answer that a replica serves. Returns true if no replica has served one of its period before.
     *
     * @param areClocksRight false if a wall clock has been wrong, which can move the end of a grace
     */
    public boolean checkAnswer(AnswerId id, PeriodProof proof, RankingDefinition definition, boolean areClocksRight) {
        PeriodProof seen = seenProofs.putIfAbsent(
                new PeriodId(id.rankingId(), proof.window().getEndMs()), proof);
        if (seen != null && !seen.equals(proof)) {
            throw new PromiseViolation("final: " + id + " has a second answer: " + proof + " after " + seen);
        } else if (seen == null) {
            checkCounts(id, proof, definition);
            checkBackfill(id, proof, definition);
            if (proof.isComplete()) {
                expectedLogs.keySet().forEach(siteId -> checkCoverage(id, proof, definition, siteId, areClocksRight));
            }
        }
        return seen == null;
    }

    /** Allows another answer of a period whose copies are all lost or unreachable for good. */
    public void forgetAnswer(AnswerId id, PeriodProof proof) {
        seenProofs.remove(new PeriodId(id.rankingId(), proof.window().getEndMs()));
    }

    private void checkCounts(AnswerId id, PeriodProof proof, RankingDefinition definition) {
        Answer answer = proof.answer();
        var counts = new long[keys.size()];
        var laterCounts = new long[keys.size()];
        for (Answer.Site site : answer.sites()) {
            ExpectedLog log = ExpectedLog.find(expectedLogs, site.id());
            log.addCounts(
                    counts,
                    definition,
                    site.first(),
                    site.watermark(),
                    proof.window().startMs());
            log.addCounts(
                    laterCounts,
                    definition,
                    site.first(),
                    site.watermark(),
                    proof.window().getEndMs());
        }
        Arrays.setAll(counts, keyId -> counts[keyId] - laterCounts[keyId]);
        List<Answer.RankedKey> expected = IntStream.range(0, counts.length)
                .filter(keyId -> counts[keyId] > 0)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(keyId -> -counts[keyId])
                        .thenComparing(keyId -> keys.get(keyId).toByteArray(), Arrays::compareUnsigned))
                .limit(answer.k())
                .map(keyId -> new Answer.RankedKey(keys.get(keyId), counts[keyId], counts[keyId]))
                .toList();
        long total = Arrays.stream(counts).sum();
        if (!BigInteger.valueOf(total).equals(answer.total())
                || !answer.ranking().equals(expected)) {
            throw new PromiseViolation("final: " + id + " has total=" + answer.total() + ", expected " + total
                    + ", over " + answer.sites() + ", with " + answer.ranking() + ", expected " + expected);
        }
    }

    private void checkBackfill(AnswerId id, PeriodProof proof, RankingDefinition definition) {
        long fromMs = Math.max(proof.countedFromMs(), proof.window().startMs());
        for (Answer.Site site : proof.answer().sites()) {
            ExpectedLog log = ExpectedLog.find(expectedLogs, site.id());
            if (proof.countedFromMs() < proof.createdAtMs()
                    && log.labels.wasAlwaysSelected(definition)
                    && (site.mergedInto() == null || site.generation() == 1)) {
                log.findUnfilledEvent(site, fromMs, proof.window().getEndMs()).ifPresent(event -> {
                    throw new PromiseViolation("final: " + id + " omits " + event + " outside the gap of " + site);
                });
            }
        }
    }

    /** The producer reports its lag, so a period has every batch that was created by the end of its grace. */
    private void checkCoverage(
            AnswerId id, PeriodProof proof, RankingDefinition definition, String siteId, boolean areClocksRight) {
        ExpectedLog log = Objects.requireNonNull(expectedLogs.get(siteId));
        Answer.Site site = proof.answer().sites().stream()
                .filter(listed -> listed.id().equals(siteId))
                .findAny()
                .orElse(null);
        if (proof.answer().excludedSites().contains(siteId) || !log.labels.wasAlwaysSelected(definition)) {
            return;
        } else if (log.hasReplacedDisk()) {
            // No node can know of the events that the lost disk had not reported.
            long fromMs = Math.max(proof.window().startMs(), proof.createdAtMs());
            if (site != null
                    && areClocksRight
                    && site.lostBeforeMs() == SiteEntry.NO_LOSS
                    && site.laggingSenders() == 0
                    && log.findLostBatch(
                                    site.watermark(), fromMs, proof.window().getEndMs())
                            .isPresent()) {
                throw new PromiseViolation("final: " + id + " has no flag for the lost events of " + site);
            }
        } else if (site == null) {
            if (log.hasAcknowledgedBefore(proof.window().getEndMs())) {
                throw new PromiseViolation("final: " + id + " neither lists nor excludes site=" + siteId);
            }
        } else if (site.state() == Answer.SiteState.RETIRED && !log.hasBatchSince(proof.createdAtMs())) {
            return; // It has stopped before the ranking was created.
        } else if (!site.stale() && site.laggingSenders() == 0 && areClocksRight) {
            // No sender is known to wait for a site that has stopped for good.
            boolean includesUnsaved = site.state() != Answer.SiteState.RETIRED;
            log.findPeriodEventAfter(site.watermark(), proof.window(), includesUnsaved)
                    .ifPresent(event -> {
                        throw new PromiseViolation("final: " + id + " omits " + event + " without a flag on " + site);
                    });
        }
    }
}
