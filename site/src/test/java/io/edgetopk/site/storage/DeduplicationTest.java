package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.DEFAULT_SETTINGS;
import static io.edgetopk.site.storage.StoreFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.site.storage.AppendResult.Reason;
import io.edgetopk.site.storage.AppendResult.Saved;
import io.edgetopk.site.storage.dedup.CountedOffsets;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.dedup.StreamRange;
import io.edgetopk.site.storage.dedup.StreamState;
import java.io.IOException;
import java.util.List;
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
    void keepsThePositionsOfEvictedStreamsAcrossARestart() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 4096));
        for (int i = 0; i < 500; i++) {
            EventBatch batch = StoreFixture.createBatch(List.of("a", "b"));
            batch.setStreamRange(new StreamRange("s" + i, 0, 10 + i));
            fixture.commitGroup(batch);
            fixture.finishTasks();
        }
        fixture.restartAfterPowerLoss();
        var query = new PositionQuery(List.of("s0", "s499", "unknown"));
        var batch = new EventBatch();
        batch.setPositionQuery(query);
        fixture.commitGroup(batch);

        assertThat(query.getStates())
                .containsExactly(
                        new StreamState(0, 10, 1, 2), new StreamState(0, 509, 999, 1000), new StreamState(0, 0, 0, 0));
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
    void lateOffsetCountsOnceHoweverManyGapsFollowIt() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 100_000));
        int count = 5 * CountedOffsets.MAX_RANGES_PER_PAGE;
        fixture.commitGroup(createSourceBatch(
                "a.log", LongStream.range(0, count).map(i -> 20 * i).toArray()));
        fixture.finishTasks();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.findFile("senders-")).isNotEmpty();

        EventBatch all = createSourceBatch(
                "a.log", LongStream.range(0, 2L * count).map(i -> 10 * i).toArray());
        assertThat(fixture.commitGroup(all, all))
                .containsExactly(
                        new Saved(count + 1, 2L * count, false, count, 0),
                        new Saved(2L * count + 1, 2L * count, false, 2 * count, 0));
    }

    @Test
    void duplicateRepeatsTheTimeOfItsFirstAcknowledgement() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        EventBatch batch = createBatch("p", 1, 10);
        batch.setTimeMs(5000);
        fixture.commitGroup(batch);
        fixture.restartAfterPowerLoss();
        batch.setTimeMs(9000);

        assertThat(fixture.commitGroup(batch)).containsExactly(new Saved(1, 2, true, 0, 5000));
    }

    @Test
    void recentBodiesAreRecognizedAfterOtherSendersHaveMovedThemToDisk() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 4096));
        for (int body = 0; body < 10; body++) {
            fixture.commitGroup(createUniqueBody(1024L * body));
        }
        for (int source = 0; source < 100; source++) {
            fixture.commitGroup(createSourceBatch("source-" + source, 0));
            fixture.finishTasks();
        }
        assertThat(fixture.findFile("senders-")).isNotEmpty();

        for (int body = 0; body < 10; body++) {
            assertThat(fixture.commitGroup(createUniqueBody(1024L * body)))
                    .containsExactly(new Saved(body + 1, body + 1, true, 0, 0));
        }
    }

    private static EventBatch createUniqueBody(long fingerprint) {
        EventBatch batch = StoreFixture.createBatch(List.of("a"));
        batch.setUniqueBody(fingerprint);
        return batch;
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
