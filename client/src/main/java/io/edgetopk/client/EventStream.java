package io.edgetopk.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection that receives server-sent events. It keeps only the latest event, so its memory is bounded. */
final class EventStream implements AutoCloseable {
    private static final String DATA_FIELD = "data:";

    private final URI uri;
    private final Duration timeout;
    private final CompletableFuture<?> response;

    private @Nullable String latestEvent;
    private @Nullable IOException failure;
    private long lastLineNs = System.nanoTime();

    /** The connection closed, failed or went silent after its first event. */
    static final class EndedException extends IOException {
        private static final long serialVersionUID = 1;

        EndedException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private EventStream(HttpClient client, HttpRequest request, Duration timeout) {
        this.uri = request.uri();
        this.timeout = timeout;
        this.response = client.sendAsync(request, this::createBodySubscriber);
    }

    /**
     * Connects, and waits for the first event.
     *
     * @param timeout the longest wait for a line. The coordinator sends comments while the ranking is unchanged.
     */
    static EventStream open(HttpClient client, HttpRequest request, Duration timeout) throws IOException {
        var stream = new EventStream(client, request, timeout);
        var unused = stream.response.whenComplete((result, cause) -> stream.fail(
                cause == null
                        ? new IOException(request.uri() + ": the server closed the stream")
                        : Endpoints.describeFailure(
                                request.uri(), Objects.requireNonNullElse(cause.getCause(), cause))));
        try {
            stream.waitForEvent();
        } catch (IOException e) {
            stream.close();
            throw e;
        }
        return stream;
    }

    /** Waits for an event that has not been returned yet, and returns its data. */
    synchronized String takeLatestEvent() throws IOException {
        try {
            String event = waitForEvent();
            latestEvent = null;
            return event;
        } catch (IOException e) {
            throw Thread.currentThread().isInterrupted() ? e : new EndedException(e);
        }
    }

    @Override
    public void close() {
        response.cancel(true);
    }

    private synchronized String waitForEvent() throws IOException {
        while (latestEvent == null) {
            if (failure != null) {
                throw failure;
            }
            long remainingNs = lastLineNs + timeout.toNanos() - System.nanoTime();
            if (remainingNs <= 0) {
                throw new IOException(uri + ": no data for " + timeout.toMillis() + " ms");
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
            } catch (InterruptedException e) {
                throw Endpoints.convertInterrupt();
            }
        }
        return latestEvent;
    }

    private synchronized void fail(IOException cause) {
        if (failure == null) {
            failure = cause;
            notifyAll();
        }
    }

    private BodySubscriber<Void> createBodySubscriber(ResponseInfo info) {
        if (info.statusCode() == 200) {
            return BodySubscribers.fromLineSubscriber(new LineSubscriber());
        }
        return BodySubscribers.mapping(BodySubscribers.ofByteArray(), body -> {
            fail(ApiException.fromResponse(uri, info.statusCode(), info.headers(), body));
            return null;
        });
    }

    private final class LineSubscriber implements Flow.Subscriber<String> {
        private final StringBuilder data = new StringBuilder();

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(String line) {
            synchronized (EventStream.this) {
                lastLineNs = System.nanoTime();
                if (line.startsWith(DATA_FIELD)) {
                    data.append(line, DATA_FIELD.length(), line.length()).append('\n');
                } else if (line.isEmpty() && !data.isEmpty()) {
                    latestEvent = data.toString();
                    data.setLength(0);
                    EventStream.this.notifyAll();
                }
            }
        }

        // The response future reports both ends of the stream.
        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onComplete() {}
    }
}
