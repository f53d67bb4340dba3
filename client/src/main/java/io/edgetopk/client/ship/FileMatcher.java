package io.edgetopk.client.ship;

import io.edgetopk.client.ship.Generation.Status;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates files to the generations of the table, for following and for files that a command names. It is valid for one
 * transaction, and throws {@link NoSuchFileException} if a file is renamed meanwhile.
 */
final class FileMatcher {
    /** A larger archive is recognized by its head and its time or trailer, as decompressing it would delay the live log. */
    private static final long MAX_COMPARED_ARCHIVE_SIZE = 1 << 20;

    enum Relation {
        /** The file has the generation's fingerprint. */
        CONTAINS,
        /** The file ends before the fingerprint does, and nothing shows a difference. */
        PREFIX,
        /** The file has the generation's head, and differs later. */
        DIVERGES
    }

    /**
     * A file with the head of a generation.
     *
     * @param size that of the file's content
     * @param isDistinctive whether what they are known to share is more than a writer is expected to repeat
     * @param isTimed whether that also has time stamps
     */
    record Match(
            FileStatus file,
            long size,
            Generation generation,
            Relation relation,
            boolean hasRecords,
            boolean isDistinctive,
            boolean isTimed) {
        boolean isCopy() {
            return isDistinctive && relation != Relation.DIVERGES;
        }

        String describe() {
            return (relation == Relation.CONTAINS ? "it repeats the lines of " : "it starts like ")
                    + generation.file.path()
                    + (relation == Relation.CONTAINS
                            ? ""
                            : relation == Relation.PREFIX ? ", but is shorter" : ", but differs later");
        }
    }

    private final FileTable table;
    private final LogFormat format;
    private final Directories directories;
    private final boolean comparesAllBytes;
    private final Set<Path> searchedDirectories = new LinkedHashSet<>();
    private final Set<Generation> located = new HashSet<>();

    /** @param comparesAllBytes whether a changed file is read again up to its fingerprint's end */
    FileMatcher(FileTable table, LogFormat format, Directories directories, boolean comparesAllBytes) {
        this.table = table;
        this.format = format;
        this.directories = directories;
        this.comparesAllBytes = comparesAllBytes;
    }

    /** Makes {@link #locate} search these directories as well. */
    void addDirectories(Collection<Path> paths) {
        searchedDirectories.addAll(paths);
    }

    /** Finds the file of {@code generation} by its inode, and returns false if it is gone. */
    boolean locate(Generation generation) throws IOException {
        if (generation.isGone || !located.add(generation)) {
            return !generation.isGone;
        }
        FileStatus file = FileStatus.read(generation.file.path(), LinkOption.NOFOLLOW_LINKS);
        for (Path directory : Stream.concat(Stream.of(generation.file.getDirectory()), searchedDirectories.stream())
                .toList()) {
            if (!generation.file.isSameFile(file)) {
                file = directories.listFiles(directory).stream()
                        .filter(generation.file::isSameFile)
                        .findFirst()
                        .orElse(null);
            }
        }
        if (file == null || !generation.file.isSameFile(file) || canHaveReusedInode(file, generation)) {
            markAsGone(generation);
        } else if (holdsContent(file, generation)) {
            assignFile(generation, file);
        } else {
            dropFile(generation);
        }
        return !generation.isGone;
    }

    /** Notes that the inode of {@code generation} has been truncated or overwritten. */
    void detachFile(Generation generation) {
        generation.file = generation.file.withoutInode();
        markAsGone(generation);
    }

    /** Throws {@link NoSuchFileException} if a file that has been located is renamed, deleted or truncated by now. */
    void checkLocatedFiles() throws IOException {
        for (Generation generation : located) {
            FileStatus file = generation.isGone ? null : FileStatus.read(generation.file.path());
            if (!generation.isGone
                    && (file == null || !generation.file.isSameFile(file) || file.size() < generation.file.size())) {
                throw new NoSuchFileException(generation.file.path().toString());
            }
        }
    }

    /** Returns the generation that has had the inode of {@code file}, and whose content that still has. */
    @Nullable
    Generation findByInode(FileStatus file) throws IOException {
        for (Generation generation : table.listByInode(file.inode())) {
            boolean isSameFile = generation.file.isSameFile(file) && !canHaveReusedInode(file, generation);
            if (isSameFile && holdsContent(file, generation)) {
                if (located.add(generation) || generation.isGone) {
                    assignFile(generation, file);
                }
                return generation;
            } else if (isSameFile) {
                dropFile(generation);
            }
        }
        return null;
    }

    /** Returns the matches of {@code file} with the located generations that pass {@code filter}, longest first. */
    List<Match> listMatches(FileStatus file, Predicate<Generation> filter) throws IOException {
        try (LogFile content = LogFile.open(file)) {
            return listMatches(content, filter);
        }
    }

