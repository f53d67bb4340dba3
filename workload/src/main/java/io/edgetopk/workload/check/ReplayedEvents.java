package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Logs that each hold a prefix of a seeded stream, as one ranking counts them. Events are generated again and not
 * stored. Events may be declared from any thread, but only one of the rankings over the same logs may read at a time.
 */
public final class ReplayedEvents implements EventSource {
    private static final int CHUNK_SIZE = 4096;

    private final Workload workload;
    private final List<LogId> logs;
    private final RankingModel ranking;
    private final Map<LogId, SiteStream> streams;
    private final Map<LogId, EventTimes> times;

    /** @param logs the log of each of the workload's sites, by site index */
    public ReplayedEvents(Workload workload, List<LogId> logs) {
        this(workload, List.copyOf(logs), RankingModel.DEFAULT, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    private ReplayedEvents(
            Workload workload,
            List<LogId> logs,
            RankingModel ranking,
            Map<LogId, SiteStream> streams,
            Map<LogId, EventTimes> times) {
        this.workload = workload;
        this.logs = logs;
        this.ranking = ranking;
        this.streams = streams;
        this.times = times;
    }

    /** Returns the same logs as {@code otherRanking} counts them. */
    public ReplayedEvents withRanking(RankingModel otherRanking) {
        return new ReplayedEvents(workload, logs, otherRanking, streams, times);
    }

    /** Declares that {@code log} holds the first {@code eventCount} events of its stream, none later than {@code timeMs}. */
    public void extendLog(LogId log, long eventCount, long timeMs) {
        getTimes(log).addUntimedEvents(eventCount, timeMs);
    }

    /** Declares that the log of {@code batch} holds it after the start of its stream, with the time {@code timeMs}. */
    public void addBatch(SavedBatch batch, long timeMs) {
        getTimes(batch.log()).addBatch(batch.first() - 1, batch.watermark(), timeMs);
    }

    @Override
    public long getKnownEventCount(LogId log) {
        return getTimes(log).getEventCount();
    }

    @Override
    public void readKeyIds(LogId log, long position, int[] keyIds, int count) {
        getStream(log).readKeyIds(position, keyIds, count);
    }

    @Override
    public void projectEvents(LogId log, long position, int[] keyIds, long[] weights, int count) {
        if (!ranking.needsRecords() || !workload.getSettings().hasRecords()) {
            Arrays.fill(weights, 0, count, ranking.needsRecords() ? 0 : 1);
            return;
        }
        RecordFields fields = workload.getRecordFields(logs.indexOf(log));
        for (int index = 0; index < count; index++) {
            weights[index] = ranking.computeWeight(fields, keyIds[index], position + index);
            keyIds[index] = ranking.projectKey(fields, keyIds[index], position + index);
        }
    }

    @Override
    public Optional<EventRange> findRange(TopK.Site site) {
        Instant windowStart = site.windowStart();
        return EventSource.super
                .findRange(site)
                .flatMap(range -> windowStart == null
                        ? Optional.of(range)
                        : getTimes(LogId.of(site)).selectFrom(range, windowStart.toEpochMilli()));
    }

    /** Reads the range again, which is rare: soon the k-th count is above that of any single event. */
    @Override
    public List<Oracle.KeyCount> findSingleUseKeys(LogId log, EventRange range, long minCount) {
        List<Oracle.KeyCount> found = new ArrayList<>();
        long maxCount = ranking.isWeighted() ? RecordFields.MAX_BYTES : 1;
        if (workload.getSettings().singleUseShare() == 0 || minCount > maxCount) {
            return found;
        }
        int[] keyIds = new int[CHUNK_SIZE];
        long[] weights = new long[CHUNK_SIZE];
        for (long position = range.start(); position < range.end(); position += CHUNK_SIZE) {
            int count = (int) Math.min(CHUNK_SIZE, range.end() - position);
            readKeyIds(log, position, keyIds, count);
            projectEvents(log, position, keyIds, weights, count);
            for (int index = 0; index < count; index++) {
                if (keyIds[index] == SiteStream.SINGLE_USE && weights[index] >= minCount) {
                    String key = getStream(log).getKey(SiteStream.SINGLE_USE, position + index);
                    found.add(new Oracle.KeyCount(key, weights[index]));
                }
            }
        }
        return found;
    }

    @Override
    public int getKeyIdLimit() {
        return switch (ranking.keyField()) {
            case CLIENT -> RecordFields.CLIENT_COUNT;
            case STATUS -> RecordFields.STATUS_LIMIT;
            case OBJECT ->
                logs.stream()
                        .mapToInt(log -> getStream(log).getKeyIdLimit(getKnownEventCount(log)))
                        .max()
                        .orElseThrow();
        };
    }

    @Override
    public String getKey(int keyId) {
        return switch (ranking.keyField()) {
            case CLIENT -> RecordFields.formatClient(keyId);
            case STATUS -> Integer.toString(keyId);
            case OBJECT -> workload.getKeyFormat().getKey(keyId);
        };
    }

    private SiteStream getStream(LogId log) {
        return streams.computeIfAbsent(log, id -> workload.openStream(logs.indexOf(id)));
    }

    private EventTimes getTimes(LogId log) {
        return times.computeIfAbsent(log, id -> new EventTimes());
    }
}
