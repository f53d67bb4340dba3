package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.FileFollower.PositionFinder;
import io.edgetopk.client.ship.RotationResolver.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that a followed link can have named between two polls, if their names are not those of rotations, as
 * {@code access-20270107.log} is not. Only their names relate them to the log, so they are reported and not read.
 */
final class SkippedTargets {
    private SkippedTargets() {}

    /**
     * Throws if such a file was written since {@code cursors}, and no run has shipped it. If the previous target has been
     * deleted, it adds to {@code notices} instead, because a stop would lose the rest of that open file.
     *
     * @param entries the resolution of {@code cursors}
     * @param resolvedTarget the link's target at this process's last resolution, or null before the first
     */
    static void checkNoneSkipped(
            List<FileCursor> cursors,
            List<Entry> entries,
            RotationListing listing,
            @Nullable Path resolvedTarget,
            PositionFinder positionFinder,
            List<String> notices)
            throws IOException {
        int liveIndex = cursors.size() - 1;
        if (liveIndex < 0 || cursors.get(liveIndex).kind() != Kind.LIVE) {
            return;
        }
        FileStatus previous = entries.stream()
                .filter(entry -> entry.previousIndex() == liveIndex)
                .findFirst()
                .map(Entry::file)
                .orElse(null);
        Path previousPath = previous == null ? resolvedTarget : previous.path();
        if (previousPath == null || !RotationNames.haveSamePattern(previousPath, listing.target())) {
            return;
        }
        var unknownFiles = new ArrayList<>(listing.others());
        entries.forEach(known -> unknownFiles.remove(known.file()));
        var skippedPaths = new TreeSet<Path>();
        for (FileStatus file : unknownFiles) {
            if (file.modifiedNs() >= cursors.get(liveIndex).modifiedNs()
                    && RotationNames.isDatedBetween(previousPath, file.path(), listing.target())
                    && isUnshipped(file, positionFinder)) {
                skippedPaths.add(file.path());
            }
        }
        if (skippedPaths.isEmpty()) {
            return;
        }
        String message = "the link has moved to " + listing.target() + ", and can have named " + skippedPaths
                + " meanwhile. Ship each of those without --follow";
        if (previous != null) {
            throw new IOException(
                    message + ", or move it out of the directory to continue without its lines, and start again");
        }
        notices.add(message + ", or its lines are lost");
    }

    private static boolean isUnshipped(FileStatus file, PositionFinder positionFinder) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            return !content.readHead().isEmpty()
                    && !positionFinder.findShippedPosition(file, cursor -> true).hasContent();
        }
    }
}
