package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.message.MessageCodec;
import java.util.List;
import java.util.function.Supplier;

/** The format of a snapshot of {@link ReplicatedState}.  */
final class SnapshotCodec {
    private static final int FORMAT_VERSION = 1;

    private SnapshotCodec() {}

    /** Encodes the mutable state now. The certificates are immutable and most of the work, so the result adds them, and returns consecutive chunks. */
    static Supplier<List<byte[]>> startEncoding(ReplicatedState state) {
        BitWriter writer = new BitWriter();
        writer.writeUnsigned(FORMAT_VERSION);
        writer.writeLong(state.clusterId);
        writer.writeUnsigned(state.term);
        writer.writeLong(state.monotonicMs);
        writer.writeUnsigned(state.batchNumber);
        writer.writeBoolean(state.ranking.needsVerification);
        CommandCodec.writeSettings(writer, state.settings);
        writer.writeList(state.ranking.sites.values(), site -> writeSite(writer, site));
        return RankingSnapshotCodec.startEncoding(writer, state.ranking, FORMAT_VERSION);
    }

    static ReplicatedState decode(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        reader.readInt("snapshot format version", FORMAT_VERSION, FORMAT_VERSION);
        ReplicatedState state = new ReplicatedState();
        state.clusterId = reader.readLong();
        state.term = reader.readUnsigned();
        state.monotonicMs = reader.readLong();
        state.batchNumber = reader.readUnsigned();
        state.ranking.needsVerification = reader.readBoolean();
        state.settings = CommandCodec.readSettings(reader);

        for (RankedSite site : reader.readList(() -> readSite(reader))) {
            state.sites.put(site.getId(), site.site);
            state.ranking.sites.put(site.getId(), site);
        }
        RankingSnapshotCodec.readRanking(reader, state.ranking, FORMAT_VERSION);
        state.ranking.sites.values().forEach(site -> site.site.certifiedWatermark = site.certificate.watermark());
        reader.checkEnd();
        state.ranking.verifyScopes(state.settings);
        return state;
    }

    private static void writeSite(BitWriter writer, RankedSite ranked) {
        SiteRecord site = ranked.site;
        writer.writeString(site.id);
        writer.writeUnsigned(site.generation);
        writer.writeLong(site.logId);
        MessageCodec.writeStreamId(writer, ranked.streamId);
        writer.writeUnsigned(ranked.sequence);
        writer.writeLong(ranked.sealedAtMs);
        writer.writeEnum(site.state);
        writer.writeBoolean(site.reachable);
        writer.writeBoolean(site.awaited);
    }

    private static RankedSite readSite(BitReader reader) {
        SiteRecord site = new SiteRecord(reader.readString());
        RankedSite ranked = new RankedSite(site, 0);
        site.generation = reader.readInt("generation");
        site.logId = reader.readLong();
        ranked.streamId = MessageCodec.readStreamId(reader);
        ranked.sequence = reader.readUnsigned();
        ranked.sealedAtMs = reader.readLong();
        site.state = reader.readEnum(SiteState.class);
        site.reachable = reader.readBoolean();
        site.awaited = reader.readBoolean();
        site.certifiedIncarnationId = ranked.streamId.incarnationId();
        return ranked;
    }
}
