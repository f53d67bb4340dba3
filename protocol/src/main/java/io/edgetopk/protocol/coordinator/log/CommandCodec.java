package io.edgetopk.protocol.coordinator.log;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.protocol.coordinator.Precondition;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
import io.edgetopk.protocol.coordinator.log.Command.DeleteRanking;
import io.edgetopk.protocol.coordinator.log.Command.Initialize;
import io.edgetopk.protocol.coordinator.log.Command.MarkForked;
import io.edgetopk.protocol.coordinator.log.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.log.Command.PutRanking;
import io.edgetopk.protocol.coordinator.log.Command.RegisterMerge;
import io.edgetopk.protocol.coordinator.log.Command.Reset;
import io.edgetopk.protocol.coordinator.log.Command.Retire;
import io.edgetopk.protocol.coordinator.log.Command.SetReachable;
import io.edgetopk.protocol.coordinator.log.Command.SetStatus;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.Command.UpdatePeriods;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.message.ReportCodec;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;

/** The format of replicated log entries. Declaration order is part of it, in both enums. */
public final class CommandCodec {

    private enum CommandType {
        BARRIER,
        BATCH,
        INITIALIZE,
        RETIRE,
        RESET,
        PUT_RANKING,
        DELETE_RANKING,
        UPDATE_PERIODS,
        CONDITIONAL,
        UPDATE_QUERIES,
        REVOKE,
        CREATE_TOKEN,
        REVOKE_TOKEN
    }

    private enum UpdateType {
        CERTIFY,
        OPEN,
        MARK_LOG_LOST,
        SET_REACHABLE,
        MARK_FORKED,
        SET_STATUS,
        CONFIRM_PROCESS,
        REGISTER_MERGE,
        MARK_SILENT
    }

    private CommandCodec() {}

    public static byte[] encode(Command command) {
        BitWriter writer = new BitWriter();
        writer.writeUnsigned(FormatVersion.LATEST);
        if (command instanceof Batch batch) {
            writer.writeEnum(CommandType.BATCH);
            writer.writeUnsigned(batch.term());
            writer.writeUnsigned(batch.number());
            writeSettings(writer, batch.settings());
            writer.writeList(batch.scheduledRankingIds(), writer::writeUnsigned);
            CertifyCodec certifyCodec = new CertifyCodec();
            writer.writeList(batch.updates(), update -> writeUpdate(writer, update, certifyCodec));
        } else if (command instanceof Initialize initialize) {
            writer.writeEnum(CommandType.INITIALIZE);
            writer.writeLong(initialize.clusterId());
            writer.writeUnsigned(initialize.locatorBits());
            writer.writeList(initialize.roster(), writer::writeString);
        } else if (command instanceof Retire retire) {
            writer.writeEnum(CommandType.RETIRE);
            writer.writeString(retire.siteId());
        } else if (command instanceof Reset reset) {
            writer.writeEnum(CommandType.RESET);
            writer.writeString(reset.siteId());
            writer.writeBoolean(reset.discardsReports());
        } else if (command instanceof Command.Revoke revoke) {
            writer.writeEnum(CommandType.REVOKE);
            writer.writeString(revoke.siteId());
            writer.writeUnsigned(revoke.issuedBeforeMs());
            writer.writeBoolean(revoke.discardsReports());
        } else if (command instanceof Command.CreateToken create) {
            writer.writeEnum(CommandType.CREATE_TOKEN);
            create.token().write(writer);
        } else if (command instanceof Command.RevokeToken revoke) {
            writer.writeEnum(CommandType.REVOKE_TOKEN);
            writer.writeString(revoke.name());
        } else if (command instanceof PutRanking put) {
            writer.writeEnum(CommandType.PUT_RANKING);
            writer.writeString(put.name());
            put.definition().write(writer);
            put.omitted().write(writer);
        } else if (command instanceof DeleteRanking delete) {
            writer.writeEnum(CommandType.DELETE_RANKING);
            writer.writeString(delete.name());
        } else if (command instanceof Command.Conditional conditional) {
            writer.writeEnum(CommandType.CONDITIONAL);
            conditional.precondition().write(writer);
            writer.writeBytes(encode(conditional.command()));
        } else if (command instanceof UpdatePeriods change) {
            writer.writeEnum(CommandType.UPDATE_PERIODS);
            change.update().write(writer);
        } else if (command instanceof Command.UpdateQueries change) {
            writer.writeEnum(CommandType.UPDATE_QUERIES);
            change.command().write(writer);
        } else if (command instanceof Barrier barrier) {
            writer.writeEnum(CommandType.BARRIER);
            writer.writeEnum(barrier.cause());
        }
        return writer.toByteArray();
    }

