package io.edgetopk.workload.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final int K = 100;

    @ParameterizedTest
    @EnumSource(WorkloadKind.class)
    void eventDependsOnlyOnSeedSiteAndPosition(WorkloadKind kind) {
        WorkloadSettings settings = WorkloadSettings.of(kind, 1, 2000, 100_000);
        int[] expected = readKeyIds(new Workload(settings, 3, K).openStream(1), 0, 200_000);
        SiteStream stream = new Workload(settings, 3, K).openStream(1);
        Random random = new Random(2);

        for (int read = 0; read < 100; read++) {
            int from = random.nextInt(expected.length - 5000);
            int to = from + random.nextInt(5000);
            assertThat(readKeyIds(stream, from, to)).isEqualTo(Arrays.copyOfRange(expected, from, to));
        }
        assertThat(readKeyIds(new Workload(settings, 3, K).openStream(2), 0, 100))
                .isNotEqualTo(Arrays.copyOf(expected, 100));
        assertThat(readKeyIds(createWorkload(kind, 2, 2000, 100_000, 3).openStream(1), 0, 100))
                .isNotEqualTo(Arrays.copyOf(expected, 100));
    }

    @Test
    void eachVideoSegmentIsRequestedForSixSecondsByOneToThreeAudiences() {
        SiteStream stream =
                createWorkload(WorkloadKind.VIDEO, 1, 30_000, 1000, 1).openStream(0);
        int[] keyIds = readKeyIds(stream, 0, stream.getPositionAt(60_000));
        Map<Integer, LongSummaryStatistics> times = new HashMap<>();
        for (int position = 0; position < keyIds.length; position++) {
            times.computeIfAbsent(keyIds[position], id -> new LongSummaryStatistics())
                    .accept(stream.getTimeMsAt(position));
        }

        assertThat(times.size()).isBetween(5 * 60, 5 * 66);
        assertThat(IntStream.of(keyIds).max().orElseThrow()).isLessThan(stream.getKeyIdLimit(keyIds.length));
        times.values().removeIf(segment -> segment.getMin() < 100 || segment.getMax() > 59_900);
        assertThat(times.values()).allMatch(segment -> Math.abs(segment.getMax() - segment.getMin() - 5_975) <= 25);
        var audiences = times.values().stream()
                .mapToLong(LongSummaryStatistics::getCount)
                .summaryStatistics();
        assertThat((double) audiences.getMax() / audiences.getMin()).isBetween(2.7, 3.4);
    }

    @Test
    void cdnTrafficReplacesItsPopularObjectsAndNeverRepeatsASingleUseKey() {
        var workload = new Workload(
                WorkloadSettings.of(WorkloadKind.CDN, 1, 200, 100_000).withRecords(0.1), 2, K);
        SiteStream stream = workload.openStream(0);
        int start = Math.toIntExact(stream.getPositionAt(600_000));
        List<String> singleUseKeys = Stream.of(stream, workload.openStream(1))
                .flatMap(site -> site.readKeys(0, 20_000).stream())
                .filter(key -> key.startsWith("/search/"))
                .toList();

        assertThat(singleUseKeys).hasSizeBetween(3_800, 4_200).doesNotHaveDuplicates();
        assertThat(readKeyIds(stream, 0, 1000)).contains(0);
        assertThat(IntStream.of(readKeyIds(stream, start, start + 5000)).filter(id -> id >= 0 && id < 10_000))
                .isEmpty();
    }

    @Test
    void zipfFrequenciesFollowThePowerLaw() {
        int keyCount = WorkloadSettings.DEFAULT_KEY_COUNT;
        int[] counts = countKeys(createWorkload(WorkloadKind.ZIPF, 1, 100_000, keyCount, 1), 0, 0, 50);
        double eventsPerWeight = IntStream.of(counts).sum() / sumZipfWeights(0, keyCount);

        int[] rankLimits = {0, 1, 10, 100, 10_000, 20_000, 1_000_000, 4_000_000, keyCount};
        for (int index = 1; index < rankLimits.length; index++) {
            int from = rankLimits[index - 1];
            int to = rankLimits[index];
            assertThat((double) Arrays.stream(counts, from, to).sum())
                    .as("ranks %d..%d", from, to)
                    .isCloseTo(eventsPerWeight * sumZipfWeights(from, to), withinPercentage(1.5));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 16_385, 50_000})
    void flatTrafficReachesEveryKeyEvenly(int keyCount) {
        int[] counts = countKeys(createWorkload(WorkloadKind.FLAT, 1, 10 * keyCount, keyCount, 1), 0, 0, 20);

        IntSummaryStatistics statistics = IntStream.of(counts).summaryStatistics();
        assertThat(statistics.getMin()).isGreaterThan(120);
        assertThat(statistics.getMax()).isLessThan(290);
    }

    @Test
    void siteSizesDifferTenfoldAroundTheMeanRate() {
        Workload workload = createWorkload(WorkloadKind.ZIPF, 1, 200_000, 100, 400);

        LongSummaryStatistics rates = IntStream.range(0, 400)
                .mapToLong(site -> workload.openStream(site).getPositionAt(100_000) / 100)
                .summaryStatistics();

        assertThat(rates.getAverage()).isCloseTo(200_000, withinPercentage(1));
        assertThat((double) rates.getMax() / rates.getMin()).isCloseTo(10, withinPercentage(5));
    }

    @Test
    void sitesOfOneRegionResembleEachOtherMoreThanOthers() {
        Workload workload = createWorkload(WorkloadKind.REGIONAL, 1, 100_000, 1000, 13);
        int[] counts = countKeys(workload, 0, 0, 20);

        assertThat(getLogRatioSigma(counts, countKeys(workload, 12, 0, 20))).isBetween(0.35, 0.5);
        assertThat(getLogRatioSigma(counts, countKeys(workload, 1, 0, 20))).isBetween(1.3, 1.7);
    }

    @Test
    void popularityDriftsOnlyInTheDriftingKind() {
        Workload drifting = createWorkload(WorkloadKind.DRIFTING, 1, 500_000, 1000, 1);
        Workload regional = createWorkload(WorkloadKind.REGIONAL, 1, 500_000, 1000, 1);

        assertThat(getLogRatioSigma(countKeys(drifting, 0, 0, 4), countKeys(drifting, 0, 1800, 1804)))
                .isBetween(0.42, 0.58);
        assertThat(getLogRatioSigma(countKeys(regional, 0, 0, 4), countKeys(regional, 0, 1800, 1804)))
                .isLessThan(0.1);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLASH_CROWD", "MIXED"})
    void flashCrowdSettlesAcrossRankKWithinThreeCounts(WorkloadKind kind) {
        int keyCount = 100_000;
        int siteCount = 12;
        Workload workload = createWorkload(kind, 1, 10_000, keyCount, siteCount);
        int[] counts = new int[workload.getKeyIdLimit()];
        for (int site = 0; site < siteCount; site++) {
            SiteStream stream = workload.openStream(site);
            for (int keyId : readKeyIds(stream, 0, stream.getPositionAt(60_000 + 37 * site))) {
                counts[keyId]++;
            }
        }
        int kthCount = IntStream.of(counts).sorted().toArray()[counts.length - K];

        assertThat(Arrays.copyOfRange(counts, keyCount, counts.length)).hasSize(300);
        assertThat(Arrays.stream(counts, keyCount, counts.length)).allMatch(count -> Math.abs(count - kthCount) <= 3);
        assertThat(Arrays.stream(counts, 0, keyCount)
                        .filter(count -> count > kthCount + 3)
                        .count())
                .isBetween(70L, 90L);
        assertThat(IntStream.of(counts).sum()).isCloseTo(siteCount * 10_000 * (10 + 80), withinPercentage(2));
        assertThat(Arrays.stream(countKeys(workload, 0, 0, 10), keyCount, counts.length)
                        .sum())
                .isZero();
    }

    @Test
    void flashCrowdSettlesAcrossRankKAmongReplacedObjects() {
        int keyCount = 100_000;
        Workload workload = new Workload(
                WorkloadSettings.of(WorkloadKind.CDN_CROWD, 1, 2_000, keyCount).withRecords(0.1), 1, K);
        SiteStream stream = workload.openStream(0);
        long eventCount = stream.getPositionAt(400_000);
        int[] counts = new int[stream.getKeyIdLimit(eventCount)];
        IntStream.of(readKeyIds(stream, 0, eventCount))
                .filter(keyId -> keyId != SiteStream.SINGLE_USE)
                .forEach(keyId -> counts[keyId]++);

        assertThat(IntStream.of(counts)
                        .filter(count -> count > counts[keyCount] + 1)
                        .count())
                .isBetween(70L, 90L);
    }

    @Test
    void tieHeavyTrafficTiesAcrossRankK() {
        int[] counts = countKeys(createWorkload(WorkloadKind.TIES, 1, 100_000, 100_000, 1), 0, 0, 10);

        int[] top = IntStream.of(counts).sorted().skip(counts.length - K - 1).toArray();
        assertThat(top[0]).isEqualTo(top[1]).isGreaterThan(100);
        assertThat(IntStream.of(top).distinct().count()).isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 64, 200})
    void keysAreDistinctLinesOfTheRequestedLength(int keyBytes) {
        KeyFormat format = new KeyFormat(new RandomSequence(1), keyBytes);
        List<String> keys = IntStream.range(0, 50_000).mapToObj(format::getKey).toList();

        assertThat(keys.stream().map(key -> key.substring(0, 16)).distinct()).hasSameSizeAs(keys);
        assertThat(keys).allMatch(key -> key.matches("/[a-zé]+/[0-9a-f]{8}/[0-9a-f]*\\.bin"));
        assertThat(keys.stream()
                        .mapToInt(key -> key.getBytes(UTF_8).length)
                        .average()
                        .orElseThrow())
                .isCloseTo(keyBytes, withinPercentage(1));
    }

    @Test
    void timeAndPositionAreInverse() {
        SiteStream stream =
                createWorkload(WorkloadKind.MIXED, 1, 50_000, 1000, 1).openStream(0);

        for (long timeMs = 0; timeMs < 30_000; timeMs += 777) {
            assertThat(stream.getTimeMsAt(stream.getPositionAt(timeMs))).isBetween(timeMs - 1, timeMs);
        }
    }

    @Test
    void rejectsParameterOutOfRange() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadSettings.of(WorkloadKind.ZIPF, 1, 0, 10))
                .withMessage("rate=0 must be between 1 and 100000000");
    }

    private static Workload createWorkload(WorkloadKind kind, long seed, int rate, int keyCount, int siteCount) {
        return new Workload(WorkloadSettings.of(kind, seed, rate, keyCount), siteCount, K);
    }

    private static int[] readKeyIds(SiteStream stream, long from, long to) {
        int[] keyIds = new int[(int) (to - from)];
        stream.readKeyIds(from, keyIds, keyIds.length);
        return keyIds;
    }

    private static int[] countKeys(Workload workload, int site, long fromSecond, long toSecond) {
        SiteStream stream = workload.openStream(site);
        int[] counts = new int[workload.getKeyIdLimit()];
        for (int keyId :
                readKeyIds(stream, stream.getPositionAt(fromSecond * 1000), stream.getPositionAt(toSecond * 1000))) {
            counts[keyId]++;
        }
        return counts;
    }

    private static double sumZipfWeights(int fromRank, int toRank) {
        return IntStream.range(fromRank, toRank)
                .mapToDouble(rank -> Math.pow(rank + 1, -0.9))
                .sum();
    }

    /** Returns the standard deviation of the log ratio of the counts of the 300 most popular keys. */
    private static double getLogRatioSigma(int[] left, int[] right) {
        double[] ratios = IntStream.range(0, 300)
                .mapToDouble(key -> Math.log((double) left[key] / right[key]))
                .toArray();
        double mean = Arrays.stream(ratios).average().orElseThrow();
        return Math.sqrt(Arrays.stream(ratios)
                .map(ratio -> Math.pow(ratio - mean, 2))
                .average()
                .orElseThrow());
    }
}
