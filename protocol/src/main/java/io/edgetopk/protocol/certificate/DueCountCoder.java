package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.Distributions;
import io.edgetopk.protocol.codec.FrequencyTable;
import io.edgetopk.protocol.codec.RangeCoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The arithmetic code of the due counts of a report. It serves both directions, and one report after another. */
final class DueCountCoder {
    /** From this code on, a Poisson code gives the count itself. */
    private static final long FIRST_ESCAPE = 1024;

    /** Traffic that is this much noisier than Poisson's takes the normal code, whose scale adapts. */
    private static final double MAX_POISSON_SCALE = 1.5;

    /** Whether a diff's counts follow the shared increments. They do not if another key field has the same keys and total. */
    private static final FrequencyTable FOLLOWS_INCREMENTS = new FrequencyTable(2, symbol -> symbol == 1 ? 31 : 1);

    /** The expected events of a weighted key from which, and up to which, each octave has a probability of having any. */
    private static final double MIN_SPARSE_EVENTS = 0.03125;

    private static final double MAX_SPARSE_EVENTS = 8;

    /** A rare key's dispersion is less than the weight of its events. So a tick has none as often as if this many times fewer were expected. */
    private static final double EVENT_RATE_BIAS = 4;

    private static final double[] EVENT_PROBABILITIES = IntStream.range(
                    0, Math.getExponent(MAX_SPARSE_EVENTS / MIN_SPARSE_EVENTS) + 1)
            .mapToDouble(
                    rateClass -> -StrictMath.expm1(-1.5 * Math.scalb(MIN_SPARSE_EVENTS, rateClass) / EVENT_RATE_BIAS))
            .toArray();

    private static final FrequencyTable[] HAS_EVENTS = Arrays.stream(EVENT_PROBABILITIES)
            .mapToObj(probability -> new FrequencyTable(2, symbol -> symbol == 1 ? probability : 1 - probability))
            .toArray(FrequencyTable[]::new);

    private final SharedIncrements shared = new SharedIncrements();

    /** Codes the due counts of a report's diffs, and passes the index of each to {@code onCoded}. A decoder sets the counts. */
    void codeReport(RangeCoder coder, List<DiffLayout> layouts, IntConsumer onCoded) {
        int[] order = computeOrder(layouts);
        shared.clear();
        for (int position = 0; position < order.length; position++) {
            DiffLayout layout = layouts.get(order[position]);
            DiffLayout next = position + 1 < order.length ? layouts.get(order[position + 1]) : null;
            if (next != null && SharedIncrements.coversSimilarEvents(layout, next)) {
                codeCounts(coder, layout, /* statesIncrements= */ layout.draft.expiredShare() == 0);
                shared.scale((double) next.getNewEvents().weight()
                        / layout.getNewEvents().weight());
            } else {
                codeCounts(coder, layout, /* statesIncrements= */ false);
                shared.clear();
            }
            onCoded.accept(order[position]);
        }
    }

    /**
     * Among adjacent diffs that add the same weight, those in which nothing expires come first, because they state the increments.
     * Copying from a list that can be empty crashes the optimizing compiler of JDK 17 here (journal/bugs/compiler-crash-in-report-coding.md).
     */
    private static int[] computeOrder(List<DiffLayout> layouts) {
        int[] order = new int[layouts.size()];
        int expiringCount = 0;
        for (int index = 0; index < order.length; index++) {
            DiffLayout layout = layouts.get(index);
            if (index > 0
                    && layouts.get(index - 1).getNewEvents().weight()
                            != layout.getNewEvents().weight()) {
                expiringCount = 0;
            }
            expiringCount += layout.draft.expiredShare() > 0 ? 1 : 0;
            int position = layout.draft.expiredShare() > 0 ? index : index - expiringCount;
            for (int later = index; later > position; later--) {
                order[later] = order[later - 1];
            }
            order[position] = index;
        }
        return order;
    }

    private void codeCounts(RangeCoder coder, DiffLayout layout, boolean statesIncrements) {
        ExactCounts counts = layout.counts;
        if (!shared.isEmpty() && counts.getDueCount() > 0) {
            boolean follows = coder instanceof RangeCoder.Encoder && followsIncrements(layout);
            if (coder.codeSymbol(FOLLOWS_INCREMENTS, follows ? 1 : 0) == 0) {
                shared.clear();
            }
        }
        boolean hasIncrements = !shared.isEmpty();
        ScaleFactor scaleFactor = new ScaleFactor();
        Entry entry = layout.draft.createEntryView();
        for (int position = 0; position < counts.size(); position++) {
            if (!counts.isDue(position)) {
                continue;
            }
            boolean showsIncrement = isAnchoredAtBase(layout, entry.moveTo(counts.getIndex(position)));
            int number = hasIncrements && showsIncrement ? shared.find(entry.key()) : SharedIncrements.NONE;
            long roundingError = layout.draft.getRoundingError(entry);
            long count = codeCount(coder, layout, entry, roundingError, number, scaleFactor, counts.getCount(position));
            counts.setCount(position, count);
            if (statesIncrements && showsIncrement) {
                shared.addObservation(
                        number,
                        entry,
                        count - entry.anchorCount(),
                        Estimator.getRoundingVariance(roundingError)
                                + Estimator.getRoundingVariance(entry.getAnchorError()));
            }
        }
    }