    /** Like {@link #listMatches(FileStatus, Predicate)}, for an open file, which can have been renamed or deleted. */
    List<Match> listMatches(LogFile content, Predicate<Generation> filter) throws IOException {
        FileStatus file = content.getStatus();
        var matches = new ArrayList<Match>();
        Fingerprint start = content.readFingerprint(ReadPosition.FINGERPRINT_LENGTH);
        Fingerprint end = null;
        for (Generation generation : start.isEmpty() ? List.<Generation>of() : table.listByHead(start.head())) {
            if (generation.fingerprint.headOffset() != start.headOffset()) {
                continue;
            }
            locate(generation);
            if (!filter.test(generation) || (!generation.isGone && generation.file.isSameFile(file))) {
                continue;
            }
            if (isArchiveOf(content, generation)) {
                matches.add(createMatch(content, generation.size, generation, Relation.CONTAINS, true));
            } else {
                end = end == null ? content.readEndFingerprint() : end;
                matches.add(compare(content, end, generation));
            }
        }

        matches.sort(Comparator.comparing(Match::relation)
                .thenComparingLong(match -> -match.generation().fingerprint.size()));
        return matches;
    }

    /** Adds a generation for {@code file}. */
    Generation addGeneration(FileStatus file, Status status) throws IOException {
        var generation = new Generation();
        generation.status = status;
        located.add(generation);
        assignFile(generation, file);
        return generation;
    }

    /** Makes the file of {@code match} the one that holds its generation. It no longer holds {@code replaced}. */
    void continueGeneration(Match match, @Nullable Generation replaced) throws IOException {
        if (replaced != null) {
            table.remove(replaced.id);
        }
        Generation generation = match.generation();
        if (match.relation() != Relation.CONTAINS) {
            generation.fingerprint = Fingerprint.EMPTY;
        }
        located.add(generation);
        assignFile(generation, match.file());
        generation.size = match.size();
    }

    /** Like {@link #continueGeneration(Match, Generation)}, for a generation without a fingerprint. */
    void continueUnreadGeneration(Generation generation, FileStatus file, @Nullable Generation replaced)
            throws IOException {
        if (replaced != null) {
            table.remove(replaced.id);
        }
        located.add(generation);
        assignFile(generation, file);
    }

    /** Only the open file shows how far a vanished generation has grown, and can give it the fingerprint of its archive. */
    void readVanishedFile(Generation generation, LogFile content) throws IOException {
        if (generation.isGone
                && generation.file.inode() != FileStatus.NO_INODE
                && content.getSize() > generation.size
                && table.listByInode(generation.file.inode()).stream()
                        .noneMatch(other -> !other.isGone && other.file.isSameFile(generation.file))
                && !content.isCompressedNow()
                && content.contains(generation.fingerprint)
                && !hasLaterArchive(generation, content)) {
            extendFingerprint(generation, content);
            generation.size = generation.fingerprint.isEmpty() ? 0 : content.getSize();
            table.put(generation);
        }
    }

    /** Reads the fingerprint of a generation that has not been shipped so far. */
    void extendFingerprint(Generation generation, LogFile content) throws IOException {
        Fingerprint known = generation.fingerprint;
        if (known.size() - known.headOffset() < LogFile.SAMPLE_SIZE) {
            Fingerprint sample = content.readFingerprint(LogFile.SAMPLE_SIZE);
            if (sample.size() > known.size() && content.contains(known)) {
                content.sync();
                generation.fingerprint = sample;
                generation.hasRecords = sample.size() - sample.headOffset() == LogFile.SAMPLE_SIZE
                        || parseSample(content, sample.headOffset(), sample.size())
                                .hasRecords();
            }
        }
    }

    /** Another process, which did not have the file open, can have taken its archive for a new generation. */
    private boolean hasLaterArchive(Generation generation, LogFile content) throws IOException {
        String head = generation.hasRecords
                ? ""
                : content.readFingerprint(ReadPosition.FINGERPRINT_LENGTH).head();
        for (Generation other : head.isEmpty() ? List.<Generation>of() : table.listByHead(head)) {
            if (other.sequence > generation.sequence
                    && other.hasRecords
                    && other.status == Status.ACTIVE
                    && (other.size == Generation.UNKNOWN_SIZE || other.size == content.getSize())
                    && !Collections.disjoint(other.logIds, generation.logIds)
                    && content.contains(other.fingerprint)) {
                return true;
            }
        }
        return false;
    }

    /** Without content and birth time, only a continuous presence under the log's names identifies a generation. */
    private static boolean canHaveReusedInode(FileStatus file, Generation generation) {
        FileStatus known = generation.file;
        return generation.fingerprint.isEmpty()
                && !(known.hasBirthTime() && file.hasBirthTime())
                && !known.isUnchanged(file)
                && (generation.isGone
                        || generation.status == Status.IGNORED
                        || !(RotationNames.isSameLog(known.path(), file.path())
                                || RotationNames.resembles(known.path(), file.path())));
    }

