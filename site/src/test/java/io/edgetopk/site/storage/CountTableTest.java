package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CountTableTest {
    private final PageMemory memory = new PageMemory();
    private final KeyHasher hasher = new KeyHasher(1);
    private final CountTable table = new CountTable(memory, hasher);

    @Test
    void idsSurviveIndexSplitsAndAllPagesAreFreed() {
        EventBatch batch = StoreFixture.createBatch(StoreFixture.createKeys("key", 200_000));
        for (int pass = 0; pass < 2; pass++) {
            int[] ids = new int[batch.getEventCount()];
            table.resolveIds(batch, 0, ids.length, ids);
            assertThat(ids).isEqualTo(IntStream.range(0, ids.length).toArray());
        }
        assertThat(IntStream.range(0, 200_000).allMatch(id -> table.getKey(id).equals(Key.of("key" + id))))
                .isTrue();
        table.free();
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
            table.resolveIds(StoreFixture.createBatch(keys), 0, ids.length, ids);
            assertThat(ids).isEqualTo(IntStream.range(0, ids.length).toArray());
        }
        IntStream.of(ids).forEach(id -> table.getCounts().addSealed(id, id + 1));
        var directory = new StoreDirectory(new MemoryDisk(), Runnable::run);
        Run.writeAndSync(directory, "run", new FrozenTable(table, new int[0], 0).openCursor(), 0);
        Run run = Run.open(directory.getDisk(), "run");
        for (int id : ids) {
            byte[] key = keys.get(id).getBytes(UTF_8);
            assertThat(run.findValues(hasher.computeHash(key), key)).containsExactly(id + 1);
        }
    }

    @Test
    void unsealedCountOverflowsExactly() {
        var counts = new CountArray(memory);
        counts.growTo(1);
        counts.addUnsealed(0, Character.MAX_VALUE - 1);
        counts.incrementUnsealed(new int[5], 5);
        assertThat(counts.getSealed(0)).isZero();
        assertThat(counts.getTotal(0)).isEqualTo(Character.MAX_VALUE + 4L);

        counts.seal();
        assertThat(counts.getSealed(0)).isEqualTo(Character.MAX_VALUE + 4L);
        assertThat(counts.getUnsealed(0)).isZero();
    }

    @Test
    void findLargestFollowsGrowingCountsAndAChangingThreshold() {
        var random = new SplittableRandom(1);
        var counts = new CountArray(memory);
        long[] expected = new long[30_000];
        counts.growTo(expected.length);
        for (int tick = 0; tick < 300; tick++) {
            int shift = tick / 50 * 7000;
            int[] ids = random.doubles(5000)
                    .mapToInt(x -> (shift + (int) (Math.pow(x, 3) * expected.length)) % expected.length)
                    .toArray();
            counts.incrementUnsealed(ids, ids.length);
            IntStream.of(ids).forEach(id -> expected[id]++);
            counts.seal();
            long threshold = random.nextInt(1 + tick);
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
    }
}
