package io.edgetopk.site.storage;

import java.util.Arrays;
import java.util.Comparator;

/** A key with its hash and its values. The arrays are never changed. */
@SuppressWarnings("ArrayRecordComponent") // Entries are compared only by ORDER.
record RunEntry(int hash, byte[] key, long[] values) {
    /** The order of a run: by signed hash, then by key. */
    static final Comparator<RunEntry> ORDER = (left, right) -> left.hash == right.hash
            ? Arrays.compareUnsigned(left.key, right.key)
            : Integer.compare(left.hash, right.hash);

    static RunEntry readFrom(ByteReader input) {
        return new RunEntry(input.readInt(), input.readByteArray(), input.readVarintArray());
    }

    void writeTo(ByteWriter output) {
        output.writeInt(hash);
        output.writeByteArray(key);
        output.writeVarintArray(values);
    }
}
