package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.CertificateDiff.ExactCount;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.ArrayList;
import java.util.List;

/** The encoding of a report's diff. It depends on the draft that the diff applies to. */
public final class DiffCodec {
    private static final int WATERMARK_ORDER = 14;
    private static final int COUNT_ORDER = 7;

    private DiffCodec() {}

    public static byte[] encode(Certificate draft, CertificateDiff diff) {
        BitWriter writer = new BitWriter();
        writer.writeUnsigned(diff.watermark() - draft.watermark(), WATERMARK_ORDER);
        writer.writeUnsigned(diff.raisedBorder());
        writeIndexes(writer, diff.evictedIndexes());
        writeIndexes(writer, diff.exactCounts().stream().map(ExactCount::index).toList());
        for (ExactCount exact : diff.exactCounts()) {
            writer.writeSigned(
                    exact.count() - draft.entries().get(exact.index()).anchorCount(), COUNT_ORDER);
        }
        writer.writeList(diff.addedKeys(), added -> {
            writer.writeUnsigned(added.count(), COUNT_ORDER);
            writer.writeKey(added.key());
        });
        return writer.toByteArray();
    }

    public static CertificateDiff decode(Certificate draft, byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        long watermark = draft.watermark() + reader.readUnsigned(WATERMARK_ORDER);
        long raisedBorder = reader.readUnsigned();
        List<Integer> evicted = readIndexes(reader, draft);
        List<ExactCount> exactCounts = new ArrayList<>();
        for (int index : readIndexes(reader, draft)) {
            exactCounts.add(
                    new ExactCount(index, draft.entries().get(index).anchorCount() + reader.readSigned(COUNT_ORDER)));
        }
        List<KeyCount> added = reader.readList(() -> {
            long count = reader.readUnsigned(COUNT_ORDER);
            return new KeyCount(reader.readKey(), count);
        });
        reader.checkEnd();
        return new CertificateDiff(watermark, raisedBorder, evicted, exactCounts, added);
    }

    private static void writeIndexes(BitWriter writer, List<Integer> indexes) {
        writer.writeUnsigned(indexes.size());
        int previous = -1;
        for (int index : indexes) {
            writer.writeUnsigned(index - previous - 1L);
            previous = index;
        }
    }

    private static List<Integer> readIndexes(BitReader reader, Certificate draft) {
        int entryCount = draft.entries().size();
        List<Integer> indexes = new ArrayList<>();
        long index = -1;
        for (int remaining = reader.readInt("index count", 0, entryCount); remaining > 0; remaining--) {
            index = checkRange("entry index", index + 1 + reader.readUnsigned(), 0, entryCount - 1);
            indexes.add((int) index);
        }
        return indexes;
    }
}
