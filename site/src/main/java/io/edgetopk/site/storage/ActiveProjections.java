package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.count.RankingCounts;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a store's rankings take from each record. A batch must supply all of it.
 *
 * @param needsEventTimes true if a ranking has a window, or records are retained
 * @param retainedFields empty unless records are retained
 */
public record ActiveProjections(
        Set<RecordProjection> projections, boolean needsEventTimes, List<String> retainedFields) {
    /** Those of a new log. */
    public static final ActiveProjections INITIAL = new ActiveProjections(Set.of(RecordProjection.KEY), false);

    public ActiveProjections(Set<RecordProjection> projections, boolean needsEventTimes) {
        this(projections, needsEventTimes, List.of());
    }

    /** Adds what the retained records of {@code catalog} need. */
    ActiveProjections withRetention(RankingCatalog catalog) {
        return catalog.findRetention()
                .map(entry -> new ActiveProjections(
                        projections, true, entry.definition().projection().keyFields()))
                .orElse(this);
    }

    static ActiveProjections collectFrom(Collection<RankingCounts> rankings) {
        Set<RecordProjection> projections = new LinkedHashSet<>();
        rankings.forEach(ranking -> projections.add(ranking.getDefinition().projection()));
        return new ActiveProjections(
                Collections.unmodifiableSet(projections),
                rankings.stream()
                        .anyMatch(ranking -> !ranking.getDefinition().window().isAllTime()));
    }
}
