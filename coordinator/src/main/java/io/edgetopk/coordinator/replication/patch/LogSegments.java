package io.edgetopk.coordinator.replication.patch;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.apache.ratis.util.AutoCloseableLock;

/**
 * Operations on the log's files for which Ratis has no public method. Its own purge keeps the open segment, which can
 * last for days, and the last entries. Ratis itself does the same as this class when it installs a snapshot.
 */
public final class LogSegments {
    private final RaftServer.Division division;
    private final Field cacheField;
    private final Field workerField;
    private final Method getOpenSegment;
    private final Method hasEntries;
    private final Method rollOpenSegment;
    private final Method closeLogSegment;
    private final Method purgeImpl;

    /** Resolves the private members, so that another version of Ratis fails the start and not a later deletion. */
    public LogSegments(RaftServer.Division division) {
        this.division = division;
        try {
            cacheField = SegmentedRaftLog.class.getDeclaredField("cache");
            workerField = SegmentedRaftLog.class.getDeclaredField("fileLogWorker");
            getOpenSegment = SegmentedRaftLogCache.class.getDeclaredMethod("getOpenSegment");
            hasEntries = LogSegment.class.getDeclaredMethod("hasEntries");
            rollOpenSegment = SegmentedRaftLogCache.class.getDeclaredMethod("rollOpenSegment", boolean.class);
            closeLogSegment = workerField.getType().getDeclaredMethod("closeLogSegment", LogSegment.class);
            purgeImpl = SegmentedRaftLog.class.getDeclaredMethod("purgeImpl", long.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis manages its log segments in another way", e);
        }
        AccessibleObject.setAccessible(
                new AccessibleObject[] {
                    cacheField, workerField, getOpenSegment, hasEntries, rollOpenSegment, closeLogSegment, purgeImpl
                },
                true);
    }

    /** Makes the next entry start a new file, and returns the index before it. */
    public long closeOpenSegment() {
        var log = (SegmentedRaftLog) division.getRaftLog();
        // The installation of a snapshot closes the segment under the division's lock alone.
        synchronized (division) {
            try (AutoCloseableLock unused = log.writeLock()) {
                Object cache = cacheField.get(log);
                var segment = (LogSegment) getOpenSegment.invoke(cache);
                if (segment != null && (boolean) hasEntries.invoke(segment)) {
                    closeLogSegment.invoke(workerField.get(log), segment);
                    rollOpenSegment.invoke(cache, /* createNewOpen= */ false);
                }
                return log.getNextIndex() - 1;
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot close the open segment of the Raft log", e);
            }
        }
    }

    /** Deletes the closed segments that end at or before {@code logIndex}, which a snapshot must cover. */
    public void deleteSegments(long logIndex) {
        try {
            purgeImpl.invoke(division.getRaftLog(), logIndex);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot purge the Raft log up to logIndex=" + logIndex, e);
        }
    }
}
