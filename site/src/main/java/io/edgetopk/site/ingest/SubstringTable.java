package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Maps texts to bit masks, and finds all that a value contains in one pass. A bitmap of their first two bytes rules out nearly every
 * position, however many texts there are. Immutable.
 */
final class SubstringTable {
    private static final int PAIR_COUNT = 1 << 16;

    private final OperandTable texts;
    private final long[] pairBits = new long[PAIR_COUNT / Long.SIZE];

    /** By first two bytes, the distinct lengths of the texts in ascending order. */
    private final Int2ObjectOpenHashMap<int[]> lengthsByPair = new Int2ObjectOpenHashMap<>();

    /** No text may be empty. */
    SubstringTable(Map<String, long[]> masksByText) {
        texts = new OperandTable(masksByText);
        for (String text : masksByText.keySet()) {
            byte[] bytes = text.getBytes(UTF_8);
            int first = Byte.toUnsignedInt(bytes[0]);
            IntStream seconds =
                    bytes.length == 1 ? IntStream.range(0, 1 << Byte.SIZE) : IntStream.of(Byte.toUnsignedInt(bytes[1]));
            seconds.forEach(second -> addLength(first | second << Byte.SIZE, bytes.length));
        }
    }

    /** Adds the masks of the texts in {@code bytes[start..end)} to {@code hits}. */
    void addHits(byte[] bytes, int start, int end, long[] hits) {
        // The pairs are read backwards, so that the last byte is paired with 0.
        int pair = 0;
        for (int index = end - 1; index >= start; index--) {
            pair = (pair << Byte.SIZE | Byte.toUnsignedInt(bytes[index])) & (PAIR_COUNT - 1);
            if ((pairBits[pair >>> 6] & 1L << pair) != 0) {
                addHitsAt(bytes, index, end, lengthsByPair.get(pair), hits);
            }
        }
    }

    private void addHitsAt(byte[] bytes, int start, int end, int[] lengths, long[] hits) {
        for (int index = 0; index < lengths.length && lengths[index] <= end - start; index++) {
            long[] mask = texts.findMask(bytes, start, start + lengths[index]);
            if (mask != null) {
                Masks.addAll(hits, mask);
            }
        }
    }

    private void addLength(int pair, int length) {
        Masks.setBit(pairBits, pair);
        int[] known = lengthsByPair.getOrDefault(pair, new int[0]);
        lengthsByPair.put(
                pair,
                IntStream.concat(Arrays.stream(known), IntStream.of(length))
                        .distinct()
                        .sorted()
                        .toArray());
    }
}
