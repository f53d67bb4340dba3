package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;

/**
 * Selects the records that a ranking by {@code fields} counts under {@code key}. Unlike a {@link Condition}, it compares any
 * key byte for byte.
 */
public record KeyMatch(KeyFields fields, Key key) {
    /** Creates a match without a network. */
    public KeyMatch(List<String> names, String separator, Key key) {
        this(new KeyFields(names, separator, List.of()), key);
    }

    void write(BitWriter writer) {
        writer.writeList(fields.names(), writer::writeString);
        writer.writeString(fields.separator());
        KeyFields.Network.writeAll(writer, fields.networks());
        writer.writeKey(key);
    }

    static KeyMatch read(BitReader reader) {
        return new KeyMatch(
                new KeyFields(
                        reader.readList(reader::readString), reader.readString(), KeyFields.Network.readAll(reader)),
                reader.readKey());
    }
}
