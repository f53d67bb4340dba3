package io.edgetopk.workload.history;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.DelayStatistics;
import org.HdrHistogram.Histogram;

/** Sums the history entries of one interval. */
final class StatisticsAccumulator {
    private static final double MS_PER_SECOND = 1000;
    private static final double US_PER_MS = 1000;

    private final Histogram ackLatenciesUs = new Histogram(2);
    private long eventCount;
    private long eventBytes;
    private long versionCount;
    private long notLiveVersionCount;
    private long wanSiteMs;
    private long wanMessageCount;
    private long wanByteCount;
    private long ipSiteMs;
    private long ipByteCount;

    /** Pass an {@link HistoryEntry.Answer} only if it is the first of its version. */
    void addEntry(HistoryEntry entry) {
        if (entry instanceof HistoryEntry.Acknowledgement ack) {
            eventCount += ack.eventCount();
            ackLatenciesUs.recordValue(ack.latencyUs());
        } else if (entry instanceof HistoryEntry.Answer read) {
            TopK answer = read.answer();
            versionCount++;
            notLiveVersionCount += answer != null && answer.status() != TopK.Status.LIVE ? 1 : 0;
        } else if (entry instanceof HistoryEntry.WanTraffic traffic) {
            eventBytes += traffic.eventBytes();
            wanSiteMs += traffic.durationMs();
            wanMessageCount += traffic.messageCount();
            wanByteCount += traffic.byteCount();
        } else if (entry instanceof HistoryEntry.IpTraffic traffic) {
            ipSiteMs += traffic.durationMs() * traffic.siteCount();
            ipByteCount += traffic.byteCount();
        }
    }

    IntervalStatistics createStatistics(long startMs, long durationMs, DelayStatistics delay) {
        return new IntervalStatistics(
                startMs / MS_PER_SECOND,
                durationMs / MS_PER_SECOND,
                eventCount,
                eventBytes,
                toRate(eventCount, durationMs),
                new IntervalStatistics.Latency(
                        getLatencyMs(50), getLatencyMs(99), getLatencyMs(99.9), getLatencyMs(100)),
                delay,
                versionCount,
                notLiveVersionCount,
                wanMessageCount,
                wanByteCount,
                toRate(wanMessageCount, wanSiteMs),
                toRate(wanByteCount, wanSiteMs),
                ipSiteMs == 0 ? null : toRate(ipByteCount, ipSiteMs));
    }

    private double getLatencyMs(double percentile) {
        return ackLatenciesUs.getValueAtPercentile(percentile) / US_PER_MS;
    }

    private static double toRate(long count, long durationMs) {
        return durationMs <= 0 ? 0 : count * MS_PER_SECOND / durationMs;
    }
}
