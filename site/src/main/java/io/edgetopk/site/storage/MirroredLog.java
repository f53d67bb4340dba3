package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.BlockChunkReader;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A log that can be copied: a site's, or a mirror's copy of it. All calls come from the thread that owns the store. */
public interface MirroredLog {
    /**
     * The end of a log's content. Logs that contain the same point have the same frames before it.
     *
     * @param incarnationId the latest incarnation before {@code position}
     * @param position a byte offset from the log's creation, at a frame boundary
     */
    record Point(long logId, long incarnationId, long position) {}

    /** The first {@code size} bytes of an open file, which stay readable from any thread until it is closed. */
    record ExportedFile(String name, long size, DiskFile file) implements Closeable {
        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    /** Returns the end of the written frames. The last of them may not be synced yet. */
    Point getEnd();

    /** Returns true if this log equals or extends the log that ended at {@code point}. */
    boolean containsPoint(Point point);

    /**
     * Opens whole frames from {@code position}, up to the one that reaches {@code maxBytes}. The caller closes them.
     *
     * @return no bytes at the end of the log, and nothing if a snapshot has replaced {@code position}
     */
    Optional<BlockChunkReader> openFrames(long position, int maxBytes) throws IOException;

    /**
     * Returns the files of the state up to {@link #getEnd()}. The caller closes them.
     *
     * <p>A copy of all of them in an empty directory opens as a {@link ReplicaStore} or a {@link SiteStore}. The
     * snapshot is last, and a directory with only earlier files is reported as corrupt.
     */
    List<ExportedFile> exportFiles() throws IOException;
}
