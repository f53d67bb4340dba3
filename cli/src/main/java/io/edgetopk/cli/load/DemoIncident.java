package io.edgetopk.cli.load;

import io.edgetopk.cli.QueryText;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.QueryClient;
import io.edgetopk.client.RecordProducer;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** The end of the demo: a few clients attack one object, and queries find them afterwards. */
final class DemoIncident {
    static final List<String> RETAINED_FIELDS = List.of("key", "client", "status", "bytes");

    private static final String ATTACKED_KEY = "/login";
    private static final int ROW_COUNT = 5;

    /** The requests that each client sends to each site. */
    private static final Map<String, Integer> REQUEST_COUNTS = Map.of(
            "203.0.113.7", 9000, "203.0.113.21", 7000, "203.0.113.58", 6500, "198.51.100.4", 40, "192.0.2.80", 25);

    private static final int MIN_ATTACK_COUNT = 1000;

    private DemoIncident() {}

    /** Returns true if the query has found exactly the requests that were sent. */
    static boolean runIncident(List<URI> siteUrls, List<URI> coordinatorUrls, PrintWriter out) throws IOException {
        out.printf(
                "%nAn incident: %s is attacked at every site. No ranking counts clients, so look back:%n",
                ATTACKED_KEY);
        out.printf("$ edgetopk explain %s --by client,status --since 1m%n", ATTACKED_KEY);
        out.flush();
        for (URI siteUrl : siteUrls) {
            sendRequests(siteUrl);
        }
        var queries = new QueryClient(coordinatorUrls, ClientOptions.createDefault());
        String clientsId = queries.startQuery(createQuery("client"));
        QueryAnswer statuses = queries.runQuery(createQuery("status"));
        QueryAnswer clients = queries.awaitAnswer(clientsId, progress -> {});
        QueryText.printTable(clients, true, out);
        QueryText.printTable(statuses, false, out);
        QueryText.formatWarnings(clients).forEach(out::println);
        boolean isExact = clients.ranking().size() == REQUEST_COUNTS.size()
                && clients.ranking().stream()
                        .allMatch(entry -> entry.countMin()
                                == (long) siteUrls.size() * REQUEST_COUNTS.getOrDefault(entry.key(), 0));
        out.printf(
                "%n%s%n",
                isExact
                        ? "PASSED       the query found every request that was sent"
                        : "FAILED       the query differs from what was sent");
        return isExact;
    }

    private static void sendRequests(URI siteUrl) throws IOException {
        try (var producer = new RecordProducer(siteUrl, ClientOptions.createDefault(), List.of(), null)) {
            for (Map.Entry<String, Integer> client : REQUEST_COUNTS.entrySet()) {
                int status = client.getValue() >= MIN_ATTACK_COUNT ? 401 : 200;
                for (int index = 0; index < client.getValue(); index++) {
                    producer.add(Map.of("key", ATTACKED_KEY, "client", client.getKey(), "status", status));
                }
            }
        }
    }

    private static QuerySpec createQuery(String field) {
        var match = new QuerySpec.Match(List.of("key"), null, ATTACKED_KEY);
        return new QuerySpec(List.of(field), null, null, null, null, List.of(match), "1m", null, ROW_COUNT);
    }
}
