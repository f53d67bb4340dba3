package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import io.edgetopk.protocol.certificate.DiffCodec.Step;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import io.edgetopk.protocol.codec.RangeCoder;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** One diff in a report, with its bit-packed part written or read, and its due counts still to be coded. */
final class DiffLayout {
    /** The first added key is expected to exceed the border by about this power of two less. */
    private static final int BORDER_EXCESS_BITS = 6;

    /** Indexes cluster among the largest keys, so the typical gap is the mean divided by this. */
    private static final long GAP_CLUSTERING = 3;

    final Certificate draft;

    private final Certificate base;

    /** When read, its exact counts lack the due ones. */
    private final CertificateDiff diff;

    private final int[] dueIndexes;
    private final long[] dueCounts;

    private DiffLayout(Certificate base, Certificate draft, CertificateDiff diff, int[] dueIndexes, long[] dueCounts) {
        this.base = base;
        this.draft = draft;
        this.diff = diff;
        this.dueIndexes = dueIndexes;
        this.dueCounts = dueCounts;
    }

    /**
     * Writes the bit-packed part of {@code step}, and appends its added keys to {@code keys}.
     *
     * @param previousRecordCount the number of new records in the report's previous diff, or 0
     */
    static DiffLayout write(
            BitWriter writer, Step step, long previousRecordCount, List<Key> keys, WireAccounting.Listener account) {
        CertificateDiff diff = step.diff();
        Certificate draft = step.draft();
        EntryList entries = draft.getEntryList();
        CoverageCodec.writeAdvance(writer, step.base(), draft, previousRecordCount);
        writer.accountBits(account, Cause.COVERAGE, 1);
        writer.writeBoolean(diff.changesKeys());
        if (diff.changesKeys()) {
            writeBacklog(writer, diff.backlog(), step.base());
            writeIndexes(writer, diff.evictedIndexes(), entries.size());
            writeAddedKeys(writer, diff.addedKeys(), draft);
            writeDormantKeys(writer, diff, draft);
            diff.addedKeys().forEach(added -> keys.add(added.key()));
        }
        writer.accountBits(account, Cause.ENTRY_CHANGE, diff.evictedIndexes().size());
        List<Integer> violations = new ArrayList<>();
        List<IndexedCount> packed = new ArrayList<>();
        List<IndexedCount> due = new ArrayList<>();
        for (IndexedCount exact : diff.exactCounts()) {
            Entry entry = entries.get(exact.index());
            boolean isDue = draft.isCountDue(entry);
            (isDue && entry.isReported() ? due : packed).add(exact);
            if (!isDue) {
                violations.add(exact.index());
            }
        }
        writeIndexes(writer, violations, entries.size());
        CountCodec counts = new CountCodec(draft);
        packed.forEach(exact -> counts.writeCount(writer, entries.get(exact.index()), exact.count()));
        writer.accountBits(account, Cause.REPAIR, packed.size());
        return new DiffLayout(
                step.base(),
                draft,
                diff,
                due.stream().mapToInt(IndexedCount::index).toArray(),
                due.stream().mapToLong(IndexedCount::count).toArray());
    }

