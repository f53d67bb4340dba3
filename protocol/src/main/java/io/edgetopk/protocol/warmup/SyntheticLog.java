package io.edgetopk.protocol.warmup;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site's log in memory, in which each cut has new events: skewed, with noise, and with keys that become popular. */
final class SyntheticLog implements SiteLog {
    private static final List<Key> KEYS = IntStream.range(0, 300)
            .mapToObj(index -> Key.of("/objects/" + Integer.toHexString(index * 0x9E3779B1) + ".mp4"))
            .toList();
    private static final Map<Key, Integer> INDEXES =
            IntStream.range(0, KEYS.size()).boxed().collect(Collectors.toMap(KEYS::get, index -> index));

    private static final int TOP_EVENTS_PER_CUT = 2000;
    private static final int MAX_WEIGHT = 4000;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record SyntheticCut(long[] counts, Coverage coverage, int number) implements Cut {
        @Override
        public long getWatermark() {
            return coverage.watermark();
        }

        @Override
        public Coverage getCoverage() {
            return coverage;
        }

        @Override
        public long getCount(Key key) {
            Integer index = INDEXES.get(key);
            return index == null ? 0 : counts[index];
        }

        @Override
        public boolean findsLocators(Locators function) {
            return true;
        }

        @Override
        public LocatedKeys findByLocators(Locators function, List<Key> locators) {
            Set<Key> locatorSet = Set.copyOf(locators);
            return new LocatedKeys(
                    streamAbove(0)
                            .filter(key -> locatorSet.contains(function.computeLocator(key.key())))
                            .toList(),
                    0);
        }

        @Override
        public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
            List<KeyCount> keys =
                    streamAbove(threshold).sorted(KeyCount.RANKING_ORDER).toList();
            int keyCount = 0;
            for (long byteCount = 0; keyCount < Math.min(limit, keys.size()) && byteCount < maxKeyBytes; keyCount++) {
                byteCount += keys.get(keyCount).key().getLength();
            }
            return new LargestKeys(
                    keys.subList(0, keyCount),
                    keyCount < keys.size() ? keys.get(keyCount).count() : threshold,
                    true);
        }

        private Stream<KeyCount> streamAbove(long threshold) {
            return IntStream.range(0, counts.length)
                    .filter(index -> counts[index] > threshold)
                    .mapToObj(index -> new KeyCount(KEYS.get(index), counts[index]));
        }
    }

    private final long id;
    private final SplittableRandom random;

    /** By ranking id. */
    private final Map<Integer, SyntheticCut> cuts = new HashMap<>();

    private @Nullable Registration registration;
    private long watermark;

    SyntheticLog(long id) {
        this.id = id;
        random = new SplittableRandom(id);
    }

    @Override
    public long getLogId() {
        return id;
    }

    @Override
    public long getIncarnationId() {
        return id;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public boolean containsHistory(long incarnationId, long certifiedWatermark) {
        return true;
    }

    @Override
    public Optional<Registration> getRegistration() {
        return Optional.ofNullable(registration);
    }

    @Override
    public void saveRegistrationAndSync(Registration saved) {
        registration = saved;
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        RankingDefinition definition = Objects.requireNonNull(registration).catalog().entries().stream()
                .filter(entry -> entry.id() == rankingId)
                .findFirst()
                .orElseThrow()
                .definition();
        boolean isWeighted = definition.projection().weightField() != null;
        SyntheticCut last =
                cuts.getOrDefault(rankingId, new SyntheticCut(new long[KEYS.size()], Coverage.createAllTime(0), 0));
        long startMs = Math.max(windowStartMs, last.coverage.windowStartMs());
        long[] counts = last.counts.clone();
        long progress = last.coverage.progress();
        for (int index = 0; index < counts.length; index++) {
            boolean isRising = index == KEYS.size() - 1 - last.number / 4;
            double mean = (double) TOP_EVENTS_PER_CUT / (isRising ? 2 : index + 1);
            long eventCount = Math.max(0, Math.round(mean + Math.sqrt(mean) * random.nextGaussian()));
            long weight = isWeighted ? eventCount * random.nextInt(MAX_WEIGHT / 2, MAX_WEIGHT) : eventCount;
            counts[index] += weight - (startMs > last.coverage.windowStartMs() ? counts[index] / 8 : 0);
            progress += weight;
            watermark += eventCount;
        }
        long endMs = startMs == Coverage.NO_WINDOW ? startMs : startMs + ProtocolWarmUp.MAX_WINDOW_MS;
        var coverage = new Coverage(
                1, watermark, progress, Arrays.stream(counts).sum(), isWeighted, false, startMs, endMs, List.of());
        var cut = new SyntheticCut(counts, coverage, last.number + 1);
        cuts.put(rankingId, cut);
        return cut;
    }
}
