package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import java.util.HashSet;
import java.util.Set;

/** Detects watch lists that would alternate for ever, because a released key gets the bound that it had before. */
final class ReactivationHistory {
    /** A watch list, and those of its keys that are dormant. */
    record Step(Set<Key> listedKeys, Set<Key> dormantKeys, boolean isTruncated) {}

    private final Set<Key> truncatedListKeys = new HashSet<>();
    private final Set<Set<Key>> adoptedLists = new HashSet<>();

    /** Call it when a cut or a limit changes, as the same list can then have another result. */
    void clear() {
        truncatedListKeys.clear();
        adoptedLists.clear();
    }

    void recordStep(Step step) {
        if (step.isTruncated()) {
            truncatedListKeys.addAll(step.dormantKeys());
        }
        if (!step.dormantKeys().isEmpty()) {
            adoptedLists.add(Set.copyOf(step.listedKeys()));
        }
    }

    /** Returns true if {@code step} would replace the list of {@code watchedKeys} only to reactivate keys once more. */
    boolean isRepetition(Step step, Set<Key> watchedKeys) {
        return !step.dormantKeys().isEmpty()
                && ((step.isTruncated() && truncatedListKeys.containsAll(step.dormantKeys()))
                        || (adoptedLists.contains(step.listedKeys())
                                && !step.listedKeys().equals(watchedKeys)));
    }
}
