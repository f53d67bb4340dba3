package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Retries of a batch whose records were valid only for a ranking that is deleted meanwhile. */
final class RejectedRetryTest extends SiteFixture {
    private String query;
    private String body;

    static String[][] listRequests() {
        return new String[][] {{"?format=json", "{\"path\":\"/a\"}\n"}, {"?format=csv", "path\n/a\n"}};
    }

    @ParameterizedTest
    @MethodSource("listRequests")
    void retryOfASavedBatchIsADuplicate(String requestQuery, String requestBody) throws Exception {
        query = requestQuery;
        body = requestBody;
        leader.submitCommand(Commands.putRanking("paths", RankingDefinition.fromFields(Map.of("key", "path"))));
        startReadySite();
        assertThat(postSequence(1, "").status()).isEqualTo(200);
        leader.submitCommand(Commands.deleteRanking("paths"));
        await().atMost(TIMEOUT).until(() -> postSequence(1, "&dry_run=true").status() == 400);

        Reply retry = postSequence(1, "");

        assertThat(retry.status()).isEqualTo(200);
        assertThat(retry.json().path("duplicate").asBoolean()).isTrue();
        assertThat(retry.json().path("watermark").asLong()).isOne();
        assertThat(retry.json().path("rejected").asLong()).isZero();
        assertThat(postSequence(2, "").status()).isEqualTo(400);
    }

    private Reply postSequence(int sequence, String querySuffix) throws Exception {
        return postEvents(query + querySuffix, body, "Producer-Id", "p", "Producer-Sequence", String.valueOf(sequence));
    }
}
