package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.Distributions;
import io.edgetopk.protocol.codec.RangeCoder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arithmetic code of the due counts of a report. It serves both directions, and one report after another. */
final class DueCountCoder {
    /** From this code on, a Poisson code gives the count itself. */
    private static final long FIRST_ESCAPE = 1024;

    /** Traffic that is this much noisier than Poisson's takes the normal code, whose scale adapts. */
    private static final double MAX_POISSON_SCALE = 1.5;

    /** The diffs of the report. Those that cover the same events form a group. */
    private List<DiffLayout> layouts = List.of();

    /** The group of each diff, and the first and last diff of each group. */
    private final IntArrayList groupIndexes = new IntArrayList();

    private final IntArrayList firstDiffIndexes = new IntArrayList();
    private final IntArrayList lastDiffIndexes = new IntArrayList();

    /** By group. Later reports reuse the instances. */
    private final List<SharedIncrements> groups = new ArrayList<>();

    /** For the diff that is being coded: the number of each count's increment. */
    private int[] incrementNumbers = IntArrays.EMPTY_ARRAY;

    /** Returns the indexes of the diffs in the order of coding. Those in which nothing expires come first, because they state the increments. */
    int[] startReport(List<DiffLayout> newLayouts) {
        layouts = newLayouts;
        groupIndexes.clear();
        firstDiffIndexes.clear();
        lastDiffIndexes.clear();
        IntArrayList order = new IntArrayList(layouts.size());
        IntArrayList expiring = new IntArrayList();
        for (int index = 0; index < layouts.size(); index++) {
            groupIndexes.add(findOrAddGroup(index));
            (layouts.get(index).draft.expiredShare() > 0 ? expiring : order).add(index);
        }
        order.addAll(expiring);
        order.forEach((int index) -> lastDiffIndexes.set(groupIndexes.getInt(index), index));
        return order.toIntArray();
    }

    /** Codes the due counts of the diff at {@code diffIndex}, after those of the earlier diffs. A decoder sets them. */
    void codeCounts(RangeCoder coder, int diffIndex) {
        DiffLayout layout = layouts.get(diffIndex);
        ExactCounts counts = layout.counts;
        int groupIndex = groupIndexes.getInt(diffIndex);
        SharedIncrements shared = groups.get(groupIndex);
        boolean usesIncrements = chooseIncrements(coder, layout, shared);
        boolean sharesIncrements = diffIndex != lastDiffIndexes.getInt(groupIndex) && layout.draft.expiredShare() == 0;
        ScaleFactor scaleFactor = new ScaleFactor();
        Entry entry = layout.draft.createEntryView();
        for (int position = 0; position < counts.size(); position++) {
            if (!counts.isDue(position)) {
                continue;
            }
            int number = incrementNumbers[position];
            long count = codeCount(
                    coder,
                    layout,
                    entry.moveTo(counts.getIndex(position)),
                    usesIncrements && number != SharedIncrements.NONE ? shared : null,
                    number,
                    scaleFactor,
                    counts.getCount(position));
            counts.setCount(position, count);
            if (sharesIncrements && number == SharedIncrements.NONE && isAnchoredAtBase(layout, entry)) {
                shared.add(
                        entry.key(),
                        count - entry.anchorCount(),
                        layout.draft.getRoundingError(entry) + entry.getAnchorError());
            }
        }
    }

    private int findOrAddGroup(int diffIndex) {
        for (int index = 0; index < firstDiffIndexes.size(); index++) {
            if (SharedIncrements.coversSameEvents(
                    layouts.get(firstDiffIndexes.getInt(index)), layouts.get(diffIndex))) {
                return index;
            }
        }
        if (groups.size() == firstDiffIndexes.size()) {
            groups.add(new SharedIncrements());
        }
        groups.get(firstDiffIndexes.size()).clear();
        firstDiffIndexes.add(diffIndex);
        lastDiffIndexes.add(diffIndex);
        return firstDiffIndexes.size() - 1;
    }

