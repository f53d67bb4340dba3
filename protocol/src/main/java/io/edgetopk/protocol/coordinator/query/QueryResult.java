package io.edgetopk.protocol.coordinator.query;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a query has ended: the exact, ordered top-k of the records of {@code sites} in its interval.
 *
 * @param asOfEpochMs the leader's wall clock at the end
 * @param blockedReason null if the ranking is proved. Otherwise {@code ranking} has only the proved leading ranks.
 * @param total the sum of all keys' counts, or null if it has passed its limit
 * @param excludedSites those that may have records of the interval, and are not counted
 */
public record QueryResult(
        long asOfEpochMs,
        Answer.@Nullable BlockedReason blockedReason,
        List<KeyCount> ranking,
        @Nullable BigInteger total,
        List<Site> sites,
        List<String> excludedSites) {
    /** One site's part: its positions up to {@code watermark}, without {@code gaps}. The flags are those of {@link Answer.Site}. */
    public record Site(
            String id,
            int generation,
            long watermark,
            List<Coverage.Gap> gaps,
            boolean forked,
            long clockOffsetMs,
            int laggingSenders,
            long lostBeforeMs) {}

    public Answer.Status getStatus() {
        if (blockedReason != null) {
            return Answer.Status.BLOCKED;
        }
        boolean lacksRecords = !excludedSites.isEmpty()
                || sites.stream()
                        .anyMatch(
                                site -> !site.gaps.isEmpty() || site.forked || site.lostBeforeMs != SiteEntry.NO_LOSS);
        return lacksRecords ? Answer.Status.DEGRADED : Answer.Status.LIVE;
    }

    public void write(BitWriter writer) {
        writer.writeLong(asOfEpochMs);
        writer.writeNullable(blockedReason, writer::writeEnum);
        writer.writeList(ranking, ranked -> {
            writer.writeKey(ranked.key());
            writer.writeUnsigned(ranked.count());
        });
        writer.writeNullable(total, present -> writer.writeBytes(present.toByteArray()));
        writer.writeList(sites, site -> {
            writer.writeString(site.id);
            writer.writeUnsigned(site.generation);
            writer.writeUnsigned(site.watermark);
            Coverage.Gap.writeAll(writer, site.gaps);
            writer.writeBoolean(site.forked);
            writer.writeLong(site.clockOffsetMs);
            writer.writeUnsigned(site.laggingSenders);
            writer.writeLong(site.lostBeforeMs);
        });
        writer.writeList(excludedSites, writer::writeString);
    }

    public static QueryResult read(BitReader reader) {
        return new QueryResult(
                reader.readLong(),
                reader.readBoolean() ? reader.readEnum(Answer.BlockedReason.class) : null,
                reader.readList(() -> new KeyCount(reader.readKey(), reader.readUnsigned())),
                reader.readBoolean() ? new BigInteger(reader.readBytes()) : null,
                reader.readList(() -> new Site(
                        reader.readString(),
                        reader.readInt("generation"),
                        reader.readUnsigned(),
                        Coverage.Gap.readAll(reader),
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.readInt("laggingSenders"),
                        reader.readLong())),
                reader.readList(reader::readString));
    }
}
