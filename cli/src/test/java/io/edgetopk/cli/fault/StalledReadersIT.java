package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large requests and responses, on a coordinator whose heap is smaller than the responses that its readers ask for. */
@Tag("system")
class StalledReadersIT {
    private static final int K = 10_000;

    /** An answer then has 5 MB, more than the kernel buffers for a connection. */
    private static final String KEY_PREFIX = "/" + "x".repeat(450);

    @TempDir
    Path directory;

    private final List<Socket> stalledSockets = new ArrayList<>();
    private FaultCluster cluster;
    private TopKReader reader;
    private long sequence;
    private long eventCount;

    @BeforeEach
    void startCluster() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory)
                .siteCount(1)
                .coordinatorCount(1)
                .k(K)
                .basePort(0)
                .build();
        cluster = new FaultCluster(settings, false, StalledReadersIT::customizeNode);
        reader = new TopKReader(cluster.getUrls(List.of("c1")), ClientOptions.createDefault());
    }

    @AfterEach
    void stopCluster() throws IOException {
        for (Socket socket : stalledSockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void stalledScrapesAndStreamsDoNotEndTheCoordinator() throws Exception {
        countKeys(IntStream.range(0, K).mapToObj(index -> KEY_PREFIX + index).toList());

        checkServiceBesideStalledReaders(60, index -> "/metrics/rankings");
        checkServiceBesideStalledReaders(200, index -> "/v1/topk/stream?limit=" + (K - index));
        checkServiceBesideStalledReaders(1000, index -> "/v1/topk/stream?changes=true");
    }

    @Test
    void longestKeyCanBeCountedAndFollowed() throws Exception {
        String key = "é".repeat(4096);
        countKeys(List.of(key, key));

        assertThat(reader.countKey(key, "region").countMin()).isEqualTo(2);
        assertThat(reader.getKeyHistory(key, Instant.EPOCH, Instant.now()).key())
                .isEqualTo(key);
    }

    @Test
    void oversizedScrapeIsRefused() throws Exception {
        for (String name : List.of("second", "third")) {
            cluster.runAdminCommand("c1", "rankings", "create", name, "--k=" + K);
        }
        countKeys(IntStream.range(0, K).mapToObj(index -> KEY_PREFIX + index).toList());

        HttpClient client = HttpClient.newHttpClient();
        Function<String, HttpRequest> createScrape =
                query -> HttpRequest.newBuilder(cluster.getSpec("c1").url().resolve("/metrics/rankings" + query))
                        .build();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(client.send(createScrape.apply(""), BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(400));
        assertThat(client.send(createScrape.apply("?limit=3000"), BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(200);
    }

    private void checkServiceBesideStalledReaders(int readerCount, IntFunction<String> getTarget) throws IOException {
        URI url = cluster.getSpec("c1").url();
        for (int index = 0; index < readerCount; index++) {
            var socket = new Socket();
            stalledSockets.add(socket);
            socket.setReceiveBufferSize(1024);
            socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
            socket.getOutputStream().write(("GET " + getTarget.apply(index) + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
        }
        // The second version follows the writes of the first to every stream.
        countKeys(List.of(KEY_PREFIX + 0));
        assertThat(countKeys(List.of(KEY_PREFIX + 1)).ranking()).hasSize(K);
        cluster.checkNoUnexpectedExit();
    }

    private TopK countKeys(List<String> keys) throws IOException {
        String body = keys.stream().map(key -> key + "\n").collect(Collectors.joining());
        new SiteClient(cluster.getSpec("s1").url(), ClientOptions.createDefault())
                .send("test", ++sequence, body.getBytes(UTF_8));
        eventCount += keys.size();
        return await().atMost(TIMEOUT)
                .failFast(cluster::checkNoUnexpectedExit)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(reader::getTopK, answer -> answer.sites().get(0).watermark() == eventCount);
    }

    private static NodeSpec customizeNode(NodeSpec node) {
        var command = new ArrayList<>(node.command());
        if (node.id().equals("c1")) {
            command.add(command.indexOf("-cp"), "-Xmx512m");
        }
        return node.withCommand(command);
    }
}
