package io.edgetopk.protocol.site;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.SharedLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Bounds the heap of the certificates of all rankings of a site together. The largest rankings give way first. */
final class CertificateMemory {
    /** A capacity unit's key and row, the results of a search that has found it, and its part in deriving the next certificate. */
    private static final int BYTES_PER_UNIT = 512;

    // On a large machine the heap's share is far above the site's memory limit. Six copies of the rows let a rewind
    // derive little.
    private static final long MIN_USEFUL_HISTORY_BYTES = 32L << 20;
    private static final long USEFUL_HISTORY_BYTES_PER_UNIT = 6L * CertificateHistory.BYTES_PER_ENTRY;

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
        long usefulBytes = Math.max(MIN_USEFUL_HISTORY_BYTES, USEFUL_HISTORY_BYTES_PER_UNIT * entries.getTotalUsage());
        while (getHistoryBytes() > Math.min(maxHistoryBytes, usefulBytes)) {
            Collections.max(histories, Comparator.comparingLong(CertificateHistory::getHeapBytes))
                    .shrink();
        }
    }
}
