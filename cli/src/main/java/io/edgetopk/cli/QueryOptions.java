package io.edgetopk.cli;

import io.edgetopk.client.QueryClient;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code query} and {@code explain} share, and how both run their queries and show the answers. */
final class QueryOptions {
    private static final Logger LOG = LoggerFactory.getLogger(QueryOptions.class);

    /** Progress is logged at most this often, so a quick query logs none. */
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "The start of the interval, such as 2027-01-08T10:00:00Z or 10m. Default: 5m before --until.")
    private @Nullable String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Its exclusive end, in the same forms. Default: now.")
    private @Nullable String until;

    @Option(
            names = "--match",
            paramLabel = "FIELD=VALUE",
            description =
                    "Count only records whose field is exactly this text, such as a row of an earlier answer. Repeatable.")
    private List<String> matches = List.of();

    @Option(names = "--k", paramLabel = "K", description = "The number of ranked keys. Default: ${DEFAULT-VALUE}.")
    private int k = 20;

    @Mixin
    private CoordinatorOptions coordinators;

    @Mixin
    private ListingOptions listing;

    private long progressLoggedNanos;

    CoordinatorOptions getCoordinators() {
        return coordinators;
    }

    /** Returns the query of these options that ranks {@code projection}, over the records that also meet {@code otherMatches}. */
    QuerySpec createQuery(RankingSpec projection, List<QuerySpec.Match> otherMatches) {
        List<QuerySpec.Match> allMatches = new ArrayList<>(otherMatches);
        for (String text : matches) {
            String[] parts = text.split("=", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("--match has '" + text + "'; expected FIELD=VALUE");
            }
            allMatches.add(new QuerySpec.Match(List.of(parts[0]), null, parts[1]));
        }
        return new QuerySpec(
                projection.key(),
                projection.separator(),
                projection.where(),
                projection.weight(),
                projection.sites(),
                allMatches,
                since,
                until,
                k);
    }

    /**
     * Runs {@code queries} side by side over the interval of the first, and prints their answers. Returns the exit code, which is 1 if one
     * is not proved. The queries are cancelled if the command fails or is interrupted.
     */
    int runQueries(List<QuerySpec> queries) throws IOException {
        var client = new QueryClient(
                coordinators.getUrls(), coordinators.createBuilder().build());
        Queue<String> runningIds = new ConcurrentLinkedQueue<>();
        var canceller = new Thread(() -> cancelQueries(client, runningIds), "cancel");
        Runtime.getRuntime().addShutdownHook(canceller);
        try {
            runningIds.add(client.startQuery(queries.get(0)));
            QuerySpec first = client.getAnswer(runningIds.element()).query();
            for (QuerySpec query : queries.subList(1, queries.size())) {
                runningIds.add(client.startQuery(query.withInterval(first.from(), first.to())));
            }
            progressLoggedNanos = System.nanoTime();
            boolean areAllProved = true;
            for (int index = 0; index < queries.size(); index++) {
                QueryAnswer answer = client.awaitAnswer(runningIds.element(), this::logProgress);
                runningIds.remove();
                boolean isFirst = index == 0;
                listing.printListing(answer, output -> QueryText.printTable(answer, isFirst, output));
                QueryText.formatWarnings(answer).forEach(LOG::warn);
                areAllProved &= answer.status() != TopK.Status.BLOCKED;
            }
            return areAllProved ? 0 : 1;
        } finally {
            cancelQueries(client, runningIds);
        }
    }

    private void logProgress(double progress) {
        if (System.nanoTime() - progressLoggedNanos > PROGRESS_INTERVAL_NANOS) {
            progressLoggedNanos = System.nanoTime();
            LOG.info(
                    "The sites have scanned {}% of their records{}",
                    (int) (100 * progress), progress < 1 ? "" : "; proving the order");
        }
    }

    private static void cancelQueries(QueryClient client, Queue<String> queryIds) {
        try {
            for (String queryId = queryIds.poll(); queryId != null; queryId = queryIds.poll()) {
                client.cancelQuery(queryId);
            }
        } catch (IOException e) {
            queryIds.clear();
            LOG.warn("Cannot cancel a query, which ends by itself: {}", e.getMessage());
        }
    }
}