    public static Command decode(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        reader.readFormatVersion("log entry format version");
        CertifyCodec certifyCodec = new CertifyCodec();
        return switch (reader.readEnum(CommandType.class)) {
            case BARRIER -> new Barrier(reader.readEnum(Barrier.Cause.class));
            case BATCH ->
                new Batch(
                        reader.readUnsigned(),
                        reader.readUnsigned(),
                        readSettings(reader),
                        reader.readList(() -> reader.readInt("rankingId")),
                        reader.readList(() -> readUpdate(reader, certifyCodec)));
            case INITIALIZE ->
                new Initialize(
                        reader.readLong(),
                        reader.readInt("locatorBits", 1, Locators.MAX_BIT_COUNT),
                        reader.readList(reader::readString));
            case CONDITIONAL -> new Command.Conditional(Precondition.read(reader), decode(reader.readBytes()));
            case RETIRE -> new Retire(reader.readString());
            case RESET -> new Reset(reader.readString(), reader.readBoolean());
            case REVOKE -> new Command.Revoke(reader.readString(), reader.readUnsigned(), reader.readBoolean());
            case CREATE_TOKEN -> new Command.CreateToken(NamedToken.read(reader));
            case REVOKE_TOKEN -> new Command.RevokeToken(reader.readString());
            case PUT_RANKING ->
                new PutRanking(reader.readString(), RankingDefinition.read(reader), OmittedSettings.read(reader));
            case DELETE_RANKING -> new DeleteRanking(reader.readString());
            case UPDATE_QUERIES -> new Command.UpdateQueries(QueryCommand.read(reader));
            case UPDATE_PERIODS -> new UpdatePeriods(PeriodUpdate.read(reader));
        };
    }

    /** Returns about what {@code update} adds to the batch that {@code certifyCodec} measures. */
    public static int measureByteCount(Update update, CertifyCodec certifyCodec) {
        if (update instanceof Certify certify) {
            return certifyCodec.measureByteCount(certify);
        }
        BitWriter writer = new BitWriter();
        writeUpdate(writer, update, certifyCodec);
        return writer.getByteCount();
    }

    public static void writeSettings(BitWriter writer, CoordinatorSettings settings) {
        writer.writeUnsigned(settings.k());
        writer.writeBoolean(settings.exactCounts());
        writer.writeUnsigned(settings.maxTrackedEntries());
        writer.writeUnsigned(settings.memoryUnits());
    }

    public static CoordinatorSettings readSettings(BitReader reader) {
        return new CoordinatorSettings(
                reader.readInt("k"),
                reader.readBoolean(),
                reader.readInt("maxTrackedEntries"),
                reader.readInt("memoryUnits"));
    }

    private static void writeUpdate(BitWriter writer, Update update, CertifyCodec certifyCodec) {
        writer.writeString(update.siteId());
        if (update instanceof Certify certify) {
            writer.writeEnum(UpdateType.CERTIFY);
            certifyCodec.write(writer, certify);
        } else if (update instanceof Open open) {
            writer.writeEnum(UpdateType.OPEN);
            writer.writeLong(open.clusterId());
            writer.writeUnsigned(open.generation());
            writer.writeLong(open.logId());
            writer.writeUnsigned(open.versionEra());
            open.catalog().write(writer);
            Labels.writeLabels(writer, open.labels());
            RankingCatalog.writeCountsIds(writer, open.retainedCountsIds());
            writer.writeUnsigned(open.publishedVersion());
            writer.writeBoolean(open.isProcessConfirmed());
            writer.writeLong(open.issuedAtMs());
        } else if (update instanceof MarkLogLost lost) {
            writer.writeEnum(UpdateType.MARK_LOG_LOST);
            writer.writeUnsigned(lost.generation());
        } else if (update instanceof ConfirmProcess confirmed) {
            writer.writeEnum(UpdateType.CONFIRM_PROCESS);
            writer.writeUnsigned(confirmed.generation());
            writer.writeLong(confirmed.incarnationId());
            writer.writeUnsigned(confirmed.sequence());
        } else if (update instanceof SetReachable change) {
            writer.writeEnum(UpdateType.SET_REACHABLE);
            writer.writeBoolean(change.reachable());
        } else if (update instanceof Command.MarkSilent silent) {
            writer.writeEnum(UpdateType.MARK_SILENT);
            writer.writeUnsigned(silent.rankingId());
        } else if (update instanceof RegisterMerge merge) {
            writer.writeEnum(UpdateType.REGISTER_MERGE);
            merge.source().write(writer);
        } else if (update instanceof MarkForked forked) {
            writer.writeEnum(UpdateType.MARK_FORKED);
            writer.writeUnsigned(forked.generation());
        } else if (update instanceof SetStatus change) {
            writer.writeEnum(UpdateType.SET_STATUS);
            ReportCodec.writeStatus(writer, change.status());
        }
    }

    private static Update readUpdate(BitReader reader, CertifyCodec certifyCodec) {
        String siteId = reader.readString();
        return switch (reader.readEnum(UpdateType.class)) {
            case CERTIFY -> certifyCodec.read(reader, siteId);
            case OPEN ->
                new Open(
                        siteId,
                        reader.readLong(),
                        reader.readInt("generation"),
                        reader.readLong(),
                        reader.readInt("versionEra"),
                        RankingCatalog.read(reader),
                        Labels.readLabels(reader),
                        RankingCatalog.readCountsIds(reader),
                        reader.readUnsigned(),
                        reader.getFormatVersion() < 6 || reader.readBoolean(),
                        reader.getFormatVersion() < 6 ? Long.MAX_VALUE : reader.readLong());
            case MARK_LOG_LOST -> new MarkLogLost(siteId, reader.readInt("generation"));
            case CONFIRM_PROCESS ->
                new ConfirmProcess(siteId, reader.readInt("generation"), reader.readLong(), reader.readUnsigned());
            case SET_REACHABLE -> new SetReachable(siteId, reader.readBoolean());
            case MARK_SILENT -> new Command.MarkSilent(siteId, reader.readInt("rankingId"));
            case REGISTER_MERGE -> new RegisterMerge(siteId, MergeSource.read(reader));
            case MARK_FORKED -> new MarkForked(siteId, reader.readInt("generation"));
            case SET_STATUS -> new SetStatus(siteId, ReportCodec.readStatus(reader));
        };
    }
}
