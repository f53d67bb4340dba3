package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Derives one ranking's certificates at a site, for one session. {@link #build} reads the cut, which can take seconds,
 * so it runs on a reader thread, one call at a time.
 */
public final class CertificateBuilder {
    /** How a report's cut relates to that of the previous report. */
    public enum CutKind {
        /** The session's first cut. */
        FIRST,
        /** A tick has sealed a new cut. */
        NEW,
        /** A tick has kept the cut. */
        HELD,
        /** The same cut, for the reply to an urgent plan or for keys that did not fit in the last report. */
        SAME
    }

    /**
     * The next certificate, and its encoded difference from the previous one.
     *
     * @param payload {@code step} by itself, without what other rankings could predict of it
     * @param hasWaitingKeys true if the budget left out keys that the site should send
     */
    public record Result(SiteCertificate certificate, DiffCodec.Step step, Payload payload, boolean hasWaitingKeys) {}

    /**
     * How many bytes of new keys, before compression, the link can take in this report, and in a tick.
     *
     * @param deferrableBytes a key just above the border is added only within this many, and otherwise in a later tick
     * @param maxLargeKeys the border is raised over all but this many of the largest keys, tracked or not
     * @param maxUnits the capacity that the site's own heap allows, whatever the plan does
     * @param maxAddedUnits by how much the entries may grow in this report
     */
    public record KeyBudget(
            long reportBytes, long deferrableBytes, long tickBytes, int maxLargeKeys, int maxUnits, int maxAddedUnits) {
        public KeyBudget(long reportBytes, long deferrableBytes, long tickBytes) {
            this(reportBytes, deferrableBytes, tickBytes, Integer.MAX_VALUE, Integer.MAX_VALUE, Limits.MAX_CAPACITY);
        }
    }

    /** A key is rising if its share of the total has passed that of the border by this factor within one tick. */
    private static final double RISING_RATIO = 1.0625;

    /** Noise of this many events does not make a key rising. */
    private static final int RISING_MARGIN = 3;

    private final LoadMeter loadMeter = new LoadMeter();
    private final LargeKeyFinder finder = new LargeKeyFinder();
    private final DormancyPolicy dormancy = new DormancyPolicy();
    private final LocatorPolicy locators;
    private SiteCertificate latest;

    /** The part of the total that the latest certificate has no entry or offset for, and its growth in the last tick. */
    private long untrackedTotal;

    private double untrackedGrowth;

    private boolean hasDeferredKeys;
    private boolean hasWaitingNames;

    /** {@code clusterId} is the secret of the {@link io.edgetopk.protocol.Locators locators}. */
    public CertificateBuilder(SiteCertificate base, long clusterId) {
        latest = base;
        locators = new LocatorPolicy(clusterId);
    }

    /** Returns true if the site must keep its cut once it has adopted the encoded {@code pendingPlans}. */
    static boolean holdsCut(SiteCertificate latest, List<Payload> pendingPlans) {
        Limits limits = latest.certificate().limits();
        for (Payload plan : pendingPlans) {
            limits = PlanCodec.readLimits(plan).orElse(limits);
        }
        return limits.holdCut();
    }

    /**
     * Adopts the encoded {@code plans} and certifies {@code cut}.
     *
     * @param elapsedTicks the time between the previous cut and a {@link CutKind#NEW} one
     *
     * @throws MalformedDataException if a plan is invalid
     */
    public Result build(List<Payload> plans, Cut cut, CutKind kind, double elapsedTicks, KeyBudget budget) {
        Certificate base = PlanCodec.adopt(latest.certificate(), plans);
        Coverage coverage =
                cut.getCoverage().withFindsLocators(cut.findsLocators(locators.selectFunction(base.limits())));
        long progressPerTick = kind == CutKind.NEW
                ? loadMeter.update(
                        base.progressPerTick(),
                        coverage.progress() - base.coverage().progress(),
                        elapsedTicks)
                : base.progressPerTick();
        Certificate draft = base.advanceTo(coverage, progressPerTick);

        hasDeferredKeys = false;
        hasWaitingNames = false;
        CertificateDiff diff = kind == CutKind.HELD && plans.isEmpty()
                ? CertificateDiff.createEmpty(draft)
                : computeDiff(draft, cut, kind == CutKind.NEW ? elapsedTicks : 0, budget);
        DiffCodec.Step step = new DiffCodec.Step(base, draft, diff, draft.apply(diff));
        latest = latest.apply(step);
        boolean isBelowCapacity =
                !step.certificate().isAtCapacity(draft.limits().capacity());
        // A bound that the store could not lower is no reason to report again before the next tick.
        boolean hasWaitingKeys = !diff.backlog().isEmpty()
                && isBelowCapacity
                && !diff.addedKeys().isEmpty()
                && !hasDeferredKeys;
        return new Result(latest, step, DiffCodec.encode(List.of(step)), hasWaitingKeys || hasWaitingNames);
    }

