package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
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
import java.util.function.Function;

/**
 * The bulk reports that wait for a batch of the replicated log. The ranking that has had the fewest bytes is served next, so
 * one with many distinct keys does not delay those whose sites all send the same.
 */
final class BulkQueue {
    /** Decoding and applying a key takes about as long as replicating this many bytes, even if the batch has it already. */
    private static final int BYTES_PER_KEY = 16;

    /**
     * One ranking's report.
     *
     * @param decoder runs when the report enters a batch: it decodes the keys and acknowledges the frame. Until then the report
     *     costs the leader nothing, and the site sends little more of that ranking.
     */
    record Report(String siteId, int rankingId, Function<Output, List<Certify>> decoder) {}

    private static final class RankingQueue {
        final Deque<Report> reports = new ArrayDeque<>();
        long servedBytes;
    }

    /** By ranking id. None is empty. */
    private final Map<Integer, RankingQueue> queues = new LinkedHashMap<>();

    /** The {@code servedBytes} of the queue that was served last, before its report. A new queue starts at this value. */
    private long virtualBytes;

    void addReport(Report report) {
        RankingQueue queue = queues.computeIfAbsent(report.rankingId(), id -> new RankingQueue());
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
            Report report = queue.reports.remove();
            if (queue.reports.isEmpty()) {
                queues.remove(report.rankingId());
            }
            virtualBytes = queue.servedBytes;
            for (Certify certify : report.decoder().apply(output)) {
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
                        queue.reports.removeIf(report -> report.siteId().equals(siteId)));
        queues.values().removeIf(queue -> queue.reports.isEmpty());
    }
}
