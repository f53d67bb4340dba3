package io.edgetopk.client;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one ranking from the first coordinator that answers. A call never returns a version older than one that this
 * reader had delivered when the call began, even through a caching proxy. Thread-safe.
 */
public final class TopKReader {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final String DEFAULT_RANKING = "default";

    private final Endpoints endpoints;
    private final ClientOptions options;
    private final boolean requestsSummary;
    private final String rankingPath;

    /** Coordinators of version 0.1 serve the default ranking only as {@code /v1/topk}. */
    private final String answerPath;

    private final AtomicLong newestVersion;
    private final AtomicLong newestCurrentVersion;
    private final AtomicLong newestReachableVersion;
    private final AtomicLong newestPrefixVersion;

    /** Creates a reader of the ranking {@code default} from the replicas at the base URLs {@code coordinatorUrls}. */
    public TopKReader(List<URI> coordinatorUrls, ClientOptions options) {
        this(coordinatorUrls, options, DEFAULT_RANKING);
    }

    /** If no ranking is named {@code rankingName}, the calls throw an {@link ApiException} with status 404. */
    public TopKReader(List<URI> coordinatorUrls, ClientOptions options, String rankingName) {
        this.endpoints = new Endpoints(coordinatorUrls, options, DEFAULT_REQUEST_TIMEOUT);
        this.options = options;
        this.rankingPath = "/v1/rankings/" + Endpoints.encodeComponent(rankingName);
        this.answerPath = rankingName.equals(DEFAULT_RANKING) ? "/v1/topk" : rankingPath;
        this.requestsSummary = false;
        this.newestVersion = new AtomicLong(-1);
        this.newestCurrentVersion = new AtomicLong(-1);
        this.newestReachableVersion = new AtomicLong(-1);
        this.newestPrefixVersion = new AtomicLong(-1);
    }

    private TopKReader(TopKReader full) {
        this.endpoints = full.endpoints;
        this.options = full.options;
        this.rankingPath = full.rankingPath;
        this.answerPath = full.answerPath;
        this.requestsSummary = true;
        this.newestVersion = full.newestVersion;
        this.newestCurrentVersion = full.newestCurrentVersion;
        this.newestReachableVersion = full.newestReachableVersion;
        this.newestPrefixVersion = full.newestPrefixVersion;
    }

    /**
     * Returns a view of this reader whose answers have a {@link TopK#siteSummary} in place of the sites that are fresh and complete.
     * Their size does not grow with the number of sites.
     */
    public TopKReader withSiteSummary() {
        return new TopKReader(this);
    }

    /** Returns the definition and status of every ranking of the cluster. */
    public RankingList listRankings() throws IOException {
        return endpoints.get("/v1/rankings", RankingList.class);
    }

    /** Returns the best exact answer that is fresh, also while sites are down. Its {@link TopK#scope} says what it covers. */
    public TopK getCurrent() throws IOException {
        return getNewest(rankingPath + "/current", newestCurrentVersion);
    }

    /** Like {@link #getCurrent}, with {@link TopK#eventRate} and {@link TopK.Entry#rate}. */
    public TopK getCurrentWithRates() throws IOException {
        return getNewest(rankingPath + "/current?rates=true", newestCurrentVersion);
    }

    /** Returns the last ranking that was proved over all sites. A lost site can block it. */
    public TopK getTopK() throws IOException {
        return getNewest(answerPath, newestVersion);
    }

    /** Returns the current ranking over the reachable sites only. */
    public TopK getReachableTopK() throws IOException {
        return getNewest(answerPath + "/reachable", newestReachableVersion);
    }

    /** Returns the longest leading part of the ranking over all sites that is proved at current watermarks. */
    public TopK getPrefix() throws IOException {
        return getNewest(rankingPath + "/prefix", newestPrefixVersion);
    }

    /** Returns the last stored answer at or before {@code time}. The error code is {@code no_history} if there is none. */
    public TopK getTopKAt(Instant time) throws IOException {
        return endpoints.get(addSitesParameter(rankingPath + "/history?at=" + time), TopK.class);
    }

