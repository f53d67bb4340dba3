package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.client.api.Json;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.workload.stream.WorkloadKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What every process of a run with modelled sites must agree on. The same plan and the same cuts give the same counts,
 * so a run can be checked afterwards, by another process.
 *
 * @param cdnRankings the rankings besides {@code default} of CDN traffic; null for drifting regional traffic
 * @param copyCount how many further rankings repeat those, each under a filter of its own that every event meets
 * @param startEpochMs time 0 of the traffic model
 */
record FleetPlan(
        int siteCount,
        int processCount,
        int threadsPerProcess,
        @Nullable List<String> cdnRankings,
        int copyCount,
        @Nullable Integer flashStartSeconds,
        int modelledObjectCount,
        long seed,
        long startEpochMs) {
    private static final int AGE_SECONDS = 3_600;
    private static final int FLASH_CROWD_AGE_SECONDS = 600;

    /** Windows of 5 minutes are full from the start. */
    private static final int CDN_AGE_SECONDS = 300;

    private static final int FIRST_UNUSED_STATUS = 600;

    private static final Map<String, Map<String, Object>> CDN_RANKINGS = Map.of(
            "hot", Map.of("window", "5m"),
            "hour", Map.of("window", "1h"),
            "heavy", Map.of("weight", "bytes", "window", "1h"),
            "clients", Map.of("key", List.of("client"), "window", "5m"),
            "errors", Map.of("key", List.of("path"), "where", List.of("status>=500"), "window", "5m"));

    FleetPlan {
        if (cdnRankings != null && !CDN_RANKINGS.keySet().containsAll(cdnRankings)) {
            throw new IllegalArgumentException(
                    "--cdn-rankings=" + cdnRankings + " must be among " + new TreeMap<>(CDN_RANKINGS).keySet());
        }
    }

    static FleetPlan read(Path file) throws IOException {
        return Json.MAPPER.readValue(file.toFile(), FleetPlan.class);
    }

    void write(Path file) throws IOException {
        Files.write(file, Json.toBytes(this));
    }

    /** A site's thread is its index modulo this, and the threads of a process are consecutive. */
    int countThreads() {
        return processCount * threadsPerProcess;
    }

    /** Returns the fields of every ranking by name, in the order of creation. */
    Map<String, Map<String, Object>> listRankings() {
        return listRankings(/* hasCopyFilters= */ true);
    }

    /** Samples the history of the sites of {@code isLocalThread}. {@code listener} is told of each cut. */
    Traffic createTraffic(IntPredicate isLocalThread, TrafficSpec.CutListener listener, int retainedCutCount) {
        var spec = new TrafficSpec();
        spec.siteCount = siteCount;
        spec.modelledObjectCount = modelledObjectCount;
        spec.samplerCount = countThreads();
        spec.isSamplerUsed = isLocalThread;
        spec.cutListener = listener;
        spec.retainedCutCount = retainedCutCount;
        spec.followsSearchThreshold = false;
        spec.flashStartSeconds = Objects.requireNonNullElse(flashStartSeconds, 0);
        spec.kind = flashStartSeconds != null ? WorkloadKind.MIXED : WorkloadKind.DRIFTING;
        spec.ageSeconds = flashStartSeconds != null ? FLASH_CROWD_AGE_SECONDS : AGE_SECONDS;
        // Without their filters, the copies share the counters of their originals.
        Map<String, Map<String, Object>> rankings = listRankings(/* hasCopyFilters= */ false);
        if (cdnRankings != null) {
            spec.kind = flashStartSeconds != null ? WorkloadKind.CDN_CROWD : WorkloadKind.CDN;
            spec.ageSeconds = CDN_AGE_SECONDS;
            spec.eventsPerSecond = 60_000;
            spec.singleUseShare = 0.1;
            // Records multiply the sampling time by the number of statuses, and a window alone needs none.
            spec.hasRecords = rankings.values().stream().anyMatch(fields -> fields.size() > 1);
        }
        Map<String, RankingDefinition> definitions = new TreeMap<>();
        rankings.forEach((name, fields) -> definitions.put(name, RankingDefinition.fromFields(fields)));
        return new Traffic(spec, seed, startEpochMs, definitions);
    }

    private Map<String, Map<String, Object>> listRankings(boolean hasCopyFilters) {
        Map<String, Map<String, Object>> rankings = new LinkedHashMap<>();
        rankings.put(RankingDefinition.DEFAULT_NAME, Map.of());
        for (String name : Objects.requireNonNullElse(cdnRankings, List.<String>of())) {
            rankings.put(name, Objects.requireNonNull(CDN_RANKINGS.get(name)));
        }
        List<Map<String, Object>> originals = List.copyOf(rankings.values());
        for (int copy = 0; copy < copyCount; copy++) {
            Map<String, Object> fields = new HashMap<>(originals.get(copy % originals.size()));
            if (hasCopyFilters) {
                List<Object> conditions = new ArrayList<>((List<?>) fields.getOrDefault("where", List.of()));
                conditions.add("status!=" + (FIRST_UNUSED_STATUS + copy));
                fields.put("where", conditions);
            }
            rankings.put("copy-" + (copy + 1), fields);
        }
        return rankings;
    }
}
