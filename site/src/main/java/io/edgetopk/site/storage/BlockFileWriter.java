package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;

/** Writes an immutable file of blocks, each tagged with its offset. The file gets its name only when it is complete. */
final class BlockFileWriter implements Closeable {
    static final String TEMPORARY_SUFFIX = ".tmp";

    private static final int WRITE_BYTES = 256 << 10;
    /** Small syncs keep the device's queue short, so that a sync of the log does not wait behind a large one. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private final StoreDirectory directory;
    private final String name;
    private final DiskFile file;
    private final ByteWriter output = new ByteWriter();
    private int blockStart = Blocks.beginBlock(output);
    private long writtenBytes;
    private long syncedBytes;

    BlockFileWriter(StoreDirectory directory, String name) throws IOException {
        this.directory = directory;
        this.name = name;
        this.file = directory.getDisk().createFile(name + TEMPORARY_SUFFIX);
    }

    /** Returns the buffer that takes the current block's payload. */
    ByteWriter getOutput() {
        return output;
    }

    long getBlockOffset() {
        return writtenBytes + blockStart;
    }

    int getPayloadSize() {
        return output.getSize() - blockStart - Blocks.HEADER_BYTES;
    }

    /** Ends the current block and begins the next. */
    void endBlock() throws IOException {
        Blocks.endBlock(output, blockStart, getBlockOffset());
        if (output.getSize() >= WRITE_BYTES) {
            writeOutput();
        }
        blockStart = Blocks.beginBlock(output);
    }

    /** Ends the last block, and makes the file durable under its name. */
    void finishAndSync() throws IOException {
        Blocks.endBlock(output, blockStart, getBlockOffset());
        writeOutput();
        file.sync();
        directory.getDisk().renameFile(name + TEMPORARY_SUFFIX, name);
        directory.getDisk().syncDirectory();
    }

    /** Deletes the file unless it was finished. */
    @Override
    public void close() throws IOException {
        file.close();
        directory.getDisk().deleteFile(name + TEMPORARY_SUFFIX);
    }

    private void writeOutput() throws IOException {
        directory.checkOpen();
        directory.writeFile(file, writtenBytes, output.getBytes(), output.getSize());
        writtenBytes += output.getSize();
        output.clear();
        if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
            file.sync();
            syncedBytes = writtenBytes;
        }
    }
}
