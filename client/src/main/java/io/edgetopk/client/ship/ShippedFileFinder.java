package io.edgetopk.client.ship;

import io.edgetopk.client.ship.LogFile.Match;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cursor of a file that an earlier run shipped without following, under any name. The file must begin with all
 * the bytes that were shipped. Equal content can be legitimate, so it must also be the same inode, or a copy or an
 * archive that has replaced the shipped file: within the same log, or anywhere if the content is {@link
 * ContentSample#isDistinctive distinctive}.
 */
final class ShippedFileFinder {
    private final FileStatus status;
    private final LogFile file;
    private final List<ShippedFile> candidates;
    private final LogFormat format;

    /** The state of an earlier run, and the path that it shipped. */
    record ShippedFile(StateFile stateFile, Path source, FileCursor cursor) {}

    private interface FileTest {
        boolean test(FileStatus other) throws IOException;
    }

    ShippedFileFinder(LogFile file, List<ShippedFile> candidates, LogFormat format) {
        this.format = format;
        this.status = file.getStatus();
        this.file = file;
        this.candidates = candidates.stream()
                .sorted(Comparator.comparingLong((ShippedFile shipped) ->
                                shipped.cursor().position().offset())
                        .thenComparing(shipped ->
                                shipped.cursor().inode() == file.getStatus().inode())
                        .reversed())
                .toList();
    }

    /** Returns the match with the most shipped bytes, or null if the file is new. */
    @Nullable
    ShippedFile findMatch() throws IOException {
        for (ShippedFile shipped : candidates) {
            ReadPosition position = shipped.cursor().position();
            if (file.compareHead(position) == Match.FULL && canBeSameFile(shipped) && file.hasChecksumOf(position)) {
                return shipped;
            }
        }
        return null;
    }

    /**
     * For a file without a match, returns the shipped file of which it is a partial copy, or null if it is new. Such a
     * copy is an archive that is being written, or was made before the last shipped lines.
     *
     * @throws IOException if the file repeats shipped lines, and can be a copy or another log
     */
    @Nullable
    Path findOriginal() throws IOException {
        IOException ambiguity = null;
        for (ShippedFile shipped : candidates) {
            ReadPosition position = shipped.cursor().position();
            Match match = position.hasContent() ? file.compare(position) : Match.NONE;
            if (match == Match.SHORTER) {
                FileStatus original = findShippedFile(shipped, this::isPrefixOf);
                if (original == null && findShippedFile(shipped, other -> true) != null) {
                    continue; // The shipped lines are present, and this file differs from them.
                }
                boolean isDistinctive = isDistinctive(original == null ? position.getHeadEnd() : Long.MAX_VALUE);
                if (original != null
                        && (RotationNames.differOnlyInCompression(original.path(), status.path())
                                || (isDistinctive && isInLogOf(original.path())))) {
                    return original.path();
                } else if (isDistinctive || isCopyBeforeTruncation(shipped)) {
                    ambiguity = createAmbiguity(shipped, "is shorter");
                }
            } else if (match == Match.FULL && isDistinctive(position.offset()) && file.hasChecksumOf(position)) {
                ambiguity = createAmbiguity(shipped, "is another file");
            }
        }
        if (ambiguity != null) {
            throw ambiguity;
        }
        return null;
    }

    private static IOException createAmbiguity(ShippedFile shipped, String difference) {
        return new IOException(
                "it starts like the " + shipped.cursor().position().lineCount()
                        + " lines that were shipped from " + shipped.source() + ", but " + difference
                        + ". If one file is a copy of the other, remove the shorter; otherwise ship this one alone with --again");
    }

    /** A run can read lines between the two steps of {@code copytruncate}. No checksum then covers just the copy. */
    private boolean isCopyBeforeTruncation(ShippedFile shipped) throws IOException {
        FileStatus source = FileStatus.read(shipped.source());
        return RotationNames.isRotationOf(shipped.source(), status.path())
                && source != null
                && source.inode() == shipped.cursor().inode()
                && LogFile.compare(source, shipped.cursor().position()) != Match.FULL;
    }

    private boolean canBeSameFile(ShippedFile shipped) throws IOException {
        FileCursor cursor = shipped.cursor();
        boolean isSameLog = RotationNames.isSameLog(shipped.source(), status.path());
        if (cursor.inode() == status.inode()) {
            // A file that reuses the inode for equal content has another modification time and the same size.
            return isSameLog
                    || status.modifiedNs() == cursor.modifiedNs()
                    || status.size() > cursor.position().offset()
                    || isDistinctive(cursor.position().offset());
        }
        FileStatus original = findShippedFile(shipped, other -> other.inode() == cursor.inode());
        if (original == null) {
            Path movedSource = status.path().resolveSibling(shipped.source().getFileName());
            return (RotationNames.isSameLog(movedSource, status.path()) && isInNestedDirectory(shipped.source()))
                    || (isDistinctive(cursor.position().offset())
                            && findShippedFile(
                                            shipped, other -> RotationNames.isSameLog(shipped.source(), other.path()))
                                    == null);
        }
        return (isSameLog && isNamedAsCopyOf(original))
                || (isInLogOf(shipped.source())
                        && isDistinctive(cursor.position().offset()));
    }

    /** Returns whether both files are generations of one live file, unlike {@code edge-1.log} and {@code edge-2.log}. */
    private boolean isInLogOf(Path other) {
        Path path = status.path();
        Path sibling = path.resolveSibling(other.getFileName());
        return isInNestedDirectory(other)
                && (RotationNames.isRotationOf(sibling, path)
                        || RotationNames.isRotationOf(path, sibling)
                        || RotationNames.listLivePaths(path).stream()
                                .filter(livePath -> RotationNames.isRotationOf(livePath, sibling))
                                .anyMatch(livePath -> Files.exists(livePath)
                                        || Files.exists(other.resolveSibling(livePath.getFileName()))));
    }

    /** Allows for logrotate's {@code olddir}, but not for the equally named logs of two servers in two directories. */
    private boolean isInNestedDirectory(Path other) {
        return status.path().startsWith(other.getParent())
                || other.startsWith(status.path().getParent());
    }

    private boolean isNamedAsCopyOf(FileStatus original) {
        return RotationNames.isRotationOf(original.path(), status.path())
                || RotationNames.differOnlyInCompression(original.path(), status.path());
    }

    /** Returns another file with the shipped lines, in their directory or in that of this file. */
    private @Nullable FileStatus findShippedFile(ShippedFile shipped, FileTest test) throws IOException {
        for (Path path : List.of(shipped.source(), status.path())) {
            if (Files.isReadable(path.resolveSibling("."))) {
                for (FileStatus other : RotationListing.read(path).listFiles()) {
                    if (other.inode() != status.inode()
                            && Files.isReadable(other.path())
                            && test.test(other)
                            && LogFile.compare(other, shipped.cursor().position()) == Match.FULL) {
                        return other;
                    }
                }
            }
        }
        return null;
    }

    private boolean isPrefixOf(FileStatus other) throws IOException {
        try (LogFile content = LogFile.open(other)) {
            return file.isPrefixOf(content);
        }
    }

    private boolean isDistinctive(long endOffset) throws IOException {
        return file.parseSample(endOffset, format).isDistinctive();
    }
}
