package io.edgetopk.workload.load;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.history.HistoryEntry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two readers for each coordinator. A subscription receives the versions and gives their delay. A polling loop gives
 * reads with a known start time, which are what can prove that an answer is older or staler than promised.
 */
public final class AnswerReaders {
    private static final Logger LOG = LoggerFactory.getLogger(AnswerReaders.class);
    private static final long MEAN_POLL_INTERVAL_MS = 250;

    /** Long enough that a paused replica answers a request that it received before it was deposed. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(20);

    private AnswerReaders() {}

    public static void startReading(
            Workers workers, List<URI> urls, LoadSettings.ClientFactory clients, Consumer<HistoryEntry> history)
            throws IOException {
        ClientOptions streamOptions =
                clients.createBuilder().retryTimeout(ClientOptions.UNLIMITED).build();
        ClientOptions pollOptions = clients.createBuilder()
                .requestTimeout(POLL_TIMEOUT)
                .retryTimeout(Duration.ZERO)
                .build();
        String processId = UUID.randomUUID().toString().substring(0, 4);
        for (URI url : urls) {
            String streamId = "stream-" + processId + "@" + url.getAuthority();
            String pollerId = "poller-" + processId + "@" + url.getAuthority();
            TopKReader subscriber = new TopKReader(List.of(url), streamOptions);
            // TopKReader would discard an older version, and so hide the violation.
            AdminClient poller = new AdminClient(List.of(url), pollOptions);
            long subscribedAtMs = RunClock.getTimeMs();
            workers.startTask(
                    streamId,
                    () -> subscriber.streamTopK(answer -> history.accept(toEntry(streamId, subscribedAtMs, answer))));
            workers.startTask(pollerId, () -> pollAnswers(workers, pollerId, poller, history));
        }
    }

    private static void pollAnswers(
            Workers workers, String readerId, AdminClient client, Consumer<HistoryEntry> history)
            throws IOException, InterruptedException {
        // Random intervals sample every phase of the coordinator's tick.
        while (workers.sleepUntil(
                RunClock.getTimeMs() + ThreadLocalRandom.current().nextLong(2 * MEAN_POLL_INTERVAL_MS))) {
            long startedAtMs = RunClock.getTimeMs();
            try {
                history.accept(toEntry(readerId, startedAtMs, client.get("/v1/topk", TopK.class)));
            } catch (IOException e) {
                if (e instanceof ApiException response && !response.isRetryable()) {
                    throw e;
                }
                LOG.debug("{}: {}", readerId, e.getMessage());
            }
        }
    }

    private static HistoryEntry toEntry(String readerId, long startedAtMs, TopK answer) {
        return new HistoryEntry.Answer(RunClock.getTimeMs(), readerId, startedAtMs, answer.version(), answer);
    }
}
