package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.CertificateDiff.ExactCount;
import io.edgetopk.protocol.certificate.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Checks the local rules at a cut, and reports the exact counts that make the certificate true again. */
public final class SiteMonitor {
    private SiteMonitor() {}

    /**
     * Returns the changes that make {@code base} a true certificate of {@code cut}.
     *
     * @param byteBudget how many bytes of new keys the link can take now
     */
    public static CertificateDiff computeDiff(Certificate base, Cut cut, long byteBudget) {
        Certificate draft = base.advanceTo(cut.getWatermark());
        List<Entry> entries = draft.entries();
        long[] counts = new long[entries.size()];
        for (int index = 0; index < counts.length; index++) {
            counts[index] = cut.getCount(entries.get(index).key());
        }
        EntrySelection selection = EntrySelection.select(draft, counts, cut, byteBudget);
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
                cut.getWatermark(), selection.raisedBorder(), evicted, exactCounts, selection.addedKeys());
    }

    /** Constant offsets are relative to one cut, so one violation anchors every ordered entry again. */
    private static BitSet findViolations(Certificate draft, long[] counts, BitSet retained) {
        List<Entry> entries = draft.entries();
        BitSet violations = new BitSet();
        BitSet ordered = new BitSet();
        for (int index = 0; index < counts.length; index++) {
            Entry entry = entries.get(index);
            long residual = counts[index] - draft.getEstimate(entry);
            boolean violated = !entry.isReported() || Math.abs(residual) > draft.getGuardWidth(entry);
            int predecessor = draft.findIndex(entry.rule().predecessor());
            if (predecessor >= 0 && retained.get(predecessor)) {
                long predecessorResidual = counts[predecessor] - draft.getEstimate(entries.get(predecessor));
                violated |= residual - predecessorResidual > draft.getSlack(entry);
                ordered.set(index);
                ordered.set(predecessor);
            }
            violations.set(index, violated);
        }
        if (violations.intersects(ordered)) {
            violations.or(ordered);
        }
        return violations;
    }
}
