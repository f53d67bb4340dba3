package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.patch.LogSegments;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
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
        List<LogSegmentPath> paths = LogSegmentPath.getLogSegmentPaths(division.getRaftStorage());
        for (int index = paths.size() - 1; index >= 0; index--) {
            Matcher name = CLOSED_SEGMENT.matcher(
                    paths.get(index).getPath().getFileName().toString());
            if (name.matches() && Long.parseLong(name.group(1)) <= snapshot.getIndex()) {
                remainingBytes -= Files.size(paths.get(index).getPath());
                if (remainingBytes < 0) {
                    return Long.parseLong(name.group(1));
                }
            }
        }
        return -1;
    }
}
