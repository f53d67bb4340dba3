package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.records.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Converts a state file of edgetopk 0.1: a line with the version, a line of JSON, the keys of the pending batch, and a
 * CRC32C of all that. It had cursors only for the files being read. The others were finished if their modification time,
 * as first listed, was not after {@code horizon_ns}.
 */
final class Version3State {
    private static final byte[] HEADER = "edgetopk ship state, version 3\n".getBytes(UTF_8);

    private Version3State() {}

    static boolean isVersion3(byte[] bytes) {
        return ByteArrays.startsWith(bytes, 0, bytes.length - Integer.BYTES, HEADER);
    }

    static StateFile.Content convert(Path path, byte[] bytes) throws IOException {
        int end = bytes.length - Integer.BYTES;
        if (ByteBuffer.wrap(bytes).getInt(end) != Checksums.computeCrc32c(bytes, 0, end)) {
            throw StateFile.createCorruptionError(path);
        }
        int jsonEnd = ByteArrays.find(bytes, HEADER.length, end, '\n');
        JsonNode json = Json.MAPPER.readTree(bytes, HEADER.length, jsonEnd - HEADER.length);
        String source = json.path("source").asText();
        JsonNode checkpoint = json.path("checkpoint");
        List<FileCursor> cursors = checkpoint.has("origin")
                ? convertFollowedLog(Path.of(source), checkpoint)
                : List.of(convertCursor(Kind.ROTATED, checkpoint, "modified_ns"));
        var state = new StateFile.State(
                source,
                null,
                json.path("producer_id").asText(),
                json.path("sequence").asLong(),
                cursors);
        return new StateFile.Content(state, null, Arrays.copyOfRange(bytes, jsonEnd + 1, end));
    }

    private static List<FileCursor> convertFollowedLog(Path source, JsonNode checkpoint) throws IOException {
        var readCursors = new ArrayList<FileCursor>();
        checkpoint.path("rotated").forEach(node -> readCursors.add(convertCursor(Kind.ROTATED, node, "started_ns")));
        if (checkpoint.has("live")) {
            readCursors.add(convertCursor(Kind.LIVE, checkpoint.path("live"), "started_ns"));
        }
        var cursors = new ArrayList<FileCursor>();
        if (checkpoint.path("has_undecided_file").asBoolean()) {
            cursors.add(new FileCursor(Kind.ROTATED, -1, 0, 0, 0, 0, false, ReadPosition.START));
        }
        for (FileStatus file : RotationListing.read(source).rotated()) {
            try (LogFile content = LogFile.open(file)) {
                long timeNs = findOriginalTime(checkpoint, content);
                if (file.size() > 0 && isFinished(checkpoint, timeNs) && !isBeingRead(readCursors, content, timeNs)) {
                    JsonNode origin = checkpoint.path("origin");
                    boolean isExcluded = timeNs <= origin.path("horizon_ns").asLong()
                            && timeNs != origin.path("live_modified_ns").asLong();
                    cursors.add(FileCursor.createAtEnd(isExcluded ? Kind.EXCLUDED : Kind.ROTATED, file, content));
                }
            } catch (AccessDeniedException e) {
                cursors.add(FileCursor.createUnreadable(file));
            }
        }
        cursors.addAll(readCursors);
        return cursors;
    }

    /** A known file is {@code [inode, birth time, modification time, original time, [size, CRC-32 of the head, ...]]}. */
    private static long findOriginalTime(JsonNode checkpoint, LogFile content) throws IOException {
        FileStatus file = content.getStatus();
        long size = content.isCompressed() ? content.readTrailerSize() : file.size();
        var headChecksum = new CRC32();
        headChecksum.update(content.readHead().getBytes(ISO_8859_1));
        var timesOfEqualContent = new ArrayList<Long>();
        for (JsonNode known : checkpoint.path("known_files")) {
            if (known.path(2).asLong() == file.modifiedNs()) {
                return known.path(3).asLong();
            } else if (known.path(4).path(0).asInt() == (int) size
                    && known.path(4).path(1).asInt() == (int) headChecksum.getValue()) {
                timesOfEqualContent.add(known.path(3).asLong());
            }
        }
        return timesOfEqualContent.size() == 1 ? timesOfEqualContent.get(0) : file.modifiedNs();
    }

    private static boolean isFinished(JsonNode checkpoint, long timeNs) {
        return timeNs <= checkpoint.path("horizon_ns").asLong()
                && checkpoint.path("pending_copy_times").valueStream().noneMatch(time -> time.asLong() == timeNs);
    }

    private static boolean isBeingRead(List<FileCursor> cursors, LogFile content, long timeNs) throws IOException {
        for (FileCursor cursor : cursors) {
            boolean canBeSameFile =
                    timeNs >= cursor.modifiedNs() || content.getStatus().inode() == cursor.inode();
            if (cursor.isUnread()
                    ? timeNs == cursor.modifiedNs()
                    : canBeSameFile && content.compare(cursor.position()) == LogFile.Match.FULL) {
                return true;
            }
        }
        return false;
    }

    private static FileCursor convertCursor(Kind kind, JsonNode cursor, String timeField) {
        JsonNode position = cursor.path("position");
        return new FileCursor(
                kind,
                cursor.path("inode").asLong(),
                cursor.path("created_ns").asLong(),
                cursor.path(timeField).asLong(),
                -1,
                FileCursor.UNKNOWN_SIZE,
                false,
                new ReadPosition(
                        position.path("offset").asLong(),
                        position.path("line_count").asLong(),
                        position.path("head_offset").asLong(),
                        position.path("head").asText(),
                        position.path("tail").asText(),
                        (int) cursor.path("checksum").asLong(),
                        null));
    }
}
