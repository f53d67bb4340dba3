package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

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
    private static final int ENTRY_COUNT = 4;
    private static final int FIELD_COUNT = 5;

    /** {@link #COARSE_UPPER} sums the upper bounds without this many low bits, so it cannot overflow. */
    private static final int COARSE_SHIFT = 20;

    final KeyTable keys;

    private long[] sums = new long[0];

    /** For each ordered pair of ids, how much more of a lead the order rules prove than the guards alone. */
    private final Long2LongOpenHashMap extraLeads = new Long2LongOpenHashMap();

    EntrySums(KeyTable keys) {
        this.keys = keys;
    }

    /** Returns true if the key with {@code id}, which may be {@link KeyTable#NO_ID}, has an entry in these sums. */
    boolean hasEntries(int id) {
        return getField(id, ENTRY_COUNT) > 0;
    }

    int countKeys() {
        int keyCount = 0;
        for (int id = 0; id < keys.getIdLimit(); id++) {
            keyCount += hasEntries(id) ? 1 : 0;
        }
        return keyCount;
    }

    long getEstimate(int id) {
        return hasEntries(id) ? getField(id, ESTIMATE) + getField(keys.findLocatorId(id), ESTIMATE) : 0;
    }

    long getLower(int id) {
        return hasEntries(id) && !keys.isLocator(id) ? getField(id, LOWER) : 0;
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

    void clear() {
        Arrays.fill(sums, 0);
        extraLeads.clear();
    }

    /** Call before reading, if the key table may have grown. */
    void coverAllIds() {
        if (sums.length < FIELD_COUNT * keys.getIdLimit()) {
            sums = Arrays.copyOf(sums, Math.max(2 * sums.length, FIELD_COUNT * keys.getIdLimit()));
        }
    }

    /** Returns the sums over the certificates of both. */
    EntrySums plus(EntrySums other) {
        EntrySums total = new EntrySums(keys);
        total.addSums(this);
        total.addSums(other);
        return total;
    }

    void addSums(EntrySums other) {
        coverAllIds();
        int length = Math.min(other.sums.length, FIELD_COUNT * keys.getIdLimit());
        for (int offset = 0; offset < length; offset++) {
            sums[offset] += other.sums[offset];
        }
        other.extraLeads.long2LongEntrySet().fastForEach(lead -> addLead(lead.getLongKey(), lead.getLongValue()));
    }

    /**
     * Adds a certificate's entries, or subtracts them if {@code sign} is -1. By then its ids may stand for other keys.
     *
     * @param joins the certificate's {@link KeyTable#findJoins joins}
     */
    void addEntries(IndexedCertificate indexed, int[] joins, int sign) {
        coverAllIds();
        Certificate certificate = indexed.certificate();
        int[] keyIds = indexed.keyIds();
        long border = certificate.getBorder();
        Entry entry = certificate.createEntryView();
        Entry other = certificate.createEntryView();
        for (int index = 0; index < keyIds.length; index++) {
            long estimate = certificate.getEstimate(entry.moveTo(index));
            long guard = certificate.getGuardWidth(entry);
            long upper = certificate.getUpperBound(estimate, guard);
            boolean isLocator = entry.isLocator();
            int offset = FIELD_COUNT * keyIds[index];
            sums[offset + ESTIMATE] += sign * estimate;
            sums[offset + LOWER] +=
                    sign * (isLocator ? Math.max(0, border - upper) : Certificate.getLowerBound(estimate, guard));
            sums[offset + UPPER_LESS_BORDERS] += sign * (upper - border);
            sums[offset + COARSE_UPPER] += sign * (upper >> (isLocator ? COARSE_SHIFT - 1 : COARSE_SHIFT));
            sums[offset + ENTRY_COUNT] += sign;
            if (entry.predecessor() != Rule.NO_PREDECESSOR) {
                addOrderRule(indexed, entry, keyIds[index], other, sign);
            }
        }
        for (int position = 0; position < joins.length; position += 2) {
            int offset = FIELD_COUNT * keyIds[joins[position]];
            Entry locator = other.moveTo(joins[position + 1]);
            sums[offset + ESTIMATE] -= sign * certificate.getEstimate(locator);
            sums[offset + UPPER_LESS_BORDERS] -= sign * (certificate.getUpperBound(locator) - border);
        }
    }

    /** A locator's entry has no lower bound, so it leads nothing. {@code predecessor} is a view that this method moves. */
    private void addOrderRule(IndexedCertificate indexed, Entry entry, int id, Entry predecessor, int sign) {
        Certificate certificate = indexed.certificate();
        int predecessorIndex = certificate.findIndex(entry.predecessor());
        if (predecessorIndex < 0 || predecessor.moveTo(predecessorIndex).isLocator()) {
            return;
        }
        long leadByRule = certificate.getEstimate(predecessor)
                - certificate.getEstimate(entry)
                - certificate.getSlack(predecessor, entry);
        long leadByGuards = certificate.getLowerBound(predecessor) - certificate.getUpperBound(entry);
        long pair = combineIds(indexed.keyIds()[predecessorIndex], id);
        if (leadByRule > leadByGuards) {
            addLead(pair, sign * (leadByRule - leadByGuards));
        }
    }

    private void addLead(long pair, long change) {
        if (extraLeads.addTo(pair, change) == -change) {
            extraLeads.remove(pair);
        }
    }

    private static long combineIds(int firstId, int secondId) {
        return (long) firstId << Integer.SIZE | Integer.toUnsignedLong(secondId);
    }
}
