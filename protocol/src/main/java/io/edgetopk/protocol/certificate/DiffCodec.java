package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * The encoding of a report's diff, relative to the certificate that it extends.
 *
 * <p>A count that {@link Certificate#isCountDue} needs no index, so a contested key takes about six bits. A keepalive takes three bytes.
 *
 * <p>A version 2 diff ends with bits of the new certificate's digest: its padding, and one more byte if it has counts.
 * The digest covers the whole stream, so a divergence fails this check in every later report too.
 */
public final class DiffCodec {
    /** A tick's progress is expected to differ from the usual one by about this power of two less. */
    private static final int LOAD_NOISE_BITS = 3;

    /** The first added key is expected to exceed the border by about this power of two less. */
    private static final int BORDER_EXCESS_BITS = 6;

    /** Indexes cluster among the largest keys, so the typical gap is the mean divided by this. */
    private static final long GAP_CLUSTERING = 3;

    private static final int PROGRESS_PER_TICK_ORDER = 8;

    /** A diff with the certificate that results from it. */
    public record Step(CertificateDiff diff, Certificate certificate) {}

    private DiffCodec() {}

    /** Encodes {@code step}. {@code draft} is {@code base} advanced to the diff's cut. */
    public static byte[] encode(Certificate base, Certificate draft, Step step) {
        CertificateDiff diff = step.diff();
        boolean isVersion1 = base.formatVersion() == 1;
        BitWriter writer = new BitWriter();
        writer.writeBoolean(diff.progressPerTick() != base.progressPerTick());
        if (diff.progressPerTick() != base.progressPerTick()) {
            writer.writeUnsigned(diff.progressPerTick(), PROGRESS_PER_TICK_ORDER);
        }
        writer.writeSigned(
                diff.coverage().progress() - base.coverage().progress() - diff.progressPerTick(),
                getOrder(diff.progressPerTick() >> LOAD_NOISE_BITS));
        if (!isVersion1) {
            CoverageCodec.writeChange(writer, base.coverage(), diff.coverage());
        }
        writer.accountBits(Cause.COVERAGE, 1);
        writer.writeBoolean(diff.changesKeys());
        if (diff.changesKeys()) {
            writeBacklog(writer, diff.backlog(), base);
            writeIndexes(writer, diff.evictedIndexes(), draft.entries().size());
            writeAddedKeys(writer, diff.addedKeys(), draft);
            if (!isVersion1) {
                writeDormantKeys(writer, diff, draft);
            }
        }
        writer.accountBits(Cause.ENTRY_CHANGE, diff.evictedIndexes().size());
        List<Integer> violations = diff.exactCounts().stream()
                .map(IndexedCount::index)
                .filter(index -> !draft.isCountDue(draft.entries().get(index)))
                .toList();
        writeIndexes(writer, violations, draft.entries().size());
        writer.accountBits(draft.expiredShare() > 0 ? Cause.EXPIRY : Cause.REPAIR, 0);
        CountCodec counts = new CountCodec(draft);
        for (IndexedCount exact : diff.exactCounts()) {
            Entry entry = draft.entries().get(exact.index());
            counts.writeCount(writer, entry, exact.count());
            Cause cause = draft.isCountDue(entry) ? Cause.EXACT_COUNT : Cause.REPAIR;
            writer.accountBits(draft.expiredShare() > 0 ? Cause.EXPIRY : cause, 1);
        }
        if (!isVersion1) {
            writer.writeBits(
                    CertificateCodec.computeDigest(step.certificate()),
                    getMinCheckWidth(diff) + writer.getPaddingWidth());
        }
        return writer.toByteArray();
    }

    /**
     * Decodes a diff and applies it to {@code base}.
     *
     * @param interner returns the instance to keep of each added key
     * @throws MalformedDataException if the diff is invalid, or the site has derived another certificate
     */
    public static Step decode(Certificate base, byte[] bytes, UnaryOperator<Key> interner) {
        BitReader reader = new BitReader(bytes);
        boolean isVersion1 = base.formatVersion() == 1;
        long progressPerTick = reader.readBoolean()
                ? checkRange("progressPerTick", reader.readUnsigned(PROGRESS_PER_TICK_ORDER), 0, Coverage.MAX_PROGRESS)
                : base.progressPerTick();
        long progress = base.coverage().progress()
                + progressPerTick
                + reader.readSigned(getOrder(progressPerTick >> LOAD_NOISE_BITS));
        Coverage coverage = isVersion1
                ? Coverage.createAllTime(progress)
                : CoverageCodec.readChange(reader, base.coverage(), progress);
        Certificate draft = base.advanceTo(coverage, progressPerTick);
        int entryCount = draft.entries().size();

        boolean changesKeys = reader.readBoolean();
        Backlog backlog = changesKeys ? readBacklog(reader, base) : Backlog.NONE;
        BitSet removed = changesKeys ? readIndexes(reader, entryCount) : new BitSet();
        List<Integer> evicted = removed.stream().boxed().toList();
        List<AddedKey> added = changesKeys ? readAddedKeys(reader, draft, interner) : List.of();
        List<IndexedCount> sleeps = new ArrayList<>();
        List<IndexedCount> wakes = new ArrayList<>();
        if (changesKeys && !isVersion1 && reader.readBoolean()) {
            readIndexes(reader, entryCount).stream()
                    .forEach(index -> sleeps.add(new IndexedCount(
                            index, draft.getEstimate(draft.entries().get(index)) + reader.readSigned(0))));
            sleeps.forEach(sleep -> removed.set(sleep.index()));
            readIndexes(reader, entryCount + added.size()).stream()
                    .forEach(index -> wakes.add(
                            new IndexedCount(index, reader.readUnsigned(getOrder(draft.getPlannedBorder())))));
        }

        BitSet violations = readIndexes(reader, entryCount);
        List<IndexedCount> exactCounts = new ArrayList<>();
        CountCodec counts = new CountCodec(draft);
        for (int index = removed.nextClearBit(0); index < entryCount; index = removed.nextClearBit(index + 1)) {
            Entry entry = draft.entries().get(index);
            if (violations.get(index) || draft.isCountDue(entry)) {
                exactCounts.add(new IndexedCount(index, counts.readCount(reader, entry)));
            }
        }
        CertificateDiff diff =
                new CertificateDiff(coverage, progressPerTick, backlog, evicted, exactCounts, added, sleeps, wakes);
        Certificate certificate = draft.apply(diff);
        if (!isVersion1) {
            int width = getMinCheckWidth(diff) + reader.getPaddingWidth();
            if (reader.readBits(width) != (CertificateCodec.computeDigest(certificate) & ((1 << width) - 1))) {
                throw new MalformedDataException("the site's certificate has another digest: the stream has diverged");
            }
        }
        reader.checkEnd();
        return new Step(diff, certificate);
    }

    /** Returns the order of the exponential Golomb code for values near {@code typicalValue}. */
    static int getOrder(long typicalValue) {
        return Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(typicalValue));
    }

    /** A tie key that equals that of {@code base} takes one bit. */
    static void writeBacklog(BitWriter writer, Backlog backlog, Certificate base) {
        writer.writeUnsigned(backlog.raisedBorder());
        if (base.formatVersion() == 1) {
            return;
        }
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
        long dormantExcess = base.formatVersion() == 1 ? 0 : reader.readUnsigned();
        if (base.formatVersion() == 1 || raisedBorder == 0) {
            return new Backlog(raisedBorder, null, dormantExcess, false);
        }
        Key tieKey = reader.readBoolean()
                ? base.backlog().tieKey()
                : KeyListCodec.readKeys(reader, base.getKeys()).stream()
                        .findFirst()
                        .orElse(null);
        return new Backlog(raisedBorder, tieKey, dormantExcess, reader.readBoolean());
    }

    private static int getMinCheckWidth(CertificateDiff diff) {
        return diff.exactCounts().isEmpty() && diff.addedKeys().isEmpty() ? 0 : Byte.SIZE;
    }

    private static void writeAddedKeys(BitWriter writer, List<AddedKey> addedKeys, Certificate draft) {
        writer.accountBits(Cause.ENTRY_CHANGE, 0);
        KeyListCodec.writeKeys(writer, addedKeys.stream().map(AddedKey::key).toList(), draft.getKeys());
        writer.accountBits(Cause.KEY_NAME_UP, addedKeys.size());
        long previous = draft.getPlannedBorder();
        long step = previous >> BORDER_EXCESS_BITS;
        for (AddedKey added : addedKeys) {
            writer.writeSigned(added.count() - previous, getOrder(step));
            if (draft.formatVersion() > 1) {
                writer.writeBoolean(added.rising());
            }
            step = Math.abs(added.count() - previous);
            previous = added.count();
        }
    }

    private static List<AddedKey> readAddedKeys(BitReader reader, Certificate draft, UnaryOperator<Key> interner) {
        List<AddedKey> added = new ArrayList<>();
        long previous = draft.getPlannedBorder();
        long step = previous >> BORDER_EXCESS_BITS;
        for (Key key : KeyListCodec.readKeys(reader, draft.getKeys())) {
            long count = checkRange(
                    "count",
                    previous + reader.readSigned(getOrder(step)),
                    0,
                    draft.coverage().total());
            added.add(new AddedKey(interner.apply(key), count, draft.formatVersion() > 1 && reader.readBoolean()));
            step = Math.abs(count - previous);
            previous = count;
        }
        return added;
    }

    private static void writeDormantKeys(BitWriter writer, CertificateDiff diff, Certificate draft) {
        boolean hasChanges = !diff.sleeps().isEmpty() || !diff.wakes().isEmpty();
        writer.writeBoolean(hasChanges);
        if (hasChanges) {
            List<Entry> entries = draft.entries();
            writeIndexes(writer, diff.sleeps().stream().map(IndexedCount::index).toList(), entries.size());
            diff.sleeps()
                    .forEach(sleep ->
                            writer.writeSigned(sleep.count() - draft.getEstimate(entries.get(sleep.index())), 0));
            writeIndexes(
                    writer,
                    diff.wakes().stream().map(IndexedCount::index).toList(),
                    entries.size() + diff.addedKeys().size());
            diff.wakes().forEach(wake -> writer.writeUnsigned(wake.count(), getOrder(draft.getPlannedBorder())));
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
        return getOrder(indexLimit / (GAP_CLUSTERING * indexCount));
    }
}
