package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import java.util.List;

/**
 * What a report changes in a certificate. Indexes refer to the entries before the change, in ascending order.
 *
 * @param exactCounts new anchors
 * @param deactivations entries that become dormant, with their offsets
 * @param reactivations dormant keys that get an entry, with their old offsets. The indexes continue into {@code addedKeys}.
 */
public record CertificateDiff(
        Coverage coverage,
        long progressPerTick,
        Backlog backlog,
        List<Integer> evictedIndexes,
        List<IndexedCount> exactCounts,
        List<AddedKey> addedKeys,
        List<IndexedCount> deactivations,
        List<IndexedCount> reactivations) {
    /** A count for the entry at {@code index}. */
    public record IndexedCount(int index, long count) {}

    /**
     * A new entry.
     *
     * @param rising true if most of its count is recent
     * @param requested true for a name that the rule of its locator {@link Rule#requestsNames requests}. It starts watched and exact.
     */
    public record AddedKey(Key key, long count, boolean rising, boolean requested) {
        public AddedKey(Key key, long count, boolean rising) {
            this(key, count, rising, false);
        }
    }

    /** Returns the diff that leaves {@code certificate} as it is. */
    public static CertificateDiff createEmpty(Certificate certificate) {
        return new CertificateDiff(
                certificate.coverage(),
                certificate.progressPerTick(),
                certificate.backlog(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    /** Returns the key and the offset of each of {@link #deactivations}. {@code draft} is what this diff applies to. */
    public List<KeyCount> getDeactivatedKeys(Certificate draft) {
        return resolveKeys(deactivations, draft);
    }

    /** Returns the key and the old offset of each of {@link #reactivations}. */
    public List<KeyCount> getReactivatedKeys(Certificate draft) {
        return resolveKeys(reactivations, draft);
    }

    /** Returns the update to {@code certificate}, which is this diff applied to {@code draft}. */
    CertificateUpdate createUpdate(Certificate draft, Certificate certificate) {
        return new CertificateUpdate(certificate, getReactivatedKeys(draft), getDeactivatedKeys(draft));
    }

    boolean changesKeys() {
        return !(backlog.isEmpty()
                && evictedIndexes.isEmpty()
                && addedKeys.isEmpty()
                && deactivations.isEmpty()
                && reactivations.isEmpty());
    }

    private List<KeyCount> resolveKeys(List<IndexedCount> counts, Certificate draft) {
        if (counts.isEmpty()) {
            return List.of();
        }
        List<Key> keys = draft.getKeys();
        return counts.stream()
                .map(count -> new KeyCount(
                        count.index() < keys.size()
                                ? keys.get(count.index())
                                : addedKeys.get(count.index() - keys.size()).key(),
                        count.count()))
                .toList();
    }
}