    /** Fills {@link #incrementNumbers}, and codes whether those increments predict the counts. */
    private boolean chooseIncrements(RangeCoder coder, DiffLayout layout, SharedIncrements shared) {
        ExactCounts counts = layout.counts;
        incrementNumbers = IntArrays.grow(incrementNumbers, counts.size(), 0);
        Entry entry = layout.draft.createEntryView();
        boolean hasIncrements = false;
        double savedError = 0;
        for (int position = 0; position < counts.size(); position++) {
            entry.moveTo(counts.getIndex(position));
            int number = counts.isDue(position) && isAnchoredAtBase(layout, entry)
                    ? shared.find(entry.key())
                    : SharedIncrements.NONE;
            incrementNumbers[position] = number;
            if (number != SharedIncrements.NONE) {
                hasIncrements = true;
                long count = counts.getCount(position);
                savedError += (double) Math.abs(count - layout.draft.getEstimate(entry))
                        - Math.abs(count - predictCount(layout.draft, entry, shared.getWeight(number)));
            }
        }
        // Another key field can have the same keys and the same total, but other counts.
        return hasIncrements && coder.codeBits(savedError >= 0 ? 1 : 0, 1) == 1;
    }

    /** {@code shared} is null unless its increment {@code number} predicts the count. */
    private static long codeCount(
            RangeCoder coder,
            DiffLayout layout,
            Entry entry,
            @Nullable SharedIncrements shared,
            int number,
            ScaleFactor scaleFactor,
            long count) {
        Certificate draft = layout.draft;
        long roundingError = draft.getRoundingError(entry);
        double growth = Estimator.getExpectedGrowth(entry, draft);
        if (shared == null
                && growth < Distributions.MAX_POISSON_MEAN
                && roundingError == 0
                && entry.getAnchorError() == 0
                && isEventCount(layout, entry, scaleFactor)) {
            long gained = count - entry.anchorCount();
            long code = Distributions.codePoisson(
                    coder, gained < FIRST_ESCAPE && gained >= 0 ? gained : FIRST_ESCAPE + count, growth);
            scaleFactor.addSample(
                    Math.round(Math.min(code, FIRST_ESCAPE) - growth),
                    Math.sqrt(Estimator.getGrowthVariance(entry, growth)));
            return code < FIRST_ESCAPE ? entry.anchorCount() + code : code - FIRST_ESCAPE;
        }
        CountGrid grid = CountGrid.of(draft, entry, roundingError);
        double variance = Estimator.getExpiryVariance(entry, draft)
                + Estimator.getRoundingVariance(entry.getAnchorError())
                + (shared == null
                        ? Estimator.getGrowthVariance(entry, growth)
                        : Estimator.getRoundingVariance(shared.getError(number)));
        double deviation = grid.getDeviationInSteps(variance);
        long predictedSteps = shared == null
                ? 0
                : grid.toNearestSteps(predictCount(draft, entry, shared.getWeight(number)) - grid.estimate());
        boolean isNoisy = shared == null || draft.expiredShare() > 0;
        long residual = Distributions.codeNormal(
                coder, grid.toSteps(count) - predictedSteps, deviation * (isNoisy ? scaleFactor.getValue() : 1));
        if (isNoisy) {
            scaleFactor.addSample(residual, deviation);
        }
        return grid.toCount(predictedSteps + residual);
    }

    /** Returns true if a count that is not rounded is the anchor plus a number of events. */
    private static boolean isEventCount(DiffLayout layout, Entry entry, ScaleFactor scaleFactor) {
        return !layout.draft.coverage().weighted()
                && layout.draft.expiredShare() == 0
                && isAnchoredAtBase(layout, entry)
                && scaleFactor.getValue() < MAX_POISSON_SCALE;
    }

    private static boolean isAnchoredAtBase(DiffLayout layout, Entry entry) {
        return entry.anchorProgress() == layout.base.coverage().progress();
    }

    private static long predictCount(Certificate draft, Entry entry, long increment) {
        return draft.clampCount(entry.anchorCount() + increment);
    }
}
