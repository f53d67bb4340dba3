package io.edgetopk.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The function from a name to its locator: a short hash, which can carry an upper bound on a count in place of the
 * name. Collisions only loosen bounds. All certificates of one verification must use the same function.
 */
public final class Locators {
    private final long secret;
    private final int bitCount;
    private final Hasher64 hasher;

    /** Those who choose the names must not know {@code secret}. */
    public Locators(long secret, int bitCount) {
        if (bitCount < 1 || bitCount > Integer.SIZE) {
            throw new IllegalArgumentException("bitCount=" + bitCount + " must be in 1.." + Integer.SIZE);
        }
        this.secret = secret;
        this.bitCount = bitCount;
        hasher = Hashing.komihash5_0(secret);
    }

    /** The cluster's id is random, known to both ends of every session, and kept by a rebuild. */
    public static Locators createForCluster(long clusterId) {
        return new Locators(clusterId, Integer.SIZE);
    }

    public int getBitCount() {
        return bitCount;
    }

    /** Returns the {@link Key#getLocatorValue() value} of the locator of a name. */
    public int computeValue(byte[] name, int offset, int length) {
        return (int) (hasher.hashBytesToLong(name, offset, length) >>> (Long.SIZE - bitCount));
    }

    /** Returns the value of {@code key} if it is a locator, and otherwise that of its locator. */
    public int computeValue(Key key) {
        return key.isLocator() ? key.getLocatorValue() : computeValue(key.getNameBytes(), 0, key.getLength());
    }

    public Key computeLocator(Key name) {
        return Key.ofLocator(computeValue(name));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Locators locators && secret == locators.secret && bitCount == locators.bitCount;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(secret) + bitCount;
    }
}
