package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/rankings/NAME/history?key=KEY}: one point for each stored answer, oldest first, and one for the current view if the range reaches the present. */
public record KeyHistory(String key, List<Point> points) {
    /**
     * The rank and the counts are absent if the key was not ranked at {@code time}.
     *
     * @param scope that of the answer; absent if it is the whole ranking over all sites
     */
    public record Point(
            Instant time,
            @Nullable Integer rank,
            @Nullable Long countMin,
            @Nullable Long countMax,
            TopK.@Nullable Scope scope) {
        public Point(Instant time, @Nullable Integer rank, @Nullable Long countMin, @Nullable Long countMax) {
            this(time, rank, countMin, countMax, null);
        }

        /** Returns nothing if a prefix lacks the key, whose rank is then unknown. */
        public static Optional<Point> create(Instant time, TopK.@Nullable Scope scope, TopK.@Nullable Entry entry) {
            TopK.Scope partial = scope == TopK.Scope.ALL ? null : scope;
            if (entry != null) {
                return Optional.of(new Point(time, entry.rank(), entry.countMin(), entry.countMax(), partial));
            }
            return scope == TopK.Scope.PREFIX
                    ? Optional.empty()
                    : Optional.of(new Point(time, null, null, null, partial));
        }
    }
}
