package io.edgetopk.workload.load;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.RankingModel;
import io.edgetopk.workload.history.HistoryEntry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two readers of each ranking at each coordinator, and one that polls its current view. A subscription receives the versions and gives their delay. A polling
 * loop gives reads with a known start time, which are what can prove that an answer is older or staler than promised.
 * Rankings that are created or deleted during the run are noticed within a polling interval.
 */
public final class AnswerReaders {
    private static final Logger LOG = LoggerFactory.getLogger(AnswerReaders.class);

    private static final long MEAN_POLL_INTERVAL_MS = 250;

    /** Long enough that a paused replica answers a request that it received before it was deposed. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(20);

    private final Workers workers;
    private final List<URI> urls;
    private final Consumer<HistoryEntry> history;
    private final ClientOptions streamOptions;
    private final ClientOptions pollOptions;
    private final TopKReader definitionReader;
    private final String processId = UUID.randomUUID().toString().substring(0, 4);
    private final Set<String> readNames = new HashSet<>();
    private Map<String, RankingSpec> definitions = Map.of();

    private AnswerReaders(
            Workers workers, List<URI> urls, LoadSettings.ClientFactory clients, Consumer<HistoryEntry> history)
            throws IOException {
        this.workers = workers;
        this.urls = urls;
        this.history = history;
        streamOptions =
                clients.createBuilder().retryTimeout(ClientOptions.UNLIMITED).build();
        pollOptions = clients.createBuilder()
                .requestTimeout(POLL_TIMEOUT)
                .retryTimeout(Duration.ZERO)
                .build();
        definitionReader = new TopKReader(urls, streamOptions);
    }

    public static void startReading(
            Workers workers, List<URI> urls, LoadSettings.ClientFactory clients, Consumer<HistoryEntry> history)
            throws IOException {
        var readers = new AnswerReaders(workers, urls, clients, history);
        workers.startTask("rankings", () -> {
            do {
                readers.updateDefinitions();
            } while (workers.sleepUntil(RunClock.getTimeMs() + MEAN_POLL_INTERVAL_MS));
        });
    }

    private void updateDefinitions() throws IOException {
        Map<String, RankingSpec> current = RankingDefinitions.fetchDefinitions(definitionReader);
        Set<String> names = new HashSet<>(readNames);
        names.addAll(current.keySet());
        for (String name : names) {
            if (!Objects.equals(current.get(name), definitions.get(name))) {
                history.accept(new HistoryEntry.Definition(RunClock.getTimeMs(), name, current.get(name)));
            }
            if (readNames.add(name)) {
                urls.forEach(url -> startReaders(name, url));
            }
        }
        definitions = current;
    }

    private void startReaders(String ranking, URI url) {
        String streamId = "stream-" + processId + "@" + url.getAuthority();
        var subscriber = new TopKReader(List.of(url), streamOptions, ranking);
        repeatRead(
                streamId,
                startedAtMs -> subscriber.streamTopK(answer -> recordAnswer(ranking, streamId, startedAtMs, answer)));

        String pollerId = "poller-" + processId + "@" + url.getAuthority();
        var poller = new AdminClient(List.of(url), pollOptions); // TopKReader would discard an older version.
        String path = ranking.equals(RankingModel.DEFAULT_NAME) ? "/v1/topk" : "/v1/rankings/" + ranking;
        repeatRead(pollerId, startedAtMs -> recordAnswer(ranking, pollerId, startedAtMs, poller.get(path, TopK.class)));
        String view = ranking + RankingModel.CURRENT_SUFFIX;
        repeatRead(
                pollerId,
                startedAtMs ->
                        recordAnswer(view, pollerId, startedAtMs, poller.get("/v1/rankings/" + view, TopK.class)));
    }

    private interface ReadOperation {
        void readAnswers(long startedAtMs) throws IOException;
    }

    /** Random intervals sample every phase of the coordinator's tick. A deleted ranking may be created again. */
    private void repeatRead(String readerId, ReadOperation operation) {
        workers.startTask(readerId, () -> {
            do {
                try {
                    operation.readAnswers(RunClock.getTimeMs());
                } catch (IOException e) {
                    if (e instanceof ApiException response
                            && !response.isRetryable()
                            && response.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
                        throw e;
                    }
                    LOG.debug("{}: {}", readerId, e.getMessage());
                }
            } while (workers.sleepUntil(
                    RunClock.getTimeMs() + ThreadLocalRandom.current().nextLong(2 * MEAN_POLL_INTERVAL_MS)));
        });
    }

    private void recordAnswer(String ranking, String readerId, long startedAtMs, TopK answer) {
        history.accept(new HistoryEntry.Answer(
                RunClock.getTimeMs(), ranking, readerId, startedAtMs, answer.version(), answer));
    }
}
