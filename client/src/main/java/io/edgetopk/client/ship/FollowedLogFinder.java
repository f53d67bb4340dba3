package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.LogFile.Match;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the followed log to which a file belongs, so that a run without following does not count it again. */
final class FollowedLogFinder {
    private FollowedLogFinder() {}

    /** Returns the followed path whose state covers {@code file}, by its name or else by its content, or null. */
    static @Nullable Path findFollowedPath(StateDirectory states, LogFile file, LogFormat format) throws IOException {
        FileStatus status = file.getStatus();
        if (states.getFollowState(status.path()).load() != null) {
            return status.path();
        }
        var excludingPaths = new HashSet<String>();
        for (Path livePath : RotationNames.listLivePaths(status.path())) {
            StateFile.Content content = states.getFollowState(livePath).load();
            if (content != null && content.confirmed() != null) {
                boolean isExcluded = RotationResolver.resolve(
                                content.confirmed().cursors(),
                                Long.MAX_VALUE,
                                RotationListing.read(livePath),
                                Map.of(),
                                format)
                        .entries()
                        .stream()
                        .anyMatch(entry -> entry.cursor().kind() == Kind.EXCLUDED
                                && entry.cursor().inode() == status.inode());
                if (!isExcluded) {
                    return livePath;
                }
                excludingPaths.add(livePath.toString());
            }
        }
        String head = file.readHead();
        for (StateFile.State state : states.listFollowStates()) {
            for (FileCursor cursor : state.cursors()) {
                if (cursor.kind() != Kind.EXCLUDED
                        && !excludingPaths.contains(state.source()) // That follower would not read the file.
                        && cursor.position().head().regionMatches(0, head, 0, getCommonLength(cursor, head))
                        && isGenerationOf(Path.of(state.source()), cursor, file, format)) {
                    return Path.of(state.source());
                }
            }
        }
        return null;
    }

    private static int getCommonLength(FileCursor cursor, String head) {
        return Math.min(cursor.position().head().length(), head.length());
    }

    private static boolean isGenerationOf(Path livePath, FileCursor cursor, LogFile file, LogFormat format)
            throws IOException {
        FileStatus status = file.getStatus();
        boolean isSameFile = cursor.inode() == status.inode() && cursor.createdNs() == status.createdNs();
        ReadPosition position = cursor.position();
        if (!position.hasContent()) {
            return isSameFile;
        }
        Match match = file.compare(position);
        if (match == Match.SHORTER && !isSameFile && differsFromGeneration(livePath, position, file)) {
            return false;
        }
        return match != Match.NONE
                && (isSameFile
                        || file.parseSample(match == Match.FULL ? position.offset() : position.getHeadEnd(), format)
                                .isDistinctive());
    }

    /** Returns whether the log has a file with {@code position}, and {@code file} is not a partial copy of it. */
    private static boolean differsFromGeneration(Path livePath, ReadPosition position, LogFile file)
            throws IOException {
        if (Files.isReadable(livePath.resolveSibling("."))) {
            for (FileStatus other : RotationListing.read(livePath).listFiles()) {
                if (RotationNames.isSameLog(livePath, other.path()) && Files.isReadable(other.path())) {
                    try (LogFile content = LogFile.open(other)) {
                        if (content.compare(position) == Match.FULL) {
                            return !file.isPrefixOf(content);
                        }
                    }
                }
            }
        }
        return false;
    }
}