    /** An empty generation is forgotten, as its file was the temporary file of a compression, or will be held as unreadable. */
    private void dropFile(Generation generation) {
        detachFile(generation);
        if (generation.fingerprint.isEmpty()) {
            generation.hasVanished = false;
            table.remove(generation.id);
        }
    }

    private void markAsGone(Generation generation) {
        generation.hasVanished |= !generation.isGone;
        generation.isGone = true;
        table.put(generation);
    }

    private void assignFile(Generation generation, FileStatus file) throws IOException {
        boolean isChanged = !generation.file.isUnchanged(file);
        if (isChanged || generation.isUnread()) {
            try (LogFile content = LogFile.open(file)) {
                extendFingerprint(generation, content);
                generation.size = generation.fingerprint.isEmpty()
                        ? 0
                        : content.isCompressed() ? Generation.UNKNOWN_SIZE : file.size();
                table.put(generation);
            } catch (AccessDeniedException e) {
                generation.size = file.size() == 0 ? 0 : Generation.UNKNOWN_SIZE;
            }
        }
        if (isChanged && generation.status != Status.HELD) {
            generation.problem = null;
        }
        if (generation.file.inode() != file.inode()) {
            generation.previousInode = generation.file.inode();
        }
        if (generation.isGone || !generation.file.equals(file)) {
            generation.file = file;
            generation.isGone = false;
            generation.hasVanished = false;
            generation.hasUnknownEnd = false;
            table.put(generation);
        }
    }

    private boolean holdsContent(FileStatus file, Generation generation) throws IOException {
        if (generation.file.isUnchanged(file)) {
            return true;
        }
        try (LogFile content = LogFile.open(file)) {
            if (content.isCompressed()
                    && generation.size == 0
                    && generation.file.size() < InputDecoder.MAGIC_LENGTH
                    && !RotationNames.isArchive(generation.file.path())) {
                return false;
            } else if (content.isCompressed() && generation.file.size() == file.size()) {
                generation.file = file; // It was touched, and its content need not be measured again.
                table.put(generation);
                return content.readFingerprint(ReadPosition.FINGERPRINT_LENGTH)
                        .head()
                        .startsWith(generation.fingerprint.head());
            }
            return contains(content, generation.fingerprint);
        } catch (AccessDeniedException e) {
            // Without a birth time, only the content would tell a changed file from the next one with its inode.
            return generation.isUnread() || (file.hasBirthTime() && generation.file.hasBirthTime());
        }
    }

    private boolean contains(LogFile content, Fingerprint fingerprint) throws IOException {
        return (comparesAllBytes && fingerprint.checksum() != 0)
                ? content.readFingerprint(fingerprint.size() - fingerprint.headOffset())
                        .equals(fingerprint)
                : content.contains(fingerprint);
    }

    private boolean isArchiveOf(LogFile content, Generation generation) throws IOException {
        return !comparesAllBytes
                && content.isCompressed()
                && generation.size > MAX_COMPARED_ARCHIVE_SIZE
                && (content.getStatus().hasTimeOf(generation.file)
                        || (content.readTrailerSize() == (generation.size & 0xFFFF_FFFFL)
                                && parseSample(content, generation.fingerprint.headOffset(), generation.size)
                                        .hasDistinctiveHead()));
    }

    private Match compare(LogFile content, Fingerprint end, Generation generation) throws IOException {
        Fingerprint fingerprint = generation.fingerprint;
        if (end.size() >= fingerprint.size()) {
            boolean isContained = end.equals(fingerprint) || contains(content, fingerprint);
            return createMatch(
                    content, end.size(), generation, isContained ? Relation.CONTAINS : Relation.DIVERGES, isContained);
        } else if (generation.isGone || !Files.isReadable(generation.file.path())) {
            boolean isWithinHead = end.size() - end.headOffset() <= ReadPosition.FINGERPRINT_LENGTH;
            return createMatch(content, end.size(), generation, Relation.PREFIX, isWithinHead);
        }
        try (LogFile original = LogFile.open(generation.file)) {
            boolean isPrefix = original.contains(end);
            return createMatch(
                    content, end.size(), generation, isPrefix ? Relation.PREFIX : Relation.DIVERGES, isPrefix);
        }
    }

    /** @param isVerified false if only the heads are known to be equal, which a long header can fill */
    private Match createMatch(LogFile content, long size, Generation generation, Relation relation, boolean isVerified)
            throws IOException {
        Fingerprint fingerprint = generation.fingerprint;
        ContentSample sample = parseSample(content, fingerprint.headOffset(), Math.min(size, fingerprint.size()));
        boolean isDistinctive = isVerified ? sample.isDistinctive() : sample.hasDistinctiveHead();
        return new Match(
                content.getStatus(),
                size,
                generation,
                relation,
                sample.hasRecords(),
                isDistinctive,
                isDistinctive && sample.hasTime());
    }

    private ContentSample parseSample(LogFile content, long start, long end) throws IOException {
        return ContentSample.parse(content.readText(start, (int) Math.min(LogFile.SAMPLE_SIZE, end - start)), format);
    }
}
