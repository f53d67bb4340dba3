package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Each key's sums over the entries of a set of certificates, by {@link KeyTable} id. They are exact integers, so
 * subtracting a replaced certificate gives the same state as starting anew, even after an overflow.
 *
 * <p>A site bounds a name by its entry, or else by the entry of its locator, or else by the border. Each sum is relative to
 * the next of those, so a name's total is its own sum plus its locator's plus the borders.
 */
final class EntrySums {
    private static final int ESTIMATE = 0;
    private static final int LOWER = 1;

    /** A locator has no lower bound, so that field has the sum by which its entries are below the borders. */
    private static final int BORDER_DEFICIT = LOWER;

    private static final int UPPER_LESS_BORDERS = 2;
    private static final int COARSE_UPPER = 3;
    private static final int FIELD_COUNT = 4;

    /** {@link #COARSE_UPPER} sums the upper bounds without this many low bits, so it cannot overflow. */
    private static final int COARSE_SHIFT = 20;

    final KeyTable keys;

    private final Map<String, IndexedCertificate> sites = new HashMap<>();
    private long[] sums = new long[0];

    /** For each ordered pair of ids, how much more of a lead the order rules prove than the guards alone. */
    private final Long2LongOpenHashMap extraLeads = new Long2LongOpenHashMap();

    /** The index of each locator's entry in the certificate that is being added, by the locator's value. */
    private final Int2IntOpenHashMap locatorIndexes = new Int2IntOpenHashMap();

    EntrySums(Locators locators) {
        keys = new KeyTable(locators);
        locatorIndexes.defaultReturnValue(-1);
    }

    IndexedCertificate getCertificate(String siteId) {
        return Objects.requireNonNull(sites.get(siteId), siteId);
    }

    long getEstimate(int id) {
        return getField(id, ESTIMATE) + getField(keys.findLocatorId(id), ESTIMATE);
    }

    long getLower(int id) {
        return keys.isUsed(id) && !keys.getKey(id).isLocator() ? getField(id, LOWER) : 0;
    }

    /** Returns the key's upper bound less the borders of all sites. */
    long getUpperLessBorders(int id) {
        return getField(id, UPPER_LESS_BORDERS) + getField(keys.findLocatorId(id), UPPER_LESS_BORDERS);
    }

    /**
     * Returns how far the entries of a locator, which may be {@link KeyTable#NO_ID}, are below their sites' borders. A name that is
     * dormant at any site gets this back, since a locator's entry says nothing about it there.
     */
    long getBorderDeficit(int locatorId) {
        return getField(locatorId, BORDER_DEFICIT);
    }

    private long getField(int id, int field) {
        return id == KeyTable.NO_ID ? 0 : sums[FIELD_COUNT * id + field];
    }

    /** Returns true if the upper bounds of one key's entries sum to more than {@code maxSum}, give or take 2^20 for each site. A locator's count twice. */
    boolean hasKeyAbove(long maxSum) {
        for (int offset = COARSE_UPPER; offset < sums.length; offset += FIELD_COUNT) {
            if (sums[offset] > maxSum >> COARSE_SHIFT) {
                return true;
            }
        }
        return false;
    }

    long getExtraLead(Key first, Key second) {
        return extraLeads.get(combineIds(keys.findId(first), keys.findId(second)));
    }

