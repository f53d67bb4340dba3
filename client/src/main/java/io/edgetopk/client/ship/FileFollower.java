package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.RotationResolver.Entry;
import io.edgetopk.client.ship.RotationResolver.Resolution;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the file at one path and the files that are rotated away from it. At the start, and whenever a file is replaced
 * or truncated, {@link RotationResolver} decides where reading continues. Not thread-safe.
 */
final class FileFollower implements Closeable {
    /** Late writes to older rotated files are found at the next rotation or start. */
    private static final int WATCHED_FILE_COUNT = 8;

    /** A smaller archive without content can be that of an empty log. */
    private static final long MIN_REPORTED_ARCHIVE_SIZE = 1024;

    private final Path path;
    private final BatchSender sender;
    private final PositionFinder positionFinder;
    private final ShipSettings settings;

    /** The result of {@link FollowStart#readSaveTimeNs}. */
    private final long saveTimeNs;

    /** In the order of the resolver's result. */
    private List<Generation> generations = new ArrayList<>();

    /** A file of this log that has no rotated name, or is in another directory. */
    private @Nullable FileStatus additionalFile;

    /** Whether the cursors are still those of {@link FollowStart}, which knows nothing of runs without following. */
    private boolean isFirstRun;

    private List<FileCursor> otherCursors = List.of();
    private Set<Path> concurrentPaths = Set.of();
    private boolean hasResolvedFiles;
    private boolean hasPolledAllFiles;
    private boolean needsResolution = true;
    private @Nullable FileStatus lastUnreadLiveStatus;

    /** The {@link RotationListing#target} of the last resolution. */
    private @Nullable Path resolvedTarget;

    /** Looks up what runs without following have shipped, among the cursors that pass {@code filter}. */
    interface PositionFinder {
        ReadPosition findShippedPosition(FileStatus status, Predicate<FileCursor> filter) throws IOException;
    }

    private static final class Generation {
        /** Its position is out of date while the generation is open. */
        FileCursor cursor;

        /** Null if no file in the directory has the content. */
        @Nullable
        FileStatus listedFile;

        /** Can be a deleted file whose archive is {@link #listedFile}. */
        @Nullable
        OpenFile openFile;

        Generation(FileCursor cursor, @Nullable FileStatus listedFile, @Nullable OpenFile openFile) {
            this.cursor = cursor;
            this.listedFile = listedFile;
            this.openFile = openFile;
        }

        FileCursor getCursor() {
            return openFile == null ? cursor : cursor.withPosition(openFile.getPosition());
        }

        boolean isOpenAs(@Nullable FileStatus file) {
            return openFile != null
                    && file != null
                    && openFile.getContent().getStatus().inode() == file.inode();
        }

        boolean isIntact() throws IOException {
            return openFile != null && openFile.getContent().isIntact(openFile.getPosition());
        }

        /** Records new metadata of the open plain file. */
        void updateFile(FileStatus file) {
            listedFile = file;
            cursor = FileCursor.create(cursor.kind(), file, file.size(), false, cursor.position());
        }
    }

    /** Completes the batch that an earlier run left in flight. It uses {@code initialCursors} without an earlier run. */
    FileFollower(
            Path path,
            BatchSender sender,
            List<FileCursor> initialCursors,
            long saveTimeNs,
            PositionFinder positionFinder,
            ShipSettings settings)
            throws IOException {
        this.path = path;
        this.sender = sender;
        this.saveTimeNs = saveTimeNs;
        this.positionFinder = positionFinder;
        this.settings = settings;
        sender.enableBatchCopies();
        StateFile.State saved = sender.recoverState();
        isFirstRun = saved == null;
        if (saved != null) {
            sender.reportChangedFormat();
        }
        (saved == null ? initialCursors : saved.cursors())
                .forEach(cursor -> generations.add(new Generation(cursor, null, null)));
    }

    /** Sets how far the earlier targets of a directory link were shipped. Their files can have been moved or copied here. */
    void setOtherCursors(List<FileCursor> cursors) {
        otherCursors = cursors;
    }

