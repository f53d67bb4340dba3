package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the site how current one followed log is. It runs on the follower's thread, so a follower that is blocked falls
 * silent, which the site takes as lag too. Not thread-safe.
 */
final class LagReporter {
    private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
    private static final String PROCESS_ID = UUID.randomUUID().toString();

    private final SiteClient site;
    private final ShipSettings settings;
    private final String name;
    private long nextReportNs = System.nanoTime();
    private @Nullable Long completeAtNs;
    private boolean hasWarned;

    LagReporter(SiteClient site, ShipSettings settings, Path path) throws IOException {
        this.site = site;
        this.settings = settings;
        Path hostNameFile = Path.of("/proc/sys/kernel/hostname"); // InetAddress would wait for DNS.
        name = (Files.exists(hostNameFile) ? Files.readString(hostNameFile).strip() : "") + ":" + path;
    }

    /** Notes that every line that was written before {@code timeNs} is shipped. */
    void markComplete(long timeNs) {
        completeAtNs = timeNs;
    }

    /** A failure must not stop the shipping, and the next batch reports an unavailable site. */
    void reportIfDue(String senderId) {
        long nowNs = System.nanoTime();
        if (nowNs - nextReportNs < 0) {
            return;
        }
        nextReportNs = nowNs + REPORT_INTERVAL_NS;
        Long lagMs = completeAtNs == null ? null : TimeUnit.NANOSECONDS.toMillis(nowNs - completeAtNs);
        try {
            site.reportSender(senderId, new SenderReport(name, PROCESS_ID, lagMs));
        } catch (IOException e) {
            if (e instanceof ApiException refusal && !refusal.isRetryable() && !hasWarned) {
                hasWarned = true;
                settings.reportNotice("the site will not notice if this shipper stops: " + e.getMessage());
            }
        }
    }
}
