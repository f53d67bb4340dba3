package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import java.util.List;

/** A number of keys, and the sum of their lengths. */
record KeyLimit(int keyCount, long keyBytes) {
    static final KeyLimit ZERO = new KeyLimit(0, 0);

    static KeyLimit measureKeys(List<Key> keys) {
        long keyBytes = 0;
        for (Key key : keys) {
            keyBytes += key.getLength();
        }
        return new KeyLimit(keys.size(), keyBytes);
    }

    KeyLimit max(KeyLimit other) {
        return new KeyLimit(Math.max(keyCount, other.keyCount), Math.max(keyBytes, other.keyBytes));
    }
}
