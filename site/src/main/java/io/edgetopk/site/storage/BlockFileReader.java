package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;

/** Reads consecutive blocks that {@link BlockFileWriter} wrote. */
final class BlockFileReader {
    private final String name;
    private final DiskFile file;
    private final long endOffset;
    private final ByteWriter buffer = new ByteWriter();
    private ByteReader input = buffer.toReader();
    private long offset;

    BlockFileReader(String name, DiskFile file, long offset, long endOffset) {
        this.name = name;
        this.file = file;
        this.offset = offset;
        this.endOffset = endOffset;
    }

    boolean hasRemaining() {
        return input.hasRemaining() || offset < endOffset;
    }

    /** Returns the unread part of the current block or, if that is empty, the next block. */
    ByteReader getInput() throws IOException {
        while (!input.hasRemaining()) {
            ByteReader payload = offset < 0 ? null : Blocks.readBlock(file, offset, endOffset, offset, buffer);
            if (payload == null) {
                throw new CorruptDataException("file " + name + " has no valid block at offset=" + offset);
            }
            input = payload;
            offset += buffer.getSize();
        }
        return input;
    }
}
