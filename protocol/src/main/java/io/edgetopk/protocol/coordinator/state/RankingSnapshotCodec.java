package io.edgetopk.protocol.coordinator.state;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.IndexedCertificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.IntColumnCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The answers and certificates of one ranking in a snapshot. Each tracked key is stored once, in a table. */
final class RankingSnapshotCodec {
    private RankingSnapshotCodec() {}

    /**
     * Appends the mutable state to {@code writer} now. The certificates are most of the work, so they are only retained. The
     * result adds them while it is consumed, and has all of the writer's content.
     */
    static SnapshotCodec.Section startEncoding(BitWriter writer, RankingState ranking) {
        Consumer<BitWriter> answers = ranking.captureAnswers();
        List<IndexedCertificate> certificates = ranking.sites.keySet().stream()
                .map(ranking.getVerifier()::getCertificate)
                .toList();
        certificates.forEach(indexed -> indexed.certificate().retainEntries());
        Consumer<Supplier<BitWriter>> dormantKeys = ranking.dormantKeys.captureSnapshot();
        return sink -> {
            writer.setChunkSink(sink);
            answers.accept(writer);
            dormantKeys.accept(() -> {
                writer.passChunkIfFull();
                return writer;
            });
            encodeCertificates(writer, certificates, sink);
        };
    }

    /** Reads into {@code ranking}, which has its sites already. */
    static void readRanking(BitReader reader, RankingState ranking, RowPool pool) {
        ranking.readAnswers(reader);
        ranking.restoreDormantKeys(DormantKeys.readSnapshot(reader));
        Iterator<Certificate> certificates =
                readCertificates(reader, ranking.sites.size(), pool).iterator();
        for (RankedSite site : ranking.sites.values()) {
            ranking.setCertificate(site, certificates.next());
            site.certificate.releaseEntries();
        }
    }

    /** Appends {@code certificates} to {@code writer}, releases their entries, and passes all of its content to {@code sink}. */
    static void encodeCertificates(BitWriter writer, List<IndexedCertificate> certificates, Consumer<byte[]> sink) {
        writer.setChunkSink(sink);
        writeCertificates(writer, certificates);
        sink.accept(writer.toByteArray());
    }

    static List<Certificate> readCertificates(BitReader reader, int certificateCount, RowPool pool) {
        List<Key> keys = reader.readList(reader::readKey);
        List<Certificate> certificates = new ArrayList<>();
        while (certificates.size() < certificateCount) {
            int[] numbers = new int[reader.readInt("entry count", 0, 2 * Limits.MAX_CAPACITY)];
            IntColumnCodec.readColumn(reader, numbers);
            Key[] entryKeys = new Key[numbers.length];
            Arrays.setAll(
                    entryKeys, index -> keys.get((int) checkRange("key number", numbers[index], 1, keys.size()) - 1));
            certificates.add(CertificateCodec.readWithoutKeys(reader, entryKeys, pool));
        }
        return certificates;
    }

    /** Numbers the keys by their first use, because their ids differ between replicas. */
    private static void writeCertificates(BitWriter writer, List<IndexedCertificate> certificates) {
        List<Key> keys = new ArrayList<>();
        // By id: the key's number, which starts at 1, or 0.
        IntArrayList numbers = new IntArrayList();
        for (IndexedCertificate indexed : certificates) {
            int[] keyIds = indexed.keyIds();
            for (int index = 0; index < keyIds.length; index++) {
                while (numbers.size() <= keyIds[index]) {
                    numbers.add(0);
                }
                if (numbers.getInt(keyIds[index]) == 0) {
                    keys.add(indexed.certificate().getKeys().get(index));
                    numbers.set(keyIds[index], keys.size());
                }
            }
        }
        writer.writeList(keys, writer::writeKey);
        for (IndexedCertificate indexed : certificates) {
            writer.passChunkIfFull();
            int[] entryNumbers = new int[indexed.keyIds().length];
            Arrays.setAll(entryNumbers, index -> numbers.getInt(indexed.keyIds()[index]));
            writer.writeUnsigned(entryNumbers.length);
            IntColumnCodec.writeColumn(writer, entryNumbers);
            CertificateCodec.writeWithoutKeys(writer, indexed.certificate());
            indexed.certificate().releaseEntries();
        }
    }
}