    /** Returns the changes that make {@code draft} true of {@code cut}. {@code elapsedTicks} is 0 unless that is new. */
    private CertificateDiff computeDiff(Certificate draft, Cut cut, double elapsedTicks, KeyBudget budget) {
        DormantOffsets offsets = latest.offsets();
        long minRisingCount = elapsedTicks > 0 ? computeMinRisingCount(draft) : Long.MAX_VALUE;
        locators.startReport(draft, elapsedTicks > 0, minRisingCount);
        EntrySelection selection =
                new EntrySelection(draft, offsets, cut, finder, locators, budget, dormancy.getReservedUnits());
        dormancy.recordGrowth(selection.grownDormantCount, offsets.getKeyCount(), elapsedTicks);
        hasDeferredKeys = selection.hasDeferredKeys;
        hasWaitingNames = selection.locators.hasWaitingNames;
        long[] counts = selection.counts;
        BitSet violations = RuleChecker.findViolations(draft, counts, selection.entries.retained);
        List<Integer> evicted = new ArrayList<>();
        List<IndexedCount> exactCounts = new ArrayList<>();
        List<IndexedCount> deactivations = new ArrayList<>();
        List<IndexedCount> reactivations = new ArrayList<>();
        for (int index = 0; index < counts.length; index++) {
            if (selection.entries.deactivated.get(index)) {
                deactivations.add(new IndexedCount(
                        index, dormancy.chooseOffset(draft, draft.entries().get(index), counts[index])));
            } else if (!selection.entries.retained.get(index)) {
                evicted.add(index);
            } else if (violations.get(index)) {
                Entry entry = draft.entries().get(index);
                exactCounts.add(new IndexedCount(index, draft.roundCount(entry, counts[index])));
                if (!entry.isReported() && offsets.find(entry.key()) != DormantOffsets.NONE) {
                    reactivations.add(new IndexedCount(index, offsets.find(entry.key())));
                }
            }
        }
        List<AddedKey> addedKeys = new ArrayList<>();
        int reactivationCount = 0;
        for (KeyCount added : sortForCoding(selection.entries.addedKeys)) {
            long offset = offsets.find(added.key());
            if (offset != DormantOffsets.NONE) {
                reactivations.add(new IndexedCount(counts.length + addedKeys.size(), offset));
                reactivationCount++;
            }
            Entry previous = selection.locators.findPreviousEntry(added.key());
            boolean rising = offset != DormantOffsets.NONE
                    || (previous == null
                            ? added.count() >= minRisingCount
                            : locators.isRising(previous, added.count()));
            addedKeys.add(new AddedKey(
                    added.key(), added.count(), rising, selection.locators.watchedNames.contains(added.key())));
        }
        dormancy.recordAddedKeys(reactivationCount, addedKeys.size() - reactivationCount);
        measureUntrackedTotal(draft, selection, elapsedTicks);
        Backlog backlog = new Backlog(
                selection.raisedBorder,
                selection.tieKey,
                selection.dormantExcess,
                isBacklogGrowing(draft, selection.raisedBorder, budget),
                selection.isMemoryFull);
        return new CertificateDiff(
                draft.coverage(),
                draft.progressPerTick(),
                backlog,
                evicted,
                exactCounts,
                addedKeys,
                deactivations,
                reactivations);
    }

    /** Counts are coded as differences, and ascending locators as gaps. Names of one count keep their order. */
    private static List<KeyCount> sortForCoding(List<KeyCount> keys) {
        return keys.stream()
                .sorted(Comparator.comparingLong(KeyCount::count)
                        .reversed()
                        .thenComparingLong(key -> key.key().isLocator()
                                ? Integer.toUnsignedLong(key.key().getLocatorValue())
                                : -1))
                .toList();
    }

    private long computeMinRisingCount(Certificate draft) {
        Certificate previous = latest.certificate();
        double borderShare = previous.getBorder()
                / Math.max(1.0, (double) previous.coverage().total());
        return (long) (RISING_RATIO * borderShare * draft.coverage().total()) + RISING_MARGIN;
    }

    private void measureUntrackedTotal(Certificate draft, EntrySelection selection, double elapsedTicks) {
        long total = draft.coverage().total()
                - latest.offsets().getSum()
                - Arrays.stream(selection.counts).sum();
        if (elapsedTicks > 0) {
            double unexpired = untrackedTotal * (1 - FixedPointRatio.toDouble(draft.expiredShare()));
            untrackedGrowth = (total - unexpired) / Math.max(1, elapsedTicks);
        }
        untrackedTotal = total
                - selection.entries.addedKeys.stream()
                        .mapToLong(KeyCount::count)
                        .sum();
    }

    /** With a planned border of 0 every key must be sent, and none that waits has more than {@code raisedBorder}. */
    private boolean isBacklogGrowing(Certificate draft, long raisedBorder, KeyBudget budget) {
        if (raisedBorder == 0 || draft.getPlannedBorder() > 0) {
            return false;
        }
        double keyLength =
                draft.getKeys().stream().mapToInt(Key::getLength).average().orElse(0);
        return untrackedGrowth / raisedBorder * (keyLength + EntrySelection.BYTES_PER_ADDED_COUNT) > budget.tickBytes();
    }
}
