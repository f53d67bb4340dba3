package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.disk.BlockVerifier;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives a copy of a store beside the current one, and replaces the current one atomically.
 *
 * <p>Creating the marker {@code install-delete} commits the replacement. It is renamed to {@code install-rename} when
 * the old files are gone, and deleted when the copy has its final names. {@link #recover} completes either step.
 */
final class StagingArea implements Closeable {
    private static final String DELETE_MARKER = "install-delete";
    private static final String RENAME_MARKER = "install-rename";

    /** Bounds the duration of one sync, during which the connection is not read. */
    private static final long SYNC_INTERVAL_BYTES = 16 << 20;

    private final Disk disk;
    private StagedDisk stagedDisk;
    private @Nullable DiskFile file;
    private String fileName = "";
    private BlockVerifier verifier = ReplicaStore.createVerifier(fileName);
    private long fileSize;

    StagingArea(Disk disk) {
        this.disk = disk;
        stagedDisk = new StagedDisk(disk);
    }

    /** Completes a committed replacement, and deletes any other copy. */
    void recover() throws IOException {
        disk.syncDirectory(); // A killed process can leave a marker that is not durable yet.
        if (disk.listFiles().contains(DELETE_MARKER)) {
            deleteFiles(
                    disk,
                    disk.listFiles().stream().filter(ReplicaStore::isStoreFile).toList());
            disk.renameFile(DELETE_MARKER, RENAME_MARKER);
            disk.syncDirectory();
        }
        if (disk.listFiles().contains(RENAME_MARKER)) {
            for (String name : stagedDisk.listFiles()) {
                disk.renameFile(StagedDisk.PREFIX + name, name);
            }
            disk.syncDirectory();
            deleteFiles(disk, List.of(RENAME_MARKER));
        }
        discardCopy();
    }

    long getUsableBytes() throws IOException {
        return disk.getUsableBytes();
    }

    /**
     * Appends to the file {@code name} of the copy. The chunks of one file must be consecutive.
     *
     * @throws CorruptDataException if a block is damaged. Opening the copy would not read the data blocks of its runs.
     */
    void appendChunk(String name, byte[] bytes) throws IOException {
        DiskFile target = file;
        if (target == null || !name.equals(fileName)) {
            syncAndCloseFile();
            target = stagedDisk.createFile(name);
            file = target;
            fileName = name;
            fileSize = 0;
            verifier = ReplicaStore.createVerifier(name);
        }
        verifier.verifyChunk(bytes);
        target.write(fileSize, bytes, 0, bytes.length);
        if ((fileSize + bytes.length) / SYNC_INTERVAL_BYTES > fileSize / SYNC_INTERVAL_BYTES) {
            target.sync();
        }
        fileSize += bytes.length;
    }

    /** Syncs the copy, and returns it as a disk. */
    Disk finishCopy() throws IOException {
        syncAndCloseFile();
        return stagedDisk;
    }

    /** Replaces the store's files with the finished copy. A store may be open on the copy, and stays usable. */
    void installCopy() throws IOException {
        StagedDisk finished = stagedDisk;
        stagedDisk = new StagedDisk(disk);
        finished.install(() -> {
            disk.syncDirectory();
            disk.createFile(DELETE_MARKER).close();
            recover();
        });
    }

    void discardCopy() throws IOException {
        close();
        deleteFiles(stagedDisk, stagedDisk.listFiles());
    }

    @Override
    public void close() throws IOException {
        DiskFile openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
        }
    }

    private void syncAndCloseFile() throws IOException {
        if (file != null) {
            verifier.verifyEnd();
            file.sync();
        }
        close();
    }

    private static void deleteFiles(Disk target, List<String> names) throws IOException {
        for (String name : names) {
            target.deleteFile(name);
        }
        if (!names.isEmpty()) {
            target.syncDirectory();
        }
    }
}
