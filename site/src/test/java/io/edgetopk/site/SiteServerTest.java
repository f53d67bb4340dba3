package io.edgetopk.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.IngestAck.RecordError;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class SiteServerTest extends SiteFixture {
    private static final String[] JSON = {"Content-Type", "application/json; charset=utf-8"};
    private static final String[] NDJSON = {"Content-Type", "application/x-ndjson"};

    @Test
    void countsEveryBodyFormAndReportsIt() throws Exception {
        startReadySite();
        String cause = "the key is longer than 8192 bytes";
        IngestAck ack = toAck(postEvents("", "a\nb\n" + "x".repeat(8193) + "\na"));
        assertThat(ack)
                .isEqualTo(new IngestAck(
                        "s1", 1, 3, false, 1, List.of(new RecordError(3, cause)), Map.of(cause, 1), ack.timeMs()));
        postEvents("", "[{\"key\":\"a\"}]", JSON);
        postEvents("?key_field=url", "{\"url\":\"b\"}\n{\"url\":\"a\"}", NDJSON);
        postEvents("?format=COMBINED&key_part=path", "::1 - - [t] \"GET /c?x HTTP/1.1\" 200 1");
        var compressed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(compressed)) {
            gzip.write("b\n".getBytes(UTF_8));
        }
        postEvents("", compressed.toByteArray(), "Content-Encoding", "gzip");
        ack = toAck(postEvents("", "\n"));
        assertThat(ack).isEqualTo(new IngestAck("s1", 9, 8, false, 0, List.of(), Map.of(), ack.timeMs()));

        waitForRanking("a=4", "b=3", "/c=1");
        SiteStatus status = Json.MAPPER.treeToValue(getStatus(), SiteStatus.class);
        assertThat(status.clusterId()).isEqualTo("0000000000000007");
        assertThat(status.watermark()).isEqualTo(8);
        assertThat(status.wan().bytesSent()).isGreaterThan(22 * status.wan().messagesSent());
        assertThat(getText("/metrics"))
                .contains("edgetopk_site_watermark 8.0", "edgetopk_site_rejected_records_total 1.0")
                .contains("edgetopk_site_ack_seconds_count 6");
    }

    @Test
    void refusesBadRequestsAndSavesNothingOfThem() throws Exception {
        startReadySite();
        assertThat(postEvents("", "{}", NDJSON).getCode()).isEqualTo("400 invalid_records");
        assertThat(postEvents("", "[{\"key\":\"a\"},", JSON).getCode()).isEqualTo("400 invalid_json");
        assertThat(postEvents("", "a", "Content-Type", "text/xml").getCode()).isEqualTo("415 unsupported_media_type");
        assertThat(postEvents("", new byte[(32 << 20) + 1]).getCode()).isEqualTo("413 body_too_large");
        for (String query : List.of("?format=xml", "?keyfield=a", "?key_field=a", "?key_part=path")) {
            assertThat(postEvents(query, "a").getCode()).as(query).isEqualTo("400 invalid_parameter");
        }
        assertThat(postEvents("?offset_field=o", "{}", JSON).getCode()).isEqualTo("400 invalid_parameter");
        assertThat(postEvents("", "a", "Content-Type", "text/plain; charset=UTF-16LE")
                        .getCode())
                .isEqualTo("415 unsupported_media_type");
        assertThat(postEvents("", "é", "Content-Type", "text/plain;charset=\"iso-8859-1\"")
                        .getCode())
                .isEqualTo("415 unsupported_media_type");
        for (String body : List.of(
                "{\"key\":\"a\"}", "::1 - - [08/Jan/2027:10:00:10 +0000] \"GET / HTTP/1.1\" 200 5", "BZh91AY&SY")) {
            assertThat(postEvents("", body).getCode()).as(body).isEqualTo("400 invalid_body");
        }
        assertThat(postEvents("", "a", "Producer-Id", "p").getCode()).isEqualTo("400 invalid_producer");
        assertThat(postSequence("0", "a").getCode()).isEqualTo("400 invalid_producer");
        assertThat(postSequence("one", "a").getCode()).isEqualTo("400 invalid_producer");
        assertThat(toAck(postEvents("", "a", "Content-Type", "text/plain; charset=ISO-8859-1"))
                        .watermark())
                .isEqualTo(1);
    }

    @Test
    void countsJsonTextAsKeysIfTheSenderMeansIt() throws Exception {
        startReadySite();
        String body = "{\"key\":\"a\"}";
        postEvents("?format=keys", body);
        postEvents("", body, "Producer-Id", "java-" + UUID.randomUUID(), "Producer-Sequence", "1");
        waitForRanking(body + "=2");
    }

    @Test
    void producerSequenceCountsOnceAcrossRestart() throws Exception {
        startReadySite();
        long startMs = System.currentTimeMillis();
        long timeMs = toAck(postSequence("1", "a\nb")).timeMs();
        assertThat(timeMs).isBetween(startMs, System.currentTimeMillis());
        assertThat(postSequence("2", "x".repeat(9000)).status()).isEqualTo(400);
        postSequence("2", "a");
        stopSite();
        startReadySite();
        assertThat(toAck(postSequence("1", "a\nb")))
                .isEqualTo(new IngestAck("s1", 1, 2, true, 0, List.of(), Map.of(), timeMs));
        assertThat(postSequence("2", "b").getCode()).isEqualTo("409 sequence_conflict");
        assertThat(postSequence("4", "b").getCode()).isEqualTo("409 sequence_gap");
        assertThat(toAck(postSequence("3", "a")).first()).isEqualTo(4);
        waitForRanking("a=3", "b=1");
    }

    @Test
    void importsTheSenderFilesOfRelease5Once() throws Exception {
        startReadySite();
        stopSite();
        Path senders = Files.createDirectory(directory.resolve("data/senders"));
        Files.writeString(senders.resolve("a"), "{\"name\":\"edge1:/a\",\"process\":\"p1\",\"lag_ms\":0}");
        Files.writeString(senders.resolve("emptied"), "");

        startReadySite();
        await().atMost(TIMEOUT).until(() -> Files.notExists(senders));
        stopSite();
        startReadySite();

        assertThat(getText("/v1/senders")).contains("\"lagging_senders\":2", "edge1:/a", "emptied");
    }

    @Test
    void refusesBatchForAnotherLog() throws Exception {
        startReadySite();
        Reply refused = postEvents("", "a", "Log-Id", "0");
        assertThat(refused.getCode()).isEqualTo("409 other_log");
        String logId = refused.json().get("message").asText().replaceFirst(".*log_id=", "");
        assertThat(toAck(postEvents("", "a", "Log-Id", logId)).first()).isEqualTo(1);
    }

    @Test
    void sourceRangesCountOnceInAnyOrder() throws Exception {
        startReadySite();
        String query = "?source_field=file&offset_field=at&length_field=size";
        String first = "{\"key\":\"a\",\"file\":\"f\",\"at\":0,\"size\":10}";
        String invalid = "{\"key\":\"\",\"file\":\"f\",\"at\":10,\"size\":5}";
        String second = "{\"key\":\"a\",\"file\":\"f\",\"at\":15,\"size\":10}";
        postEvents(query, second, JSON);
        assertThat(postEvents(query, first + invalid + second, JSON).json().toString())
                .contains("\"watermark\":2", "\"repeated\":1", "\"rejected\":1");
        postEvents(query, first + first.replace("\"f\"", "\"g\""), JSON);
        assertThat(postEvents(query, "{\"key\":\"a\",\"file\":\"f\"}", JSON)
                        .json()
                        .toString())
                .contains("field 'at' must be a non-negative integer");
        waitForRanking("a=3");
    }

    @Test
    void concurrentBatchesGetAdjacentPositions() throws Exception {
        startReadySite();
        List<Callable<IngestAck>> requests = IntStream.range(0, 600)
                .<Callable<IngestAck>>mapToObj(index -> () -> toAck(postEvents("", "a\n".repeat(1 + index % 3))))
                .toList();
        List<IngestAck> acks = new ArrayList<>();
        ExecutorService clients = Executors.newFixedThreadPool(32);
        try {
            for (Future<IngestAck> ack : clients.invokeAll(requests)) {
                acks.add(ack.get());
            }
        } finally {
            clients.shutdown();
        }
        acks.sort(Comparator.comparingLong(IngestAck::first));
        long watermark = 0;
        for (IngestAck ack : acks) {
            assertThat(ack.first()).isEqualTo(watermark + 1);
            watermark = ack.watermark();
        }
        waitForRanking("a=1200");
    }

    @Test
    void newLogRefusesEventsUntilItIsRegistered() throws Exception {
        TestCoordinator follower = startCoordinator("c2", Optional.of(leader.getAddress()));
        leader.close();
        startSite(createSettings("data", follower.getAddress()));
        await().atMost(TIMEOUT).until(() -> getText("/readyz").contains("not registered"));
        assertThat(postEvents("", "a").getCode()).isEqualTo("503 not_ready");
        assertThat(getStatus().get("watermark").asLong()).isZero();
    }

    @Test
    void runningSiteAcknowledgesWithoutCoordinator() throws Exception {
        startReadySite();
        leader.close();
        await().atMost(TIMEOUT).until(() -> !getStatus().has("leader"));
        assertThat(postEvents("", "a").status()).isEqualTo(200);
    }

    @Test
    void runningSiteAcknowledgesWhileItReachesOnlyAFollower() throws Exception {
        TestCoordinator follower = startCoordinator("c2", Optional.of(leader.getAddress()));
        startSite(createSettings("data", leader.getAddress(), follower.getAddress()));
        waitUntilReady();
        leader.close();
        await().atMost(TIMEOUT).until(() -> !getStatus().has("leader"));
        await().during(Duration.ofSeconds(4))
                .atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(postEvents("", "a").status()).isEqualTo(200));
    }

    @Test
    void restartedSiteRefusesEventsUntilALeaderConfirmsIt() throws Exception {
        startReadySite();
        stopSite();
        startSiteWithoutLeader();
        await().during(Duration.ofSeconds(4))
                .atMost(TIMEOUT)
                .until(() -> postEvents("", "a").getCode().equals("503 not_ready"));
        assertThat(getStatus().get("not_ready_reason").asText()).contains("has not confirmed its log");

        stopSite();
        startReadySite();
        assertThat(toAck(postEvents("", "a")).first()).isEqualTo(1);
    }

    /** Senders drop a batch after 400, and these bodies are valid only for the ranking that the site has yet to learn. */
    @Test
    void siteRejectsNoBodyBeforeItKnowsItsRankings() throws Exception {
        leader.submitCommand(Commands.putRanking("paths", RankingDefinition.fromFields(Map.of("key", "path"))));
        startSiteWithoutLeader();
        assertThat(postEvents("", "{\"path\":\"/a\"}", NDJSON).getCode()).isEqualTo("503 not_ready");
        assertThat(postEvents("?format=csv", "path\n/a\n").getCode()).isEqualTo("503 not_ready");

        stopSite();
        startReadySite();
        assertThat(postEvents("", "{\"path\":\"/a\"}", NDJSON).status()).isEqualTo(200);
        assertThat(postEvents("?format=csv", "path\n/a\n").status()).isEqualTo(200);
    }

    @Test
    void replyNamesARankingAtItsLimit() throws Exception {
        leader.submitCommand(Commands.putRanking("heavy", RankingDefinition.fromFields(Map.of("weight", "bytes"))));
        startReadySite();
        String body = "key,bytes\n" + ("a," + (1L << 40) + "\n").repeat(600_000);
        assertThat(toAck(postEvents("?format=csv", body)).rankings()).isEmpty();

        for (boolean isRetry : List.of(false, true)) {
            JsonNode reply = postEvents("?format=csv", body, "Producer-Id", "p", "Producer-Sequence", "1")
                    .json();
            assertThat(reply.get("duplicate").asBoolean()).isEqualTo(isRetry);
            assertThat(reply.get("rankings"))
                    .hasToString("{\"default\":{\"counted\":600000},\"heavy\":{\"over_limit\":600000}}");
        }
    }

    @Test
    void siteThatLostItsLogRefusesEvents() throws Exception {
        startReadySite();
        postEvents("", "a");
        waitForRanking("a=1");
        stopSite();
        startSite(createSettings("empty", leader.getAddress()));
        await().atMost(TIMEOUT).until(() -> getText("/readyz").contains("sites reset"));
        assertThat(postEvents("", "b").status()).isEqualTo(503);
    }

    /** The site was killed after it had committed to a mirror's copy, and next runs without its mirrors. */
    @Test
    void interruptedRestoreDoesNotReplaceLaterEvents() throws Exception {
        startReadySite();
        postEvents("", "a");
        stopSite();
        SiteServerSettings settings = createSettings("data", leader.getAddress());
        Path data = settings.dataDirectory();
        for (String name : data.toFile().list((parent, candidate) -> ReplicaStore.isStoreFile(candidate))) {
            Files.copy(data.resolve(name), data.resolve("staged-" + name));
        }
        Files.createFile(data.resolve("install-delete"));

        startReadySite();
        assertThat(toAck(postEvents("", "b")).watermark()).isEqualTo(2);
        stopSite();

        // A start with mirrors opens the directory in this way.
        try (Disk disk = FileDisk.open(data);
                SiteStore store = ReplicaDirectory.open("s1", disk, settings.store(), Runnable::run)
                        .promote(new SplittableRandom(1))) {
            assertThat(store.getWatermark()).isEqualTo(2);
        }
    }

    @Test
    void refusesTheDirectoryOfAnotherSite() throws Exception {
        startReadySite();
        stopSite();

        try (Disk disk = FileDisk.open(directory.resolve("data"))) {
            StoreSettings settings = StoreSettings.forMemoryLimit(64 << 20);
            assertThatThrownBy(() -> ReplicaDirectory.open("s3", disk, settings, Runnable::run))
                    .hasMessageContaining("belongs to site s1, not to site s3");
        }
    }

    @Test
    void reportsThroughFollowerWhenLeaderIsUnreachable() throws Exception {
        TestCoordinator follower = startCoordinator("c2", Optional.of(leader.getAddress()));
        TestCoordinator stopped = startCoordinator("c3", Optional.empty());
        stopped.close();
        startSite(createSettings("data", follower.getAddress(), stopped.getAddress()));
        waitUntilReady();
        postEvents("", "a");
        waitForRanking("a=1");
        assertThat(getStatus().toString()).contains("\"leader\":\"c1\"", "\"relayed\":true");
        leader.closeLinks();
        postEvents("", "a");
        waitForRanking("a=2");
    }

    @Test
    void reconnectsAfterLinkIsClosed() throws Exception {
        startReadySite();
        leader.closeLinks();
        postEvents("", "a");
        waitForRanking("a=1");
    }

    @Test
    void secondServerCannotUseTheDataDirectory() throws Exception {
        startReadySite();
        assertThatThrownBy(() -> new SiteServer(createSettings("data", leader.getAddress())).run(address -> {}))
                .hasMessageContaining("is locked");
        assertThat(postEvents("", "a").status()).isEqualTo(200);
    }

    private void startSiteWithoutLeader() throws Exception {
        TestCoordinator stopped = startCoordinator("c3", Optional.empty());
        stopped.close();
        startSite(createSettings("data", stopped.getAddress()));
    }

    private Reply postSequence(String sequence, String body) throws Exception {
        return postEvents("", body, "Producer-Id", "p", "Producer-Sequence", sequence);
    }

    private static IngestAck toAck(Reply reply) throws Exception {
        assertThat(reply.status()).as(reply.json().toString()).isEqualTo(200);
        return Json.MAPPER.treeToValue(reply.json(), IngestAck.class);
    }
}
