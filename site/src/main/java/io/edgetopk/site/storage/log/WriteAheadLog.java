package io.edgetopk.site.storage.log;

import io.edgetopk.site.storage.disk.BlockChunkReader;
import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.BlockVerifier;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sequence of frames, split into segment files that are named by their first position. A position is a byte offset
 * from the log's creation. A frame is one block, tagged with its position XOR the log id.
 *
 * <p>Invariant: a frame is written only when all earlier ones are synced, so only the last frame can be torn. An
 * invalid frame is therefore corruption if a valid one follows it, or if it is below the {@link CommitMark}.
 */
public final class WriteAheadLog implements Closeable {
    public static final String PREFIX = "log-";

    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final int SCAN_BYTES = 64 << 10;
    private static final int PREALLOCATED_BYTES = 256 << 10;
    /** Writing a larger frame twice costs more than it saves. */
    private static final int MAX_PREALLOCATED_FRAME_BYTES = 16 << 10;
    /** Larger writes would create large page-cache folios, all of which each later frame marks as dirty. */
    private static final byte[] ZERO_PAGE = new byte[4096];

    public interface FrameHandler {
        void handleFrame(ByteReader payload) throws IOException;
    }

    public interface SegmentWriter {
        /** Writes whole frames to the empty file {@code segment}, and returns their length in bytes. */
        long writeFrames(DiskFile segment) throws IOException;
    }

    /** Writes bytes that the log cannot do without. Even in place they need space on a copy-on-write file system. */
    public interface FileOverwriter {
        void overwriteFile(DiskFile file, long position, byte[] bytes, int length) throws IOException;
    }

    private final StoreDirectory directory;
    private final FileOverwriter overwriter;
    private final Disk disk;
    private final long logId;
    private final long segmentBytes;
    private final NavigableSet<Long> segmentStarts = new TreeSet<>();
    private final CommitMark commitMark;
    private DiskFile lastSegment;
    private long endPosition;
    private long syncedPosition;
    /** The position up to which the last segment has been filled with zeros. */
    private long preallocatedPosition;

    private long retainedPosition = Long.MAX_VALUE;
    private boolean isFailing;

    /** Opens the segments that hold {@code startPosition} and what follows. {@link #replay} must be called next. */
    public WriteAheadLog(
            StoreDirectory directory, long logId, long startPosition, long segmentBytes, FileOverwriter overwriter)
            throws IOException {
        this.overwriter = overwriter;
        this.directory = directory;
        this.disk = directory.getDisk();
        this.logId = logId;
        this.segmentBytes = segmentBytes;
        for (String name : directory.listFiles(PREFIX)) {
            segmentStarts.add(StoreDirectory.parseNumber(name, PREFIX.length()));
        }
        if (segmentStarts.isEmpty() && startPosition == 0) {
            disk.createFile(getSegmentName(0)).close();
            disk.syncDirectory();
            segmentStarts.add(0L);
        }
        if (segmentStarts.floor(startPosition) == null) {
            throw new CorruptDataException("the log segment with position=" + startPosition + " is missing");
        }
        endPosition = startPosition;
        commitMark = new CommitMark(directory, logId, overwriter);
        lastSegment = disk.openFile(getSegmentName(segmentStarts.last()));
    }

