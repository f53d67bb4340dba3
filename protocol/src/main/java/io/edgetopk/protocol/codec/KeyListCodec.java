package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Codes keys that the other end does not know yet, with DEFLATE and a dictionary of keys that it does know. */
public final class KeyListCodec {
    private static final int MAX_TOTAL_BYTES = 4 << 20;

    /** The coordinator rebuilds the dictionary for each report that adds a key, so its size costs time. */
    private static final int DICTIONARY_BYTES = 4 << 10;

    /** From this many keys on, DEFLATE's table is a small part of its output, and it is twenty times as fast. */
    private static final int MAX_SHORT_LIST_SIZE = 24;

    private KeyListCodec() {}

    /** Like {@link #writeKeys}, with the shorter of DEFLATE and {@link ShortKeyListCodec}. */
    public static void writeShortest(BitWriter writer, List<Key> keys, List<Key> knownKeys) {
        BitWriter deflated = new BitWriter();
        writeKeys(deflated, keys, knownKeys);
        byte[] bytes = deflated.toByteArray();
        byte[] shortList = keys.size() <= MAX_SHORT_LIST_SIZE ? ShortKeyListCodec.encode(keys, knownKeys) : bytes;
        writer.writeBoolean(shortList.length < bytes.length);
        writer.writeTrailingBytes(shortList.length < bytes.length ? shortList : bytes);
    }

    /** Reads the rest of {@code reader}, which {@link #writeShortest} has written. */
    public static List<Key> readShortest(BitReader reader, int keyCount, List<Key> knownKeys) {
        if (reader.readBoolean()) {
            checkRange("key count", keyCount, 0, MAX_SHORT_LIST_SIZE);
            return ShortKeyListCodec.decode(reader.readTrailingBytes(), keyCount, knownKeys);
        }
        List<Key> keys = readKeys(new BitReader(reader.readTrailingBytes()), knownKeys);
        checkRange("key count", keys.size(), keyCount, keyCount);
        return keys;
    }

    /** {@code knownKeys} has the keys most likely to resemble the new ones last. */
    public static void writeKeys(BitWriter writer, List<Key> keys, List<Key> knownKeys) {
        writer.writeUnsigned(keys.size());
        if (keys.isEmpty()) {
            return;
        }
        int previousLength = 0;
        for (Key key : keys) {
            writer.writeSigned(key.getLength() - previousLength, 1);
            previousLength = key.getLength();
        }
        Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ true);
        try {
            deflater.setDictionary(createDictionary(knownKeys));
            deflater.setInput(concatenate(keys));
            deflater.finish();
            ByteArrayOutputStream compressed = new ByteArrayOutputStream();
            byte[] chunk = new byte[4096];
            while (!deflater.finished()) {
                compressed.write(chunk, 0, deflater.deflate(chunk));
            }
            writer.writeBytes(compressed.toByteArray());
        } finally {
            deflater.end();
        }
    }

    public static List<Key> readKeys(BitReader reader, List<Key> knownKeys) {
        List<Integer> lengths = new ArrayList<>();
        long totalLength = 0;
        long length = 0;
        for (int remaining = reader.readInt("key count"); remaining > 0; remaining--) {
            length = checkRange("key length", length + reader.readSigned(1), 1, Key.MAX_LENGTH);
            totalLength = checkRange("total key length", totalLength + length, 1, MAX_TOTAL_BYTES);
            lengths.add((int) length);
        }
        if (lengths.isEmpty()) {
            return List.of();
        }
        byte[] bytes = inflate(reader.readBytes(), (int) totalLength, createDictionary(knownKeys));
        List<Key> keys = new ArrayList<>();
        int offset = 0;
        for (int keyLength : lengths) {
            keys.add(Key.copyOf(bytes, offset, keyLength));
            offset += keyLength;
        }
        return keys;
    }

    private static byte[] inflate(byte[] compressed, int length, byte[] dictionary) {
        Inflater inflater = new Inflater(/* nowrap= */ true);
        try {
            inflater.setDictionary(dictionary);
            // Without the zlib wrapper, Inflater asks for one byte after the data.
            inflater.setInput(Arrays.copyOf(compressed, compressed.length + 1));
            byte[] bytes = new byte[length];
            checkRange("decompressed key length", inflater.inflate(bytes), length, length);
            return bytes;
        } catch (DataFormatException exception) {
            throw new MalformedDataException("compressed keys are invalid: " + exception.getMessage());
        } finally {
            inflater.end();
        }
    }

    private static byte[] createDictionary(List<Key> knownKeys) {
        int start = knownKeys.size();
        for (int byteCount = 0; start > 0 && byteCount < DICTIONARY_BYTES; ) {
            byteCount += knownKeys.get(--start).getLength();
        }
        return concatenate(knownKeys.subList(start, knownKeys.size()).stream()
                .filter(key -> !key.isLocator())
                .toList());
    }

    private static byte[] concatenate(List<Key> keys) {
        ByteBuffer bytes =
                ByteBuffer.allocate(keys.stream().mapToInt(Key::getLength).sum());
        keys.forEach(key -> key.writeTo(bytes));
        return bytes.array();
    }
}
