package io.edgetopk.site.storage.retained;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.Sections;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads one segment, which stays readable after its deletion until it is closed. Only {@link #close} is thread-safe. */
final class SegmentReader implements Closeable {
    private final Segment segment;
    private final DiskFile file;
    private volatile boolean isClosed;

    /** One block. Its columns are read when they are first needed, and throw an {@link IOException} if they are damaged. */
    final class Block {
        private final List<String> fieldNames;
        private final BlockHeader header;
        private final long columnsOffset;
        private final Map<String, Column> columns = new HashMap<>();

        private Block(List<String> fieldNames, BlockHeader header, long columnsOffset) {
            this.fieldNames = fieldNames;
            this.header = header;
            this.columnsOffset = columnsOffset;
        }

        BlockHeader getHeader() {
            return header;
        }

        boolean hasFields(List<String> names) {
            return fieldNames.containsAll(names);
        }

        /** Returns the difference of each row's event time from that of the previous row, or from 0, as signed varints. */
        ByteReader readTimeDeltas() throws IOException {
            return Sections.readSection(readColumnBytes(0));
        }

        Column readColumn(String fieldName) throws IOException {
            Column column = columns.get(fieldName);
            if (column == null) {
                column = new Column(readColumnBytes(1 + fieldNames.indexOf(fieldName)), header.rowCount());
                columns.put(fieldName, column);
            }
            return column;
        }

        private long getEndOffset() {
            return columnsOffset + header.getColumnOffset(header.columnLengths().length);
        }

        private ByteReader readColumnBytes(int index) throws IOException {
            return readPayload(columnsOffset + header.getColumnOffset(index), header.first());
        }
    }

    SegmentReader(Disk disk, Segment segment) throws IOException {
        this.segment = segment;
        file = disk.openFile(segment.getName());
    }

    Segment getSegment() {
        return segment;
    }

    /** Returns the block after {@code previous}, or the first if that is null. Returns null at the end, and at a damaged header. */
    @Nullable
    Block readNextBlock(@Nullable Block previous) {
        try {
            List<String> fieldNames = previous == null ? new ArrayList<>() : previous.fieldNames;
            long offset = previous == null ? readFieldNames(fieldNames) : previous.getEndOffset();
            if (offset >= segment.size()) {
                return null;
            }
            ByteReader payload = readPayload(offset, segment.getTag(offset));
            long columnsOffset = offset + Blocks.HEADER_BYTES + payload.getRemainingBytes();
            return new Block(fieldNames, BlockHeader.readFrom(payload), columnsOffset);
        } catch (IOException damaged) {
            return null;
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Makes every later read fail. */
    @Override
    public void close() {
        isClosed = true;
        try {
            file.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(SegmentReader.class).warn("Cannot close {}: {}", segment.getName(), e.toString());
        }
    }

    /** Returns the offset of the first block. */
    private long readFieldNames(List<String> fieldNames) throws IOException {
        ByteReader payload = readPayload(0, segment.getTag(0));
        long endOffset = Blocks.HEADER_BYTES + (long) payload.getRemainingBytes();
        while (payload.hasRemaining()) {
            fieldNames.add(new String(payload.readByteArray(), UTF_8));
        }
        return endOffset;
    }

    private ByteReader readPayload(long offset, long tag) throws IOException {
        ByteReader payload = isClosed ? null : Blocks.readBlock(file, offset, segment.size(), tag, new ByteWriter());
        if (payload == null) {
            throw new CorruptDataException("file " + segment.getName() + " is unreadable at offset=" + offset);
        }
        return payload;
    }
}
