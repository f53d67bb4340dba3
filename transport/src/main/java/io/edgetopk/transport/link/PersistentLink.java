package io.edgetopk.transport.link;

import io.edgetopk.transport.Addresses;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconnects to one address until it is closed. All state is confined to one I/O thread.
 *
 * <p>An unreachable peer is retried at most 500 ms apart at first, and then at most 2 s apart. A handshake costs kilobytes on a metered link, so the delay
 * grows, up to 8 s, while handshakes fail or links end within a second.
 * On {@linkplain #setStandby standby} it grows to over a minute.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles its own failure.
public final class PersistentLink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PersistentLink.class);
    private static final long BASE_RETRY_DELAY_MS = 500;
    private static final int FAILURES_BEFORE_SLOW_RETRIES = 20;

    /** Includes the time of the attempt, so the end of a partition that drops packets is still noticed at once. */
    private static final long SLOW_RETRY_INTERVAL_MS = 2000;

    /** An attempt costs 100 to 120 IP bytes, so this takes under 3 a second. */
    private static final long MAX_STANDBY_RETRY_DELAY_MS = 75_000;

    private static final int REJECTIONS_BEFORE_BACKOFF = 3;
    private static final int MAX_BACKOFF_EXPONENT = 4;
    private static final long STABLE_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final String addressText;
    private final LinkListener listener;
    private final Function<LinkListener, CompletableFuture<Link>> connector;
    private @Nullable Link link;

    /** A link whose connection was dropped silently, or has an earlier certificate. Its datagrams continue until the next one is open. */
    private @Nullable Link replacedLink;

    private String lastFailure = "";
    private long connectedNanos;
    private int failureCount;
    private int rejectionCount;
    private @Nullable Future<?> retry;

    /** An attempt that began before the request may have preceded the peer's start. */
    private boolean isRetryRequested;

    private boolean isStandby;
    private boolean isClosed;

    PersistentLink(
            EventLoop loop,
            InetSocketAddress address,
            LinkListener listener,
            Function<LinkListener, CompletableFuture<Link>> connector) {
        this.loop = loop;
        this.addressText = Addresses.format(address);
        this.listener = listener;
        this.connector = connector;
    }

    void start() {
        loop.execute(this::attemptConnection);
    }

    /** Sets whether the link is only a reserve. The end of a standby starts an attempt at once. */
    public void setStandby(boolean newIsStandby) {
        loop.execute(() -> {
            isStandby = newIsStandby;
            if (!isStandby) {
                failureCount = 0;
                advanceRetry();
            }
        });
    }

    /** Starts an attempt now, or when the one in progress fails, unless the link is open or keeps being rejected. */
    public void retryNow() {
        loop.execute(() -> {
            isRetryRequested = true;
            advanceRetry();
        });
    }

    @Override
    public void close() {
        loop.execute(() -> {
            isClosed = true;
            closeReplacedLink();
            if (link != null) {
                link.close("shutting down");
            }
        });
    }

    private void replaceLink(Link dropped) {
        if (dropped.equals(link)) {
            replacedLink = dropped;
            link = null;
            attemptConnection();
        }
    }

    private void closeReplacedLink() {
        if (replacedLink != null) {
            replacedLink.close(Objects.requireNonNull(replacedLink.getReplacementReason()));
            replacedLink = null;
        }
    }

    private void advanceRetry() {
        if (retry != null && rejectionCount <= REJECTIONS_BEFORE_BACKOFF) {
            retry.cancel(false);
            attemptConnection();
        }
    }

    private void attemptConnection() {
        retry = null;
        isRetryRequested = false;
        if (isClosed) {
            return;
        }
        long startNanos = System.nanoTime();
        connector.apply(new Observer()).whenComplete((opened, failure) -> {
            if (failure != null) {
                String reason = LinkHandler.describeFailure(failure);
                if (!reason.equals(lastFailure)) {
                    LOG.warn(
                            "Cannot connect to {}, which must be a --site-listen address; retrying: {}",
                            addressText,
                            reason);
                    lastFailure = reason;
                }
                long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                failureCount = Math.min(failureCount + 1, FAILURES_BEFORE_SLOW_RETRIES);
                scheduleRetry(
                        failure.getCause() instanceof SSLException,
                        failureCount == FAILURES_BEFORE_SLOW_RETRIES ? SLOW_RETRY_INTERVAL_MS - elapsedMs : 0);
                if (isRetryRequested && isStandby) {
                    advanceRetry();
                }
            }
        });
    }

    private void scheduleRetry(boolean wasRejected, long slowDelayMs) {
        rejectionCount = wasRejected ? rejectionCount + 1 : 0;
        int exponent = Math.min(Math.max(0, rejectionCount - REJECTIONS_BEFORE_BACKOFF), MAX_BACKOFF_EXPONENT);
        long maxDelayMs = Math.max(BASE_RETRY_DELAY_MS << exponent, slowDelayMs);
        if (isStandby && !wasRejected) {
            maxDelayMs = Math.min(BASE_RETRY_DELAY_MS << failureCount, MAX_STANDBY_RETRY_DELAY_MS);
        }
        if (!isClosed && !loop.isShuttingDown()) {
            long delayMs = ThreadLocalRandom.current().nextLong(maxDelayMs / 5, maxDelayMs);
            retry = loop.schedule(this::attemptConnection, delayMs, TimeUnit.MILLISECONDS);
        }
    }

    private final class Observer implements LinkListener {
        @Override
        public void handleConnected(Link opened) {
            LOG.info("Connected to {} at {}", opened.getPeer(), addressText);
            link = opened;
            opened.setReplacer(() -> replaceLink(opened));
            closeReplacedLink();
            lastFailure = "";
            failureCount = 0;
            connectedNanos = System.nanoTime();
            listener.handleConnected(opened);
            if (isClosed) {
                opened.close("shutting down");
            }
        }

        @Override
        public void handleMessage(Link source, byte[] frame) {
            listener.handleMessage(source, frame);
        }

        @Override
        public void handleSuspected(Link source) {
            listener.handleSuspected(source);
        }

        @Override
        public void handleDisconnected(Link closed, String reason) {
            LOG.info("Disconnected from {} at {}: {}", closed.getPeer(), addressText, reason);
            listener.handleDisconnected(closed, reason);
            if (!closed.equals(link)) {
                return; // Its replacement is open, or has its own retries.
            }
            link = null;
            boolean wasStable = System.nanoTime() - connectedNanos >= STABLE_LINK_NANOS;
            scheduleRetry(!wasStable, 0);
            if (wasStable && closed.getReplacementReason() != null) {
                advanceRetry(); // The peer is known to be reachable.
            }
        }
    }
}
