package io.edgetopk.client.ship;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has been read from one path and from the files that were rotated away from it.
 *
 * @param horizonNs a rotated file that has no cursor, and was not modified after this time, has nothing to ship
 * @param rotated oldest first
 * @param live the file at the path itself, or null if there was none
 */
record Checkpoint(
        long horizonNs, List<Cursor> rotated, @Nullable Cursor live) {
    static final Checkpoint EMPTY = new Checkpoint(0, List.of(), null);

    /**
     * The position in one file.
     *
     * @param startedNs the file's modification time when reading began. Older files are unlikely to be its copy.
     */
    record Cursor(long inode, long startedNs, ReadPosition position) {}
}
