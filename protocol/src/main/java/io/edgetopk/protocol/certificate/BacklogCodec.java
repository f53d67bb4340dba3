package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The encoding of a {@link Backlog}, relative to the certificate that a diff applies to and to the diff's added keys. */
final class BacklogCodec {
    /** A raised border is expected to exceed the planned one by about this power of two less. */
    private static final int RAISED_BORDER_BITS = 3;

    /** A bit of the dormant excess that no count reaches, so that the backlogs of format 5 keep their meaning. */
    private static final long MEMORY_FULL_FLAG = 2 * Coverage.MAX_PROGRESS;

    private BacklogCodec() {}

    /** A tie key that equals that of {@code base} takes one bit, and one of its keys or of {@code addedKeys} an index. */
    static void writeBacklog(BitWriter writer, Backlog backlog, Certificate base, List<AddedKey> addedKeys) {
        writer.writeUnsigned(backlog.dormantExcess() | (backlog.isMemoryFull() ? MEMORY_FULL_FLAG : 0));
        writer.writeBoolean(backlog.raisedBorder() > 0);
        if (backlog.raisedBorder() > 0) {
            long border = base.getPlannedBorder();
            writer.writeSigned(backlog.raisedBorder() - border, DiffCodec.getOrder(border >> RAISED_BORDER_BITS));
            boolean sameTieKey = Objects.equals(backlog.tieKey(), base.backlog().tieKey());
            writer.writeBoolean(sameTieKey);
            if (!sameTieKey) {
                writer.writeNullable(backlog.tieKey(), tieKey -> {
                    int index = listKnownKeys(base, addedKeys).indexOf(tieKey);
                    writer.writeUnsigned(index + 1L);
                    if (index < 0) {
                        writer.writeKey(tieKey);
                    }
                });
            }
            writer.writeBoolean(backlog.growing());
        }
    }

    static Backlog readBacklog(BitReader reader, Certificate base, List<AddedKey> addedKeys) {
        long flaggedExcess = reader.readUnsigned();
        long dormantExcess = flaggedExcess & ~MEMORY_FULL_FLAG;
        boolean isMemoryFull = flaggedExcess != dormantExcess;
        if (!reader.readBoolean()) {
            return new Backlog(0, null, dormantExcess, false, isMemoryFull);
        }
        long border = base.getPlannedBorder();
        long raisedBorder = checkRange(
                "raisedBorder",
                border + reader.readSigned(DiffCodec.getOrder(border >> RAISED_BORDER_BITS)),
                1,
                Coverage.MAX_PROGRESS);
        Key tieKey = base.backlog().tieKey();
        if (!reader.readBoolean()) {
            tieKey = reader.readBoolean() ? readTieKey(reader, listKnownKeys(base, addedKeys)) : null;
        }
        return new Backlog(raisedBorder, tieKey, dormantExcess, reader.readBoolean(), isMemoryFull);
    }

    private static Key readTieKey(BitReader reader, List<Key> knownKeys) {
        int number = reader.readInt("tie key's number", 0, knownKeys.size());
        return number == 0 ? reader.readName() : knownKeys.get(number - 1);
    }

    /** Returns the newest key first, since a tie key is the last that the site has sent. */
    private static List<Key> listKnownKeys(Certificate base, List<AddedKey> addedKeys) {
        List<Key> keys = new ArrayList<>(base.getKeys());
        addedKeys.forEach(added -> keys.add(added.key()));
        Collections.reverse(keys);
        return keys;
    }
}
