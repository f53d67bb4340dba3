package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.LogFile.Match;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the file that holds each cursor's content after any number of rotations. A file can continue a cursor if it has
 * the cursor's fingerprint. Contents can repeat, so the pairs are chosen by the strongest evidence first:
 *
 * <ol>
 *   <li>Unchanged metadata. Only this step needs no read, and it settles nearly all files.
 *   <li>The same inode and birth time, as after a rename.
 *   <li>The same modification time, which compression preserves.
 *   <li>The content alone, longest fingerprint first, where the order of the names is preserved.
 *   <li>The live file itself. It comes late because after {@code copytruncate} it can start with the same header.
 *   <li>A file that ends before the position, where such a copy is expected.
 * </ol>
 *
 * <p>{@link CopyDetector} decides about the remaining files.
 */
final class CursorMatcher {
    /** The archive of more content is identified by its first bytes and its size, as decompression delays the live file. */
    private static final long MAX_DECOMPRESSED_SIZE = 1 << 20;

    private final List<FileCursor> cursors;
    private final long saveTimeNs;
    private final RotationListing listing;
    private final Map<Integer, Long> openSizes;
    private final @Nullable FileStatus[] matches;
    private final Map<FileStatus, Integer> indexesByFile = new HashMap<>();
    private final Set<Integer> movedIndexes = new HashSet<>();
    private final Set<Integer> shorterMatches = new HashSet<>();
    private final Map<FileStatus, String> heads = new HashMap<>();

    /** The index of the cursor that was at the followed path, or -1. */
    private final int liveIndex;

    /** Whether the live file has the inode of that cursor, and whether it also has its content. */
    private final boolean isLiveInodeUnchanged;

    private final boolean isLiveIntact;

    private interface PairTest {
        boolean test(int index, FileStatus file) throws IOException;
    }

    /** {@code openSizes} has the content size for the index of each cursor whose file is open and intact. */
    CursorMatcher(List<FileCursor> cursors, long saveTimeNs, RotationListing listing, Map<Integer, Long> openSizes)
            throws IOException {
        this.cursors = cursors;
        this.saveTimeNs = saveTimeNs;
        this.listing = listing;
        this.openSizes = openSizes;
        this.matches = new FileStatus[cursors.size()];
        int lastIndex = cursors.size() - 1;
        liveIndex = lastIndex >= 0 && cursors.get(lastIndex).kind() == Kind.LIVE ? lastIndex : -1;
        FileStatus live = listing.live();
        isLiveInodeUnchanged = live != null
                && liveIndex >= 0
                && live.inode() == cursors.get(liveIndex).inode();
        isLiveIntact = live != null && isLiveInodeUnchanged && compare(liveIndex, live) == Match.FULL;
    }

    /** @throws java.nio.file.NoSuchFileException if a file was renamed or deleted meanwhile */
    void matchFiles() throws IOException {
        List<FileStatus> rotated = listing.rotated();
        List<FileStatus> siblings =
                Stream.concat(rotated.stream(), listing.others().stream()).toList();
        List<Integer> all = IntStream.range(0, cursors.size()).boxed().toList();
        List<Integer> started = listStartedIndexes();

        matchFirst(all, siblings, (index, file) -> cursors.get(index).hasMetadataOf(file));
        matchFirst(all, siblings, this::isRenamedFile);
        matchFirst(started, rotated, this::isCompressedFile);
        matchFirst(started, rotated, this::isCopiedFile);
        matchFirst(all, Stream.ofNullable(listing.live()).toList(), this::isLiveFile);
        matchFirst(started, rotated, this::isShorterCopy);
    }

    /** Runs last, because an empty file that was seen under a rotated name can have become a copy. */
    void matchUnreadFiles(Predicate<FileStatus> isCopy) throws IOException {
        matchFirst(
                IntStream.range(0, cursors.size()).boxed().toList(),
                listing.rotated(),
                (index, file) -> cursors.get(index).isUnread()
                        && hasSameInode(index, file)
                        && !isCopy.test(file)
                        && !isCopyOfLiveFile(file));
    }

    /** Returns the cursors that have a fingerprint, longest first. */
    List<Integer> listStartedIndexes() {
        return IntStream.range(0, cursors.size())
                .boxed()
                .filter(index -> !cursors.get(index).isUnread())
                .sorted(Comparator.comparingLong(
                        index -> -cursors.get(index).position().offset()))
                .toList();
    }

    /** Makes {@code file} continue the cursor, in place of any other file. It can be shorter or longer than that one. */
    void moveCursor(int index, FileStatus file) {
        indexesByFile.remove(matches[index]);
        shorterMatches.remove(index);
        movedIndexes.add(index);
        setMatch(index, file);
    }

