package io.edgetopk.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection that receives server-sent events. It keeps only the latest event, so its memory is bounded. */
final class EventStream implements AutoCloseable {
    private static final String DATA_FIELD = "data:";

    private final URI uri;
    private final Duration timeout;
    private final CompletableFuture<HttpResponse<InputStream>> response;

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
        this.response = client.sendAsync(request, BodyHandlers.ofInputStream());
    }

    /**
     * Connects, and waits for the first event.
     *
     * @param timeout the longest wait for a line. The coordinator sends comments while the ranking is unchanged.
     */
    static EventStream open(HttpClient client, HttpRequest request, Duration timeout) throws IOException {
        var stream = new EventStream(client, request, timeout);
        var readerThread = new Thread(stream::readEvents, "edgetopk-stream");
        readerThread.setDaemon(true);
        readerThread.start();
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
        var unused = response.thenAccept(received -> {
            try {
                received.body().close(); // Ends the reader thread.
            } catch (IOException e) {
                fail(e);
            }
        });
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

    private void readEvents() {
        try (InputStream rawBody = response.join().body();
                var lines = new BufferedReader(
                        new InputStreamReader(Endpoints.openBody(response.join(), rawBody), UTF_8))) {
            var data = new StringBuilder();
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                handleLine(line, data);
            }
            fail(new IOException(uri + ": the server closed the stream"));
        } catch (ApiException e) {
            fail(e);
        } catch (IOException | CancellationException e) {
            fail(Endpoints.describeFailure(uri, e));
        } catch (CompletionException e) {
            fail(Endpoints.describeFailure(uri, Objects.requireNonNullElse(e.getCause(), e)));
        }
    }

    private synchronized void handleLine(String line, StringBuilder data) {
        lastLineNs = System.nanoTime();
        if (line.startsWith(DATA_FIELD)) {
            data.append(line, DATA_FIELD.length(), line.length()).append('\n');
        } else if (line.isEmpty() && !data.isEmpty()) {
            latestEvent = data.toString();
            data.setLength(0);
            notifyAll();
        }
    }
}
