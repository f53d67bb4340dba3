package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.LogFile.Match;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The saved real paths of a {@link DirectoryLink}, one a line: the one that was followed last, and those that the link has
 * had since, which still have to be shipped. One file is named by the site's URL, which is known during an outage. Its copy is
 * named by the site's log id, which a change of the URL preserves. Thread-safe.
 */
final class LinkTargets {
    private final DirectoryLink link;
    private final Path file;
    private final List<Path> pendingPaths = new ArrayList<>();
    private @Nullable Path logFile;
    private @Nullable Path followedPath;
    private List<@Nullable Object> lastObservation = List.of();

    LinkTargets(DirectoryLink link, SenderFactory factory) throws IOException {
        this.link = link;
        file = factory.openUrlStateDirectory()
                .resolveFollowFile(link.givenPath().toAbsolutePath(), ".target");
        if (Files.exists(file)) {
            Files.readAllLines(file).forEach(line -> pendingPaths.add(Path.of(line)));
            followedPath = pendingPaths.remove(0);
        }
    }

    /** Advances the cursor of {@code file} past what was shipped of it, or of its original, under other targets. */
    static FileCursor skipShippedLines(
            FileCursor cursor, FileStatus file, List<FileCursor> otherCursors, LogFormat format) throws IOException {
        FileCursor result = cursor;
        try (LogFile content = LogFile.open(file)) {
            String head = content.readHead();
            for (FileCursor other : otherCursors) {
                ReadPosition position = other.position();
                boolean isExcluded = other.kind() == Kind.EXCLUDED;
                // The position of a complete archive can be anywhere before its end.
                boolean isSameArchive = other.isComplete()
                        && content.isCompressed()
                        && (file.size() == other.fileSize() || content.isGzipOfSize(other.contentSize()));
                if (position.hasContent()
                        && !result.isComplete()
                        && (isSameArchive
                                || position.offset() > result.position().offset())
                        && head.startsWith(position.head())
                        && (!isExcluded || (cursor.isUnread() && cursor.kind() != Kind.LIVE))
                        && content.compare(position) == Match.FULL
                        && (other.hasSameInode(cursor)
                                || file.modifiedNs() == other.modifiedNs()
                                || content.parseSample(position.offset(), format)
                                        .isDistinctive())) {
                    result = isExcluded || isSameArchive
                            ? FileCursor.create(
                                    isExcluded ? Kind.EXCLUDED : cursor.kind(),
                                    file,
                                    other.contentSize(),
                                    other.isComplete(),
                                    position)
                            : cursor.withPosition(position);
                }
            }
        }
        return result;
    }

    /** Continues from the path that was followed last for the log of {@code states}, under any URL. */
    synchronized void mergeLogTargets(StateDirectory states) throws IOException {
        Path newLogFile = states.resolveFollowFile(link.givenPath().toAbsolutePath(), ".target");
        if (newLogFile.equals(logFile)) {
            return;
        }
        logFile = newLogFile;
        List<Path> urlPaths = listPaths();
        List<Path> logPaths = Files.exists(newLogFile)
                ? Files.readAllLines(newLogFile).stream().map(Path::of).toList()
                : List.of();
        if (!logPaths.equals(urlPaths)) {
            pendingPaths.clear();
            Stream.concat(logPaths.stream(), urlPaths.stream()).distinct().forEach(pendingPaths::add);
            followedPath = pendingPaths.remove(0);
            savePaths();
        }
    }

    DirectoryLink getLink() {
        return link;
    }

    synchronized @Nullable Path getFollowedPath() {
        return followedPath;
    }

    synchronized List<Path> listPendingPaths() {
        return List.copyOf(pendingPaths);
    }

    /** The pending paths before {@code path} must have been shipped. */
    synchronized void saveFollowedPath(Path path) throws IOException {
        if (!path.equals(followedPath)) {
            followedPath = path;
            pendingPaths.subList(0, pendingPaths.indexOf(path) + 1).clear();
            savePaths();
        }
    }

    /** Saves the link's present target as pending, unless it has no log or is followed already. */
    void recordTarget(Set<Path> followedPaths) throws IOException {
        Path target = link.findExistingTarget();
        if (target != null && !followedPaths.contains(target)) {
            addPendingPath(target);
        }
    }

    synchronized void addPendingPath(Path path) throws IOException {
        if (followedPath != null && !path.equals(followedPath) && !pendingPaths.contains(path)) {
            pendingPaths.add(path);
            savePaths();
        }
    }

    synchronized void removePendingPaths(List<Path> paths) throws IOException {
        if (pendingPaths.removeAll(paths)) {
            savePaths();
        }
    }

    /** Returns whether the link has moved to {@code target}, or a log that it has left was written, since the last call. */
    synchronized boolean detectChange(@Nullable Path target) throws IOException {
        List<@Nullable Object> observation = new ArrayList<>();
        observation.add(target);
        for (Path path : pendingPaths) {
            observation.add(path.equals(target) ? null : FileStatus.read(path));
        }
        boolean isChanged = !observation.equals(lastObservation);
        lastObservation = observation;
        return isChanged;
    }

    private void savePaths() throws IOException {
        byte[] bytes = listPaths().stream()
                .map(Path::toString)
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
        if (logFile != null) {
            StateFile.replaceAndSync(logFile, bytes);
        }
        StateFile.replaceAndSync(file, bytes);
    }

    private List<Path> listPaths() {
        return Stream.concat(Stream.ofNullable(followedPath), pendingPaths.stream())
                .toList();
    }
}
