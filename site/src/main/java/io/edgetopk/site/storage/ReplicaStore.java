package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.BlockVerifier;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.CommitMark;
import io.edgetopk.site.storage.log.WriteAheadLog;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Executor;

/** A copy of a site's store that follows its frames. It takes its own snapshots, and needs as much memory. */
public sealed interface ReplicaStore extends MirroredLog, Closeable permits LoggedState {
    /**
     * Opens a copy of {@link MirroredLog#exportFiles()}, or a site's own directory, without starting an incarnation.
     *
     * @param memory gets the pages back when the store is closed, so that the next store can reuse them
     * @throws IOException if {@code disk} holds no store, or a corrupt one
     */
    static ReplicaStore open(Disk disk, StoreSettings settings, PageMemory memory, Executor backgroundExecutor)
            throws IOException {
        return LoggedState.recover(new StoreDirectory(disk, backgroundExecutor), memory, settings);
    }

    /** Returns true if a store has been created on {@code disk}. */
    static boolean exists(Disk disk) throws IOException {
        return !LoggedState.isEmpty(new StoreDirectory(disk, Runnable::run));
    }

    /** Returns true if a store can have a file called {@code name}. */
    static boolean isStoreFile(String name) {
        return LoggedState.isDataFile(name) || name.equals(CommitMark.FILE_NAME);
    }

    /** Returns a verifier for a whole exported file. The tags of the log's frames are checked when it is opened. */
    static BlockVerifier createVerifier(String name) {
        return new BlockVerifier(name, 0, /* checksTags= */ !name.startsWith(WriteAheadLog.PREFIX));
    }

    /**
     * Returns the length of the frame whose header is at {@code offset} of {@code bytes}, or -1 unless that is the header
     * of this log's frame at {@code position}.
     */
    int getFrameLength(byte[] bytes, int offset, long position);

    /**
     * Saves and applies frames that {@link #openFrames} returned for the position of {@link #getEnd()}.
     *
     * @param syncListener called when the last frame is synced. It is not applied yet, so its sender need not wait for that.
     * @return false if the disk is full. {@code getEnd} then tells which frames were saved.
     * @throws IllegalArgumentException if a frame is damaged, or belongs to another log or position
     */
    boolean appendFramesAndSync(byte[] frames, Runnable syncListener) throws IOException;

    /** Returns true if further batches could take the space that a deletion or an expiry behind them needs. */
    boolean isShortOfSpace();

    /** Returns true if enough keys have expired since the previous such result for the site to drop them by a spill. */
    boolean pollExpiredKeys() throws IOException;

    /** Returns how many rankings the log has ever deleted. */
    int getDeletionCount();

    /** See {@link SiteStore#maintain()}. */
    void maintain() throws IOException;

    long getWatermark();
}
