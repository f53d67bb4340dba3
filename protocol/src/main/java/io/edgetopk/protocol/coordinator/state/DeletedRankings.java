package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.IndexedCertificate;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.message.MessageCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The certificates of the rankings that have just been deleted. A frame codes its rankings together, so those that are in
 * flight cannot be decoded without them. Nothing is published from here.
 */
public final class DeletedRankings {
    /** Longer than TCP's timeout, and shorter than the delay of the snapshot that erases a deleted ranking from the disks. */
    private static final long RETENTION_MS = 5000;

    private record Deleted(long expiresAtMs, SortedMap<String, StreamEnd> ends) {}

    /** By ranking id. */
    private final SortedMap<Integer, Deleted> rankings = new TreeMap<>();

    void add(RankingState ranking, long monotonicMs) {
        SortedMap<String, StreamEnd> ends = new TreeMap<>();
        ranking.sites.forEach((siteId, site) -> ends.put(siteId, site.getStreamEnd()));
        rankings.put(ranking.id, new Deleted(monotonicMs + RETENTION_MS, ends));
    }

    public boolean contains(int rankingId) {
        return rankings.containsKey(rankingId);
    }

    /** Returns the ranking's streams by site id. */
    SortedMap<String, StreamEnd> getStreamEnds(int rankingId) {
        return Objects.requireNonNull(rankings.get(rankingId)).ends();
    }

    /** Each stream holds one reference to the entries of its certificate, as its site did before the deletion. */
    void putStreamEnd(int rankingId, String siteId, StreamEnd end) {
        end.certificate().retainEntries();
        StreamEnd replaced = getStreamEnds(rankingId).put(siteId, end);
        if (replaced != null) {
            replaced.certificate().releaseEntries();
        }
    }

    long getNextExpiryMs() {
        return rankings.values().stream().mapToLong(Deleted::expiresAtMs).min().orElse(Long.MAX_VALUE);
    }

    void removeExpired(long monotonicMs) {
        rankings.values().removeIf(deleted -> deleted.expiresAtMs() <= monotonicMs);
    }

    /** See {@link RankingSnapshotCodec#startEncoding}. */
    SnapshotCodec.Section startEncoding(Locators locators) {
        BitWriter writer = new BitWriter();
        List<Certificate> certificates = new ArrayList<>();
        writer.writeList(rankings.entrySet(), entry -> {
            writer.writeUnsigned(entry.getKey());
            writer.writeLong(entry.getValue().expiresAtMs());
            writer.writeList(entry.getValue().ends().entrySet(), site -> {
                writer.writeString(site.getKey());
                MessageCodec.writeStreamId(writer, site.getValue().streamId());
                writer.writeUnsigned(site.getValue().sequence());
                certificates.add(site.getValue().certificate());
            });
        });
        certificates.forEach(Certificate::retainEntries);
        return sink -> RankingSnapshotCodec.encodeCertificates(
                writer, IndexedCertificate.indexAll(certificates, locators), sink);
    }

    void readSnapshot(BitReader reader) {
        int certificateCount = 0;
        for (int remaining = reader.readInt("ranking count"); remaining > 0; remaining--) {
            int rankingId = reader.readInt("ranking id");
            Deleted deleted = new Deleted(reader.readLong(), new TreeMap<>());
            for (int siteCount = reader.readInt("site count"); siteCount > 0; siteCount--) {
                deleted.ends()
                        .put(
                                reader.readString(),
                                new StreamEnd(
                                        MessageCodec.readStreamId(reader), reader.readUnsigned(), Certificate.EMPTY));
            }
            rankings.put(rankingId, deleted);
            certificateCount += deleted.ends().size();
        }
        Iterator<Certificate> certificates = RankingSnapshotCodec.readCertificates(
                        reader, certificateCount, RowPool.NONE)
                .iterator();
        rankings.values()
                .forEach(deleted -> deleted.ends()
                        .replaceAll(
                                (siteId, end) -> new StreamEnd(end.streamId(), end.sequence(), certificates.next())));
    }
}
