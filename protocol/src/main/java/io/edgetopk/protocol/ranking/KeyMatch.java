package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;

/**
 * Selects the records that a ranking by {@code keyFields} counts under {@code key}. Unlike a {@link Condition}, it compares any
 * key byte for byte.
 */
public record KeyMatch(List<String> keyFields, String separator, Key key) {
    public KeyMatch {
        keyFields = new RecordProjection(keyFields, separator, List.of(), null).keyFields();
    }

    void write(BitWriter writer) {
        writer.writeList(keyFields, writer::writeString);
        writer.writeString(separator);
        writer.writeKey(key);
    }

    static KeyMatch read(BitReader reader) {
        return new KeyMatch(reader.readList(reader::readString), reader.readString(), reader.readKey());
    }
}