    /** Reads a diff, and takes its added keys from {@code keys}. */
    static DiffLayout read(
            BitReader reader,
            Certificate base,
            long previousRecordCount,
            Iterator<Key> keys,
            UnaryOperator<Key> interner) {
        Certificate draft = CoverageCodec.readAdvance(reader, base, previousRecordCount);
        EntryList entries = draft.getEntryList();
        boolean changesKeys = reader.readBoolean();
        Backlog backlog = changesKeys ? readBacklog(reader, base) : Backlog.NONE;
        BitSet removed = changesKeys ? readIndexes(reader, entries.size()) : new BitSet();
        List<Integer> evicted = removed.stream().boxed().toList();
        List<AddedKey> added = changesKeys ? readAddedKeys(reader, draft, keys, interner) : List.of();
        List<IndexedCount> deactivations = new ArrayList<>();
        List<IndexedCount> reactivations = new ArrayList<>();
        if (changesKeys && reader.readBoolean()) {
            readIndexes(reader, entries.size()).stream()
                    .forEach(index -> deactivations.add(
                            new IndexedCount(index, draft.getEstimate(entries.get(index)) + reader.readSigned(0))));
            deactivations.forEach(deactivation -> removed.set(deactivation.index()));
            readIndexes(reader, entries.size() + added.size()).stream()
                    .forEach(index -> reactivations.add(new IndexedCount(
                            index, reader.readUnsigned(DiffCodec.getOrder(draft.getPlannedBorder())))));
        }
        BitSet reported = readIndexes(reader, entries.size());
        BitSet due = draft.findDueIndexes();
        reported.or(due);
        reported.andNot(removed);
        List<IndexedCount> packed = new ArrayList<>();
        IntArrayList dueIndexes = new IntArrayList();
        CountCodec counts = new CountCodec(draft);
        for (int index = reported.nextSetBit(0); index >= 0; index = reported.nextSetBit(index + 1)) {
            if (due.get(index) && entries.get(index).isReported()) {
                dueIndexes.add(index);
            } else {
                packed.add(new IndexedCount(index, counts.readCount(reader, entries.get(index))));
            }
        }
        CertificateDiff diff = new CertificateDiff(
                draft.coverage(),
                draft.progressPerTick(),
                backlog,
                evicted,
                packed,
                added,
                deactivations,
                reactivations);
        return new DiffLayout(base, draft, diff, dueIndexes.toIntArray(), new long[dueIndexes.size()]);
    }

    boolean hasCounts() {
        return dueIndexes.length > 0
                || !diff.exactCounts().isEmpty()
                || !diff.addedKeys().isEmpty();
    }

    /** Returns the number of due counts. {@code groups} has the increments of the report's earlier diffs. */
    int codeDueCounts(RangeCoder coder, List<SharedIncrements> groups) {
        SharedIncrements shared = SharedIncrements.findOrAdd(groups, base.coverage(), draft.coverage());
        new DueCountCoder(base, draft, shared).codeCounts(coder, dueIndexes, dueCounts);
        return dueIndexes.length;
    }

    /** Applies a diff that has been read, once its due counts are decoded. */
    Step createStep() {
        List<IndexedCount> counts = new ArrayList<>(diff.exactCounts().size() + dueIndexes.length);
        int position = 0;
        for (IndexedCount packed : diff.exactCounts()) {
            for (; position < dueIndexes.length && dueIndexes[position] < packed.index(); position++) {
                counts.add(new IndexedCount(dueIndexes[position], dueCounts[position]));
            }
            counts.add(packed);
        }
        for (; position < dueIndexes.length; position++) {
            counts.add(new IndexedCount(dueIndexes[position], dueCounts[position]));
        }
        CertificateDiff complete = new CertificateDiff(
                diff.coverage(),
                diff.progressPerTick(),
                diff.backlog(),
                diff.evictedIndexes(),
                counts,
                diff.addedKeys(),
                diff.deactivations(),
                diff.reactivations());
        return new Step(base, draft, complete, draft.apply(complete));
    }

    /** A tie key that equals that of {@code base} takes one bit. */
    static void writeBacklog(BitWriter writer, Backlog backlog, Certificate base) {
        writer.writeUnsigned(backlog.raisedBorder());
        writer.writeUnsigned(backlog.dormantExcess());
        if (backlog.raisedBorder() > 0) {
            Key tieKey = backlog.tieKey();
            boolean sameTieKey = Objects.equals(tieKey, base.backlog().tieKey());
            writer.writeBoolean(sameTieKey);
            if (!sameTieKey) {
                KeyListCodec.writeKeys(writer, tieKey == null ? List.of() : List.of(tieKey), base.getKeys());
            }
            writer.writeBoolean(backlog.growing());
        }
    }

