package io.edgetopk.client.ship;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One content that only grows, such as the lines between two rotations, and the file that holds it now. A row of the
 * {@link FileTable}, whose lock guards it. The fields are the stored format.
 */
final class Generation {
    static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    /** The {@link #problem} that ends without a change of the file's {@link FileStatus}. */
    static final String PERMISSION_PROBLEM = "permission to read it is denied";

    enum Status {
        ACTIVE,
        /** It was rotated before its log was followed. A run that names it ships it. */
        EXCLUDED,
        /** It repeats another generation, and replaces the file of that one if that vanishes. */
        COPY,
        /** It can be new or counted, and waits for proof or for the operator. */
        HELD,
        IGNORED
    }

    /** A {@link ReadPosition} without the text, which the file has. */
    record SavedPosition(
            long offset,
            long lineCount,
            int checksum,
            @Nullable String header) {
        static final SavedPosition START = of(ReadPosition.START);

        static SavedPosition of(ReadPosition position) {
            return new SavedPosition(position.offset(), position.lineCount(), position.checksum(), position.header());
        }
    }

    /** The generation's stream at one log of a site. */
    static final class Progress {
        String site = "";
        String streamId = UUID.randomUUID().toString();

        /** The lines before it are counted without the stream: by an earlier release, or in an earlier log. */
        long floor;

        /** The stream's offset when the site last stated it. */
        long siteOffset;

        /** No request has gone beyond it. */
        long sentOffset;

        /** Where a reader can start without reading the content again. */
        SavedPosition position = SavedPosition.START;

        /** The generation was finished, for another site, when this one was first sent its log. */
        boolean isLeftOut;

        /** The query with which lines were last counted. */
        @Nullable
        String format;

        /** Every line before it was rejected under {@link #rejectedFormat}. The stream has stayed, for other options. */
        long rejectedOffset;

        @Nullable
        String rejectedFormat;

        long getOffset() {
            return Math.max(floor, siteOffset);
        }
    }

    String id = UUID.randomUUID().toString();
    Status status = Status.ACTIVE;

    /** The ids of the followed logs to which it belongs. */
    Set<String> logIds = new LinkedHashSet<>();

    /** Orders the generations of a log, oldest first. */
    long sequence;

    /** Covers all that has been sent, and only bytes that are on disk. It can be read without the lock. */
    volatile Fingerprint fingerprint = Fingerprint.EMPTY;

    /** False while the fingerprint has only a header, which the next generation can repeat. */
    volatile boolean hasRecords;

    /** The file that holds the content, or last held it. It can be read without the lock. */
    volatile FileStatus file = new FileStatus(Path.of("/"), FileStatus.NO_INODE, 0, 0, 0);

    /** The inode that held the content before {@link #file}. It is not stored, as it only identifies an open file. */
    transient long previousInode = FileStatus.NO_INODE;

    boolean isGone;

    /** It is gone, and its log has not been scanned since. The scan of any log, or a run that names a file, can find that. */
    boolean hasVanished;

    /** The size of the content, or {@link #UNKNOWN_SIZE}. It is 0 only if a read has found no text. */
    long size;

    /** It vanished from a followed path while nothing watched it, so it can have had more than {@link #size}. */
    boolean hasUnknownEnd;

    /** The lines before it are never shipped. */
    long startOffset;

    /** Why it is held, or why its rest cannot be read. */
    @Nullable
    String problem;

    /** If it is held or ignored, how much of it can have been counted. */
    long repeatedSize;

    /** When it was held for lack of proof that it is new, or 0 if its content is the reason. */
    long unprovenSinceNs;

    /** The end of the {@link FollowedLog.Interval} in which it appeared, which can prove it new later. */
    long intervalEndNs;

    /** By the id of the site's log, oldest first. */
    Map<String, Progress> progress = new LinkedHashMap<>();

    List<LegacyStates.Position> legacyPositions = new ArrayList<>();

    /** Returns the progress at the log {@code logId}, or else the latest. */
    @Nullable
    Progress findProgress(@Nullable String logId) {
        Progress exact = progress.get(logId);
        return exact != null
                ? exact
                : progress.values().stream().reduce((first, second) -> second).orElse(null);
    }

    /** Returns where shipping continues, as far as that is known without the site. */
    long getResumeOffset(@Nullable String logId) {
        Progress found = findProgress(logId);
        if (found == null) {
            return legacyPositions.stream()
                    .mapToLong(LegacyStates.Position::getCertainOffset)
                    .reduce(startOffset, Math::max);
        }
        return found.isLeftOut ? UNKNOWN_SIZE : Math.max(startOffset, found.getOffset());
    }

    boolean hasUnshippedLines(@Nullable String logId) {
        Progress found = findProgress(logId);
        return status == Status.ACTIVE
                && getResumeOffset(logId) < size
                && (found == null || found.rejectedOffset < size);
    }

    /** Returns whether the content has no fingerprint because it has not been read, and not because it is empty. */
    boolean isUnread() {
        return fingerprint.isEmpty() && size != 0;
    }

    /** Returns whether the generation is known to be no copy of another. */
    boolean isDecided() {
        return status != Status.HELD && status != Status.COPY;
    }

    /** Returns why lines can be missing at the site's log until the operator decides, or null. */
    @Nullable
    String describeProblem(@Nullable String logId) {
        if (status == Status.HELD) {
            return file.path() + " is held" + (isGone ? ", and has vanished: " : ": ") + problem;
        } else if (status == Status.ACTIVE && isGone && (hasUnknownEnd || hasUnshippedLines(logId))) {
            Progress found = findProgress(logId);
            long lineCount =
                    found == null || found.position.offset() > found.getOffset() ? 0 : found.position.lineCount();
            return "the file that was " + file.path() + " is missing, with any lines after line " + lineCount;
        }
        return problem != null && hasUnshippedLines(logId)
                ? file.path() + " cannot be read to its end: " + problem
                : null;
    }
}
