package io.edgetopk.site;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.link.Link;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps at most one link to the leader through a follower, while the protocol has use for it. */
final class RelayConnector {
    private static final Logger LOG = LoggerFactory.getLogger(RelayConnector.class);
    private static final long ATTEMPT_INTERVAL_MS = 1000;
    private static final long CONFIRMATION_TIMEOUT_MS = 3000;

    private final Function<InetSocketAddress, CompletableFuture<Link>> connector;
    private @Nullable CompletableFuture<Link> attempt;
    private long attemptStartMs = -ATTEMPT_INTERVAL_MS;
    private long attemptCount;
    private boolean wasLeaderLink;

    RelayConnector(Function<InetSocketAddress, CompletableFuture<Link>> connector) {
        this.connector = connector;
    }

    /** Starts an attempt through the next of {@code replicas}, unless the previous one started too recently. */
    void openLink(List<InetSocketAddress> replicas, long nowMs) {
        if (attempt == null && !replicas.isEmpty() && nowMs - attemptStartMs >= ATTEMPT_INTERVAL_MS) {
            InetSocketAddress replica = replicas.get(Math.floorMod(attemptCount++, replicas.size()));
            LOG.debug("No leader is reachable directly; trying the relay at {}", Addresses.format(replica));
            attemptStartMs = nowMs;
            wasLeaderLink = false;
            attempt = connector.apply(replica);
        }
    }

    /** Ends an attempt that failed or timed out, and closes a link that is no longer the leader's. */
    void closeUnusedLink(OptionalLong leaderLinkId, long nowMs) {
        if (attempt == null) {
            return;
        }
        boolean hasFailed = attempt.isCompletedExceptionally();
        if (!hasFailed
                && attempt.isDone()
                && leaderLinkId.equals(OptionalLong.of(attempt.join().getId()))) {
            wasLeaderLink = true;
        } else if (hasFailed || wasLeaderLink || nowMs - attemptStartMs >= CONFIRMATION_TIMEOUT_MS) {
            var unused = attempt.thenAccept(link -> link.close("the relayed link is not the leader's"));
            attempt = null;
        }
    }
}
