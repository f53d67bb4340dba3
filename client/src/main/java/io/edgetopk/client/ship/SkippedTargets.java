package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.FileFollower.PositionFinder;
import io.edgetopk.client.ship.RotationResolver.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Finds the files that a followed link can have named between two polls, if their names are not those of rotations, as
 * {@code access-20270107.log} is not. Only their names relate them to the log, so they are reported and not read.
 */
final class SkippedTargets {
    private SkippedTargets() {}

    /** Throws if such a file was written since {@code cursors}, and no run has shipped it. {@code entries} are their resolution. */
    static void checkNoneSkipped(
            List<FileCursor> cursors, List<Entry> entries, RotationListing listing, PositionFinder positionFinder)
            throws IOException {
        var skippedPaths = new TreeSet<Path>();
        for (Entry entry : entries) {
            FileStatus previous = entry.file();
            FileCursor cursor = entry.previousIndex() < 0 ? null : cursors.get(entry.previousIndex());
            if (previous == null
                    || cursor == null
                    || cursor.kind() != Kind.LIVE
                    || !listing.others().contains(previous)) {
                continue;
            }
            var unknownFiles = new ArrayList<>(listing.others());
            entries.forEach(known -> unknownFiles.remove(known.file()));
            for (FileStatus file : unknownFiles) {
                if (file.modifiedNs() >= cursor.modifiedNs()
                        && RotationNames.isDatedBetween(previous.path(), file.path(), listing.target())
                        && isUnshipped(file, positionFinder)) {
                    skippedPaths.add(file.path());
                }
            }
        }
        if (!skippedPaths.isEmpty()) {
            throw new IOException("the link has moved to " + listing.target() + ", and can have named " + skippedPaths
                    + " meanwhile. Ship each of those without --follow, or move it out of the directory to continue"
                    + " without its lines, and start again");
        }
    }

    private static boolean isUnshipped(FileStatus file, PositionFinder positionFinder) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            return !content.readHead().isEmpty()
                    && !positionFinder.findShippedPosition(file, cursor -> true).hasContent();
        }
    }
}
