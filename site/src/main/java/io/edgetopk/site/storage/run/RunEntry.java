package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.ByteReader;
import java.util.Arrays;
import java.util.Comparator;

/** A key with its hash and its values. The arrays are never changed. */
@SuppressWarnings("ArrayRecordComponent") // Entries are compared only by ORDER.
public record RunEntry(int hash, byte[] key, long[] values) {
    /** The order of a run: by signed hash, then by key. */
    public static final Comparator<RunEntry> ORDER = (left, right) -> left.hash == right.hash
            ? Arrays.compareUnsigned(left.key, right.key)
            : Integer.compare(left.hash, right.hash);

    public static RunEntry readFrom(ByteReader input) {
        return new RunEntry(input.readInt(), input.readByteArray(), input.readVarintArray());
    }
}
