package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.HdrHistogram.Histogram;

/**
 * P4, the part that holds without faults: the delay from an acknowledgement to the first answer that counts it.
 * For a batch that no answer counts yet, the time until the last read stands in as a lower bound.
 */
final class AnswerDelay {
    private final BatchHistory batches;
    private final Map<LogId, WatermarkArrivals> arrivalsByLog = new HashMap<>();

    /** The times of the first answer, and of those that advanced a watermark. */
    private final List<Long> freshAnswerTimesMs = new ArrayList<>();

    private long lastReadMs = Long.MIN_VALUE;

    AnswerDelay(BatchHistory batches) {
        this.batches = batches;
    }

    void addRead(Read read) {
        lastReadMs = Math.max(lastReadMs, read.completedAtMs());
        boolean isFresh = freshAnswerTimesMs.isEmpty();
        for (TopK.Site site : read.answer().sites()) {
            isFresh |= getArrivals(LogId.of(site)).add(site.watermark(), read.completedAtMs());
        }
        if (isFresh) {
            freshAnswerTimesMs.add(read.completedAtMs());
        }
    }

    /** Returns the statistics of the batches acknowledged, and of the gaps that end, in {@code [fromMs, toMs)}. */
    DelayStatistics getStatistics(long fromMs, long toMs) {
        long longestGapMs = 0;
        for (int index = 1; index < freshAnswerTimesMs.size(); index++) {
            long endMs = freshAnswerTimesMs.get(index);
            if (endMs >= fromMs && endMs < toMs) {
                longestGapMs = Math.max(longestGapMs, endMs - getGapStartMs(index - 1));
            }
        }
        List<DelayStatistics> sites = new ArrayList<>();
        for (BatchLog log : batches.getLogs()) {
            if (log.getBatchCount() > 0) {
                sites.add(getLogStatistics(log, fromMs, toMs, longestGapMs));
            }
        }
        return DelayStatistics.merge(sites);
    }

    private DelayStatistics getLogStatistics(BatchLog log, long fromMs, long toMs, long longestGapMs) {
        WatermarkArrivals arrivals = getArrivals(log.getId());
        Histogram delaysMs = new Histogram(3);
        long maxDelayMs = 0;
        long lateEventCount = 0;
        long uncountedEventCount = 0;
        for (int index = 0; index < log.getBatchCount(); index++) {
            SavedBatch batch = log.getBatch(index);
            if (batch.acknowledgedAtMs() < fromMs || batch.acknowledgedAtMs() >= toMs) {
                continue;
            }
            OptionalLong arrivalMs = arrivals.findArrivalMs(batch.watermark());
            long countedAtMs = Math.max(arrivalMs.orElse(lastReadMs), batch.acknowledgedAtMs());
            long delayMs = countedAtMs - batch.acknowledgedAtMs();
            long eventCount = batch.watermark() - batch.first() + 1;
            delaysMs.recordValueWithCount(delayMs, eventCount);
            maxDelayMs = Math.max(maxDelayMs, delayMs);
            lateEventCount += delayMs > HistoryChecker.FRESHNESS_BOUND_MS ? eventCount : 0;
            uncountedEventCount += arrivalMs.isEmpty() ? eventCount : 0;
        }
        return new DelayStatistics(
                maxDelayMs,
                log.getId().siteId(),
                Math.min(maxDelayMs, delaysMs.getValueAtPercentile(50)),
                Math.min(maxDelayMs, delaysMs.getValueAtPercentile(99)),
                lateEventCount,
                uncountedEventCount,
                uncountedEventCount > 0 ? Math.max(longestGapMs, getOpenGapMs()) : longestGapMs);
    }

    private WatermarkArrivals getArrivals(LogId log) {
        return arrivalsByLog.computeIfAbsent(log, id -> new WatermarkArrivals());
    }

    private long getOpenGapMs() {
        return freshAnswerTimesMs.isEmpty() ? 0 : lastReadMs - getGapStartMs(freshAnswerTimesMs.size() - 1);
    }

    /** The idle time before the first acknowledgement is no gap. */
    private long getGapStartMs(int freshAnswerIndex) {
        return Math.max(freshAnswerTimesMs.get(freshAnswerIndex), batches.getFirstAcknowledgementMs());
    }
}
