package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The bulk reports that wait for room in the replicated log. Rankings are served round-robin. */
final class BulkQueue {
    /**
     * One ranking's report.
     *
     * @param acknowledger runs once the report is in a batch. Until then the site keeps the ranking in the bulk lane, whose
     *     window is limited, so a slow log slows that lane alone.
     */
    record Report(Certify certify, Consumer<Output> acknowledger) {}

    /** By ranking id, the next to be served first. None is empty. */
    private final Map<Integer, Deque<Report>> queues = new LinkedHashMap<>();

    void addReport(Report report) {
        queues.computeIfAbsent(report.certify().certificates().get(0).rankingId(), id -> new ArrayDeque<>())
                .add(report);
    }

    boolean isEmpty() {
        return queues.isEmpty();
    }

    boolean hasReports(int rankingId) {
        return queues.containsKey(rankingId);
    }

    Report takeReport() {
        Map.Entry<Integer, Deque<Report>> next = queues.entrySet().iterator().next();
        Report report = next.getValue().remove();
        queues.remove(next.getKey());
        if (!next.getValue().isEmpty()) {
            queues.put(next.getKey(), next.getValue());
        }
        return report;
    }

    void removeSite(String siteId) {
        queues.values()
                .forEach(queue ->
                        queue.removeIf(report -> report.certify().siteId().equals(siteId)));
        queues.values().removeIf(Deque::isEmpty);
    }
}
