package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.stream.IntStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Each key's sums over the entries of a set of certificates, by {@link KeyTable} id. They are exact integers, so
 * subtracting a replaced certificate gives the same state as starting anew, even after an overflow.
 */
final class EntrySums {
    private static final int ESTIMATE = 0;
    private static final int LOWER = 1;
    private static final int UPPER_LESS_BORDERS = 2;
    private static final int ENTRY_COUNT = 3;
    private static final int FIELD_COUNT = 4;

    final KeyTable keys;

    private Map<String, IndexedCertificate> sites = Map.of();
    private long[] sums = new long[0];

    /** For each ordered pair of ids, how much more of a lead the order rules prove than the guards alone. */
    private final Long2LongOpenHashMap extraLeads = new Long2LongOpenHashMap();

    EntrySums(KeyTable keys) {
        this.keys = keys;
    }

    /** Returns true if one of these certificates has an entry for {@code id}, which may be {@link KeyTable#NO_ID}. */
    boolean isTracked(int id) {
        return id != KeyTable.NO_ID && sums[FIELD_COUNT * id + ENTRY_COUNT] > 0;
    }

    int countTrackedKeys() {
        return (int) IntStream.range(0, keys.getIdLimit()).filter(this::isTracked).count();
    }

    long getEstimate(int id) {
        return sums[FIELD_COUNT * id + ESTIMATE];
    }

    long getLower(int id) {
        return sums[FIELD_COUNT * id + LOWER];
    }

    /** Returns the key's upper bound less the borders of all sites. */
    long getUpperLessBorders(int id) {
        return sums[FIELD_COUNT * id + UPPER_LESS_BORDERS];
    }

    long getExtraLead(Key first, Key second) {
        return extraLeads.get(combineIds(keys.findId(first), keys.findId(second)));
    }

    /** Makes {@code next}, by site id, the certificates in the sums. It visits only those that differ. */
    @SuppressWarnings("ReferenceEquality") // A certificate that is equal but not the same is only replaced needlessly.
    void replaceAll(Map<String, IndexedCertificate> next) {
        if (sums.length < FIELD_COUNT * keys.getIdLimit()) {
            sums = Arrays.copyOf(sums, Math.max(2 * sums.length, FIELD_COUNT * keys.getIdLimit()));
        }
        List<IndexedCertificate> replaced = sites.entrySet().stream()
                .filter(site -> site.getValue() != next.get(site.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        boolean startsAnew = 2 * replaced.size() > sites.size();
        if (startsAnew) {
            Arrays.fill(sums, 0);
            extraLeads.clear();
        } else {
            replaced.forEach(indexed -> addEntries(indexed, -1));
        }
        next.forEach((siteId, indexed) -> {
            if (startsAnew || sites.get(siteId) != indexed) {
                addEntries(indexed, 1);
            }
        });
        sites = next;
    }

    /** Returns a read-only copy without the certificates of {@code subset}. */
    EntrySums subtract(EntrySums subset) {
        EntrySums difference = new EntrySums(keys);
        difference.sums = new long[FIELD_COUNT * keys.getIdLimit()];
        Arrays.setAll(difference.sums, index -> sums[index] - subset.sums[index]);
        difference.extraLeads.putAll(extraLeads);
        subset.extraLeads.forEach((pair, lead) -> difference.extraLeads.addTo(pair, -lead));
        return difference;
    }

    /** {@code sign} is -1 to subtract entries that were added before, even if their ids have been reused since. */
    private void addEntries(IndexedCertificate indexed, int sign) {
        Certificate certificate = indexed.certificate();
        EntryList entries = certificate.getEntryList();
        int[] keyIds = indexed.keyIds();
        long border = certificate.getBorder();
        for (int index = 0; index < keyIds.length; index++) {
            Entry entry = entries.get(index);
            long estimate = certificate.getEstimate(entry);
            long guard = certificate.getGuardWidth(entry);
            int offset = FIELD_COUNT * keyIds[index];
            sums[offset + ENTRY_COUNT] += sign;
            sums[offset + ESTIMATE] += sign * estimate;
            sums[offset + LOWER] += sign * Certificate.getLowerBound(estimate, guard);
            sums[offset + UPPER_LESS_BORDERS] += sign * (certificate.getUpperBound(estimate, guard) - border);
            if (entry.predecessor() != Rule.NO_PREDECESSOR) {
                addOrderRule(indexed, index, sign);
            }
        }
    }

    private void addOrderRule(IndexedCertificate indexed, int index, int sign) {
        Certificate certificate = indexed.certificate();
        Entry entry = certificate.getEntryList().get(index);
        int predecessorIndex = certificate.findIndex(entry.predecessor());
        if (predecessorIndex < 0) {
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
