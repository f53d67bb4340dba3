package io.edgetopk.workload.check;

import java.util.Comparator;
import java.util.List;

/**
 * The time from the acknowledgement of an event until a reader first received an answer that counts it.
 *
 * @param worstSite the site with the highest 99th percentile; empty if there are no events
 * @param lateEventCount the number of events with a delay above 2 s
 * @param uncountedEventCount the number of events that no answer counts; their delays are lower bounds
 * @param longestGapMs the longest time between two answers that each advanced a watermark
 */
public record DelayStatistics(
        long maxMs,
        String worstSite,
        long worstSiteP50Ms,
        long worstSiteP99Ms,
        long lateEventCount,
        long uncountedEventCount,
        long longestGapMs) {

    /** Returns the statistics of the union of disjoint sets of sites. */
    static DelayStatistics merge(List<DelayStatistics> parts) {
        DelayStatistics worst = parts.stream()
                .max(Comparator.comparingLong(DelayStatistics::worstSiteP99Ms))
                .orElse(new DelayStatistics(0, "", 0, 0, 0, 0, 0));
        return new DelayStatistics(
                parts.stream().mapToLong(DelayStatistics::maxMs).max().orElse(0),
                worst.worstSite(),
                worst.worstSiteP50Ms(),
                worst.worstSiteP99Ms(),
                parts.stream().mapToLong(DelayStatistics::lateEventCount).sum(),
                parts.stream().mapToLong(DelayStatistics::uncountedEventCount).sum(),
                parts.stream().mapToLong(DelayStatistics::longestGapMs).max().orElse(0));
    }
}
