package io.edgetopk.site.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreFixture;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SenderMonitorTest {
    private final EventLoops loops = new EventLoops("test", 1);
    private final HttpClient client = HttpClient.newHttpClient();
    private final AtomicLong nowMs = new AtomicLong();
    private SenderMonitor monitor;
    private String url;

    private final MemoryDisk disk = new MemoryDisk();
    private SiteStore store;

    @BeforeEach
    void startMonitor() throws IOException {
        store = SiteStore.open(disk, StoreSettings.forMemoryLimit(64 << 20), Runnable::run, new SplittableRandom());
        monitor = new SenderMonitor(nowMs::get);
        monitor.restoreSenders(store.getReportingSenders(), List.of());
        var router = new Router();
        var metrics = new Metrics();
        new SenderApi(monitor, () -> {}, this::commitSenders).register(router, metrics);
        var listener =
                HttpServer.start(loops, HttpSettings.createPlain(Addresses.parse("127.0.0.1:0")), router, metrics);
        url = "http://" + Addresses.format(listener.getAddress()) + "/v1/senders";
    }

    @AfterEach
    void stopServer() {
        loops.close();
    }

    @Test
    void countsEachProcessThatIsSilentOrBehindOnce() throws Exception {
        reportLag("a", "edge1:/a", "p1", 0L);
        reportLag("b", "edge1:/b", "p1", 0L);
        reportLag("c", "edge2:/a", "p2", 0L);
        nowMs.addAndGet(10_000);
        assertThat(monitor.getLaggingCount()).isZero();
        nowMs.addAndGet(1);
        reportLag("c", "edge2:/a", "p2", 10_000L);
        assertThat(monitor.getLaggingCount()).isEqualTo(1);
        reportLag("c", "edge2:/a", "p2", 10_001L);
        assertThat(monitor.getLaggingCount()).isEqualTo(2);
        assertThat(send("GET", "", "").body())
                .startsWith("{\"lagging_senders\":2,")
                .contains("{\"id\":\"c\",\"name\":\"edge2:/a\",\"lagging\":true,\"lag_ms\":10001,\"silent_ms\":0}");
    }

    @Test
    void restartedShipperLagsUntilItHasCaughtUp() throws Exception {
        reportLag("a", "edge1:/a", "p1", 0L);
        nowMs.addAndGet(60_000);
        reportLag("a", "edge1:/a", "p2", null);
        assertThat(monitor.getLaggingCount()).isEqualTo(1);
        reportLag("a", "edge1:/a", "p2", 50L);
        assertThat(monitor.getLaggingCount()).isZero();
    }

    @Test
    void stoppedShipperIsMissedAfterARestartUntilItIsDeletedOrExpires() throws Exception {
        reportLag("a", "edge1:/a", "p1", 0L);
        reportLag("b", "edge2:/a", "p2", 0L);
        startMonitor();
        assertThat(monitor.getLaggingCount()).isEqualTo(2);
        nowMs.addAndGet(11_000);
        assertThat(monitor.getLaggingCount()).isEqualTo(2);
        assertThat(send("DELETE", "/a", "").statusCode()).isEqualTo(200);
        assertThat(send("DELETE", "/a", "").statusCode()).isEqualTo(404);
        assertThat(monitor.getLaggingCount()).isEqualTo(1);
        nowMs.addAndGet(Duration.ofDays(1).toMillis());
        assertThat(monitor.getLaggingCount()).isZero();
        assertThat(monitor.hasUnsavedChanges()).isTrue();
        commitSenders().join();
        assertThat(store.getReportingSenders()).isEmpty();
    }

    @Test
    void shipperWithANewStateSucceedsOnlyASilentOneOfItsName() throws Exception {
        reportLag("old", "edge1:/a", "p1", 0L);
        for (int count = 0; count < 10; count++) {
            nowMs.addAndGet(2000);
            reportLag("new", "edge1:/a", "p2", 0L);
            reportLag("twin", "edge1:/a", "p3", 0L);
            assertThat(monitor.getLaggingCount()).isZero();
        }
        nowMs.addAndGet(11_000);
        reportLag("new", "edge1:/a", "p2", 0L);
        assertThat(monitor.getLaggingCount()).isEqualTo(1);
    }

    @Test
    void senderIsAwaitedUntilItHasBeenSilentFor15Minutes() throws Exception {
        reportLag("idle", "edge1:/a", "p1", 0L);
        reportLag("behind", "edge2:/a", "p2", 30_000L);
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(1, 30_000, 30_000));
        nowMs.addAndGet(900_000);
        reportLag("idle", "edge1:/a", "p1", 0L);
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(1, 930_000, 930_000));
        nowMs.addAndGet(1);
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(1, 1, 930_001));
    }

    @Test
    void senderOfAnEarlierRunIsAwaitedUntilItStatesItsLag() throws Exception {
        reportLag("a", "edge1:/a", "p1", 0L);
        startMonitor();
        reportLag("a", "edge1:/a", "p1", null);
        assertThat(monitor.getProgress().awaitedLagMs()).isEqualTo(SenderProgress.UNKNOWN_LAG_MS);
        reportLag("a", "edge1:/a", "p1", 50L);
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(0, 50, 50));
    }

    @Test
    void delayedReportCountsItsLagBackFromItsClock() throws Exception {
        nowMs.set(90_000);
        send("PUT", "/a", "{\"name\":\"n\",\"process\":\"p\",\"lag_ms\":50,\"clock_ms\":20000}");
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(1, 70_050, 70_050));
        send("PUT", "/a", "{\"name\":\"n\",\"process\":\"p\",\"lag_ms\":50,\"clock_ms\":95000}");
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(0, 50, 50));
    }

    @Test
    void senderThatHoldsFilesBackFlagsPeriodsWithoutDelayingThem() throws Exception {
        send("PUT", "/a", "{\"name\":\"n\",\"process\":\"p\",\"lag_ms\":50,\"incomplete\":true}");
        assertThat(monitor.getProgress()).isEqualTo(new SenderProgress(1, 50, SenderProgress.UNKNOWN_LAG_MS));
    }

    @Test
    void refusesAnInvalidReport() throws Exception {
        assertThat(send("PUT", "/a.b", "{\"name\":\"n\",\"process\":\"p\"}").statusCode())
                .isEqualTo(400);
        for (String body : new String[] {"", "null", "{}", "{\"name\":\"n\",\"process\":\"p\",\"lag_ms\":-1}"}) {
            assertThat(send("PUT", "/a", body).statusCode()).as(body).isEqualTo(400);
        }
        assertThat(store.getReportingSenders()).isEmpty();
    }

    @Test
    void reportIsRefusedUntilTheLogHasItsSender() throws Exception {
        reportLag("a", "edge1:/a", "p1", 0L);
        StoreFixture.fillDisk(disk, store);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(send("PUT", "/b", "{\"name\":\"n\",\"process\":\"p2\"}").statusCode())
                    .isEqualTo(503);
        }
        reportLag("a", "edge1:/a", "p1", 0L);

        disk.setCapacityBytes(Long.MAX_VALUE);
        store.maintain();
        reportLag("b", "n", "p2", 0L);
        startMonitor();

        assertThat(monitor.getLaggingCount()).isEqualTo(2);
    }

    private CompletableFuture<AppendResult> commitSenders() {
        var result = new CompletableFuture<AppendResult>();
        monitor.appendSenders(store, result::complete);
        store.commit();
        return result;
    }

    private void reportLag(String id, String name, String process, Long lagMs) throws Exception {
        String body = "{\"name\":\"%s\",\"process\":\"%s\",\"lag_ms\":%s}".formatted(name, process, lagMs);
        assertThat(send("PUT", "/" + id, body).statusCode()).isEqualTo(200);
    }

    private HttpResponse<String> send(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
