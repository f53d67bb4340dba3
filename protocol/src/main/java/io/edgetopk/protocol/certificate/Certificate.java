package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * A site's complete statement about the counts of one ranking at one cut. It states that:
 *
 * <ol>
 *   <li>an entry's count is within {@link #getGuardWidth} of {@link #getEstimate}. For a locator that count is an upper
 *       bound on the count of each name under it that has neither an entry nor an offset;
 *   <li>an entry has gained at most {@link #getSlack} on its predecessor, relative to their estimates;
 *   <li>a dormant key's count is at most its offset, which only the site keeps (see {@link DormantKeys});
 *   <li>any other name has a count of at most {@link #getBorder()}.
 * </ol>
 *
 * <p>The second is the local rule of Babcock and Olston: with the offsets {@code d[a] - d[b] = estimate[b] -
 * estimate[a] + slack}, it says that the adjusted count of {@code a} is at least that of {@code b}.
 *
 * <p>Both ends derive the next certificate with {@link #adopt} and {@link #apply}, so they stay identical.
 *
 * <p>A certificate never changes. If it was derived with a {@link RowPool}, as at the coordinator, its entries can be read
 * only until the last {@link #releaseEntries}. Their number and keys, and all other components, stay readable.
 *
 * @param progressPerTick the usual progress in a tick, or 0 while the site is idle
 * @param expiredShare the {@link FixedPointRatio} of the total that has expired since the previous certificate
 * @param planEpoch the number of plans adopted in this stream
 * @param entries in ascending order of handle
 * @param digest a hash of every change of the stream
 * @param unwatchedGuardWidth derived from the border, and stored because every pass over the entries needs it for each
 */
public record Certificate(
        Coverage coverage,
        long progressPerTick,
        long expiredShare,
        long planEpoch,
        Limits limits,
        Backlog backlog,
        int nextHandle,
        List<Entry> entries,

        long digest,
        long unwatchedGuardWidth) {

    /** The most records in a log. At 200,000 records/s this lasts 178 years. */
    public static final long MAX_WATERMARK = 1L << 50;

    /** The start of a stream, and the certificate of a site that has not reported. */
    public static final Certificate EMPTY =
            new Certificate(Coverage.createAllTime(0), 0, 0, 0, Limits.NONE, Backlog.NONE, 1, List.of(), 0);

    /** Leaves 134 million handles for the reports and plans in flight, each of which adds at most a million. */
    private static final int MAX_NEXT_HANDLE = Integer.MAX_VALUE - (1 << 27);

    public Certificate {
        entries = EntryList.copyOf(entries);
    }

    public Certificate(
            Coverage coverage,
            long progressPerTick,
            long expiredShare,
            long planEpoch,
            Limits limits,
            Backlog backlog,
            int nextHandle,
            List<Entry> entries,
            long digest) {
        this(
                coverage,
                progressPerTick,
                expiredShare,
                planEpoch,
                limits,
                backlog,
                nextHandle,
                entries,
                digest,
                computeUnwatchedGuardWidth(computeBorder(limits.borderShare(), coverage.total())));
    }

    public long watermark() {
        return coverage.watermark();
    }

    public long getPlannedBorder() {
        return getBorderFor(limits.borderShare());
    }

    public long getBorderFor(long borderShare) {
        return computeBorder(borderShare, coverage.total());
    }

    /** Rounding down would leave a border of 0, under which a site sends every key, for most of a sparse ranking's first minute. */
    private static long computeBorder(long borderShare, long total) {
        long border = FixedPointRatio.multiply(borderShare, total);
        return border == 0 && FixedPointRatio.toDouble(borderShare) * total >= Estimator.MIN_FIRST_BORDER ? 1 : border;
    }

    public long getBorder() {
        return Math.max(getPlannedBorder(), backlog.raisedBorder());
    }

    /** Returns the highest count that {@code name} can have if it has neither an entry nor an offset. */
    public long getUnnamedBound(Key name, Locators locators) {
        int index = getKeys().indexOf(locators.computeLocator(name));
        return index < 0 ? getUntrackedBound(name) : getUpperBound(entries.get(index));
    }

    /** Like {@link #getUnnamedBound}, for a key whose locator has no entry either. */
    public long getUntrackedBound(Key key) {
        Key tieKey = backlog.tieKey();
        return Math.max(
                getPlannedBorder(), backlog.raisedBorder() - (tieKey != null && key.compareTo(tieKey) < 0 ? 1 : 0));
    }

    public long getEstimate(Entry entry) {
        return clampCount(entry.estimateAt(coverage.progress()));
    }

    /** Returns the standard deviation of the key's growth in one tick: the unit of {@link SlackLevel}. */
    public double getDeviation(Entry entry) {
        return Math.sqrt(getGrowthPerTick(entry) * entry.dispersion());
    }

    public double getGrowthPerTick(Entry entry) {
        return FixedPointRatio.toDouble(entry.slope()) * progressPerTick;
    }

    /** Returns the part of the estimate that was subtracted for the panes that expired since the last certificate. */
    double getExpectedExpiry(Entry entry) {
        return expiredShare == 0 ? 0 : getExpiryShare(entry) * getExpiredWeight();
    }

    /** Returns the key's expected share of the weight that expires next. */
    public double getExpiryShare(Entry entry) {
        return entry.expiryShare() == Entry.UNKNOWN_SHARE
                ? getEstimate(entry) / (double) Math.max(1, coverage.total())
                : entry.expiryShare();
    }

    /** Returns about the weight that has expired since the last certificate, or 0 if nothing is left. */
    public double getExpiredWeight() {
        return expiredShare == 0 || expiredShare == FixedPointRatio.ONE
                ? 0
                : (double) coverage.total() * expiredShare / (FixedPointRatio.ONE - expiredShare);
    }

    /** An idle site has no guards, so its counts are exact. */
    public long getGuardWidth(Entry entry) {
        return entry.anchorProgress() == coverage.progress() ? getAnchorError(entry) : getRuleWidth(entry);
    }

    /** Returns by how much a count of this draft is rounded: 0 or a power of two. A second report of one cut is exact. */
    long getRoundingError(Entry entry) {
        if (entry.guard() == SlackLevel.EXACT || !entry.isReported() || entry.anchorProgress() == coverage.progress()) {
            return 0;
        } else if (hasGuard(entry)) {
            return Long.highestOneBit(getRuleWidth(entry) / Estimator.GUARD_PER_ROUNDING_ERROR);
        }
        double deviation = getDeviation(entry);
        // In a new period, rounding would hide which keys have any events.
        if (deviation < SlackLevel.MIN_ROUNDED_DEVIATION
                || !expectsEvents(entry)
                || expiredShare > FixedPointRatio.ONE / 2) {
            return 0;
        }
        int level = expiredShare > 0 ? Math.min(entry.guard(), limits.expiryLevel()) : entry.guard();
        long error = (long) (Estimator.POWER_OF_TWO_BIAS * SlackLevel.getMultiple(level) * deviation);
        return Long.highestOneBit(Math.min(error, Coverage.MAX_PROGRESS / 2));
    }

    /** Like {@link #getRoundingError(Entry)}, but 0 if {@code count}, rounded or not, {@link #isJump is a jump}. */
    long getRoundingError(Entry entry, long count) {
        long error = getRoundingError(entry);
        if (error == 0 || !hasGuard(entry)) {
            return error;
        }
        CountGrid grid = CountGrid.of(this, entry, error);
        return isJump(entry, grid, grid.toNearestSteps(count - grid.estimate())) ? 0 : error;
    }

    /** Returns true if a count is so far beyond its guard that the key may have landed beside any other. It is then reported exactly. */
    boolean isJump(Entry entry, CountGrid grid, long steps) {
        return (entry.isWatched() ? Math.abs(steps) : steps)
                >= grid.toNearestSteps(getRuleWidth(entry) + 1) + Estimator.MIN_JUMP_STEPS;
    }

    /** Returns the value that a report of this draft gives for {@code count}. */
    public long roundCount(Entry entry, long count) {
        return CountGrid.of(this, entry, getRoundingError(entry, count)).round(count);
    }

    long clampCount(long count) {
        return Math.max(0, Math.min(coverage.total(), count));
    }

    /**
     * Returns how far from its anchor the count of an entry may be that was reported at this cut; otherwise 0. A rule that allows no slack
     * ends the rounding at once, so a round gets the exact count of the same cut.
     */
    public long getAnchorError(Entry entry) {
        boolean hasSlack = entry.isWatched() ? entry.guard() != SlackLevel.EXACT : unwatchedGuardWidth > 0;
        return hasSlack && progressPerTick > 0 && entry.anchorProgress() == coverage.progress()
                ? entry.getAnchorError()
                : 0;
    }

    /** Returns false if the rule wants the count in this report, whenever it has changed. */
    private boolean hasGuard(Entry entry) {
        return entry.guard() >= (expiredShare > 0 ? SlackLevel.MIN_SILENT_AT_EXPIRY : SlackLevel.MAX_STEP + 1);
    }

    private long getRuleWidth(Entry entry) {
        if (progressPerTick == 0 || !hasGuard(entry)) {
            return 0;
        }
        return entry.isWatched()
                ? toWidth(SlackLevel.getMultiple(entry.guard()) * getDeviation(entry))
                : getUnwatchedGuardWidth(entry);
    }

    /** Returns the guard that {@code entry} has, or would have, without a rule. */
    public long getUnwatchedGuardWidth(Entry entry) {
        return entry.exactAllowance() > 0 ? 0 : unwatchedGuardWidth;
    }

    private static long computeUnwatchedGuardWidth(long border) {
        return Math.max(border / Estimator.LOCAL_GUARD_DIVISOR, computeBorderNoise(border));
    }

    /** Returns the random variation of a small count near the border. Guards and evictions have that margin. */
    public long getBorderNoise() {
        return computeBorderNoise(getPlannedBorder());
    }

    private static long computeBorderNoise(long border) {
        return border > Estimator.MAX_NOISY_BORDER
                ? 0
                : Math.min(border / 2, (long) (Estimator.BORDER_NOISE_DEVIATIONS * Math.sqrt((double) border)));
    }

    public long getSlack(Entry predecessor, Entry entry) {
        return toWidth(SlackLevel.getMultiple(entry.slack()) * (getDeviation(predecessor) + getDeviation(entry)) / 2)
                + getAnchorError(predecessor)
                + getAnchorError(entry);
    }

    /** Returns true if a report must give the entry's count, whatever it is: it has no guard, and expects events. */
    public boolean isCountDue(Entry entry) {
        if (!entry.isReported()) {
            return true;
        } else if (entry.anchorProgress() == coverage.progress() || hasRuleWidth(entry)) {
            return false;
        }
        return expectsEvents(entry);
    }

    /** Returns true if {@link #getRuleWidth} is positive. A decoder asks for every entry, and most need no square root. */
    private boolean hasRuleWidth(Entry entry) {
        return hasGuard(entry) && ((entry.isWatched() && getGrowthPerTick(entry) >= 1) || getRuleWidth(entry) > 0);
    }

    private boolean expectsEvents(Entry entry) {
        return getGrowthPerTick(entry) + getExpectedExpiry(entry) >= Estimator.MIN_DUE_EVENTS * entry.dispersion();
    }

    /** A locator's entry bounds the counts of its names only from above. */
    public long getLowerBound(Entry entry) {
        return entry.isLocator() ? 0 : getLowerBound(getEstimate(entry), getGuardWidth(entry));
    }

    public static long getLowerBound(long estimate, long guardWidth) {
        return Math.max(0, estimate - guardWidth);
    }

    public long getUpperBound(Entry entry) {
        return getUpperBound(getEstimate(entry), getGuardWidth(entry));
    }

    public long getUpperBound(long estimate, long guardWidth) {
        return Math.min(coverage.total(), estimate + guardWidth);
    }

    /** Returns true if {@code other} shares the entries and gives them the same bounds, as after the keepalive of a held or idle cut. */
    @SuppressWarnings("ReferenceEquality") // Comparing the entries would cost what this method saves.
    boolean hasSameEntryBounds(Certificate other) {
        return entries == other.entries
                && coverage.progress() == other.coverage.progress()
                && coverage.total() == other.coverage.total()
                && progressPerTick == other.progressPerTick
                && expiredShare == other.expiredShare
                && limits.equals(other.limits)
                && backlog.raisedBorder() == other.backlog.raisedBorder();
    }

    /** Returns true if the stream must end, because its handles would soon overflow. */
    public boolean areHandlesExhausted() {
        return nextHandle > MAX_NEXT_HANDLE;
    }

    /** Returns the index of the entry with {@code handle}, or -1. */
    public int findIndex(int handle) {
        return getEntryList().findIndex(handle);
    }

    /** Returns the entries' keys, in their order. */
    public List<Key> getKeys() {
        return getEntryList().getKeys();
    }

    /** Returns the hash code of the key at {@code index}. */
    public int getKeyHash(int index) {
        return getEntryList().getKey(index).hashCode();
    }

    /** Returns a view to {@link Entry#moveTo move} over the entries, of which there may be none. */
    public Entry createEntryView() {
        return getEntryList().createView();
    }

    /** Adds a reference to the entries, which keeps them readable until the matching {@link #releaseEntries}. */
    public void retainEntries() {
        getEntryList().retain();
    }

    /** Gives up a reference: one from {@link #retainEntries}, or the one that a decoded certificate starts with. */
    public void releaseEntries() {
        getEntryList().release();
    }

    /** Returns an equal certificate whose entries stay readable. */
    public Certificate copy() {
        return new Certificate(
                coverage,
                progressPerTick,
                expiredShare,
                planEpoch,
                limits,
                backlog,
                nextHandle,
                getEntryList().copy(RowPool.NONE),
                digest);
    }

    /** Returns the capacity that the entries take. */
    public int getCapacityUnits() {
        return getEntryList().getCapacityUnits();
    }

    /** Returns true if {@code capacity}, or its own heap, may be what keeps the site from tracking another key. */
    public boolean isAtCapacity(int capacity) {
        return backlog.isMemoryFull() || getCapacityUnits() + Limits.MAX_KEY_UNITS > capacity;
    }

    /** Returns what this certificate implies once the window has passed its last event: every count is 0. */
    public Certificate expire() {
        return new Certificate(coverage.expire(), 0, 0, planEpoch, limits, Backlog.NONE, nextHandle, List.of(), digest);
    }

    /** Returns a certificate of the same events that tracks no key, so that its border is their total. */
    public Certificate withoutEntries() {
        return new Certificate(
                coverage,
                0,
                0,
                planEpoch,
                Limits.NONE,
                new Backlog(coverage.total(), null, 0, false),
                nextHandle,
                List.of(),
                digest);
    }

    /** Returns a draft with the rules of {@code plan}. A draft states nothing until {@link #apply} completes it. */
    public Certificate adopt(Plan plan) {
        return new CertificateEditor(this, RowPool.NONE).adopt(plan).getDraft();
    }

    /**
     * Returns a draft with the same keys and rules at another cut.
     *
     * @throws MalformedDataException if {@code next} cannot follow this certificate's coverage
     */
    public Certificate advanceTo(Coverage next, long newProgressPerTick) {
        return new CertificateEditor(this, RowPool.NONE)
                .advanceTo(next, newProgressPerTick)
                .getDraft();
    }

    /** Returns a copy of {@code entry} of this draft, anchored at {@code count}. */
    public Entry anchorEntry(Entry entry, long count) {
        Entry anchored = entry.copy();
        Estimator.anchorEntry(anchored, this, count);
        return anchored;
    }

    /**
     * Returns the certificate that a report describes. This draft is {@link #advanceTo advanced} to the diff's cut, and
     * the diff has every count that {@link #isCountDue}.
     *
     * @throws MalformedDataException if the diff does not fit this certificate
     */
    public Certificate apply(CertificateDiff diff) {
        ExactCounts counts = new ExactCounts();
        counts.reset(diff.exactCounts().size());
        diff.exactCounts().forEach(exact -> counts.add(exact.index(), exact.count(), /* isDue= */ false));
        return new CertificateEditor(this, RowPool.NONE).apply(diff, counts).getDraft();
    }

    /** Two counts never differ by more than the largest total, so the limit changes no statement. */
    private static long toWidth(double width) {
        return Math.min((long) width, 2 * Coverage.MAX_PROGRESS);
    }

    EntryList getEntryList() {
        return (EntryList) entries;
    }
}
