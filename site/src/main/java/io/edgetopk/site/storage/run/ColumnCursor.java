package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.Sections;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one data block. The block is a sequence of {@link Sections}: for each key its hash, less the previous
 * one, and its length; the keys; and the values of each key.
 *
 * <p>Most lookups find no equal hash, and then expand only the first section.
 */
final class ColumnCursor implements RunCursor {
    private final ByteReader payload;
    private final ByteReader headers;
    private final int firstHash;
    private final int lastHash;
    private @Nullable ByteReader keys;
    private ByteReader values;
    private int hash = Integer.MIN_VALUE;

    ColumnCursor(ByteReader payload, int firstHash, int lastHash) {
        this.payload = payload;
        this.firstHash = firstHash;
        this.lastHash = lastHash;
        headers = Sections.readSection(payload);
        values = payload;
    }

    @Override
    public @Nullable RunEntry readNext() {
        int skippedCount = 0;
        int skippedKeyBytes = 0;
        while (headers.hasRemaining()) {
            hash += (int) headers.readVarint();
            int length = headers.readVarintAsInt();
            if (hash > lastHash) {
                return null;
            } else if (hash < firstHash) {
                skippedCount++;
                skippedKeyBytes += length;
                continue;
            }
            if (keys == null) {
                keys = expandSections(skippedCount, skippedKeyBytes);
            }
            int offset = keys.skip(length);
            return new RunEntry(
                    hash, Arrays.copyOfRange(keys.getBytes(), offset, offset + length), values.readVarintArray());
        }
        return null;
    }

    /** Returns the keys. */
    private ByteReader expandSections(int skippedCount, int skippedKeyBytes) {
        ByteReader expandedKeys = Sections.readSection(payload);
        expandedKeys.skip(skippedKeyBytes);
        values = Sections.readSection(payload);
        for (int index = 0; index < skippedCount; index++) {
            for (int count = values.readVarintAsInt(); count > 0; count--) {
                values.readVarint();
            }
        }
        return expandedKeys;
    }
}
