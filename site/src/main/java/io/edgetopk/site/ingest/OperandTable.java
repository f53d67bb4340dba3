package io.edgetopk.site.ingest;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps texts to bit masks, and finds one by a slice of UTF-8 without allocating. Immutable. */
final class OperandTable {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final byte[][] texts;
    private final long[][] masks;
    private final int[] lengths;

    OperandTable(Map<String, long[]> masksByText) {
        texts = new byte[4 * Integer.highestOneBit(masksByText.size() + 1)][];
        masks = new long[texts.length][];
        masksByText.forEach((text, mask) -> {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            int slot = findSlot(bytes, 0, bytes.length);
            texts[slot] = bytes;
            masks[slot] = mask;
        });
        lengths = Arrays.stream(texts)
                .filter(text -> text != null)
                .mapToInt(text -> text.length)
                .distinct()
                .sorted()
                .toArray();
    }

    /** Returns the distinct lengths of the texts in bytes, in ascending order. The caller must not change them. */
    int[] getLengths() {
        return lengths;
    }

    long @Nullable [] findMask(byte[] bytes, int start, int end) {
        return lengths.length == 0 ? null : masks[findSlot(bytes, start, end)];
    }

    private int findSlot(byte[] bytes, int start, int end) {
        int slot = (int) HASHER.hashBytesToLong(bytes, start, end - start) & (texts.length - 1);
        while (texts[slot] != null && !Arrays.equals(texts[slot], 0, texts[slot].length, bytes, start, end)) {
            slot = (slot + 1) & (texts.length - 1);
        }
        return slot;
    }
}
