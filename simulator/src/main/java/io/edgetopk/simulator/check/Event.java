package io.edgetopk.simulator.check;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import java.util.List;
import java.util.Map;

/**
 * One simulated record.
 *
 * @param timeMs the time at which it counts
 * @param trueTimeMs the time at which it would count if the site knew the true time
 * @param weight in a ranking by {@link #WEIGHTED}, or one of the negative constants of {@link EventBatch}
 */
public record Event(int keyId, long timeMs, long trueTimeMs, long weight) {
    /** The one projection of the simulation besides {@link RecordProjection#KEY}. */
    public static final RecordProjection WEIGHTED = RankingDefinition.fromFields(
                    Map.of("where", List.of("status=200"), "weight", "bytes"))
            .projection();
}
