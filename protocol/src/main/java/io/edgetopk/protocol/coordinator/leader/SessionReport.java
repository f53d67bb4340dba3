package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.message.Message.Report;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** A report that a session has received. */
final class SessionReport implements QueuedReport {
    private final Session session;
    private final Report report;
    private final List<NextCertificate> certificates;
    private final Lane lane;
    private final long arrivedAtMs;
    private final BiConsumer<Session, Output> errorHandler;
    private final ReportKeyDecoder.Keys keys;

    /** It must be the session's next report in {@code lane}. {@code errorHandler} runs if its keys are malformed. */
    SessionReport(
            Session session,
            Report report,
            List<NextCertificate> certificates,
            Lane lane,
            long arrivedAtMs,
            BiConsumer<Session, Output> errorHandler) {
        this.session = session;
        this.report = report;
        this.certificates = certificates;
        this.lane = lane;
        this.arrivedAtMs = arrivedAtMs;
        this.errorHandler = errorHandler;
        keys = session.getKeyDecoder().addFrame(report.keyNames(), lane);
    }

    @Override
    public String getSiteId() {
        return session.getSiteId();
    }

    @Override
    public List<NextCertificate> getCertificates() {
        return certificates;
    }

    @Override
    public long getArrivedAtMs() {
        return arrivedAtMs;
    }

    @Override
    public int getUndecodedByteCount() {
        return keys.isDecoded() ? 0 : report.keyNames().length;
    }

    @Override
    public void decodeKeys() {
        var unused = keys.decode();
    }

    @Override
    public Optional<Certify> takeUpdate(Output output) {
        List<Key> decoded = keys.decode();
        if (decoded == null) {
            errorHandler.accept(session, output);
            return Optional.empty();
        } else if (lane == Lane.BULK) {
            session.acknowledgeBulk(report, output);
        }
        return session.createUpdates(report, certificates, decoded).stream().findFirst();
    }
}
