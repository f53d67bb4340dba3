package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The values of one ranking's sites that each log entry needs, in primitive columns with one row for each site, in order of id.
 * An entry reads only the sites that it has changed. All other work is a pass over a column (journal/site-table.md).
 *
 * <p>Invariant: after {@link #update}, the table equals one that is built anew from the sites. So it is not in a snapshot, and
 * each change of a {@link RankedSite} or its {@link SiteRecord} needs {@link #markChanged} or {@link #markAllChanged}.
 */
final class SiteTable {
    private final RankingState ranking;
    private final BitSet changedRows = new BitSet();
    private boolean areAllChanged = true;

    private RankedSite[] sites = {};
    private long[] logIds = {};
    private long[] windowStartsMs = {};
    private int[] heldUnits = {};

    /** The units that each certificate can reach without a further plan. */
    private int[] reservedUnits = {};

    private long[] countedEvents = {};
    private long[] skippedEvents = {};
    private long[] tooOldEvents = {};
    private long countedEventSum;
    private long skippedEventSum;
    private long tooOldEventSum;

    private final BitSet unreachableRows = new BitSet();
    private final BitSet sharingRows = new BitSet();

    /** The reachable sites that have not reported the ranking. */
    private final BitSet unreportedRows = new BitSet();

    /** The sites whose certificates include merged logs. */
    private final BitSet receiverRows = new BitSet();

    /** The sites that have been retired, or have returned, since their {@link RankedSite#retiredAtMs} was set. */
    private final BitSet undatedRows = new BitSet();

    SiteTable(RankingState ranking) {
        this.ranking = ranking;
    }

    void markChanged(RankedSite site) {
        if (!areAllChanged) {
            changedRows.set(site.row);
        }
    }

    /** Covers added and removed sites too. */
    void markAllChanged() {
        areAllChanged = true;
    }

    /** Reads the sites that have changed, and returns this table. */
    SiteTable update() {
        if (areAllChanged) {
            assignRows();
            changedRows.clear();
            changedRows.set(0, sites.length);
            areAllChanged = false;
        }
        for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
            readRow(row);
        }
        changedRows.clear();
        return this;
    }

    boolean hasReachableSite() {
        return unreachableRows.nextClearBit(0) < sites.length;
    }

    boolean haveReachableSitesReported() {
        return unreportedRows.isEmpty();
    }

    List<RankedSite> listUnreachableSites() {
        return listSites(unreachableRows);
    }

    List<RankedSite> listUndatedSites() {
        return listSites(undatedRows);
    }

    /** Returns the sites whose certificates include merged logs, and the sites of those logs. */
    List<RankedSite> listMergingSites() {
        if (receiverRows.isEmpty()) {
            return List.of();
        }
        LongSet mergedLogIds = new LongOpenHashSet();
        for (RankedSite receiver : listSites(receiverRows)) {
            receiver.certificate.coverage().mergedLogs().forEach(log -> mergedLogIds.add(log.logId()));
        }
        BitSet rows = (BitSet) receiverRows.clone();
        for (int row = 0; row < sites.length; row++) {
            if (mergedLogIds.contains(logIds[row])) {
                rows.set(row);
            }
        }
        return listSites(rows);
    }

    /** Returns the rows of the sites that are not merged into another. */
    BitSet selectCountedRows(MergedSites merged) {
        BitSet rows = new BitSet();
        rows.set(0, sites.length);
        merged.merges().values().forEach(merge -> rows.clear(merge.merged().row));
        return rows;
    }

    BitSet selectReachableRows(BitSet rows) {
        BitSet reachableRows = (BitSet) rows.clone();
        reachableRows.andNot(unreachableRows);
        return reachableRows;
    }

    List<RankedSite> listSites(BitSet rows) {
        RankedSite[] selected = new RankedSite[rows.cardinality()];
        int selectedCount = 0;
        for (int start = rows.nextSetBit(0); start >= 0; ) {
            int end = rows.nextClearBit(start);
            System.arraycopy(sites, start, selected, selectedCount, end - start);
            selectedCount += end - start;
            start = rows.nextSetBit(end);
        }
        return Arrays.asList(selected);
    }

    long findLatestWindowStartMs() {
        long latestMs = Coverage.NO_WINDOW;
        for (long startMs : windowStartsMs) {
            latestMs = Math.max(latestMs, startMs);
        }
        return latestMs;
    }

    /** Returns the number of sites among which the ranking's share of the limit on entries is divided. */
    int countSharingSites() {
        return sharingRows.cardinality();
    }

    int findMaxHeldUnits() {
        int maxUnits = 0;
        for (int units : heldUnits) {
            maxUnits = Math.max(maxUnits, units);
        }
        return maxUnits;
    }

    /** Returns by how many units the certificates can exceed {@code siteCapacity} until their sites adopt another plan. */
    long sumExcessUnits(int siteCapacity) {
        long excessUnits = 0;
        for (int units : reservedUnits) {
            excessUnits += Math.max(0, units - siteCapacity);
        }
        return excessUnits;
    }

    /** Returns the part of {@link #sumExcessUnits} that is of unreachable sites, which adopt no plan. */
    long sumUnreachableExcessUnits(int siteCapacity) {
        long excessUnits = 0;
        for (int row = unreachableRows.nextSetBit(0); row >= 0; row = unreachableRows.nextSetBit(row + 1)) {
            excessUnits += Math.max(0, heldUnits[row] - siteCapacity);
        }
        return excessUnits;
    }

    EventCounts getEventCountSum() {
        return new EventCounts(countedEventSum, skippedEventSum, tooOldEventSum);
    }

    EventCounts getEventCounts(RankedSite site) {
        return new EventCounts(countedEvents[site.row], skippedEvents[site.row], tooOldEvents[site.row]);
    }

    /** Throws {@link IllegalStateException} if a change of a site was not marked. It reads every site. */
    void checkInvariants() {
        List<Object> columns = update().listColumns();
        if (!Arrays.deepEquals(
                columns.toArray(), new SiteTable(ranking).update().listColumns().toArray())) {
            throw new IllegalStateException("the site table of ranking id=" + ranking.id + " lacks a change");
        }
    }

    private List<Object> listColumns() {
        return List.of(
                sites,
                logIds,
                windowStartsMs,
                heldUnits,
                reservedUnits,
                getEventCountSum(),
                unreachableRows,
                sharingRows,
                unreportedRows,
                receiverRows,
                undatedRows);
    }

    private void assignRows() {
        sites = ranking.sites.values().toArray(RankedSite[]::new);
        for (int row = 0; row < sites.length; row++) {
            sites[row].row = row;
        }
        if (logIds.length != sites.length) {
            logIds = new long[sites.length];
            windowStartsMs = new long[sites.length];
            heldUnits = new int[sites.length];
            reservedUnits = new int[sites.length];
            countedEvents = new long[sites.length];
            skippedEvents = new long[sites.length];
            tooOldEvents = new long[sites.length];
            countedEventSum = 0;
            skippedEventSum = 0;
            tooOldEventSum = 0;
            List.of(unreachableRows, sharingRows, unreportedRows, receiverRows, undatedRows)
                    .forEach(BitSet::clear);
        }
    }

    private void readRow(int row) {
        RankedSite site = sites[row];
        Certificate certificate = site.certificate;
        Coverage coverage = certificate.coverage();
        boolean isReachable = site.isReachable();
        logIds[row] = site.site.logId;
        windowStartsMs[row] = coverage.windowStartMs();
        heldUnits[row] = certificate.getCapacityUnits();
        reservedUnits[row] =
                Math.max(heldUnits[row], isReachable ? certificate.limits().capacity() : 0);
        unreachableRows.set(row, !isReachable);
        sharingRows.set(row, site.takesShare());
        unreportedRows.set(row, isReachable && site.sequence == 0);
        receiverRows.set(row, !coverage.mergedLogs().isEmpty());
        undatedRows.set(row, site.isRetired() == (site.retiredAtMs == RankedSite.NOT_RETIRED));
        EventCounts reported = site.site.status.eventCounts().get(ranking.id);
        setEventCounts(row, reported == null ? deriveEventCounts(coverage) : reported);
    }

    private void setEventCounts(int row, EventCounts counts) {
        countedEventSum += counts.counted() - countedEvents[row];
        skippedEventSum += counts.skipped() - skippedEvents[row];
        tooOldEventSum += counts.tooOld() - tooOldEvents[row];
        countedEvents[row] = counts.counted();
        skippedEvents[row] = counts.skipped();
        tooOldEvents[row] = counts.tooOld();
    }

    /**
     * A status omits a ranking that has counted each record with weight 1, but can also arrive after the certificate.
     * So this is a lower bound, and the sum never falls.
     */
    private static EventCounts deriveEventCounts(Coverage coverage) {
        long counted = Math.min(
                coverage.progress(), EventCounts.createComplete(coverage).counted());
        return new EventCounts(coverage.weighted() ? 0 : counted, 0, 0);
    }
}
