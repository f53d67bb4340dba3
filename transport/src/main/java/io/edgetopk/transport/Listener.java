package io.edgetopk.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A listening socket and the connections that it has accepted. */
public final class Listener implements AutoCloseable {
    private final ChannelGroup channels;
    private @Nullable Channel serverChannel;
    private @Nullable InetSocketAddress address;

    Listener(EventExecutor executor) {
        channels = new DefaultChannelGroup(executor, true);
    }

    void setServerChannel(Channel channel) {
        serverChannel = channel;
        address = (InetSocketAddress) channel.localAddress();
        channels.add(channel);
    }

    /** Runs {@code listener} on an I/O thread when the listening socket closes, as it also does with its event loops. */
    public void addCloseListener(Runnable listener) {
        requireNonNull(serverChannel).closeFuture().addListener(closed -> listener.run());
    }

    /** Closes {@code channel} with this listener. */
    public void addChannel(Channel channel) {
        channels.add(channel);
    }

    /** Returns the bound address, with the actual port if port 0 was requested. */
    public InetSocketAddress getAddress() {
        return requireNonNull(address);
    }

    /** Returns the host of {@code requested}, as it was configured, with the actual port. */
    public String formatBoundAddress(InetSocketAddress requested) {
        return Addresses.format(InetSocketAddress.createUnresolved(
                requested.getHostString(), getAddress().getPort()));
    }

    /** Closes the listening socket and every connection. Must not be called from an I/O thread. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
