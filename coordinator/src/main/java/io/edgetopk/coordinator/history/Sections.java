package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The framing of a history file: a format version (1 byte), then sections, so that a query reads only the first few. A
 * section is its length and its CRC32C (4 bytes each), and its bytes.
 */
final class Sections {
    static final int FORMAT_VERSION = 3;

    /** The file is truncated or has a wrong checksum. */
    static final class CorruptFileException extends IOException {
        private static final long serialVersionUID = 1;

        CorruptFileException(String message) {
            super(message);
        }
    }

    interface Content {
        void writeTo(CodedOutputStream output) throws IOException;
    }

    private Sections() {}

    static void writeSection(DataOutputStream file, boolean isDeflated, Content content) throws IOException {
        var buffer = new ByteArrayOutputStream();
        try (OutputStream target = isDeflated ? new DeflaterOutputStream(buffer) : buffer) {
            var output = CodedOutputStream.newInstance(target);
            content.writeTo(output);
            output.flush();
        }
        byte[] bytes = buffer.toByteArray();
        file.writeInt(bytes.length);
        file.writeInt(computeChecksum(bytes));
        file.write(bytes);
    }

    static int readVersion(InputStream file) throws IOException {
        int version = file.read();
        if (version <= 0) {
            throw new CorruptFileException("it has no format version");
        } else if (version > FORMAT_VERSION) {
            throw new IOException("it has format version=" + version + ", expected at most " + FORMAT_VERSION);
        }
        return version;
    }

    static void skipSections(InputStream file, long byteCount) throws IOException {
        if (byteCount > file.available()) {
            throw new CorruptFileException("it is truncated");
        }
        file.skipNBytes(byteCount);
    }

    static CodedInputStream readSection(InputStream file, boolean isDeflated) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(file.readNBytes(2 * Integer.BYTES));
        int length = header.remaining() == 2 * Integer.BYTES ? header.getInt() : -1;
        if (length <= 0 || length > file.available()) {
            throw new CorruptFileException("it is truncated");
        }
        var bytes = new byte[length];
        if (file.readNBytes(bytes, 0, length) < length || computeChecksum(bytes) != header.getInt()) {
            throw new CorruptFileException("a section has a wrong checksum");
        }
        if (!isDeflated) {
            return CodedInputStream.newInstance(bytes);
        }
        try (var inflated = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            return CodedInputStream.newInstance(inflated.readAllBytes());
        }
    }

    /** Writes each value as a varint of its {@code order}-th difference: 1 suits a level, and 2 a steady growth. */
    static void writeSeries(CodedOutputStream output, int order, long[] values) throws IOException {
        long[] differences = values.clone();
        for (int pass = 0; pass < order; pass++) {
            for (int index = differences.length - 1; index > pass; index--) {
                differences[index] -= differences[index - 1];
            }
        }
        for (long difference : differences) {
            output.writeSInt64NoTag(difference);
        }
    }

    static long[] readSeries(CodedInputStream input, int order, int length) throws IOException {
        var values = new long[length];
        for (int index = 0; index < length; index++) {
            values[index] = input.readSInt64();
        }
        for (int pass = order - 1; pass >= 0; pass--) {
            for (int index = pass + 1; index < length; index++) {
                values[index] += values[index - 1];
            }
        }
        return values;
    }

    /** Writes the first of the ascending {@code indexes}, and a bit set of all of them relative to it. */
    static void writeIndexes(CodedOutputStream output, int[] indexes) throws IOException {
        var offsets = new BitSet();
        for (int index : indexes) {
            offsets.set(index - indexes[0]);
        }
        output.writeUInt32NoTag(indexes[0]);
        output.writeByteArrayNoTag(offsets.toByteArray());
    }

    static int[] readIndexes(CodedInputStream input) throws IOException {
        int firstIndex = input.readUInt32();
        return BitSet.valueOf(input.readByteArray()).stream()
                .map(offset -> firstIndex + offset)
                .toArray();
    }

    static void writeStrings(CodedOutputStream output, Collection<String> strings) throws IOException {
        output.writeUInt32NoTag(strings.size());
        for (String string : strings) {
            output.writeStringNoTag(string);
        }
    }

    static List<String> readStrings(CodedInputStream input) throws IOException {
        var strings = new ArrayList<String>();
        for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
            strings.add(input.readString());
        }
        return strings;
    }

    static void writeJson(CodedOutputStream output, List<?> values) throws IOException {
        output.writeUInt32NoTag(values.size());
        for (Object value : values) {
            output.writeByteArrayNoTag(Json.toBytes(value));
        }
    }

    static <T> List<T> readJson(CodedInputStream input, Class<T> type) throws IOException {
        var values = new ArrayList<T>();
        for (String json : readStrings(input)) {
            values.add(Json.MAPPER.readValue(json, type));
        }
        return values;
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
