package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.Plan.Assignment;
import io.edgetopk.protocol.certificate.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rules that every site should have. A site's plan is the difference between these and its certificate.
 *
 * @param watchList the most important keys first
 */
public record Targets(Limits limits, Map<Key, Target> watchList) {
    /** A {@link Rule} that names its predecessor by key. */
    public record Target(int guard, @Nullable Key predecessor, int slack) {}

    /** A plan, which is not {@code complete} if keys were omitted to pace the link. */
    public record Delta(Plan plan, boolean complete) {}

    /** Returns the plan that gives {@code draft} these rules, with new keys up to about {@code keyByteBudget}. */
    public Delta computeDelta(Certificate draft, boolean urgent, int keyByteBudget) {
        List<Assignment> assignments = new ArrayList<>();
        Map<Key, Integer> references = new HashMap<>();
        Map<Key, Rule> currentRules = new HashMap<>();
        for (Entry entry : draft.entries()) {
            if (watchList.containsKey(entry.key())) {
                references.put(entry.key(), entry.handle());
                currentRules.put(entry.key(), entry.rule());
            } else if (!entry.rule().equals(Rule.LOCAL)) {
                assignments.add(new Assignment(entry.handle(), Rule.LOCAL));
            }
        }
        List<Key> newKeys = new ArrayList<>();
        int remainingBytes = keyByteBudget;
        for (Key key : watchList.keySet()) {
            if (remainingBytes > 0 && references.putIfAbsent(key, -1 - newKeys.size()) == null) {
                newKeys.add(key);
                remainingBytes -= key.getLength();
            }
        }
        watchList.forEach((key, target) -> {
            Integer reference = references.get(key);
            int predecessor = references.getOrDefault(target.predecessor(), Rule.NO_PREDECESSOR);
            Rule rule = new Rule(target.guard(), predecessor, predecessor == Rule.NO_PREDECESSOR ? 0 : target.slack());
            if (reference != null && !rule.equals(currentRules.get(key))) {
                assignments.add(new Assignment(reference, rule));
            }
        });
        assignments.sort(Comparator.comparingInt(Assignment::reference));
        Plan plan = new Plan(urgent, limits.equals(draft.limits()) ? null : limits, newKeys, assignments);
        return new Delta(plan, references.size() == watchList.size());
    }
}
