package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.createDefinition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.SharedRunFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedRunTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final Window HOUR = Window.Sliding.withDefaultStep(3_600_000);
    private static final RankingDefinition KEYS = createDefinition(RecordProjection.KEY, HOUR);
    private static final RankingDefinition BYTES = createDefinition(StoreModel.BYTES, HOUR);
    private static final int BATCH_COUNT = 6;
    private static final int BATCH_SIZE = 1000;

    @Test
    void furtherRankingsOfTheSameKeysAddLittleDisk() throws IOException {
        long aloneBytes = createSite(KEYS).disk.getUsedBytes();
        StoreFixture shared = createSite(KEYS, BYTES, KEYS, KEYS);

        assertThat(aloneBytes).isLessThan(45L * BATCH_COUNT * BATCH_SIZE);
        assertThat(shared.disk.getUsedBytes()).isLessThan(aloneBytes * 5 / 4);
        assertThat(StoreFixture.copyFiles(shared.store).getUsedBytes()).isLessThan(aloneBytes * 5 / 4);
    }

    @Test
    void spillOfManyRankingsWaitsOnlyForTheSpaceOfOneCopyOfTheKeys() throws IOException {
        var site = new StoreFixture(StoreFixture.createSettings(BATCH_SIZE, 1 << 16, 1 << 20));
        site.saveRankings(Collections.nCopies(16, KEYS).toArray(RankingDefinition[]::new));
        site.finishTasks();
        site.disk.setCapacityBytes(site.disk.getUsedBytes() + 500_000);

        site.commitKeys(IntStream.range(0, BATCH_SIZE)
                .mapToObj(SharedRunTest::createKey)
                .toList());
        site.finishTasks();

        assertThat(site.store.getStatistics().diskFull()).isFalse();
        assertThat(site.store.getStatistics().coldEntryCount()).isEqualTo(16 * BATCH_SIZE);
    }

    @Test
    void sharedFileIsNeededUntilItsLastRunExpires() throws IOException {
        StoreFixture site = createSite(KEYS, BYTES);
        site.store.sealCut(0, START_MS + 3_600_000);
        site.finishTasks();
        site.restartAfterPowerLoss();
        assertThat(site.store.sealCut(1, 0).getCount(Key.of(createKey(1)))).isEqualTo(7);

        StoreFixture damaged = new StoreFixture(site.settings);
        var copy = site.disk.copy();
        copy.deleteFile(site.findFile(SharedRunFiles.PREFIX));
        assertThatThrownBy(() -> damaged.open(copy)).hasMessageMatching(".*file shared-.* is missing.*");

        site.store.sealCut(1, START_MS + 3_600_000);
        site.finishTasks();
        assertThat(site.disk.listFiles()).noneMatch(name -> name.startsWith(SharedRunFiles.PREFIX));
    }

    @Test
    void keysThatOnlyADeletedRankingCountedLeaveTheSharedFilesAlsoAcrossARestart() throws IOException {
        StoreFixture site = createSite(KEYS, BYTES);
        assertThat(StoreFixture.readText(site.disk)).contains("weightless");

        site.saveRankings(null, BYTES);
        site.restartAfterPowerLoss();
        site.finishTasks();

        assertThat(StoreFixture.readText(site.disk).contains("weightless")).isFalse();
        site.restartAfterPowerLoss();
        assertThat(StoreFixture.findLargest(site.store.sealCut(1, 0), 0, 100_000))
                .hasSize(BATCH_COUNT * BATCH_SIZE * 9 / 10)
                .allMatch(entry -> entry.count() == 7);
    }

    /** Every tenth record has 0 bytes. */
    private static StoreFixture createSite(RankingDefinition... definitions) throws IOException {
        var site = new StoreFixture(StoreFixture.createSettings(BATCH_SIZE, 1 << 16, 1 << 20));
        site.saveRankings(definitions);
        site.finishTasks();
        for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
            List<StoreModel.Event> events = new ArrayList<>();
            for (int index = batchIndex * BATCH_SIZE; events.size() < BATCH_SIZE; index++) {
                boolean hasBytes = index % 10 != 0;
                events.add(new StoreModel.Event(
                        hasBytes ? createKey(index) : "weightless" + index, null, hasBytes ? 7 : 0, START_MS));
            }
            site.commitGroup(new StoreModel.Request(events, null, 0, null, 0).toBatch(START_MS));
            site.finishTasks();
        }
        return site;
    }

    private static String createKey(int index) {
        byte[] bytes = new byte[32];
        new SplittableRandom(index).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
