package io.edgetopk.protocol.site;

import io.edgetopk.protocol.SharedLimit;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.message.Message.ReportCopy;
import io.edgetopk.protocol.message.Message.StreamId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The certificates that a site has sent recently. Reports are not acknowledged, so a new session starts from whichever
 * of them the coordinator committed last.
 */
final class CertificateStream {
    /** Two ticks, each with a round. */
    private static final int COPY_COUNT = 4;

    private final CertificateHistory history = new CertificateHistory();
    private final CertificateMemory memory;
    private final SharedLimit.Account entries;

    /** Those of the last certificates in the history. */
    private final Deque<ReportCopy> copies = new ArrayDeque<>();

    private StreamId id;

    CertificateStream(long incarnationId, CertificateMemory memory) {
        this.memory = memory;
        memory.addHistory(history);
        entries = memory.entries.openAccount();
        id = new StreamId(incarnationId, 0);
    }

    StreamId getId() {
        return id;
    }

    SiteCertificate getLatest() {
        return history.getLatest();
    }

    long getSequence() {
        return history.getSequence();
    }

    /** Returns how many capacity units the site's heap leaves for the next certificate. */
    int getMaxUnits() {
        return (int) Math.max(0, Math.min(Integer.MAX_VALUE, entries.getAllowance() - getDormantUnits()));
    }

    /** Returns how many units one report may add. All rankings report at once, so each takes only a part of what is free. */
    int getMaxAddedUnits() {
        return (int) Math.max(Limits.MAX_KEY_UNITS, Math.min(Limits.MAX_CAPACITY, memory.entries.getEqualShare() / 2));
    }

    /** Continues the stream of an earlier process from its certificate {@code restoredSequence}. */
    void restore(long restoredSequence, SiteCertificate certificate) {
        id = new StreamId(id.incarnationId(), StreamId.RESTORED_NUMBER);
        history.restore(restoredSequence, certificate);
        recordUsage();
    }

    /** Returns the copies of all certificates after {@code baseSequence}, or none if one is not kept. */
    List<ReportCopy> listCopiesAfter(long baseSequence) {
        return baseSequence < getSequence() - copies.size()
                ? List.of()
                : copies.stream().filter(copy -> copy.sequence() > baseSequence).toList();
    }

    /** Appends the certificate of {@code result}, which has adopted {@code plans}, and keeps a copy of its report. */
    void appendReport(int rankingId, List<Payload> plans, CertificateBuilder.Result result) {
        int baseDigest = CertificateCodec.computeDigest(getLatest().certificate());
        append(result.certificate(), new ReportStep(plans, result.payload()));
        copies.addLast(new ReportCopy(rankingId, id.number(), getSequence(), baseDigest, plans, result.payload()));
        if (copies.size() > COPY_COUNT) {
            copies.removeFirst();
        }
    }

    /** See {@link CertificateHistory#append}. */
    void append(SiteCertificate certificate, @Nullable ReportStep step) {
        history.append(certificate, step);
        recordUsage();
        memory.shrinkHistories();
    }

    /** Makes certificate {@code baseSequence} the latest. If that is impossible, starts a new stream and returns false. */
    boolean rewindTo(long baseSequence, int baseDigest) {
        copies.removeIf(copy -> copy.sequence() > baseSequence);
        history.rewindTo(baseSequence);
        recordUsage();
        if (getSequence() == baseSequence
                && CertificateCodec.computeDigest(getLatest().certificate()) == baseDigest) {
            return true;
        }
        startNewStream();
        return false;
    }

    void startNewStream() {
        id = new StreamId(id.incarnationId(), Math.max(id.number(), StreamId.RESTORED_NUMBER) + 1);
        history.clear();
        copies.clear();
        recordUsage();
    }

    /** Leaves the memory to the other rankings. */
    void delete() {
        memory.removeHistory(history);
        entries.close();
    }

    private void recordUsage() {
        entries.setUsage(getLatest().certificate().getCapacityUnits() + getDormantUnits());
    }

    /** No tick works on a dormant key, so it takes about half as much as an entry. */
    private long getDormantUnits() {
        return getLatest().offsets().getCapacityUnits() / 2;
    }
}
