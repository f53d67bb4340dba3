package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The data directory that a site asks to receive.
 *
 * @param endWatermarks by incarnation id, where each of the log's last {@link #MAX_INCARNATIONS} starts ended
 * @param nestedLogIds the logs that were merged into the directory
 * @param markedReceiverId the site that the directory's marker file names, or empty
 */
public record MergeSource(
        LogSummary log, SortedMap<Long, Long> endWatermarks, SortedSet<Long> nestedLogIds, String markedReceiverId) {
    public static final int MAX_INCARNATIONS = 1000;

    /** Returns false if the log is known to lack the events up to {@code watermark} of {@code incarnationId}. */
    public boolean mayContainHistory(long incarnationId, long watermark) {
        long omittedEnd = endWatermarks.size() < MAX_INCARNATIONS ? -1 : log.watermark();
        return watermark == 0 || endWatermarks.getOrDefault(incarnationId, omittedEnd) >= watermark;
    }

    public void write(BitWriter writer) {
        log.write(writer);
        LogSummary.writeWatermarks(writer, endWatermarks);
        writer.writeList(nestedLogIds, writer::writeLong);
        writer.writeString(markedReceiverId);
    }

    public static MergeSource read(BitReader reader) {
        return new MergeSource(
                LogSummary.read(reader),
                LogSummary.readWatermarks(reader),
                new TreeSet<>(reader.readList(reader::readLong)),
                reader.readString());
    }
}
