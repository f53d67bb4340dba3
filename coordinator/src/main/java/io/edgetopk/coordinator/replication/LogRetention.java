package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.patch.LogSegments;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Purges the log before the latest snapshot, except for as many bytes as that snapshot has. A follower acknowledges nothing while it
 * receives a snapshot, and a busy replica takes one every few seconds, so a shorter log would leave each restart without a spare replica.
 */
final class LogRetention {
    /** A follower that is only a little behind needs no snapshot, however small that is. */
    private static final int MIN_ENTRY_COUNT = 64;

    private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_[0-9]+-([0-9]+)");
    private static final Logger LOG = LoggerFactory.getLogger(LogRetention.class);

    private final RaftServer.Division division;
    private final LogSegments segments;
    private long purgedSnapshotIndex = -1;

    LogRetention(RaftServer.Division division) {
        this.division = division;
        segments = new LogSegments(division);
    }

    /** Call it periodically, on one thread. */
    void purgeLog() {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (snapshot == null || snapshot.getIndex() == purgedSnapshotIndex) {
            return;
        }
        try {
            long lastIndex = Math.min(
                    findLastPurgedIndex(snapshot), division.getRaftLog().getNextIndex() - 1 - MIN_ENTRY_COUNT);
            if (lastIndex >= 0) {
                segments.deleteSegments(lastIndex);
            }
            purgedSnapshotIndex = snapshot.getIndex();
        } catch (IOException e) {
            LOG.debug("A file was replaced while the log was measured, so the purge is repeated: {}", e.toString());
        }
    }

    /** Returns -1 if every segment is retained. */
    private long findLastPurgedIndex(SnapshotInfo snapshot) throws IOException {
        long remainingBytes = Files.size(snapshot.getFiles().get(0).getPath());
        for (Map.Entry<Long, Path> segment : listClosedSegments()
                .headMap(snapshot.getIndex(), true)
                .descendingMap()
                .entrySet()) {
            remainingBytes -= Files.size(segment.getValue());
            if (remainingBytes < 0) {
                return segment.getKey();
            }
        }
        return -1;
    }

    /**
     * Returns the files by their last index. Ratis's {@code LogSegmentPath} must not list an open log: it deletes an empty open
     * segment, which the log's thread may have just created.
     */
    private NavigableMap<Long, Path> listClosedSegments() throws IOException {
        var paths = new TreeMap<Long, Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                division.getRaftStorage().getStorageDir().getCurrentDir().toPath())) {
            for (Path file : files) {
                Matcher name = CLOSED_SEGMENT.matcher(file.getFileName().toString());
                if (name.matches()) {
                    paths.put(Long.parseLong(name.group(1)), file);
                }
            }
        }
        return paths;
    }
}
