package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every site should have. A site's plan is the difference between these and its certificate.
 *
 * @param watchList the most important keys first
 * @param dormantRules the rule of each key that has left the watch list and should become dormant
 * @param markedLocators the watched locators whose names the sites should send
 */
public record Targets(Limits limits, Map<Key, Target> watchList, Map<Key, Rule> dormantRules, Set<Key> markedLocators) {
    public static final Targets NONE = new Targets(Limits.NONE, Map.of(), Map.of());

    /** Creates targets that request no names. */
    public Targets(Limits limits, Map<Key, Target> watchList, Map<Key, Rule> dormantRules) {
        this(limits, watchList, dormantRules, Set.of());
    }

    /** Returns targets that watch {@code added}, and neither watch nor mark {@code removed}. */
    Targets replaceKeys(Set<Key> removed, Map<Key, Target> added) {
        Map<Key, Target> newWatchList = new LinkedHashMap<>(watchList);
        Set<Key> newMarks = new LinkedHashSet<>(markedLocators);
        newWatchList.keySet().removeAll(removed);
        newMarks.removeAll(removed);
        newWatchList.putAll(added);
        return new Targets(limits, newWatchList, dormantRules, newMarks);
    }

    /** Returns the targets whose counts are in every report. */
    public Stream<Map.Entry<Key, Target>> findDueTargets() {
        return watchList.entrySet().stream().filter(entry -> entry.getValue().guard() <= SlackLevel.MAX_STEP);
    }

    /** A {@link Rule} that names its predecessor by key. */
    public record Target(int guard, @Nullable Key predecessor, int slack) {}
}