    /**
     * Returns the answer of the calendar period that contains {@code time}, or without it of the last period that has
     * ended. The error code is {@code no_history} if there is none.
     */
    public PeriodAnswer getPeriod(@Nullable Instant time) throws IOException {
        return endpoints.get(
                addSitesParameter(rankingPath + "/history?period=" + (time == null ? "last" : time)),
                PeriodAnswer.class);
    }

    /** Returns the rank and count of {@code key} in each answer that was stored between {@code from} and {@code to}. */
    public KeyHistory getKeyHistory(String key, Instant from, Instant to) throws IOException {
        return endpoints.get(
                rankingPath + "/history?key=" + Endpoints.encodeComponent(key) + "&from=" + from + "&to=" + to,
                KeyHistory.class);
    }

    /** Returns the count of {@code key}, ranked or not, in total and at each site. */
    public KeyTotal countKey(String key) throws IOException {
        return countKey(key, null);
    }

    /** Like {@link #countKey(String)}, and also sums the sites by their value of a non-null {@code groupLabel}. */
    public KeyTotal countKey(String key, @Nullable String groupLabel) throws IOException {
        String grouping = groupLabel == null ? "" : "&group_by=" + Endpoints.encodeComponent(groupLabel);
        return endpoints.get(rankingPath + "/count?key=" + Endpoints.encodeComponent(key) + grouping, KeyTotal.class);
    }

    /**
     * Calls {@code listener} on this thread with the current version and then with newer ones, across failovers. A
     * listener that is slower than the coordinator skips versions. Interrupt the thread to stop.
     *
     * @throws IOException always, in the end: on an interrupt, on a refusal such as 401, or when no coordinator has
     *     served the stream for the retry timeout
     */
    public void streamTopK(Consumer<TopK> listener) throws IOException {
        streamAnswers(answerPath + "/stream", newestVersion, listener);
    }

    /** Like {@link #streamTopK}, for the answers of {@link #getCurrent}. */
    public void streamCurrent(Consumer<TopK> listener) throws IOException {
        streamAnswers(rankingPath + "/current/stream", newestCurrentVersion, listener);
    }

    /** Like {@link #streamTopK}, for the answers of {@link #getCurrentWithRates}. */
    public void streamCurrentWithRates(Consumer<TopK> listener) throws IOException {
        streamAnswers(rankingPath + "/current/stream?rates=true", newestCurrentVersion, listener);
    }

    private void streamAnswers(String path, AtomicLong newestSeen, Consumer<TopK> listener) throws IOException {
        long deliveredVersion = -1;
        while (true) {
            // The stream is opened without Last-Event-ID: its first event proves that the replica is current.
            try (EventStream stream =
                    endpoints.retry(Endpoints::isTransient, baseUrl -> openStream(baseUrl + addSitesParameter(path)))) {
                while (true) {
                    TopK answer = Json.MAPPER.readValue(stream.takeLatestEvent(), TopK.class);
                    long newest = newestSeen.accumulateAndGet(answer.version(), Math::max);
                    if (answer.version() == newest && newest > deliveredVersion) {
                        deliveredVersion = newest;
                        listener.accept(answer);
                    }
                }
            } catch (EventStream.EndedException e) {
                options.retryListener.accept(e);
                endpoints.skipPreferredServer();
            }
        }
    }

    private EventStream openStream(String url) throws IOException {
        HttpRequest request = endpoints
                .createRequest(url)
                .header("Accept", "text/event-stream")
                .build();
        return EventStream.open(options.getHttpClient(), request, endpoints.getRequestTimeout());
    }

    private String addSitesParameter(String path) {
        return requestsSummary ? path + (path.contains("?") ? "&" : "?") + "sites=summary" : path;
    }

    private TopK getNewest(String path, AtomicLong newest) throws IOException {
        long minVersion = newest.get();
        TopK answer = endpoints.retry(Endpoints::isTransient, baseUrl -> {
            TopK received = endpoints.exchange(
                    endpoints.createRequest(baseUrl + addSitesParameter(path)).build(), TopK.class);
            if (received.version() < minVersion) {
                throw new IOException(
                        baseUrl + path + ": version=" + received.version() + " is older than " + minVersion);
            }
            return received;
        });
        newest.accumulateAndGet(answer.version(), Math::max);
        return answer;
    }
}
