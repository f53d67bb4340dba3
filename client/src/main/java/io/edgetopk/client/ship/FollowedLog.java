package io.edgetopk.client.ship;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A followed path, or a pattern of such paths. A row of the {@link FileTable}. The fields are the stored format. */
final class FollowedLog {
    private static final int MAX_INTERVAL_COUNT = 32;

    /**
     * A time in which the path changed its generation unobserved. Only a file that was last written within one can be a
     * generation that nothing has seen.
     *
     * @param previousId the generation that the path had before
     * @param isRename whether the path has had another file since, and not only a truncation
     */
    record Interval(long startNs, long endNs, @Nullable String previousId, boolean isRename) {
        boolean contains(FileStatus file) {
            boolean hasWholeSeconds = file.modifiedNs() % FileStatus.SECOND_NS == 0;
            return file.modifiedNs() + (hasWholeSeconds ? FileStatus.SECOND_NS : 0) >= startNs
                    && file.modifiedNs() <= endNs;
        }
    }

    /** Also names the sender at the site, if {@link #path} is an argument. */
    String id = "ship-" + UUID.randomUUID();

    /** Absolute, with its symbolic links. */
    Path path = Path.of("/");

    /** The path itself, or the pattern that it matches. */
    Path argument = Path.of("/");

    /** The patterns of rotated files. Null before the first scan. */
    @Nullable
    List<String> rotatedGlobs;

    /** Where the path led at the last scan at which it had a file. */
    @Nullable
    Path realPath;

    /** The generation that the path has, or last had. */
    @Nullable
    String liveId;

    boolean isAbsent = true;

    /** It is a path of a pattern whose files are all gone. It is not watched until the pattern finds one of them again. */
    boolean isDormant;

    /** No unknown generation was written before it. For a pattern, it is when that was first followed. */
    long observedNs;

    List<Interval> intervals = new ArrayList<>();

    /** The earliest start of an interval that no longer fits into {@link #intervals}. A later file can be unshipped. */
    long droppedIntervalsStartNs = Long.MAX_VALUE;

    boolean isOfPattern() {
        return !argument.equals(path);
    }

    void addInterval(Interval interval) {
        intervals.add(0, interval);
        if (intervals.size() > MAX_INTERVAL_COUNT) {
            droppedIntervalsStartNs = Math.min(
                    droppedIntervalsStartNs,
                    intervals.remove(MAX_INTERVAL_COUNT).startNs());
        }
    }
}
