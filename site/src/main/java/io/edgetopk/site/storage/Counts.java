package io.edgetopk.site.storage;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The exact count of every key: the sum of its count in the table and its cold count.
 *
 * <p>When the table is full it is frozen and written to disk, and a new one starts. Only the hot keys are retained, so
 * cold counts stay far below the border and queries rarely read them.
 */
final class Counts {
    private static final int MIN_HOT_KEY_COUNT = 4096;
    private static final int MAX_HOT_KEY_COUNT = 65_536;
    /** Hot keys for each key that a query returns, so that cold counts stay well below its threshold. */
    private static final int HOT_KEYS_PER_RESULT = 4;
    /** Each of the two retained sets is at most this fraction of the table. */
    private static final int RETAINED_DIVISOR = 16;

    private final PageMemory memory = new PageMemory();
    private final ColdCounts cold;
    private CountTable table;
    /** The totals of the table's first ids when they were retained. It only guides the next selection. */
    private long[] retainedTotals = new long[0];

    private long cutWatermark;
    private long usedBytesAtSpill;
    private int hotKeyCount = MIN_HOT_KEY_COUNT;

    Counts(RunSet runs, KeyHasher hasher) {
        cold = new ColdCounts(runs, hasher);
        table = new CountTable(memory, hasher);
    }

    CountTable getTable() {
        return table;
    }

    ColdCounts getCold() {
        return cold;
    }

    /** Returns the direct memory of the table and the frozen table. */
    long getUsedBytes() {
        return memory.getUsedBytes();
    }

    /** Returns {@link #getUsedBytes} as it was when the table was started. */
    long getUsedBytesAtSpill() {
        return usedBytesAtSpill;
    }

    void seal(long watermark) {
        table.getCounts().seal();
        cutWatermark = watermark;
    }

    /** Returns how many keys a spill retains by total count, and again by their count since the previous spill. */
    int getHotKeyCount() {
        return hotKeyCount;
    }

    void recordResultSize(int keyCount) {
        hotKeyCount =
                (int) Math.max(MIN_HOT_KEY_COUNT, Math.min(MAX_HOT_KEY_COUNT, (long) HOT_KEYS_PER_RESULT * keyCount));
    }

    /** Returns the ascending ids of the keys that are the largest, or that grow the fastest. */
    int[] selectRetainedIds() {
        CountArray counts = table.getCounts();
        int capacity = Math.max(1, Math.min(hotKeyCount, counts.getSize() / RETAINED_DIVISOR));
        // A single event shows nothing about a key.
        var byTotal = new LargestIds(capacity, 1);
        var byGrowth = new LargestIds(capacity, 1);
        counts.scanGroups((startId, idCount, sealedCounts, totals) -> {
            byTotal.offerGroup(startId, idCount, totals);
            for (int index = 0; index < Math.min(idCount, retainedTotals.length - startId); index++) {
                totals[index] -= retainedTotals[startId + index];
            }
            byGrowth.offerGroup(startId, idCount, totals);
        });
        return IntStream.concat(limitKeyBytes(byTotal.selectIds()), limitKeyBytes(byGrowth.selectIds()))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Freezes the table, and starts a new one with {@code retainedIds}. The previous spill must have finished. */
    void spill(int[] retainedIds) {
        cold.addFrozenTable(new FrozenTable(table, retainedIds, cutWatermark));
        table = table.copyEntries(retainedIds);
        usedBytesAtSpill = getUsedBytes();
        retainedTotals = new long[retainedIds.length];
        Arrays.setAll(retainedTotals, table.getCounts()::getTotal);
    }

    /** Truncates {@code ids} so that long keys cannot fill the next table. */
    private IntStream limitKeyBytes(int[] ids) {
        KeyArena arena = table.getArena();
        long remainingBytes = arena.getKeyBytes() / RETAINED_DIVISOR;
        int count = 0;
        while (count < ids.length && (remainingBytes -= arena.getLength(arena.findAddress(ids[count]))) >= 0) {
            count++;
        }
        return Arrays.stream(ids, 0, count);
    }
}
