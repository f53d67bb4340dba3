package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.CertifyCodec;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The bulk reports that wait for a batch of the replicated log. The ranking that has had the fewest bytes is served next, so
 * one with many distinct keys does not delay those whose sites all send the same.
 */
final class BulkQueue {
    /** Decoding and applying a key takes about as long as replicating this many bytes, even if the batch has it already. */
    private static final int BYTES_PER_KEY = 16;

    /** The keys of this many reports are decoded together, or of fewer that have this many bytes. */
    private static final int MAX_DECODED_REPORTS = 64;

    private static final int MAX_DECODED_BYTES = 1 << 16;

    private static final class RankingQueue {
        final Deque<QueuedReport> reports = new ArrayDeque<>();
        long servedBytes;
    }

    /** By ranking id. None is empty. */
    private final Map<Integer, RankingQueue> queues = new LinkedHashMap<>();

    /** The {@code servedBytes} of the queue that was served last, before its report. A new queue starts at this value. */
    private long virtualBytes;

    private final ParallelRunner runner;

    BulkQueue(ParallelRunner runner) {
        this.runner = runner;
    }

    /** Adds one ranking's report. It is acknowledged when it enters a batch, and until then the site sends little more of that ranking. */
    void addReport(QueuedReport report) {
        RankingQueue queue = queues.computeIfAbsent(getRankingId(report), id -> new RankingQueue());
        queue.servedBytes = Math.max(queue.servedBytes, virtualBytes);
        queue.reports.add(report);
    }

    boolean isEmpty() {
        return queues.isEmpty();
    }

    boolean hasReports(int rankingId) {
        return queues.containsKey(rankingId);
    }

    /** Removes reports until they have reached {@code maxBytes} in the batch that {@code codec} measures. */
    List<Certify> takeReports(int maxBytes, CertifyCodec codec, Output output) {
        List<Certify> taken = new ArrayList<>();
        for (long batchBytes = 0; batchBytes < maxBytes && !queues.isEmpty(); ) {
            RankingQueue queue = Collections.min(queues.values(), Comparator.comparingLong(each -> each.servedBytes));
            decodeNextReports(queue);
            QueuedReport report = queue.reports.remove();
            if (queue.reports.isEmpty()) {
                queues.remove(getRankingId(report));
            }
            virtualBytes = queue.servedBytes;
            Certify certify = report.takeUpdate(output).orElse(null);
            if (certify != null) {
                int byteCount = CommandCodec.measureByteCount(certify, codec)
                        + BYTES_PER_KEY * certify.diffs().keys().size();
                queue.servedBytes += byteCount;
                batchBytes += byteCount;
                taken.add(certify);
            }
        }
        return taken;
    }

    void removeSite(String siteId) {
        queues.values()
                .forEach(queue ->
                        queue.reports.removeIf(report -> report.getSiteId().equals(siteId)));
        queues.values().removeIf(queue -> queue.reports.isEmpty());
    }

    private void decodeNextReports(RankingQueue queue) {
        if (queue.reports.element().getUndecodedByteCount() == 0) {
            return;
        }
        List<QueuedReport> next = new ArrayList<>();
        int byteCount = 0;
        for (QueuedReport report : queue.reports) {
            next.add(report);
            byteCount += report.getUndecodedByteCount();
            if (next.size() == MAX_DECODED_REPORTS || byteCount >= MAX_DECODED_BYTES) {
                break;
            }
        }
        QueuedReport.decodeAll(next, runner);
    }

    private static int getRankingId(QueuedReport report) {
        return report.getCertificates().get(0).rankingId();
    }
}
