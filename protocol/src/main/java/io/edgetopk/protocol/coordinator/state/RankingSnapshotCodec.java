package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.Answer.RankedKey;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.coordinator.state.Publication.Position;
import io.edgetopk.protocol.coordinator.state.Publication.Proof;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The answers and certificates of one ranking in a snapshot. Each tracked key is stored once, in a table. */
final class RankingSnapshotCodec {
    /**
     * The JVM reaches no safepoint while it copies or hashes one array. With hundreds of megabytes of keys in one, all
     * threads would stop for longer than the election timeout (journal/late-reports.md).
     */
    private static final int CHUNK_BYTES = 500_000;

    private RankingSnapshotCodec() {}

    /**
     * Appends the mutable state to {@code writer} now. The certificates are most of the work, so they are only retained. One
     * call of the result adds them, on any thread, and returns all of the writer's content in consecutive chunks.
     */
    static Supplier<List<byte[]>> startEncoding(BitWriter writer, RankingState ranking) {
        writePublication(writer, ranking.publication);
        writePublication(writer, ranking.reachablePublication);
        writePublication(writer, ranking.prefixPublication);
        ranking.currentView.writeSnapshot(writer);
        List<Certificate> certificates =
                ranking.sites.values().stream().map(site -> site.certificate).toList();
        certificates.forEach(Certificate::retainEntries);
        Consumer<Supplier<BitWriter>> dormantKeys = ranking.dormantKeys.captureSnapshot();
        return () -> {
            ChunkWriter chunks = new ChunkWriter(writer);
            dormantKeys.accept(chunks::getWriter);
            writeCertificates(chunks, certificates);
            return chunks.finish();
        };
    }

    /** Reads into {@code ranking}, which has its sites already. */
    static void readRanking(BitReader reader, RankingState ranking, RowPool pool) {
        readPublication(reader, ranking.publication);
        readPublication(reader, ranking.reachablePublication);
        readPublication(reader, ranking.prefixPublication);
        ranking.currentView.readSnapshot(reader);
        ranking.dormantKeys = DormantKeys.readSnapshot(reader);
        Iterator<Certificate> certificates =
                readCertificates(reader, ranking.sites.size(), pool).iterator();
        ranking.sites.values().forEach(site -> site.certificate = certificates.next());
    }

    /** Appends {@code certificates} to {@code writer}, releases their entries, and returns all of its content in consecutive chunks. */
    static List<byte[]> encodeCertificates(BitWriter writer, List<Certificate> certificates) {
        ChunkWriter chunks = new ChunkWriter(writer);
        writeCertificates(chunks, certificates);
        return chunks.finish();
    }

    static List<Certificate> readCertificates(BitReader reader, int certificateCount, RowPool pool) {
        List<Key> keys = reader.readList(reader::readKey);
        List<Certificate> certificates = new ArrayList<>();
        while (certificates.size() < certificateCount) {
            certificates.add(CertificateCodec.readCertificate(
                    reader, () -> keys.get(reader.readInt("key index", 0, keys.size() - 1)), pool));
        }
        return certificates;
    }

    private static void writeCertificates(ChunkWriter chunks, List<Certificate> certificates) {
        Object2IntMap<Key> keyIndexes = new Object2IntLinkedOpenHashMap<>();
        for (Certificate certificate : certificates) {
            certificate.getKeys().forEach(key -> keyIndexes.putIfAbsent(key, keyIndexes.size()));
        }
        chunks.getWriter().writeUnsigned(keyIndexes.size());
        keyIndexes.keySet().forEach(key -> chunks.getWriter().writeKey(key));
        for (Certificate certificate : certificates) {
            BitWriter writer = chunks.getWriter();
            CertificateCodec.writeCertificate(writer, certificate, key -> writer.writeUnsigned(keyIndexes.getInt(key)));
            certificate.releaseEntries();
        }
    }

