package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import org.jspecify.annotations.Nullable;

/** Lets the sessions' name tables share one instance of a key that many sites send. A collision only costs memory. */
final class KeyCache {
    /** Several times the names that a session remembers. */
    private static final int SLOT_COUNT = 1 << 16;

    /** Longer keys are not cached, which bounds the memory. */
    private static final int MAX_KEY_LENGTH = 256;

    private final @Nullable Key[] slots = new Key[SLOT_COUNT];

    Key intern(Key key) {
        int slot = key.hashCode() & (SLOT_COUNT - 1);
        Key cached = slots[slot];
        if (cached != null && cached.equals(key)) {
            return cached;
        } else if (key.getLength() <= MAX_KEY_LENGTH) {
            slots[slot] = key;
        }
        return key;
    }
}
