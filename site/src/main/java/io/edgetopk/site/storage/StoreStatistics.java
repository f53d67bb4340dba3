package io.edgetopk.site.storage;

import io.edgetopk.site.storage.retained.RetentionStatistics;

/**
 * An immutable view of a store's gauges and counters. Counters start at 0 in each process.
 *
 * @param coldEntryCount entries in cold-key files; a key can have one in each file
 * @param logBytes the log written since the last snapshot
 * @param diskFull true if the last write of the log or of a snapshot failed
 * @param coldLookupCount keys that were looked up on disk
 * @param coldScanCount queries that read all cold keys
 * @param futureEventCount events whose time was after that of their acknowledgement
 */
public record StoreStatistics(
        long watermark,
        int memoryKeyCount,
        long tableBytes,
        long coldEntryCount,
        long coldBytes,
        long logBytes,
        int senderCount,
        boolean diskFull,
        long writtenBytes,
        long commitCount,
        long snapshotCount,
        long spillCount,
        long coldLookupCount,
        long coldScanCount,
        long futureEventCount,
        RetentionStatistics retained) {}
