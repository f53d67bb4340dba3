package io.edgetopk.benchmarks.coordinator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Readers on plain sockets, because a general HTTP client costs more CPU for each response than the coordinator does.
 * Each reader checks that versions do not go back.
 */
final class ReadLoad {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: (\\d+)");
    private static final Pattern VERSION = Pattern.compile("\"version\":(\\d+)");
    private static final Pattern EVENT_ID = Pattern.compile("id: (\\d+)\n");
    private static final int HEAD_BYTES = 512;

    private final List<URI> urls;
    private final long endNanos;
    private final Histogram latencyMicros = new ConcurrentHistogram(3);
    private final LongAdder failureCount = new LongAdder();
    private final AtomicLong highestVersion = new AtomicLong();

    /** Readers are spread evenly over {@code urls}. */
    ReadLoad(List<URI> urls, double seconds) {
        this.urls = urls;
        endNanos = System.nanoTime() + (long) (seconds * 1e9);
    }

    Histogram getLatencyMicros() {
        return latencyMicros;
    }

    /** Returns the number of refused requests and of streams that ended. */
    long getFailureCount() {
        return failureCount.sum();
    }

    /** Sends requests on a fixed schedule. Latency runs from the scheduled time, so a stall counts in full. */
    void runRequests(int connectionCount, int requestsPerSecond) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime() + 1_000_000_000;
        long spacingNanos = 1_000_000_000 / requestsPerSecond;
        runReaders(connectionCount, (index, socket) -> {
            var buffer = new byte[1 << 16];
            for (long dueNanos = startNanos + index * spacingNanos;
                    dueNanos < endNanos;
                    dueNanos += connectionCount * spacingNanos) {
                while (System.nanoTime() < dueNanos) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                readAnswer(socket, buffer);
                latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
            }
        });
    }

    /** Reads streams. Latency runs from the leader's stamp, which a version is, to the first byte of its event. */
    void runStreams(int streamCount) throws InterruptedException, ExecutionException {
        runReaders(streamCount, (index, socket) -> {
            sendRequest(socket, "/v1/topk/stream");
            var buffer = new byte[1 << 16];
            long previousVersion = 0;
            while (System.nanoTime() < endNanos) {
                String text = new String(
                        buffer, 0, Math.max(0, socket.getInputStream().read(buffer)), US_ASCII);
                if (text.startsWith("HTTP/1.1 503") || text.isEmpty()) {
                    failureCount.increment();
                    return;
                }
                Matcher id = EVENT_ID.matcher(text);
                if (id.find()) {
                    long version = Long.parseLong(id.group(1));
                    checkVersion(version, previousVersion + 1);
                    if (previousVersion != 0) {
                        latencyMicros.recordValue(1000 * Math.max(0, System.currentTimeMillis() - version));
                    }
                    previousVersion = version;
                }
            }
        });
    }

    private void readAnswer(Socket socket, byte[] buffer) throws IOException {
        long minimumVersion = highestVersion.get();
        sendRequest(socket, "/v1/topk");
        InputStream input = socket.getInputStream();
        int length = 0;
        String head = "";
        while (!head.contains("\r\n\r\n{") || head.lastIndexOf(',') < head.indexOf('{')) {
            length += readSome(input, buffer, length);
            head = decodeHead(buffer, length);
        }
        long responseLength = head.indexOf("\r\n\r\n") + 4 + findNumber(CONTENT_LENGTH, head);
        for (long readLength = length; readLength < responseLength; ) {
            readLength += readSome(input, buffer, 0);
        }
        if (head.startsWith("HTTP/1.1 200")) {
            long version = findNumber(VERSION, head);
            checkVersion(version, minimumVersion);
            highestVersion.accumulateAndGet(version, Math::max);
        } else {
            failureCount.increment();
        }
    }

    private void runReaders(int readerCount, Reader reader) throws InterruptedException, ExecutionException {
        List<Callable<Integer>> tasks = new ArrayList<>();
        for (int index = 0; index < readerCount; index++) {
            int readerIndex = index;
            URI url = urls.get(index % urls.size());
            tasks.add(() -> {
                try (var socket = new Socket(url.getHost(), url.getPort())) {
                    socket.setTcpNoDelay(true);
                    reader.readUntilEnd(readerIndex, socket);
                }
                return readerIndex;
            });
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Integer> result : threads.invokeAll(tasks)) {
                result.get();
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private static void sendRequest(Socket socket, String path) throws IOException {
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
    }

    private static int readSome(InputStream input, byte[] buffer, int offset) throws IOException {
        int length = input.read(buffer, offset, buffer.length - offset);
        if (length < 0) {
            throw new EOFException("the coordinator closed the connection");
        }
        return length;
    }

    private static String decodeHead(byte[] buffer, int length) {
        return new String(buffer, 0, Math.min(length, HEAD_BYTES), US_ASCII);
    }

    private static long findNumber(Pattern pattern, String text) throws IOException {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new IOException("no " + pattern + " in " + text);
        }
        return Long.parseLong(matcher.group(1));
    }

    private static void checkVersion(long version, long minimumVersion) {
        if (version < minimumVersion) {
            throw new IllegalStateException("read version=" + version + ", expected at least " + minimumVersion);
        }
    }

    private interface Reader {
        void readUntilEnd(int index, Socket socket) throws IOException;
    }
}
