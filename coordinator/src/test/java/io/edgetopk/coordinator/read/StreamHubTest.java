package io.edgetopk.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.TestCoordinators;
import io.edgetopk.coordinator.replication.UnavailableException;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real streams over a replica whose reads the test completes. */
@Timeout(60)
class StreamHubTest {
    private final BlockingQueue<CompletableFuture<AppliedState>> reads = new LinkedBlockingQueue<>();
    private final EventLoops loops = new EventLoops("test-http", 1);
    private StreamHub hub;

    @AfterEach
    void closeServer() {
        hub.close();
        loops.close();
    }

    @Test
    void sendsConfirmedVersionsOnceAndEndsWhenAReadFails() throws Exception {
        hub = new StreamHub(this::startRead, Long.MAX_VALUE);
        Stream<String> ids = openStream(5);
        for (long version : new long[] {5, 6, 6, 9}) {
            completeRead(version);
        }
        failRead();

        assertThat(ids).containsExactly("id: 6", "id: 9");
        await().until(() -> hub.getStreamCount() == 0);
    }

    @Test
    void streamDoesNotReceiveAReadThatBeganBeforeItOpened() throws Exception {
        hub = new StreamHub(this::startRead, Long.MAX_VALUE);
        Stream<String> firstIds = openStream(0);
        CompletableFuture<AppliedState> earlyRead = reads.take();
        Stream<String> secondIds = openStream(0);
        await().until(() -> hub.getStreamCount() == 2);
        earlyRead.complete(createState(1));
        completeRead(2);
        failRead();

        assertThat(firstIds).containsExactly("id: 1", "id: 2");
        assertThat(secondIds).containsExactly("id: 2");
    }

    @Test
    void readThatTookTooLongIsRepeatedOnce() throws Exception {
        hub = new StreamHub(this::startRead, -1);
        Stream<String> ids = openStream(0);
        completeRead(1);
        completeRead(2);
        failRead();

        assertThat(ids).containsExactly("id: 2");
    }

    private CompletableFuture<AppliedState> startRead() {
        var read = new CompletableFuture<AppliedState>();
        reads.add(read);
        return read;
    }

    private void completeRead(long version) throws InterruptedException {
        reads.take().complete(createState(version));
        hub.announceVersions(version + 1);
    }

    private void failRead() throws InterruptedException {
        reads.take().completeExceptionally(new UnavailableException("no leader"));
    }

    private Stream<String> openStream(long lastSeenVersion) throws Exception {
        var router = new Router()
                .addRoute(
                        "GET",
                        "/",
                        AccessScope.PUBLIC,
                        request -> Response.ofEventStream(stream -> hub.addStream(
                                stream,
                                new StreamHub.Subscription(
                                        "r",
                                        PublishedRanking::answer,
                                        answer -> Optional.of(
                                                answer.getEncoding(1).getEvent(answer.getVersion())),
                                        lastSeenVersion))));
        var listener = HttpServer.start(
                loops, HttpSettings.createPlain(Addresses.parse("127.0.0.1:0")), router, new Metrics());
        var request = HttpRequest.newBuilder(URI.create("http://" + Addresses.format(listener.getAddress()) + "/"));
        return TestCoordinators.HTTP
                .send(request.build(), BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("id: "));
    }

    private static AppliedState createState(long version) {
        var answer = new Answer(
                version,
                1,
                Answer.Status.LIVE,
                0,
                List.of(),
                null,
                List.of(),
                List.of(),
                List.of(),
                BigInteger.ZERO,
                null);
        AppliedState initial = AppliedState.INITIAL;
        var ranking = PublishedRanking.capture(
                "r",
                new RankingStatus(
                        1,
                        RankingDefinition.createDefault(1, false),
                        0,
                        answer,
                        null,
                        null,
                        answer,
                        EventCounts.ZERO,
                        true),
                null);
        return new AppliedState(
                version,
                false,
                new TreeMap<>(Map.of("r", ranking)),
                true,
                false,
                "",
                null,
                initial.statistics(),
                initial.expiry(),
                List.of(),
                0,
                initial.periods(),
                AppliedState.INITIAL.queries());
    }
}
