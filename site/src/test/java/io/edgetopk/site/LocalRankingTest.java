package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LocalRankingTest extends SiteFixture {
    @Test
    void ranksTheSitesOwnEventsAlsoWithoutACoordinator() throws Exception {
        startReadySite();
        postEvents("", "b\na\nc\nc\n");
        TopK first = awaitRanking("/v1/rankings/default", "c=2", "a=1", "b=1");
        assertThat(first.sites()).singleElement().returns("s1", TopK.Site::id).returns(4L, TopK.Site::watermark);
        assertThat(first).returns(TopK.Status.LIVE, TopK::status).returns(BigInteger.valueOf(4), TopK::total);
        awaitRanking("/v1/topk?limit=1", "c=2");

        leader.close();
        postEvents("", "b\nb\n");

        assertThat(awaitRanking("/v1/rankings/default/current", "b=3", "c=2", "a=1")
                        .version())
                .isGreaterThan(first.version());
    }

    @Test
    void reportsContinueFromACutThatTheSiteHasSealedForItsOwnReaders() throws Exception {
        startReadySite();
        postEvents("", "a\n");
        waitForRanking("a=1");
        var resumption = new CompletableFuture<Void>();
        leader.closeLinks();
        leader.pauseUntil(resumption);
        try {
            postEvents("", "b\nb\n");
            awaitRanking("/v1/topk", "b=2", "a=1");
        } finally {
            resumption.complete(null);
        }

        postEvents("", "a\na\n");
        waitForRanking("a=3", "b=2");
        awaitRanking("/v1/topk", "a=3", "b=2");
    }

    @Test
    void followsTheCreationTheWindowTheKAndTheDeletionOfARanking() throws Exception {
        startReadySite();
        assertThat(getText("/v1/rankings/hot")).contains("unknown_ranking", "[default]");
        leader.submitCommand(Commands.putRanking("hot", RankingDefinition.fromFields(Map.of("window", "10s", "k", 1))));
        awaitRanking("/v1/rankings/hot");
        assertThat(getText("/v1/rankings/hot?limit=0")).contains("must be a positive integer");

        postEvents("", "a\na\nb\n");
        awaitRanking("/v1/rankings/hot", "a=2");
        leader.submitCommand(Commands.putRanking("hot", RankingDefinition.fromFields(Map.of("window", "10s", "k", 2))));
        await().atMost(TIMEOUT).until(() -> getText("/v1/rankings/hot").contains("\"k\":2"));
        assertThat(awaitRanking("/v1/rankings/hot").sites().get(0).windowStart())
                .isNotNull();

        leader.submitCommand(Commands.deleteRanking("hot"));
        await().atMost(TIMEOUT).until(() -> getText("/v1/rankings/hot").contains("unknown_ranking"));
    }

    @Test
    void windowIsDegradedAfterARestartWithoutACoordinator() throws Exception {
        leader.submitCommand(Commands.putRanking("hot", RankingDefinition.fromFields(Map.of("window", "1h"))));
        startReadySite();
        postEvents("", "a\n");
        await().atMost(TIMEOUT)
                .until(() -> awaitRanking("/v1/rankings/hot", "a=1").status() == TopK.Status.LIVE);
        SiteServerSettings settings = createSettings("data", leader.getAddress());
        stopSite();
        leader.close();

        startSite(settings);

        assertThat(awaitRanking("/v1/rankings/hot", "a=1").status()).isEqualTo(TopK.Status.DEGRADED);
        await().atMost(TIMEOUT).until(() -> awaitRanking("/v1/topk", "a=1").status() == TopK.Status.LIVE);
    }

    private TopK awaitRanking(String path, String... expected) {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> Json.MAPPER.readValue(getText(path), TopK.class),
                        answer -> answer.ranking().stream()
                                .map(entry -> entry.key() + "=" + entry.countMin())
                                .toList()
                                .equals(List.of(expected)));
    }
}
