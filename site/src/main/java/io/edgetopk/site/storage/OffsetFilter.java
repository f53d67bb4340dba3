package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.site.storage.dedup.CountedOffsets;
import io.edgetopk.site.storage.dedup.OffsetRanges;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderTable;
import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the records of one {@link CommitGroup} whose source offsets were counted before, and logs the other offsets. */
final class OffsetFilter {
    /** What the group's earlier batches add to the saved offsets. */
    private final Map<Sender, OffsetRanges> pendingBySource = new HashMap<>();

    /**
     * Sets the index of each repeated record of {@code batch} in {@code repeated}, and writes the new ranges to {@code output}.
     * It writes nothing if it returns a refusal.
     */
    Optional<AppendResult.Refused> filterBatch(
            EventBatch batch, SenderTable senders, BitSet repeated, ByteWriter output) throws IOException {
        Map<Sender, IntArrayList> recordsBySource = groupRecords(batch);
        for (Map.Entry<Sender, IntArrayList> source : recordsBySource.entrySet()) {
            var saved = new CountedOffsets(senders, source.getKey());
            for (int record : sortByOffset(batch, source.getValue())) {
                EventBatch.SourceRange range = getRange(batch, record);
                CountedOffsets.Result result = saved.findOffset(range.start());
                if (result == CountedOffsets.Result.UNKNOWN) {
                    return Optional.of(new AppendResult.Refused(
                            AppendResult.Reason.OFFSET_TOO_OLD,
                            "offset " + range.start() + " of source " + range.source()
                                    + " may have been counted: release 0.1.0 did not keep its range"));
                } else if (result == CountedOffsets.Result.REPEATED) {
                    repeated.set(record);
                }
            }
        }
        recordsBySource.forEach((source, records) -> writeNewRanges(batch, source, records, repeated, output));
        return Optional.empty();
    }

    void clear() {
        pendingBySource.clear();
    }

    /** Of two records that overlap, the first in the batch counts. */
    private void writeNewRanges(
            EventBatch batch, Sender source, IntArrayList records, BitSet repeated, ByteWriter output) {
        OffsetRanges pending = pendingBySource.get(source);
        var added = new OffsetRanges();
        for (int index = 0; index < records.size(); index++) {
            int record = records.getInt(index);
            EventBatch.SourceRange range = getRange(batch, record);
            if (!repeated.get(record)
                    && ((pending != null && pending.contains(range.start()))
                            || !added.addIfNew(range.start(), range.end()))) {
                repeated.set(record);
            }
        }
        long[] ranges = added.toArray();
        if (ranges.length > 0) {
            LogRecords.writeSourceRanges(output, source, ranges);
        }
        if (pending == null) {
            pendingBySource.put(source, added);
        } else {
            pending.addAll(added);
        }
    }

    private static Map<Sender, IntArrayList> groupRecords(EventBatch batch) {
        Map<Sender, IntArrayList> recordsBySource = new LinkedHashMap<>();
        Map<String, IntArrayList> recordsByName = new HashMap<>();
        for (int record = 0; record < batch.getEventCount(); record++) {
            EventBatch.SourceRange range = batch.getSourceRange(record);
            if (range != null) {
                IntArrayList records = recordsByName.get(range.source());
                if (records == null) {
                    records = recordsBySource.computeIfAbsent(
                            Sender.forSource(range.source()), unused -> new IntArrayList());
                    recordsByName.put(range.source(), records);
                }
                records.add(record);
            }
        }
        return recordsBySource;
    }

    /** The merge sort takes linear time for the usual, ascending offsets. */
    private static int[] sortByOffset(EventBatch batch, IntArrayList records) {
        int[] sorted = records.toIntArray();
        IntArrays.mergeSort(
                sorted,
                (left, right) -> Long.compare(
                        getRange(batch, left).start(), getRange(batch, right).start()));
        return sorted;
    }

    private static EventBatch.SourceRange getRange(EventBatch batch, int record) {
        return requireNonNull(batch.getSourceRange(record));
    }
}