    /** Makes {@code next}, by site id, the certificates in the sums. It visits only those that differ. */
    @SuppressWarnings("ReferenceEquality") // A certificate that is equal but not the same is only replaced needlessly.
    void replaceAll(Map<String, Certificate> next) {
        List<String> replacedIds = sites.entrySet().stream()
                .filter(site -> site.getValue().certificate() != next.get(site.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        boolean startsAnew = 2 * replacedIds.size() > sites.size();
        if (startsAnew) {
            Arrays.fill(sums, 0);
            extraLeads.clear();
        }
        for (String siteId : replacedIds) {
            if (!startsAnew) {
                addEntries(getCertificate(siteId), -1);
            }
            if (!next.containsKey(siteId)) {
                var unused = Objects.requireNonNull(sites.remove(siteId)).replaceWith(Certificate.EMPTY, keys);
            }
        }
        next.forEach((siteId, certificate) -> {
            IndexedCertificate old = sites.get(siteId);
            if (startsAnew || old == null || old.certificate() != certificate) {
                IndexedCertificate indexed = Objects.requireNonNullElse(old, IndexedCertificate.EMPTY)
                        .replaceWith(certificate, keys);
                sites.put(siteId, indexed);
                addEntries(indexed, 1);
            }
        });
    }

    /** {@code sign} is -1 to subtract entries that were added before. */
    private void addEntries(IndexedCertificate indexed, int sign) {
        if (sums.length < FIELD_COUNT * keys.getIdLimit()) {
            sums = Arrays.copyOf(sums, Math.max(2 * sums.length, FIELD_COUNT * keys.getIdLimit()));
        }
        Certificate certificate = indexed.certificate();
        EntryList entries = certificate.getEntryList();
        int[] keyIds = indexed.keyIds();
        long border = certificate.getBorder();
        indexLocators(entries);
        for (int index = 0; index < keyIds.length; index++) {
            Entry entry = entries.get(index);
            long estimate = certificate.getEstimate(entry);
            long guard = certificate.getGuardWidth(entry);
            int offset = FIELD_COUNT * keyIds[index];
            sums[offset + ESTIMATE] += sign * estimate;
            long upper = certificate.getUpperBound(estimate, guard);
            sums[offset + UPPER_LESS_BORDERS] += sign * (upper - border);
            if (entry.key().isLocator()) {
                sums[offset + BORDER_DEFICIT] += sign * Math.max(0, border - upper);
                sums[offset + COARSE_UPPER] += sign * (upper >> (COARSE_SHIFT - 1));
            } else {
                sums[offset + LOWER] += sign * Certificate.getLowerBound(estimate, guard);
                sums[offset + COARSE_UPPER] += sign * (upper >> COARSE_SHIFT);
                int locatorIndex =
                        locatorIndexes.isEmpty() ? -1 : locatorIndexes.get(keys.getLocatorValue(keyIds[index]));
                if (locatorIndex >= 0) {
                    Entry locator = entries.get(locatorIndex);
                    sums[offset + ESTIMATE] -= sign * certificate.getEstimate(locator);
                    sums[offset + UPPER_LESS_BORDERS] -= sign * (certificate.getUpperBound(locator) - border);
                }
            }
            if (entry.predecessor() != Rule.NO_PREDECESSOR) {
                addOrderRule(indexed, index, sign);
            }
        }
    }

    private void indexLocators(EntryList entries) {
        locatorIndexes.clear();
        for (int index = 0; keys.hasLocators() && index < entries.size(); index++) {
            if (entries.getKey(index).isLocator()) {
                locatorIndexes.put(entries.getKey(index).getLocatorValue(), index);
            }
        }
    }

    /** A locator's entry has no lower bound, so it leads nothing. */
    private void addOrderRule(IndexedCertificate indexed, int index, int sign) {
        Certificate certificate = indexed.certificate();
        Entry entry = certificate.getEntryList().get(index);
        int predecessorIndex = certificate.findIndex(entry.predecessor());
        if (predecessorIndex < 0
                || certificate.getEntryList().getKey(predecessorIndex).isLocator()) {
            return;
        }
        Entry predecessor = certificate.getEntryList().get(predecessorIndex);
        long leadByRule = certificate.getEstimate(predecessor)
                - certificate.getEstimate(entry)
                - certificate.getSlack(predecessor, entry);
        long leadByGuards = certificate.getLowerBound(predecessor) - certificate.getUpperBound(entry);
        long pair = combineIds(indexed.keyIds()[predecessorIndex], indexed.keyIds()[index]);
        long change = sign * (leadByRule - leadByGuards);
        if (leadByRule > leadByGuards && extraLeads.addTo(pair, change) == -change) {
            extraLeads.remove(pair);
        }
    }

    private static long combineIds(int firstId, int secondId) {
        return (long) firstId << Integer.SIZE | Integer.toUnsignedLong(secondId);
    }
}
