package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.Plan.Assignment;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.planner.Targets.Target;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds each site's plan from one set of targets, which it indexes once for all sites. Immutable.
 *
 * <p>A site that has no entry for a watched name watches its locator instead, with a request for names. So the name crosses the
 * link only if the site has events for it. The plan has the name itself if the site may not use locators, or once that entry
 * is above 0: the site then has such events, or cannot tell.
 */
public final class PlanBuilder {
    private static final int NO_REFERENCE = Rule.NO_PREDECESSOR;
    private static final int NO_INDEX = -1;

    /** A plan that is no round replaces locators by this many bytes of names, so that it stays in the routine lane. */
    private static final int MAX_REPLACED_BYTES = 1200;

    /** A plan, which is not {@code complete} if keys were omitted to pace the link. */
    public record Delta(Plan plan, boolean complete) {}

    private final Targets targets;
    private final Locators function;

    /** The watched keys, and after them the other locators of the watched names. */
    private final List<Key> keys = new ArrayList<>();

    private final Target[] keyTargets;
    private final Map<Key, Integer> indexes = new HashMap<>();
    private final IntSet hashes = new IntOpenHashSet();

    /** For each watched key: the index of its predecessor, and that of the locator that can stand for it, or {@link #NO_INDEX}. */
    private final int[] predecessorIndexes;

    private final int[] locatorIndexes;
    private final boolean watchesLocators;

    public PlanBuilder(Targets targets, Locators function) {
        this.targets = targets;
        this.function = function;
        keyTargets = targets.watchList().values().toArray(Target[]::new);
        targets.watchList().keySet().forEach(this::addKey);
        watchesLocators = keys.stream().anyMatch(Key::isLocator);
        predecessorIndexes = targets.watchList().values().stream()
                .mapToInt(target -> indexes.getOrDefault(target.predecessor(), NO_INDEX))
                .toArray();
        locatorIndexes = targets.watchList().keySet().stream()
                .mapToInt(key -> !key.isLocator() && function.shortensName(key)
                        ? addKey(function.computeLocator(key))
                        : NO_INDEX)
                .toArray();
    }

    public Targets getTargets() {
        return targets;
    }

