package io.edgetopk.workload.history;

import io.edgetopk.workload.check.DelayStatistics;
import io.edgetopk.workload.check.RankingStatistics;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats a {@link LoadReport} as lines of text. Violations can quote keys, so escape the lines for a terminal. */
public final class ReportText {
    private ReportText() {}

    /** Returns a table with one row for each interval. */
    public static List<String> formatIntervals(LoadReport report) {
        List<String> lines = new ArrayList<>();
        lines.add("                     ack ms        delay ms      gap        versions      WAN per site per second");
        lines.add("  from s    events/s    p99     p99     max   max ms    all  not live   messages    bytes IP bytes");
        for (IntervalStatistics statistics : report.intervals()) {
            Double ipBytes = statistics.ipBytesPerSiteSecond();
            lines.add(format(
                    "%8.0f %,11.0f %6.1f %7d %7d %8d %6d %9d %10.2f %8.0f %8s",
                    statistics.startSeconds(),
                    statistics.eventsPerSecond(),
                    statistics.ackLatency().p99Ms(),
                    statistics.delay().worstSiteP99Ms(),
                    statistics.delay().maxMs(),
                    statistics.delay().longestGapMs(),
                    statistics.versionCount(),
                    statistics.notLiveVersionCount(),
                    statistics.wanMessagesPerSiteSecond(),
                    statistics.wanBytesPerSiteSecond(),
                    ipBytes == null ? "-" : format("%.0f", ipBytes)));
        }
        return lines;
    }

    /** Returns the summary, followed by the result. */
    public static List<String> formatSummary(LoadReport report) {
        WorkloadSettings workload = report.workload();
        IntervalStatistics statistics = report.summary();
        DelayStatistics delay = statistics.delay();
        IntervalStatistics.Latency latency = statistics.ackLatency();
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "Workload     %s, seed %d, %d sites x %,d events/s, %,d keys, k = %d",
                workload.kind(),
                workload.seed(),
                report.siteCount(),
                workload.eventsPerSecond(),
                workload.keyCount(),
                report.k()));
        lines.add(format(
                "Events       %,d acknowledged in %.1f s%s: %,.0f a second",
                statistics.eventCount(),
                statistics.durationSeconds(),
                statistics.startSeconds() > 0 ? " after the warm-up" : "",
                statistics.eventsPerSecond()));
        lines.add(format(
                "Ack latency  p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms",
                latency.p50Ms(), latency.p99Ms(), latency.p999Ms(), latency.maxMs()));
        lines.add(format(
                "Delay        max %d ms from ack to answer, %,d events over 2 s; worst site (%s) p50 %d ms, p99 %d ms",
                delay.maxMs(),
                delay.lateEventCount(),
                delay.worstSite(),
                delay.worstSiteP50Ms(),
                delay.worstSiteP99Ms()));
        lines.add(format(
                "Answers      %,d versions, %,d of them not live; at most %d ms between fresh ones",
                statistics.versionCount(), statistics.notLiveVersionCount(), delay.longestGapMs()));
        Double ipBytes = statistics.ipBytesPerSiteSecond();
        lines.add(format(
                "WAN          %.2f messages and %,.0f bytes per site per second, with TLS%s",
                statistics.wanMessagesPerSiteSecond(),
                statistics.wanBytesPerSiteSecond(),
                ipBytes == null ? "" : format("; %,.0f bytes at the IP layer", ipBytes)));
        if (statistics.wanByteCount() > 0 && statistics.eventCount() > 0) {
            lines.add(format(
                    "Forwarding   would send %,.0f times the bytes; messages are %.4f%% of events",
                    (double) statistics.eventBytes() / statistics.wanByteCount(),
                    100.0 * statistics.wanMessageCount() / statistics.eventCount()));
        }
        if (delay.uncountedEventCount() > 0) {
            lines.add(format(
                    "Not counted  %,d events are in no answer, so the delays are lower bounds",
                    delay.uncountedEventCount()));
        }
        for (RankingStatistics ranking : report.rankings()) {
            long skippedCount = ranking.skippedVersionCount();
            lines.add(format(
                    "Ranking      %s: %,d versions checked, delay max %d ms%s",
                    ranking.name(),
                    ranking.checkedVersionCount(),
                    ranking.delay().maxMs(),
                    skippedCount == 0 ? "" : format("; %,d not checked, with events of unknown time", skippedCount)));
        }
        report.uncheckedRankings()
                .forEach(name ->
                        lines.add("Ranking      " + name + ": not checked, because the oracle lacks its fields"));
        report.violations().forEach(violation -> lines.add("Violation    " + violation));
        report.errors().forEach(error -> lines.add("Error        " + error));
        lines.add(format(
                report.isPassed()
                        ? "PASSED       all %,d versions match the oracle, and no promise was broken"
                        : "FAILED       %,d versions were checked",
                report.checkedVersionCount()));
        return lines;
    }

    private static String format(String pattern, Object... arguments) {
        return String.format(Locale.ROOT, pattern, arguments);
    }
}
