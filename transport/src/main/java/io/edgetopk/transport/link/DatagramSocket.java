package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket. A failure to send or receive is a lost datagram, which the link repairs. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // As above.
final class DatagramSocket {
    private static final Logger LOG = LoggerFactory.getLogger(DatagramSocket.class);

    /** Holds about 3,000 reports, and those of a tick arrive together. Linux limits it to net.core.rmem_max. */
    private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

    /** Netty's default, which exceeds any valid datagram. */
    private static final int READ_BUFFER_BYTES = 2048;

    /** The thread also serves its share of the TLS links. After only 16 datagrams, the default, their work would fill the buffer. */
    private static final int MAX_DATAGRAMS_PER_READ = 1024;

    private final ChannelFuture bound;

    /** Starts to bind. {@code receiver} gets each datagram and its source, on {@code loop}. */
    DatagramSocket(
            EventLoops loops,
            EventLoop loop,
            InetSocketAddress address,
            BiConsumer<byte[], InetSocketAddress> receiver) {
        this(loops.createDatagramBootstrap(loop), address, receiver);
    }

    DatagramSocket(Bootstrap bootstrap, InetSocketAddress address, BiConsumer<byte[], InetSocketAddress> receiver) {
        bound = bootstrap
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(READ_BUFFER_BYTES).maxMessagesPerRead(MAX_DATAGRAMS_PER_READ))
                .handler(new SimpleChannelInboundHandler<DatagramPacket>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                        receiver.accept(ByteBufUtil.getBytes(packet.content()), packet.sender());
                    }

                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        LOG.debug("UDP socket {} failed: {}", address, cause.toString());
                    }
                })
                .bind(address);
    }

    ChannelFuture getBound() {
        return bound;
    }

    void send(byte[] datagram, InetSocketAddress destination) {
        if (bound.isSuccess() && bound.channel().isWritable()) {
            bound.channel().writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), destination));
        }
    }

    void close() {
        bound.channel().close();
    }
}