    /** Returns true if the increments predict at least half of their counts, within the errors of both. */
    private boolean followsIncrements(DiffLayout layout) {
        ExactCounts counts = layout.counts;
        Entry entry = layout.draft.createEntryView();
        int balance = 0;
        for (int position = 0; position < counts.size(); position++) {
            entry.moveTo(counts.getIndex(position));
            int number = counts.isDue(position) && isAnchoredAtBase(layout, entry)
                    ? shared.find(entry.key())
                    : SharedIncrements.NONE;
            if (number != SharedIncrements.NONE) {
                double variance = shared.getVariance(number) + Estimator.getExpiryVariance(entry, layout.draft);
                double error = 2 * Math.sqrt(variance) + layout.draft.getRoundingError(entry) + entry.getAnchorError();
                long residual = counts.getCount(position) - entry.anchorCount() - shared.getWeight(number);
                balance += (double) Math.abs(residual) <= error ? 1 : -1;
            }
        }
        return balance >= 0;
    }

    /** {@code number} is that of the key's shared increment, or {@link SharedIncrements#NONE}. */
    private long codeCount(
            RangeCoder coder,
            DiffLayout layout,
            Entry entry,
            long roundingError,
            int number,
            ScaleFactor scaleFactor,
            long count) {
        Certificate draft = layout.draft;
        double growth = Estimator.getExpectedGrowth(entry, draft);
        if (number == SharedIncrements.NONE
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
        double growthVariance = Estimator.getGrowthVariance(entry, growth);
        // The scale applies to the variance of the traffic, and not to that of the rounding.
        double trafficVariance = Estimator.getExpiryVariance(entry, draft);
        double roundingVariance = Estimator.getRoundingVariance(entry.getAnchorError());
        long predictedSteps = 0;
        if (number == SharedIncrements.NONE && mayLackEvents(draft, entry, growth)) {
            int rateClass = Math.max(0, Math.getExponent(growth / entry.dispersion() / MIN_SPARSE_EVENTS));
            boolean isConstant = Math.abs(count - entry.anchorCount()) <= roundingError + entry.getAnchorError();
            double increment = 0;
            if (coder.codeSymbol(HAS_EVENTS[rateClass], isConstant ? 0 : 1) == 1) {
                increment = growth / EVENT_PROBABILITIES[rateClass];
                trafficVariance += growthVariance;
            }
            predictedSteps =
                    grid.toNearestSteps(draft.clampCount(entry.anchorCount() + (long) increment) - grid.estimate());
        } else if (number == SharedIncrements.NONE) {
            trafficVariance += growthVariance;
        } else {
            long increment = shared.getWeight(number);
            double variance = shared.getVariance(number);
            if (variance > 0) {
                // A coarse increment predicts worse than the slope does.
                double slopePart =
                        variance / (variance + growthVariance + (double) entry.dispersion() * entry.dispersion());
                increment += Math.round(slopePart * (growth - increment));
                roundingVariance += (1 - slopePart) * variance;
            }
            predictedSteps = grid.toNearestSteps(draft.clampCount(entry.anchorCount() + increment) - grid.estimate());
        }
        double scale = scaleFactor.getValue();
        long residual = Distributions.codeNormal(
                coder,
                grid.toSteps(count) - predictedSteps,
                grid.getDeviationInSteps(roundingVariance + trafficVariance * scale * scale));
        if (trafficVariance > roundingVariance) {
            scaleFactor.addSample(residual, grid.getDeviationInSteps(roundingVariance + trafficVariance));
        }
        return grid.toCount(predictedSteps + residual);
    }

    /** Returns true if a sum of weights expects so few events that it often stays as it is, which a normal code would not suit. */
    private static boolean mayLackEvents(Certificate draft, Entry entry, double growth) {
        return growth < MAX_SPARSE_EVENTS * entry.dispersion()
                && draft.coverage().weighted()
                && draft.expiredShare() == 0;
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
}
