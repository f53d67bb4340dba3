package io.edgetopk.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the memory of the responses and events that readers have yet to accept. Over the limit, it closes the
 * connections that have made no progress for the longest time. A body that several of them share counts once.
 *
 * <p>Each I/O thread has its own instance. A close on another thread would free its memory only after that thread's
 * queued tasks, each of which can build another response.
 */
final class PendingWrites {
    /** A connection's copies in direct memory: Netty's high water mark, and the chunk that exceeds it. */
    private static final int MAX_COPIED_BYTES = 2 * LargeWriteSplitter.CHUNK_BYTES;

    /** The sums over all I/O threads. */
    record Totals(LongAdder pendingBytes, LongAdder closedCount) {}

    private final long limitBytes;
    private final Totals totals;

    /** Ordered by the last progress. A connection has one write at a time. */
    private final Map<Channel, byte[]> bodies = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private final IdentityHashMap<byte[], Integer> readerCounts = new IdentityHashMap<>();
    private long usedBytes;

    PendingWrites(long limitBytes, Totals totals) {
        this.limitBytes = limitBytes;
        this.totals = totals;
    }

    /**
     * Counts {@code body} until it is {@code written}. Call it before adding any other listener. The newest write is never
     * closed, so a body above the limit can still be read.
     */
    void addWrite(byte[] body, ChannelFuture written) {
        if (written.isDone()) {
            return;
        }
        bodies.put(written.channel(), body);
        addBytes(body, /* isOnlyReader= */ readerCounts.merge(body, 1, Integer::sum) == 1, 1);
        written.addListener(result -> removeWrite(written.channel()));
        while (usedBytes > limitBytes && bodies.size() > 1) {
            abortConnection(bodies.keySet().iterator().next());
        }
    }

    void recordProgress(Channel channel) {
        var unused = bodies.get(channel);
    }

    private void removeWrite(Channel channel) {
        byte[] body = bodies.remove(channel);
        if (body != null) {
            boolean isOnlyReader = readerCounts.remove(body, 1);
            readerCounts.computeIfPresent(body, (shared, count) -> count - 1);
            addBytes(body, isOnlyReader, -1);
        }
    }

    private void addBytes(byte[] body, boolean isOnlyReader, int sign) {
        long byteCount = sign * ((isOnlyReader ? body.length : 0L) + Math.min(body.length, MAX_COPIED_BYTES));
        usedBytes += byteCount;
        totals.pendingBytes().add(byteCount);
    }

    /** Sends a reset, and bypasses TLS, whose close waits for the reader. The flush releases the unsent chunks. */
    @SuppressWarnings("FutureReturnValueIgnored") // The close of a socket does not wait.
    private void abortConnection(Channel channel) {
        removeWrite(channel);
        totals.closedCount().increment();
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.pipeline().firstContext().close();
            channel.flush();
        }
    }
}
