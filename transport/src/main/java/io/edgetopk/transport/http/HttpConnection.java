package io.edgetopk.transport.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, confined to its I/O thread. It handles one request at a time; pipelined requests wait.
 *
 * <p>A request that is refused before its end gets the response at once, and the rest of its body is read and
 * discarded: closing a socket with unread data sends a reset, which can destroy the response in the client's buffer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners and channelInactive observe the results.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final Duration MAX_TIMER_INTERVAL = Duration.ofSeconds(15);
    private static final Duration OVER_LIMIT_TIMEOUT = Duration.ofSeconds(2);

    private final HttpServer server;
    private final Channel channel;
    private final boolean isOverLimit;
    private final long timeoutNanos;
    private final Future<?> timer;
    private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>();
    private @Nullable Exchange exchange;
    private long phaseStartNanos = System.nanoTime();
    private int pipelinedObjectCount;
    private boolean isDraining;
    private boolean isInputShutDown;

    /** One request and its response. It ends when the request is read and the response is written. */
    private static final class Exchange {
        final HttpRequest head;
        boolean keepsAlive;
        Router.@Nullable Match route;

        @Nullable
        Caller caller;

        /** Null once the request is answered. */
        @Nullable
        RequestBody body;

        boolean isRequestRead;
        boolean isHandlerRunning;
        boolean isResponseWritten;
        boolean isStreaming;

        Exchange(HttpRequest head) {
            this.head = head;
            keepsAlive = HttpUtil.isKeepAlive(head);
        }

        void releaseBody() {
            if (body != null) {
                body.release();
                body = null;
            }
        }
    }

    HttpConnection(HttpServer server, Channel channel, boolean isOverLimit) {
        this.server = server;
        this.channel = channel;
        this.isOverLimit = isOverLimit;
        timeoutNanos = (isOverLimit
                        ? OVER_LIMIT_TIMEOUT
                        : server.getSettings().limits().idleTimeout())
                .toNanos();
        long intervalNanos = Math.min(timeoutNanos / 4, MAX_TIMER_INTERVAL.toNanos());
        timer = channel.eventLoop()
                .scheduleWithFixedDelay(this::handleTimer, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        pipelinedMessages.add((HttpObject) message);
        drainMessages();
        if (!pipelinedMessages.isEmpty()) {
            int objectCount = 1 + countFields(message);
            pipelinedObjectCount += objectCount;
            if (!server.reservePipelinedObjects(objectCount)) {
                channel.close();
            }
        }
    }

    /** A client may close its direction of the connection and still wait for the responses. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputShutDown = true;
            drainMessages();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        server.getPendingWrites(channel).recordProgress(channel);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        timer.cancel(false);
        pipelinedMessages.forEach(ReferenceCountUtil::release);
        pipelinedMessages.clear();
        releasePipelinedObjects();
        if (exchange != null && !exchange.isHandlerRunning) {
            exchange.releaseBody();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause.getCause() instanceof IOException) {
            LOG.debug("HTTP connection from {} failed: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOG.warn("HTTP connection from {} failed: {}", channel.remoteAddress(), cause.toString());
        }
        context.close();
    }

    private void drainMessages() {
        if (isDraining) {
            return;
        }
        isDraining = true;
        try {
            while (!pipelinedMessages.isEmpty() && (exchange == null || !exchange.isRequestRead)) {
                HttpObject message = pipelinedMessages.remove();
                try {
                    handleMessage(message);
                } finally {
                    ReferenceCountUtil.release(message);
                }
            }
        } finally {
            isDraining = false;
        }
        if (pipelinedMessages.isEmpty()) {
            releasePipelinedObjects();
        }
        if (!isInputShutDown) {
            channel.config().setAutoRead(pipelinedMessages.isEmpty());
        } else if (exchange == null || !exchange.isRequestRead || exchange.isStreaming) {
            channel.close();
        }
    }

    private static int countFields(Object message) {
        if (message instanceof HttpRequest head) {
            return head.headers().size();
        }
        return message instanceof LastHttpContent last ? last.trailingHeaders().size() : 0;
    }

    private void releasePipelinedObjects() {
        if (pipelinedObjectCount > 0) {
            server.releasePipelinedObjects(pipelinedObjectCount);
            pipelinedObjectCount = 0;
        }
    }

    private void handleMessage(HttpObject message) {
        if (message instanceof HttpRequest head) {
            exchange = new Exchange(head);
            phaseStartNanos = System.nanoTime();
        }
        Exchange current = exchange;
        if (current == null) {
            return;
        }
        boolean isMalformed = message.decoderResult().isFailure();
        current.isRequestRead = message instanceof LastHttpContent || isMalformed;
        current.keepsAlive &= !isMalformed;
        if (current.body == null && !(message instanceof HttpRequest)) {
            finishIfComplete(current);
            return;
        }
        try {
            if (isMalformed) {
                throw new HttpException(
                        400,
                        "bad_request",
                        "malformed HTTP request: "
                                + message.decoderResult().cause().getMessage());
            }
            if (message instanceof HttpRequest) {
                startRequest(current);
            } else if (current.body != null) {
                current.body.append(((HttpContent) message).content());
            }
            if (current.isRequestRead) {
                dispatchRequest(current);
            }
        } catch (RuntimeException | Error e) { // Only a response releases the body of a handler that has begun.
            sendResponse(current, toErrorResponse(current, e));
        }
    }

    private void startRequest(Exchange current) {
        HttpRequest head = current.head;
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        try {
            checkAdmission(current);
            current.body = server.createBody(
                    head,
                    requireNonNull(current.route).readsBody(),
                    () -> channel.eventLoop().execute(() -> abortUpload(current)));
        } catch (HttpException e) {
            // The client may or may not send the body now, so the position of its next request is unknown.
            current.keepsAlive &= !expectsContinue;
            throw e;
        }
        if (expectsContinue) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void checkAdmission(Exchange current) {
        HttpRequest head = current.head;
        if (isOverLimit) {
            current.keepsAlive = false;
            int limit = server.getSettings().limits().maxConnections();
            throw new HttpException(503, "too_many_connections", "the server has reached maxConnections=" + limit);
        }
        QueryStringDecoder target = RequestTargets.decodeTarget(head.uri());
        current.route = server.getRouter()
                .findRoute(
                        head.method().name(), target.path(), target.parameters().keySet());
        server.getBrowserPolicy().checkRequest(head, current.route.scope());
        current.caller = new Caller(
                server.getSettings().tokens(),
                server.getRouter().getTokenStore(),
                current.route,
                head.headers().get(HttpHeaderNames.AUTHORIZATION));
        current.route = current.caller.admitRequest();
    }

    private void dispatchRequest(Exchange current) {
        Router.Match route = requireNonNull(current.route);
        RequestBody body = requireNonNull(current.body);
        Caller caller = requireNonNull(current.caller);
        var request = new Request(
                caller,
                current.head.headers(),
                route.pathParameters(),
                RequestTargets.decodeTarget(current.head.uri()).parameters(),
                body,
                channel.eventLoop(),
                this::checkClientClosed);
        current.isHandlerRunning = true;
        CompletionStage<Response> handled = body.decodeIfSmall()
                ? route.handler().handleRequest(request)
                : CompletableFuture.completedFuture(request)
                        .thenComposeAsync(
                                large -> {
                                    body.decode();
                                    return route.handler().handleRequest(large);
                                },
                                server.getLargeBodyWorkers());
        // A linearizable read can be what brings the revocation of its token to this replica.
        CompletionStage<Response> checked = current.head.method().equals(HttpMethod.GET)
                ? handled.whenComplete((response, failure) -> caller.checkAccess())
                : handled;
        checked.whenComplete((response, failure) -> {
            Response result = failure == null ? response : toErrorResponse(current, failure);
            if (channel.eventLoop().inEventLoop()) {
                sendResponse(current, result);
            } else {
                channel.eventLoop().execute(() -> sendResponse(current, result));
            }
        });
    }

    /** The event loop polls its sockets before it runs a task that it has scheduled itself, so it has read a pending FIN by then. */
    private CompletableFuture<Boolean> checkClientClosed() {
        var isClosed = new CompletableFuture<Boolean>();
        EventLoop loop = channel.eventLoop();
        loop.execute(() -> loop.schedule(
                () -> isClosed.complete(isInputShutDown || !channel.isActive()), 1, TimeUnit.MILLISECONDS));
        return isClosed;
    }

    private void abortUpload(Exchange current) {
        if (current.body != null && !current.isRequestRead) {
            current.keepsAlive = false;
            current.isRequestRead = true;
            var error = new HttpException(
                    408, "upload_stalled", "the body has stopped arriving, and other requests need its memory");
            sendResponse(current, toErrorResponse(current, error));
        }
    }

    private void sendResponse(Exchange current, Response routeResponse) {
        Response response = server.getRouter()
                .applyCrossOriginPolicy(
                        current.head.method().name(),
                        current.head.headers().get(HttpHeaderNames.ORIGIN),
                        routeResponse);
        current.isHandlerRunning = false;
        current.releaseBody();
        phaseStartNanos = System.nanoTime();
        server.countResponse(response.getStatus());
        Consumer<ServerEventStream> streamConsumer = response.getStreamConsumer();
        current.keepsAlive &= streamConsumer == null;
        HttpResponse message = response.toMessage(current.head.protocolVersion());
        HttpUtil.setKeepAlive(message.headers(), current.head.protocolVersion(), current.keepsAlive);
        ChannelFuture written = channel.writeAndFlush(message);
        if (streamConsumer != null && !current.head.method().equals(HttpMethod.HEAD)) {
            timer.cancel(false);
            current.isStreaming = true;
            streamConsumer.accept(new ServerEventStream(
                    channel,
                    server.getPendingWrites(channel),
                    response.isGzip(),
                    timeoutNanos,
                    requireNonNull(current.caller)::hasAccess));
            return;
        }
        server.getPendingWrites(channel).addWrite(response.getBody(), written);
        written.addListener(result -> {
            current.isResponseWritten = true;
            current.keepsAlive &= result.isSuccess();
            finishIfComplete(current);
        });
    }

    private void finishIfComplete(Exchange current) {
        if (!current.isRequestRead || !current.isResponseWritten) {
            return;
        }
        if (current.keepsAlive) {
            exchange = null;
            drainMessages();
        } else {
            channel.close();
        }
    }

    private void handleTimer() {
        if ((exchange == null || !exchange.isHandlerRunning) && System.nanoTime() - phaseStartNanos > timeoutNanos) {
            channel.close();
        }
    }

    private static Response toErrorResponse(Exchange current, Throwable failure) {
        if (current.route == null) {
            return toHttpException(failure).toResponse();
        }
        return current.route
                .errorFormat()
                .createResponse(
                        toHttpException(failure),
                        current.head.headers().get(HttpHeaderNames.CONTENT_TYPE, ""),
                        RequestTargets.decodeTarget(current.head.uri()).parameters());
    }

    private static HttpException toHttpException(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof HttpException refusal) {
            return refusal;
        }
        LOG.error("HTTP handler failed", cause);
        return new HttpException(500, "internal_error", "unexpected failure; see the server's log");
    }
}
