package io.edgetopk.site.storage.log;

import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.Closeable;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound on the synced log position, which tells a damaged last frame from a torn one.
 *
 * <p>It is overwritten after each sync and is not synced itself. It is therefore exact after a process crash, and as
 * old as the kernel's last writeback after a power loss.
 */
public final class CommitMark implements Closeable {
    public static final String FILE_NAME = "commit-mark";

    private static final Logger LOGGER = LoggerFactory.getLogger(CommitMark.class);

    private final StoreDirectory directory;
    private final long logId;
    private final DiskFile file;
    private final ByteWriter buffer = new ByteWriter();

    CommitMark(StoreDirectory directory, long logId) throws IOException {
        this.directory = directory;
        this.logId = logId;
        Disk disk = directory.getDisk();
        file = disk.listFiles().contains(FILE_NAME) ? disk.openFile(FILE_NAME) : disk.createFile(FILE_NAME);
    }

    /** Returns the position, or 0 if the file is empty or torn. */
    long read() throws IOException {
        ByteReader payload = Blocks.readBlock(file, 0, file.getSize(), logId, buffer);
        return payload == null ? 0 : payload.readLong();
    }

    void update(long syncedPosition) {
        buffer.clear();
        int start = Blocks.beginBlock(buffer);
        buffer.writeLong(syncedPosition);
        Blocks.endBlock(buffer, start, logId, directory.getFormatVersion());
        try {
            directory.writeFile(file, 0, buffer.getBytes(), buffer.getSize());
        } catch (IOException e) {
            LOGGER.debug("cannot write {}; the previous position remains a valid lower bound", FILE_NAME, e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
