package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.message.ReportCodec;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The format of a snapshot of {@link ReplicatedState}. Its version is the state's feature level, so that every replica
 * can install it. Version 1 has one ranking, whose stream positions are part of the sites' records.
 */
public final class SnapshotCodec {
    private SnapshotCodec() {}

    /** Encodes the mutable state now. The result adds the certificates, and returns consecutive chunks. */
    public static Supplier<List<byte[]>> startEncoding(ReplicatedState state) {
        int version = state.featureLevel;
        BitWriter header = new BitWriter();
        header.writeUnsigned(version);
        header.writeLong(state.clusterId);
        header.writeUnsigned(state.term);
        header.writeLong(state.monotonicMs);
        header.writeUnsigned(state.batchNumber);
        if (version == 1) {
            RankingState ranking = state.rankings.get(RankingCatalog.BUILT_IN_ID);
            header.writeBoolean(ranking.needsVerification);
            CommandCodec.writeSettings(header, state.rankings.options);
            header.writeList(state.sites.getAll(), site -> writeSite(header, version, site, ranking.getSite(site.id)));
            return RankingSnapshotCodec.startEncoding(header, ranking, version);
        }
        if (version > 3) {
            state.clock.write(header);
        }
        header.writeUnsigned(state.versionEra);
        header.writeUnsigned(state.rankings.maxDeletedVersion);
        state.rankings.catalog.write(header, version);
        CommandCodec.writeSettings(header, state.rankings.options);
        header.writeList(state.sites.getAll(), site -> writeSite(header, version, site, null));
        List<Supplier<List<byte[]>>> sections = new ArrayList<>();
        sections.add(() -> List.of(header.toByteArray()));
        for (RankingState ranking : state.rankings.getAll()) {
            BitWriter writer = new BitWriter();
            writer.writeBoolean(ranking.needsVerification);
            writer.writeUnsigned(version > 2 ? ranking.entryShare : ranking.level2Size);
            if (!ranking.isGlobal()) {
                state.sites.getAll().forEach(site -> writer.writeBoolean(ranking.sites.containsKey(site.id)));
            }
            ranking.sites.values().forEach(site -> writeStreamPosition(writer, site));
            if (version > 3) {
                ranking.sites.values().forEach(site -> writeRetirement(writer, site));
            }
            sections.add(RankingSnapshotCodec.startEncoding(writer, ranking, version));
        }
        if (version > 2) {
            sections.add(state.rankings.deleted.startEncoding(version));
        }
        return () ->
                sections.stream().flatMap(section -> section.get().stream()).toList();
    }

    public static ReplicatedState decode(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        ReplicatedState state = new ReplicatedState();
        int version = reader.readInt("snapshot format version", FormatVersion.FIRST, FormatVersion.LATEST);
        state.featureLevel = version;
        state.clusterId = reader.readLong();
        state.term = reader.readUnsigned();
        state.monotonicMs = reader.readLong();
        state.batchNumber = reader.readUnsigned();
        if (version == 1) {
            state.rankings.get(RankingCatalog.BUILT_IN_ID).needsVerification = reader.readBoolean();
        } else {
            if (version > 3) {
                state.clock.read(reader);
            }
            state.versionEra = reader.readInt("versionEra");
            state.rankings.maxDeletedVersion = reader.readUnsigned();
            state.rankings.setCatalog(RankingCatalog.read(reader, version), List.of());
        }
        state.rankings.options = CommandCodec.readSettings(reader);
        for (int remaining = reader.readInt("site count"); remaining > 0; remaining--) {
            readSite(reader, state);
        }
        for (RankingCatalog.Entry entry : state.rankings.catalog.entries()) {
            RankingState ranking = state.rankings.get(entry.id());
            readRanking(reader, ranking, state.sites.getAll(), version);
            ranking.verifyScopes(state.rankings.getSettings(entry), state.featureLevel);
        }
        if (version > 2) {
            reader.skipToByteBoundary();
            state.rankings.deleted.readSnapshot(reader, version);
        }
        reader.checkEnd();
        return state;
    }

