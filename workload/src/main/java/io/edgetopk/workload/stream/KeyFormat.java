package io.edgetopk.workload.stream;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/**
 * Maps key IDs to distinct request paths, such as {@code /images/5f3a91c0/77e0...b2.bin}. Byte order is unrelated to
 * popularity, and one of the prefixes is not ASCII, so that a signed byte comparison orders ties wrongly. Thread-safe.
 */
public final class KeyFormat {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long[] PREFIXES = Stream.of("/videos/", "/vidéo/", "/images/", "/static/")
            .mapToLong(KeyFormat::toWord)
            .toArray();
    private static final long SINGLE_USE_PREFIX = toWord("/search/");
    private static final long SUFFIX = toWord(".bin\n...");
    private static final int SUFFIX_LENGTH = 4;
    private static final int FILLER_OFFSET = 2 * Long.BYTES + 1;
    private static final long LOW_NIBBLES = 0x0f0f0f0f0f0f0f0fL;
    private static final long LOW_BITS = 0x0101010101010101L;

    private final RandomSequence random;
    private final int idMask;
    private final int minLength;
    private final int lengthCount;

    KeyFormat(RandomSequence random, int meanLength) {
        this.random = random;
        this.idMask = (int) random.getLong(-1);
        this.minLength = meanLength - meanLength / 8;
        this.lengthCount = 2 * (meanLength / 8) + 1;
    }

    /** Returns the number of bytes from {@code offset} that {@link #writeLine} may overwrite. */
    public int getMaxWriteLength() {
        return minLength + lengthCount + 2 * Long.BYTES;
    }

    /** Writes the key and a line feed to {@code buffer} at {@code offset}, and returns the offset after them. */
    public int writeLine(int keyId, byte[] buffer, int offset) {
        long bits = random.getLong(keyId);
        int suffixOffset = offset + minLength + (int) (((bits >>> 32) * lengthCount) >>> 32) - SUFFIX_LENGTH;
        WORDS.set(buffer, offset, PREFIXES[(int) bits & 3]);
        // Multiplication by an odd number is a bijection, so these eight digits make the key unique.
        WORDS.set(buffer, offset + Long.BYTES, toHexDigits(spreadNibbles((keyId ^ idMask) * 0x9e3779b1)));
        buffer[offset + FILLER_OFFSET - 1] = '/';
        return writeFiller(bits, buffer, offset + FILLER_OFFSET, suffixOffset);
    }

    /** As {@link #writeLine}, for a key that differs from all others, and for each {@code serialNumber}. */
    int writeSingleUseLine(long serialNumber, byte[] buffer, int offset) {
        WORDS.set(buffer, offset, SINGLE_USE_PREFIX);
        // The sequence and the first step of the filler are bijections, so its first 16 digits make the key unique.
        int suffixOffset = offset + Math.max(3 * Long.BYTES, minLength + lengthCount / 2 - SUFFIX_LENGTH);
        return writeFiller(random.getLong(serialNumber), buffer, offset + Long.BYTES, suffixOffset);
    }

    private static int writeFiller(long seed, byte[] buffer, int offset, int suffixOffset) {
        long bits = seed;
        for (int index = offset; index < suffixOffset; index += 2 * Long.BYTES) {
            bits = (bits ^ (bits >>> 29)) * 0xbf58476d1ce4e5b9L;
            WORDS.set(buffer, index, toHexDigits(bits & LOW_NIBBLES));
            WORDS.set(buffer, index + Long.BYTES, toHexDigits((bits >>> 4) & LOW_NIBBLES));
        }
        WORDS.set(buffer, suffixOffset, SUFFIX);
        return suffixOffset + SUFFIX_LENGTH + 1;
    }

    /** Returns the key that {@link #writeSingleUseLine} writes. */
    public String getSingleUseKey(long serialNumber) {
        byte[] buffer = new byte[getMaxWriteLength()];
        return new String(buffer, 0, writeSingleUseLine(serialNumber, buffer, 0) - 1, StandardCharsets.UTF_8);
    }

    public String getKey(int keyId) {
        byte[] buffer = new byte[getMaxWriteLength()];
        return new String(buffer, 0, writeLine(keyId, buffer, 0) - 1, StandardCharsets.UTF_8);
    }

    /** Returns each of the 8 nibbles of {@code value} in a byte of its own. */
    private static long spreadNibbles(int value) {
        long bits = Integer.toUnsignedLong(value);
        return (bits | (bits << 28)) & LOW_NIBBLES;
    }

    /** Replaces each byte, whose value is 0 to 15, by its lower-case hexadecimal digit. */
    private static long toHexDigits(long nibbles) {
        long letterFlags = ((nibbles + 6 * LOW_BITS) >>> 4) & LOW_BITS;
        return nibbles + '0' * LOW_BITS + letterFlags * ('a' - '0' - 10);
    }

    private static long toWord(String eightBytes) {
        return (long) WORDS.get(eightBytes.getBytes(StandardCharsets.UTF_8), 0);
    }
}
