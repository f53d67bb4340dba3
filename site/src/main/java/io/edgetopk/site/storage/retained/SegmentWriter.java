package io.edgetopk.site.storage.retained;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/** Appends blocks to one new segment. Not thread-safe. */
final class SegmentWriter implements Closeable {
    private final DiskFile file;
    private final List<String> fieldNames;
    private final long startMs;
    private final BlockBuilder block;
    private final ByteWriter output;
    private Segment segment;

    /** {@code block} must be empty. It and {@code output} are buffers that outlast the segment. */
    SegmentWriter(
            Disk disk, Segment segment, List<String> fieldNames, long startMs, BlockBuilder block, ByteWriter output)
            throws IOException {
        this.segment = segment;
        this.fieldNames = fieldNames;
        this.startMs = startMs;
        this.block = block;
        this.output = output;
        file = disk.createFile(segment.getName());
    }

    /** Returns the segment, with the size of its complete blocks. */
    Segment getSegment() {
        return segment;
    }

    boolean canAdd(RetainedBatch batch) {
        return batch.fields().getFieldNames().equals(fieldNames)
                && batch.timeMs() < segment.endMs()
                && batch.timeMs() >= startMs - ClockOffsets.TOLERANCE_MS;
    }

    void addBatch(RetainedBatch batch) throws IOException {
        Iterator<ByteReader> chunks = batch.fields().openChunks();
        ByteReader values = chunks.next();
        for (int index = 0, record = 0; index < batch.records().length; record++) {
            if (!values.hasRemaining()) {
                block.addStagedRows();
                values = chunks.next();
            }
            if (record < batch.records()[index]) {
                block.skipRow(values);
                continue;
            } else if (!block.canAdd(batch.first() + index)) {
                writeBlockAndSync();
            }
            block.addRow(batch, index++, values);
        }
        block.addStagedRows();
    }

    /** The sync keeps the kernel from writing many blocks at once, which would delay the log's syncs. */
    void writeBlockAndSync() throws IOException {
        if (block.isEmpty()) {
            return;
        }
        output.clear();
        if (segment.size() == 0) {
            int start = Blocks.beginBlock(output);
            fieldNames.forEach(name -> output.writeByteArray(name.getBytes(UTF_8)));
            Blocks.endBlock(output, start, segment.getTag(0));
        }
        block.writeTo(output, segment.getTag(segment.size() + output.getSize()));
        file.write(segment.size(), output.getBytes(), 0, output.getSize());
        file.sync();
        segment = segment.withSize(segment.size() + output.getSize());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
