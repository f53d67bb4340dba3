package io.edgetopk.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.FakeSite.Fault;
import io.edgetopk.client.api.IngestAck;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTest {
    private static final ClientOptions OPTIONS = ClientOptions.createDefault();

    @AutoClose
    private final FakeSite site = new FakeSite();

    @Test
    void countsEachKeyOfConcurrentWritersOnceDespiteRefusalsAndLostAcks() throws Exception {
        var random = new Random(1);
        site.setFaults(() -> Fault.ALL.get(random.nextInt(Fault.ALL.size())));
        var expected = new ArrayList<String>();
        var writers = new ArrayList<Callable<Void>>();
        var executor = Executors.newCachedThreadPool();
        try (var producer = new Producer(site.getUrl(), OPTIONS)) {
            for (int writer = 0; writer < 4; writer++) {
                var keys = new ArrayList<String>();
                for (int i = 0; i < 20_000; i++) {
                    keys.add("/a/key/that/is/long/enough/to/fill/several/batches/" + writer + "/" + i);
                }
                expected.addAll(keys);
                writers.add(() -> {
                    for (String key : keys) {
                        producer.add(key);
                    }
                    return null;
                });
            }
            for (Future<Void> result : executor.invokeAll(writers)) {
                result.get();
            }
            producer.flush();
            assertThat(producer.getSavedKeyCount()).isEqualTo(expected.size());
        } finally {
            executor.shutdown();
        }
        assertThat(site.getKeys().stream().sorted().toList())
                .isEqualTo(expected.stream().sorted().toList());
    }

    /** 1 MiB is the default limit of nginx. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 10_000})
    void dividesBatchesThatAProxyRefuses(int maxBodySize) throws IOException {
        site.setMaxBodySize(maxBodySize);
        List<String> keys = IntStream.range(0, 15_000)
                .mapToObj(i -> "\uFEFF" + "k".repeat(80) + i)
                .toList();
        try (var producer = new Producer(site.getUrl(), OPTIONS, Duration.ofDays(1))) {
            for (String key : keys) {
                producer.add(key);
            }
        }
        assertThat(site.getKeys()).isEqualTo(keys);
    }

    @Test
    void sendsRecordsAndCountsTheRejectedOnes() throws IOException {
        try (var producer = new RecordProducer(site.getUrl(), OPTIONS, List.of("host", "request.path"), "time")) {
            producer.add(Map.of("host", "a"));
            producer.flush();
            producer.add(Map.of("host", "a", "request", Map.of("path", "/é"), "time", Instant.EPOCH));
            producer.add(Map.of("host", "b", "request", Map.of("path", "/"), "time", "yesterday"));
            producer.flush();
            assertThat(producer.getSavedRecordCount()).isEqualTo(1);
            assertThat(producer.getRejectedRecordCount()).isEqualTo(2);
        }
        assertThat(site.getKeys()).containsExactly("a/é");
    }

    @Test
    void countsTheRejectedRecordsOfASavedBatchWhoseRetryIsTooLarge() throws IOException {
        site.setFaults(() -> {
            site.setFaults(() -> FakeSite.Fault.NONE);
            site.setMaxBodySize(10);
            return FakeSite.Fault.LOSE_ACK;
        });
        var sender = new LineSender(new SiteClient(site.getUrl(), OPTIONS), "format=json&key_field=url");
        sender.sendLines("\n{\"url\":\"/a\"}\n{}\n".getBytes(StandardCharsets.UTF_8));
        assertThat(site.getKeys()).containsExactly("/a");
        assertThat(List.of(sender.getSavedCount(), sender.getRejectedCount())).containsExactly(1L, 1L);
    }

    @Test
    void sendsAfterTheLingerTimeWithoutFlush() throws IOException {
        try (var producer = new Producer(site.getUrl(), OPTIONS)) {
            producer.add("a");
            await().untilAsserted(() -> assertThat(site.getKeys()).containsExactly("a"));
        }
    }

    @Test
    void preservesKeysThatLookLikeFraming() throws IOException {
        List<String> keys = List.of("\uFEFFa", "b\r", "\r", " c\t", "é😀?", "x".repeat(8192));
        try (var producer = new Producer(site.getUrl(), OPTIONS, Duration.ofDays(1))) {
            for (String key : keys) {
                producer.add(key);
            }
        }
        assertThat(site.getKeys()).isEqualTo(keys);
    }

    @Test
    void refusesInvalidKeysAndStaysUsable() throws IOException {
        try (var producer = new Producer(site.getUrl(), OPTIONS)) {
            for (String key : List.of("", "a\nb", "\uD800", "x".repeat(8193))) {
                assertThatThrownBy(() -> producer.add(key)).isInstanceOf(IllegalArgumentException.class);
            }
            producer.add("valid");
        }
        assertThat(site.getKeys()).containsExactly("valid");
    }

    @Test
    void failsEveryLaterCallAfterTheRetryTimeout() throws IOException {
        site.setFaults(() -> Fault.REFUSE);
        var producer = new Producer(
                site.getUrl(),
                ClientOptions.builder().retryTimeout(Duration.ofMillis(100)).build());
        producer.add("a");
        assertThatThrownBy(producer::flush).hasMessageContaining("HTTP 503 unavailable");
        assertThatThrownBy(() -> producer.add("b")).hasMessageContaining("HTTP 503 unavailable");
        assertThatThrownBy(producer::close).hasMessageContaining("HTTP 503 unavailable");
        assertThat(producer.getSavedKeyCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void throwsTheFailureOfItsBodyFromTryWithResources(boolean isRefused) {
        site.setFaults(() -> isRefused ? Fault.REFUSE : Fault.LOSE_ACK);
        assertThatThrownBy(() -> {
                    try (var producer = new Producer(
                            site.getUrl(),
                            ClientOptions.builder().retryTimeout(Duration.ZERO).build())) {
                        producer.add("a");
                        producer.flush();
                    }
                })
                .isInstanceOf(isRefused ? ApiException.class : IOException.class);
    }

    @Test
    void refusesKeysAfterClose() throws IOException {
        var producer = new Producer(site.getUrl(), OPTIONS);
        producer.close();
        producer.close();
        assertThatThrownBy(() -> producer.add("a")).hasMessageContaining("closed");
    }

    @Test
    void waitsForRetryAfterAndSendsTheToken() throws IOException {
        var requestTimesNs = new CopyOnWriteArrayList<Long>();
        var tokens = new CopyOnWriteArrayList<String>();
        try (var server = new FakeServer(exchange -> {
            requestTimesNs.add(System.nanoTime());
            tokens.add(exchange.getRequestHeaders().getFirst("Authorization"));
            if (requestTimesNs.size() == 1) {
                exchange.getResponseHeaders().add("Retry-After", "1");
                FakeServer.sendError(exchange, 429, "overloaded");
            } else {
                FakeServer.sendJson(exchange, 200, new IngestAck("s1", 1, 1, false, 0, List.of()));
            }
        })) {
            new SiteClient(server.getUrl(), ClientOptions.builder().token("t0k").build())
                    .send("p", 1, new byte[] {'a'});
        }
        assertThat(requestTimesNs.get(1) - requestTimesNs.get(0)).isGreaterThanOrEqualTo(1_000_000_000L);
        assertThat(tokens).containsExactly("Bearer t0k", "Bearer t0k");
    }

    @ParameterizedTest
    @ValueSource(strings = {"edge1:7100", "ftp://edge1", "http://user:secret@edge1", "http://edge1?a=b"})
    void refusesAnInvalidBaseUrl(String url) {
        assertThatThrownBy(() -> new SiteClient(URI.create(url), OPTIONS))
                .isInstanceOf(IllegalArgumentException.class)
                .message()
                .doesNotContain("secret");
    }
}
