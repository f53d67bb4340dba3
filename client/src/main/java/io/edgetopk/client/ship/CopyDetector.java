package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.LogFile.Match;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides by content about the files that {@link CursorMatcher} has left without a cursor, so that none that repeats
 * another generation counts as new. Of two files with one generation, the longer has the cursor and the other is a copy.
 *
 * <p>A file that repeats another is a separate generation only if it is where a rotation would have left one, and the
 * repeated content is not {@link ContentSample#isDistinctive distinctive}. If it is, the directory is ambiguous.
 */
final class CopyDetector {
    private final List<FileCursor> cursors;
    private final RotationListing listing;
    private final CursorMatcher matcher;
    private final LogFormat format;
    private final Map<FileStatus, FileStatus> originalsByCopy = new HashMap<>();
    private @Nullable String ambiguity;

    CopyDetector(List<FileCursor> cursors, RotationListing listing, CursorMatcher matcher, LogFormat format) {
        this.cursors = cursors;
        this.listing = listing;
        this.matcher = matcher;
        this.format = format;
    }

    /** Can move the matcher's cursors to other files. */
    void detectCopies() throws IOException {
        for (boolean needsFingerprint : new boolean[] {true, false}) {
            for (int index : matcher.listStartedIndexes()) {
                if (matcher.getMatch(index) == null) {
                    List<FileStatus> files = listUnmatchedFiles();
                    if (needsFingerprint && cursors.get(index).kind() == Kind.LIVE) {
                        files.addAll(listing.listTemporaryFiles());
                    }
                    for (FileStatus file : files) {
                        if (matcher.getMatch(index) == null && matcher.getIndex(file) < 0) {
                            matchByContent(index, file, needsFingerprint);
                        }
                    }
                }
            }
        }
        // A file is ambiguous only in relation to one that is not itself a copy, so the certain copies go first.
        for (boolean reportsAmbiguity : new boolean[] {false, true}) {
            for (FileStatus file : listUnmatchedFiles()) {
                for (FileStatus other : listRelatedFiles(file)) {
                    if (!isCopy(file)
                            && matcher.getIndex(file) < 0
                            && !findOriginal(other).equals(file)) {
                        compareFiles(file, other, reportsAmbiguity);
                    }
                }
            }
        }
    }

    /**
     * Returns whether {@code file}, which has no cursor and is no copy, is taken for an edited generation, as after {@code
     * sed -i}: it appeared without a rotation, and a rotated file lost its name. That is ambiguous if the file had unshipped lines.
     */
    boolean detectEditedGeneration(FileStatus file) throws IOException {
        if (matcher.canHaveNewGenerations() || matcher.readHead(file).isEmpty()) {
            return false;
        }
        boolean hasVanishedFile = false;
        for (int index = 0; index < cursors.size(); index++) {
            FileCursor cursor = cursors.get(index);
            FileStatus match = matcher.getMatch(index);
            if (cursor.kind() == Kind.ROTATED && matcher.canBeReplacedBy(index, file)) {
                hasVanishedFile = true;
                if (match == null && cursor.hasRemainingContent() && !matcher.isOpenAndRotated(index)) {
                    reportAmbiguity(
                            file,
                            "has replaced a file of which only "
                                    + cursor.position().lineCount() + " lines were shipped");
                }
            }
        }
        return hasVanishedFile;
    }

    boolean isCopy(FileStatus file) {
        return originalsByCopy.containsKey(file);
    }

    /** Returns {@code file} itself if it is not a copy. */
    private FileStatus findOriginal(FileStatus file) {
        FileStatus original = originalsByCopy.get(file);
        return original == null ? file : findOriginal(original);
    }

    /** Returns why the files cannot be assigned to generations, and how to proceed, or null. */
    @Nullable
    String getAmbiguity() {
        return ambiguity;
    }

    /** Continues a cursor whose file is gone in {@code file}, whatever its name and metadata. */
    private void matchByContent(int index, FileStatus file, boolean needsFingerprint) throws IOException {
        FileCursor cursor = cursors.get(index);
        ReadPosition position = cursor.position();
        boolean isLive = file.equals(listing.live());
        if (!position.hasContent()
                || !haveCommonStart(position.head(), matcher.readHead(file))
                || (isLive && cursor.kind() == Kind.EXCLUDED)) {
            return;
        }
        Match match = LogFile.compare(file, position);
        if (needsFingerprint != (match == Match.FULL)) {
            return;
        }
        ContentSample sample = parseSample(file, match == Match.FULL ? position.offset() : position.getHeadEnd());
        if (isLive && match == Match.FULL) {
            boolean isRelocated = cursor.kind() == Kind.LIVE
                    && !matcher.isOpenAndRotated(index)
                    && (sample.hasTime() || file.modifiedNs() == cursor.modifiedNs());
            if (isRelocated || sample.isDistinctive()) {
                continueCursor(index, file);
            }
        } else if (sample.isDistinctive()) {
            boolean canBeNew = isLive || matcher.canBeNewGeneration(file);
            if (match == Match.FULL || (match == Match.SHORTER && !canBeNew)) {
                continueCursor(index, file);
            } else if ((isLive ? !matcher.isLiveCursorRotated() : match == Match.SHORTER) && !hasRepeatedHead(index)) {
                reportAmbiguity(
                        file,
                        "starts like a file of which " + position.lineCount()
                                + " lines were shipped, but does not have all of them");
            }
        }
    }

    /** Returns whether another generation has the cursor's head, which then identifies neither. */
    private boolean hasRepeatedHead(int index) {
        String head = cursors.get(index).position().head();
        return cursors.stream()
                        .filter(cursor -> cursor.position().head().equals(head))
                        .count()
                > 1;
    }

    /** {@code file} has no cursor. */
    private void compareFiles(FileStatus file, FileStatus other, boolean reportsAmbiguity) throws IOException {
        boolean isLive = file.equals(listing.live());
        int index = matcher.getIndex(other);
        // A file can grow meanwhile, so only what it had before the comparison is known to be repeated.
        boolean isFileDistinctive = parseSample(file, Long.MAX_VALUE).isDistinctive();
        if (isPrefix(file, other)) {
            if (!isLive && (!canBeSeparate(file, other) || (isFileDistinctive && other.equals(listing.live())))) {
                originalsByCopy.put(file, other);
                return;
            } else if (!isLive || index < 0 || !isPrefix(other, file)) {
                if (isFileDistinctive && reportsAmbiguity && !isCopy(other) && (!isLive || index >= 0)) {
                    reportAmbiguity(file, "repeats the first lines of " + other.path());
                }
                return;
            }
        }
        if (index < 0) {
            return;
        }
        boolean isDistinctive = parseSample(other, Long.MAX_VALUE).isDistinctive();
        if (!isPrefix(other, file)) {
            if (reportsAmbiguity && !isLive && !matcher.isOldGeneration(file) && haveEqualTimedHeads(file, other)) {
                reportAmbiguity(file, "has the first lines of " + other.path() + ", and then others");
            }
            return;
        } else if (other.equals(listing.live())) {
            return;
        }
        FileCursor cursor = cursors.get(index);
        boolean hasCursorInode = other.inode() == cursor.inode();
        if (isLive
                ? matcher.hasSameInode(index, other) && listing.rotated().contains(other)
                : canBeSeparate(file, other)) {
            if (isDistinctive && reportsAmbiguity) {
                reportAmbiguity(file, "begins with all lines of " + other.path());
            }
        } else if ((isDistinctive || (cursor.kind() == Kind.LIVE && !isLive && !hasCursorInode))
                && LogFile.compare(file, cursor.position()) != Match.NONE) {
            continueCursor(index, file);
            originalsByCopy.put(other, file);
        }
    }

    private void continueCursor(int index, FileStatus file) {
        FileCursor cursor = cursors.get(index);
        if (cursor.isComplete()
                && cursor.kind() != Kind.EXCLUDED
                && cursor.position().offset() < cursor.contentSize()) {
            reportAmbiguity(file, "starts like an archive that was shipped, but has another size");
        } else {
            matcher.moveCursor(index, file);
        }
    }

    /** Returns whether a rotation since the cursors were saved explains {@code file} beside {@code other}. */
    private boolean canBeSeparate(FileStatus file, FileStatus other) {
        return matcher.canBeNewGeneration(file)
                && file.modifiedNs() != other.modifiedNs()
                && !listing.hasArchiveOfSameName(file)
                && (other.equals(listing.live()) ? matcher.getIndex(other) < 0 : listing.areInOneSequence(file, other));
    }

    private void reportAmbiguity(FileStatus file, String reason) {
        ambiguity = Objects.requireNonNullElse(
                ambiguity,
                file.path() + " " + reason + ", so its lines may or may not be counted already. Move the file that is a"
                        + " copy out of the directory, and start again. To count lines of it anyway, pipe them to"
                        + " `ship -`");
    }

    /** The live file is first, as it takes a cursor rather than a copy of it does. */
    private List<FileStatus> listUnmatchedFiles() throws IOException {
        var files = new ArrayList<FileStatus>();
        for (FileStatus file : Stream.concat(Stream.ofNullable(listing.live()), listing.rotated().stream())
                .toList()) {
            if (matcher.getIndex(file) < 0 && !matcher.readHead(file).isEmpty()) {
                files.add(file);
            }
        }
        return files;
    }

    /** Returns the other files of the log that start like {@code file}. */
    private List<FileStatus> listRelatedFiles(FileStatus file) throws IOException {
        var files = new ArrayList<FileStatus>();
        for (FileStatus other : listing.listFiles()) {
            int index = matcher.getIndex(other);
            if (!other.equals(file) && (index >= 0 || !listing.others().contains(other))) {
                String savedHead =
                        index < 0 ? "" : cursors.get(index).position().head();
                if (haveCommonStart(
                        matcher.readHead(file), savedHead.isEmpty() ? matcher.readHead(other) : savedHead)) {
                    files.add(other);
                }
            }
        }
        return files;
    }

    private boolean haveEqualTimedHeads(FileStatus first, FileStatus second) throws IOException {
        ContentSample sample = parseSample(first, ReadPosition.FINGERPRINT_LENGTH);
        return sample.hasTime()
                && sample.isDistinctive()
                && matcher.readHead(first).equals(matcher.readHead(second));
    }

    private ContentSample parseSample(FileStatus file, long endOffset) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            return content.parseSample(endOffset, format);
        } catch (AccessDeniedException e) {
            return ContentSample.parse("", format);
        }
    }

    private static boolean haveCommonStart(String first, String second) {
        return !first.isEmpty() && !second.isEmpty() && (first.startsWith(second) || second.startsWith(first));
    }

    private static boolean isPrefix(FileStatus first, FileStatus second) throws IOException {
        try (LogFile firstContent = LogFile.open(first);
                LogFile secondContent = LogFile.open(second)) {
            return firstContent.isPrefixOf(secondContent);
        } catch (AccessDeniedException e) {
            return false;
        }
    }
}
