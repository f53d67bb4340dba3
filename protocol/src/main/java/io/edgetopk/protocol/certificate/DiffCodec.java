package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.CertificateDiff.ExactCount;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The encoding of a report's diff, relative to the draft that it applies to.
 *
 * <p>A count is coded as its residual, in a code that fits the key's deviation. A count that {@link
 * Certificate#isCountDue} needs no index, so a contested key takes about six bits. A keepalive takes three bytes.
 */
public final class DiffCodec {
    /** A tick's events are expected to differ from the usual number by about this power of two less. */
    private static final int LOAD_NOISE_BITS = 3;

    /** The Golomb divisor of a residual, in deviations. */
    private static final double DIVISOR_DEVIATIONS = 1.4;

    private DiffCodec() {}

    public static byte[] encode(Certificate base, CertificateDiff diff) {
        BitWriter writer = new BitWriter();
        writer.writeBoolean(diff.eventsPerTick() != base.eventsPerTick());
        if (diff.eventsPerTick() != base.eventsPerTick()) {
            writer.writeUnsigned(diff.eventsPerTick(), 8);
        }
        writer.writeSigned(
                diff.watermark() - base.watermark() - diff.eventsPerTick(),
                getOrder(diff.eventsPerTick() >> LOAD_NOISE_BITS));
        Certificate draft = base.advanceTo(diff.watermark(), diff.eventsPerTick());

        boolean changesKeys = diff.raisedBorder() > 0
                || !diff.evictedIndexes().isEmpty()
                || !diff.addedKeys().isEmpty();
        writer.writeBoolean(changesKeys);
        if (changesKeys) {
            writer.writeUnsigned(diff.raisedBorder());
            writeIndexes(writer, diff.evictedIndexes(), draft);
            writeAddedKeys(writer, diff.addedKeys(), draft);
        }
        List<Integer> violations = diff.exactCounts().stream()
                .map(ExactCount::index)
                .filter(index -> !draft.isCountDue(draft.entries().get(index)))
                .toList();
        writeIndexes(writer, violations, draft);
        for (ExactCount exact : diff.exactCounts()) {
            writeCount(writer, draft, draft.entries().get(exact.index()), exact.count());
        }
        return writer.toByteArray();
    }

    public static CertificateDiff decode(Certificate base, byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        long eventsPerTick = reader.readBoolean()
                ? checkRange("eventsPerTick", reader.readUnsigned(8), 0, Certificate.MAX_WATERMARK)
                : base.eventsPerTick();
        long watermark =
                base.watermark() + eventsPerTick + reader.readSigned(getOrder(eventsPerTick >> LOAD_NOISE_BITS));
        Certificate draft = base.advanceTo(watermark, eventsPerTick);

        boolean changesKeys = reader.readBoolean();
        long raisedBorder = changesKeys ? reader.readUnsigned() : 0;
        BitSet evicted = changesKeys ? readIndexes(reader, draft) : new BitSet();
        List<KeyCount> added = changesKeys ? readAddedKeys(reader, draft) : List.of();
        BitSet violations = readIndexes(reader, draft);
        List<ExactCount> exactCounts = new ArrayList<>();
        for (int index = 0; index < draft.entries().size(); index++) {
            Entry entry = draft.entries().get(index);
            if (!evicted.get(index) && (violations.get(index) || draft.isCountDue(entry))) {
                exactCounts.add(new ExactCount(index, readCount(reader, draft, entry)));
            }
        }
        reader.checkEnd();
        return new CertificateDiff(
                watermark, eventsPerTick, raisedBorder, evicted.stream().boxed().toList(), exactCounts, added);
    }

    /** A count that has left its guard is coded by how far it is outside. */
    private static void writeCount(BitWriter writer, Certificate draft, Entry entry, long count) {
        if (!entry.isReported()) {
            writer.writeUnsigned(count, getOrder(draft.getPlannedBorder()));
            return;
        }
        long residual = count - draft.getEstimate(entry);
        long guard = draft.getGuardWidth(entry);

        boolean outside = guard > 0 && Math.abs(residual) > guard;
        if (guard > 0) {
            writer.writeBoolean(outside);
        }
        if (outside) {
            writer.writeBoolean(residual < 0);
            writer.writeUnsigned(Math.abs(residual) - guard - 1, getOrder((long) draft.getDeviation(entry)));
        } else {
            writer.writeResidual(residual, getDivisor(draft, entry, guard));
        }
    }

    private static long readCount(BitReader reader, Certificate draft, Entry entry) {
        if (!entry.isReported()) {
            return reader.readUnsigned(getOrder(draft.getPlannedBorder()));
        }
        long guard = draft.getGuardWidth(entry);

        if (guard > 0 && reader.readBoolean()) {
            int sign = reader.readBoolean() ? -1 : 1;
            return draft.getEstimate(entry)
                    + sign * (guard + 1 + reader.readUnsigned(getOrder((long) draft.getDeviation(entry))));
        }
        return draft.getEstimate(entry) + reader.readResidual(getDivisor(draft, entry, guard));
    }

    private static void writeAddedKeys(BitWriter writer, List<KeyCount> added, Certificate draft) {
        KeyListCodec.writeKeys(writer, added.stream().map(KeyCount::key).toList(), draft.getKeys());
        long previous = draft.getPlannedBorder();
        long step = previous >> 6;
        for (KeyCount keyCount : added) {
            writer.writeSigned(keyCount.count() - previous, getOrder(step));
            step = Math.abs(keyCount.count() - previous);
            previous = keyCount.count();
        }
    }

    private static List<KeyCount> readAddedKeys(BitReader reader, Certificate draft) {
        List<KeyCount> added = new ArrayList<>();
        long previous = draft.getPlannedBorder();
        long step = previous >> 6;
        for (Key key : KeyListCodec.readKeys(reader, draft.getKeys())) {
            long count = checkRange("count", previous + reader.readSigned(getOrder(step)), 0, draft.watermark());
            added.add(new KeyCount(key, count));
            step = Math.abs(count - previous);
            previous = count;
        }
        return added;
    }

    private static void writeIndexes(BitWriter writer, List<Integer> indexes, Certificate draft) {
        writer.writeUnsigned(indexes.size());
        int previous = -1;
        for (int index : indexes) {
            writer.writeUnsigned(index - previous - 1L, getGapOrder(draft, indexes.size()));
            previous = index;
        }
    }

    private static BitSet readIndexes(BitReader reader, Certificate draft) {
        int entryCount = draft.entries().size();
        int indexCount = reader.readInt("index count", 0, entryCount);
        BitSet indexes = new BitSet();
        long index = -1;
        for (int remaining = indexCount; remaining > 0; remaining--) {
            index += 1 + reader.readUnsigned(getGapOrder(draft, indexCount));
            indexes.set((int) checkRange("entry index", index, 0, entryCount - 1));
        }
        return indexes;
    }

    /** Indexes cluster among the largest keys, so the typical gap is below the mean. */
    private static int getGapOrder(Certificate draft, int indexCount) {
        return getOrder(draft.entries().size() / (3L * indexCount));
    }

    private static long getDivisor(Certificate draft, Entry entry, long guard) {
        return Math.max(Math.max(1, guard / 2), Math.round(DIVISOR_DEVIATIONS * draft.getDeviation(entry)));
    }

    /** Returns the order of the exponential Golomb code for values near {@code typicalValue}. */
    private static int getOrder(long typicalValue) {
        return Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(typicalValue));
    }
}
