package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Coverage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of each site that a proof covers, in columns with one row for each site, in order of id. Only a {@link SiteTable}
 * modifies its own instance. All others are immutable, and share the columns that are equal.
 *
 * @param provedRows the sites that the proof covers
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SitePositions(
        String[] ids,
        BitSet provedRows,
        int[] generations,
        long[] watermarks,
        long[] sealedAtMs,
        long[] firsts,
        long[] windowStartsMs,
        @Nullable String[] receiverIds) {

    /** One row. {@code receiverId} is the site whose certificate includes this one's events, or null. */
    record Position(
            String id,
            int generation,
            long watermark,
            long sealedAtMs,
            long first,
            long windowStartMs,
            @Nullable String receiverId) {}

    /** Returns the positions of a proof that covers none of the sites {@code ids}. */
    static SitePositions createEmpty(String[] ids) {
        int[] generations = new int[ids.length];
        Arrays.fill(generations, 1);
        return new SitePositions(
                ids,
                new BitSet(),
                generations,
                new long[ids.length],
                createColumn(ids.length, RankedSite.UNKNOWN_TIME),
                createColumn(ids.length, 1),
                createColumn(ids.length, Coverage.NO_WINDOW),
                new String[ids.length]);
    }

    /** {@code proved} is in order of id. */
    static SitePositions of(List<Position> proved) {
        SitePositions positions = createEmpty(proved.stream().map(Position::id).toArray(String[]::new));
        for (int row = 0; row < proved.size(); row++) {
            positions.setRow(row, proved.get(row));
        }
        return positions;
    }

    Position getRow(int row) {
        return new Position(
                ids[row],
                generations[row],
                watermarks[row],
                sealedAtMs[row],
                firsts[row],
                windowStartsMs[row],
                receiverIds[row]);
    }

    void setRow(int row, Position position) {
        provedRows.set(row);
        generations[row] = position.generation();
        watermarks[row] = position.watermark();
        sealedAtMs[row] = position.sealedAtMs();
        firsts[row] = position.first();
        windowStartsMs[row] = position.windowStartMs();
        receiverIds[row] = position.receiverId();
    }

    List<Position> listProved() {
        return provedRows.stream().mapToObj(this::getRow).toList();
    }

    /** Returns an immutable copy, which has each column of {@code previous} that is equal. */
    SitePositions copySharingColumns(SitePositions previous) {
        return new SitePositions(
                ids,
                (BitSet) provedRows.clone(),
                Arrays.equals(generations, previous.generations) ? previous.generations : generations.clone(),
                copyIfChanged(watermarks, previous.watermarks),
                copyIfChanged(sealedAtMs, previous.sealedAtMs),
                copyIfChanged(firsts, previous.firsts),
                copyIfChanged(windowStartsMs, previous.windowStartsMs),
                Arrays.equals(receiverIds, previous.receiverIds) ? previous.receiverIds : receiverIds.clone());
    }

    SitePositions withProvedRows(BitSet rows) {
        return new SitePositions(ids, rows, generations, watermarks, sealedAtMs, firsts, windowStartsMs, receiverIds);
    }

    SitePositions withoutSealTimes() {
        long[] unknownTimes = createColumn(ids.length, RankedSite.UNKNOWN_TIME);
        return new SitePositions(
                ids, provedRows, generations, watermarks, unknownTimes, firsts, windowStartsMs, receiverIds);
    }

    /** Returns the same proof with a row for each of {@code nextIds}, after sites have joined or left the ranking. */
    SitePositions alignTo(String[] nextIds) {
        if (ids == nextIds) {
            return this;
        }
        SitePositions aligned = createEmpty(nextIds);
        provedRows.stream().forEach(row -> {
            int nextRow = Arrays.binarySearch(nextIds, ids[row]);
            if (nextRow >= 0) {
                aligned.setRow(nextRow, getRow(row));
            }
        });
        return aligned;
    }

    private static long[] copyIfChanged(long[] column, long[] previous) {
        return Arrays.equals(column, previous) ? previous : column.clone();
    }

    private static long[] createColumn(int rowCount, long value) {
        long[] column = new long[rowCount];
        Arrays.fill(column, value);
        return column;
    }
}
