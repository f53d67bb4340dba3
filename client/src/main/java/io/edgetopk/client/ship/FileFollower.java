package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FollowCheckpoint.Cursor;
import io.edgetopk.client.ship.FollowCheckpoint.Origin;
import io.edgetopk.client.ship.RotationResolver.Claim;
import io.edgetopk.client.ship.RotationResolver.Kind;
import io.edgetopk.client.ship.RotationResolver.Resolution;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the file at one path and the files that are rotated away from it. Whenever a file is replaced or truncated,
 * and at the start, {@link RotationResolver} decides where reading continues, so a rotation is handled alike whether or
 * not this process was running. Not thread-safe.
 */
final class FileFollower implements Closeable {
    /** Idle rotated files beyond this number are no longer watched for late writes. */
    private static final int MAX_ROTATED_FILE_COUNT = 8;

    private final Path path;
    private final LinePipeline<FollowCheckpoint> pipeline;
    private final PositionFinder positionFinder;
    private final Origin origin;
    private final Duration rotationWait;
    private final Consumer<String> noticeListener;

    /** The checkpoint of an earlier run, until its files are open. */
    private @Nullable FollowCheckpoint recovered;

    private long horizonNs;
    private List<TrackedFile> rotated = new ArrayList<>();
    private @Nullable TrackedFile live;
    private @Nullable FileStatus lastEmptyLiveStatus;
    private List<FileStatus> undecidedFiles = List.of();
    private List<Long> pendingCopyTimes = List.of();
    private List<KnownFile> knownFiles = List.of();
    private boolean needsResolution = true;

    /** Looks up what runs without following have shipped. */
    interface PositionFinder {
        ReadPosition findShippedPosition(FileStatus status) throws IOException;
    }

    /** {@code saved} is null on the first run, which excludes the files that have been rotated already. */
    FileFollower(
            Path path,
            @Nullable FollowCheckpoint saved,
            LinePipeline<FollowCheckpoint> pipeline,
            PositionFinder positionFinder,
            Duration rotationWait,
            Consumer<String> noticeListener)
            throws IOException {
        this.path = path;
        this.pipeline = pipeline;
        this.positionFinder = positionFinder;
        this.rotationWait = rotationWait;
        this.noticeListener = noticeListener;
        this.recovered = saved == null ? createFirstCheckpoint(path, positionFinder) : saved;
        this.origin = recovered.origin();
        this.horizonNs = recovered.horizonNs();
    }

    private static FollowCheckpoint createFirstCheckpoint(Path path, PositionFinder positionFinder) throws IOException {
        RotationListing listing = RotationListing.read(path);
        long horizonNs = listing.rotated().stream()
                .mapToLong(FileStatus::modifiedNs)
                .max()
                .orElse(0);
        FileStatus status = listing.live();
        if (status == null) {
            return new FollowCheckpoint(
                    new Origin(horizonNs, 0, ""), horizonNs, false, List.of(), List.of(), List.of(), null);
        }
        try (LogFile file = LogFile.open(status)) {
            return new FollowCheckpoint(
                    new Origin(horizonNs, status.modifiedNs(), file.readHead()),
                    horizonNs,
                    false,
                    List.of(),
                    List.of(),
                    List.of(),
                    new Cursor(
                            status.inode(),
                            status.createdNs(),
                            status.modifiedNs(),
                            positionFinder.findShippedPosition(status)));
        }
    }

    /** Reads what the files hold now, including unterminated last lines. It returns even if they keep growing. */
    void readToEnd() throws IOException {
        boolean hasBacklog = true;
        while (hasBacklog) {
            hasBacklog = hasBacklog();
            hasBacklog &= poll();
        }
        for (TrackedFile file : getOpenFiles()) {
            if (!needsResolution && file.getReader().hasPartialLine() && !pollFile(file)) {
                shipLines(file, true);
            }
        }
    }

    /** Reads at most one chunk of each file. Returns false if there was nothing to do. */
    boolean poll() throws IOException {
        pipeline.throwIfFailed();
        FileStatus liveStatus = FileStatus.read(path);
        needsResolution |= liveStatus == null
                ? live != null
                : live == null || live.getStatus().inode() != liveStatus.inode();
        for (FileStatus status : undecidedFiles) {
            needsResolution |= !status.equals(FileStatus.read(status.path()));
        }
        if (needsResolution) {
            return resolveFiles();
        }
        boolean hasRead = false;
        boolean hasPolledArchive = false;
        for (TrackedFile file : List.copyOf(rotated)) {
            // One archive at a time, so that a long backlog does not hold a buffer for each.
            if (!file.isGzip() || !hasPolledArchive) {
                hasPolledArchive |= file.isGzip();
                hasRead |= pollRotatedFile(file);
            }
        }
        if (live != null && liveStatus != null) {
            hasRead |= live.hasConsumedContent() ? pollFile(live) : pollEmptyLiveFile(live, liveStatus);
        }
        return hasRead || needsResolution;
    }

