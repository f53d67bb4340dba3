package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.RankingCounts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Asserts the symptom of a known issue, so it fails once that is fixed. */
final class KnownMergeLimitTest {
    private static final RankingDefinition ALL_KEYS = StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL);

    @Test
    void knownBugSiteTakesNoMergeAfterItsLastAttemptNumber() throws IOException {
        var site = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        site.saveRankings(ALL_KEYS);
        for (int attemptId = 1; attemptId <= RankingCounts.MAX_MERGE_ATTEMPT; attemptId++) {
            assertThat(site.commitMergeStep(createStep(attemptId))).isInstanceOf(AppendResult.Saved.class);
        }

        assertThat(site.commitMergeStep(createStep(RankingCounts.MAX_MERGE_ATTEMPT + 1)))
                .isEqualTo(new AppendResult.Refused(
                        AppendResult.Reason.MERGE_CONFLICT, "this site has had 999 merge attempts: use another site"));
    }

    /** Returns the step with which an attempt takes its number. */
    private static MergeStep createStep(long attemptId) {
        var chunk = new MergeStep.Chunk(0, List.of(new byte[] {'a'}), new long[] {0}, new long[] {1});
        return new MergeStep(attemptId, 1, 1, 1, Map.of(0, 0L), List.of(new MergeStep.Log(attemptId, 1)), chunk, null);
    }
}
