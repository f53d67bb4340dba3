package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What answers state about a merged log besides its counts.
 *
 * @param rankings by {@link RankingCatalog.Entry#getCountsId()}, those that the merge moves
 * @param latestTimeMs no event of the log is later. It is {@link #UNKNOWN_TIME} for a merge of release 0.5 or older.
 */
public record LogSummary(long logId, long watermark, SortedMap<Integer, Ranking> rankings, long latestTimeMs) {
    public static final long UNKNOWN_TIME = Long.MAX_VALUE;

    public LogSummary(long logId, long watermark, SortedMap<Integer, Ranking> rankings) {
        this(logId, watermark, rankings, UNKNOWN_TIME);
    }

    /** {@code closedWatermarks} has, by the start of each closing period that has had a late event, the watermark before it. */
    public record Ranking(EventCounts eventCounts, SortedMap<Long, Long> closedWatermarks) {
        /** Stands for a ranking that a site of release 0.3 has received. */
        public static final Ranking UNKNOWN = new Ranking(EventCounts.ZERO, new TreeMap<>());
    }

    public void write(BitWriter writer) {
        writer.writeLong(logId);
        writer.writeUnsigned(watermark);
        writer.writeLong(latestTimeMs);
        writer.writeList(rankings.entrySet(), ranking -> {
            writer.writeBits(ranking.getKey(), Integer.SIZE - 1);
            ranking.getValue().eventCounts().write(writer);
            writeWatermarks(writer, ranking.getValue().closedWatermarks());
        });
    }

    public static LogSummary read(BitReader reader) {
        var summary = new LogSummary(
                reader.readLong(),
                reader.readUnsigned(),
                new TreeMap<>(),
                reader.getFormatVersion() >= 6 ? reader.readLong() : UNKNOWN_TIME);
        for (int remaining = reader.readInt("ranking count"); remaining > 0; remaining--) {
            summary.rankings.put(
                    (int) reader.readBits(Integer.SIZE - 1),
                    new Ranking(EventCounts.read(reader), readWatermarks(reader)));
        }
        return summary;
    }

    static void writeWatermarks(BitWriter writer, SortedMap<Long, Long> watermarks) {
        writer.writeList(watermarks.entrySet(), entry -> {
            writer.writeLong(entry.getKey());
            writer.writeUnsigned(entry.getValue());
        });
    }

    static SortedMap<Long, Long> readWatermarks(BitReader reader) {
        SortedMap<Long, Long> watermarks = new TreeMap<>();
        for (int remaining = reader.readInt("watermark count"); remaining > 0; remaining--) {
            watermarks.put(reader.readLong(), reader.readUnsigned());
        }
        return watermarks;
    }
}
