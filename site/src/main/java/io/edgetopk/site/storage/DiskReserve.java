package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;

/**
 * A file that holds disk space for what frees space: a deletion, the start of a window, and the snapshot that follows. It
 * shrinks when they need it. Batches are then refused until it is whole again, so that they cannot take that space.
 */
public final class DiskReserve {
    static final String FILE_NAME = "reserve";

    /** Another process may take whatever is released and not used at once. */
    private static final int RELEASE_BYTES = 64 << 10;

    private final Disk disk;
    private final int byteCount;
    private long heldBytes;
    private boolean isInUse;

    DiskReserve(Disk disk, StoreSettings settings) throws IOException {
        this.disk = disk;
        byteCount = settings.getReserveBytes();
        if (disk.listFiles().contains(FILE_NAME)) {
            try (DiskFile file = disk.openFile(FILE_NAME)) {
                heldBytes = file.getSize();
            }
        }
    }

    /** Frees enough for a site to start on a full disk. */
    public static void releaseForStart(Disk disk, StoreSettings settings) throws IOException {
        new DiskReserve(disk, settings).releaseBytes(2 * RELEASE_BYTES);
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
        if (missingBytes > 0 && missingBytes <= heldBytes) {
            releaseBytes(missingBytes + RELEASE_BYTES);
        }
    }

    /** Makes the file whole if that leaves as much space again. */
    void restore() throws IOException {
        if (heldBytes < byteCount) {
            boolean hasSpace = disk.getUsableBytes() + heldBytes >= 2L * byteCount;
            isInUse = !hasSpace || (!tryFillFile() && isInUse);
        }
    }

    private boolean releaseBytes(long releasedBytes) throws IOException {
        if (heldBytes == 0) {
            return false;
        }
        heldBytes = Math.max(0, heldBytes - releasedBytes);
        isInUse = true;
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            file.truncate(heldBytes);
        }
        return true;
    }

    private boolean tryFillFile() throws IOException {
        byte[] content = new byte[byteCount];
        new SplittableRandom(0).nextBytes(content); // A file system that compresses would store no zeros.
        try (DiskFile file = disk.createFile(FILE_NAME)) {
            file.write(0, content, 0, byteCount);
            heldBytes = byteCount;
        } catch (IOException quotaExceeded) {
            disk.deleteFile(FILE_NAME);
            heldBytes = 0;
        }
        return heldBytes > 0;
    }
}
