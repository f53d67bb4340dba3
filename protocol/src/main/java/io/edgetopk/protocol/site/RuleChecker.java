package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.CertificateDiff.ExactCount;
import io.edgetopk.protocol.certificate.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** Checks the local rules at a cut, and reports the exact counts that make the certificate true again. */
public final class RuleChecker {
    private RuleChecker() {}

    /**
     * Returns the changes that make {@code base} a true certificate of {@code cut}.
     *
     * @param byteBudget how many bytes of new keys the link can take now
     */
    public static CertificateDiff computeDiff(Certificate base, Cut cut, long eventsPerTick, long byteBudget) {
        Certificate draft = base.advanceTo(cut.getWatermark(), eventsPerTick);
        EntrySelection selection = EntrySelection.select(draft, cut, byteBudget);
        long[] counts = selection.counts();
        BitSet violations = findViolations(draft, counts, selection.retained());

        List<Integer> evicted = new ArrayList<>();
        List<ExactCount> exactCounts = new ArrayList<>();
        for (int index = 0; index < counts.length; index++) {
            if (!selection.retained().get(index)) {
                evicted.add(index);
            } else if (violations.get(index)) {
                exactCounts.add(new ExactCount(index, counts[index]));
            }
        }
        return new CertificateDiff(
                cut.getWatermark(),
                eventsPerTick,
                selection.raisedBorder(),
                evicted,
                exactCounts,
                selection.addedKeys());
    }

    /**
     * Returns the entries to anchor again. This is the local repair: only the keys that broke a rule are reported,
     * and the coordinator's reserve of slack absorbs the change.
     */
    private static BitSet findViolations(Certificate draft, long[] counts, BitSet retained) {
        List<Entry> entries = new ArrayList<>(draft.entries());
        BitSet violations = new BitSet();
        IntConsumer repair = index -> {
            violations.set(index);
            entries.set(index, entries.get(index).withAnchor(draft.watermark(), counts[index]));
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
        // A repair can break the rule of a neighbor. Each one zeroes a residual, so this ends.
        for (boolean repaired = true; repaired; ) {
            repaired = false;
            for (OrderedPair pair : pairs) {
                Entry first = entries.get(pair.first());
                Entry second = entries.get(pair.second());
                long deficit = draft.getEstimate(first) - counts[pair.first()];
                long excess = counts[pair.second()] - draft.getEstimate(second);
                if (deficit + excess > draft.getSlack(first, second)) {
                    repair.accept(deficit > excess ? pair.first() : pair.second());
                    repaired = true;
                }
            }
        }
        return violations;
    }

    private record OrderedPair(int first, int second) {}
}
