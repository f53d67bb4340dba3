package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.DEFAULT_SETTINGS;
import static io.edgetopk.site.storage.StoreFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.site.storage.AppendResult.Reason;
import io.edgetopk.site.storage.AppendResult.Saved;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DeduplicationTest {
    @Test
    void judgesSequencesWithinAGroup() throws IOException {
        List<AppendResult> results = new StoreFixture(DEFAULT_SETTINGS)
                .commitGroup(
                        createBatch("p", 1, 10),
                        createBatch("p", 1, 10),
                        createBatch("p", 1, 11),
                        createBatch("p", 3, 30),
                        createBatch("p", 2, 20));

        assertThat(results.get(0)).isEqualTo(new Saved(1, 2, false, 0, 0));
        assertThat(results.get(1)).isEqualTo(new Saved(1, 2, true, 0, 0));
        assertRefused(results.get(2), Reason.SEQUENCE_CONFLICT);
        assertRefused(results.get(3), Reason.SEQUENCE_GAP);
        assertThat(results.get(4)).isEqualTo(new Saved(3, 4, false, 0, 0));
    }

    @Test
    void remembersRecentSequencesAcrossARestart() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        for (int sequence = 1; sequence <= ProducerState.MAX_RECENT_BATCHES + 1; sequence++) {
            fixture.commitGroup(createBatch("p", sequence, -sequence));
        }
        fixture.restartAfterPowerLoss();
        List<AppendResult> results = fixture.commitGroup(createBatch("p", 1, -1), createBatch("p", 2, -2));

        assertRefused(results.get(0), Reason.SEQUENCE_TOO_OLD);
        assertThat(results.get(1)).isEqualTo(new Saved(3, 4, true, 0, 0));
    }

    @Test
    void lateRetryOfAnEvictedProducerIsADuplicate() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 4096));
        for (int i = 0; i < 2000; i++) {
            fixture.commitGroup(createBatch("p" + i, 1, i));
            fixture.finishTasks();
            assertThat(fixture.store.getStatistics().senderCount()).isLessThan(30);
        }
        fixture.restartAfterPowerLoss();
        for (int i = 0; i < 2000; i++) {
            assertThat(fixture.commitGroup(createBatch("p" + i, 1, i)))
                    .containsExactly(new Saved(2L * i + 1, 2L * i + 2, true, 0, 0));
        }
        assertThat(fixture.commitGroup(createBatch("p0", 2, 0))).containsExactly(new Saved(4001, 4002, false, 0, 0));
    }

    @Test
    void countsReorderedAndOverlappingOffsetsOnce() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        fixture.commitGroup(createSourceBatch("a.log", 30, 40));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.commitGroup(
                        createSourceBatch("a.log", 0, 10, 10),
                        createSourceBatch("a.log", 10, 20, 30),
                        createSourceBatch("b.log", 30)))
                .containsExactly(
                        new Saved(3, 4, false, 1, 0), new Saved(5, 5, false, 2, 0), new Saved(6, 6, false, 0, 0));
    }

    @Test
    void offsetsBelowTheRetainedRangesExpire() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        int count = OffsetRanges.MAX_RANGE_COUNT + 2;
        fixture.commitGroup(createSourceBatch(
                "a.log", LongStream.range(0, count).map(i -> 20 * i).toArray()));

        // The ranges at 0 and 20 were dropped, so the floor is 30.
        assertThat(fixture.commitGroup(createSourceBatch("a.log", 0, 10, 20, 30, 40)))
                .containsExactly(new Saved(count + 1, count + 1, false, 1, 3));
    }

    @Test
    void offsetRangesMatchABitSet() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 200; trial++) {
            long[] state = {0};
            var covered = new BitSet();
            for (int batch = 0; batch < 10; batch++) {
                var ranges = new OffsetRanges(state);
                for (int i = 0; i < 10; i++) {
                    int start = random.nextInt(300);
                    int end = start + 1 + random.nextInt(12);
                    assertThat(ranges.addIfNew(start, end))
                            .isEqualTo(covered.get(start) ? OffsetRanges.Verdict.REPEATED : OffsetRanges.Verdict.NEW);
                    covered.set(start, covered.get(start) ? start : end);
                }
                state = OffsetRanges.addRanges(state, ranges.getAddedRanges());
            }
        }
    }

    private static EventBatch createBatch(String producerId, long sequence, long fingerprint) {
        EventBatch batch = StoreFixture.createBatch(List.of("a", "b"));
        batch.setProducer(producerId, sequence, fingerprint);
        return batch;
    }

    /** Returns one line of 10 bytes at each offset. */
    private static EventBatch createSourceBatch(String source, long... offsets) {
        var batch = new EventBatch();
        batch.reset(new byte[] {'a'});
        for (long offset : offsets) {
            batch.addKey(0, 1);
            batch.setLastEventSource(source, offset, offset + 10);
        }
        return batch;
    }
}