    boolean isMoved(int index) {
        return movedIndexes.contains(index);
    }

    /** Returns the index of the cursor that {@code file} continues, or -1. */
    int getIndex(FileStatus file) {
        return indexesByFile.getOrDefault(file, -1);
    }

    @Nullable
    FileStatus getMatch(int index) {
        return matches[index];
    }

    /** Returns whether the cursor that was at the followed path continues in another file. */
    boolean isLiveCursorRotated() {
        return liveIndex >= 0 && matches[liveIndex] != null && !Objects.equals(matches[liveIndex], listing.live());
    }

    /** Returns whether {@code file} has other content than its archive without a rotation, as during {@code shred}. */
    boolean isOverwrittenOriginal(FileStatus file) {
        return !canHaveNewGenerations() && listing.hasArchiveOfSameName(file);
    }

    boolean isMatchShorter(int index) {
        return shorterMatches.contains(index);
    }

    /** Returns whether {@code file} is a copy that {@code copytruncate} has made, and the live file still contains. */
    boolean isCopyOfLiveFile(FileStatus file) throws IOException {
        FileStatus live = listing.live();
        boolean isLiveCursorUnmatched = liveIndex < 0 || matches[liveIndex] == null;
        // A new live inode indicates a rename, unless the old file is missing or this one was written last.
        if (live == null
                || readHead(file).isEmpty()
                || !((isLiveInodeUnchanged && !isLiveInodeReused(live))
                        || (isLiveCursorUnmatched && !RotationNames.hasArchiveExtension(file.path()))
                        || file.modifiedNs() > live.modifiedNs())) {
            return false;
        }
        try (LogFile candidate = LogFile.open(file);
                LogFile liveFile = LogFile.open(live)) {
            return candidate.isPrefixOf(liveFile);
        }
    }

    /** A rotation by rename frees the inode when it compresses the file, and the next live file can get it. */
    private boolean isLiveInodeReused(FileStatus live) {
        FileCursor cursor = cursors.get(liveIndex);
        return listing.hasBirthTimes() && cursor.createdNs() != cursor.modifiedNs() && !hasSameInode(liveIndex, live);
    }

    /**
     * Returns whether {@code file} was rotated before the followed generations. Names alone do not show that: an index
     * can grow with time, and a file that was decompressed keeps its name while the others move past it.
     */
    boolean isOldGeneration(FileStatus file) {
        boolean isUnordered = listing.unorderedFiles().contains(file);
        // Without cursors, the first run could not list it, because the link did not exist yet.
        if (isUnordered
                && RotationNames.isDatedSibling(listing.target(), file.path())
                && (cursors.isEmpty()
                        ? file.modifiedNs() <= saveTimeNs
                        : precedesKnownGenerations(file) && replacesVanishedFile(file))) {
            return true;
        }
        // A state of edgetopk 0.3 has no cursors for these files, so only their times show their age.
        return (isUnordered || precedesKnownGenerations(file)) && (predatesCursors(file) || !canHaveNewGenerations());
    }

    /** An earlier date alone does not show an edit, because a clock can go back, as at the end of daylight saving time. */
    private boolean replacesVanishedFile(FileStatus file) {
        return IntStream.range(0, cursors.size())
                .filter(index -> index != liveIndex && cursors.get(index).kind() != Kind.MISSING)
                .anyMatch(index -> canBeReplacedBy(index, file));
    }

    /** Returns whether the cursor's file is gone or has a backup's name, and {@code file} fits its position among the names. */
    boolean canBeReplacedBy(int index, FileStatus file) {
        FileStatus match = matches[index];
        return (match == null
                        || (RotationNames.isBackupOf(file.path(), match.path())
                                && listing.others().contains(match)))
                && preservesOrder(index, file);
    }

    /** Returns whether {@code file} was last written before any generation without a fingerprint can have been. */
    private boolean predatesCursors(FileStatus file) {
        return !cursors.isEmpty()
                && file.modifiedNs() < cursors.get(cursors.size() - 1).modifiedNs()
                && IntStream.range(0, cursors.size())
                        .filter(index -> !isUnchangedEmptyFile(index))
                        .mapToObj(cursors::get)
                        .filter(FileCursor::isUnread)
                        .allMatch(cursor -> cursor.fileSize() == 0 && file.modifiedNs() < cursor.modifiedNs());
    }

