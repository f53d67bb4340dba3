package io.edgetopk.protocol.site;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.site.JournalStore.Mode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One ranking's certificates in a {@link JournalStore}, so that a restarted site continues from the committed one and
 * sends no key again. The first record is a checkpoint: a whole certificate with its offsets. Each later one is a report, or a
 * checkpoint with only the offsets that have changed since the previous one. A deletion may run during a write.
 *
 * <p>Nothing here can make an answer wrong: the leader compares the digest, and the next report checks every statement.
 */
final class CertificateJournal {
    /** Bounds the time of a restart to about a second. */
    private static final int MAX_REPORT_COUNT = 1000;

    /** A report waits for its checkpoint, so all offsets are written again only when the journal has this much for each. */
    private static final int MAX_BYTES_PER_OFFSET = 192;

    private record Checkpoint(long sequence, Certificate certificate) {
        SiteCertificate withOffsets(Map<Key, Long> offsets) {
            return new SiteCertificate(certificate, DormantOffsets.EMPTY.update(List.of(), listOffsets(offsets)));
        }
    }

    private final JournalStore store;
    private final int rankingId;

    /** The certificate that the records lead to, or null if a write has failed. */
    private @Nullable SiteCertificate latest = SiteCertificate.EMPTY;

    private int reportCount = MAX_REPORT_COUNT;
    private long byteCount;

    /** The offsets that have changed since the last checkpoint, with {@link DormantOffsets#NONE} for a reactivated key. */
    private final Map<Key, Long> changedOffsets = new LinkedHashMap<>();

    private boolean isDeleted;

    CertificateJournal(JournalStore store, int rankingId) {
        this.store = store;
        this.rankingId = rankingId;
    }

    /**
     * Gives {@code stream} the certificates of {@code records}, from the last checkpoint to the first report that this build cannot
     * read. It holds one record at a time.
     */
    static void restore(List<byte[]> records, CertificateStream stream) {
        try {
            Map<Key, Long> offsets = new HashMap<>();
            Checkpoint checkpoint = null;
            int firstReportIndex = 0;
            for (int index = 0; index < records.size(); index++) {
                var reader = new BitReader(records.get(index));
                if (checkpoint == null || reader.readBoolean()) {
                    checkpoint = readCheckpoint(reader, offsets);
                    firstReportIndex = index + 1;
                }
            }
            if (checkpoint != null) {
                stream.restore(checkpoint.sequence(), checkpoint.withOffsets(offsets));
                for (byte[] record : records.subList(firstReportIndex, records.size())) {
                    var reader = new BitReader(record);
                    reader.readBoolean();
                    ReportStep step = ReportStep.read(reader);
                    stream.append(step.applyTo(stream.getLatest()), step);
                }
            }
        } catch (MalformedDataException expected) {
            // The leader's certificate is then missing, and the site starts a new stream.
        }
    }

    /** Records a report before it is sent. It extends {@code base}, which is certificate {@code baseSequence}. */
    @SuppressWarnings("ReferenceEquality") // After a rewind the base is an earlier instance.
    synchronized void addReport(
            long baseSequence, SiteCertificate base, List<Payload> plans, CertificateBuilder.Result result) {
        if (isDeleted) {
            return;
        }
        BitWriter report = new BitWriter();
        report.writeBoolean(/* value= */ false);
        new ReportStep(plans, result.payload()).write(report);
        // Entries are sent again in seconds, but offsets can take minutes, so they must survive a loss of power.
        Mode mode = base.offsets().getKeyCount() > 0 ? Mode.APPEND_AND_SYNC : Mode.APPEND;
        List<byte[]> records = new ArrayList<>();
        if (++reportCount > MAX_REPORT_COUNT || (latest != null && latest != base)) {
            boolean isWhole = latest != base
                    || byteCount >= (long) MAX_BYTES_PER_OFFSET * base.offsets().getKeyCount();
            mode = isWhole ? Mode.REPLACE : mode;
            byteCount = isWhole ? 0 : byteCount;
            records.add(encodeCheckpoint(baseSequence, base, isWhole));
            changedOffsets.clear();
            reportCount = 0;
        } else if (latest == null) {
            return;
        }
        records.add(report.toByteArray());
        byteCount += records.stream().mapToLong(record -> record.length).sum();
        latest = store.writeRecords(rankingId, records, mode) ? result.certificate() : null;
        DiffCodec.Step step = result.step();
        step.diff().getReactivatedKeys(step.draft()).forEach(old -> changedOffsets.put(old.key(), DormantOffsets.NONE));
        step.diff().getDeactivatedKeys(step.draft()).forEach(added -> changedOffsets.put(added.key(), added.count()));
    }

    synchronized void delete() {
        isDeleted = true;
        store.writeRecords(rankingId, List.of(), Mode.REPLACE);
    }

    private byte[] encodeCheckpoint(long sequence, SiteCertificate certificate, boolean isWhole) {
        BitWriter writer = new BitWriter();
        if (!isWhole) {
            writer.writeBoolean(/* value= */ true);
        }
        writer.writeUnsigned(FormatVersion.LATEST);
        writer.writeUnsigned(sequence);
        CertificateCodec.writeCertificate(writer, certificate.certificate(), writer::writeKey);
        writer.writeList(isWhole ? certificate.offsets().toList() : listOffsets(changedOffsets), offset -> {
            writer.writeKey(offset.key());
            writer.writeUnsigned(offset.count() - DormantOffsets.NONE);
        });
        return writer.toByteArray();
    }

    /** Applies the checkpoint's changes to {@code offsets}. */
    private static Checkpoint readCheckpoint(BitReader reader, Map<Key, Long> offsets) {
        reader.readFormatVersion("journal format version");
        var checkpoint =
                new Checkpoint(reader.readUnsigned(), CertificateCodec.readCertificate(reader, reader::readKey));
        for (KeyCount offset :
                reader.readList(() -> new KeyCount(reader.readKey(), reader.readUnsigned() + DormantOffsets.NONE))) {
            offsets.compute(offset.key(), (key, old) -> offset.count() == DormantOffsets.NONE ? null : offset.count());
        }
        return checkpoint;
    }

    private static List<KeyCount> listOffsets(Map<Key, Long> offsets) {
        return offsets.entrySet().stream()
                .map(offset -> new KeyCount(offset.getKey(), offset.getValue()))
                .toList();
    }
}
