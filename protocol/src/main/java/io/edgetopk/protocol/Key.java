package io.edgetopk.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable key: a name, or a {@link Locators locator} that stands for names that a certificate does not state.
 *
 * <p>A name's identity is the full byte string, and names are in unsigned byte order. Every locator precedes every name,
 * because the names under it could: no name wins a tie against one.
 */
public final class Key implements Comparable<Key> {
    public static final int MAX_LENGTH = 8192;

    private static final byte[] NO_BYTES = {};

    /** Empty in a locator, whose value is {@link #hash}. */
    private final byte[] bytes;

    private final int hash;

    private Key(int locatorValue) {
        bytes = NO_BYTES;
        hash = locatorValue;
    }

    private Key(byte[] bytes) {
        if (bytes.length < 1 || bytes.length > MAX_LENGTH) {
            throw new IllegalArgumentException("key length=" + bytes.length + " must be in 1.." + MAX_LENGTH);
        }
        this.bytes = bytes;
        this.hash = Arrays.hashCode(bytes);
    }

    public static Key of(String text) {
        return new Key(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Key copyOf(byte[] source, int offset, int length) {
        return new Key(Arrays.copyOfRange(source, offset, offset + length));
    }

    public static Key ofLocator(int value) {
        return new Key(value);
    }

    public boolean isLocator() {
        return bytes.length == 0;
    }

    public int getLocatorValue() {
        if (!isLocator()) {
            throw new IllegalStateException("key=" + this + " is not a locator");
        }
        return hash;
    }

    /** Returns the length of a name, or the most bytes that a locator takes. */
    public int getLength() {
        return isLocator() ? Integer.BYTES : bytes.length;
    }

    public byte[] toByteArray() {
        return getNameBytes().clone();
    }

    byte[] getNameBytes() {
        if (isLocator()) {
            throw new IllegalStateException("key=" + this + " is not a name");
        }
        return bytes;
    }

    @Override
    public int compareTo(Key other) {
        return isLocator() && other.isLocator()
                ? Integer.compareUnsigned(hash, other.hash)
                : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    /** Returns a name decoded as UTF-8. */
    @Override
    public String toString() {
        return isLocator() ? "locator " + Integer.toHexString(hash) : new String(bytes, StandardCharsets.UTF_8);
    }
}
