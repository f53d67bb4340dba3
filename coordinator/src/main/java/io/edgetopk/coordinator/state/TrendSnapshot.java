package io.edgetopk.coordinator.state;

import io.edgetopk.coordinator.answer.RankingTrend;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.state.AnswerSites;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The rankings' trends in a snapshot, so that a replica which loads it gives a version the same rates as the others. They
 * precede the protocol's snapshot, as a zero byte, with which that never starts, their length and their bits.
 * An imported snapshot has none.
 *
 * @param trends by the ranking's name
 */
public record TrendSnapshot(Map<String, RankingTrend> trends, BitReader protocolSnapshot) {

    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** Passes the bytes that precede the protocol's snapshot to {@code sink}, in chunks. A first pass only measures them. */
    static void encodeTrends(AppliedState state, Consumer<byte[]> sink) {
        var length = new AtomicLong();
        encodeBody(state, chunk -> length.addAndGet(chunk.length));
        sink.accept(ByteBuffer.allocate(HEADER_BYTES)
                .put((byte) 0)
                .putInt(Math.toIntExact(length.get()))
                .array());
        encodeBody(state, sink);
    }

    /** Returns where the protocol's snapshot starts. */
    public static long findProtocolOffset(ByteSource snapshot) {
        ByteBuffer header = ByteBuffer.wrap(snapshot.readBytes(0, HEADER_BYTES));
        return header.get() == 0 ? (long) HEADER_BYTES + header.getInt() : 0;
    }

    /** The result's reader continues with the protocol's snapshot, whose keys are then those of the trends. */
    static TrendSnapshot decodeSnapshot(ByteSource snapshot) {
        var reader = new BitReader(snapshot);
        Map<String, RankingTrend> trends = new HashMap<>();
        if (findProtocolOffset(snapshot) > 0) {
            reader.readBits(HEADER_BYTES * Byte.SIZE);
            reader.readList(() -> Map.entry(reader.readString(), new RankingTrend(readSamples(reader))))
                    .forEach(entry -> trends.put(entry.getKey(), entry.getValue()));
            reader.skipToByteBoundary();
        }
        return new TrendSnapshot(trends, reader);
    }

    private static void encodeBody(AppliedState state, Consumer<byte[]> sink) {
        var writer = new BitWriter();
        writer.setChunkSink(sink);
        writer.writeList(state.rankings().values(), ranking -> {
            writer.writeString(ranking.name());
            writeSamples(writer, ranking.trend().getSamples());
        });
        sink.accept(writer.toByteArray());
    }

    private static void writeSamples(BitWriter writer, List<RankingTrend.Sample> samples) {
        Map<Key, Integer> keyIndexes = new LinkedHashMap<>();
        samples.forEach(
                sample -> sample.entries().keys().forEach(key -> keyIndexes.putIfAbsent(key, keyIndexes.size())));
        writer.writeList(keyIndexes.keySet(), writer::writeKey);
        writer.writeList(samples, sample -> {
            writer.writeLong(sample.term());
            writer.writeLong(sample.timeMs());
            writer.writeLong(sample.asOfEpochMs());
            writer.writeList(sample.sites(), site -> writeSite(writer, site));
            writer.writeList(sample.entries().keys(), key -> writer.writeUnsigned(keyIndexes.getOrDefault(key, 0)));
            Arrays.stream(sample.entries().countMins()).forEach(writer::writeLong);
            Arrays.stream(sample.entries().countMaxes()).forEach(writer::writeLong);
        });
    }

    private static List<RankingTrend.Sample> readSamples(BitReader reader) {
        List<Key> allKeys = reader.readList(reader::readKey);
        return reader.readList(() -> {
            long term = reader.readLong();
            long timeMs = reader.readLong();
            long asOfEpochMs = reader.readLong();
            AnswerSites sites = AnswerSites.of(reader.readList(() -> readSite(reader)));
            List<Key> keys = reader.readList(() -> allKeys.get(reader.readInt("key index", 0, allKeys.size() - 1)));
            var entries =
                    new RankingTrend.Entries(keys, readCounts(reader, keys.size()), readCounts(reader, keys.size()));
            return new RankingTrend.Sample(term, timeMs, asOfEpochMs, sites, entries);
        });
    }

    private static long[] readCounts(BitReader reader, int keyCount) {
        var counts = new long[keyCount];
        Arrays.setAll(counts, index -> reader.readLong());
        return counts;
    }

    /** Writes the fields that a trend reads. */
    private static void writeSite(BitWriter writer, Answer.Site site) {
        writer.writeString(site.id());
        writer.writeUnsigned(site.generation());
        writer.writeUnsigned(site.watermark());
        writer.writeBoolean(site.stale());
        writer.writeSigned(site.lagMs(), 0);
        writer.writeUnsigned(site.first());
        writer.writeLong(site.windowStartMs());
    }

    private static Answer.Site readSite(BitReader reader) {
        return new Answer.Site(
                reader.readString(),
                reader.readInt("generation"),
                reader.readUnsigned(),
                reader.readBoolean(),
                true,
                Answer.SiteState.ACTIVE,
                reader.readSigned(0),
                false,
                0,
                reader.readUnsigned(),
                reader.readLong(),
                null,
                0);
    }
}
