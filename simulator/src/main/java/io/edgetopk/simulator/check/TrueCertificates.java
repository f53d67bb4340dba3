package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The premise of every proof: each committed certificate of one site is true of that site's events.
 *
 * <p>A false certificate gives a wrong ranking only if two keys also change order within its error, which the planner
 * makes rare. This check fails at once.
 */
final class TrueCertificates {
    private final String siteId;
    private final Map<String, ExpectedLog> expectedLogs;
    private final RankingDefinition definition;
    private final List<Key> keys;
    private final Map<Key, Integer> keyIds;
    private Certificate checked = Certificate.EMPTY;
    private boolean hasDormantKeys;
    private boolean hasHadRoundedCount;
    private boolean hasHadLocatedKey;
    private long[] counts;
    private long maxBorder;

    TrueCertificates(
            String siteId,
            Map<String, ExpectedLog> expectedLogs,
            RankingDefinition definition,
            List<Key> keys,
            Map<Key, Integer> keyIds) {
        this.siteId = siteId;
        this.expectedLogs = expectedLogs;
        this.definition = definition;
        this.keys = keys;
        this.keyIds = keyIds;
        counts = new long[keys.size()];
    }

    /** Returns a check for the site that takes over this one's certificate. */
    TrueCertificates copy() {
        var copy = new TrueCertificates(siteId, expectedLogs, definition, keys, keyIds);
        copy.maxBorder = maxBorder;
        return copy;
    }

    /** Returns whether the latest certificate is true only by the offset of a dormant key. */
    boolean hasDormantKeys() {
        return hasDormantKeys;
    }

    /** Returns whether a certificate has been true only by the entry of a locator. */
    boolean hasHadLocatedKey() {
        return hasHadLocatedKey;
    }

    boolean hasHadRoundedCount() {
        return hasHadRoundedCount;
    }

    /** Returns the true count of {@code key} at the latest certificate's cut, plus the most headroom: an eighth of it or of a border. */
    long getMaxOffset(Key key) {
        long count = counts[Objects.requireNonNull(keyIds.get(key))];
        return count + Math.max(count, maxBorder) / 8;
    }

    @SuppressWarnings("ReferenceEquality") // It only saves the work of checking an immutable value twice.
    void check(Certificate certificate, Locators locators, ToLongFunction<Key> untrackedBound) {
        if (certificate == checked) {
            return;
        }
        checked = certificate;
        maxBorder = Math.max(maxBorder, certificate.getPlannedBorder());
        hasDormantKeys = false;
        counts = computeCounts(certificate.coverage());
        Map<Key, Long> locatorBounds = new HashMap<>();
        var tracked = new boolean[keys.size()];
        for (Entry entry : certificate.entries()) {
            if (entry.key().isLocator()) {
                locatorBounds.put(entry.key(), certificate.getUpperBound(entry));
                checkLocator(certificate, entry);
            } else {
                tracked[getKeyId(entry)] = true;
                checkEntry(certificate, entry);
            }
        }
        for (int keyId = 0; keyId < counts.length; keyId++) {
            if (tracked[keyId] || counts[keyId] == 0) {
                continue;
            }
            Long locatorBound =
                    locatorBounds.isEmpty() ? null : locatorBounds.get(locators.computeLocator(keys.get(keyId)));
            boolean isAboveBorder = counts[keyId] > certificate.getUntrackedBound(keys.get(keyId));
            hasDormantKeys |= locatorBound == null ? isAboveBorder : counts[keyId] > locatorBound;
            hasHadLocatedKey |= locatorBound != null && isAboveBorder && counts[keyId] <= locatorBound;
            if (counts[keyId] > untrackedBound.applyAsLong(keys.get(keyId))) {
                throw createViolation("untracked key=" + keys.get(keyId) + " has count=" + counts[keyId]
                        + ", above its bound=" + untrackedBound.applyAsLong(keys.get(keyId)));
            }
        }
    }

    private long[] computeCounts(Coverage coverage) {
        var sums = new long[keys.size()];
        long startMs = coverage.windowStartMs();
        Objects.requireNonNull(expectedLogs.get(siteId))
                .addCounts(sums, definition, coverage.first(), coverage.watermark(), startMs);
        for (Coverage.MergedLog merged : coverage.mergedLogs()) {
            expectedLogs.values().stream()
                    .filter(log -> log.hasLogId(merged.logId()))
                    .findFirst()
                    .orElseThrow(() -> createViolation(merged + " is the log of no site"))
                    .addCounts(sums, definition, merged.first(), merged.watermark(), startMs);
        }
        return sums;
    }

    /** Its upper bound is checked with each name that has no entry. */
    private void checkLocator(Certificate certificate, Entry entry) {
        if (certificate.getLowerBound(entry) != 0 || certificate.findIndex(entry.predecessor()) >= 0) {
            throw createViolation(entry.key() + " has a lower bound or an order rule");
        }
    }

    private void checkEntry(Certificate certificate, Entry entry) {
        long count = counts[getKeyId(entry)];
        if (count < certificate.getLowerBound(entry) || count > certificate.getUpperBound(entry)) {
            throw createViolation(entry + " has count=" + count + ", outside its guard");
        }
        hasHadRoundedCount |= certificate.getAnchorError(entry) > 0 && count != certificate.getEstimate(entry);
        int predecessorIndex = certificate.findIndex(entry.predecessor());
        if (predecessorIndex >= 0) {
            Entry predecessor = certificate.entries().get(predecessorIndex);
            long lead = counts[getKeyId(predecessor)] - count;
            long certifiedLead = certificate.getEstimate(predecessor)
                    - certificate.getEstimate(entry)
                    - certificate.getSlack(predecessor, entry);
            if (lead < certifiedLead) {
                throw createViolation(entry + " trails its predecessor by " + lead + ", certified " + certifiedLead);
            }
        }
    }

    private int getKeyId(Entry entry) {
        Integer keyId = keyIds.get(entry.key());
        if (keyId == null) {
            throw createViolation("key=" + entry.key() + " was never sent to any site");
        }
        return keyId;
    }

    private PromiseViolation createViolation(String description) {
        return new PromiseViolation(
                "P2 certificate: site=" + siteId + " at watermark=" + checked.watermark() + ": " + description);
    }
}
