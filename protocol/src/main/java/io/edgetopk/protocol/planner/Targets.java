package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every site should have. A site's plan is the difference between these and its certificate.
 *
 * @param watchList the most important keys first
 * @param dormantRules the rule of each key that has left the watch list and should become dormant
 */
public record Targets(Limits limits, Map<Key, Target> watchList, Map<Key, Rule> dormantRules) {
    public static final Targets NONE = new Targets(Limits.NONE, Map.of(), Map.of());

    /** Returns the keys whose counts are in every report. */
    public Stream<Key> findExactKeys() {
        return watchList.entrySet().stream()
                .filter(entry -> entry.getValue().guard() == SlackLevel.EXACT)
                .map(Map.Entry::getKey);
    }

    /** A {@link Rule} that names its predecessor by key. */
    public record Target(int guard, @Nullable Key predecessor, int slack) {}
}
