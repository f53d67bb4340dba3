package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import io.edgetopk.protocol.site.Cut.LocatedKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names under a certificate's locators at one cut, apart from the dormant ones. It joins the store's lookup by locator with
 * the largest keys, which a store can always find. So a locator above the border has an exact count at any site.
 */
final class LocatedNames {
    private final Map<Key, List<KeyCount>> namesByLocator = new HashMap<>();
    private final long maxUnknownCount;

    LocatedNames(Locators function, List<Key> locators, Cut cut, LargestKeys largest, DormantOffsets offsets) {
        if (locators.isEmpty()) {
            maxUnknownCount = 0;
            return;
        }
        LocatedKeys located = cut.findByLocators(function, locators);
        maxUnknownCount =
                Math.min(cut.getCoverage().total(), Math.min(located.maxOmittedCount(), largest.maxOmittedCount()));
        locators.forEach(locator -> namesByLocator.put(locator, new ArrayList<>(1)));
        Set<Key> addedNames = new HashSet<>();
        Stream.concat(located.keys().stream(), located.maxOmittedCount() > 0 ? largest.keys().stream() : Stream.empty())
                .filter(name -> offsets.find(name.key()) == DormantOffsets.NONE)
                .forEach(name -> {
                    List<KeyCount> names = namesByLocator.get(function.computeLocator(name.key()));
                    if (names != null && addedNames.add(name.key())) {
                        names.add(name);
                    }
                });
        namesByLocator.values().forEach(names -> names.sort(KeyCount.RANKING_ORDER));
    }

    /** Returns the known names under {@code locator}, by descending count. */
    List<KeyCount> getNames(Key locator) {
        return namesByLocator.getOrDefault(locator, List.of());
    }

    /** Returns a bound on the count of each name that {@link #getNames} omits. */
    long getMaxUnknownCount() {
        return maxUnknownCount;
    }
}
