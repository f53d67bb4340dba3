package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
        Consumer<BitWriter> answers = ranking.captureAnswers();
        List<Certificate> certificates =
                ranking.sites.values().stream().map(site -> site.certificate).toList();
        certificates.forEach(Certificate::retainEntries);
        Consumer<Supplier<BitWriter>> dormantKeys = ranking.dormantKeys.captureSnapshot();
        return () -> {
            answers.accept(writer);
            ChunkWriter chunks = new ChunkWriter(writer);
            dormantKeys.accept(chunks::getWriter);
            writeCertificates(chunks, certificates);
            return chunks.finish();
        };
    }

    /** Reads into {@code ranking}, which has its sites already. */
    static void readRanking(BitReader reader, RankingState ranking, RowPool pool) {
        ranking.readAnswers(reader);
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
