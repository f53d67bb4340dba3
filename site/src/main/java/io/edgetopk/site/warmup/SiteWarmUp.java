package io.edgetopk.site.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.ingest.BatchSink;
import io.edgetopk.site.ingest.IngestApi;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.InMemoryConnection;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Posts synthetic batches to a store in memory and reads its cuts, so that the JVM has loaded and compiled that code before a
 * site's first events (journal/cold-site.md). It shares no state with the site, and opens no data file or socket.
 */
public final class SiteWarmUp implements BatchSink {
    /** The JVM compiles a method after 200 calls. */
    static final int BATCH_COUNT = 300;

    /** The JVM optimizes a method after 5,000 calls. That must wait for the site's own records, or they are parsed 10% slower. */
    static final int BATCH_SIZE = 10;

    private static final int MAX_RANKING_COUNT = 4;

    private static final int BATCHES_PER_CUT = 20;
    private static final int LARGEST_KEY_COUNT = 400;
    private static final int KEY_COUNT = 1_000_000;
    private static final long WINDOW_MS = 300_000;
    private static final long TIME_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final SiteStore store;
    private final SplittableRandom random = new SplittableRandom(1);

    private SiteWarmUp(SiteStore store) {
        this.store = store;
    }

    /**
     * Returns the number of events that it has posted. It ends after the current batch once {@code isCancelled}.
     *
     * @param active the site's projections, so that no code is compiled for kinds of rankings that it lacks
     */
    public static long run(ActiveProjections active, BooleanSupplier isCancelled) throws IOException {
        List<RankingCatalog.Entry> rankings = new ArrayList<>();
        for (RecordProjection projection :
                active.projections().stream().limit(MAX_RANKING_COUNT).toList()) {
            Window window = active.needsEventTimes() ? Window.Sliding.withDefaultStep(WINDOW_MS) : Window.ALL;
            rankings.add(new RankingCatalog.Entry(
                    rankings.size(),
                    "r" + rankings.size(),
                    new RankingDefinition(projection, window, RankingDefinition.DEFAULT_K, false)));
        }
        StoreSettings settings = StoreSettings.forMemoryLimit(64 << 20);
        try (SiteStore store = SiteStore.open(new ScratchDisk(), settings, Runnable::run, new SplittableRandom(1))) {
            store.saveRegistrationAndSync(new Registration(1, 1, false, 1, new RankingCatalog(1, rankings, false)));
            new SiteWarmUp(store).postBatches(rankings, isCancelled);
            return store.getWatermark();
        }
    }

    @Override
    public CompletableFuture<AppendResult> submitBatch(EventBatch batch) {
        var result = new CompletableFuture<AppendResult>();
        batch.setTimeMs(TIME_MS);
        store.append(batch, result::complete);
        store.commit();
        return result;
    }

    @Override
    public boolean isAccepting() {
        return true;
    }

    @Override
    public ActiveProjections getProjections() {
        return store.getProjections();
    }

    private void postBatches(List<RankingCatalog.Entry> rankings, BooleanSupplier isCancelled) throws IOException {
        var router = new Router();
        new IngestApi("warm-up", () -> "", () -> 0, this, () -> 0, new Metrics()).register(router);
        HttpLimits limits = HttpLimits.DEFAULT.withBodyLimits(IngestApi.MAX_BODY_BYTES, IngestApi.MAX_BODY_BYTES);
        try (var connection = new InMemoryConnection(router, limits)) {
            for (int sequence = 1; sequence <= BATCH_COUNT && !isCancelled.getAsBoolean(); sequence++) {
                connection.sendRequest(createRequest(sequence));
                if (sequence % BATCHES_PER_CUT == 0) {
                    rankings.forEach(ranking -> readCut(store.sealCut(ranking.id(), 0)));
                }
            }
        }
    }

    private static void readCut(Cut cut) {
        cut.getCounts(cut.findLargest(0, LARGEST_KEY_COUNT, Long.MAX_VALUE).keys().stream()
                .map(KeyCount::key)
                .toList());
    }

    /** Alternates between plain keys and an access log, with skewed keys of several lengths. */
    private byte[] createRequest(int sequence) {
        boolean isLog = sequence % 2 == 0;
        var body = new StringBuilder();
        for (int line = 0; line < BATCH_SIZE; line++) {
            int object = (int) Math.pow(KEY_COUNT, random.nextDouble());
            body.append(isLog ? "192.0.2.1 - - [01/Jan/2027:00:00:00 +0000] \"GET /" : "/")
                    .append("segment/".repeat(object % 8))
                    .append(object);
            if (isLog) {
                body.append(" HTTP/1.1\" ")
                        .append(line % 10 == 0 ? "404 " : "200 ")
                        .append(object)
                        .append(" \"-\" \"agent\"");
            }
            body.append('\n');
        }
        return ("POST /v1/events?format=" + (isLog ? "combined" : "keys") + " HTTP/1.1\r\nHost: localhost\r\n"
                        + "Content-Type: text/plain\r\nProducer-Id: p\r\nProducer-Sequence: " + sequence
                        + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }
}
