package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.cluster.ReplicatedLog;
import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks the answers after every entry of the replicated log, on every replica. A barrier can follow any entry, so
 * each of these answers is one that a client can read.
 */
public final class AnswerChecker {
    public static final long FRESHNESS_BOUND_US = 2 * Scheduler.SECOND_US;

    private record Answers(Optional<Answer> main, Optional<Answer> reachable) {}

    private final Map<String, Ledger> ledgers;
    private final AnswerSeries mainSeries;
    private final AnswerSeries reachableSeries;
    private final List<Answers> answersByIndex = new ArrayList<>();
    private final Map<String, TrueCertificates> certificates = new LinkedHashMap<>();
    private long term;
    private long expiryMs;

    /** {@code ledgers} is by site id, and {@code keys} by key id. */
    public AnswerChecker(Map<String, Ledger> ledgers, List<Key> keys) {
        this.ledgers = ledgers;
        this.mainSeries = new AnswerSeries(new ExactRanking(ledgers, keys)::computeRanking);
        this.reachableSeries = new AnswerSeries(new ExactRanking(ledgers, keys)::computeRanking);
        Map<Key, Integer> keyIds = new HashMap<>();
        keys.forEach(key -> keyIds.put(key, keyIds.size()));
        ledgers.forEach(
                (siteId, ledger) -> certificates.put(siteId, new TrueCertificates(siteId, ledger, keys, keyIds)));
    }

    /** Checks {@code protocol} after it has applied {@code entry}, which is at {@code index}. */
    public void checkEntry(CoordinatorProtocol protocol, long index, ReplicatedLog.Entry entry) {
        long stampedAtUs = entry.stampedAtUs();
        var answers = new Answers(protocol.getAnswer(), protocol.getReachableAnswer());
        if (index < answersByIndex.size()) {
            Answers expected = answersByIndex.get(Math.toIntExact(index));
            if (!answers.equals(expected)) {
                throw new PromiseViolation(
                        "P3: replicas differ after index=" + index + ":\n" + answers + "\n" + expected);
            }
            return;
        }
        if (index > 0 && entry.stamp().term() == term && entry.stamp().monotonicMs() < expiryMs) {
            // Until they expire, the previous answers are served without a new entry.
            Answers previous = answersByIndex.get(answersByIndex.size() - 1);
            previous.main().ifPresent(answer -> checkStaleFlags(answer, stampedAtUs));
            previous.reachable().ifPresent(answer -> checkStaleFlags(answer, stampedAtUs));
        }
        term = entry.stamp().term();
        expiryMs = protocol.getAnswerExpiryMs();
        answersByIndex.add(answers);
        answers.main().ifPresent(answer -> {
            Optional<Answer> previous = mainSeries.getLatest();
            if (mainSeries.checkNext(answer)) {
                previous.ifPresent(older -> checkSameBranches(older, answer));
                checkLostLogs(answer);
            }
            checkStaleFlags(answer, stampedAtUs);
        });
        answers.reachable().ifPresent(answer -> {
            if (reachableSeries.checkNext(answer)) {
                checkLostLogs(answer);
            }
            checkStaleFlags(answer, stampedAtUs);
        });
        certificates.forEach((siteId, check) ->
                protocol.getCertificate(RankingDefinition.DEFAULT_NAME, siteId).ifPresent(check::check));
    }

    /** Starts again at index 0, after the loss of every coordinator disk. Versions must still increase. */
    public void handleLogErased() {
        answersByIndex.clear();
    }

    public Optional<Answer> getLatest() {
        return mainSeries.getLatest();
    }

    public Optional<Answer> getLatestReachable() {
        return reachableSeries.getLatest();
    }

    public long getCheckedCount() {
        return mainSeries.getCheckedCount() + reachableSeries.getCheckedCount();
    }

    /** Describes a batch of a site that was acknowledged before {@code timeUs} and that {@code answer} omits. */
    public Optional<String> findOmission(Optional<Answer> answer, String siteId, long timeUs) {
        long watermark = answer.flatMap(present -> findSite(present, siteId))
                .map(Answer.Site::watermark)
                .orElse(0L);
        Ledger ledger = getLedger(siteId);
        return ledger.findOmission(ledger.findBatch(watermark), timeUs)
                .map(batch -> "site=" + siteId + " at watermark=" + watermark + " omits positions " + batch.getFirst()
                        + ".." + batch.getWatermark());
    }

    /** Within a generation the counted events only grow, on one branch of the ledger. */
    private void checkSameBranches(Answer older, Answer answer) {
        for (Answer.Site before : older.sites()) {
            Answer.Site after = findSite(answer, before.id())
                    .orElseThrow(() -> new PromiseViolation("P4: version=" + answer.version() + " excludes " + before));
            Ledger ledger = getLedger(before.id());
            if (after.generation() == before.generation()
                    && !ledger.includes(ledger.findBatch(after.watermark()), ledger.findBatch(before.watermark()))) {
                throw new PromiseViolation(
                        "P3: version=" + answer.version() + " has " + after + ", which lacks events of " + before);
            }
        }
    }

    private void checkLostLogs(Answer answer) {
        for (Answer.Site site : answer.sites()) {
            if (site.state() == Answer.SiteState.LOG_LOST
                    && !getLedger(site.id()).hasSeveralBranches()) {
                throw new PromiseViolation("P1: " + site + " has never had its disk replaced");
            }
        }
    }

    private void checkStaleFlags(Answer answer, long stampedAtUs) {
        for (String siteId : ledgers.keySet()) {
            Optional<Answer.Site> site = findSite(answer, siteId);
            if (!site.map(Answer.Site::stale).orElse(answer.excludedSites().contains(siteId))) {
                findOmission(Optional.of(answer), siteId, stampedAtUs - FRESHNESS_BOUND_US)
                        .ifPresent(omission -> {
                            throw new PromiseViolation("P4: in version=" + answer.version() + ", " + omission
                                    + ", acknowledged over 2 s ago, without a stale flag: " + site);
                        });
            }
        }
    }

    private static Optional<Answer.Site> findSite(Answer answer, String siteId) {
        return answer.sites().stream().filter(site -> site.id().equals(siteId)).findFirst();
    }

    private Ledger getLedger(String siteId) {
        return Objects.requireNonNull(ledgers.get(siteId), siteId);
    }
}