    /** Passes every saved frame to {@code handler}, and cuts off a torn last frame. */
    public void replay(FrameHandler handler) throws IOException {
        rewriteUnsyncedFrames();
        lastSegment.sync();
        var buffer = new ByteWriter();
        for (long start : List.copyOf(segmentStarts.tailSet(findSegmentStart(endPosition)))) {
            try (DiskFile segment = disk.openFile(getSegmentName(start))) {
                long size = segment.getSize();
                if (start > endPosition || start + size < endPosition) {
                    throw createCorruption("the log has a gap there");
                }
                ByteReader payload;
                while ((payload = Blocks.readBlock(segment, endPosition - start, size, getTag(endPosition), buffer))
                        != null) {
                    endPosition += buffer.getSize();
                    handler.handleFrame(payload);
                }
            }
        }
        truncateTornFrame();
        markSynced();
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the tag of a frame at {@code position}. */
    public long getTag(long position) {
        return position ^ logId;
    }

    /** Appends one frame. Returns false, with the log unchanged, if the write fails. */
    public boolean tryAppend(byte[] frame, int offset, int length) {
        sync();
        try {
            if (endPosition - segmentStarts.last() >= segmentBytes) {
                switchToSegment(disk.createFile(getSegmentName(endPosition)));
            }
            directory.writeFile(lastSegment, endPosition - segmentStarts.last(), frame, offset, length);
            endPosition += length;
            if (endPosition > preallocatedPosition && length <= MAX_PREALLOCATED_FRAME_BYTES) {
                preallocateZeros();
            }
            reportWriteResult(null);
            return true;
        } catch (IOException writeFailure) {
            reportWriteResult(writeFailure);
            try {
                truncateAndSync();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot remove a partial frame at log position=" + endPosition, e);
            }
            return false;
        }
    }

    /** See {@link #tryAppendSegment(SegmentWriter)}. */
    public boolean tryAppendSegment(byte[] frames, int offset, int length) throws IOException {
        return tryAppendSegment(segment -> {
            directory.writeFile(segment, 0, frames, offset, length);
            return length;
        });
    }

    /**
     * Appends many frames as a new segment, which gets its name only when it is synced, so none of them can be torn.
     * Returns false, with the log unchanged, if the write fails.
     */
    public boolean tryAppendSegment(SegmentWriter writer) throws IOException {
        sync();
        String name = getSegmentName(endPosition);
        String temporaryName = name + BlockFileWriter.TEMPORARY_SUFFIX;
        long length;
        try (DiskFile segment = disk.createFile(temporaryName)) {
            length = writer.writeFrames(segment);
            segment.sync();
        } catch (IOException e) {
            reportWriteResult(e);
            disk.deleteFile(temporaryName);
            return false;
        }
        disk.renameFile(temporaryName, name);
        switchToSegment(disk.openFile(name));
        endPosition += length;
        markSynced();
        reportWriteResult(null);
        return true;
    }

    /** Returns true if frames from before {@code position} share a segment with those after it. */
    public boolean isInsideSegment(long position) {
        return position > segmentStarts.first() && !segmentStarts.contains(position);
    }

    /** Ends the last segment, so that a snapshot at this position makes all frames obsolete. It may have no effect. */
    public void tryStartSegment() {
        // The end position of a log that is being replayed is not its end yet.
        if (syncedPosition == endPosition && endPosition > segmentStarts.last()) {
            try {
                switchToSegment(disk.createFile(getSegmentName(endPosition)));
            } catch (IOException e) {
                LOGGER.debug("cannot start a segment at position={}; a later frame will", endPosition, e);
            }
        }
    }

    public void sync() {
        if (syncedPosition < endPosition) {
            try {
                lastSegment.sync();
                markSynced();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot sync the log at position=" + endPosition, e);
            }
        }
    }

    /** Opens whole frames from {@code position} up to the one that reaches {@code maxBytes}, if the log has them. */
    public Optional<BlockChunkReader> openFrames(long position, int maxBytes) throws IOException {
        if (position < segmentStarts.first() || position > endPosition) {
            return Optional.empty();
        }
        long start = findSegmentStart(position);
        long end = getSegmentEnd(start);
        String name = getSegmentName(start);
        DiskFile segment = disk.openFile(name);
        long next = position;
        try {
            while (next < end && next - position < maxBytes) {
                int length = Blocks.readBlockLength(segment, next - start, end - start, getTag(next));
                if (length < 0) {
                    throw new CorruptDataException("the log has no valid frame at position=" + next);
                }
                next += length;
            }
        } catch (IOException e) {
            segment.close();
            throw e;
        }
        var verifier = new BlockVerifier(name, position - start, /* checksTags= */ false);
        return Optional.of(new BlockChunkReader(segment, position - start, next - start, verifier));
    }

    /** Returns the file names of the segment that holds {@code position}, and of all later ones. */
    public List<String> getSegmentNames(long position) {
        return segmentStarts.tailSet(findSegmentStart(position)).stream()
                .map(WriteAheadLog::getSegmentName)
                .toList();
    }

    /** Returns the length of the frames in a segment. The file can be longer, and that part can still change. */
    public long getFrameBytes(String segmentName) {
        long start = StoreDirectory.parseNumber(segmentName, PREFIX.length());
        return getSegmentEnd(start) - start;
    }

    public void setRetainedPosition(long position) {
        retainedPosition = position;
    }

    /** Forgets the segments that end at or before {@code position} and are not retained. Returns their file names. */
    public List<String> removeSegmentsBefore(long position) {
        List<String> names = new ArrayList<>();
        long keptPosition = Math.max(segmentStarts.first(), Math.min(position, retainedPosition));
        for (long start = findSegmentStart(keptPosition); segmentStarts.first() < start; ) {
            names.add(getSegmentName(segmentStarts.first()));
            segmentStarts.remove(segmentStarts.first());
        }
        return names;
    }

    @Override
    public void close() throws IOException {
        try (commitMark) {
            lastSegment.close();
        }
    }

    /** The frames must be durable first: a mark above a torn frame would make it look damaged. */
    private void markSynced() throws IOException {
        commitMark.writeAndSync(endPosition);
        syncedPosition = endPosition;
    }

    /** Logs the first of consecutive failures, and the success that ends them. */
    private void reportWriteResult(@Nullable IOException failure) {
        if (failure != null && !isFailing) {
            LOGGER.warn("Cannot write the log at position={}: {}", endPosition, failure.getMessage());
        } else if (failure == null && isFailing) {
            LOGGER.info("The log accepts writes again");
        }
        isFailing = failure != null;
    }

    /** Lets the next syncs overwrite allocated blocks, which changes no file metadata. */
    private void preallocateZeros() {
        long start = segmentStarts.last();
        long endOffset = Math.min(endPosition - start + PREALLOCATED_BYTES, segmentBytes);
        preallocatedPosition = start + endOffset;
        try {
            for (long offset = endPosition - start; offset < endOffset; ) {
                int length = (int) Math.min(ZERO_PAGE.length - offset % ZERO_PAGE.length, endOffset - offset);
                directory.writeFile(lastSegment, offset, ZERO_PAGE, length);
                offset += length;
            }
        } catch (IOException e) {
            LOGGER.debug("cannot preallocate the log at position={}; frames will extend it", endPosition, e);
        }
    }

    private void switchToSegment(DiskFile segment) {
        preallocatedPosition = endPosition;
        try {
            lastSegment.close();
            lastSegment = segment;
            segmentStarts.add(endPosition);
            disk.syncDirectory();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync the new log segment at position=" + endPosition, e);
        }
    }

    /**
     * Writes the frames above the commit mark again, because they may be in the page cache only. After a failed sync
     * Linux keeps such pages and marks them clean, so another sync alone would succeed without saving them.
     */
    private void rewriteUnsyncedFrames() throws IOException {
        long start = segmentStarts.last();
        long position = Math.max(start, Math.max(endPosition, commitMark.read()));
        long size = lastSegment.getSize();
        long endOffset = position - start;
        int frameLength;
        while ((frameLength = Blocks.readBlockLength(lastSegment, endOffset, size, getTag(start + endOffset))) >= 0) {
            endOffset += frameLength;
        }
        byte[] chunk = new byte[SCAN_BYTES];
        for (long offset = position - start; offset < endOffset; offset += chunk.length) {
            int length = (int) Math.min(chunk.length, endOffset - offset);
            lastSegment.read(offset, chunk, 0, length);
            overwriter.overwriteFile(lastSegment, offset, chunk, length);
        }
    }

    private void truncateTornFrame() throws IOException {
        long committedPosition = commitMark.read();
        if (endPosition < committedPosition) {
            throw createCorruption("the log was synced up to position=" + committedPosition);
        }
        if (segmentStarts.last() + lastSegment.getSize() > endPosition) {
            if (hasValidFrameAfterEnd()) {
                throw createCorruption("valid frames follow it");
            }
            LOGGER.info("Cutting off the unused or unacknowledged tail of the log at position={}", endPosition);
            truncateAndSync();
        }
    }

    private boolean hasValidFrameAfterEnd() throws IOException {
        long start = segmentStarts.last();
        long size = lastSegment.getSize();
        byte[] chunk = new byte[SCAN_BYTES + Blocks.HEADER_BYTES];
        for (long offset = endPosition - start + 1; offset < size; offset += SCAN_BYTES) {
            int length = (int) Math.min(chunk.length, size - offset);
            lastSegment.read(offset, chunk, 0, length);
            for (int i = 0; i + Blocks.HEADER_BYTES <= length; i++) {
                long tag = getTag(start + offset + i);
                if (Blocks.getTag(chunk, i) == tag
                        && Blocks.readBlock(lastSegment, offset + i, size, tag, new ByteWriter()) != null) {
                    return true;
                }
            }
        }
        return false;
    }

    private void truncateAndSync() throws IOException {
        lastSegment.truncate(endPosition - segmentStarts.last());
        preallocatedPosition = endPosition;
        lastSegment.sync();
    }

    private CorruptDataException createCorruption(String evidence) {
        long start = findSegmentStart(endPosition);
        return new CorruptDataException("file " + getSegmentName(start) + " has no valid frame at offset="
                + (endPosition - start) + ", and " + evidence);
    }

    private long findSegmentStart(long position) {
        return segmentStarts.headSet(position, true).last();
    }

    private long getSegmentEnd(long start) {
        Long next = segmentStarts.higher(start);
        return next == null ? endPosition : next;
    }

    private static String getSegmentName(long start) {
        return PREFIX + StoreDirectory.formatNumber(start);
    }
}
