package io.edgetopk.site.storage.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The 32-bit key hash of one log. Its seed is random and stays on the site, so colliding keys cannot be chosen in
 * advance. Runs are sorted by it, so it is part of the file format.
 */
public final class KeyHasher {
    private final Hasher64 hasher;

    public KeyHasher(long seed) {
        hasher = Hashing.komihash5_0(seed);
    }

    public int computeHash(byte[] bytes, int offset, int length) {
        return (int) hasher.hashBytesToLong(bytes, offset, length);
    }

    public int computeHash(byte[] key) {
        return computeHash(key, 0, key.length);
    }
}
