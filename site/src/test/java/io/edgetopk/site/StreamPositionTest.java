package io.edgetopk.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

final class StreamPositionTest extends SiteFixture {
    private String processId;

    @Test
    void countsOnlyTheRangeThatStartsAtThePosition() throws Exception {
        startReadySite();
        assertThat(readPosition().path("offset").asLong()).isZero();

        assertThat(postRange("0-4", "a\nb\n").json().path("watermark").asLong()).isEqualTo(2);
        assertThat(postRange("0-4", "a\nb\n").json().path("duplicate").asBoolean())
                .isTrue();
        assertThat(postRange("0-2", "a\n").getCode()).isEqualTo("409 position_mismatch");
        assertThat(postRange("6-8", "d\n").getCode()).isEqualTo("409 position_mismatch");
        assertThat(postRange("4-6", "").status()).isEqualTo(200);
        assertThat(postRange("6-8", "d\n").status()).isEqualTo(200);

        assertThat(readPosition().toString()).isEqualTo("{\"offset\":8,\"watermark\":3}");
    }

    @Test
    void restartKeepsThePositionAndChangesTheProcessId() throws Exception {
        startReadySite();
        readPosition();
        postRange("0-2", "a\n");
        stopSite();
        startReadySite();

        assertThat(postRange("2-4", "b\n").getCode()).isEqualTo("409 other_process");
        assertThat(readPosition().path("offset").asLong()).isEqualTo(2);
        assertThat(postRange("2-4", "b\n").json().path("watermark").asLong()).isEqualTo(2);
    }

    @Test
    void cutWatermarkCoversEveryReportAndStaysWhileNoLeaderIsReachable() throws Exception {
        startReadySite();
        readPosition();
        postRange("0-2", "a\n");
        waitForRanking("a=1");
        leader.close();
        await().atMost(TIMEOUT).until(() -> !getStatus().has("leader"));

        postRange("2-4", "b\n");
        JsonNode ack = postRange("4-6", "c\n").json();

        assertThat(ack.path("watermark").asLong()).isEqualTo(3);
        assertThat(ack.path("cut_watermark").asLong()).isEqualTo(1);
    }

    @Test
    void cutWatermarkCoversTheReportsOfEarlierProcesses() throws Exception {
        startReadySite();
        readPosition();
        postRange("0-2", "a\n");
        stopSite();
        startReadySite();
        readPosition();

        assertThat(postRange("2-4", "b\n").json().path("cut_watermark").asLong())
                .isPositive();
    }

    @Test
    void refusesInvalidRangesAndQueries() throws Exception {
        startReadySite();
        readPosition();
        for (String range : new String[] {"2-2", "3-1", "-1-2", "0", "0-99999999999999999999"}) {
            assertThat(postRange(range, "a\n").getCode()).isEqualTo("400 invalid_stream");
        }
        for (String body : new String[] {"", "null", "{}", "{\"streams\":[null]}", "{\"streams\":[\"a b\"]}"}) {
            assertThat(postBody("/v1/positions", body.getBytes(UTF_8)).getCode())
                    .isEqualTo("400 invalid_body");
        }
    }

    private JsonNode readPosition() throws Exception {
        JsonNode json = postBody("/v1/positions", "{\"streams\":[\"s\"]}".getBytes(UTF_8))
                .json();
        processId = json.path("process_id").asText();
        return json.path("positions").get(0);
    }

    private Reply postRange(String range, String body) throws Exception {
        return postEvents("?format=keys", body, "Process-Id", processId, "Stream-Id", "s", "Stream-Range", range);
    }
}
