package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Follows every ranking's stream on some replicas, and writes each new version to a file. Thread-safe. */
final class AnswerRecorder implements AutoCloseable {
    private static final int RETRY_INTERVAL_MS = 100;
    private static final int NOT_FOUND = 404;

    /** A line of the file. */
    record ReceivedAnswer(long epochMs, String rankingName, TopK answer) {}

    private final OutputStream output;
    private final int siteCount;
    private final ExecutorService readers = Executors.newCachedThreadPool();
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final Map<String, Long> highestVersions = new HashMap<>();
    private final Set<String> liveRankings = new HashSet<>();
    private volatile @Nullable IOException failure;

    /** A ranking that does not exist yet is followed from its creation. */
    AnswerRecorder(FleetPlan plan, List<URI> urls, ClientOptions options, Path file) throws IOException {
        output = new GZIPOutputStream(Files.newOutputStream(file));
        siteCount = plan.siteCount();
        for (String name : plan.listRankings().keySet()) {
            for (URI url : urls) {
                readers.execute(() -> followStream(new TopKReader(List.of(url), options, name), name));
            }
        }
    }

    /** Returns whether {@code answer} is live, and counts events of {@code siteCount} sites. */
    static boolean isLiveAtAllSites(TopK answer, int siteCount) {
        return answer.status() == TopK.Status.LIVE
                && answer.sites().stream().filter(site -> site.watermark() > 0).count() == siteCount;
    }

    /** Returns how many rankings have had an answer that {@link #isLiveAtAllSites}. */
    synchronized int countLiveRankings() {
        return liveRankings.size();
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            readers.shutdownNow();
        }
        CompletableFuture.runAsync(writer::shutdown, writer).join();
        output.close();
        if (failure != null) {
            throw failure;
        }
    }

    private void followStream(TopKReader reader, String name) {
        while (!readers.isShutdown()) {
            try {
                reader.streamTopK(answer -> recordIfNew(new ReceivedAnswer(System.currentTimeMillis(), name, answer)));
            } catch (IOException e) {
                // A replica that does not answer shows as a delay.
                if (e instanceof ApiException refusal
                        && refusal.getStatusCode() < 500
                        && refusal.getStatusCode() != NOT_FOUND) {
                    failure = e;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MS));
            }
        }
    }

    private synchronized void recordIfNew(ReceivedAnswer received) {
        long version = received.answer().version();
        if (readers.isShutdown() || version <= highestVersions.getOrDefault(received.rankingName(), -1L)) {
            return;
        }
        highestVersions.put(received.rankingName(), version);
        if (isLiveAtAllSites(received.answer(), siteCount)) {
            liveRankings.add(received.rankingName());
        }
        writer.execute(() -> {
            try {
                output.write(Json.toBytes(received));
                output.write('\n');
            } catch (IOException e) {
                failure = e;
            }
        });
    }
}
