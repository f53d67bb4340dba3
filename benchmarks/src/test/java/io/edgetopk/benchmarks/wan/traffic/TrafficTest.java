package io.edgetopk.benchmarks.wan.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class TrafficTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final int SITE = 1;
    private static final Map<String, RankingDefinition> RANKINGS = Map.of(
            "paths", RankingDefinition.fromFields(Map.of()),
            "window", RankingDefinition.fromFields(Map.of("window", "10s", "step", "2s")),
            "bytes", RankingDefinition.fromFields(Map.of("weight", "bytes")),
            "clients", RankingDefinition.fromFields(Map.of("key", List.of("client"))),
            "missing", RankingDefinition.fromFields(Map.of("where", List.of("status=404"))));

    private final TrafficSpec spec = new TrafficSpec();

    TrafficTest() {
        spec.kind = WorkloadKind.CDN;
        spec.siteCount = 3;
        spec.eventsPerSecond = 20_000;
        spec.hasRecords = true;
        spec.singleUseShare = 0.1;
    }

    @ParameterizedTest
    @EnumSource(names = {"CDN", "CHANNELS", "REPLAY", "MIXED"})
    @Tag("system")
    void sampledCountsAgreeWithTheEventsOfLoad(WorkloadKind kind) {
        spec.kind = kind;
        spec.singleUseShare = kind == WorkloadKind.MIXED ? 0 : 0.1;
        SiteTraffic site = createSite();
        int seconds = 40;
        for (int second = 1; second <= seconds; second++) {
            site.advanceTo(START_MS + 1000L * second);
        }
        Map<String, Map<Key, Long>> expected = countEvents(seconds);
        for (String name : List.of("paths", "clients", "missing", "bytes")) {
            ModelledCut cut = site.sealCut(name, Coverage.NO_WINDOW, START_MS + 1000L * seconds);
            Map<Key, Long> counts = expected.getOrDefault(name, Map.of());
            assertThat(cut.getCoverage().total())
                    .as(name)
                    .isCloseTo(
                            counts.values().stream().mapToLong(Long::longValue).sum(), withinPercentage(4));
            List<KeyCount> largest = counts.entrySet().stream()
                    .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                    .sorted(KeyCount.RANKING_ORDER)
                    .limit(100)
                    .toList();
            for (KeyCount key : largest) {
                long requestCount = name.equals("bytes")
                        ? expected.getOrDefault("paths", Map.of()).getOrDefault(key.key(), 1L)
                        : key.count();
                // Five deviations of the difference of two Poisson counts.
                long tolerance = (long) (5 * Math.sqrt(2.0 / (double) requestCount) * (double) key.count());
                assertThat(cut.getCount(key.key())).as("%s %s", name, key).isCloseTo(key.count(), within(tolerance));
            }
        }
    }

    @Test
    void rankingsCountTheSameEventsAndExpireWhatTheyAdded() {
        SiteTraffic site = createSite();
        ModelledCut atPaneStart = site.sealCut("paths", Coverage.NO_WINDOW, START_MS + 4_000);
        site.sealCut("window", START_MS - 6_000, START_MS + 4_700);
        site.addRanking("late", RankingDefinition.fromFields(Map.of()), START_MS + 5_100);
        ModelledCut atCreation = site.sealCut("paths", Coverage.NO_WINDOW, START_MS + 5_100);

        long endMs = START_MS + 15_300;
        ModelledCut all = site.sealCut("paths", Coverage.NO_WINDOW, endMs);
        ModelledCut window = site.sealCut("window", START_MS + 4_000, endMs);
        ModelledCut late = site.sealCut("late", Coverage.NO_WINDOW, endMs);
        assertThat(window.getCoverage().total()).isEqualTo(all.getWatermark() - atPaneStart.getWatermark());
        assertThat(window.getCoverage().windowEndMs()).isEqualTo(START_MS + 16_000);
        assertThat(late.getCoverage().first()).isEqualTo(atCreation.getWatermark() + 1);
        assertThat(all.findLargest(0, 500, Long.MAX_VALUE).keys()).hasSize(500).allSatisfy(key -> {
            assertThat(window.getCount(key.key())).isEqualTo(key.count() - atPaneStart.getCount(key.key()));
            assertThat(late.getCount(key.key())).isEqualTo(key.count() - atCreation.getCount(key.key()));
        });
    }

    @Test
    void smallTotalHasAKeyForEveryEvent() {
        ModelledCut cut = createSite().sealCut("missing", Coverage.NO_WINDOW, START_MS + 2_000);
        List<KeyCount> keys = cut.findLargest(0, 100_000, Long.MAX_VALUE).keys();
        assertThat(keys).isSortedAccordingTo(KeyCount.RANKING_ORDER).doesNotHaveDuplicates();
        assertThat(keys.stream().mapToLong(key -> cut.getCount(key.key())).sum())
                .isEqualTo(cut.getCoverage().total())
                .isGreaterThan(100);
        assertThat(cut.findLargest(0, 90, Long.MAX_VALUE).keys()).isEqualTo(keys.subList(0, 90));
    }

    private SiteTraffic createSite() {
        return new Traffic(spec, 7, START_MS, RANKINGS).getSites().get(SITE);
    }

    /** Returns the counts of the stream that {@code load} would send, by ranking. */
    private Map<String, Map<Key, Long>> countEvents(int seconds) {
        Workload workload = spec.createWorkload(7);
        SiteStream stream = workload.openStream(SITE);
        RecordFields fields = workload.getRecordFields(SITE);
        int[] keyIds = new int[Math.toIntExact(stream.getPositionAt(1000L * seconds))];
        stream.readKeyIds(0, keyIds, keyIds.length);
        Map<Key, Long> paths = new HashMap<>();
        Map<Key, Long> bytes = new HashMap<>();
        Map<Key, Long> clients = new HashMap<>();
        Map<Key, Long> missing = new HashMap<>();
        for (int position = 0; position < keyIds.length; position++) {
            Key path = Key.of(stream.getKey(keyIds[position], position));
            paths.merge(path, 1L, Long::sum);
            bytes.merge(path, fields.getBytes(keyIds[position], position), Long::sum);
            clients.merge(Key.of(RecordFields.formatClient(fields.getClient(position))), 1L, Long::sum);
            if (fields.getStatus(position) == 404) {
                missing.merge(path, 1L, Long::sum);
            }
        }
        return Map.of("paths", paths, "bytes", bytes, "clients", clients, "missing", missing);
    }
}
