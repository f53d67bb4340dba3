package io.edgetopk.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The function from a name to its locator: a short hash, which can carry an upper bound on a count in place of the
 * name. Collisions only loosen bounds. All certificates of one verification must use the same function.
 */
public final class Locators {
    /** The width that clusters use. Narrower locators serve to test collisions. */
    public static final int MAX_BIT_COUNT = Integer.SIZE;

    /** A locator takes the capacity of a short name, so this bounds what a site holds for each. */
    public static final int MAX_NAME_LENGTH = 255;

    /** Compressed, a name with this multiple of a locator's length is about as short as that. */
    private static final int MIN_NAME_RATIO = 4;

    private final long secret;
    private final int bitCount;
    private final Hasher64 hasher;

    /** Those who choose the names must not know {@code secret}. */
    public Locators(long secret, int bitCount) {
        if (bitCount < 1 || bitCount > MAX_BIT_COUNT) {
            throw new IllegalArgumentException("bitCount=" + bitCount + " must be in 1.." + MAX_BIT_COUNT);
        }
        this.secret = secret;
        this.bitCount = bitCount;
        hasher = Hashing.komihash5_0(secret);
    }

    /** Returns the function of a cluster with the usual width. */
    public static Locators createForCluster(long clusterId) {
        return new Locators(clusterId, MAX_BIT_COUNT);
    }

    public int getBitCount() {
        return bitCount;
    }

    /** Returns false if {@code name} should always cross a link by itself. */
    public boolean shortensName(Key name) {
        return name.getLength() * Byte.SIZE > MIN_NAME_RATIO * bitCount && name.getLength() <= MAX_NAME_LENGTH;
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
