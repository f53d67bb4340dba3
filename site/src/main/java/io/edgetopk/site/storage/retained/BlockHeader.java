package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.util.Arrays;

/**
 * What precedes the columns of a block, which holds consecutive log positions.
 *
 * @param priorTimeMs no position before {@code first} has a later time
 * @param columnLengths in bytes: that of the event times, and then one for each field
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record BlockHeader(long first, int rowCount, long minTimeMs, long maxTimeMs, long priorTimeMs, long[] columnLengths) {
    long getLast() {
        return first + rowCount - 1;
    }

    /** Returns the offset of column {@code index} from the end of the header. */
    long getColumnOffset(int index) {
        return Arrays.stream(columnLengths, 0, index).sum();
    }

    void writeTo(ByteWriter output) {
        output.writeVarintArray(new long[] {first, rowCount, minTimeMs, maxTimeMs, priorTimeMs});
        output.writeVarintArray(columnLengths);
    }

    static BlockHeader readFrom(ByteReader input) {
        long[] values = input.readVarintArray();
        return new BlockHeader(values[0], (int) values[1], values[2], values[3], values[4], input.readVarintArray());
    }
}
