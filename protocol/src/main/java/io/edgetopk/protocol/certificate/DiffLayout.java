package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import io.edgetopk.protocol.certificate.CoverageCodec.NewEvents;
import io.edgetopk.protocol.certificate.DiffCodec.Step;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One diff in a report, with its bit-packed part written or read, and its due counts still to be coded. A diff is <i>quiet</i>, and
 * takes one bit, if the previous one predicts its coverage and it neither changes keys nor repairs a count.
 */
final class DiffLayout {
    /** The first added key is expected to exceed the border by about this power of two less. */
    private static final int BORDER_EXCESS_BITS = 6;

    /** Indexes cluster among the largest keys, so the typical gap is the mean divided by this. */
    private static final long GAP_CLUSTERING = 3;

    /** The entries of {@code base} may have been overwritten by those of {@code draft}. */
    final Certificate base;

    final Certificate draft;

    /** When read, the due counts are 0 until {@link DueCountCoder} has decoded them. */
    final ExactCounts counts;

    /** When read, it has no exact counts. */
    private final CertificateDiff diff;

    private DiffLayout(Certificate base, Certificate draft, CertificateDiff diff, ExactCounts counts) {
        this.base = base;
        this.draft = draft;
        this.diff = diff;
        this.counts = counts;
    }

    /**
     * Writes the bit-packed part of {@code step}, and appends its added keys to {@code keys}.
     *
     * @param previous the events of the report's previous diff, or null for its first
     */
    static DiffLayout write(
            BitWriter writer,
            Step step,
            @Nullable NewEvents previous,
            List<Key> keys,
            WireAccounting.Listener account) {
        CertificateDiff diff = step.diff();
        Certificate draft = step.draft();
        EntryList entries = draft.getEntryList();
        // A repair is identified by its position among the entries that have no due count.
        List<Integer> violations = new ArrayList<>();
        List<IndexedCount> packed = new ArrayList<>();
        ExactCounts counts = new ExactCounts();
        counts.reset(diff.exactCounts().size());
        for (IndexedCount exact : diff.exactCounts()) {
            Entry entry = entries.get(exact.index());
            boolean isDue = draft.isCountDue(entry);
            counts.add(exact.index(), exact.count(), isDue && entry.isReported());
            if (!isDue || !entry.isReported()) {
                packed.add(exact);
            }
            if (!isDue) {
                violations.add(exact.index() - (counts.size() - 1 - violations.size()));
            }
        }
        boolean isQuiet = previous != null
                && violations.isEmpty()
                && !diff.changesKeys()
                && CoverageCodec.isPredicted(step.base(), draft, previous);
        if (previous != null) {
            writer.writeBoolean(isQuiet);
        }
        if (!isQuiet) {
            CoverageCodec.writeAdvance(writer, step.base(), draft, previous);
        }
        writer.accountBits(account, Cause.COVERAGE, 1);
        if (!isQuiet) {
            writeKeyChanges(writer, step, keys);
            writer.accountBits(
                    account, Cause.ENTRY_CHANGE, diff.evictedIndexes().size());
            writeIndexes(writer, violations, entries.size());
        }
        CountCodec codec = new CountCodec(draft);
        packed.forEach(exact -> codec.writeCount(writer, entries.get(exact.index()), exact.count()));
        writer.accountBits(account, Cause.REPAIR, packed.size());
        return new DiffLayout(step.base(), draft, diff, counts);
    }

    /** Reads a diff into {@code counts} and the result, advances {@code editor} to its cut, and takes its added keys from {@code keys}. */
    static DiffLayout read(
            BitReader reader,
            CertificateEditor editor,
            @Nullable NewEvents previous,
            Iterator<Key> keys,
            ExactCounts counts) {
        Certificate base = editor.getDraft();
        boolean isQuiet = false;
        if (previous != null && reader.readBoolean()) {
            isQuiet = true;
            CoverageCodec.advanceAsPredicted(editor, previous);
        } else {
            CoverageCodec.readAdvance(reader, editor, previous);
        }
        Certificate draft = editor.getDraft();
        EntryList entries = draft.getEntryList();
        boolean changesKeys = !isQuiet && reader.readBoolean();
        BitSet removed = changesKeys ? readIndexes(reader, entries.size()) : new BitSet(0);
        List<Integer> evicted =
                removed.isEmpty() ? List.of() : removed.stream().boxed().toList();
        List<AddedKey> added = changesKeys ? readAddedKeys(reader, draft, keys) : List.of();
        Backlog backlog = changesKeys ? BacklogCodec.readBacklog(reader, draft, added) : Backlog.NONE;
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
        readCounts(reader, draft, isQuiet ? new BitSet(0) : readIndexes(reader, entries.size()), removed, counts);
        CertificateDiff diff = new CertificateDiff(
                draft.coverage(),
                draft.progressPerTick(),
                backlog,
                evicted,
                List.of(),
                added,
                deactivations,
                reactivations);
        return new DiffLayout(base, draft, diff, counts);
    }

    boolean hasCounts() {
        return counts.size() > 0 || !diff.addedKeys().isEmpty();
    }

    NewEvents getNewEvents() {
        return NewEvents.between(base.coverage(), draft.coverage());
    }

    /** Applies a diff that has been read with {@code editor}, once its due counts are decoded. */
    CertificateUpdate applyTo(CertificateEditor editor) {
        return diff.createUpdate(draft, editor.apply(diff, counts).finish());
    }

    private static void writeKeyChanges(BitWriter writer, Step step, List<Key> keys) {
        CertificateDiff diff = step.diff();
        writer.writeBoolean(diff.changesKeys());
        if (diff.changesKeys()) {
            writeIndexes(writer, diff.evictedIndexes(), step.draft().entries().size());
            writeAddedKeys(writer, diff.addedKeys(), step.draft());
            BacklogCodec.writeBacklog(writer, diff.backlog(), step.draft(), diff.addedKeys());
            writeDormantKeys(writer, diff, step.draft());
            diff.addedKeys().forEach(added -> keys.add(added.key()));
        }
    }

    private static void readCounts(
            BitReader reader, Certificate draft, BitSet repaired, BitSet removed, ExactCounts counts) {
        int entryCount = draft.entries().size();
        CountCodec codec = new CountCodec(draft);
        Entry entry = draft.createEntryView();
        counts.reset(entryCount);
        int nextRepaired = repaired.nextSetBit(0);
        int position = 0;
        for (int index = 0; index < entryCount; index++) {
            if (draft.isCountDue(entry.moveTo(index)) && !removed.get(index)) {
                counts.add(index, entry.isReported() ? 0 : codec.readCount(reader, entry), entry.isReported());
            } else if (position++ == nextRepaired) {
                nextRepaired = repaired.nextSetBit(position);
                counts.add(index, codec.readCount(reader, entry), /* isDue= */ false);
            }
        }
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

    private static List<AddedKey> readAddedKeys(BitReader reader, Certificate draft, Iterator<Key> keys) {
        List<AddedKey> added = new ArrayList<>();
        long previous = draft.getPlannedBorder();
        long step = previous >> BORDER_EXCESS_BITS;
        for (Key key : takeKeys(keys, reader.readInt("key count"))) {
            long count = checkRange(
                    "count",
                    previous + reader.readSigned(DiffCodec.getOrder(step)),
                    0,
                    draft.coverage().total());
            added.add(new AddedKey(key, count, reader.readBoolean(), !key.isLocator() && reader.readBoolean()));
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
        BitSet indexes = new BitSet(indexCount == 0 ? 0 : indexLimit);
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