    /**
     * Returns true if {@code draft} has the targets' limits, and is exact for each of {@code unprovedKeys}. Its site
     * then has nothing to add to a round.
     */
    public boolean isExactFor(Certificate draft, Set<Key> unprovedKeys) {
        if (!targets.limits().equals(draft.limits())) {
            return false;
        }
        @Nullable Entry[] entries = findEntries(draft, new ArrayList<>());
        for (Key key : unprovedKeys) {
            int index = indexes.getOrDefault(key, NO_INDEX);
            if (index != NO_INDEX && entries[index] == null && index < keyTargets.length) {
                index = locatorIndexes[index];
            }
            Entry entry = index == NO_INDEX ? null : entries[index];
            if (entry == null || !entry.isReported() || draft.getLowerBound(entry) < draft.getUpperBound(entry)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the plan that gives {@code draft} the targets, with new keys up to about {@code keyByteBudget}. */
    public Delta computeDelta(Certificate draft, boolean urgent, int keyByteBudget) {
        SitePlan plan = new SitePlan(draft);
        plan.selectKeys(urgent, keyByteBudget);
        plan.releaseKeys();
        List<Key> newKeys = plan.assignReferences();
        plan.assignRules();
        if (plan.assignments.size() == plan.replacedLocatorCount
                && targets.limits().equals(draft.limits())) {
            plan.assignments.clear(); // Their entries cost nothing, so they can wait for a message.
        }
        plan.assignments.sort(Comparator.comparingInt(Assignment::reference));
        Limits limits = targets.limits();
        return new Delta(
                new Plan(urgent, limits.equals(draft.limits()) ? null : limits, newKeys, plan.assignments),
                plan.isComplete);
    }

    private int addKey(Key key) {
        return indexes.computeIfAbsent(key, unused -> {
            hashes.add(key.hashCode());
            keys.add(key);
            return keys.size() - 1;
        });
    }

    /** Returns the entry of each of {@link #keys}, and adds the other watched entries to {@code others}. */
    private @Nullable Entry[] findEntries(Certificate draft, List<Entry> others) {
        @Nullable Entry[] entries = new Entry[keys.size()];
        Entry view = draft.createEntryView();
        for (int entryIndex = 0; entryIndex < draft.entries().size(); entryIndex++) {
            view.moveTo(entryIndex);
            Integer index = hashes.contains(draft.getKeyHash(entryIndex)) ? indexes.get(view.key()) : null;
            if (index != null) {
                entries[index] = draft.entries().get(entryIndex);
            } else if (view.isWatched()) {
                others.add(draft.entries().get(entryIndex));
            }
        }
        return entries;
    }

    /** One site's plan while it is built. Its arrays follow {@link #keys}. */
    private final class SitePlan {
        final List<Assignment> assignments = new ArrayList<>();
        boolean isComplete = true;

        /** How many of the assignments release a locator whose name the site watches. */
        int replacedLocatorCount;

        private final Certificate draft;
        private final List<Entry> otherWatchedEntries = new ArrayList<>();
        private final @Nullable Entry[] entries;
        private final int[] references = new int[keys.size()];

        /** The rule of each key that the site should watch, without its predecessor. */
        private final @Nullable Rule[] rules = new Rule[keys.size()];

        private int freeUnits = targets.limits().capacity();

        SitePlan(Certificate draft) {
            this.draft = draft;
            entries = findEntries(draft, otherWatchedEntries);
        }

        /** Chooses the name or the locator of each target. */
        void selectKeys(boolean urgent, int keyByteBudget) {
            boolean findsLocators = draft.coverage().findsLocators();
            int remainingBytes = keyByteBudget;
            for (int target = 0; target < keyTargets.length; target++) {
                boolean mayReplace = remainingBytes > (urgent ? 0 : Math.max(0, keyByteBudget - MAX_REPLACED_BYTES));
                int index = entries[target] == null ? chooseKeyIndex(target, mayReplace) : target;
                Key key = keys.get(index);
                if (entries[index] == null && rules[index] == null) {
                    if (key.isLocator() && !findsLocators) {
                        continue;
                    } else if (remainingBytes <= 0) {
                        isComplete = false;
                        continue;
                    }
                    remainingBytes -= key.getLength();
                }
                watchKey(
                        index,
                        keyTargets[target].guard(),
                        index != target || targets.markedLocators().contains(key));
            }
        }

        /** A name that the site has sent for a watched locator keeps its rule until the planner has seen it. */
        void releaseKeys() {
            for (Entry entry : otherWatchedEntries) {
                int index = watchesLocators && !entry.key().isLocator()
                        ? indexes.getOrDefault(function.computeLocator(entry.key()), NO_INDEX)
                        : NO_INDEX;
                if (index == NO_INDEX || index >= keyTargets.length || !tryKeepName(entry.key(), index)) {
                    releaseEntry(entry);
                }
            }
            for (int index = 0; index < rules.length; index++) {
                Entry entry = entries[index];
                if (entry != null && rules[index] == null && entry.isWatched()) {
                    releaseEntry(entry);
                    replacedLocatorCount += index >= keyTargets.length && draft.getUpperBound(entry) == 0 ? 1 : 0;
                }
            }
        }

        /** Returns the new keys: the names in their order, and then the locators in ascending order, which is their shortest code. */
        List<Key> assignReferences() {
            IntArrayList newNames = new IntArrayList();
            IntArrayList newLocators = new IntArrayList();
            for (int index = 0; index < rules.length; index++) {
                Entry entry = entries[index];
                if (rules[index] != null && entry != null) {
                    references[index] = entry.handle();
                } else if (rules[index] != null) {
                    (keys.get(index).isLocator() ? newLocators : newNames).add(index);
                }
            }
            newLocators.sort((int first, int second) -> keys.get(first).compareTo(keys.get(second)));
            newNames.addAll(newLocators);
            List<Key> newKeys = new ArrayList<>();
            for (int index : newNames) {
                references[index] = -1 - newKeys.size();
                newKeys.add(keys.get(index));
            }
            return newKeys;
        }

        void assignRules() {
            for (int index = 0; index < rules.length; index++) {
                Rule rule = rules[index];
                if (rule == null) {
                    continue;
                }
                int predecessor = keys.get(index).isLocator() ? NO_INDEX : predecessorIndexes[index];
                if (predecessor != NO_INDEX
                        && references[predecessor] != NO_REFERENCE
                        && !keys.get(predecessor).isLocator()) {
                    rule = new Rule(rule.guard(), references[predecessor], keyTargets[index].slack());
                }
                Entry entry = entries[index];
                if (entry == null || !rule.equals(entry.getRule())) {
                    assignments.add(new Assignment(references[index], rule));
                }
            }
        }

        /** Returns {@code target}, for which the site has no entry, or the index of its locator. {@code mayReplace} is false if a name must wait where it can. */
        private int chooseKeyIndex(int target, boolean mayReplace) {
            int index = locatorIndexes[target];
            Entry locator = index == NO_INDEX ? null : entries[index];
            if (index == NO_INDEX
                    || !draft.coverage().findsLocators()
                    || (locator != null && locator.isReported() && draft.getUpperBound(locator) > 0)) {
                return target;
            } else if (targets.limits().allowsLocators()) {
                return index;
            }
            boolean isOff = targets.limits().locatorMode() == LocatorMode.OFF;
            boolean isKept = locator != null && locator.isWatched() && !(isOff && mayReplace);
            isComplete &= !(isKept && isOff);
            return isKept ? index : target;
        }

        /** Several targets can share a locator, which then gets the narrowest of their guards. */
        private void watchKey(int index, int guard, boolean requestsNames) {
            Rule old = rules[index];
            int narrowest = Math.min(guard, old == null ? SlackLevel.MAX : old.guard());
            rules[index] = requestsNames || (old != null && old.requestsNames())
                    ? Rule.createNameRequest(narrowest)
                    : new Rule(narrowest, NO_REFERENCE, 0);
            freeUnits -= old == null ? Limits.getCapacityUnits(keys.get(index)) : 0;
        }

        /** If the capacity lacks room for both, the name takes that of the locator at {@code index}. */
        private boolean tryKeepName(Key name, int index) {
            int units = Limits.getCapacityUnits(name);
            if (freeUnits == units - 1 && rules[index] != null) {
                rules[index] = null;
                freeUnits++;
            }
            boolean fits = units <= freeUnits;
            freeUnits -= fits ? units : 0;
            return fits;
        }

        private void releaseEntry(Entry entry) {
            Rule rule = targets.limits().dormancyThreshold() > 0 && !entry.key().isLocator()
                    ? targets.dormantRules().getOrDefault(entry.key(), Rule.LOCAL)
                    : Rule.LOCAL;
            assignments.add(new Assignment(entry.handle(), rule));
        }
    }
}
