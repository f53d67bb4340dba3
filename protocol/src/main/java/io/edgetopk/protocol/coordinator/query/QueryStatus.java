package io.edgetopk.protocol.coordinator.query;

import io.edgetopk.protocol.ranking.RankingDefinition;
import org.jspecify.annotations.Nullable;

/**
 * One query as readers see it.
 *
 * @param progress the mean share of their records that the reachable sites have scanned, from 0 to 1
 * @param result null while the query runs
 */
public record QueryStatus(
        RankingDefinition definition,
        double progress,
        @Nullable QueryResult result) {}
