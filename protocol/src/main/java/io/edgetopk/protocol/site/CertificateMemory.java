package io.edgetopk.protocol.site;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.SharedLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Bounds the heap of the certificates of all rankings of a site together. The largest rankings give way first. */
final class CertificateMemory {
    /** A capacity unit's key and row, and what deriving the next certificate takes for it meanwhile. */
    static final int BYTES_PER_UNIT = 320;

    /** In capacity units. */
    final SharedLimit entries;

    private final long maxHistoryBytes;
    private final List<CertificateHistory> histories = new ArrayList<>();

    CertificateMemory(long heapBytes) {
        entries = new SharedLimit(HeapShare.ENTRIES.computeBytes(heapBytes) / BYTES_PER_UNIT);
        maxHistoryBytes = HeapShare.CERTIFICATE_HISTORY.computeBytes(heapBytes);
    }

    void addHistory(CertificateHistory history) {
        histories.add(history);
    }

    void removeHistory(CertificateHistory history) {
        histories.remove(history);
    }

    long getHistoryBytes() {
        long bytes = 0;
        for (CertificateHistory history : histories) {
            bytes += history.getHeapBytes();
        }
        return bytes;
    }

    /** Call it after a history has grown. */
    void shrinkHistories() {
        while (getHistoryBytes() > maxHistoryBytes) {
            Collections.max(histories, Comparator.comparingLong(CertificateHistory::getHeapBytes))
                    .shrink();
        }
    }
}