    /** No other file can hold the generation of such a cursor. */
    private boolean isUnchangedEmptyFile(int index) {
        FileStatus match = matches[index];
        return match != null
                && cursors.get(index).contentSize() == 0
                && cursors.get(index).hasMetadataOf(match);
    }

    /** Returns whether the name of {@code file} is older than that of a generation before which nothing is unread. */
    private boolean precedesKnownGenerations(FileStatus file) {
        for (int index = 0;
                index < cursors.size()
                        && (matches[index] != null || !cursors.get(index).isUnread());
                index++) {
            if (listing.isOlder(file, matches[index])) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the cursor's open file has left the followed path, and so is not truncated by a rotation. */
    boolean isOpenAndRotated(int index) {
        return openSizes.containsKey(index) && !(index == liveIndex && isLiveInodeUnchanged);
    }

    long getContentSize(int index) {
        return isOpenAndRotated(index)
                ? openSizes.getOrDefault(index, 0L)
                : cursors.get(index).contentSize();
    }

    /** Returns the {@link ReadPosition#head} of {@code file}. It is empty if this user may not read the file. */
    String readHead(FileStatus file) throws IOException {
        String head = heads.get(file);
        if (head == null) {
            try (LogFile content = LogFile.open(file)) {
                head = content.readHead();
            } catch (AccessDeniedException e) {
                head = "";
            }
            heads.put(file, head);
        }
        return head;
    }

    private void matchFirst(List<Integer> indexes, List<FileStatus> files, PairTest test) throws IOException {
        for (int index : indexes) {
            for (int i = 0; i < files.size() && matches[index] == null; i++) {
                if (getIndex(files.get(i)) < 0 && test.test(index, files.get(i))) {
                    setMatch(index, files.get(i));
                }
            }
        }
    }

    private void setMatch(int index, FileStatus file) {
        matches[index] = file;
        indexesByFile.put(file, index);
    }

    private boolean isRenamedFile(int index, FileStatus file) throws IOException {
        FileCursor cursor = cursors.get(index);
        if (cursor.isUnread()) {
            return (index == liveIndex || isOpenAndRotated(index)) && hasSameInode(index, file);
        }
        // Without birth times, the later steps decide for a rotated name. They do not search the other names.
        boolean isSameInode = hasSameInode(index, file)
                || (!listing.hasBirthTimes()
                        && file.inode() == cursor.inode()
                        && listing.others().contains(file));
        return isSameInode && startsAlike(index, file);
    }

    private boolean isCompressedFile(int index, FileStatus file) throws IOException {
        return file.modifiedNs() == cursors.get(index).modifiedNs()
                && !(index == liveIndex && isCopyOfLiveFile(file))
                && startsAlike(index, file);
    }

    private boolean isCopiedFile(int index, FileStatus file) throws IOException {
        FileCursor cursor = cursors.get(index);
        return cursor.position().hasContent()
                && readHead(file).startsWith(cursor.position().head())
                && preservesOrder(index, file)
                && !canBeRepeatedGeneration(index, file)
                && compare(index, file) == Match.FULL
                && (file.inode() == cursor.inode() || !isCopyOfLiveFile(file));
    }

    /** The birth time is not checked for the live cursor: a false mismatch would count all of the file again. */
    private boolean isLiveFile(int index, FileStatus live) throws IOException {
        return index == liveIndex
                ? isLiveIntact
                : cursors.get(index).position().hasContent()
                        && hasSameInode(index, live)
                        && compare(index, live) == Match.FULL;
    }

    /** Lines that were read can be absent from a copy that was made before them, or that is still being restored. */
    private boolean isShorterCopy(int index, FileStatus file) throws IOException {
        String head = cursors.get(index).position().head();
        boolean isExpected = index == liveIndex ? isLiveInodeUnchanged : !canBeNewGeneration(file);
        return (isExpected || isOpenAndRotated(index))
                && !head.isEmpty()
                && (head.startsWith(readHead(file)) || readHead(file).startsWith(head))
                && preservesOrder(index, file)
                && !isCopyOfLiveFile(file)
                && compare(index, file) == Match.SHORTER
                && !(index == liveIndex && isLiveCursorInTemporaryFile())
                && shorterMatches.add(index);
    }

    /** A shorter file is then the archive that is being written from it. {@link CopyDetector} moves the cursor. */
    private boolean isLiveCursorInTemporaryFile() throws IOException {
        for (FileStatus file : listing.listTemporaryFiles()) {
            if (compare(liveIndex, file) == Match.FULL) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code file} has the fingerprint, or the start of it if the cursor is not the live one. */
    private boolean startsAlike(int index, FileStatus file) throws IOException {
        Match match = compare(index, file);
        return match == Match.FULL || (match == Match.SHORTER && index != liveIndex && shorterMatches.add(index));
    }

    /** The inode of an open file cannot have been reused. */
    boolean hasSameInode(int index, FileStatus file) {
        FileCursor cursor = cursors.get(index);
        return file.inode() == cursor.inode()
                && (openSizes.containsKey(index)
                        || (listing.hasBirthTimes() && file.createdNs() == cursor.createdNs()));
    }

    boolean preservesOrder(int index, FileStatus file) {
        if (index == liveIndex || cursors.get(index).kind() == Kind.MISSING) {
            return true;
        }
        return IntStream.range(0, cursors.size())
                .filter(other -> cursors.get(other).kind() != Kind.MISSING)
                .noneMatch(other ->
                        other < index ? listing.isOlder(file, matches[other]) : listing.isOlder(matches[other], file));
    }

    /** Returns whether {@code file} can be a generation that was unread, or was rotated since the cursors were saved. */
    boolean canBeNewGeneration(FileStatus file) {
        return canHaveNewGenerations() && !precedesKnownGenerations(file) && !predatesCursors(file);
    }

    boolean canHaveNewGenerations() {
        FileStatus live = listing.live();
        boolean isLiveUnrotated = live != null
                && isLiveIntact
                && (matches[liveIndex] == null || live.equals(matches[liveIndex]))
                && (!cursors.get(liveIndex).isUnread() || cursors.get(liveIndex).hasMetadataOf(live));
        boolean hasUnmatchedUnreadFile = IntStream.range(0, cursors.size())
                .anyMatch(index -> index != liveIndex
                        && matches[index] == null
                        && cursors.get(index).isUnread());
        return !isLiveUnrotated || hasUnmatchedUnreadFile;
    }

    /**
     * A restored file and a new generation that repeats a deleted one have the same content. Returns whether the latter
     * is the better explanation: the deletion had been seen, or the oldest files can have been deleted by a rotation
     * whose result is not otherwise accounted for.
     */
    private boolean canBeRepeatedGeneration(int index, FileStatus file) throws IOException {
        FileCursor cursor = cursors.get(index);
        FileStatus live = listing.live();
        if (index == liveIndex || !canBeNewGeneration(file)) {
            return false;
        } else if (cursor.kind() == Kind.MISSING) {
            return !isOpenAndRotated(index);
        } else if (file.modifiedNs() < cursor.modifiedNs()
                || (live != null && file.modifiedNs() > live.modifiedNs())
                || IntStream.range(0, index).anyMatch(older -> matches[older] != null)
                || (liveIndex >= 0 && (matches[liveIndex] != null || compare(liveIndex, file) != Match.FULL))) {
            return false;
        }
        boolean showsRotation = live == null || !isLiveIntact || live.size() == 0;
        boolean isOnlySuccessor = true;
        for (FileStatus newer : listing.rotated()) {
            isOnlySuccessor &=
                    !listing.isOlder(file, newer) || (liveIndex >= 0 && compare(liveIndex, newer) == Match.NONE);
        }
        long equalCount = cursors.stream()
                .filter(other -> other.kind() != Kind.MISSING && other.kind() != Kind.LIVE)
                .filter(other -> other.position().offset() == cursor.position().offset()
                        && other.position().tail().equals(cursor.position().tail()))
                .count();
        return equalCount > 1 || (showsRotation && isOnlySuccessor);
    }

    private Match compare(int index, FileStatus file) throws IOException {
        FileCursor cursor = cursors.get(index);
        ReadPosition position = cursor.position();
        try (LogFile content = LogFile.open(file)) {
            long size = content.isCompressed() ? content.readTrailerSize() : file.size();
            if (cursor.isComplete()
                    && file.size() != cursor.fileSize()
                    && Math.max(size, cursor.contentSize()) != FileCursor.UNKNOWN_SIZE
                    && (int) size != (int) cursor.contentSize()) {
                return file.size() < cursor.fileSize() && content.compare(position) != Match.NONE
                        ? Match.SHORTER
                        : Match.NONE;
            }
            boolean isLargeArchive = position.offset() > MAX_DECOMPRESSED_SIZE
                    && content.isGzipOfSize(getContentSize(index))
                    && (isOpenAndRotated(index) || file.modifiedNs() <= cursor.modifiedNs());
            return isLargeArchive ? content.compareHead(position) : content.compare(position);
        } catch (AccessDeniedException e) {
            return position.hasContent() && !file.equals(listing.live()) ? Match.NONE : Match.FULL;
        }
    }
}