    static Backlog readBacklog(BitReader reader, Certificate base) {
        long raisedBorder = reader.readUnsigned();
        long dormantExcess = reader.readUnsigned();
        if (raisedBorder == 0) {
            return new Backlog(raisedBorder, null, dormantExcess, false);
        }
        Key tieKey = reader.readBoolean()
                ? base.backlog().tieKey()
                : KeyListCodec.readKeys(reader, base.getKeys()).stream()
                        .findFirst()
                        .orElse(null);
        return new Backlog(raisedBorder, tieKey, dormantExcess, reader.readBoolean());
    }

    private static void writeAddedKeys(BitWriter writer, List<AddedKey> addedKeys, Certificate draft) {
        writer.writeUnsigned(addedKeys.size());
        long previous = draft.getPlannedBorder();
        long step = previous >> BORDER_EXCESS_BITS;
        for (AddedKey added : addedKeys) {
            writer.writeSigned(added.count() - previous, DiffCodec.getOrder(step));
            writer.writeBoolean(added.rising());
            if (!added.key().isLocator()) {
                writer.writeBoolean(added.requested());
            }
            step = Math.abs(added.count() - previous);
            previous = added.count();
        }
    }

    private static List<AddedKey> readAddedKeys(
            BitReader reader, Certificate draft, Iterator<Key> keys, UnaryOperator<Key> interner) {
        List<AddedKey> added = new ArrayList<>();
        long previous = draft.getPlannedBorder();
        long step = previous >> BORDER_EXCESS_BITS;
        for (Key key : takeKeys(keys, reader.readInt("key count"))) {
            long count = checkRange(
                    "count",
                    previous + reader.readSigned(DiffCodec.getOrder(step)),
                    0,
                    draft.coverage().total());
            added.add(new AddedKey(
                    interner.apply(key), count, reader.readBoolean(), !key.isLocator() && reader.readBoolean()));
            step = Math.abs(count - previous);
            previous = count;
        }
        return added;
    }

    private static List<Key> takeKeys(Iterator<Key> keys, int keyCount) {
        List<Key> taken = new ArrayList<>();
        while (taken.size() < keyCount && keys.hasNext()) {
            taken.add(keys.next());
        }
        checkRange("key count", keyCount, 0, taken.size());
        return taken;
    }

    private static void writeDormantKeys(BitWriter writer, CertificateDiff diff, Certificate draft) {
        boolean hasChanges =
                !diff.deactivations().isEmpty() || !diff.reactivations().isEmpty();
        writer.writeBoolean(hasChanges);
        if (hasChanges) {
            List<Entry> entries = draft.entries();
            writeIndexes(
                    writer,
                    diff.deactivations().stream().map(IndexedCount::index).toList(),
                    entries.size());
            diff.deactivations()
                    .forEach(deactivation -> writer.writeSigned(
                            deactivation.count() - draft.getEstimate(entries.get(deactivation.index())), 0));
            writeIndexes(
                    writer,
                    diff.reactivations().stream().map(IndexedCount::index).toList(),
                    entries.size() + diff.addedKeys().size());
            diff.reactivations()
                    .forEach(reactivation ->
                            writer.writeUnsigned(reactivation.count(), DiffCodec.getOrder(draft.getPlannedBorder())));
        }
    }

    private static void writeIndexes(BitWriter writer, List<Integer> indexes, int indexLimit) {
        writer.writeUnsigned(indexes.size());
        int previous = -1;
        for (int index : indexes) {
            writer.writeUnsigned(index - previous - 1L, getGapOrder(indexLimit, indexes.size()));
            previous = index;
        }
    }

    private static BitSet readIndexes(BitReader reader, int indexLimit) {
        int indexCount = reader.readInt("index count", 0, indexLimit);
        BitSet indexes = new BitSet();
        long index = -1;
        for (int remaining = indexCount; remaining > 0; remaining--) {
            index += 1 + reader.readUnsigned(getGapOrder(indexLimit, indexCount));
            indexes.set((int) checkRange("entry index", index, 0, indexLimit - 1));
        }
        return indexes;
    }

    private static int getGapOrder(int indexLimit, int indexCount) {
        return DiffCodec.getOrder(indexLimit / (GAP_CLUSTERING * indexCount));
    }
}
