package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.SplittableRandom;

/**
 * A file that holds disk space for what frees space: a deletion, the start of a window, and the snapshot that follows. It
 * shrinks when they need it. Batches are then refused until it is whole again, so that they cannot take that space.
 */
public final class DiskReserve {
    static final String FILE_NAME = "reserve";

    /** Another process may take whatever is released and not used at once. */
    private static final int RELEASE_BYTES = 64 << 10;

    private final StoreDirectory directory;
    private final Disk disk;
    private final int byteCount;
    private boolean isInUse;

    DiskReserve(StoreDirectory directory, StoreSettings settings) {
        this.directory = directory;
        disk = directory.getDisk();
        byteCount = settings.getReserveBytes();
    }

    /** Frees enough for a site to start on a full disk. */
    public static void releaseForStart(Disk disk, StoreSettings settings) throws IOException {
        new DiskReserve(new StoreDirectory(disk, Runnable::run), settings).releaseBytes(2 * RELEASE_BYTES);
    }

    /** Repeats a failed write while something is left to release. */
    void overwriteFile(DiskFile file, long position, byte[] bytes, int length) throws IOException {
        while (true) {
            try {
                directory.writeFile(file, position, bytes, length);
                return;
            } catch (IOException e) {
                if (!releaseBytes(RELEASE_BYTES)) {
                    throw e;
                }
            }
        }
    }

    boolean isInUse() {
        return isInUse;
    }

    /** Returns false if nothing is left to release. */
    boolean releaseStep() {
        try {
            return releaseBytes(RELEASE_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot truncate file " + FILE_NAME, e);
        }
    }

    /** Releases what the disk lacks of {@code neededBytes}, unless that is more than is left. */
    void releaseUntilUsable(long neededBytes) throws IOException {
        long missingBytes = neededBytes - disk.getUsableBytes();
        if (missingBytes > 0 && missingBytes <= readHeldBytes()) {
            releaseBytes(missingBytes + RELEASE_BYTES);
        }
    }

    /** Makes the file whole if that leaves as much space again. */
    void restore() throws IOException {
        long heldBytes = readHeldBytes();
        if (heldBytes < byteCount) {
            boolean hasSpace = disk.getUsableBytes() + heldBytes >= 2L * byteCount;
            isInUse = !hasSpace || (!tryFillFile() && isInUse);
        }
    }

    private boolean releaseBytes(long releasedBytes) throws IOException {
        long heldBytes = readHeldBytes();
        if (heldBytes == 0) {
            return false;
        }
        isInUse = true;
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            file.truncate(Math.max(0, heldBytes - releasedBytes));
        }
        return true;
    }

    private boolean tryFillFile() throws IOException {
        byte[] content = new byte[byteCount];
        new SplittableRandom(0).nextBytes(content); // A file system that compresses would store no zeros.
        try (DiskFile file = disk.createFile(FILE_NAME)) {
            file.write(0, content, 0, byteCount);
            return true;
        } catch (IOException quotaExceeded) {
            disk.deleteFile(FILE_NAME);
            return false;
        }
    }

    /** An operator who needs space may delete the file at any time. */
    private long readHeldBytes() throws IOException {
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            return file.getSize();
        } catch (NoSuchFileException e) {
            return 0;
        }
    }
}
