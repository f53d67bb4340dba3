package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to the rules of one site. The site adopts them in its next report.
 *
 * <p>A positive reference is a handle. A negative one, {@code -1 - i}, is {@code newKeys.get(i)}. A handle that the
 * site has evicted meanwhile is ignored.
 *
 * @param urgent true in a resolution round: the site reports at once instead of at the next tick
 * @param limits null if they do not change
 * @param assignments in ascending order of reference
 */
public record Plan(boolean urgent, @Nullable Limits limits, List<Key> newKeys, List<Assignment> assignments) {
    /** A rule for one key. The rule's predecessor is a reference too. */
    public record Assignment(int reference, Rule rule) {}

    /** Returns the plan that neither changes the limits nor releases a key. */
    public Plan retainWatchRules() {
        return new Plan(
                urgent,
                null,
                newKeys,
                assignments.stream()
                        .filter(assignment -> assignment.rule().guard() != SlackLevel.LOCAL)
                        .toList());
    }

    public boolean isEmpty() {
        return limits == null && assignments.isEmpty();
    }
}
