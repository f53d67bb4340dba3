package io.edgetopk.site.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/** An open file of a {@link Disk}. Thread-safe. */
public interface DiskFile extends Closeable {
    long getSize() throws IOException;

    /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
    void read(long position, byte[] target, int offset, int length) throws IOException;

    /** Writes all {@code length} bytes. If it throws, as on a full disk, any prefix may have been written. */
    void write(long position, byte[] source, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the content and the size durable. If it throws, the state of unsynced writes is unknown. */
    void sync() throws IOException;
}
