package io.edgetopk.site.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.StoreFixture;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.ColumnSelector;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunKey;
import io.edgetopk.site.storage.run.RunWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CountTableTest {
    private static final String RUN_NAME = "run-0000000000000000-0000000000000001";

    private final PageMemory memory = new PageMemory();
    private final KeyHasher hasher = new KeyHasher(1);
    private final KeyDictionary dictionary = new KeyDictionary(memory, hasher);

    @Test
    void locatorIndexFindsIdsInEveryRangeAndUnderANewFunction() {
        List<String> names = StoreFixture.createKeys("key", 700_000);
        KeyColumn keys = StoreFixture.createBatch(names).getKeys();
        dictionary.resolveIds(keys, new int[keys.getSize()]);
        int[] ids = {0, 65_535, 65_536, 589_823, 589_824, 699_999};
        for (Locators function : List.of(Locators.createForCluster(1), Locators.createForCluster(2))) {
            List<Key> locators = IntStream.of(ids)
                    .mapToObj(id -> function.computeLocator(Key.of(names.get(id))))
                    .toList();
            assertThat(dictionary.getLocatorIndex().findIds(function, locators).toIntArray())
                    .contains(ids)
                    .hasSizeLessThan(10);
        }
        dictionary.release();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void idsSurviveIndexSplitsAndAllPagesAreFreed() {
        KeyColumn keys = StoreFixture.createBatch(StoreFixture.createKeys("key", 200_000))
                .getKeys();
        for (int pass = 0; pass < 2; pass++) {
            int[] ids = new int[keys.getSize()];
            dictionary.resolveIds(keys, ids);
            assertThat(ids).isEqualTo(IntStream.range(0, ids.length).toArray());
        }
        assertThat(IntStream.range(0, 200_000)
                        .allMatch(id -> new String(dictionary.getKey(id), UTF_8).equals("key" + id)))
                .isTrue();
        dictionary.release();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void keyComparisonCoversEveryByte() {
        var arena = new KeyArena(memory);
        for (int length = 1; length <= 40; length++) {
            byte[] key = new byte[length + 1];
            long address = arena.addKey(key, 0, length);
            assertThat(arena.hasKey(address, key, 0, length)).isTrue();
            assertThat(arena.hasKey(address, key, 0, length + 1)).isFalse();
            for (int index = 0; index < length; index++) {
                key[index] = -1;
                assertThat(arena.hasKey(address, key, 0, length)).isFalse();
                key[index] = 0;
            }
        }
    }

    @Test
    void keysWithEqualHashesStayDistinctInMemoryAndOnDisk() throws IOException {
        Map<Integer, String> keysByHash = new HashMap<>();
        List<String> keys = new ArrayList<>();
        for (int i = 0; keys.size() < 10; i++) {
            String key = i + "/".repeat(50);
            String other = keysByHash.put(hasher.computeHash(key.getBytes(UTF_8)), key);
            if (other != null) {
                keys.addAll(List.of(key, other));
            }
        }
        int[] ids = new int[keys.size()];
        for (int pass = 0; pass < 2; pass++) {
            dictionary.resolveIds(StoreFixture.createBatch(keys).getKeys(), ids);
            assertThat(ids).isEqualTo(IntStream.range(0, ids.length).toArray());
        }
        var directory = new StoreDirectory(new MemoryDisk(), Runnable::run);
        var entries = new HashOrderCursor(dictionary, Integer.MIN_VALUE, Integer.MAX_VALUE, id -> new long[] {id + 1});
        RunWriter.writeAndSync(directory, RUN_NAME, entries, 0, 0);
        Run run = Run.open(directory.getDisk(), RUN_NAME, ColumnSelector.NONE);
        for (int id : ids) {
            byte[] key = keys.get(id).getBytes(UTF_8);
            assertThat(run.findValues(List.of(new RunKey(hasher.computeHash(key), key)))[0])
                    .containsExactly(id + 1);
        }
    }

    @Test
    void loadingDetectsAKeyThatIsDefinedTwice() {
        var dictionary = new KeyDictionary(memory, new KeyHasher(1));
        var keys = new ByteWriter();
        IntStream.of(1, 2, 1).forEach(key -> keys.writeByteArray(new byte[] {(byte) key}));
        dictionary.startLoading();
        dictionary.readKeys(keys.toReader(), 3);

        assertThatThrownBy(() -> dictionary.findId(0, new byte[1])).hasMessageContaining("being loaded");
        assertThatThrownBy(dictionary::finishLoading).hasMessageContaining("id=2 is defined twice");
    }

    @Test
    void deltasKeepTheSumOfEachPaneAndId() {
        var random = new SplittableRandom(1);
        var buffer = new DeltaBuffer();
        Map<List<Long>, Long> expected = new HashMap<>();
        Map<Long, List<Delta>> deltasByPane = new HashMap<>();
        for (int flushCount = 0; flushCount < 8; flushCount++) {
            while (buffer.getSize() < 1 << 15) {
                int count = random.nextInt(1, 20);
                long pane = 1000L * random.nextInt(1 << flushCount);
                int[] ids = random.ints(count, 0, 1 << random.nextInt(1, 29)).toArray();
                long[] weights = flushCount > 2 && random.nextBoolean()
                        ? random.longs(count, 1, 1L << 40).toArray()
                        : null;
                buffer.addEvents(pane, ids, weights, 0, count);
                for (int i = 0; i < count; i++) {
                    expected.merge(List.of(pane, (long) ids[i]), weights == null ? 1 : weights[i], Long::sum);
                }
            }
            buffer.flush(
                    0,
                    (pane, delta) -> deltasByPane
                            .computeIfAbsent(pane, unused -> new ArrayList<>())
                            .add(delta));
        }

        Map<List<Long>, Long> actual = new HashMap<>();
        deltasByPane.forEach((pane, deltas) ->
                new DeltaMerger().visitSums(deltas, (id, amount) -> actual.put(List.of(pane, (long) id), amount)));
        assertThat(actual.equals(expected)).isTrue();
    }

    @Test
    void findLargestFollowsRisingAndFallingCountsAndAChangingThreshold() {
        var random = new SplittableRandom(1);
        var counts = new CountArray(memory);
        long[] expected = new long[40_000];
        Queue<Delta> window = new ArrayDeque<>();
        for (int tick = 0; tick < 300; tick++) {
            int shift = tick / 50 * 7000;
            var builder = new Delta.Builder();
            random.doubles(5000)
                    .mapToInt(x -> (shift + (int) (Math.pow(x, 3) * expected.length)) % expected.length)
                    .sorted()
                    .distinct()
                    .forEach(id ->
                            builder.addEntry(id, random.nextInt(100_000) == 0 ? 1L << 40 : 1 + random.nextInt(3)));
            Delta added = builder.build(0);
            window.add(added);
            addDelta(counts, expected, added, 1);
            while (window.size() > (tick % 100 == 99 ? 5 : 30)) {
                addDelta(counts, expected, window.remove(), -1);
            }
            long threshold = random.nextInt(70);
            int limit = 1 + random.nextInt(tick % 10 == 0 ? 5000 : 300);
            long[] largest = Arrays.stream(expected)
                    .filter(count -> count > threshold)
                    .map(count -> -count)
                    .sorted()
                    .limit(limit)
                    .toArray();
            assertThat(IntStream.of(counts.findLargest(threshold, limit))
                            .mapToLong(id -> -expected[id])
                            .toArray())
                    .isEqualTo(largest);
        }
        assertThat(IntStream.range(0, expected.length)
                        .mapToLong(counts::getCount)
                        .toArray())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {0xFF, 0xFFFF, 0xFFFF_FFFFL, 1L << 59})
    void countsAtTheLimitOfACellAreKeptBeforeAndAfterItIsWidened(long limit) {
        var random = new SplittableRandom(limit);
        var counts = new CountArray(memory);
        long[] expected = new long[3 * CountSegment.SIZE];
        for (int idCount : new int[] {100, 100_000}) {
            var builder = new Delta.Builder();
            random.ints(idCount, 0, expected.length)
                    .sorted()
                    .distinct()
                    .forEach(id -> builder.addEntry(id, limit + random.nextInt(-2, 3)));
            Delta delta = builder.build(0);
            for (int sign : new int[] {1, 1, -1, -1}) {
                addDelta(counts, expected, delta, sign);
                assertThat(IntStream.range(0, expected.length)
                                .mapToLong(counts::getCount)
                                .toArray())
                        .isEqualTo(expected);
                assertThat(counts.listIdsAbove(limit - 1).toIntArray())
                        .isEqualTo(IntStream.range(0, expected.length)
                                .filter(id -> expected[id] >= limit)
                                .toArray());
            }
        }
        counts.clear();
        assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(PageMemory.PAGE_BYTES);
    }

    @Test
    void scatteredCountsTakeMemoryByTheirNumber() {
        var random = new SplittableRandom(1);
        var counts = new CountArray(memory);
        long[] expected = new long[100 * CountSegment.SIZE];
        Queue<Delta> window = new ArrayDeque<>();
        for (int tick = 0; tick < 20; tick++) {
            var builder = new Delta.Builder();
            random.ints(5000, 0, expected.length / 20)
                    .sorted()
                    .distinct()
                    .forEach(id -> builder.addEntry(20 * id, 1 + id % 9));
            Delta added = builder.build(0);
            window.add(added);
            addDelta(counts, expected, added, 1);
            if (window.size() > 8) {
                addDelta(counts, expected, window.remove(), -1);
            }
        }

        assertThat(IntStream.range(0, expected.length).filter(id -> counts.getCount(id) != expected[id]))
                .isEmpty();
        assertThat(counts.listIdsAbove(9).toIntArray())
                .isEqualTo(IntStream.range(0, expected.length)
                        .filter(id -> expected[id] > 9)
                        .toArray());
        assertThat(memory.getUsedBytes()).isLessThan(expected.length / 5);
    }

    private static void addDelta(CountArray counts, long[] expected, Delta delta, int sign) {
        counts.applyChanges(List.of(new CountArray.Change(delta, sign)));
        new DeltaMerger().visitSums(List.of(delta), (id, amount) -> expected[id] += sign * amount);
    }
}
