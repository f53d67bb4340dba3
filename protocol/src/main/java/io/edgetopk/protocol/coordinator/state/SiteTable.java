package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.ranking.EventCounts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one ranking's sites that each log entry needs, in primitive columns with one row for each site, in order of id.
 * An entry reads only the sites that it has changed. All other work is a pass over a column (journal/site-table.md).
 *
 * <p>Invariant: after {@link #update}, the table equals one that is built anew from the sites. So it is not in a snapshot, and
 * each change of a {@link RankedSite} or its {@link SiteRecord} needs {@link #markChanged} or {@link #markAllChanged}.
 */
final class SiteTable {
    /** Reading this many rows takes longer than waking a thread. */
    private static final int MANY_ROWS = 64;

    private final RankingState ranking;

    /** Boxed once, since it is looked up for each report. */
    private final Integer rankingId;

    private final BitSet changedRows = new BitSet();

    /** The changed rows whose records may have changed too. */
    private final BitSet changedRecordRows = new BitSet();

    private boolean areAllChanged = true;

    private RankedSite[] sites = {};
    private long[] logIds = {};
    private int[] allRows = {};
    private SitePositions positions = SitePositions.of(List.of());
    private SitePositions capturedPositions = positions;
    private SiteFlags[] flags = {};

    /** A copy of {@link #flags}, until one changes. */
    private SiteFlags @Nullable [] capturedFlags;

    private long[] totals = {};
    private int[] heldUnits = {};

    /** The units that each certificate can reach without a further plan. */
    private int[] reservedUnits = {};

    /** The held units, and those that the watch list leaves free for keys that become dormant. */
    private int[] usedUnits = {};

    private long[] countedEvents = {};
    private long[] skippedEvents = {};
    private long[] tooOldEvents = {};
    private long countedEventSum;
    private long skippedEventSum;
    private long tooOldEventSum;

    private final BitSet unreachableRows = new BitSet();
    private final BitSet silentRows = new BitSet();
    private final BitSet sharingRows = new BitSet();
    private final BitSet backloggedRows = new BitSet();

    /** The reachable sites that have not reported the ranking. */
    private final BitSet unreportedRows = new BitSet();

    /** The sites whose certificates include merged logs. */
    private final BitSet receiverRows = new BitSet();

    /** The sites that have been retired, or have returned, since their {@link RankedSite#retiredAtMs} was set. */
    private final BitSet undatedRows = new BitSet();

    SiteTable(RankingState ranking) {
        this.ranking = ranking;
        rankingId = ranking.id;
    }

    /** Call after a change of the site's certificate, sequence or seal time alone. */
    void markReported(RankedSite site) {
        if (!areAllChanged) {
            changedRows.set(site.row);
        }
    }

    void markChanged(RankedSite site) {
        if (!areAllChanged) {
            changedRows.set(site.row);
            changedRecordRows.set(site.row);
        }
    }

    /** Covers added and removed sites too. */
    void markAllChanged() {
        areAllChanged = true;
    }

    boolean hasManyChanges() {
        return (areAllChanged ? ranking.sites.size() : changedRows.cardinality()) >= MANY_ROWS;
    }

    /** Reads the sites that have changed, and returns this table. */
    SiteTable update() {
        if (areAllChanged) {
            assignRows();
            changedRows.clear();
            changedRows.set(0, sites.length);
            changedRecordRows.set(0, sites.length);
            areAllChanged = false;
        }
        for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
            readRow(row);
        }
        changedRows.clear();
        changedRecordRows.clear();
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

    /** Returns the reachable sites at {@code rows} whose new keys arrive faster than their links carry them. */
    List<RankedSite> listBackloggedSites(BitSet rows) {
        BitSet selectedRows = selectReachableRows(rows);
        selectedRows.and(backloggedRows);
        return listSites(selectedRows);
    }

    /** A site whose watch list can grow no further is full too, although it has capacity for the keys that become dormant. */
    List<RankedSite> listFullSites(int siteCapacity) {
        return IntStream.range(0, sites.length)
                .filter(row -> usedUnits[row] + Limits.MAX_KEY_UNITS > siteCapacity
                        || sites[row].certificate.backlog().isMemoryFull())
                .mapToObj(row -> sites[row])
                .toList();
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

    BitSet selectReportingRows(BitSet rows) {
        BitSet reportingRows = selectReachableRows(rows);
        reportingRows.andNot(silentRows);
        return reportingRows;
    }

    private BitSet selectReachableRows(BitSet rows) {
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

    List<String> listIds(BitSet rows) {
        return rows.stream().mapToObj(row -> positions.ids()[row]).toList();
    }

    /** Returns the same array until a site joins or leaves the ranking. */
    String[] getIds() {
        return positions.ids();
    }

    /** The caller must not modify the result. */
    int[] listRowsExcept(BitSet excludedRows) {
        if (excludedRows.isEmpty()) {
            return allRows;
        }
        int[] rows = new int[sites.length - excludedRows.cardinality()];
        for (int index = 0, row = 0; row < sites.length; row++) {
            if (!excludedRows.get(row)) {
                rows[index++] = row;
            }
        }
        return rows;
    }

    /** The caller must not modify the result. */
    SiteFlags[] captureFlags() {
        if (capturedFlags == null) {
            capturedFlags = flags.clone();
        }
        return capturedFlags;
    }

    /** Returns the position before the first event of the site's present generation. */
    SitePositions.Position createEmptyPosition(int row) {
        return new SitePositions.Position(
                sites[row].getId(),
                positions.generations()[row],
                0,
                RankedSite.UNKNOWN_TIME,
                1,
                Coverage.NO_WINDOW,
                null);
    }

    /** Returns the positions of the sites at {@code rows}, and of those merged into them. */
    SitePositions capturePositions(BitSet rows, MergedSites merged) {
        BitSet provedRows = (BitSet) rows.clone();
        for (MergedSites.Merge merge : merged.merges().values()) {
            RankedSite site = merge.merged();
            provedRows.set(site.row, rows.get(merge.receiver().row));
            positions.setRow(
                    site.row,
                    new SitePositions.Position(
                            site.getId(),
                            site.site.generation,
                            merge.log().watermark(),
                            RankedSite.UNKNOWN_TIME,
                            merge.log().first(),
                            positions.windowStartsMs()[merge.receiver().row],
                            merge.receiver().getId()));
        }
        capturedPositions = positions.copySharingColumns(capturedPositions);
        merged.merges().values().forEach(merge -> readPosition(merge.merged()));
        return capturedPositions.withProvedRows(provedRows);
    }

    /** A total has up to 60 bits, so the two halves of each are summed separately. */
    BigInteger sumTotals(BitSet rows) {
        long highSum = 0;
        long lowSum = 0;
        for (int row = 0; row < sites.length; row++) {
            long total = rows.get(row) ? totals[row] : 0;
            highSum += total >>> Integer.SIZE;
            lowSum += Integer.toUnsignedLong((int) total);
        }
        return BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum));
    }

    long findLatestWindowStartMs() {
        long latestMs = Coverage.NO_WINDOW;
        for (long startMs : positions.windowStartsMs()) {
            latestMs = Math.max(latestMs, startMs);
        }
        return latestMs;
    }

    /** Returns the number of sites among which the ranking's share of the limit on entries is divided. */
    int countSharingSites() {
        return sharingRows.cardinality();
    }

    int findMaxHeldUnits() {
        return findMax(heldUnits);
    }

    int findMaxUsedUnits() {
        return findMax(usedUnits);
    }

    private static int findMax(int[] column) {
        int maxValue = 0;
        for (int value : column) {
            maxValue = Math.max(maxValue, value);
        }
        return maxValue;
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
                IntStream.of(allRows).mapToObj(positions::getRow).toList(),
                captureFlags(),
                totals,
                heldUnits,
                reservedUnits,
                usedUnits,
                backloggedRows,
                getEventCountSum(),
                unreachableRows,
                silentRows,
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
        String[] ids = ranking.sites.keySet().toArray(String[]::new);
        if (!Arrays.equals(ids, positions.ids())) {
            allRows = IntStream.range(0, sites.length).toArray();
            positions = SitePositions.createEmpty(ids);
            flags = new SiteFlags[sites.length];
            capturedFlags = null;
            logIds = new long[sites.length];
            totals = new long[sites.length];
            usedUnits = new int[sites.length];
            heldUnits = new int[sites.length];
            reservedUnits = new int[sites.length];
            countedEvents = new long[sites.length];
            skippedEvents = new long[sites.length];
            tooOldEvents = new long[sites.length];
            countedEventSum = 0;
            skippedEventSum = 0;
            tooOldEventSum = 0;
            List.of(unreachableRows, silentRows, sharingRows, backloggedRows, unreportedRows, receiverRows, undatedRows)
                    .forEach(BitSet::clear);
        }
    }

    private void readRow(int row) {
        RankedSite site = sites[row];
        Certificate certificate = site.certificate;
        Coverage coverage = certificate.coverage();
        boolean isReachable = site.isReachable();
        if (changedRecordRows.get(row)
                || isReachable == unreachableRows.get(row)
                || !site.findGap().equals(flags[row].gap())) {
            readRecord(site);
        }
        readPosition(site);
        totals[row] = coverage.total();
        heldUnits[row] = certificate.getCapacityUnits();
        reservedUnits[row] =
                Math.max(heldUnits[row], isReachable ? certificate.limits().capacity() : 0);
        usedUnits[row] = heldUnits[row] + certificate.limits().getMaxReservedUnits();
        backloggedRows.set(row, certificate.backlog().growing());
        unreachableRows.set(row, !isReachable);
        silentRows.set(row, site.isSilent);
        sharingRows.set(row, site.takesShare());
        unreportedRows.set(row, isReachable && site.sequence == 0);
        receiverRows.set(row, !coverage.mergedLogs().isEmpty());
        EventCounts reported = site.site.status.eventCounts().get(rankingId);
        if (reported == null) {
            setEventCounts(row, deriveEventCounts(coverage));
        } else {
            setEventCounts(row, reported);
        }
    }

    private void readRecord(RankedSite site) {
        logIds[site.row] = site.site.logId;
        undatedRows.set(site.row, site.isRetired() == (site.retiredAtMs == RankedSite.NOT_RETIRED));
        SiteFlags next = SiteFlags.capture(site, ranking);
        if (!next.equals(flags[site.row])) {
            flags[site.row] = next;
            capturedFlags = null;
        }
    }

    private void readPosition(RankedSite site) {
        Coverage coverage = site.certificate.coverage();
        positions.setRow(
                site.row,
                new SitePositions.Position(
                        site.getId(),
                        site.site.generation,
                        coverage.watermark(),
                        site.sealedAtMs,
                        coverage.first(),
                        coverage.windowStartMs(),
                        null));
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
