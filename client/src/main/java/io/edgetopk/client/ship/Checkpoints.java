package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The acknowledgements of one log of a site. If that log is lost, and the cluster keeps its counts up to a watermark, they
 * give the offset that each stream had then. Use it under the lock of the {@link FileTable}.
 *
 * <p>Format: one line {@code WATERMARK STREAM START END} for each. A full file replaces the one before it.
 */
final class Checkpoints {
    /** About a day of a log that always has new lines. */
    private static final long MAX_FILE_SIZE = 32 << 20;

    private static final Pattern LINE = Pattern.compile("([0-9]{1,18}) ([0-9a-f-]{36}) ([0-9]{1,18}) ([0-9]{1,18});");

    /**
     * The streams at one watermark.
     *
     * @param offsets has no entry for a stream without a retained checkpoint
     * @param isCovered false if checkpoints after the watermark may have been dropped
     * @param laterStreamIds the streams whose last checkpoint is at or after the watermark. It can include an
     *     unacknowledged batch of any other.
     */
    record Cut(Map<String, Long> offsets, boolean isCovered, Set<String> laterStreamIds) {}

    private final Path path;
    private final Path olderPath;

    Checkpoints(Path directory, String logId) {
        path = directory.resolve("checkpoints-" + UUID.nameUUIDFromBytes(logId.getBytes(UTF_8)));
        olderPath = path.resolveSibling(path.getFileName() + ".1");
    }

    /** Saves and syncs that the stream has moved from {@code start} to {@code end}, at {@code watermark}. It can also move back. */
    void add(long watermark, String streamId, long start, long end) throws IOException {
        try (FileChannel channel = FileTable.openPrivateFile(path, CREATE, APPEND)) {
            if (channel.size() == 0) {
                FileTable.syncDirectory(path.resolveSibling(""));
            }
            // The leading line feed ends a line that a crash has torn.
            Channels.newOutputStream(channel)
                    .write(("\n" + watermark + " " + streamId + " " + start + " " + end + ";").getBytes(UTF_8));
            channel.force(false);
            if (channel.size() > MAX_FILE_SIZE) {
                Files.move(path, olderPath, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    Cut readCut(long cutWatermark) throws IOException {
        var offsets = new HashMap<String, Long>();
        var laterStreamIds = new HashSet<String>();
        long firstWatermark = -1;
        for (Path file : List.of(olderPath, path)) {
            for (String line : Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
                Matcher fields = LINE.matcher(line);
                if (fields.lookingAt()) { // A power loss can leave NULs after a complete line.
                    long watermark = Long.parseLong(fields.group(1));
                    long end = Long.parseLong(fields.group(4));
                    long before = offsets.getOrDefault(fields.group(2), Long.parseLong(fields.group(3)));
                    offsets.put(fields.group(2), watermark <= cutWatermark ? end : Math.min(before, end));
                    firstWatermark = firstWatermark < 0 ? watermark : firstWatermark;
                    if (watermark >= cutWatermark) {
                        laterStreamIds.add(fields.group(2));
                    } else {
                        laterStreamIds.remove(fields.group(2));
                    }
                }
            }
        }
        return new Cut(offsets, !Files.exists(olderPath) || firstWatermark <= cutWatermark, laterStreamIds);
    }
}
