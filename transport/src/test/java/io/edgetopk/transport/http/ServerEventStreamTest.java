package io.edgetopk.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerEventStreamTest {
    /** More than the socket buffers of both ends hold. */
    private static final String LARGE_DATA = "x".repeat(48 << 20);

    private final EventLoops loops = new EventLoops("test", 1);
    private final BlockingQueue<ServerEventStream> streams = new LinkedBlockingQueue<>();
    private final Response response = Response.ofEventStream(streams::add);

    @AfterEach
    void closeLoops() {
        loops.close();
    }

    @Test
    void gzipStreamDeliversEachEventBeforeTheNextAndHasAValidTrailer() throws Exception {
        ServerEvent shared = createEvent(7, "abcabcabc");
        for (String firstData : List.of("abc", "other")) {
            InputStream body = openStream(response.withGzipEncoding(), Duration.ofMinutes(1));
            var reader = createReader(new GZIPInputStream(body) {
                /** The inherited method returns 1, which makes a reader wait until its buffer is full. */
                @Override
                public int available() {
                    return 0;
                }
            });
            ServerEventStream stream = streams.take();
            sendEvent(stream, createEvent(6, firstData));
            assertThat(readFields(reader, 2)).containsExactly("id: 6", "data: " + firstData);
            assertThat(reader.lines().filter(":"::equals).findFirst()).isPresent();
            sendEvent(stream, shared);
            stream.close();
            assertThat(readFields(reader, Long.MAX_VALUE)).containsExactly("id: 7", "data: abcabcabc");
        }
    }

    @Test
    void slowReaderSkipsToTheLatestEvent() throws Exception {
        var reader = createReader(openStream(response, Duration.ofMinutes(1)));
        ServerEventStream stream = streams.take();
        sendEvent(stream, createEvent(1, LARGE_DATA));
        sendEvent(stream, createEvent(2, "superseded"));
        sendEvent(stream, createEvent(3, "latest"));
        stream.close();
        sendEvent(stream, createEvent(4, "after the end"));
        loops.getNextLoop().submit(() -> {}).sync();

        assertThat(readFields(reader, Long.MAX_VALUE).stream().map(line -> line.replace(LARGE_DATA, "large")))
                .containsExactly("id: 1", "data: large", "id: 3", "data: latest");
    }

    @Test
    void stalledReaderHoldsNoCopyOfALargeEvent() throws Exception {
        ByteBufAllocatorMetric memory = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
        try (InputStream body = openStream(response, Duration.ofMinutes(1))) {
            long initialBytes = memory.usedDirectMemory();
            sendEvent(streams.take(), createEvent(1, LARGE_DATA));
            body.skipNBytes(1000);
            assertThat(memory.usedDirectMemory() - initialBytes).isLessThan(LARGE_DATA.length() / 4);
        }
    }

    @Test
    void stalledReaderIsDisconnected() throws Exception {
        InputStream body = openStream(response, Duration.ofSeconds(3));
        ServerEventStream stream = streams.take();
        var closed = new CountDownLatch(1);
        stream.addCloseListener(closed::countDown);
        sendEvent(stream, createEvent(1, LARGE_DATA));
        closed.await();
        assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
    }

    private InputStream openStream(Response streamResponse, Duration idleTimeout) throws Exception {
        var router = new Router().addRoute("GET", "/", AccessScope.PUBLIC, request -> streamResponse);
        HttpSettings settings = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"))
                .withLimits(new HttpLimits(1000, 1000, 1000, 10, idleTimeout));
        String address = Addresses.format(
                HttpServer.start(loops, settings, router, new Metrics()).getAddress());
        return HttpClient.newHttpClient()
                .send(HttpRequest.newBuilder(URI.create("http://" + address)).build(), BodyHandlers.ofInputStream())
                .body();
    }

    private static void sendEvent(ServerEventStream stream, ServerEvent event) {
        var unused = stream.sendEvent(() -> Optional.of(event));
    }

    private static ServerEvent createEvent(long id, String data) {
        return ServerEvent.of(id, data.getBytes(US_ASCII));
    }

    private static BufferedReader createReader(InputStream body) {
        return new BufferedReader(new InputStreamReader(body, US_ASCII));
    }

    private static List<String> readFields(BufferedReader reader, long maxCount) {
        return reader.lines()
                .filter(line -> line.contains(": "))
                .limit(maxCount)
                .toList();
    }
}