    /** Sets the paths that this process follows at the same time. The set can change, and can contain this follower's. */
    void setConcurrentPaths(Set<Path> paths) {
        concurrentPaths = paths;
    }

    /** Returns whether the saved state lacks the initial or the other cursors, which the first resolution applies. */
    boolean hasUnsavedStart() {
        return !hasResolvedFiles && (isFirstRun || !otherCursors.isEmpty());
    }

    /** Treats {@code file} as a rotated file of this log. */
    void addRotatedFile(FileStatus file) {
        additionalFile = file;
    }

    /** Reads what the files hold now, including unterminated last lines. It returns even if they keep growing. */
    void readToEnd() throws IOException {
        do {
            boolean hasBacklog = true;
            while (hasBacklog) {
                hasBacklog = hasBacklog();
                hasBacklog &= poll();
                hasBacklog |= !hasPolledAllFiles;
            }
            for (Generation generation : generations) {
                OpenFile file = generation.openFile;
                if (file != null && !needsResolution && !pollFile(generation, file) && !needsResolution) {
                    shipLines(generation, file, true);
                }
            }
        } while (needsResolution);
    }

    /** Returns whether the last poll shipped a chunk of each open file, rather than only resolving a rotation. */
    boolean hasPolledAllFiles() {
        return hasPolledAllFiles;
    }

    /** Reads at most one chunk of each file. Returns false if there was nothing to do. */
    boolean poll() throws IOException {
        FileStatus liveStatus = FileStatus.read(path);
        Generation live = getLiveGeneration();
        needsResolution |= live == null ? liveStatus != null : !live.isOpenAs(liveStatus);
        checkRotatedFiles();
        hasPolledAllFiles = false;
        if (needsResolution) {
            return resolveFiles();
        }
        boolean hasRead = false;
        boolean hasPolledArchive = false;
        for (Generation generation : generations) {
            OpenFile file = generation.openFile;
            if (file != null
                    && !generation.equals(live)
                    && !(hasPolledArchive && file.getContent().isCompressed())) {
                hasPolledArchive |= file.getContent().isCompressed();
                hasRead |= pollRotatedFile(generation, file);
            }
        }
        if (live != null && live.openFile != null && liveStatus != null) {
            hasRead |= pollLiveFile(live, live.openFile, liveStatus);
        }
        hasPolledAllFiles = !needsResolution;
        return hasRead || needsResolution;
    }

    /** Replaces {@link #poll} while the directory is missing. No cursor is dropped, as the directory can return. */
    boolean pollOpenFiles() throws IOException {
        boolean hasRead = false;
        for (Generation generation : generations) {
            OpenFile file = generation.openFile;
            hasRead |= file != null && generation.isIntact() && pollFile(generation, file);
        }
        return hasRead;
    }

    /** Returns whether the next poll has a rotation to resolve, an archive to read or a full batch to send. */
    boolean hasBacklog() throws IOException {
        return needsResolution
                || getBacklogSize() >= LineReader.MAX_BATCH_SIZE
                || listOpenFiles(generations).stream()
                        .anyMatch(file -> file.getContent().isCompressed());
    }

    long getBacklogSize() throws IOException {
        long size = 0;
        for (OpenFile file : listOpenFiles(generations)) {
            size += file.getBacklogSize();
        }
        return size;
    }

    @Override
    public void close() throws IOException {
        closeUnusedFiles(generations, List.of());
    }

    private void checkRotatedFiles() throws IOException {
        int endIndex = generations.size() - (getLiveGeneration() == null ? 0 : 1);
        for (Generation generation : generations.subList(Math.max(0, endIndex - WATCHED_FILE_COUNT), endIndex)) {
            FileStatus previous = generation.listedFile;
            FileStatus current = previous == null ? null : FileStatus.read(previous.path());
            if (Objects.equals(previous, current)) {
                continue;
            }
            // The metadata of an overwritten file must not reach the cursor: the resolver would take it as proof.
            if (current != null
                    && generation.isOpenAs(current)
                    && !RotationNames.hasArchiveExtension(current.path())
                    && generation.isIntact()) {
                generation.updateFile(current);
            } else {
                needsResolution = true;
            }
        }
    }

