package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.table.KeyHasher;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.stream.Stream;

/**
 * Collects consecutive records, and encodes them as a block: a {@link BlockHeader}, the event times, and a {@link Column} for each
 * field. Each of those has its own checksum, so a scan reads only what it needs. Not thread-safe.
 */
final class BlockBuilder {
    /** A stored code must fit 16 bits. Twice as many rows save a 20th of the bytes, and take twice the memory. */
    static final int MAX_ROWS = 32_000;

    private static final int MAX_VALUE_BYTES = 4 << 20;

    private final ColumnBuilder[] columns;
    private final ByteWriter timeDeltas = new ByteWriter();
    private final ByteWriter encodedColumns = new ByteWriter();
    private final ByteWriter[] buffers =
            Stream.generate(ByteWriter::new).limit(Column.PARTITION_COUNT).toArray(ByteWriter[]::new);
    private long first;
    private long priorTimeMs;
    private int rowCount;
    private long lastTimeMs;
    private long minTimeMs;
    private long maxTimeMs;
    /** In the dictionaries. */
    private int valueBytes;

    // The last rows, whose values are still slices of one batch's array.
    private byte[] stagedArray = ByteArrays.EMPTY_ARRAY;
    private int stagedRowCount;
    private long stagedBytes;

    BlockBuilder(int fieldCount, KeyHasher hasher) {
        columns = Stream.generate(() -> new ColumnBuilder(hasher))
                .limit(fieldCount)
                .toArray(ColumnBuilder[]::new);
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** Returns true if the record at {@code position} can be the next row. */
    boolean canAdd(long position) {

        return isEmpty() || (position == first + rowCount && rowCount < MAX_ROWS && valueBytes < MAX_VALUE_BYTES);
    }

    /** Adds record {@code index} of {@code batch}, whose values are next in {@code values}. {@link #addStagedRows} must follow the last one of each array. */
    void addRow(RetainedBatch batch, int index, ByteReader values) {
        long timeMs = batch.eventTimesMs()[index];
        if (isEmpty()) {
            first = batch.first() + index;
            priorTimeMs = index == 0 ? batch.priorTimeMs() : Math.max(batch.priorTimeMs(), batch.timeMs());
            lastTimeMs = 0;
            minTimeMs = timeMs;
            maxTimeMs = timeMs;
        }
        timeDeltas.writeSignedVarint(timeMs - lastTimeMs);
        lastTimeMs = timeMs;
        minTimeMs = Math.min(minTimeMs, timeMs);
        maxTimeMs = Math.max(maxTimeMs, timeMs);
        for (ColumnBuilder column : columns) {
            int length = (int) values.readVarint() - 1;
            column.stageValue(stagedRowCount, values.skip(Math.max(0, length)), length);
            stagedBytes += Math.max(0, length);
        }
        stagedArray = values.getBytes();
        rowCount++;
        if (++stagedRowCount == ColumnBuilder.MAX_STAGED_COUNT || valueBytes + stagedBytes >= MAX_VALUE_BYTES) {
            addStagedRows();
        }
    }

    /** Copies the values of the rows that have been added, so that their batch can be released. */
    void addStagedRows() {
        valueBytes = 0;
        for (ColumnBuilder column : columns) {
            column.addStagedValues(rowCount - stagedRowCount, stagedArray, stagedRowCount);
            valueBytes += column.getValueBytes();
        }
        stagedArray = ByteArrays.EMPTY_ARRAY;
        stagedRowCount = 0;
        stagedBytes = 0;
    }

    /** Passes over the values of one record. */
    void skipRow(ByteReader values) {
        for (int field = 0; field < columns.length; field++) {
            values.skip(Math.max(0, (int) values.readVarint() - 1));
        }
    }

    /** Adds the block to {@code output}, and starts an empty one. The header gets {@code tag}, and each column its first position. */
    void writeTo(ByteWriter output, long tag) {
        addStagedRows();
        var lengths = new long[1 + columns.length];
        encodedColumns.clear();
        for (int index = 0; index < lengths.length; index++) {
            int start = Blocks.beginBlock(encodedColumns);
            if (index == 0) {
                Sections.writeSection(encodedColumns, timeDeltas);
            } else {
                columns[index - 1].writeTo(encodedColumns, rowCount, buffers);
            }
            Blocks.endBlock(encodedColumns, start, first);
            lengths[index] = (long) encodedColumns.getSize() - start;
        }
        int start = Blocks.beginBlock(output);
        new BlockHeader(first, rowCount, minTimeMs, maxTimeMs, priorTimeMs, lengths).writeTo(output);
        Blocks.endBlock(output, start, tag);
        output.writeBytes(encodedColumns.getBytes(), 0, encodedColumns.getSize());
        timeDeltas.clear();
        rowCount = 0;
        valueBytes = 0;
    }
}
