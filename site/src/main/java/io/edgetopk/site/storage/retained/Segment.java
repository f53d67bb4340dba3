package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A file of retained records: the names of its fields, and then blocks. Its name has everything that recovery and expiry need.
 *
 * @param first the position of its first record
 * @param incarnationId the start of the site that has saved its records
 * @param endMs its batches were saved before this time
 * @param retentionId the id of the catalog's entry under which it was written
 * @param lastValid the log has the incarnation's positions only up to this one
 */
record Segment(long first, long incarnationId, long endMs, int retentionId, long lastValid, long size) {
    private static final String PREFIX = "records";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(-[0-9a-f]{16}){4}");

    /** Returns the segments of {@code disk} by position. {@code endWatermarks} has, by id, where each of the log's incarnations ended. */
    static List<Segment> listSegments(Disk disk, Map<Long, Long> endWatermarks) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (String name : disk.listFiles()) {
            if (NAME.matcher(name).matches()) {
                long[] numbers = Stream.of(name.split("-", -1))
                        .skip(1)
                        .mapToLong(HexFormat::fromHexDigitsToLong)
                        .toArray();
                try (DiskFile file = disk.openFile(name)) {
                    long lastValid = endWatermarks.getOrDefault(numbers[1], 0L);
                    segments.add(new Segment(
                            numbers[0], numbers[1], numbers[2], (int) numbers[3], lastValid, file.getSize()));
                }
            }
        }
        return segments;
    }

    String getName() {
        return LongStream.of(first, incarnationId, endMs, retentionId)
                .mapToObj(StoreDirectory::formatNumber)
                .collect(Collectors.joining("-", PREFIX + "-", ""));
    }

    /** Returns the tag of the field names or the header at {@code offset}. */
    long getTag(long offset) {
        return offset ^ incarnationId ^ Long.reverse(first);
    }

    Segment withSize(long newSize) {
        return new Segment(first, incarnationId, endMs, retentionId, lastValid, newSize);
    }
}