    private boolean pollFile(Generation generation, OpenFile file) throws IOException {
        return pollFile(generation, file, null);
    }

    /** {@code status} was read before this call. If the file is intact, it is saved with the batch. */
    private boolean pollFile(Generation generation, OpenFile file, @Nullable FileStatus status) throws IOException {
        ReadPosition chunkStart = file.getReader().getBufferEnd();
        boolean hasChunk = file.readChunk();
        if (!file.getContent().isIntact(chunkStart)) {
            file.discardBuffer();
            needsResolution = true;
            return hasChunk;
        }
        if (status != null && !needsResolution) {
            generation.updateFile(status);
        }
        if (hasChunk) {
            shipLines(generation, file, false);
        }
        return hasChunk;
    }

    private boolean pollLiveFile(Generation live, OpenFile file, FileStatus status) throws IOException {
        if (file.getPosition().hasContent()) {
            return pollFile(live, file, status);
        } else if (status.equals(lastUnreadLiveStatus)) {
            return false;
        }
        // Without a fingerprint, only a new rotated file reveals that the file was filled, copied and truncated.
        file.discardBuffer();
        file.readChunk();
        Generation nextLive = resolveFiles() ? getLiveGeneration() : null;
        if (nextLive != null
                && file.equals(nextLive.openFile)
                && file.getContent().isIntact(file.getReader().getBufferEnd())) {
            lastUnreadLiveStatus = status;
            shipLines(nextLive, file, false);
        } else {
            file.discardBuffer();
        }
        return true;
    }

    private boolean pollRotatedFile(Generation generation, OpenFile file) throws IOException {
        boolean isCompressed = file.getContent().isCompressed();
        boolean isCorrupt = false;
        try {
            boolean hasChunk = pollFile(generation, file);
            if (hasChunk || needsResolution || !(isCompressed || file.isIdleFor(settings.rotationWait()))) {
                return hasChunk;
            }
            shipLines(generation, file, true);
        } catch (InvalidContentException e) {
            settings.reportNotice(getName(generation, file) + ": " + e.getMessage() + "; its remaining lines are lost");
            isCorrupt = true;
        }
        FileStatus listedFile = generation.listedFile;
        ReadPosition position = file.getPosition();
        if (listedFile != null && generation.isOpenAs(listedFile)) {
            generation.cursor = FileCursor.create(
                    Kind.ROTATED, listedFile, position.offset(), isCompressed && !isCorrupt, position);
        } else {
            generation.cursor = generation.getCursor();
            needsResolution |= generation.cursor.hasRemainingContent();
        }
        generation.openFile = null;
        file.close();
        sender.saveCursors(listCursors());
        return true;
    }

    private void shipLines(Generation generation, OpenFile file, boolean isFinal) throws IOException {
        LineReader reader = file.getReader();
        if (reader.needsContext()
                && !reader.inheritContext(listPrecedingFiles(generation).findContext(settings.format()), isFinal)) {
            return;
        }
        sender.shipLines(getName(generation, file), reader, isFinal, position -> {
            List<FileCursor> cursors = listCursors();
            cursors.set(generations.indexOf(generation), generation.cursor.withPosition(position));
            return cursors;
        });
        if (generation.cursor.kind() != Kind.LIVE) {
            reader.trimBuffer(); // A backlog can have hundreds of open files.
        }
    }

    private PrecedingFiles listPrecedingFiles(Generation generation) {
        List<Generation> preceding = new ArrayList<>(generations.subList(0, generations.indexOf(generation)));
        // The missing generations are first in the list, but one that was truncated without a copy can be the newest.
        preceding.stream()
                .filter(other -> other.cursor.modifiedNs() <= generation.cursor.modifiedNs())
                .max(Comparator.comparingLong(other -> other.cursor.modifiedNs()))
                .filter(newest -> newest.cursor.kind() == Kind.MISSING)
                .ifPresent(preceding::add);
        var files = new PrecedingFiles();
        preceding.forEach(other -> files.addNewest(other.listedFile, other.getCursor()));
        return files;
    }

