package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.simulator.cluster.ReplicatedLog;
import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers after every entry of the replicated log, on every replica. A barrier can follow any entry, so
 * each of these answers is one that a client can read.
 */
public final class AnswerChecker {
    public static final long FRESHNESS_BOUND_US = 2 * Scheduler.SECOND_US;

    private record Answers(Optional<Answer> main, Optional<Answer> reachable) {}

    private final Map<String, Ledger> ledgers;
    private final ExactRanking mainRanking;
    private final ExactRanking reachableRanking;
    private final List<Answers> answersByIndex = new ArrayList<>();
    private final Map<String, TrueCertificates> certificates = new LinkedHashMap<>();
    private @Nullable Answer latest;
    private @Nullable Answer latestReachable;
    private long checkedCount;
    private long term;
    private long expiryMs;

    /** {@code ledgers} is by site id, and {@code keys} by key id. */
    public AnswerChecker(Map<String, Ledger> ledgers, List<Key> keys) {
        this.ledgers = ledgers;
        this.mainRanking = new ExactRanking(ledgers, keys);
        this.reachableRanking = new ExactRanking(ledgers, keys);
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
            if (isNewVersion(latest, answer)) {
                checkProgress(answer);
                checkStatus(answer);
                mainRanking.check(answer);
                latest = answer;
            }
            checkStaleFlags(answer, stampedAtUs);
        });
        answers.reachable().ifPresent(answer -> {
            if (isNewVersion(latestReachable, answer)) {
                checkStatus(answer);
                reachableRanking.check(answer);
                latestReachable = answer;
            }
            checkStaleFlags(answer, stampedAtUs);
        });
        certificates.forEach((siteId, check) -> protocol.getCertificate(siteId).ifPresent(check::check));
    }

    /** Starts again at index 0, after the loss of every coordinator disk. Versions must still increase. */
    public void handleLogErased() {
        answersByIndex.clear();
    }

    public Optional<Answer> getLatest() {
        return Optional.ofNullable(latest);
    }

    public Optional<Answer> getLatestReachable() {
        return Optional.ofNullable(latestReachable);
    }

    public long getCheckedCount() {
        return checkedCount;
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

    private boolean isNewVersion(@Nullable Answer previous, Answer answer) {
        if (answer.equals(previous)) {
            return false;
        }
        if (previous != null && answer.version() <= previous.version()) {
            throw new PromiseViolation(
                    "P3: version=" + answer.version() + " follows a different answer of version=" + previous.version());
        }
        checkedCount++;
        return true;
    }

    /** No site is dropped, and within a generation the counted events only grow, on one branch of the ledger. */
    private void checkProgress(Answer answer) {
        for (Answer.Site before : latest == null ? List.<Answer.Site>of() : latest.sites()) {
            Answer.Site after = findSite(answer, before.id())
                    .orElseThrow(() -> new PromiseViolation("P4: version=" + answer.version() + " drops " + before));
            Ledger ledger = getLedger(before.id());
            if (after.generation() < before.generation()
                    || (after.generation() == before.generation()
                            && !ledger.includes(
                                    ledger.findBatch(after.watermark()), ledger.findBatch(before.watermark())))) {
                throw new PromiseViolation(
                        "P3: version=" + answer.version() + " has " + after + ", which lacks events of " + before);
            }
        }
    }

    private void checkStatus(Answer answer) {
        for (Answer.Site site : answer.sites()) {
            if (answer.status() == Answer.Status.LIVE && site.stale() && site.state() != Answer.SiteState.RETIRED) {
                throw new PromiseViolation("P4: version=" + answer.version() + " is live with " + site);
            }
            if (site.state() == Answer.SiteState.LOG_LOST
                    && !getLedger(site.id()).hasSeveralBranches()) {
                throw new PromiseViolation("P1: " + site + " has never had its disk replaced");
            }
        }
        if ((answer.status() == Answer.Status.BLOCKED) != (answer.blockedReason() != null)) {
            throw new PromiseViolation("P4: version=" + answer.version() + " has status=" + answer.status()
                    + " and blockedReason=" + answer.blockedReason());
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
