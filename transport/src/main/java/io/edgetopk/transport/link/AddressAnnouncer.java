package io.edgetopk.transport.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * Keeps one follower able to reach a site by UDP, for {@link Link#requestTest}. A site that reports in datagrams would
 * otherwise not learn of an election if a firewall has dropped its TCP connections. Thread-safe.
 *
 * <p>An announcement is the checksum of the site's id. It is not authenticated, since it only directs test requests.
 */
final class AddressAnnouncer {
    static final int ANNOUNCEMENT_BYTES = Integer.BYTES;

    /** A firewall's UDP state commonly lasts 30 s. This costs 1.3 IP bytes a second. */
    private static final long ANNOUNCEMENT_INTERVAL_MS = 25_000;

    private static final long CHECK_INTERVAL_MS = 1000;

    private final byte[] announcement;

    /** Those of the site's direct links, oldest first. */
    private final List<DatagramPath> paths = new CopyOnWriteArrayList<>();

    AddressAnnouncer(String siteId) {
        announcement = ByteBuffer.allocate(ANNOUNCEMENT_BYTES)
                .putInt(computeChecksum(siteId))
                .array();
    }

    static int computeChecksum(String siteId) {
        var checksum = new CRC32C();
        checksum.update(siteId.getBytes(UTF_8));
        return (int) checksum.getValue();
    }

    /** Considers {@code path} for announcements until {@code link} ends. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener cannot fail.
    void addPath(Link link, DatagramPath path) {
        paths.add(path);
        Future<?> checks = link.getChannel()
                .eventLoop()
                .scheduleWithFixedDelay(
                        new PathCheck(path), CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        link.getChannel().closeFuture().addListener(closed -> {
            checks.cancel(false);
            paths.remove(path);
        });
    }

    /** Every follower notices an election, so one is enough. Reports on TLS need none, because TCP times out. */
    private boolean isSelected(DatagramPath path) {
        return paths.stream().anyMatch(DatagramPath::usesDatagrams)
                && paths.stream()
                        .filter(other -> !other.usesDatagrams())
                        .limit(1)
                        .anyMatch(path::equals);
    }

    private final class PathCheck implements Runnable {
        private final DatagramPath path;
        private long remainingMs;

        PathCheck(DatagramPath path) {
            this.path = path;
        }

        @Override
        public void run() {
            remainingMs -= CHECK_INTERVAL_MS;
            if (remainingMs <= 0 && isSelected(path)) {
                remainingMs = ANNOUNCEMENT_INTERVAL_MS;
                path.sendDatagram(announcement);
            }
        }
    }
}
