package io.edgetopk.benchmarks.readload;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.workload.check.Promise;
import io.edgetopk.workload.check.Violations;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Loads coordinators with requests on a fixed schedule and with stream readers. It reads only the version of each
 * answer, because parsing the rest would cost more CPU time than serving it.
 */
public final class ReadLoad {
    /** The longest silence of a connection, and the longest wait for outstanding answers at the end. */
    static final int TIMEOUT_MS = 5000;

    private static final long NS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_INTERVAL_MS = 20;
    private static final int MAX_ERROR_COUNT = 10;

    private final ReadLoadSettings settings;
    private final SslContext tlsContext;
    private final AtomicLong highestVersion = new AtomicLong();
    private final Violations violations = new Violations();
    private final Set<String> errors = new CopyOnWriteArraySet<>();
    private final long startNs;
    private final long measurementStartNs;
    private final long endNs;
    private volatile boolean isStopped;

    private ReadLoad(ReadLoadSettings settings) throws IOException {
        this.settings = settings;
        Path caFile = settings.caFile();
        SslContextBuilder tls = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        tlsContext = (caFile == null ? tls : tls.trustManager(caFile.toFile())).build();
        startNs = System.nanoTime();
        measurementStartNs = startNs + settings.warmup().toNanos();
        endNs = measurementStartNs + settings.duration().toNanos();
    }

    public static ReadLoadReport run(ReadLoadSettings settings) throws IOException, InterruptedException {
        try (var loops = new EventLoops("read-load", Runtime.getRuntime().availableProcessors())) {
            return new ReadLoad(settings).runReaders(loops);
        }
    }

    private ReadLoadReport runReaders(EventLoops loops) throws InterruptedException {
        var requestMeter = new ReadMeter();
        var streamMeter = new ReadMeter();
        // At least one request a second on each connection, so that none times out while it is idle.
        int connectionCount = Math.min(settings.connectionCount(), settings.requestsPerSecond());
        List<RequestReader> requesters = IntStream.range(0, connectionCount)
                .mapToObj(index -> new RequestReader(this, loops, index, connectionCount, requestMeter))
                .toList();
        List<StreamReader> subscribers = IntStream.range(0, settings.streamCount())
                .mapToObj(index -> new StreamReader(this, loops, index, streamMeter))
                .toList();
        requesters.forEach(ReadConnection::connect);
        subscribers.forEach(ReadConnection::connect);

        TimeUnit.NANOSECONDS.sleep(endNs - System.nanoTime());
        long lastVersion = Math.max(1, highestVersion.get());
        waitUntil(() -> requesters.stream().allMatch(RequestReader::isFinished)
                && subscribers.stream().allMatch(stream -> stream.getVersion() >= lastVersion));
        isStopped = true;

        requestMeter.addFailures(
                countRequestsBefore(endNs) - countRequestsBefore(measurementStartNs) - requestMeter.getAnswerCount());
        long behindCount = subscribers.stream()
                .filter(stream -> stream.getVersion() < lastVersion)
                .count();
        streamMeter.addFailures(behindCount);
        List<String> allErrors = new ArrayList<>(errors);
        if (behindCount > 0) {
            allErrors.add(behindCount + " streams lacked the last version " + TIMEOUT_MS + " ms after the end");
        }
        if (!requesters.stream().allMatch(RequestReader::isFinished)) {
            allErrors.add("requests were still unanswered " + TIMEOUT_MS + " ms after the end");
        }
        return new ReadLoadReport(
                requestMeter.createFigures(settings.duration()),
                streamMeter.createFigures(settings.duration()),
                violations.toList(),
                allErrors);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
        while (!condition.getAsBoolean() && System.nanoTime() < deadlineNs) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /** Returns the time at which the request with the zero-based {@code requestIndex} is due. */
    long getScheduledNs(long requestIndex) {
        long rate = settings.requestsPerSecond();
        return startNs + requestIndex / rate * NS_PER_SECOND + requestIndex % rate * NS_PER_SECOND / rate;
    }

    /** Returns the number of requests that {@link #getScheduledNs} puts before {@code timeNs}. */
    private long countRequestsBefore(long timeNs) {
        long rate = settings.requestsPerSecond();
        long elapsedNs = timeNs - startNs;
        return elapsedNs / NS_PER_SECOND * rate
                + (elapsedNs % NS_PER_SECOND * rate + NS_PER_SECOND - 1) / NS_PER_SECOND;
    }

    ReadLoadSettings getSettings() {
        return settings;
    }

    SslContext getTlsContext() {
        return tlsContext;
    }

    boolean isMeasured(long timeNs) {
        return timeNs >= measurementStartNs && !isAfterEnd(timeNs);
    }

    boolean isAfterEnd(long timeNs) {
        return timeNs >= endNs;
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Returns the highest version that any reader has received, or 0. */
    long getHighestVersion() {
        return highestVersion.get();
    }

    void checkVersion(URI url, long version, long minVersion) {
        if (version < minVersion) {
            violations.add(Promise.P3, url + " returned version=" + version + ", expected at least " + minVersion);
        } else if (version > highestVersion.get()) {
            highestVersion.accumulateAndGet(version, Math::max);
        }
    }

    void recordError(String message) {
        if (errors.size() < MAX_ERROR_COUNT) {
            errors.add(message);
        }
    }
}
