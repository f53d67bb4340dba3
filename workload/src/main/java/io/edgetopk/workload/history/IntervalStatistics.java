package io.edgetopk.workload.history;

import io.edgetopk.workload.check.DelayStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one interval of a run. WAN statistics are the sum of both directions.
 *
 * @param startSeconds the start of the interval, counted from the first acknowledgement
 * @param eventBytes the size of the events as lines of text, which is what forwarding them would send
 * @param wanBytesPerSiteSecond bytes at the sites' sockets: with TLS, without TCP and IP headers
 * @param ipBytesPerSiteSecond bytes at the IP layer; null unless a network interface was measured
 * @param notLiveVersionCount the versions whose status was degraded or blocked
 */
public record IntervalStatistics(
        double startSeconds,
        double durationSeconds,
        long eventCount,
        long eventBytes,
        double eventsPerSecond,
        Latency ackLatency,
        DelayStatistics delay,
        long versionCount,
        long notLiveVersionCount,
        long wanMessageCount,
        long wanByteCount,
        double wanMessagesPerSiteSecond,
        double wanBytesPerSiteSecond,
        @Nullable Double ipBytesPerSiteSecond) {

    /** The time from the first attempt to send a batch until its acknowledgement. */
    public record Latency(double p50Ms, double p99Ms, double p999Ms, double maxMs) {}
}
