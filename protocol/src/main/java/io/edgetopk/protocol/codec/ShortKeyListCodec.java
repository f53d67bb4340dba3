package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Codes a few keys, for which DEFLATE would spend 8 bits on each new byte or 20 bytes on a table. Each key takes its
 * start and end from a known key, and its other bytes are coded by their frequencies in the known keys.
 */
final class ShortKeyListCodec {
    /** A key can refer to any of this power of two of the latest keys. */
    private static final int REFERENCE_BITS = 4;

    /** The typical width of a length. */
    private static final int LENGTH_ORDER = 3;

    /** The weight of a byte that no known key has, relative to one occurrence. */
    private static final double UNSEEN_WEIGHT = 0.1;

    private static final byte[] NO_BYTES = {};

    private final RangeCoder coder;
    private final List<byte[]> knownKeys = new ArrayList<>();
    private final int[] byteCounts = new int[1 << Byte.SIZE];

    private ShortKeyListCodec(RangeCoder coder, List<Key> known) {
        this.coder = coder;
        known.subList(Math.max(0, known.size() - (1 << REFERENCE_BITS)), known.size())
                .forEach(key -> addKey(key.toByteArray()));
    }

    static byte[] encode(List<Key> keys, List<Key> knownKeys) {
        RangeCoder.Encoder encoder = new RangeCoder.Encoder();
        ShortKeyListCodec codec = new ShortKeyListCodec(encoder, knownKeys);
        keys.forEach(key -> codec.addKey(codec.codeKey(key.toByteArray())));
        return encoder.finish();
    }

    static List<Key> decode(byte[] bytes, int keyCount, List<Key> knownKeys) {
        ShortKeyListCodec codec = new ShortKeyListCodec(new RangeCoder.Decoder(bytes), knownKeys);
        List<Key> keys = new ArrayList<>();
        while (keys.size() < keyCount) {
            byte[] key = codec.codeKey(NO_BYTES);
            codec.addKey(key);
            keys.add(Key.copyOf(key, 0, key.length));
        }
        return keys;
    }

    private byte[] codeKey(byte[] key) {
        byte[] reference = getReference((int) coder.codeBits(findClosestReference(key), REFERENCE_BITS));
        int prefixLength = codeLength(measurePrefix(key, reference), 0, reference.length);
        int suffixLength = codeLength(measureSuffix(key, reference), 0, reference.length - prefixLength);
        int sharedLength = prefixLength + suffixLength;
        int newLength = codeLength(key.length - sharedLength, sharedLength == 0 ? 1 : 0, Key.MAX_LENGTH - sharedLength);
        byte[] result = Arrays.copyOf(key, sharedLength + newLength);
        System.arraycopy(reference, 0, result, 0, prefixLength);
        System.arraycopy(reference, reference.length - suffixLength, result, prefixLength + newLength, suffixLength);
        FrequencyTable table = new FrequencyTable(byteCounts.length, value -> byteCounts[value] + UNSEEN_WEIGHT);
        for (int index = prefixLength; index < prefixLength + newLength; index++) {
            result[index] = (byte) coder.codeSymbol(table, Byte.toUnsignedInt(result[index]));
        }
        return result;
    }

    private int codeLength(int length, int min, int max) {
        return (int) checkRange("length", coder.codeUnsigned(length, LENGTH_ORDER), min, max);
    }

    private void addKey(byte[] key) {
        knownKeys.add(key);
        for (byte value : key) {
            byteCounts[Byte.toUnsignedInt(value)]++;
        }
    }

    private byte[] getReference(int distance) {
        return distance < knownKeys.size() ? knownKeys.get(knownKeys.size() - 1 - distance) : NO_BYTES;
    }

    private int findClosestReference(byte[] key) {
        int closest = 0;
        int longestMatch = 0;
        for (int distance = 0; distance < 1 << REFERENCE_BITS; distance++) {
            int match = measurePrefix(key, getReference(distance)) + measureSuffix(key, getReference(distance));
            closest = match > longestMatch ? distance : closest;
            longestMatch = Math.max(longestMatch, match);
        }
        return closest;
    }

    private static int measurePrefix(byte[] key, byte[] reference) {
        int mismatch = Arrays.mismatch(key, reference);
        return mismatch < 0 ? key.length : mismatch;
    }

    /** The suffix does not overlap the prefix. */
    private static int measureSuffix(byte[] key, byte[] reference) {
        int maxLength = Math.min(key.length, reference.length) - measurePrefix(key, reference);
        int length = 0;
        while (length < maxLength && key[key.length - 1 - length] == reference[reference.length - 1 - length]) {
            length++;
        }
        return length;
    }
}