    /** The answer always shows the proof's ranking, so the ranking is stored once. */
    private static void writePublication(BitWriter writer, Publication publication) {
        Proof proof = publication.getProof();
        Answer answer = publication.getAnswer();
        writer.writeBoolean(proof != null && answer != null);
        if (proof == null || answer == null) {
            return;
        }
        writer.writeUnsigned(proof.k());
        writer.writeLong(proof.provedAtEpochMs());
        writer.writeList(proof.ranking(), ranked -> {
            writer.writeKey(ranked.key());
            writer.writeLong(ranked.countMin());
            writer.writeLong(ranked.countMax());
        });
        writer.writeBytes(proof.total() == null ? new byte[0] : proof.total().toByteArray());
        writer.writeList(new TreeMap<>(proof.positions()).entrySet(), entry -> {
            writer.writeString(entry.getKey());
            writer.writeUnsigned(entry.getValue().generation());
            writer.writeUnsigned(entry.getValue().watermark());
            writer.writeLong(entry.getValue().sealedAtMs());
            writer.writeUnsigned(entry.getValue().first());
            writer.writeLong(entry.getValue().windowStartMs());
            writer.writeString(Objects.requireNonNullElse(entry.getValue().mergedInto(), ""));
        });
        writer.writeLong(answer.version());
        writer.writeEnum(answer.status());
        writer.writeList(answer.blockedBy(), writer::writeString);
        writer.writeBoolean(answer.blockedReason() != null);
        if (answer.blockedReason() != null) {
            writer.writeEnum(answer.blockedReason());
        }
        writer.writeList(answer.sites(), site -> {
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
        });
        writer.writeList(answer.excludedSites(), writer::writeString);
        writer.writeLong(publication.getNextExpiryMs());
    }

    private static void readPublication(BitReader reader, Publication publication) {
        if (!reader.readBoolean()) {
            return;
        }
        Proof proof = new Proof(
                reader.readInt("k"),
                reader.readLong(),
                reader.readList(() -> new RankedKey(reader.readKey(), reader.readLong(), reader.readLong())),
                new TreeMap<>(),
                readTotal(reader));
        for (int remaining = reader.readInt("site count"); remaining > 0; remaining--) {
            proof.positions()
                    .put(
                            reader.readString(),
                            new Position(
                                    reader.readInt("generation"),
                                    reader.readUnsigned(),
                                    reader.readLong(),
                                    reader.readUnsigned(),
                                    reader.readLong(),
                                    readSiteId(reader)));
        }
        Answer answer = new Answer(
                reader.readLong(),
                proof.k(),
                reader.readEnum(Answer.Status.class),
                proof.provedAtEpochMs(),
                reader.readList(reader::readString),
                reader.readBoolean() ? reader.readEnum(BlockedReason.class) : null,
                proof.ranking(),
                reader.readList(() -> new Answer.Site(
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
                        reader.readSigned(0))),
                reader.readList(reader::readString),
                proof.total(),
                null);
        publication.restore(proof, answer, reader.readLong());
    }

    private static @Nullable BigInteger readTotal(BitReader reader) {
        byte[] bytes = reader.readBytes();
        return bytes.length == 0 ? null : new BigInteger(bytes);
    }

    private static @Nullable String readSiteId(BitReader reader) {
        String siteId = reader.readString();
        return siteId.isEmpty() ? null : siteId;
    }

    /** Splits a bit stream into chunks, at byte boundaries. */
    private static final class ChunkWriter {
        private final List<byte[]> chunks = new ArrayList<>();
        private BitWriter writer;

        ChunkWriter(BitWriter writer) {
            this.writer = writer;
        }

        /** Returns the writer for the next value. Earlier results must no longer be used. */
        BitWriter getWriter() {
            if (writer.getByteCount() > CHUNK_BYTES && writer.getPaddingWidth() == 0) {
                chunks.add(writer.toByteArray());
                writer = new BitWriter();
            }
            return writer;
        }

        List<byte[]> finish() {
            chunks.add(writer.toByteArray());
            return chunks;
        }
    }
}
