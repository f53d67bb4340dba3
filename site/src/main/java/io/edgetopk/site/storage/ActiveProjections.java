package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.count.RankingCounts;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * What a store's rankings take from each record. A batch must supply all of it.
 *
 * @param needsEventTimes true if a ranking has a window
 */
public record ActiveProjections(Set<RecordProjection> projections, boolean needsEventTimes) {
    /** Those of a new log. */
    public static final ActiveProjections INITIAL = new ActiveProjections(Set.of(RecordProjection.KEY), false);

    static ActiveProjections collectFrom(Collection<RankingCounts> rankings) {
        Set<RecordProjection> projections = new LinkedHashSet<>();
        rankings.forEach(ranking -> projections.add(ranking.getDefinition().projection()));
        return new ActiveProjections(
                Collections.unmodifiableSet(projections),
                rankings.stream()
                        .anyMatch(ranking -> !ranking.getDefinition().window().isAllTime()));
    }
}
