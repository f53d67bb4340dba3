package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every site should have. A site's plan is the difference between these and its certificate.
 *
 * @param watchList the most important keys first
 * @param quietKeys keys without events that have left the watch list, and should become dormant
 */
public record Targets(Limits limits, Map<Key, Target> watchList, Set<Key> quietKeys) {
    public static final Targets NONE = new Targets(Limits.NONE, Map.of(), Set.of());

    /** Returns the keys whose counts are in every report. */
    public Stream<Key> findExactKeys() {
        return watchList.entrySet().stream()
                .filter(entry -> entry.getValue().guard() == SlackLevel.EXACT)
                .map(Map.Entry::getKey);
    }

    /** A {@link Rule} that names its predecessor by key. */
    public record Target(int guard, @Nullable Key predecessor, int slack) {}
}
