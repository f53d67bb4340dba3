package io.edgetopk.benchmarks.readload;

import io.edgetopk.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection of a {@link ReadLoad}. After any failure it connects to the next coordinator. Its state belongs
 * to one event loop.
 */
abstract class ReadConnection {
    private static final long RECONNECT_DELAY_MS = 100;

    final ReadLoad load;
    final ReadMeter meter;
    private final EventLoops loops;
    private final EventLoop loop;
    private final List<URI> urls;
    private int urlIndex;

    /** Null while there is no connection. Events of any other channel are ignored. */
    private @Nullable Channel channel;

    ReadConnection(ReadLoad load, EventLoops loops, int index, String path, ReadMeter meter) {
        this.load = load;
        this.meter = meter;
        this.loops = loops;
        urls = load.getSettings().urls().stream()
                .map(url -> URI.create(url.toString().replaceAll("/+$", "") + path))
                .toList();
        loop = loops.getNextLoop();
        urlIndex = index;
    }

    /** Adds the handlers that transform the body before {@link #handleContent}. */
    void addBodyDecoders(ChannelPipeline pipeline) {}

    abstract void handleConnected();

    abstract void handleResponseHead(HttpResponse response);

    abstract void handleContent(ByteBuf content) throws IOException;

    abstract void handleResponseEnd() throws IOException;

    abstract void handleFailure();

    final void connect() {
        loop.execute(this::openChannel);
    }

    final void checkVersion(long version, long minVersion) {
        load.checkVersion(getUrl(), version, minVersion);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of the close.
    final void closeConnection() {
        Channel closed = channel;
        channel = null;
        if (closed != null) {
            closed.close();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    final void sendRequest() {
        URI url = getUrl();
        String target = url.getRawPath() + (load.getSettings().requestsSummary() ? "?sites=summary" : "");
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
        request.headers().set(HttpHeaderNames.HOST, url.getRawAuthority());
        String token = load.getSettings().token();
        if (token != null) {
            request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        if (load.getSettings().acceptsGzip()) {
            request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
        }
        if (channel != null) {
            channel.writeAndFlush(request);
        }
    }

    /** Runs {@code task} after {@code delayNs}, unless the connection has failed by then. */
    final void scheduleOnConnection(Runnable task, long delayNs) {
        Channel current = channel;
        var unused = loop.schedule(
                () -> {
                    if (channel == current) {
                        task.run();
                    }
                },
                delayNs,
                TimeUnit.NANOSECONDS);
    }

    private URI getUrl() {
        return urls.get(urlIndex % urls.size());
    }

    private void openChannel() {
        URI url = getUrl();
        boolean isHttps = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : isHttps ? 443 : 80;
        ChannelFuture connected = loops.createBootstrap(loop)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(64, 2048, 1 << 18))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        ChannelPipeline pipeline = created.pipeline();
                        pipeline.addLast(
                                new ReadTimeoutHandler(ReadLoad.TIMEOUT_MS, TimeUnit.MILLISECONDS), new ByteCounter());
                        if (isHttps) {
                            pipeline.addLast(load.getTlsContext().newHandler(created.alloc(), url.getHost(), port));
                        }
                        var decoding = new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE);
                        pipeline.addLast(new HttpClientCodec(decoding, false, false));
                        addBodyDecoders(pipeline);
                        pipeline.addLast(new Handler());
                    }
                })
                .connect(url.getHost(), port);
        channel = connected.channel();
        connected.addListener(result -> {
            if (result.isSuccess()) {
                handleConnected();
            } else {
                failChannel(connected.channel(), result.cause());
            }
        });
    }

    private void failChannel(Channel failed, Throwable cause) {
        if (failed != channel || load.isStopped()) {
            return;
        }
        closeConnection();
        Throwable root = cause;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        load.recordError(getUrl() + ": "
                + Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName()));
        handleFailure();
        urlIndex++;
        scheduleOnConnection(this::openChannel, TimeUnit.MILLISECONDS.toNanos(RECONNECT_DELAY_MS));
    }

    private final class ByteCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (load.isMeasured(System.nanoTime())) {
                meter.addBytes(((ByteBuf) message).readableBytes());
            }
            context.fireChannelRead(message);
        }
    }

    private final class Handler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            if (context.channel() != channel || load.isStopped()) {
                return;
            }
            if (message.decoderResult().isFailure()) {
                throw new IOException("malformed or truncated HTTP response");
            }
            if (message instanceof HttpResponse response) {
                if (!response.status().equals(HttpResponseStatus.OK)) {
                    throw new IOException("HTTP " + response.status());
                }
                handleResponseHead(response);
            }
            if (message instanceof HttpContent content) {
                handleContent(content.content());
            }
            if (message instanceof LastHttpContent) {
                handleResponseEnd();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failChannel(context.channel(), new IOException("the server closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failChannel(context.channel(), cause);
        }
    }
}
