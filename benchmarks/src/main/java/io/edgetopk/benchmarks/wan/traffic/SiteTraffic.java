package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The events of one site. They are sampled once, when a cut needs them, and every ranking counts the same ones. */
public final class SiteTraffic {
    private final Traffic traffic;
    private final int site;
    private final IntervalSampler sampler;
    private final Map<String, RankingCounter> rankings = new LinkedHashMap<>();
    private final Map<Projection, ProjectionCounter> counters = new LinkedHashMap<>();
    private long sampledUntilEpochMs;
    private long watermark;
    private long spilledWatermark;

    SiteTraffic(Traffic traffic, int site, IntervalSampler sampler) {
        this.sampler = sampler;
        this.traffic = traffic;
        this.site = site;
        sampledUntilEpochMs = traffic.getOriginEpochMs();
    }

    public Optional<RankingCounter> findRanking(String name) {
        return Optional.ofNullable(rankings.get(name));
    }

    /** Adds a ranking that counts the events after {@code nowEpochMs}. */
    public void addRanking(String name, RankingDefinition definition, long nowEpochMs) {
        advanceTo(nowEpochMs);
        ProjectionCounter counter =
                counters.computeIfAbsent(Projection.of(definition.projection()), traffic::createCounter);
        var ranking = new RankingCounter(traffic, counter, definition.window(), watermark);
        ranking.lateStartEpochMs = spilledWatermark > 0 ? nowEpochMs : Long.MIN_VALUE;
        rankings.put(name, ranking);
    }

    public void removeRanking(String name) {
        rankings.remove(name);
        counters.values()
                .retainAll(rankings.values().stream()
                        .map(ranking -> ranking.counter)
                        .toList());
    }

    /** Samples the events up to {@code nowEpochMs}, for a site that looks for new records between two cuts. */
    public long pollWatermark(long nowEpochMs) {
        traffic.getCutListener().handleCut(site, TrafficSpec.CutListener.NO_RANKING, 0, nowEpochMs);
        advanceTo(nowEpochMs);
        return watermark;
    }

    public ModelledCut sealCut(String name, long windowStartMs, long nowEpochMs) {
        traffic.getCutListener().handleCut(site, name, windowStartMs, nowEpochMs);
        advanceTo(nowEpochMs);
        return findRanking(name).orElseThrow().sealCut(watermark, windowStartMs, nowEpochMs);
    }

    /** Samples intervals that end at the latest with a pane of any ranking. */
    void advanceTo(long epochMs) {
        while (sampledUntilEpochMs < epochMs) {
            long endMs = Math.min(epochMs, sampledUntilEpochMs + Traffic.MAX_INTERVAL_MS);
            for (RankingCounter ranking : rankings.values()) {
                endMs = Math.min(endMs, ranking.openPane(sampledUntilEpochMs));
            }
            long originMs = traffic.getOriginEpochMs();
            synchronized (sampler) {
                countEvents(sampler.sampleObjects(site, sampledUntilEpochMs - originMs, endMs - originMs));
            }
            sampledUntilEpochMs = endMs;
            if (traffic.fillsMemory(watermark - spilledWatermark, rankings.size())) {
                spilledWatermark = watermark;
                rankings.values().forEach(ranking -> ranking.spilledAtEpochMs = sampledUntilEpochMs);
            }
        }
    }

    private void countEvents(List<SampledEvents> byObject) {
        watermark += byObject.stream().mapToLong(events -> events.eventCount).sum();
        List<SampledEvents> byClient = List.of();
        for (ProjectionCounter counter : counters.values()) {
            boolean countsClients = counter.projection.keyField() == Projection.KeyField.CLIENT;
            if (countsClients && byClient.isEmpty()) {
                byClient = sampler.sampleClients();
            }
            counter.addEvents(
                    countsClients ? byClient : byObject,
                    pendingWeight -> rankings.values().stream()
                            .filter(ranking -> ranking.counter.equals(counter))
                            .mapToDouble(ranking -> ranking.getMinVisibleWeight(pendingWeight))
                            .min()
                            .orElseThrow());
        }
    }
}
