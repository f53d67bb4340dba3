package io.edgetopk.site.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The batches that the next sync saves: their log records, and the results that hold if it succeeds.
 *
 * <p>Adding a batch changes no state, except that new keys get ids with a count of 0. A failed write therefore has
 * nothing to undo.
 */
final class CommitGroup {
    private static final int MAX_EVENTS_PER_RECORD = 8192;

    private record Completion(Consumer<AppendResult> callback, AppendResult result) {}

    private final StoreState state;
    private final ByteWriter records = new ByteWriter();
    private final List<Completion> completions = new ArrayList<>();
    /** The sender states as they will be after this group. */
    private final Map<Sender, long[]> senderStates = new HashMap<>();

    private final int[] ids = new int[MAX_EVENTS_PER_RECORD];
    private long eventCount;

    CommitGroup(StoreState state) {
        this.state = state;
    }

    boolean isEmpty() {
        return completions.isEmpty();
    }

    ByteWriter getRecords() {
        return records;
    }

    void addBatch(EventBatch batch, Consumer<AppendResult> callback) throws IOException {
        String producerId = batch.getProducerId();
        addResult(producerId == null ? writeBatch(batch) : writeProducerBatch(batch, producerId), callback);
    }

    void addResult(AppendResult result, Consumer<AppendResult> callback) {
        completions.add(new Completion(callback, result));
    }

    /** Gives every batch {@code refusal}: even a duplicate or a conflict can refer to a batch of this group. */
    void refuseAll(AppendResult.Refused refusal) {
        completions.replaceAll(completion -> new Completion(completion.callback(), refusal));
        records.clear();
    }

    /** Calls the callbacks, and empties the group. */
    void complete() {
        completions.forEach(completion -> completion.callback().accept(completion.result()));
        completions.clear();
        records.clear();
        senderStates.clear();
        eventCount = 0;
    }

    private AppendResult writeProducerBatch(EventBatch batch, String producerId) throws IOException {
        Sender producer = Sender.forProducer(producerId);
        long[] previous = getSenderState(producer);
        AppendResult verdict =
                ProducerState.checkSequence(previous, producerId, batch.getSequence(), batch.getFingerprint());
        if (verdict != null) {
            return verdict;
        }
        AppendResult.Saved saved = writeBatch(batch);
        LogRecords.writeProducerBatch(
                records, producer, batch.getFingerprint(), (int) (saved.watermark() - saved.first() + 1));
        senderStates.put(
                producer, ProducerState.addBatch(previous, batch.getFingerprint(), saved.first(), saved.watermark()));
        return saved;
    }

    private AppendResult.Saved writeBatch(EventBatch batch) throws IOException {
        return batch.hasSourceRanges() ? writeNewOffsets(batch) : writeEvents(batch, 0, 0);
    }

    private AppendResult.Saved writeNewOffsets(EventBatch batch) throws IOException {
        var newEvents = new EventBatch();
        newEvents.reset(batch.getBytes());
        Map<String, Sender> sourcesByName = new HashMap<>();
        Map<Sender, OffsetRanges> rangesBySource = new LinkedHashMap<>();
        int expiredCount = 0;
        for (int i = 0; i < batch.getEventCount(); i++) {
            EventBatch.SourceRange range = batch.getSourceRange(i);
            OffsetRanges.Verdict verdict = OffsetRanges.Verdict.NEW;
            if (range != null) {
                Sender source = sourcesByName.computeIfAbsent(range.source(), Sender::forSource);
                OffsetRanges ranges = rangesBySource.get(source);
                if (ranges == null) {
                    ranges = new OffsetRanges(getSenderState(source));
                    rangesBySource.put(source, ranges);
                }
                verdict = ranges.addIfNew(range.start(), range.end());
            }
            if (verdict == OffsetRanges.Verdict.NEW) {
                newEvents.addKey(batch.getKeyOffset(i), batch.getKeyLength(i));
            } else if (verdict == OffsetRanges.Verdict.EXPIRED) {
                expiredCount++;
            }
        }
        for (Map.Entry<Sender, OffsetRanges> entry : rangesBySource.entrySet()) {
            long[] added = entry.getValue().getAddedRanges();
            if (added.length > 0) {
                LogRecords.writeSourceRanges(records, entry.getKey(), added);
                senderStates.put(entry.getKey(), OffsetRanges.addRanges(getSenderState(entry.getKey()), added));
            }
        }
        return writeEvents(newEvents, batch.getEventCount() - newEvents.getEventCount() - expiredCount, expiredCount);
    }

    private AppendResult.Saved writeEvents(EventBatch batch, int repeatedCount, int expiredCount) {
        int count = batch.getEventCount();
        long first = state.getWatermark() + eventCount + 1;
        CountTable table = state.getCounts().getTable();
        for (int start = 0; start < count; start += ids.length) {
            int idCount = Math.min(ids.length, count - start);
            table.resolveIds(batch, start, idCount, ids);
            LogRecords.writeEvents(records, ids, idCount, table.getKeyCount());
        }
        eventCount += count;
        return new AppendResult.Saved(first, first + count - 1, false, repeatedCount, expiredCount);
    }

    private long[] getSenderState(Sender sender) throws IOException {
        long[] pending = senderStates.get(sender);
        return pending == null ? state.getSenders().getState(sender) : pending;
    }
}
