package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HeapPacerTest {
    private static final long MB = 1 << 20;

    private long garbageBytes;
    private long markedBytes;
    private int collectionCount;

    /** As in G1, the garbage that a collection has found leaves only later. */
    @ParameterizedTest
    @ValueSource(longs = {10, 100, 1000})
    void garbageStaysInProportionToTheLiveHeap(long liveMegabytes) {
        long liveBytes = liveMegabytes * MB;
        var pacer = new HeapPacer(() -> liveBytes + garbageBytes + markedBytes, () -> {
            markedBytes += garbageBytes;
            garbageBytes = 0;
            collectionCount++;
        });
        long allowedBytes = Math.max(HeapPacer.MIN_GROWTH_BYTES, liveBytes / 2);
        long maxGarbageBytes = 0;

        for (int poll = 0; poll < 10_000; poll++) {
            garbageBytes += MB;
            markedBytes /= 4;
            maxGarbageBytes = Math.max(maxGarbageBytes, garbageBytes + markedBytes);
            pacer.collectIfDue();
        }

        assertThat(maxGarbageBytes).isLessThan(allowedBytes + 16 * MB);
        assertThat(collectionCount * allowedBytes).isLessThan(10_000 * MB + 2 * allowedBytes);
    }
}
