package io.edgetopk.coordinator.read;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.RankingChange;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.PublishedAnswer;
import io.edgetopk.transport.http.ServerEvent;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the answers that one stream is about to write into the keys that entered and left. Not thread-safe. */
final class ChangeTracker {
    private final int limit;

    /** A view of a list that all streams share. */
    private @Nullable List<TopK.Entry> previousRanking;

    private TopK.@Nullable Status previousStatus;
    private TopK.@Nullable Scope previousScope;

    ChangeTracker(int limit) {
        this.limit = limit;
    }

    /** Returns the change since the previous call, if keys have entered or left, or a current view has another status or scope. */
    Optional<ServerEvent> createEvent(PublishedAnswer published) {
        TopK answer = published.getSummary().getTopK();
        List<TopK.Entry> ranking =
                answer.ranking().subList(0, Math.min(limit, answer.ranking().size()));
        List<TopK.Entry> previous = Objects.requireNonNullElse(previousRanking, List.of());
        var change = new RankingChange(
                answer.version(),
                previousRanking == null,
                subtractKeys(ranking, previous),
                subtractKeys(previous, ranking).stream().map(TopK.Entry::key).toList(),
                answer.status(),
                Objects.requireNonNullElse(answer.scope(), TopK.Scope.ALL));
        boolean hasOtherState =
                answer.scope() != null && (answer.scope() != previousScope || answer.status() != previousStatus);
        previousRanking = ranking;
        previousStatus = answer.status();
        previousScope = answer.scope();
        return change.initial()
                        || hasOtherState
                        || !change.entered().isEmpty()
                        || !change.exited().isEmpty()
                ? Optional.of(ServerEvent.of(answer.version(), Json.toBytes(change)))
                : Optional.empty();
    }

    private static List<TopK.Entry> subtractKeys(List<TopK.Entry> entries, List<TopK.Entry> removed) {
        Set<String> removedKeys = removed.stream().map(TopK.Entry::key).collect(Collectors.toSet());
        return entries.stream()
                .filter(entry -> !removedKeys.contains(entry.key()))
                .toList();
    }
}
