package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;

/**
 * What became of the records that a ranking has seen. Those that fail its conditions are in none of the counts.
 *
 * @param skipped records with a missing or invalid field
 * @param tooOld records whose time was before the start of the window when they arrived
 */
public record EventCounts(long counted, long skipped, long tooOld) {
    public static final EventCounts ZERO = new EventCounts(0, 0, 0);

    /** Returns the counts of a ranking that has counted every record of {@code coverage}. */
    public static EventCounts createComplete(Coverage coverage) {
        return new EventCounts(coverage.watermark() - coverage.first() + 1, 0, 0);
    }

    public EventCounts add(EventCounts other) {
        return new EventCounts(counted + other.counted, skipped + other.skipped, tooOld + other.tooOld);
    }

    public EventCounts subtract(EventCounts other) {
        return new EventCounts(counted - other.counted, skipped - other.skipped, tooOld - other.tooOld);
    }

    /** Returns this instance, or throws {@link MalformedDataException} if {@link #write} could not write it. */
    public EventCounts checkRanges() {
        for (long count : new long[] {counted, skipped, tooOld}) {
            MalformedDataException.checkRange("event count", count, 0, Coverage.MAX_PROGRESS);
        }
        return this;
    }

    public void write(BitWriter writer) {
        writer.writeUnsigned(counted, 24);
        writer.writeUnsigned(skipped);
        writer.writeUnsigned(tooOld);
    }

    public static EventCounts read(BitReader reader) {
        return new EventCounts(reader.readUnsigned(24), reader.readUnsigned(), reader.readUnsigned());
    }
}
