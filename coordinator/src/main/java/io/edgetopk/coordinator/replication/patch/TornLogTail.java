package io.edgetopk.coordinator.replication.patch;

import io.edgetopk.coordinator.replication.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the write that a power loss interrupted from the Raft log, which Ratis would refuse to open.
 *
 * <p>Ratis fills a segment with zeros before it appends, so a sector that did not reach the disk reads as zeros. An invalid
 * entry without such a sector was damaged after its sync, and so was any up to the {@link CommitMark}. Both fail the start.
 */
public final class TornLogTail {
    /** The smallest unit that a disk writes atomically. */
    private static final int SECTOR_BYTES = 512;

    private static final String OPEN_PREFIX = "log_inprogress_";
    private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_\\d+-(\\d+)");
    private static final Logger LOG = LoggerFactory.getLogger(TornLogTail.class);

    private TornLogTail() {}

    public static void truncateOpenSegments(Path raftDirectory, SizeInBytes maxEntrySize, long committedIndex)
            throws IOException {
        long endIndex = -1;
        for (Path segment : FileSync.listTree(raftDirectory)) {
            if (isOpenSegment(segment)) {
                long nextIndex = truncateSegment(segment, maxEntrySize, committedIndex);
                endIndex = Math.max(endIndex, nextIndex - 1);
                // Ratis would keep the segment, and could never append after the gap.
                if (nextIndex <= findSnapshotIndex(segment.resolveSibling("../sm"))) {
                    LOG.warn("Deleting {}, which ends before the snapshot", segment);
                    Files.delete(segment);
                    FileSync.syncPath(segment.resolveSibling("."));
                }
            }
        }
        // An open segment can also be empty or missing.
        for (Path file : FileSync.listTree(raftDirectory)) {
            endIndex = Math.max(endIndex, parseEndIndex(file));
        }
        if (endIndex < committedIndex) {
            throw new IOException("the Raft log in " + raftDirectory + " is damaged: it ends at index=" + endIndex
                    + ", and had committed index=" + committedIndex);
        }
    }

    /** Returns the last index of a closed segment or a snapshot, or -1 for any other file. */
    private static long parseEndIndex(Path file) {
        String name = file.toFile().getName();
        Matcher segment = CLOSED_SEGMENT.matcher(name);
        if (segment.matches()) {
            return Long.parseLong(segment.group(1));
        }
        Matcher snapshot = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(name);
        return snapshot.matches() ? Long.parseLong(snapshot.group(2)) : -1;
    }

    static long findSnapshotIndex(Path snapshotDirectory) throws IOException {
        if (!Files.exists(snapshotDirectory)) {
            return -1;
        }
        try (var files = Files.list(snapshotDirectory)) {
            return files.mapToLong(TornLogTail::parseEndIndex).max().orElse(-1);
        }
    }

    private static boolean isOpenSegment(Path file) {
        return file.toFile().getName().startsWith(OPEN_PREFIX) && LogSegmentPath.matchLogSegment(file) != null;
    }

    /** Returns the index after the segment's last entry. */
    private static long truncateSegment(Path segment, SizeInBytes maxEntrySize, long committedIndex)
            throws IOException {
        var nextIndex = new AtomicLong(Long.parseLong(segment.toFile().getName().substring(OPEN_PREFIX.length())));
        var validBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
        try {
            LogSegment.readSegmentFile(
                    segment.toFile(),
                    LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                    maxEntrySize,
                    CorruptionPolicy.EXCEPTION,
                    /* raftLogMetrics= */ null,
                    entry -> {
                        nextIndex.incrementAndGet();
                        validBytes.addAndGet(computeStoredBytes(entry.getSerializedSize()));
                    });
        } catch (IOException e) {
            if (nextIndex.get() <= committedIndex
                    || !hasUnwrittenSector(Files.readAllBytes(segment), validBytes.get())) {
                throw new IOException("the Raft log " + segment + " is damaged at position=" + validBytes, e);
            }
            LOG.warn("Cutting off an interrupted write at position={} of {}", validBytes, segment);
            try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                channel.truncate(validBytes.get()).force(true);
            }
        }
        if (nextIndex.get() <= committedIndex) {
            throw new IOException("the Raft log " + segment + " is damaged: it ends before index=" + nextIndex
                    + ", and had committed index=" + committedIndex);
        }
        return nextIndex.get();
    }

    /** An entry is stored as its length, its content and a checksum. */
    private static int computeStoredBytes(int contentBytes) {
        return CodedOutputStream.computeUInt32SizeNoTag(contentBytes) + contentBytes + Integer.BYTES;
    }

    /** Of the entry's first sector, only the bytes from {@code entryStart} on count: the others can be of an earlier write. */
    private static boolean hasUnwrittenSector(byte[] segment, int entryStart) throws IOException {
        if (entryStart >= segment.length) {
            return false;
        }
        int contentBytes = CodedInputStream.newInstance(segment, entryStart, segment.length - entryStart)
                .readRawVarint32();
        int entryEnd = Math.min(segment.length, entryStart + computeStoredBytes(contentBytes));
        int start = entryStart;
        while (start < entryEnd) {
            int end = Math.min(segment.length, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (IntStream.range(start, end).allMatch(position -> segment[position] == 0)) {
                return true;
            }
            start = end;
        }
        return false;
    }
}
