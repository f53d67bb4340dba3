package io.edgetopk.site.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * One flat directory that this process uses exclusively. Thread-safe.
 *
 * <p>A file's content is durable after {@link DiskFile#sync()}. Its creation, renaming or deletion is durable after
 * {@link #syncDirectory()}. An open file stays readable after it is renamed or deleted.
 */
public interface Disk extends Closeable {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Creates an empty file, or empties an existing one, and opens it. */
    DiskFile createFile(String name) throws IOException;

    /** Opens an existing file for reading and writing. */
    DiskFile openFile(String name) throws IOException;

    /** Renames a file atomically, replacing {@code targetName} if it exists. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Deletes a file if it exists. */
    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    long getUsableBytes() throws IOException;
}
