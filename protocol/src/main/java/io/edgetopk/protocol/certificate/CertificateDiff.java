package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.KeyCount;
import java.util.List;

/**
 * What a report changes in a certificate. Indexes refer to the entries before the change, in ascending order.
 *
 * @param raisedBorder the border, if the site could not track every key above the planned one; otherwise 0
 */
public record CertificateDiff(
        long watermark,
        long eventsPerTick,
        long raisedBorder,
        List<Integer> evictedIndexes,
        List<ExactCount> exactCounts,
        List<KeyCount> addedKeys) {

    /** A new anchor for the entry at {@code index}. */
    public record ExactCount(int index, long count) {}

    /** Returns the diff that leaves {@code certificate} as it is. */
    public static CertificateDiff createEmpty(Certificate certificate) {
        return new CertificateDiff(
                certificate.watermark(),
                certificate.eventsPerTick(),
                certificate.raisedBorder(),
                List.of(),
                List.of(),
                List.of());
    }

    public CertificateDiff withAddedKeys(List<KeyCount> keys) {
        return new CertificateDiff(watermark, eventsPerTick, raisedBorder, evictedIndexes, exactCounts, keys);
    }
}
