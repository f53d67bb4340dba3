package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A report that waits for a batch. Its keys are decoded only then, together with those of other sites, and in parallel. */
interface QueuedReport {
    String getSiteId();

    List<NextCertificate> getCertificates();

    long getArrivedAtMs();

    /** Returns the bytes of the keys that {@link #decodeKeys} has yet to decode. */
    int getUndecodedByteCount();

    /** It touches only the report's session, on any thread. A second call does nothing. */
    void decodeKeys();

    /** Returns the log record and acknowledges a bulk frame, or ends the session if the keys are malformed. */
    Optional<Certify> takeUpdate(Output output);

    /** Decodes the keys of {@code reports}, with one task for each site. */
    static void decodeAll(List<QueuedReport> reports, ParallelRunner runner) {
        Map<String, List<QueuedReport>> bySiteId = new LinkedHashMap<>();
        for (QueuedReport report : reports) {
            if (report.getUndecodedByteCount() > 0) {
                bySiteId.computeIfAbsent(report.getSiteId(), id -> new ArrayList<>())
                        .add(report);
            }
        }
        runner.runAll(bySiteId.values().stream()
                .<Runnable>map(siteReports -> () -> siteReports.forEach(QueuedReport::decodeKeys))
                .toList());
    }
}