    /** Returns whether a file has at least a full chunk to read, or a rotation is being resolved. */
    boolean hasBacklog() throws IOException {
        for (TrackedFile file : getOpenFiles()) {
            if (file.getUnconsumedSize() > LineReader.MAX_LINE_LENGTH) {
                return true;
            }
        }
        return needsResolution;
    }

    @Override
    public void close() throws IOException {
        closeAll(getOpenFiles());
    }

    private boolean pollFile(TrackedFile file) throws IOException {
        ReadPosition chunkStart = file.getReader().getBufferEnd();
        boolean hasChunk = file.readChunk();
        if (!file.isIntact(chunkStart)) {
            file.discardBuffer();
            needsResolution = true;
        } else if (hasChunk) {
            shipLines(file, false);
        }
        return hasChunk;
    }

    /** Without a fingerprint, only a new rotated file reveals that the file was filled, copied and truncated. */
    private boolean pollEmptyLiveFile(TrackedFile file, FileStatus status) throws IOException {
        if (status.equals(lastEmptyLiveStatus)) {
            return false;
        }
        file.discardBuffer();
        boolean hasChunk = file.readChunk();
        List<TrackedFile> filesBefore = getOpenFiles();
        if (resolveFiles() && getOpenFiles().equals(filesBefore)) {
            lastEmptyLiveStatus = status;
            if (hasChunk) {
                shipLines(file, false);
            }
        } else if (getOpenFiles().contains(file)) {
            file.discardBuffer();
        }
        return true;
    }

    private boolean pollRotatedFile(TrackedFile file) throws IOException {
        boolean isComplete = file.isGzip();
        try {
            if (pollFile(file)) {
                return true;
            }
        } catch (EOFException | ZipException e) {
            noticeListener.accept(file.getStatus().path() + " is corrupt; its remaining lines are lost: " + e);
            dropFile(file);
            return true;
        }
        if (isComplete || file.isIdleFor(rotationWait)) {
            if (file.getReader().hasPartialLine()) {
                shipLines(file, true);
            }
            if (isComplete) {
                dropFile(file);
                return true;
            } else if (!file.getStatus().isCurrent()) {
                needsResolution = true; // To release a deleted file.
            }
        }
        return false;
    }

    private void shipLines(TrackedFile file, boolean isFinal) throws IOException {
        pipeline.parseLines(file.getStatus().path().toString(), file.getReader(), isFinal);
        pipeline.commit(createCheckpoint());
    }

    private void dropFile(TrackedFile file) throws IOException {
        rotated.remove(file);
        raiseHorizon(file.getStatus());
        file.close();
        pipeline.commit(createCheckpoint());
    }

    /** Returns false, and changes nothing, if a file was renamed or truncated meanwhile. */
    private boolean resolveFiles() throws IOException {
        needsResolution = true;
        FollowCheckpoint checkpoint = Objects.requireNonNullElseGet(recovered, this::createCheckpoint);
        var intactFiles = new HashMap<Cursor, TrackedFile>();
        var openFileSizes = new HashMap<Cursor, Long>();
        for (TrackedFile file : getOpenFiles()) {
            if (file.isIntact(file.getReader().getPosition())) {
                openFileSizes.put(file.getCursor(), file.getSize());
                intactFiles.put(file.getCursor(), file);
            }
        }
        RotationListing currentListing = RotationListing.read(path);
        var nextFiles = new ArrayList<TrackedFile>();
        try (LogFile liveFile = currentListing.live() == null ? null : LogFile.open(currentListing.live())) {
            // The resolver reads the live file several times, so a truncation in between invalidates its result.
            ReadPosition liveEnd = liveFile == null ? ReadPosition.START : liveFile.sampleEnd();
            KnownFileMatcher.Result matched = KnownFileMatcher.matchFiles(checkpoint, currentListing);
            RotationListing listing = matched.listing();
            Resolution resolution = RotationResolver.resolve(checkpoint, listing, openFileSizes);
            openFiles(resolution, listing, intactFiles, nextFiles);
            boolean wasTruncated = liveFile != null && liveFile.compare(liveEnd) != LogFile.Match.FULL;
            if (!wasTruncated && listing.hasSameFiles(RotationListing.read(path))) {
                applyResolution(resolution, listing, checkpoint, intactFiles, nextFiles);
                knownFiles = matched.knownFiles();
            }
        } catch (NoSuchFileException e) {
            return false;
        } finally {
            nextFiles.removeAll(getOpenFiles());
            closeAll(nextFiles);
        }
        if (!needsResolution) {
            pipeline.commit(createCheckpoint());
        }
        return !needsResolution;
    }

