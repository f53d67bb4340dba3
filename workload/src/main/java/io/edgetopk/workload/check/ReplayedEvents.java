package io.edgetopk.workload.check;

import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Logs that each hold a prefix of a seeded stream, which is generated again and not stored. */
public final class ReplayedEvents implements EventSource {
    private final Workload workload;
    private final List<LogId> logs;
    private final Map<LogId, SiteStream> streams = new ConcurrentHashMap<>();
    private final Map<LogId, Long> knownEventCounts = new ConcurrentHashMap<>();

    /** @param logs the log of each of the workload's sites, by site index */
    public ReplayedEvents(Workload workload, List<LogId> logs) {
        this.workload = workload;
        this.logs = List.copyOf(logs);
    }

    /** Declares that {@code log} holds at least the first {@code eventCount} events of its stream. Thread-safe. */
    public void extendLog(LogId log, long eventCount) {
        knownEventCounts.merge(log, eventCount, Math::max);
    }

    @Override
    public long getKnownEventCount(LogId log) {
        return knownEventCounts.getOrDefault(log, 0L);
    }

    @Override
    public void readKeyIds(LogId log, long position, int[] keyIds, int count) {
        streams.computeIfAbsent(log, id -> workload.openStream(logs.indexOf(id)))
                .readKeyIds(position, keyIds, count);
    }

    @Override
    public int getKeyIdLimit() {
        return workload.getKeyIdLimit();
    }

    @Override
    public String getKey(int keyId) {
        return workload.getKeyFormat().getKey(keyId);
    }
}
