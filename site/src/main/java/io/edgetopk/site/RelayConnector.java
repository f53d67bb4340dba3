package io.edgetopk.site;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.link.Link;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps at most one link to the leader through a follower, while the protocol has use for it.
 *
 * <p>Each attempt costs the leader a handshake and a log entry, and a leader that answers late is already busy. After
 * the first attempts, the interval and the timeout therefore grow by a random backoff.
 */
final class RelayConnector {
    private static final Logger LOG = LoggerFactory.getLogger(RelayConnector.class);
    private static final long ATTEMPT_INTERVAL_MS = 1000;
    private static final long CONFIRMATION_TIMEOUT_MS = 3000;
    private static final int ATTEMPTS_BEFORE_BACKOFF = 3;
    private static final int MAX_BACKOFF_EXPONENT = 4;

    /** Each timeout doubles the next one, up to 13 minutes, because a large catalog takes long on a slow link. */
    private static final int MAX_TIMEOUT_EXPONENT = 8;

    private final Function<InetSocketAddress, CompletableFuture<Link>> connector;
    private final RandomGenerator random;
    private @Nullable CompletableFuture<Link> attempt;
    private long attemptStartMs = -ATTEMPT_INTERVAL_MS;
    private long backoffMs;
    private int nextReplicaIndex;
    private int unconfirmedCount;
    private int timeoutExponent;
    private long closedLinkId;
    private boolean wasLeaderLink;
    private boolean isClosed;

    RelayConnector(Function<InetSocketAddress, CompletableFuture<Link>> connector, RandomGenerator random) {
        this.connector = connector;
        this.random = random;
    }

    /** Starts an attempt through the next of {@code replicas}, unless the previous one started too recently. */
    void openLink(List<InetSocketAddress> replicas, long nowMs) {
        if (isClosed
                || attempt != null
                || replicas.isEmpty()
                || nowMs - attemptStartMs < ATTEMPT_INTERVAL_MS + backoffMs) {
            return;
        }
        nextReplicaIndex %= replicas.size();
        InetSocketAddress replica = replicas.get(nextReplicaIndex++);
        LOG.debug("No leader is reachable directly; trying the relay at {}", Addresses.format(replica));
        int exponent = Math.min(++unconfirmedCount - ATTEMPTS_BEFORE_BACKOFF, MAX_BACKOFF_EXPONENT);
        backoffMs = exponent > 0 ? random.nextLong(ATTEMPT_INTERVAL_MS << exponent) : 0;
        attemptStartMs = nowMs;
        wasLeaderLink = false;
        attempt = connector.apply(replica);
    }

    /** Ends an attempt that failed, timed out or is no longer needed, and closes a link that is no longer the leader's. */
    void closeUnusedLink(OptionalLong leaderLinkId, boolean needsRelay, long nowMs) {
        if (!needsRelay) {
            unconfirmedCount = 0;
            backoffMs = 0;
            timeoutExponent = 0;
        }
        if (attempt == null) {
            return;
        }
        boolean hasFailed = attempt.isCompletedExceptionally()
                || (attempt.isDone() && attempt.join().getId() == closedLinkId);
        if (!hasFailed
                && attempt.isDone()
                && leaderLinkId.equals(OptionalLong.of(attempt.join().getId()))) {
            wasLeaderLink = true;
        } else if (hasFailed || wasLeaderLink || !needsRelay) {
            endAttempt("the relayed link is not the leader's");
        } else if (nowMs - attemptStartMs >= (CONFIRMATION_TIMEOUT_MS << timeoutExponent) + backoffMs) {
            if (unconfirmedCount >= ATTEMPTS_BEFORE_BACKOFF) {
                timeoutExponent = Math.min(timeoutExponent + 1, MAX_TIMEOUT_EXPONENT);
            }
            endAttempt("the leader has not answered on the relayed link");
        }
    }

    /** A link that has ended needs no timeout, and must not lengthen the next one. */
    void handleLinkClosed(long linkId) {
        closedLinkId = linkId;
    }

    /** Closes the link, and opens no other. */
    void close() {
        isClosed = true;
        endAttempt("shutting down");
    }

    private void endAttempt(String reason) {
        if (attempt != null) {
            var unused = attempt.thenAccept(link -> link.close(reason));
            attempt = null;
        }
    }
}
