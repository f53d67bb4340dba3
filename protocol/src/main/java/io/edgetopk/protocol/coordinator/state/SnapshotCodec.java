package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.period.PeriodLedger;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.message.ReportCodec;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The format of a snapshot of {@link ReplicatedState}. */
public final class SnapshotCodec {
    /** A part of a snapshot whose content is fixed. It is encoded once, on any thread. */
    interface Section {
        /** Passes consecutive chunks to {@code sink}. */
        void encode(Consumer<byte[]> sink);
    }

    private SnapshotCodec() {}

    /** Encodes the mutable state now. The result has consecutive chunks, and encodes the certificates while it is consumed. */
    public static Stream<byte[]> startEncoding(ReplicatedState state) {
        BitWriter header = new BitWriter();
        header.writeUnsigned(FormatVersion.LATEST);
        header.writeLong(state.getClusterId());
        header.writeUnsigned(state.rankings.getLocators().getBitCount());
        header.writeUnsigned(state.term);
        header.writeLong(state.monotonicMs);
        header.writeUnsigned(state.batchNumber);
        state.clock.write(header);
        state.revisions.write(header);
        state.tokens.write(header);
        state.rollbackCheck.write(header);
        state.periods.write(header);
        state.queries.write(header);
        header.writeUnsigned(state.sites.versionEra);
        header.writeBoolean(state.sites.hasChanges);
        header.writeUnsigned(state.rankings.maxDeletedVersion);
        state.rankings.catalog.write(header);
        CommandCodec.writeSettings(header, state.rankings.options);
        header.writeList(state.sites.getAll(), site -> writeSite(header, site));
        List<Section> sections = new ArrayList<>();
        sections.add(sink -> sink.accept(header.toByteArray()));
        for (RankingState ranking : state.rankings.getAll()) {
            BitWriter writer = new BitWriter();
            writer.writeBoolean(ranking.needsVerification);
            writer.writeUnsigned(ranking.entryShare);
            if (!ranking.isGlobal()) {
                state.sites.getAll().forEach(site -> writer.writeBoolean(ranking.sites.containsKey(site.id)));
            }
            ranking.sites.values().forEach(site -> writeStreamPosition(writer, site));
            ranking.sites.values().forEach(site -> writeRetirement(writer, site));
            ranking.lateAdoptions.write(writer);
            sections.add(RankingSnapshotCodec.startEncoding(writer, ranking));
        }
        sections.add(state.rankings.deleted.startEncoding(state.rankings.getLocators()));
        return sections.stream().mapMulti(Section::encode);
    }

    public static ReplicatedState decode(byte[] bytes) {
        return decode(new BitReader(ByteSource.of(bytes)));
    }

    public static ReplicatedState decode(BitReader reader) {
        ReplicatedState state = new ReplicatedState();
        reader.readFormatVersion("snapshot format version");
        state.setClusterId(reader.readLong(), reader.readInt("locatorBits", 1, Locators.MAX_BIT_COUNT));
        state.term = reader.readUnsigned();
        state.monotonicMs = reader.readLong();
        state.batchNumber = reader.readUnsigned();
        state.clock.read(reader);
        state.revisions.read(reader);
        state.tokens.read(reader);
        state.rollbackCheck.read(reader);
        state.periods = PeriodLedger.read(reader);
        state.queries.read(reader);
        state.sites.versionEra = reader.readInt("versionEra");
        state.sites.hasChanges = reader.readBoolean();
        state.rankings.maxDeletedVersion = reader.readUnsigned();
        state.rankings.setCatalog(RankingCatalog.read(reader), List.of());
        state.rankings.options = CommandCodec.readSettings(reader);
        for (int remaining = reader.readInt("site count"); remaining > 0; remaining--) {
            state.sites.add(readSite(reader));
        }
        for (RankingCatalog.Entry entry : state.rankings.catalog.entries()) {
            RankingState ranking = state.rankings.get(entry.id());
            readRanking(reader, ranking, state.sites.getAll(), state.rowPool);
            ranking.finishRestore(state.rankings.getSettings(entry));
        }
        reader.skipToByteBoundary();
        state.rankings.deleted.readSnapshot(reader);
        reader.checkEnd();
        return state;
    }

    private static void readRanking(
            BitReader reader, RankingState ranking, Collection<SiteRecord> sites, RowPool pool) {
        reader.skipToByteBoundary();
        ranking.needsVerification = reader.readBoolean();
        ranking.entryShare = reader.readInt("entryShare");
        for (SiteRecord site : sites) {
            if (ranking.isGlobal() || reader.readBoolean()) {
                ranking.addSite(site);
            }
        }
        ranking.sites.values().forEach(site -> readStreamPosition(reader, site));
        ranking.sites
                .values()
                .forEach(site -> site.retiredAtMs = reader.readBoolean() ? reader.readLong() : RankedSite.NOT_RETIRED);
        ranking.lateAdoptions.read(reader);
        RankingSnapshotCodec.readRanking(reader, ranking, pool);
    }

    private static void writeSite(BitWriter writer, SiteRecord site) {
        writer.writeString(site.id);
        writer.writeEnum(site.lifecycle);
        writer.writeUnsigned(site.generation);
        writer.writeLong(site.logId);
        writer.writeNullable(site.merge, merge -> merge.write(writer));
        writer.writeLong(site.endedAtMs);
        writer.writeLong(site.lostBeforeMs);
        writer.writeLong(site.upgradedAtMs);
        writer.writeBoolean(site.hasJoined);
        writer.writeLong(site.certifiedIncarnationId);
        writer.writeUnsigned(site.certifiedWatermark);
        writer.writeBoolean(site.reachable);
        writer.writeBoolean(site.forked);
        ReportCodec.writeStatus(writer, site.status);
        RankingCatalog.writeCountsIds(writer, site.retainedCountsIds);
        writer.writeBoolean(site.isFromBackup);
        writer.writeNullable(site.mergeSource, source -> source.write(writer));
        site.formerLabels.write(writer);
    }

    private static SiteRecord readSite(BitReader reader) {
        var site = new SiteRecord(reader.readString());
        site.lifecycle = reader.readEnum(SiteLifecycle.class);
        site.generation = reader.readInt("generation");
        site.logId = reader.readLong();
        site.merge = reader.readBoolean() ? RegisteredMerge.read(reader) : null;
        site.endedAtMs = reader.readLong();
        site.lostBeforeMs = reader.readLong();
        site.upgradedAtMs = reader.readLong();
        site.hasJoined = reader.readBoolean();
        site.certifiedIncarnationId = reader.readLong();
        site.certifiedWatermark = reader.readUnsigned();
        site.reachable = reader.readBoolean();
        site.forked = reader.readBoolean();
        site.status = ReportCodec.readStatus(reader);
        site.retainedCountsIds = RankingCatalog.readCountsIds(reader);
        if (reader.getFormatVersion() >= 6) {
            site.isFromBackup = reader.readBoolean();
            site.mergeSource = reader.readBoolean() ? MergeSource.read(reader) : null;
            site.formerLabels.read(reader);
        }
        return site;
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
        writer.writeBoolean(site.isSilent);
    }

    private static void readStreamPosition(BitReader reader, RankedSite site) {
        site.streamId = MessageCodec.readStreamId(reader);
        site.sequence = reader.readUnsigned();
        site.sealedAtMs = reader.readLong();
        site.isSilent = reader.getFormatVersion() >= 6 && reader.readBoolean();
    }
}
