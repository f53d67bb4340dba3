package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import io.edgetopk.coordinator.replication.PeerMethods.MembershipRequest;
import io.edgetopk.coordinator.replication.PeerMethods.ReadState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bytes that the releases so far wrote and sent. A change here needs a new format version. */
class FormatTest {
    private static final String RELEASED_REPORT = """
            {"id":"a","origin_epoch_ms":1000,"term":7,"last_entry":{"term":6,"index":42},"is_leader":true,\
            "is_recovered":true,"fence":{"term":5,"last_entry":{"term":4,"index":40}},\
            "memberships":[{"a":"h:1"},{"a":"h:1","b":"h:2"}],\
            "feature_levels":{"supported":2,"applied":1},"details":{}}""";

    @Test
    void entryIsVersionClocksAndCommand() {
        Message entry = RatisStateMachine.createEntry(0x0102, 0x030405, new byte[] {9, 8});
        assertThat(HexFormat.of().formatHex(entry.getContent().toByteArray()))
                .isEqualTo("01" + "0000000000000102" + "0000000000030405" + "0908");
    }

    @Test
    void snapshotIsVersionOriginAndState(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setSnapshotThresholdBytes(1_000);
            group.startGroup("a");
            group.writeValue("a", "v".repeat(1_000));
            long origin = group.getReplica("a").createReport().originEpochMs();
            String expected = "01" + HexFormat.of().toHexDigits(origin) + "76".repeat(1_000);
            await().atMost(TestGroup.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                group.getReplica("a").awaitBarrier().get();
                assertThat(HexFormat.of()
                                .formatHex(Files.readAllBytes(
                                        group.findSnapshots("a").get(0))))
                        .isEqualTo(expected);
            });
            assertThat(group.getDataDirectory("a").resolve("format"))
                    .hasContent("edgetopk coordinator, format 3, id a");
        }
    }

    @Test
    void reportKeepsItsFields() throws Exception {
        var expected = new ReplicaReport(
                "a",
                1000,
                7,
                new LogPosition(6, 42),
                true,
                true,
                new Fence(5, new LogPosition(4, 40)),
                new Membership(Map.of("a", "h:1"), Map.of("a", "h:1", "b", "h:2")),
                new FeatureLevels(2, 1),
                Json.MAPPER.createObjectNode(),
                null,
                null);
        assertThat(Json.MAPPER.readValue(RELEASED_REPORT, ReplicaReport.class)).isEqualTo(expected);
        assertThat(Json.MAPPER.readTree(Json.toBytes(expected))).isEqualTo(Json.MAPPER.readTree(RELEASED_REPORT));
    }

    @Test
    void historyFileOfThePreviousReleaseMayExceedJacksonsStringLimit() {
        var file = new byte[16_000_000];
        JsonNode reply = PeerMethods.CALL.parseResponse(PeerMethods.CALL.streamResponse(Json.MAPPER.valueToTree(file)));
        assertThat(Json.MAPPER.convertValue(reply, byte[].class).length).isEqualTo(file.length);
    }

    @Test
    void peerCallsKeepTheirNamesAndFields() {
        assertThat(Stream.of(PeerMethods.PROBE, PeerMethods.READ, PeerMethods.SUBMIT, PeerMethods.SET_MEMBERS)
                        .map(MethodDescriptor::getFullMethodName))
                .containsExactly(
                        "edgetopk.v1.Replica/Probe",
                        "edgetopk.v1.Replica/Read",
                        "edgetopk.v1.Replica/Submit",
                        "edgetopk.v1.Replica/SetMembers");
        assertThat(Stream.of(
                                new ReadState(7, 42L, 99, List.of("a", "b")),
                                new MembershipRequest(Map.of("a", "h:1")),
                                new CommitResult(42, "no"),
                                new byte[] {1, 2, 3})
                        .map(value -> new String(Json.toBytes(value), UTF_8).replace('"', '\'')))
                .containsExactly(
                        "{'term':7,'last_command_index':42,'monotonic_ms':99,'members':['a','b']}",
                        "{'addresses':{'a':'h:1'}}",
                        "{'log_index':42,'refusal':'no'}",
                        "'AQID'");
    }
}
