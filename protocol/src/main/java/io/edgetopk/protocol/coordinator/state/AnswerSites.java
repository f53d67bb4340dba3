package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/**
 * The sites of one answer, in order of id. Immutable. It is a view of columns that successive answers share, so {@link #get} creates
 * an object, and code that runs for each version uses the other methods.
 */
@SuppressWarnings("ReferenceEquality") // Shared columns and flags only save a comparison.
public final class AnswerSites extends AbstractList<Answer.Site> implements RandomAccess {
    private final SitePositions positions;
    private final SiteFlags[] flags;

    /** The row of each index. Any other row is that of an excluded site. */
    private final int[] rows;

    private final BitSet staleIndexes;

    /** The time at which the lags are measured, or {@link RankedSite#UNKNOWN_TIME} if they are omitted. */
    private final long lagTimeMs;

    /** A loss before this time is outside the answer's window, unless the site's own starts earlier. */
    private final long minLossMs;

    private final List<Answer.Site> excludedSites;

    private AnswerSites(
            SitePositions positions,
            SiteFlags[] flags,
            int[] rows,
            BitSet staleIndexes,
            long lagTimeMs,
            long minLossMs,
            List<Answer.Site> excludedSites) {
        this.positions = positions;
        this.flags = flags;
        this.rows = rows;
        this.staleIndexes = staleIndexes;
        this.lagTimeMs = lagTimeMs;
        this.minLossMs = minLossMs;
        this.excludedSites = excludedSites;
    }

    /** Returns the sites of {@code table} but those at {@code excludedRows}, as of {@code nowMs} on the clock of their seal times. */
    static AnswerSites create(SiteTable table, SitePositions positions, BitSet excludedRows, long nowMs) {
        int[] rows = table.listRowsExcept(excludedRows);
        // The clock is rounded down, so a lag of exactly the limit can be above it.
        long minSealedAtMs = nowMs - Publication.MAX_FRESH_AGE_MS + 1;
        long windowStartMs = Coverage.NO_WINDOW;
        BitSet staleIndexes = new BitSet();
        for (int index = 0; index < rows.length; index++) {
            long sealedAtMs = positions.sealedAtMs()[rows[index]];
            if (sealedAtMs < minSealedAtMs || sealedAtMs > nowMs) {
                staleIndexes.set(index);
            }
            windowStartMs = Math.max(windowStartMs, positions.windowStartsMs()[rows[index]]);
        }
        // While any site is fresh, a new version follows within 2 s. Otherwise this one can outlast any lag.
        long lagTimeMs = staleIndexes.cardinality() < rows.length ? nowMs : RankedSite.UNKNOWN_TIME;
        SiteFlags[] flags = table.captureFlags();
        List<Answer.Site> excludedSites = excludedRows.stream()
                .mapToObj(row -> createSite(table.createEmptyPosition(row), flags[row], true, -1, Long.MAX_VALUE))
                .toList();
        return new AnswerSites(positions, flags, rows, staleIndexes, lagTimeMs, windowStartMs, excludedSites);
    }

    /** {@code sites} is in order of id. */
    public static AnswerSites of(List<Answer.Site> sites) {
        if (sites instanceof AnswerSites same) {
            return same;
        }
        BitSet staleIndexes = new BitSet();
        IntStream.range(0, sites.size())
                .forEach(index -> staleIndexes.set(index, sites.get(index).stale()));
        return new AnswerSites(
                SitePositions.of(sites.stream()
                        .map(site -> new SitePositions.Position(
                                site.id(),
                                site.generation(),
                                site.watermark(),
                                site.lagMs() < 0 ? RankedSite.UNKNOWN_TIME : -site.lagMs(),
                                site.first(),
                                site.windowStartMs(),
                                site.mergedInto()))
                        .toList()),
                sites.stream().map(SiteFlags::of).toArray(SiteFlags[]::new),
                IntStream.range(0, sites.size()).toArray(),
                staleIndexes,
                0,
                Coverage.NO_WINDOW,
                List.of());
    }

    @Override
    public int size() {
        return rows.length;
    }

    @Override
    public Answer.Site get(int index) {
        return createSite(rows[index], isStale(index), getLagMs(index));
    }

    public String getId(int index) {
        return positions.ids()[rows[index]];
    }

    public int getGeneration(int index) {
        return positions.generations()[rows[index]];
    }

    public long getWatermark(int index) {
        return positions.watermarks()[rows[index]];
    }

    public long getFirst(int index) {
        return positions.firsts()[rows[index]];
    }

    public long getWindowStartMs(int index) {
        return positions.windowStartsMs()[rows[index]];
    }

    public boolean isStale(int index) {
        return staleIndexes.get(index);
    }

    public long getLagMs(int index) {
        long sealedAtMs = positions.sealedAtMs()[rows[index]];
        return lagTimeMs == RankedSite.UNKNOWN_TIME || sealedAtMs == RankedSite.UNKNOWN_TIME
                ? -1
                : lagTimeMs - sealedAtMs;
    }

    public boolean hasStaleSite() {
        return !staleIndexes.isEmpty();
    }

