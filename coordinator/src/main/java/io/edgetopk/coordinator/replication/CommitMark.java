package io.edgetopk.coordinator.replication;

import io.edgetopk.files.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The index of a committed entry that this replica's log has synced. Raft never removes such an entry, so a log that ends
 * before it is damaged. The file is the index and its complement, overwritten in place within one sector. Single-threaded.
 */
final class CommitMark implements Closeable {
    private static final int FILE_BYTES = 2 * Long.BYTES;

    /** It stays open, so that a write needs no free descriptor. Unlike a channel, it survives an interrupt. */
    private final RandomAccessFile file;

    private long index;

    private CommitMark(RandomAccessFile file, long index) {
        this.file = file;
        this.index = index;
    }

    /** A directory without the file, as release 0.3 leaves it, has the index -1. */
    static CommitMark open(Path raftDirectory) throws IOException {
        Path file = raftDirectory.resolve("commit-mark");
        if (!Files.exists(file)) {
            Directories.createIfAbsent(raftDirectory);
            FileSync.createFile(file, encodeIndex(-1).array());
        }
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        if (content.limit() != FILE_BYTES || !content.equals(encodeIndex(content.getLong(0)))) {
            throw new IOException("the commit mark " + file + " is damaged");
        }
        return new CommitMark(new RandomAccessFile(file.toFile(), "rw"), content.getLong(0));
    }

    long getIndex() {
        return index;
    }

    void writeIndex(long committedIndex, boolean isSynced) throws IOException {
        file.seek(0);
        file.write(encodeIndex(committedIndex).array());
        if (isSynced) {
            file.getFD().sync();
        }
        index = committedIndex;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static ByteBuffer encodeIndex(long index) {
        return ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).flip();
    }
}
