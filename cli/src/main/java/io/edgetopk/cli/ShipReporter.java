package io.edgetopk.cli;

import static io.edgetopk.cli.terminal.TerminalText.escape;
import static io.edgetopk.cli.terminal.TerminalText.formatCompact;
import static io.edgetopk.cli.terminal.TerminalText.formatCount;

import io.edgetopk.client.ship.ShipStatistics;
import io.edgetopk.client.ship.Shipper;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the notices and the progress of {@code ship}, and prints its summary. Thread-safe. */
final class ShipReporter {
    private static final Logger LOG = LoggerFactory.getLogger("io.edgetopk.ship");
    private static final long RETRY_LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private long lastRetryLogNs = System.nanoTime() - RETRY_LOG_INTERVAL_NS;
    private long retryCount;
    private long lastReadCount;
    private long lastRejectedCount;
    private List<String> lastRankingProblems = List.of();
    private boolean hasPrintedSummary;

    void logNotice(String notice) {
        LOG.warn(escape(notice));
    }

    synchronized long getRetryCount() {
        return retryCount;
    }

    synchronized void logRetry(IOException failure) {
        retryCount++;
        if (System.nanoTime() - lastRetryLogNs >= RETRY_LOG_INTERVAL_NS) {
            lastRetryLogNs = System.nanoTime();
            LOG.warn("Retrying: {}", ErrorReporter.describeFailure(failure));
        }
    }

    /** Logs the totals, if a line was read in the last {@code interval}. */
    synchronized void logProgress(Shipper shipper, Duration interval) {
        ShipStatistics.Snapshot statistics = shipper.getStatistics();
        if (statistics.getReadCount() == lastReadCount) {
            return;
        }
        String position = shipper.getProgress()
                .map(progress -> String.format(Locale.ROOT, "%s %.0f%%: ", progress.path(), 100 * progress.fraction()))
                .orElse("");
        double rate = (double) (statistics.getReadCount() - lastReadCount) / (double) interval.toSeconds();
        LOG.info("{}{}; {} lines/s", position, formatTotals(statistics), formatCompact(rate));
        if (statistics.getRejectedCount() > lastRejectedCount) {
            statistics.rejectedByCause().forEach((cause, count) -> LOG.warn(formatRejections(cause, count)));
        }
        List<String> rankingProblems = statistics.describeRankings();
        rankingProblems.stream()
                .filter(text -> !lastRankingProblems.contains(text))
                .forEach(LOG::warn);
        lastRankingProblems = rankingProblems;
        lastReadCount = statistics.getReadCount();
        lastRejectedCount = statistics.getRejectedCount();
    }

    /** Prints the totals, unless they have been printed. */
    synchronized void printSummary(PrintWriter out, ShipStatistics.Snapshot statistics) {
        if (!hasPrintedSummary) {
            hasPrintedSummary = true;
            out.println(formatTotals(statistics));
            statistics.rejectedByCause().forEach((cause, count) -> out.println("  " + formatRejections(cause, count)));
            statistics.describeRankings().forEach(text -> out.println("  " + text));
            out.flush();
        }
    }

    private static String formatTotals(ShipStatistics.Snapshot statistics) {
        long pendingCount = statistics.pendingCount();
        return formatCount(statistics.getReadCount()) + " lines read: " + formatCount(statistics.countedCount())
                + " counted, " + formatCount(statistics.getRejectedCount()) + " rejected"
                + (pendingCount == 0 ? "" : ", " + formatCount(pendingCount) + " not acknowledged yet");
    }

    private static String formatRejections(String cause, long count) {
        return formatCount(count) + " rejected: " + cause;
    }
}
