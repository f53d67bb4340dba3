package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Key;
import java.util.HashMap;
import java.util.Map;

/** Makes all certificates share one instance of each key, which saves memory and comparisons. */
final class KeyPool {
    private Map<Key, Key> instances = new HashMap<>();

    Key intern(Key key) {
        return instances.computeIfAbsent(key, unused -> key);
    }

    /** Drops the keys that no site of {@code scope} tracks, once they are the majority, and adds those of a snapshot. */
    void retainTrackedKeys(RankingScope scope) {
        int trackedCount = scope.result().trackedKeyCount();
        if (instances.size() > 2 * trackedCount || instances.size() < trackedCount) {
            instances = new HashMap<>();
            scope.sites().forEach(site -> site.certificate.getKeys().forEach(this::intern));
        }
    }
}
