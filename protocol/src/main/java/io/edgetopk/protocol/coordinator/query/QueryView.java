package io.edgetopk.protocol.coordinator.query;

import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The queries and the retention of records as of an applied entry. Immutable, so any thread may read it.
 *
 * @param statuses by the name of the query's entry. A result is decoded when it is read.
 */
public record QueryView(RankingCatalog catalog, Map<String, Supplier<QueryStatus>> statuses) {
    public static final QueryView EMPTY = new QueryView(RankingCatalog.INITIAL, Map.of());

    public Optional<QueryStatus> findStatus(String queryId) {
        return Optional.ofNullable(statuses.get(RankingCatalog.QUERY_PREFIX + queryId))
                .map(Supplier::get);
    }
}
