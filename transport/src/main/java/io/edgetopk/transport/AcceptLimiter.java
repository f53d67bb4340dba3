package io.edgetopk.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of one listener that would take the descriptors which the process needs for its files. It runs
 * on the accepting thread, so a burst cannot pass the limit while the other threads are busy.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    /**
     * The accepted connections of a process. Together they may take three quarters of its descriptors, and those of one
     * listener five eighths.
     */
    record Budget(AtomicInteger connectionCount, LongSupplier descriptorLimit) {
        static final Budget PROCESS = new Budget(new AtomicInteger(), () -> ProcessLimit.DESCRIPTOR_COUNT);
    }

    /** Loads the management classes on first use, which would otherwise delay each start. */
    private static final class ProcessLimit {
        static final long DESCRIPTOR_COUNT =
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                                && system.getMaxFileDescriptorCount() > 0
                        ? system.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE;
    }

    private static final Logger LOG = LoggerFactory.getLogger(AcceptLimiter.class);

    /** These fit any limit under which a JVM runs. */
    private static final int UNCHECKED_CONNECTION_COUNT = 64;

    private final Budget budget;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private boolean hasWarned;

    AcceptLimiter(Budget budget) {
        this.budget = budget;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The listener is all that depends on the close.
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        var channel = (Channel) accepted;
        if (isAtLimit()) {
            channel.unsafe().closeForcibly(); // It has no event loop yet.
            if (!hasWarned) {
                hasWarned = true;
                LOG.warn(
                        "Closing connections to {} beyond {}: raise the limit of {} open files (ulimit -n)",
                        context.channel().localAddress(),
                        connectionCount.get(),
                        budget.descriptorLimit().getAsLong());
            }
            return;
        }
        addConnections(1);
        context.fireChannelRead(channel);
        channel.closeFuture().addListener(closed -> addConnections(-1));
    }

    private boolean isAtLimit() {
        int totalCount = budget.connectionCount().get();
        if (totalCount < UNCHECKED_CONNECTION_COUNT) {
            return false;
        }
        long descriptorLimit = budget.descriptorLimit().getAsLong();
        return totalCount >= descriptorLimit / 4 * 3 || connectionCount.get() >= descriptorLimit / 8 * 5;
    }

    private void addConnections(int count) {
        connectionCount.addAndGet(count);
        budget.connectionCount().addAndGet(count);
    }
}