    /** Returns false, and changes nothing, if a file was renamed or truncated meanwhile. */
    private boolean resolveFiles() throws IOException {
        needsResolution = true;
        Map<Integer, Long> openSizes = measureIntactFiles();
        RotationListing listing = readListing();
        List<Generation> previous = generations;
        var next = new ArrayList<Generation>();
        var notices = new ArrayList<String>();
        try (LogFile liveFile = listing.live() == null ? null : LogFile.open(listing.live())) {
            if (liveFile != null && liveFile.isCompressed()) {
                throw new IOException("a compressed file cannot be followed");
            }
            // The resolver reads the live file several times, so a truncation in between invalidates its result.
            ReadPosition liveEnd = liveFile == null ? ReadPosition.START : liveFile.sampleContent(liveFile.getSize());
            Resolution resolution =
                    RotationResolver.resolve(listCursors(), saveTimeNs, listing, openSizes, settings.format());
            for (Entry entry : resolution.entries()) {
                next.add(createGeneration(entry, listing, openSizes.containsKey(entry.previousIndex()), notices));
            }
            Path alias = liveEnd.hasContent() ? findConcurrentAlias() : null;
            if ((liveFile == null || liveFile.isIntact(liveEnd)) && listing.hasSameFiles(readListing())) {
                if (alias != null) {
                    throw new IOException(path + " and " + alias + " are the same file, whose lines would count twice."
                            + " Start again with only the path that existed first");
                } else if (resolution.ambiguity() != null) {
                    throw new IOException(resolution.ambiguity());
                }
                SkippedTargets.checkNoneSkipped(
                        listCursors(), resolution.entries(), listing, resolvedTarget, positionFinder, notices);
                generations = next;
                needsResolution = false;
            }
        } catch (NoSuchFileException e) {
            return false;
        } finally {
            closeUnusedFiles(needsResolution ? next : previous, generations);
        }
        if (!needsResolution) {
            isFirstRun = false;
            hasResolvedFiles = true;
            lastUnreadLiveStatus = null;
            resolvedTarget = listing.target();
            notices.forEach(settings::reportNotice);
            sender.saveCursors(listCursors());
        }
        return !needsResolution;
    }

    /** Returns another followed path that leads to the live file, or null. */
    private @Nullable Path findConcurrentAlias() {
        for (Path other : concurrentPaths) {
            try {
                if (!other.equals(path) && Files.isSameFile(path, other)) {
                    return other;
                }
            } catch (IOException e) {
                // The follower of that path cannot read it either, and runs this check when it can.
            }
        }
        return null;
    }

    private RotationListing readListing() throws IOException {
        FileStatus current = additionalFile == null ? null : FileStatus.read(additionalFile.path());
        if (current == null) {
            return RotationListing.read(path);
        }
        return (Files.exists(path.resolveSibling(".")) ? RotationListing.read(path) : RotationListing.EMPTY)
                .addRotatedFile(current);
    }

    private Map<Integer, Long> measureIntactFiles() throws IOException {
        var sizes = new HashMap<Integer, Long>();
        for (int index = 0; index < generations.size(); index++) {
            OpenFile file = generations.get(index).openFile;
            if (file != null && generations.get(index).isIntact()) {
                sizes.put(
                        index,
                        file.getContent().isCompressed()
                                ? FileCursor.UNKNOWN_SIZE
                                : file.getContent().getSize());
            }
        }
        return sizes;
    }

