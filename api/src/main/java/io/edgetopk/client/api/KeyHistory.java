package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/rankings/NAME/history?key=KEY}: one point for each stored answer, oldest first, and one for the current view if the range reaches the present. */
public record KeyHistory(String key, List<Point> points) {
    /** The nullable fields are absent if the key was not ranked at {@code time}. */
    public record Point(
            Instant time,
            @Nullable Integer rank,
            @Nullable Long countMin,
            @Nullable Long countMax) {}
}
