package io.edgetopk.coordinator;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.RankingChange;
import io.edgetopk.client.api.TopK;
import io.edgetopk.transport.http.ServerEvent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the answers that one stream is about to write into the keys that entered and left. Not thread-safe. */
final class ChangeTracker {
    private final int limit;
    private @Nullable Set<String> rankedKeys;

    ChangeTracker(int limit) {
        this.limit = limit;
    }

    /** Returns the change since the previous call, or empty if the same keys are ranked. */
    Optional<ServerEvent> createEvent(PublishedAnswer answer) {
        List<TopK.Entry> ranking =
                answer.getTopK().ranking().stream().limit(limit).toList();
        boolean isInitial = rankedKeys == null;
        Set<String> previous = Objects.requireNonNullElse(rankedKeys, Set.of());
        Set<String> current =
                ranking.stream().map(TopK.Entry::key).collect(Collectors.toCollection(LinkedHashSet::new));
        rankedKeys = current;
        if (!isInitial && current.equals(previous)) {
            return Optional.empty();
        }
        var change = new RankingChange(
                answer.getVersion(),
                isInitial,
                ranking.stream()
                        .filter(entry -> !previous.contains(entry.key()))
                        .toList(),
                previous.stream().filter(key -> !current.contains(key)).toList(),
                answer.getTopK().status(),
                Objects.requireNonNullElse(answer.getTopK().scope(), TopK.Scope.ALL));
        return Optional.of(ServerEvent.of(answer.getVersion(), Json.toBytes(change)));
    }
}