    private Generation createGeneration(Entry entry, RotationListing listing, boolean isIntact, List<String> notices)
            throws IOException {
        FileCursor cursor = entry.cursor();
        FileStatus file = entry.file();
        Generation previous = entry.previousIndex() < 0 ? null : generations.get(entry.previousIndex());
        boolean isLive = cursor.kind() == Kind.LIVE;
        boolean wasLive = previous != null && previous.cursor.kind() == Kind.LIVE;
        if (previous != null && previous.openFile != null && isIntact && previous.isOpenAs(listing.live()) == isLive) {
            if (wasLive && !isLive) {
                previous.openFile.resetIdleTime();
            }
            return new Generation(cursor, file, previous.openFile);
        } else if (file == null) {
            if (wasLive && otherCursors.stream().noneMatch(entry.cursor()::hasSameInode)) {
                notices.add(path + " was truncated or replaced, and no rotated file has its content;"
                        + " any lines after line " + cursor.position().lineCount() + " are lost");
            }
            return new Generation(cursor, null, null);
        }
        if (cursor.kind() == Kind.EXCLUDED
                && previous == null
                && cursor.position().hasContent()) {
            notices.add(file.path() + " is left out, as it is not a new rotation of the followed file;"
                    + " if its lines have not been counted, ship it without --follow");
        } else if (cursor.kind() == Kind.EXCLUDED
                && previous != null
                && !cursor.isComplete()
                && file.size() > previous.cursor.fileSize()) {
            ReadPosition shipped = positionFinder.findShippedPosition(file, other -> true);
            cursor = shipped.hasContent() ? FileCursor.create(Kind.ROTATED, file, file.size(), false, shipped) : cursor;
        } else if (cursor.kind() != Kind.EXCLUDED
                && file.size() > 0
                && (isFirstRun || (cursor.isUnread() && previous == null && !isLive))) {
            ReadPosition shipped = positionFinder.findShippedPosition(file, other -> true);
            cursor = shipped.offset() > cursor.position().offset() ? cursor.withPosition(shipped) : cursor;
        } else if (!hasResolvedFiles && cursor.hasRemainingContent() && file.size() > 0 && !generations.isEmpty()) {
            cursor = skipLinesCountedAgain(
                    cursor,
                    file,
                    Objects.requireNonNullElse(previous, generations.get(generations.size() - 1))
                            .cursor
                            .modifiedNs());
        }
        if (!hasResolvedFiles && !isFirstRun && !otherCursors.isEmpty() && cursor.hasRemainingContent()) {
            cursor = LinkTargets.skipShippedLines(cursor, file, otherCursors, settings.format());
        }
        if (cursor.isUnread()
                && !isLive
                && cursor.contentSize() == 0
                && file.size() >= MIN_REPORTED_ARCHIVE_SIZE
                && (previous == null || !previous.cursor.hasMetadataOf(file))) {
            notices.add(file.path() + " is incomplete or corrupt from its start; it is read when it changes");
        }
        boolean needsOpening = isLive || cursor.hasRemainingContent();
        return new Generation(
                cursor, file, needsOpening ? new OpenFile(file, cursor.position(), settings.format()) : null);
    }

    /** A run with {@code --again} ignores the follower's state, and can have passed {@code cursor} since {@code savedNs}. */
    private FileCursor skipLinesCountedAgain(FileCursor cursor, FileStatus file, long savedNs) throws IOException {
        ReadPosition shipped = positionFinder.findShippedPosition(
                file,
                other -> other.modifiedNs() >= savedNs
                        && other.position().offset() > cursor.position().offset());
        return shipped.hasContent() ? cursor.withPosition(shipped) : cursor;
    }

    private @Nullable Generation getLiveGeneration() {
        Generation last = generations.isEmpty() ? null : generations.get(generations.size() - 1);
        return last != null && last.cursor.kind() == Kind.LIVE ? last : null;
    }

    List<FileCursor> listCursors() {
        var cursors = new ArrayList<FileCursor>();
        generations.forEach(generation -> cursors.add(generation.getCursor()));
        return cursors;
    }

    private static String getName(Generation generation, OpenFile file) {
        return Objects.requireNonNullElse(
                        generation.listedFile, file.getContent().getStatus())
                .path()
                .toString();
    }

    private static List<OpenFile> listOpenFiles(List<Generation> generations) {
        return generations.stream()
                .map(generation -> generation.openFile)
                .filter(Objects::nonNull)
                .toList();
    }

    private static void closeUnusedFiles(List<Generation> candidates, List<Generation> used) throws IOException {
        List<OpenFile> usedFiles = listOpenFiles(used);
        for (OpenFile file : listOpenFiles(candidates)) {
            if (!usedFiles.contains(file)) {
                file.close();
            }
        }
    }
}
