package io.edgetopk.benchmarks.replay;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Stamp;
import java.util.List;

/** An entry of the replicated log, with the answers that it proved. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record RecordedEntry(Stamp stamp, byte[] command, List<Proof> proofs) {
    /** Checksums of a ranking's keys in their order, and of their bounds. The second is linear in the counts. */
    record Proof(String rankingName, long keyChecksum, long countChecksum) {
        static Proof of(String rankingName, Answer answer) {
            long keyChecksum = 0;
            long countChecksum = 0;
            for (Answer.RankedKey ranked : answer.ranking()) {
                keyChecksum = 31 * keyChecksum + ranked.key().hashCode();
                countChecksum = 31 * (31 * countChecksum + ranked.countMin()) + ranked.countMax();
            }
            return new Proof(rankingName, keyChecksum, countChecksum);
        }

        Proof multiplyCounts(int factor) {
            return new Proof(rankingName, keyChecksum, countChecksum * factor);
        }
    }

    void write(BitWriter writer) {
        writer.writeLong(stamp.term());
        writer.writeLong(stamp.monotonicMs());
        writer.writeLong(stamp.epochMs());
        writer.writeBytes(command);
        writer.writeList(proofs, proof -> {
            writer.writeString(proof.rankingName());
            writer.writeLong(proof.keyChecksum());
            writer.writeLong(proof.countChecksum());
        });
    }

    static RecordedEntry read(BitReader reader) {
        return new RecordedEntry(
                new Stamp(reader.readLong(), reader.readLong(), reader.readLong()),
                reader.readBytes(),
                reader.readList(() -> new Proof(reader.readString(), reader.readLong(), reader.readLong())));
    }
}
