package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random ingest, retries, cuts, background work, full disks and crashes at any disk operation, checked against a list of
 * the saved events. Replay one seed with {@code -Dstorage.firstSeed=N -Dstorage.seedCount=1}.
 */
final class CrashModelTest {
    private static final int STEP_COUNT = 250;

    @Test
    void storeMatchesModel() {
        long firstSeed = Long.getLong("storage.firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Long.getLong("storage.seedCount", 200))
                .forEach(seed -> {
                    try {
                        new Scenario(seed).run();
                    } catch (IOException | RuntimeException | AssertionError e) {
                        throw new AssertionError(
                                "replay with -Dstorage.firstSeed=" + seed + " -Dstorage.seedCount=1", e);
                    }
                });
    }

    /** A batch that counts once by its producer sequence, once by its source offsets, or every time. */
    private record Request(List<String> keys, String producerId, long sequence, String source, long firstOffset) {
        EventBatch toBatch() {
            EventBatch keyBatch = StoreFixture.createBatch(keys);
            var batch = new EventBatch();
            batch.reset(keyBatch.getBytes());
            for (int i = 0; i < keys.size(); i++) {
                batch.addKey(keyBatch.getKeyOffset(i), keyBatch.getKeyLength(i));
                if (source != null) {
                    batch.setLastEventSource(source, 10 * (firstOffset + i), 10 * (firstOffset + i + 1));
                }
            }
            if (producerId != null) {
                batch.setProducer(producerId, sequence, keys.hashCode());
            }
            return batch;
        }
    }

    private static final class Model {
        final List<String> events = new ArrayList<>();
        final Map<String, Request> lastRequests = new HashMap<>();
        final Map<String, AppendResult.Saved> lastResults = new HashMap<>();
        final Set<String> countedOffsets = new HashSet<>();

        Model copy() {
            var copy = new Model();
            copy.events.addAll(events);
            copy.lastRequests.putAll(lastRequests);
            copy.lastResults.putAll(lastResults);
            copy.countedOffsets.addAll(countedOffsets);
            return copy;
        }

        AppendResult.Saved save(Request request) {
            if (request.equals(lastRequests.get(request.producerId()))) {
                AppendResult.Saved original = lastResults.get(request.producerId());
                return new AppendResult.Saved(original.first(), original.watermark(), true, 0, 0);
            }
            int before = events.size();
            for (int i = 0; i < request.keys().size(); i++) {
                if (request.source() == null
                        || countedOffsets.add(request.source() + "@" + (request.firstOffset() + i))) {
                    events.add(request.keys().get(i));
                }
            }
            int repeatedCount = request.keys().size() - (events.size() - before);
            var saved = new AppendResult.Saved(before + 1L, events.size(), false, repeatedCount, 0);
            if (request.producerId() != null) {
                lastRequests.put(request.producerId(), request);
                lastResults.put(request.producerId(), saved);
            }
            return saved;
        }

        Map<Key, Long> countKeys(long watermark) {
            Map<Key, Long> counts = new HashMap<>();
            events.subList(0, (int) watermark).forEach(key -> counts.merge(Key.of(key), 1L, Long::sum));
            return counts;
        }
    }

    private static final class Scenario {
        private final SplittableRandom random;
        private final StoreFixture fixture;
        private final int keyCount;
        private final double skew;
        private final double sealProbability;
        /** Incarnation id to the highest watermark that it acknowledged. */
        private final Map<Long, Long> history = new HashMap<>();

        private Model model = new Model();
        /** The model if the group in flight was saved. */
        private Model candidate = model;

        private Optional<Registration> registration = Optional.empty();
        private Optional<Registration> candidateRegistration = registration;
        private boolean diskLimited;
        private Cut cut;
        private MemoryDisk replicaDisk;
        private ReplicaStore replica;

        Scenario(long seed) throws IOException {
            random = new SplittableRandom(seed);
            keyCount = 1 << random.nextInt(2, 12);
            skew = random.nextDouble(1, 6);
            sealProbability = random.nextBoolean() ? 0.05 : 0.7;
            fixture = new StoreFixture(createSettings(), random.nextLong());
        }

        void run() throws IOException {
            for (int step = 0; step < STEP_COUNT; step++) {
                try {
                    runStep();
                } catch (MemoryDisk.CrashException e) {
                    restart();
                }
            }
            restart();
            fixture.finishTasks();
            assertThat(fixture.commitKeys(List.of())).isInstanceOf(AppendResult.Saved.class);
            checkAllCounts();
            updateReplica();
            fixture.store.close();
            assertThat(fixture.disk.getOpenFileCount()).isZero();
            fixture.open(replicaDisk.losePower(random));
            checkAllCounts();
        }

        private StoreSettings createSettings() {
            return StoreFixture.createSettings(
                    1 << random.nextInt(2, 11), 1L << random.nextInt(6, 13), 1L << random.nextInt(8, 14));
        }

        private void runStep() throws IOException {
            int choice = random.nextInt(100);
            if (choice < 45) {
                commitGroup();
            } else if (choice < 60) {
                checkCut();
            } else if (choice < 80) {
                Optional.ofNullable(fixture.tasks.poll()).ifPresent(Runnable::run);
            } else if (choice < 88) {
                fixture.store.maintain();
            } else if (choice < 91) {
                fixture.disk.crashAfterOperations(random.nextInt(40));
            } else if (choice < 95) {
                limitDisk(!diskLimited && random.nextBoolean());
            } else {
                updateReplica();
            }
        }

        private void limitDisk(boolean limited) {
            diskLimited = limited;
            fixture.disk.setCapacityBytes(
                    limited ? fixture.disk.getUsedBytes() + random.nextInt(2000) : Long.MAX_VALUE);
        }

        private void commitGroup() {
            Model next = model.copy();
            List<AppendResult> expected = new ArrayList<>();
            List<AppendResult> actual = new ArrayList<>();
            boolean refusing = !fixture.store.hasCapacity()
                    || fixture.store.getStatistics().diskFull();
            // A store that refuses can accept again within a group, which the model does not follow.
            for (int i = refusing ? 0 : random.nextInt(4); i >= 0; i--) {
                Request request = createRequest(next);
                expected.add(next.save(request));
                fixture.store.append(request.toBatch(), actual::add);
            }
            if (random.nextInt(10) == 0) {
                fixture.store.maintain();
            }
            candidate = next;
            fixture.store.write();
            if (random.nextInt(10) == 0) {
                checkCut();
            }
            if (!diskLimited && random.nextInt(20) == 0) {
                candidateRegistration =
                        Optional.of(new Registration(random.nextLong(), random.nextInt(9), random.nextBoolean()));
                fixture.store.saveRegistrationAndSync(candidateRegistration.orElseThrow());
                registration = candidateRegistration;
            }
            fixture.store.sync();
            assertThat(actual).isEmpty();
            try {
                fixture.store.apply();
            } finally {
                acceptResults(actual, expected, refusing);
            }
        }

        private void acceptResults(List<AppendResult> actual, List<AppendResult> expected, boolean refusing) {
            if (actual.isEmpty()) {
                return; // The process crashed before the callbacks.
            }
            if (actual.get(0) instanceof AppendResult.Refused refused) {
                assertThat(diskLimited || refusing).isTrue();
                assertThat(refused.reason()).isIn(AppendResult.Reason.DISK_FULL, AppendResult.Reason.OVERLOADED);
                assertThat(actual).hasSameSizeAs(expected).containsOnly(refused);
            } else {
                assertThat(actual).isEqualTo(expected);
                model = candidate;
            }
            candidate = model;
            assertThat(fixture.store.getWatermark()).isEqualTo(model.events.size());
            history.put(fixture.store.getIncarnationId(), fixture.store.getWatermark());
        }

        private Request createRequest(Model state) {
            List<String> keys = new ArrayList<>();
            for (int i = random.nextInt(30); i >= 0; i--) {
                keys.add(createKey());
            }
            int kind = random.nextInt(3);
            if (kind == 0) {
                return new Request(keys, null, 0, null, 0);
            }
            if (kind == 1) {
                return new Request(keys, null, 0, "file" + random.nextInt(10), random.nextInt(300));
            }
            String producerId = "producer" + random.nextInt(20);
            Request last = state.lastRequests.get(producerId);
            return last != null && random.nextInt(3) == 0
                    ? last
                    : new Request(keys, producerId, last == null ? 1 : last.sequence() + 1, null, 0);
        }

        /** Popularity rotates as events arrive, so that cold keys become hot. */
        private String createKey() {
            int rank = (int) (keyCount * Math.pow(random.nextDouble(), skew));
            int index = (rank + model.events.size() / 800 * (keyCount / 3)) % keyCount;
            return index + "/".repeat(index % 101 == 100 ? 8000 : index % 19);
        }

        private void checkCut() {
            if (cut == null || random.nextDouble() < sealProbability) {
                cut = fixture.store.sealCut();
                assertThat(cut.getWatermark()).isEqualTo(model.events.size());
            }
            Map<Key, Long> counts = model.countKeys(cut.getWatermark());
            for (int i = 0; i < 5; i++) {
                Key key = Key.of(createKey());
                assertThat(cut.getCount(key)).isEqualTo(counts.getOrDefault(key, 0L));
            }
            checkLargest(counts, random.nextInt(1 << random.nextInt(8)), 1 + random.nextInt(1 << random.nextInt(8)));
        }

        private void checkLargest(Map<Key, Long> counts, long threshold, int limit) {
            List<KeyCount> largest = cut.findLargest(threshold, limit);
            assertThat(largest.stream().map(KeyCount::count).toList())
                    .isEqualTo(counts.values().stream()
                            .filter(count -> count > threshold)
                            .sorted(Comparator.reverseOrder())
                            .limit(limit)
                            .toList());
            assertThat(largest).doesNotHaveDuplicates().allMatch(entry -> counts.get(entry.key()) == entry.count());
        }

        private void checkAllCounts() {
            cut = fixture.store.sealCut();
            assertThat(cut.getWatermark()).isEqualTo(model.events.size());
            checkLargest(model.countKeys(cut.getWatermark()), 0, Integer.MAX_VALUE);
        }

        private void updateReplica() throws IOException {
            SiteStore store = fixture.store;
            while (replica == null || !replica.getEnd().equals(store.getEnd())) {
                Optional<byte[]> frames = replica != null && store.containsPoint(replica.getEnd())
                        ? store.readFrames(replica.getEnd().position(), 1 + random.nextInt(1000))
                        : Optional.empty();
                if (frames.isPresent()) {
                    assertThat(replica.appendFramesAndSync(frames.get(), () -> {}))
                            .isTrue();
                } else {
                    replicaDisk = StoreFixture.copyFiles(store);
                    replica = ReplicaStore.open(replicaDisk, createSettings(), Runnable::run);
                }
            }
            assertThat(replica.getWatermark()).isEqualTo(model.events.size());
        }

        private void restart() throws IOException {
            limitDisk(false);
            fixture.settings = random.nextInt(4) == 0 ? createSettings() : fixture.settings;
            for (boolean opened = false; !opened; ) {
                MemoryDisk disk = random.nextBoolean() ? fixture.disk.killProcess() : fixture.disk.losePower(random);
                boolean crashInRecovery = random.nextInt(3) == 0;
                disk.crashAfterOperations(crashInRecovery ? random.nextInt(60) : Long.MAX_VALUE);
                try {
                    fixture.open(disk);
                    opened = !crashInRecovery;
                } catch (MemoryDisk.CrashException e) {
                    assertThat(crashInRecovery).isTrue();
                }
            }
            cut = null;
            assertThat(fixture.store.getWatermark()).isIn((long) model.events.size(), (long) candidate.events.size());
            model = fixture.store.getWatermark() == model.events.size() ? model : candidate;
            candidate = model;
            assertThat(fixture.store.getRegistration()).isIn(registration, candidateRegistration);
            registration = fixture.store.getRegistration();
            candidateRegistration = registration;
            history.forEach((id, watermark) ->
                    assertThat(fixture.store.containsHistory(id, watermark)).isTrue());
        }
    }
}