    public boolean hasFreshSite() {
        return staleIndexes.nextClearBit(0) < size();
    }

    /** Returns the largest lag of a fresh site, or -1 if there is none. */
    public long findMaxFreshLagMs() {
        long maxLagMs = -1;
        for (int index = 0; index < size(); index++) {
            maxLagMs = Math.max(maxLagMs, isStale(index) ? -1 : getLagMs(index));
        }
        return maxLagMs;
    }

    public long sumWatermarks() {
        long sum = 0;
        for (int row : rows) {
            sum += positions.watermarks()[row];
        }
        return sum;
    }

    /** Returns the index in {@code other} of each of these sites, or -1. */
    public int[] findIndexesIn(AnswerSites other) {
        int[] otherIndexes = new int[size()];
        int otherIndex = 0;
        for (int index = 0; index < size(); index++) {
            int order = 1;
            while (otherIndex < other.size() && (order = compareIds(index, other, otherIndex)) > 0) {
                otherIndex++;
            }
            otherIndexes[index] = order == 0 ? otherIndex++ : -1;
        }
        return otherIndexes;
    }

    /** Returns the sites that are unreachable, or have another state than active or a flag of incomplete input. It may add others. */
    public List<Answer.Site> listFlaggedSites() {
        return listSites(false);
    }

    /** Returns the stale sites together with those of {@link #listFlaggedSites}. */
    public List<Answer.Site> listStaleOrFlaggedSites() {
        return listSites(true);
    }

    /** Describes the answer's {@link Answer#excludedSites}, as stale at watermark 0. An imported answer only names them. */
    public List<Answer.Site> getExcludedSites() {
        return excludedSites;
    }

    AnswerSites withExcludedSites(List<Answer.Site> sites) {
        return new AnswerSites(positions, flags, rows, staleIndexes, lagTimeMs, minLossMs, sites);
    }

    SitePositions getPositions() {
        return positions;
    }

    /** Returns true if a site is forked, or is stale and not retired. */
    boolean isDegraded() {
        for (int index = 0; index < size(); index++) {
            SiteFlags siteFlags = flags[rows[index]];
            if (siteFlags.isForked() || (isStale(index) && siteFlags.state() != SiteState.RETIRED)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the first time at which another site is stale. */
    long findNextExpiryMs() {
        return hasFreshSite() ? lagTimeMs - findMaxFreshLagMs() + Publication.MAX_FRESH_AGE_MS : Long.MAX_VALUE;
    }

    /** The lags change all the time, and are no reason for a new version. */
    boolean equalsExceptLags(AnswerSites other) {
        if (size() != other.size() || !staleIndexes.equals(other.staleIndexes)) {
            return false;
        }
        boolean sharesPositions = positions == other.positions && minLossMs == other.minLossMs;
        for (int index = 0; index < size(); index++) {
            int row = rows[index];
            boolean isShared = sharesPositions && row == other.rows[index] && flags[row] == other.flags[row];
            if (!isShared && !createSite(row, false, -1).equals(other.createSite(other.rows[index], false, -1))) {
                return false;
            }
        }
        return true;
    }

    private int compareIds(int index, AnswerSites other, int otherIndex) {
        return positions.ids() == other.positions.ids()
                ? Integer.compare(rows[index], other.rows[otherIndex])
                : getId(index).compareTo(other.getId(otherIndex));
    }

    private List<Answer.Site> listSites(boolean includesStale) {
        return IntStream.range(0, size())
                .filter(index -> (flags[rows[index]] != SiteFlags.NORMAL
                                && !flags[rows[index]].areHiddenAt(getFirst(index), getWindowStartMs(index)))
                        || (includesStale && isStale(index)))
                .mapToObj(this::get)
                .toList();
    }

    private Answer.Site createSite(int row, boolean isStale, long lagMs) {
        return createSite(positions.getRow(row), flags[row], isStale, lagMs, minLossMs);
    }

    private static Answer.Site createSite(
            SitePositions.Position position, SiteFlags siteFlags, boolean isStale, long lagMs, long minLossMs) {
        // The window of a retired site stops after its last event, and that of an unreported one has no start.
        boolean hasOwnStart = position.windowStartMs() != Coverage.NO_WINDOW && siteFlags.state() != SiteState.RETIRED;
        long startMs = hasOwnStart ? Math.min(minLossMs, position.windowStartMs()) : minLossMs;
        return new Answer.Site(
                position.id(),
                position.generation(),
                position.watermark(),
                isStale,
                siteFlags.isReachable(),
                siteFlags.state(),
                lagMs,
                siteFlags.isForked(),
                siteFlags.clockOffsetMs(),
                position.first(),
                position.windowStartMs(),
                position.receiverId(),
                siteFlags.laggingSenders(),
                siteFlags
                        .gap()
                        .findFirst(
                                position.first(), siteFlags.gap().isWholeLog() ? minLossMs : position.windowStartMs()),
                siteFlags.lostBeforeMs() > startMs ? siteFlags.lostBeforeMs() : SiteEntry.NO_LOSS);
    }
}