    private static void readRanking(BitReader reader, RankingState ranking, Collection<SiteRecord> sites, int version) {
        if (version > 1) {
            reader.skipToByteBoundary();
            ranking.needsVerification = reader.readBoolean();
            ranking.entryShare = version > 2 ? reader.readInt("entryShare") : 0;
            ranking.level2Size = version > 2 ? 0 : reader.readUnsigned();
            for (SiteRecord site : ranking.isGlobal() ? List.<SiteRecord>of() : sites) {
                if (reader.readBoolean()) {
                    ranking.sites.put(site.id, new RankedSite(site, ranking));
                }
            }
            ranking.sites.values().forEach(site -> readStreamPosition(reader, site));
            if (version > 3) {
                ranking.sites
                        .values()
                        .forEach(site ->
                                site.retiredAtMs = reader.readBoolean() ? reader.readLong() : RankedSite.NOT_RETIRED);
            }
        }
        RankingSnapshotCodec.readRanking(reader, ranking, version);
        if (version == 1) {
            for (RankedSite site : ranking.sites.values()) {
                site.site.certifiedIncarnationId = site.streamId.incarnationId();
                site.site.certifiedWatermark = site.certificate.watermark();
            }
        }
    }

    /** {@code version1Stream} is null from version 2 on. */
    private static void writeSite(BitWriter writer, int version, SiteRecord site, @Nullable RankedSite version1Stream) {
        writer.writeString(site.id);
        writer.writeUnsigned(site.generation);
        writer.writeLong(site.logId);
        if (version1Stream != null) {
            writeStreamPosition(writer, version1Stream);
        } else {
            writer.writeLong(site.certifiedIncarnationId);
            writer.writeUnsigned(site.certifiedWatermark);
            writer.writeUnsigned(site.wireVersion);
            writer.writeBoolean(site.forked);
            ReportCodec.writeStatus(writer, site.status, version);
        }
        writer.writeEnum(site.state);
        writer.writeBoolean(site.reachable);
        writer.writeBoolean(site.awaited);
        if (version > 3) {
            writer.writeBoolean(site.isAbsentSinceRebuild);
            RankingCatalog.writeCountsIds(writer, site.retainedCountsIds);
        }
    }

    private static void readSite(BitReader reader, ReplicatedState state) {
        SiteRecord site = state.sites.register(reader.readString());
        site.generation = reader.readInt("generation");
        state.sites.setLogId(site, reader.readLong());
        if (state.featureLevel == 1) {
            readStreamPosition(
                    reader, state.rankings.get(RankingCatalog.BUILT_IN_ID).getSite(site.id));
        } else {
            site.certifiedIncarnationId = reader.readLong();
            site.certifiedWatermark = reader.readUnsigned();
            site.wireVersion = reader.readInt("wireVersion");
            site.forked = reader.readBoolean();
            site.status = ReportCodec.readStatus(reader, state.featureLevel);
        }
        site.state = reader.readEnum(SiteState.class);
        site.reachable = reader.readBoolean();
        site.awaited = reader.readBoolean();
        site.isAbsentSinceRebuild = state.featureLevel > 3 && reader.readBoolean();
        site.retainedCountsIds = state.featureLevel > 3 ? RankingCatalog.readCountsIds(reader) : Set.of();
    }

    private static void writeRetirement(BitWriter writer, RankedSite site) {
        writer.writeBoolean(site.retiredAtMs != RankedSite.NOT_RETIRED);
        if (site.retiredAtMs != RankedSite.NOT_RETIRED) {
            writer.writeLong(site.retiredAtMs);
        }
    }

    private static void writeStreamPosition(BitWriter writer, RankedSite site) {
        MessageCodec.writeStreamId(writer, site.streamId);
        writer.writeUnsigned(site.sequence);
        writer.writeLong(site.sealedAtMs);
    }

    private static void readStreamPosition(BitReader reader, RankedSite site) {
        site.streamId = MessageCodec.readStreamId(reader);
        site.sequence = reader.readUnsigned();
        site.sealedAtMs = reader.readLong();
    }
}
