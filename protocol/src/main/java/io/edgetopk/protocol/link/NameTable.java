package io.edgetopk.protocol.link;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.KeyListCodec;
import io.edgetopk.protocol.codec.NameModel;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest keys that one direction of one lane has carried, numbered in order. Both ends have the same table. */
final class NameTable {
    /** A sender refers to this many of the latest keys. The receiver keeps twice as many, for frames in flight. */
    static final int WINDOW_SIZE = 2048;

    private static final int CAPACITY = 2 * WINDOW_SIZE;

    /** Has learned from every name that the table's frames have spelled. */
    final NameModel model = new NameModel();

    private final List<Key> ring = new ArrayList<>();
    private long keyCount;

    long getKeyCount() {
        return keyCount;
    }

    /** Adds the next key, and returns the one that leaves the window, if any does. */
    @Nullable
    Key addKey(Key key) {
        if (ring.size() < CAPACITY) {
            ring.add(key);
        } else {
            ring.set((int) (keyCount % CAPACITY), key);
        }
        return ++keyCount > WINDOW_SIZE ? getKey(keyCount - WINDOW_SIZE - 1) : null;
    }

    Key getKey(long number) {
        checkRange("key number", number, Math.max(0, keyCount - CAPACITY), keyCount - 1);
        return ring.get((int) (number % CAPACITY));
    }

    /** Returns a view of the keys that new names are coded against. It outlasts the addition of one window. */
    List<Key> getLatestKeys() {
        long firstNumber = Math.max(0, keyCount - KeyListCodec.MAX_KNOWN_KEY_COUNT);
        int latestCount = (int) (keyCount - firstNumber);
        return new AbstractList<>() {
            @Override
            public Key get(int index) {
                return getKey(firstNumber + index);
            }

            @Override
            public int size() {
                return latestCount;
            }
        };
    }
}