    /** Adds the files to read to {@code nextFiles}, oldest first. */
    private void openFiles(
            Resolution resolution,
            RotationListing listing,
            Map<Cursor, TrackedFile> intactFiles,
            List<TrackedFile> nextFiles)
            throws IOException {
        boolean isLiveClaimed = false;
        for (Claim claim : resolution.claims()) {
            Cursor cursor = claim.cursor();
            TrackedFile open = intactFiles.get(cursor);
            FileStatus status = claim.file();
            isLiveClaimed |= status != null && status.equals(listing.live());
            if (status != null && (claim.kind() == Kind.COPY || (claim.kind() == Kind.SAME_FILE && open == null))) {
                nextFiles.add(TrackedFile.open(status, cursor.startedNs(), cursor.position()));
            } else if (open != null
                    && (claim.kind() == Kind.SAME_FILE || isUnlistedFileActive(open, resolution, listing))) {
                nextFiles.add(open);
            }
        }
        for (FileStatus status : resolution.newFiles()) {
            nextFiles.add(TrackedFile.open(status, status.modifiedNs(), positionFinder.findShippedPosition(status)));
        }
        if (listing.live() != null && !isLiveClaimed) {
            nextFiles.add(TrackedFile.open(listing.live(), listing.live().modifiedNs(), ReadPosition.START));
        }
    }

    /** A deleted file, or one that was moved to another directory, is read until it has been idle as a rotated file. */
    private boolean isUnlistedFileActive(TrackedFile file, Resolution resolution, RotationListing listing)
            throws IOException {
        boolean isAtPath = listing.live() != null
                && listing.live().inode() == file.getStatus().inode();
        // A file without a fingerprint cannot claim its archive, which is then among the new files.
        boolean isArchived =
                !file.hasConsumedContent() && !resolution.newFiles().isEmpty();
        return !isAtPath && !isArchived && !isDrained(file);
    }

    private boolean isDrained(TrackedFile file) throws IOException {
        return !file.equals(live) && file.isIdleFor(rotationWait) && file.getUnconsumedSize() <= 0;
    }

    private void applyResolution(
            Resolution resolution,
            RotationListing listing,
            FollowCheckpoint checkpoint,
            Map<Cursor, TrackedFile> intactFiles,
            List<TrackedFile> nextFiles)
            throws IOException {
        for (Claim claim : resolution.claims()) {
            TrackedFile open = intactFiles.get(claim.cursor());
            ReadPosition position = claim.cursor().position();
            if (claim.file() != null && claim.kind() == Kind.REDUNDANT_COPY) {
                raiseHorizon(claim.file());
            } else if (claim.file() != null && claim.kind() == Kind.SAME_FILE && open != null) {
                open.setStatus(claim.file());
            } else if (claim.file() == null
                    && open == null
                    && position.hasContent()
                    && claim.cursor().equals(checkpoint.live())) {
                noticeListener.accept(path + " was truncated or replaced, and no rotated file has its content;"
                        + " any lines after line " + position.lineCount() + " are lost");
            }
        }
        List<TrackedFile> unusedFiles = getOpenFiles();
        TrackedFile previousLive = live;
        live = nextFiles.stream()
                .filter(file -> file.getStatus().equals(listing.live()))
                .findFirst()
                .orElse(null);
        rotated = new ArrayList<>(nextFiles);
        rotated.remove(live);
        if (previousLive != null && !previousLive.equals(live)) {
            previousLive.resetIdleTime();
        }
        while (rotated.size() > MAX_ROTATED_FILE_COUNT && isDrained(rotated.get(0))) {
            raiseHorizon(rotated.remove(0).getStatus());
        }
        unusedFiles.removeAll(getOpenFiles());
        closeAll(unusedFiles);
        if (live != null && live.isGzip()) {
            throw new IOException("a gzip file cannot be followed");
        }
        lastEmptyLiveStatus = null;
        undecidedFiles = resolution.undecidedFiles();
        pendingCopyTimes =
                resolution.pendingCopies().stream().map(FileStatus::modifiedNs).toList();
        recovered = null;
        needsResolution = false;
    }

    private void raiseHorizon(FileStatus finishedFile) {
        horizonNs = Math.max(horizonNs, finishedFile.modifiedNs());
    }

    private FollowCheckpoint createCheckpoint() {
        return new FollowCheckpoint(
                origin,
                horizonNs,
                !undecidedFiles.isEmpty(),
                pendingCopyTimes,
                knownFiles,
                rotated.stream().map(TrackedFile::getCursor).toList(),
                live == null ? null : live.getCursor());
    }

    private List<TrackedFile> getOpenFiles() {
        var files = new ArrayList<>(rotated);
        if (live != null) {
            files.add(live);
        }
        return files;
    }

    private static void closeAll(List<TrackedFile> files) throws IOException {
        for (TrackedFile file : files) {
            file.close();
        }
    }
}
