package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.Json;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A ranking over a stream of access-log lines: its definition in JSON, and its part of a recount. */
record RecordRanking(String name, String definition, Function<Recount, ExpectedRanking> selector) {
    static final RecordRanking DEFAULT = new RecordRanking("default", "{}", Recount::getObjects);

    static final RecordRanking BACKFILLED =
            new RecordRanking("backfilled", "{\"window\": \"1h\"}", Recount::getObjects);

    /** With {@link #DEFAULT}, the six rankings of a content network. */
    static final List<RecordRanking> CDN = List.of(
            new RecordRanking("objects-5m", "{\"window\": \"5m\"}", Recount::getObjects),
            new RecordRanking("objects-1h", "{\"window\": \"1h\"}", Recount::getObjects),
            new RecordRanking("bytes-1h", "{\"window\": \"1h\", \"weight\": \"bytes\"}", Recount::getBytes),
            new RecordRanking("clients-5m", "{\"window\": \"5m\", \"key\": [\"client\"]}", Recount::getClients),
            new RecordRanking(
                    "errors-5m",
                    "{\"window\": \"5m\", \"key\": [\"path\"], \"where\": [\"status>=500\"]}",
                    Recount::getErrors));

    private static final int CONCURRENT_CREATION_COUNT = 16;
    private static final List<String> HOST_WINDOWS = List.of("5m", "1h", "all");

    /** Returns one ranking of each host's objects. Their windows alternate. */
    static List<RecordRanking> listHostRankings(Hosts hosts) {
        return IntStream.range(0, hosts.getCount())
                .mapToObj(host -> new RecordRanking(
                        "host-" + host,
                        "{\"window\": \"" + HOST_WINDOWS.get(host % HOST_WINDOWS.size()) + "\", \"where\": [\"host="
                                + Hosts.getName(host) + "\"]}",
                        recount -> recount.selectObjects(keyId -> hosts.findHost(keyId) == host)))
                .toList();
    }

    /** A creation waits for the site's next tick, so several are requested at once. */
    static void createAll(List<RecordRanking> rankings, SiteProcess site)
            throws InterruptedException, ExecutionException {
        var admin = new AdminClient(List.of(site.getCoordinatorUrl()), ClientOptions.createDefault());
        List<Callable<Object>> requests = rankings.stream()
                .<Callable<Object>>map(ranking -> () -> admin.put(
                        "/v1/admin/rankings/" + ranking.name, Json.MAPPER.readTree(ranking.definition), Object.class))
                .toList();
        ExecutorService threads = Executors.newFixedThreadPool(CONCURRENT_CREATION_COUNT);
        try {
            for (Future<Object> reply : threads.invokeAll(requests)) {
                reply.get();
            }
        } finally {
            threads.shutdown();
        }
    }
}
