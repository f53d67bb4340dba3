package io.edgetopk.transport.http;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.Reloadable;
import io.edgetopk.transport.ThreadPools;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server, and the state that its connections share. */
public final class HttpServer {
    /** The longest key takes 24 KiB if each of its bytes is percent-encoded. */
    private static final int MAX_REQUEST_LINE_BYTES = 32_768;

    private static final int MAX_HEADER_BYTES = 16_384;

    /** Messages and header fields that wait behind a request, on all connections. One read can decode to 13,000. */
    private static final int MAX_PIPELINED_OBJECT_COUNT = 65_536;

    /** Connections above the limit that are kept briefly to receive a 503; further ones are closed at once. */
    private static final int MAX_REFUSED_CONNECTIONS = 256;

    /** The memory budget holds about two of the largest bodies, so more threads would only cause more refusals. */
    private static final int MAX_LARGE_BODY_THREADS = 2;

    private final HttpSettings settings;
    private final Router router;
    private final @Nullable Reloadable<HttpsCertificate> certificate;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicInteger pipelinedObjectCount = new AtomicInteger();
    private final BrowserPolicy browserPolicy;
    private final MemoryBudget budget;
    private final PendingWrites.Totals writeTotals = new PendingWrites.Totals(new LongAdder(), new LongAdder());
    private final Map<EventExecutor, PendingWrites> pendingWrites = new HashMap<>();
    private final Map<Integer, LongAdder> responseCounts = new ConcurrentHashMap<>();

    /** Its queue is bounded by the connections, each of which has one request in progress. */
    private final Executor largeBodyWorkers = ThreadPools.createOnDemandPool("large-body", MAX_LARGE_BODY_THREADS);

    HttpServer(List<? extends EventExecutor> loops, HttpSettings settings, Router router, Metrics metrics)
            throws IOException {
        this.settings = settings;
        this.router = router;
        browserPolicy = new BrowserPolicy(settings);
        budget = new MemoryBudget(settings.limits().maxBufferedBytes());
        long loopLimitBytes = settings.limits().maxPendingBytes() / loops.size();
        loops.forEach(loop -> pendingWrites.put(loop, new PendingWrites(loopLimitBytes, writeTotals)));
        certificate = settings.https().isPresent()
                ? HttpsCertificate.load(settings.https().get(), metrics)
                : null;
    }

    /**
     * Starts a server and adds its {@code edgetopk_http_*} metrics to {@code metrics}. It follows the changes of its certificate and token files.
     *
     * @throws IOException if the address cannot be bound, or is not loopback and the settings lack HTTPS or tokens
     */
    public static Listener start(EventLoops loops, HttpSettings settings, Router router, Metrics metrics)
            throws IOException {
        boolean isSecure = settings.https().isPresent() && !settings.tokens().isEmpty();
        if (!isSecure
                && !settings.allowsInsecure()
                && !Addresses.resolve(settings.address()).getAddress().isLoopbackAddress()) {
            throw new IOException(
                    "refusing to serve HTTP on non-loopback address " + Addresses.format(settings.address())
                            + " without HTTPS and a token; add --https-cert (or a node's --https) and a token file, or --allow-insecure-http on a trusted network");
        }
        var server = new HttpServer(loops.listLoops(), settings, router, metrics);
        server.registerMetrics(metrics);
        Listener listener = loops.listen(settings.address(), server::acceptConnection);
        Stream.concat(Stream.ofNullable(server.certificate), settings.tokens().listSources())
                .forEach(source -> listener.addCloseListener(source.startPolling()::close));
        return listener;
    }

    HttpSettings getSettings() {
        return settings;
    }

    Router getRouter() {
        return router;
    }

    BrowserPolicy getBrowserPolicy() {
        return browserPolicy;
    }

    /** Returns false if the limit is exceeded. The caller releases {@code objectCount} in either case. */
    boolean reservePipelinedObjects(int objectCount) {
        return pipelinedObjectCount.addAndGet(objectCount) <= MAX_PIPELINED_OBJECT_COUNT;
    }

    void releasePipelinedObjects(int objectCount) {
        pipelinedObjectCount.addAndGet(-objectCount);
    }

    RequestBody createBody(HttpRequest request, boolean isStored, Runnable stallHandler) {
        return new RequestBody(request, isStored, settings.limits(), budget, stallHandler);
    }

    PendingWrites getPendingWrites(Channel channel) {
        return Objects.requireNonNull(pendingWrites.get(channel.eventLoop()));
    }

    Executor getLargeBodyWorkers() {
        return largeBodyWorkers;
    }

    void countResponse(int status) {
        responseCounts.computeIfAbsent(status, key -> new LongAdder()).increment();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of the close.
    void acceptConnection(Channel channel) {
        int excessCount = connectionCount.incrementAndGet() - settings.limits().maxConnections();
        channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
        if (excessCount > MAX_REFUSED_CONNECTIONS) {
            channel.close();
            return;
        }
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        if (certificate != null) {
            channel.pipeline().addLast(certificate.get().context().newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ChunkedWriteHandler(), new LargeWriteSplitter());
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHeadersFactory(new BoundedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(new BoundedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()))
                .setMaxChunkSize(Integer.MAX_VALUE);
        channel.pipeline().addLast(new HttpServerCodec(decoding), new HttpConnection(this, channel, excessCount > 0));
    }

    private void registerMetrics(Metrics metrics) {
        settings.tokens().registerMetrics(metrics);
        metrics.addGauge("edgetopk_http_connections", "Open HTTP connections.", connectionCount::get);
        metrics.addGauge("edgetopk_http_buffered_bytes", "Memory held by requests in progress.", budget::getUsedBytes);
        metrics.addGauge(
                "edgetopk_http_pending_bytes",
                "Memory held by responses that readers have yet to accept.",
                writeTotals.pendingBytes()::sum);
        metrics.addCounter(
                "edgetopk_http_slow_readers_closed",
                "Connections closed to bound that memory.",
                writeTotals.closedCount()::sum);
        metrics.addCounter("edgetopk_http_responses", "HTTP responses by status code.", "status", () -> {
            Map<String, LongAdder> counts = new TreeMap<>();
            responseCounts.forEach((status, count) -> counts.put(status.toString(), count));
            return counts;
        });
    }
}
