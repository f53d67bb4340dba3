package io.edgetopk.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/** A group of I/O threads: epoll on Linux, NIO elsewhere. Closing it closes all of its connections. */
public final class EventLoops implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int CONNECT_TIMEOUT_MS = 1500;

    private final boolean usesEpoll = Epoll.isAvailable();
    private final EventLoopGroup group;
    private final HostResolvers resolvers;

    public EventLoops(String threadName, int threadCount) {
        this(threadName, threadCount, InetAddress::getByName);
    }

    EventLoops(String threadName, int threadCount, HostResolvers.Lookup lookup) {
        resolvers = new HostResolvers(lookup);
        group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns one of the threads, in round-robin order. */
    public EventLoop getNextLoop() {
        return group.next();
    }

    public List<EventExecutor> listLoops() {
        return StreamSupport.stream(group.spliterator(), false).toList();
    }

    /** Returns a client bootstrap whose connections run on {@code loop}. */
    public Bootstrap createBootstrap(EventLoop loop) {
        return new Bootstrap()
                .group(loop)
                .resolver(resolvers)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .channel(usesEpoll ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    public Bootstrap createDatagramBootstrap(EventLoop loop) {
        return new Bootstrap().group(loop).channel(usesEpoll ? EpollDatagramChannel.class : NioDatagramChannel.class);
    }

    /** Returns bootstraps whose sockets can bind one UDP port: one for each thread, or only one without epoll. */
    public List<Bootstrap> createSharedDatagramBootstraps() {
        if (!usesEpoll) {
            return List.of(createDatagramBootstrap(getNextLoop()));
        }
        return listLoops().stream()
                .map(loop -> createDatagramBootstrap((EventLoop) loop).option(EpollChannelOption.SO_REUSEPORT, true))
                .toList();
    }

    /**
     * Listens on {@code address} and passes each accepted connection to {@code initializer}.
     *
     * @throws IOException with a message that names the address and the cause, such as a port in use
     */
    public Listener listen(InetSocketAddress address, Consumer<Channel> initializer) throws IOException {
        return listen(address, initializer, AcceptLimiter.Budget.PROCESS);
    }

    Listener listen(InetSocketAddress address, Consumer<Channel> initializer, AcceptLimiter.Budget budget)
            throws IOException {
        InetSocketAddress resolved = Addresses.resolve(address);
        Listener listener = new Listener(group.next());
        ChannelFuture bound = new ServerBootstrap()
                .group(group)
                .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .handler(new AcceptLimiter(budget))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        listener.addChannel(channel);
                        initializer.accept(channel);
                    }
                })
                .bind(resolved)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + Addresses.format(address) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        listener.setServerChannel(bound.channel());
        return listener;
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
