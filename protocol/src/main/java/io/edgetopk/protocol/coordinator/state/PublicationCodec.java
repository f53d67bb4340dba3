package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.Answer.RankedKey;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.coordinator.state.Publication.Proof;
import io.edgetopk.protocol.coordinator.state.SitePositions.Position;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Publication} in a snapshot. The answer always shows the proof's ranking, so the ranking is stored once. */
final class PublicationCodec {
    private PublicationCodec() {}

    /** Returns what writes the present state of {@code publication}, later and on any thread. */
    static Consumer<BitWriter> captureSnapshot(Publication publication) {
        Proof proof = publication.getProof();
        Answer answer = publication.getAnswer();
        long nextExpiryMs = publication.getNextExpiryMs();
        return writer -> {
            writer.writeBoolean(proof != null && answer != null);
            if (proof != null && answer != null) {
                writeProof(writer, proof);
                writeAnswer(writer, answer);
                writer.writeLong(nextExpiryMs);
            }
        };
    }

    static void readSnapshot(BitReader reader, Publication publication) {
        if (reader.readBoolean()) {
            Proof proof = readProof(reader);
            publication.restore(proof, readAnswer(reader, proof), reader.readLong());
        }
    }

    private static void writeProof(BitWriter writer, Proof proof) {
        writer.writeUnsigned(proof.k());
        writer.writeLong(proof.provedAtEpochMs());
        writer.writeList(proof.ranking(), ranked -> {
            writer.writeKey(ranked.key());
            writer.writeLong(ranked.countMin());
            writer.writeLong(ranked.countMax());
        });
        writer.writeBytes(proof.total() == null ? new byte[0] : proof.total().toByteArray());
        writer.writeList(proof.positions().listProved(), position -> {
            writer.writeString(position.id());
            writer.writeUnsigned(position.generation());
            writer.writeUnsigned(position.watermark());
            writer.writeLong(position.sealedAtMs());
            writer.writeUnsigned(position.first());
            writer.writeLong(position.windowStartMs());
            writer.writeString(Objects.requireNonNullElse(position.receiverId(), ""));
        });
    }

    private static Proof readProof(BitReader reader) {
        int k = reader.readInt("k");
        long provedAtEpochMs = reader.readLong();
        List<RankedKey> ranking =
                reader.readList(() -> new RankedKey(reader.readKey(), reader.readLong(), reader.readLong()));
        byte[] total = reader.readBytes();
        List<Position> positions = reader.readList(() -> new Position(
                reader.readString(),
                reader.readInt("generation"),
                reader.readUnsigned(),
                reader.readLong(),
                reader.readUnsigned(),
                reader.readLong(),
                readSiteId(reader)));
        return new Proof(
                k,
                provedAtEpochMs,
                ranking,
                SitePositions.of(positions),
                total.length == 0 ? null : new BigInteger(total));
    }

    private static void writeAnswer(BitWriter writer, Answer answer) {
        writer.writeLong(answer.version());
        writer.writeEnum(answer.status());
        writer.writeList(answer.blockedBy(), writer::writeString);
        writer.writeNullable(answer.blockedReason(), writer::writeEnum);
        writer.writeList(answer.sites(), site -> writeSite(writer, site));
        writer.writeList(answer.excludedSites(), writer::writeString);
        if (!answer.excludedSites().isEmpty()) {
            writer.writeList(answer.sites().getExcludedSites(), site -> writeSite(writer, site));
        }
    }

    private static Answer readAnswer(BitReader reader, Proof proof) {
        long version = reader.readLong();
        Answer.Status status = reader.readEnum(Answer.Status.class);
        List<String> blockedBy = reader.readList(reader::readString);
        BlockedReason reason = reader.readBoolean() ? reader.readEnum(BlockedReason.class) : null;
        AnswerSites sites = AnswerSites.of(reader.readList(() -> readSite(reader)));
        List<String> excludedIds = reader.readList(reader::readString);
        if (!excludedIds.isEmpty()) {
            sites = sites.withExcludedSites(reader.readList(() -> readSite(reader)));
        }
        return new Answer(
                version,
                proof.k(),
                status,
                proof.provedAtEpochMs(),
                blockedBy,
                reason,
                proof.ranking(),
                sites,
                excludedIds,
                proof.total(),
                null);
    }

    private static void writeSite(BitWriter writer, Answer.Site site) {
        writer.writeString(site.id());
        writer.writeUnsigned(site.generation());
        writer.writeUnsigned(site.watermark());
        writer.writeBoolean(site.stale());
        writer.writeBoolean(site.reachable());
        writer.writeEnum(site.state());
        writer.writeLong(site.lagMs());
        writer.writeBoolean(site.forked());
        writer.writeSigned(site.clockOffsetMs(), 0);
        writer.writeUnsigned(site.first());
        writer.writeLong(site.windowStartMs());
        writer.writeString(Objects.requireNonNullElse(site.mergedInto(), ""));
        writer.writeUnsigned(site.laggingSenders());
        writer.writeUnsigned(site.gapFirst());
        writer.writeSigned(site.lostBeforeMs(), 0);
    }

    private static Answer.Site readSite(BitReader reader) {
        return new Answer.Site(
                reader.readString(),
                reader.readInt("generation"),
                reader.readUnsigned(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readEnum(SiteState.class),
                reader.readLong(),
                reader.readBoolean(),
                reader.readSigned(0),
                reader.readUnsigned(),
                reader.readLong(),
                readSiteId(reader),
                reader.readInt("laggingSenders"),
                reader.readUnsigned(),
                reader.readSigned(0));
    }

    private static @Nullable String readSiteId(BitReader reader) {
        String siteId = reader.readString();
        return siteId.isEmpty() ? null : siteId;
    }
}
