package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** Checks the local rules at a cut, and finds the exact counts that make the certificate true again. */
final class RuleChecker {
    private RuleChecker() {}

    /**
     * Returns the entries to anchor again. This is the local repair: only the keys that broke a rule are reported,
     * and the coordinator's reserve of slack absorbs the change.
     *
     * @param counts the count of each entry of {@code draft}, of which only those in {@code retained} are checked
     */
    static BitSet findViolations(Certificate draft, long[] counts, BitSet retained) {
        List<Entry> entries = new ArrayList<>(draft.entries());
        BitSet violations = new BitSet();
        IntConsumer repair = index -> {
            violations.set(index);
            entries.set(
                    index, draft.anchorEntry(entries.get(index), draft.roundCount(entries.get(index), counts[index])));
        };
        List<OrderedPair> pairs = new ArrayList<>();
        for (int index = retained.nextSetBit(0); index >= 0; index = retained.nextSetBit(index + 1)) {
            Entry entry = entries.get(index);
            if (draft.isCountDue(entry)
                    || Math.abs(counts[index] - draft.getEstimate(entry)) > draft.getGuardWidth(entry)) {
                repair.accept(index);
            }
            int predecessor = draft.findIndex(entry.predecessor());
            if (predecessor >= 0 && retained.get(predecessor)) {
                pairs.add(new OrderedPair(predecessor, index));
            }
        }
        // A repair can break the rule of a neighbor. Each one leaves only a rounding error, which the slack
        // includes, so this ends.
        for (boolean repaired = true; repaired; ) {
            repaired = false;
            for (OrderedPair pair : pairs) {
                Entry first = entries.get(pair.first());
                Entry second = entries.get(pair.second());
                long deficit = draft.getEstimate(first) - counts[pair.first()];
                long excess = counts[pair.second()] - draft.getEstimate(second);
                if (deficit + excess > draft.getSlack(first, second)) {
                    repair.accept(
                            deficit - draft.getAnchorError(first) > excess - draft.getAnchorError(second)
                                    ? pair.first()
                                    : pair.second());
                    repaired = true;
                }
            }
        }
        return violations;
    }

    private record OrderedPair(int first, int second) {}
}
