package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.table.KeyColumn;
import io.edgetopk.site.storage.table.KeyDictionary;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Bounds what one batch adds to the count table and to a log frame. The rankings multiply the size of its body. */
final class BatchLimits {
    /** The events of a batch are in one frame, which takes up to three times its length while it is written. */
    static final long MAX_EVENT_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8);

    /** The memory limit is checked between batches. One column of the largest body takes 56 MB. */
    private static final long MAX_NEW_KEY_BYTES = 64_000_000;

    /** Smaller batches and disks are not compared. */
    private static final long MIN_CHECKED_BYTES = 1 << 20;

    /** What a key takes in the table besides its bytes. */
    private static final int KEY_OVERHEAD_BYTES = 22;

    // What an event takes in the log, for estimates.
    private static final int ID_BYTES = 4;
    private static final int WEIGHT_BYTES = 6;
    private static final int PANE_BYTES = 3;

    // The heap that one log record takes for each of its panes until the deltas are merged: once, and in each ranking.
    private static final int DELTA_BYTES = 56;
    private static final int DELTA_REFERENCE_BYTES = 16;

    /** Those deltas have no copies, so they may take more than the log frame. */
    private static final int PANE_BYTES_PER_EVENT_BYTE = 2;

    private BatchLimits() {}

    /** Returns a message for the sender if {@code batch}, which supplies every ranking, exceeds a limit. */
    static Optional<String> findExcess(EventBatch batch, Counts counts, long maxEventBytes) {
        if (batch.getEventCount() == 0) {
            return Optional.empty();
        }
        Set<KeyColumn> keyColumns = new HashSet<>();
        Set<EventSelection> selections = new HashSet<>();
        Set<EventSelection> windowSelections = new HashSet<>();
        long logBytes = 0;
        for (RankingCounts ranking : counts.getRankings()) {
            EventSelection selection = EventSelection.of(batch, ranking);
            ProjectedColumn column = batch.getColumn(selection.projection());
            boolean hasPanes = batch.getStatedTimesMs() != null
                    && !ranking.getDefinition().window().isAllTime();

            logBytes += keyColumns.add(column.getKeys()) ? (long) ID_BYTES * batch.getEventCount() : 0;
            int bytesPerEvent =
                    (selection.projection().weightField() != null && selections.add(selection) ? WEIGHT_BYTES : 0)
                            + (hasPanes && windowSelections.add(selection) ? PANE_BYTES : 0);
            logBytes += (long) bytesPerEvent * column.getCounted().cardinality();
        }
        long paneBytes = estimatePaneBytes(batch, counts, PANE_BYTES_PER_EVENT_BYTE * maxEventBytes);
        if (paneBytes > PANE_BYTES_PER_EVENT_BYTE * maxEventBytes) {
            return Optional.of("the batch's times are spread over so many steps of windows that its counts can take "
                    + paneBytes + " bytes, and the site's heap allows " + PANE_BYTES_PER_EVENT_BYTE * maxEventBytes
                    + "; send smaller batches, sort them by time, or raise -Xmx");
        } else if (logBytes > maxEventBytes) {
            return Optional.of("the batch can take " + logBytes
                    + " bytes in the log, for all rankings together, and the site's heap allows " + maxEventBytes
                    + "; send smaller batches, or raise -Xmx");
        } else if (exceedsNewKeyLimit(keyColumns, counts.getDictionary(), MAX_NEW_KEY_BYTES)) {
            return Optional.of("the new keys of the batch take more than " + MAX_NEW_KEY_BYTES
                    + " bytes, for all rankings together; send smaller batches");
        }
        return Optional.empty();
    }

    /**
     * Returns true if the new keys of {@code batch} may not fit {@code disk}. They would get ids, and no later batch could
     * be logged before them. A disk that is nearly full is left to the write, whose failure makes the site not ready.
     */
    static boolean exceedsDiskSpace(EventBatch batch, Counts counts, Disk disk) throws IOException {
        Set<KeyColumn> keyColumns = new HashSet<>();
        for (RankingCounts ranking : counts.getRankings()) {
            keyColumns.add(batch.getColumn(ranking.getDefinition().projection()).getKeys());
        }
        if (sumKeyBytes(keyColumns) <= MIN_CHECKED_BYTES) {
            return false;
        }
        long usableBytes = disk.getUsableBytes();
        return usableBytes >= MIN_CHECKED_BYTES && exceedsNewKeyLimit(keyColumns, counts.getDictionary(), usableBytes);
    }

    /** Returns the heap that the batch can take in the panes of sliding windows, or 0 if it is too small to reach {@code maxBytes}. */
    private static long estimatePaneBytes(EventBatch batch, Counts counts, long maxBytes) {
        long maxBytesPerEvent = (long) (DELTA_BYTES + DELTA_REFERENCE_BYTES)
                * counts.getRankings().size();
        if (batch.getStatedTimesMs() == null || batch.getEventCount() * maxBytesPerEvent <= maxBytes) {
            return 0;
        }
        List<LongSummaryStatistics> secondsByRecord = summarizeSeconds(batch);
        Map<RecordProjection, Long> deltaCounts = new HashMap<>();
        long referenceCount = 0;
        for (RankingCounts ranking : counts.getRankings()) {
            if (ranking.getDefinition().window() instanceof Window.Sliding window) {
                long paneCount = 0;
                for (LongSummaryStatistics seconds : secondsByRecord) {
                    long spanMs = Math.min(window.durationMs(), 1000 * (seconds.getMax() - seconds.getMin()));
                    paneCount += Math.min(seconds.getCount(), spanMs / window.stepMs() + 1);
                }
                RecordProjection projection = ranking.getDefinition().projection();
                paneCount = Math.min(
                        paneCount, batch.getColumn(projection).getCounted().cardinality());
                deltaCounts.merge(projection, paneCount, Math::max);
                referenceCount += paneCount;
            }
        }
        return DELTA_REFERENCE_BYTES * referenceCount
                + DELTA_BYTES * deltaCounts.values().stream().reduce(0L, Long::sum);
    }

    /** Returns the distinct seconds of the events of each log record. */
    private static List<LongSummaryStatistics> summarizeSeconds(EventBatch batch) {
        List<LongSummaryStatistics> summaries = new ArrayList<>();
        for (int start = 0; start < batch.getEventCount(); start += LogRecords.MAX_ID_COUNT) {
            var seconds = new LongOpenHashSet();
            for (int index = start; index < Math.min(batch.getEventCount(), start + LogRecords.MAX_ID_COUNT); index++) {
                seconds.add(batch.getEventTimeMs(index) / 1000);
            }
            summaries.add(seconds.longStream().summaryStatistics());
        }
        return summaries;
    }

    private static long sumKeyBytes(Set<KeyColumn> keyColumns) {
        return keyColumns.stream()
                .mapToLong(keys -> keys.getKeyBytes() + (long) KEY_OVERHEAD_BYTES * keys.getSize())
                .sum();
    }

    /** New keys are told apart by their hashes, whose rare collisions do not matter to a limit. */
    private static boolean exceedsNewKeyLimit(Set<KeyColumn> keyColumns, KeyDictionary dictionary, long maxBytes) {
        if (sumKeyBytes(keyColumns) <= maxBytes) {
            return false;
        }
        var newHashes = new IntOpenHashSet();
        long newKeyBytes = 0;
        for (KeyColumn keys : keyColumns) {
            for (int index = 0; index < keys.getSize() && newKeyBytes <= maxBytes; index++) {
                int offset = keys.getOffset(index);
                byte[] key = Arrays.copyOfRange(keys.getBytes(), offset, offset + keys.getLength(index));
                int hash = dictionary.getHasher().computeHash(key);
                if (key.length > 0 && dictionary.findId(hash, key) == KeyDictionary.NO_ID && newHashes.add(hash)) {
                    newKeyBytes += key.length + KEY_OVERHEAD_BYTES;
                }
            }
        }
        return newKeyBytes > maxBytes;
    }
}
