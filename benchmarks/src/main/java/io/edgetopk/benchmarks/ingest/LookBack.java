package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.QueryClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.client.api.TopK;
import io.edgetopk.client.api.WanCounters;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Times queries and a backfill over all that a loaded site has retained. */
final class LookBack {
    private static final int K = 20;
    private static final long POLL_INTERVAL_MS = 50;

    /** An id is the object's rank minus 1. */
    private static final List<Integer> QUERIED_KEY_IDS = List.of(0, 99);

    private final SiteProcess site;
    private final Workload workload;
    private final List<URI> urls;
    private final Map<Integer, QueryAnswer> answersByKeyId = new LinkedHashMap<>();
    private Instant queryEnd = Instant.EPOCH;

    LookBack(SiteProcess site, Workload workload) {
        this.site = site;
        this.workload = workload;
        urls = List.of(site.getCoordinatorUrl());
    }

    /** Returns the report. The site has {@link RecordRanking#BACKFILLED} afterwards. */
    String measureAll() throws IOException, InterruptedException, ExecutionException {
        // Every batch with an earlier time has been saved.
        queryEnd = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(1);
        var report = new StringBuilder();
        for (int keyId : QUERIED_KEY_IDS) {
            report.append(measureQuery(keyId));
        }
        return report + measureBackfill();
    }

    void checkQueries(RecordLoad load) {
        BitSet laterBatches = load.selectBatches(queryEnd.toEpochMilli());
        SiteStream stream = workload.openStream(0);
        RecordFields fields = workload.getRecordFields(0);
        var keyIds = new int[RecordLoad.BATCH_SIZE];
        answersByKeyId.forEach((keyId, answer) -> {
            var counts = new long[RecordFields.CLIENT_COUNT];
            for (long start = 0; start < load.getSentEventCount(); start += keyIds.length) {
                if (!laterBatches.get((int) (start / keyIds.length))) {
                    stream.readKeyIds(start, keyIds, keyIds.length);
                    for (int index = 0; index < keyIds.length; index++) {
                        if (keyIds[index] == keyId) {
                            counts[fields.getClient(start + index)]++;
                        }
                    }
                }
            }
            new ExpectedRanking(RecordFields::formatClient, counts).checkEntries(answer.ranking(), K);
        });
    }

    private String measureQuery(int keyId) throws IOException {
        var match = new QuerySpec.Match(
                List.of("key"), null, workload.getKeyFormat().getKey(keyId));
        var query =
                new QuerySpec(List.of("client"), null, null, null, null, List.of(match), "20m", queryEnd.toString(), K);
        long startBytes = getWanBytes();
        long startNanos = System.nanoTime();
        QueryAnswer answer = new QueryClient(urls, ClientOptions.createDefault()).runQuery(query);
        answersByKeyId.put(keyId, answer);
        return String.format(
                Locale.ROOT,
                "The clients of object %d took %.1f s and %,d WAN bytes, with the live reports.%n",
                keyId + 1,
                getSecondsSince(startNanos),
                getWanBytes() - startBytes);
    }

    private long getWanBytes() throws IOException {
        WanCounters counters = new AdminClient(List.of(site.getSiteUrl()), ClientOptions.createDefault())
                .get("/v1/status", SiteStatus.class)
                .wan();
        return counters.bytesSent() + counters.bytesReceived();
    }

    private String measureBackfill() throws IOException, InterruptedException, ExecutionException {
        var admin = new AdminClient(urls, ClientOptions.createDefault());
        var reader = new TopKReader(urls, ClientOptions.createDefault(), RecordRanking.BACKFILLED.name());
        long lineCount = new TopKReader(urls, ClientOptions.createDefault())
                .getTopK()
                .sites()
                .get(0)
                .watermark();
        long startNanos = System.nanoTime();
        RecordRanking.createAll(List.of(RecordRanking.BACKFILLED), site);
        while (!isFilled(reader.getTopK())) {
            if (admin.get("/v1/rankings", RankingList.class).rankings().stream()
                    .anyMatch(ranking ->
                            ranking.backfill() != null && ranking.backfill().incompleteSites() > 0)) {
                throw new IOException(
                        "the backfill has a gap, because the site has not retained every line: lower --preload-rate");
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return String.format(
                Locale.ROOT,
                "The backfill of %,d lines was published after %.1f s.",
                lineCount,
                getSecondsSince(startNanos));
    }

    private static boolean isFilled(TopK answer) {
        return answer.sites().get(0).first() == 1 && answer.sites().get(0).watermark() > 0;
    }

    private static double getSecondsSince(long startNanos) {
        return (double) (System.nanoTime() - startNanos) * 1e-9;
    }
}
