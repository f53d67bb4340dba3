package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The log segments that a snapshot has replaced, and whose events the coordinator may not have certified. A copy of the
 * directory can take over without those events, and only {@link ForkedDirectory} reads them. Recovery needs none of them.
 */
public final class RetainedSegments {
    static final String PREFIX = "retained-";
    static final long MAX_BYTES = 1L << 30;

    /** No segment is retained on a disk with less usable space. */
    static final long MIN_USABLE_BYTES = 1L << 30;

    private final StoreDirectory directory;
    private final NavigableMap<Long, Long> sizesByPosition = new TreeMap<>();
    private boolean isEnabled;
    private boolean mayBeReplaced;

    /** True from a full disk until the next confirmation. Under a quota the usable space does not show the shortage. */
    private boolean isSuspended;

    /** Earlier frames have the key ids of another table, and can have deleted or expired keys. */
    private long minPosition;

    /** The start of the last segment that was retained at the latest confirmation. */
    private long confirmedPosition = -1;

    RetainedSegments(StoreDirectory directory) throws IOException {
        this.directory = directory;
        for (String name : directory.listFiles(PREFIX)) {
            addFile(StoreDirectory.parseNumber(name, PREFIX.length()));
        }
    }

    /** Retains the segments that become obsolete from now on. */
    public void enableRetention() {
        isEnabled = true;
    }

    /** Sets whether a copy of the directory can be confirmed now, while this process goes on acknowledging. */
    public void setMayBeReplaced(boolean value) {
        mayBeReplaced = value;
    }

    /** Returns true if {@link #handleConfirmation} has work to do. */
    public boolean needsConfirmation() {
        return isSuspended || !isEmpty();
    }

    private boolean isEmpty() {
        return sizesByPosition.isEmpty();
    }

    /**
     * Deletes the segments that were retained at the previous call. Call it for each confirmation by the leader, at
     * intervals in which a session certifies every earlier event.
     */
    public void handleConfirmation() {
        isSuspended = false;
        deleteSegments(sizesByPosition.headMap(confirmedPosition, true));
        confirmedPosition = isEmpty() ? -1 : sizesByPosition.lastKey();
    }

    /** Returns true if a spill should wait until it is necessary, because it makes every earlier frame unreadable. */
    boolean needsKeyIds() throws IOException {
        return mayBeReplaced && hasSpace();
    }

    /** Returns those of the obsolete log segments {@code names} that are not retained, which the caller must delete. */
    List<String> retainSegments(List<String> names) throws IOException {
        List<String> unretainedNames = new ArrayList<>();
        for (String name : names) {
            long position = StoreDirectory.parseNumber(name, WriteAheadLog.PREFIX.length());
            if (isEnabled && position >= minPosition && hasSpace() && tryRename(name, position)) {
                addFile(position);
            } else {
                unretainedNames.add(name);
            }
        }
        if (unretainedNames.size() < names.size()) {
            directory.getDisk().syncDirectory();
        }
        if (!isEmpty() && !hasSpace()) {
            deleteAll();
        }
        while (sizesByPosition.values().stream().mapToLong(Long::longValue).sum() > MAX_BYTES) {
            deleteSegments(sizesByPosition.headMap(sizesByPosition.firstKey(), true));
        }
        return unretainedNames;
    }

    /** Deletes all segments, and retains none that starts before {@code logEndPosition}. */
    void purgeSegments(long logEndPosition) {
        minPosition = logEndPosition;
        deleteAll();
    }

    void handleDiskFull() {
        isSuspended |= !isEmpty();
        deleteAll();
    }

    private void deleteAll() {
        deleteSegments(sizesByPosition);
    }

    private boolean hasSpace() throws IOException {
        return !isSuspended && directory.getDisk().getUsableBytes() >= MIN_USABLE_BYTES;
    }

    /** A new name needs space, which a quota can refuse. */
    private boolean tryRename(String name, long position) {
        try {
            directory.getDisk().renameFile(name, getFileName(position));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void addFile(long position) throws IOException {
        try (DiskFile file = directory.getDisk().openFile(getFileName(position))) {
            sizesByPosition.put(position, file.getSize());
        }
    }

    private void deleteSegments(Map<Long, Long> segments) {
        directory.deleteInBackground(
                segments.keySet().stream().map(RetainedSegments::getFileName).toList());
        segments.clear();
    }

    private static String getFileName(long position) {
        return PREFIX + StoreDirectory.formatNumber(position);
    }
}
