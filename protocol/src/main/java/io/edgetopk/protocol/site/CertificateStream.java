package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.message.Message.ReportCopy;
import io.edgetopk.protocol.message.Message.StreamId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The certificates that a site has sent recently. Reports are not acknowledged, so a new session starts from whichever
 * of them the coordinator committed last.
 */
final class CertificateStream {
    /** Covers the reports that an election or a TCP timeout can lose. After a longer gap the site sends all keys. */
    private static final int HISTORY_LENGTH = 32;

    /** Large certificates shorten the history, which bounds its memory to about 50 MB. */
    private static final int MAX_HISTORY_ENTRIES = 1_000_000;

    /** Two ticks, each with a round. */
    private static final int COPY_COUNT = 4;

    private final Deque<SiteCertificate> history = new ArrayDeque<>();

    /** Those of the last certificates in the history. */
    private final Deque<ReportCopy> copies = new ArrayDeque<>();

    private StreamId id;
    private long sequence;

    CertificateStream(long incarnationId) {
        id = new StreamId(incarnationId, 0);
    }

    StreamId getId() {
        return id;
    }

    SiteCertificate getLatest() {
        return history.isEmpty() ? SiteCertificate.EMPTY : history.getLast();
    }

    long getSequence() {
        return sequence;
    }

    /** Continues the stream of an earlier process from its certificate {@code restoredSequence}. */
    void restore(long restoredSequence, SiteCertificate certificate) {
        id = new StreamId(id.incarnationId(), StreamId.RESTORED_NUMBER);
        sequence = restoredSequence;
        history.add(certificate);
    }

    /** Returns the copies of all certificates after {@code baseSequence}, or none if one is not kept. */
    List<ReportCopy> listCopiesAfter(long baseSequence) {
        return baseSequence < sequence - copies.size()
                ? List.of()
                : copies.stream().filter(copy -> copy.sequence() > baseSequence).toList();
    }

    /** Appends the certificate of {@code result}, which has adopted {@code plans}, and keeps a copy of its report. */
    void appendReport(int rankingId, List<Payload> plans, CertificateBuilder.Result result) {
        int baseDigest = CertificateCodec.computeDigest(getLatest().certificate());
        append(result.certificate());
        copies.addLast(new ReportCopy(rankingId, id.number(), sequence, baseDigest, plans, result.payload()));
        if (copies.size() > COPY_COUNT) {
            copies.removeFirst();
        }
    }

    void append(SiteCertificate certificate) {
        sequence++;
        history.addLast(certificate);
        while (history.size() > HISTORY_LENGTH
                || (history.size() > 1
                        && history.stream()
                                        .mapToLong(old ->
                                                old.certificate().entries().size())
                                        .sum()
                                > MAX_HISTORY_ENTRIES)) {
            history.removeFirst();
        }
    }

    /** Makes certificate {@code baseSequence} the latest. If that is impossible, starts a new stream and returns false. */
    boolean rewindTo(long baseSequence, int baseDigest) {
        copies.removeIf(copy -> copy.sequence() > baseSequence);
        while (sequence > baseSequence && !history.isEmpty()) {
            history.removeLast();
            sequence--;
        }
        if (history.isEmpty()) {
            sequence = 0;
        }
        if (sequence == baseSequence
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
        sequence = 0;
    }
}
