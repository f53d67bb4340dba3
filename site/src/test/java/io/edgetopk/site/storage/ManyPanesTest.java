package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import io.edgetopk.site.storage.table.PageMemory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rankings with 3,600 panes each, one for each host. */
final class ManyPanesTest {
    private static final int PANE_COUNT = Window.Sliding.MAX_STEP_COUNT;
    private static final Window WINDOW = new Window.Sliding(1000L * PANE_COUNT, 1000);
    private static final long START_MS = 1_800_000_000_000L;
    private static final int KEY_COUNT = 500;
    private static final int BATCH_COUNT = 12;

    /** The hot keys are in nearly every pane, so a spill that retained all their counts would free no memory. */
    @Test
    void countsSpillAndStayExactInASmallHeapAlsoAfterARestart(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xmx96m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Site.class.getName(),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int exitCode = process.waitFor();
            assertThat(Files.readString(output)).contains("counts are exact");
            assertThat(exitCode).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void cachedColdCountsFollowTheWindowThroughAllItsPanes() throws IOException {
        var site = new Site(1, StoreFixture.createSettings(KEY_COUNT / 2, 1 << 20, 1 << 20), new MemoryDisk());
        for (int pane = 0; pane < PANE_COUNT; pane += 10) {
            if (pane % 1200 == 0) {
                site.commitEvents(50_000, pane);
            }
            site.checkCounts(pane);
        }
        assertThat(site.fixture.store.getStatistics().spillCount()).isPositive();
    }

    @Test
    void batchIsRefusedIfItsPanesExceedTheHeapUnlessItIsSorted() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(IntStream.range(0, 100)
                .mapToObj(index -> StoreFixture.createDefinition(RecordProjection.KEY, WINDOW))
                .toArray(RankingDefinition[]::new));
        EventBatch batch = StoreFixture.createBatch(StoreFixture.createKeys("/", 100_000));
        batch.setTimeMs(START_MS + 1000L * PANE_COUNT);
        long[] timesMs = fixture.random
                .longs(batch.getEventCount(), START_MS, batch.getTimeMs())
                .toArray();

        try (var logged = (LoggedState)
                ReplicaStore.open(fixture.disk.copy(), fixture.settings, new PageMemory(), Runnable::run)) {
            batch.setEventTimes(timesMs);
            assertThat(BatchLimits.findExcess(batch, logged.getState().getCounts(), 8 << 20)
                            .orElseThrow())
                    .contains("sort them by time");
            batch.setEventTimes(LongStream.of(timesMs).sorted().toArray());
            assertThat(BatchLimits.findExcess(batch, logged.getState().getCounts(), 8 << 20))
                    .isEmpty();
        }
    }

    static final class Site {
        final StoreFixture fixture;
        final SplittableRandom random = new SplittableRandom(1);
        private final List<RecordProjection> projections;

        /** Each event's pane, host and key, so that the expected counts take little of the heap. */
        private final IntArrayList events = new IntArrayList();

        Site(int hostCount, StoreSettings settings, Disk disk) throws IOException {
            fixture = new StoreFixture(settings);
            openStore(disk);
            projections = IntStream.range(0, hostCount)
                    .mapToObj(host ->
                            new RecordProjection(List.of("key"), "", List.of(Condition.parse("host=h" + host)), null))
                    .toList();
            fixture.saveRankings(projections.stream()
                    .map(projection -> new RankingDefinition(projection, WINDOW, 10, false))
                    .toArray(RankingDefinition[]::new));
        }

        public static void main(String[] args) throws IOException {
            Disk disk = FileDisk.open(Path.of(args[0]));
            var site = new Site(100, StoreFixture.DEFAULT_SETTINGS, disk);
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                site.commitEvents(50_000, 0);
            }
            long spillCount = site.fixture.store.getStatistics().spillCount();
            assertThat(spillCount).isBetween(1L, (long) BATCH_COUNT);
            // Each of those batches nearly fills the tables. Only small ones show that a spill does not leave them
            // full.
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                site.commitEvents(1000, 0);
            }
            assertThat(site.fixture.store.getStatistics().spillCount()).isLessThanOrEqualTo(spillCount + 1);
            site.openStore(new MemoryDisk()); // Frees the heap of the first store.
            site.openStore(disk);
            site.checkCounts(100);
            System.out.println("counts are exact");
        }

        void openStore(Disk disk) throws IOException {
            fixture.store.close();
            fixture.tasks.clear();
            fixture.store = SiteStore.open(disk, fixture.settings, fixture.tasks::add, random);
        }

        /** Spreads the events over the panes from {@code firstPane} on. */
        void commitEvents(int eventCount, int firstPane) {
            int[] keys = random.doubles(eventCount)
                    .mapToInt(exponent -> (int) Math.pow(KEY_COUNT, exponent))
                    .toArray();
            EventBatch batch = StoreFixture.createBatch(
                    IntStream.of(keys).mapToObj(key -> "/" + key).toList());
            List<ProjectedColumn> columns = projections.stream()
                    .map(projection -> new ProjectedColumn(batch.getKeys()))
                    .toList();
            long[] timesMs = new long[eventCount];
            for (int index = 0; index < eventCount; index++) {
                int pane = random.nextInt(firstPane, PANE_COUNT);
                int host = random.nextInt(projections.size());
                timesMs[index] = START_MS + 1000L * pane;
                columns.get(host).getCounted().set(index);
                events.add((pane * projections.size() + host) * KEY_COUNT + keys[index]);
            }
            IntStream.range(0, columns.size())
                    .forEach(host -> batch.addProjection(projections.get(host), columns.get(host)));
            batch.setEventTimes(timesMs);
            batch.setTimeMs(START_MS + 1000L * (PANE_COUNT - 1));
            assertThat(fixture.commitGroup(batch)).singleElement().isInstanceOf(AppendResult.Saved.class);
            fixture.finishTasks();
        }

        void checkCounts(int firstPane) {
            long[][] expected = new long[projections.size()][KEY_COUNT];
            events.intStream()
                    .filter(event -> event / KEY_COUNT / projections.size() >= firstPane)
                    .forEach(event -> expected[event / KEY_COUNT % projections.size()][event % KEY_COUNT]++);
            List<Key> keys = IntStream.range(0, KEY_COUNT)
                    .mapToObj(key -> Key.of("/" + key))
                    .toList();
            for (int host = 0; host < expected.length; host++) {
                long[] counts = expected[host];
                Cut cut = fixture.store.sealCut(host, START_MS + 1000L * firstPane);
                assertThat(cut.getCounts(keys)).isEqualTo(counts);
                assertThat(StoreFixture.findLargest(cut, 0, 3))
                        .isEqualTo(IntStream.range(0, KEY_COUNT)
                                .mapToObj(key -> new KeyCount(keys.get(key), counts[key]))
                                .sorted(KeyCount.RANKING_ORDER)
                                .limit(3)
                                .toList());
            }
        }
    }
}
