package io.edgetopk.client.ship;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has been read from a followed path and from the files that were rotated away from it.
 *
 * @param horizonNs a rotated file that has no cursor, and was not modified after this time, has nothing to ship
 * @param hasUndecidedFile whether an empty rotated file has no cursor, as it could be a copy in progress
 * @param pendingCopyTimes the modification times of copies that await the truncation. The horizon does not cover them.
 * @param knownFiles the rotated files in the directory that are not empty, oldest first
 * @param rotated oldest first
 * @param live the file at the path itself, or null if there was none
 */
record FollowCheckpoint(
        Origin origin,
        long horizonNs,
        boolean hasUndecidedFile,
        List<Long> pendingCopyTimes,
        List<KnownFile> knownFiles,
        List<Cursor> rotated,
        @Nullable Cursor live) {
    /** Returns whether the rotated file {@code status} can have lines to ship, although it has no cursor. */
    boolean canBeUnfinished(FileStatus status) {
        return status.modifiedNs() > horizonNs || pendingCopyTimes.contains(status.modifiedNs());
    }

    /**
     * The position in one file.
     *
     * @param startedNs the file's modification time when reading began. Older files are unlikely to be its copy.
     */
    record Cursor(long inode, long createdNs, long startedNs, ReadPosition position) {}

    /**
     * The log at the start of the first run, which excludes the files that had been rotated by then.
     *
     * @param horizonNs the latest modification time of the excluded files. A late write can put it after
     *     {@code liveModifiedNs}.
     * @param liveHead the first bytes of the live file, or empty if it had none
     */
    record Origin(long horizonNs, long liveModifiedNs, String liveHead) {
        /** Returns whether the modification time proves that {@code status} was rotated before the first run. */
        boolean excludesFile(FileStatus status) {
            return status.modifiedNs() <= horizonNs && status.modifiedNs() != liveModifiedNs;
        }

        /** Returns whether following covers the rotated file {@code status}, whose content starts with {@code head}. */
        boolean includesFile(FileStatus status, String head) {
            return status.modifiedNs() > horizonNs
                    || (status.modifiedNs() == liveModifiedNs && !liveHead.isEmpty() && head.startsWith(liveHead));
        }
    }
}
