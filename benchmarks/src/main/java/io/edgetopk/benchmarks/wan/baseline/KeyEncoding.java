package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.KeyTable;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Names keys. A key crosses a link once, compressed as the product does it, and is an index from then on. */
final class KeyEncoding {
    private static final int DICTIONARY_KEY_COUNT = 64;

    private final KeyTable keys;
    private final BitSet[] knownKeys;
    private final int[] knownKeyCounts;

    /** The keys that were named last, on any link. */
    private final Deque<Key> dictionary = new ArrayDeque<>();

    private final Int2IntOpenHashMap compressedLengths = new Int2IntOpenHashMap();

    KeyEncoding(KeyTable keys, int siteCount) {
        this.keys = keys;
        knownKeys = Stream.generate(BitSet::new).limit(siteCount).toArray(BitSet[]::new);
        knownKeyCounts = new int[siteCount];
    }

    /** Names {@code key} on the link of {@code site}, in either direction. */
    void writeKey(BitWriter message, int site, int key) {
        if (knownKeys[site].get(key)) {
            message.writeBits(0, Integer.SIZE - Integer.numberOfLeadingZeros(knownKeyCounts[site]));
        } else {
            knownKeys[site].set(key);
            knownKeyCounts[site]++;
            for (int remaining = getCompressedLength(key); remaining > 0; remaining--) {
                message.writeBits(0, Byte.SIZE);
            }
        }
    }

    /** Returns the bytes of the name of {@code key}. */
    int getCompressedLength(int key) {
        return compressedLengths.computeIfAbsent(key, this::compressKey);
    }

    private int compressKey(int key) {
        var writer = new BitWriter();
        KeyListCodec.writeKeys(writer, List.of(keys.getKey(key)), List.copyOf(dictionary));
        dictionary.add(keys.getKey(key));
        if (dictionary.size() > DICTIONARY_KEY_COUNT) {
            dictionary.remove();
        }
        return writer.getByteCount();
    }
}
