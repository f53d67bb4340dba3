package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Runs every baseline and the floor on the same cuts, without delay, faults or a limit on bandwidth, and checks each
 * baseline's rankings in every tick.
 */
public final class Lockstep {
    public static final String FLOOR = "floor";
    private static final String SHARED_ZERO_SLACK = "shared zero slack";
    private static final String INCREMENT_STREAMS = "increment streams";
    private static final String FORWARDING = "forwarding";
    private static final String TICK_DELTAS = "per-tick deltas";

    private record Instance(String name, RankingCounts ranking, Baseline baseline) {}

    private final Traffic traffic;
    private final int siteCount;
    private final Map<String, Links> links = new LinkedHashMap<>();
    private final Map<String, BiFunction<RankingCounts, Links, Baseline>> factories = new LinkedHashMap<>();
    private final List<RankingCounts> rankings = new ArrayList<>();
    private final List<Instance> instances = new ArrayList<>();
    private final IncrementStreams incrementStreams;
    private final Forwarding forwarding;
    private final TickDeltas tickDeltas;
    private final Floor floor;
    private final Map<String, CostTotals> initialTotals = new LinkedHashMap<>();

    /** {@code traffic} must have reserved the keys of the whole run. Without {@code runsAll}, three slow and dear baselines are omitted. */
    public Lockstep(Traffic traffic, TrafficSpec spec, boolean runsAll) {
        this.traffic = traffic;
        siteCount = spec.siteCount;
        forwarding = new Forwarding(getLinks(FORWARDING));
        tickDeltas = new TickDeltas(getLinks(TICK_DELTAS), spec);
        if (runsAll) {
            factories.put("TPUT", Tput::new);
            factories.put("textbook offsets", TextbookOffsets::new);
            factories.put("zero slack", (ranking, sink) -> new ZeroSlack(ranking, sink, sink.createEncodings()));
        }
        factories.keySet().forEach(this::getLinks);
        List<LinkEncoding> sharedEncodings = getLinks(SHARED_ZERO_SLACK).createEncodings();
        factories.put(SHARED_ZERO_SLACK, (ranking, sink) -> new ZeroSlack(ranking, sink, sharedEncodings));
        incrementStreams = new IncrementStreams(getLinks(INCREMENT_STREAMS));
        factories.put(INCREMENT_STREAMS, (ranking, sink) -> incrementStreams.createBaseline(ranking));
        floor = new Floor(getLinks(FLOOR));
    }

    /** Adds a ranking from {@code nowEpochMs} on. One that the traffic has counted from the start keeps its history. */
    public void addRanking(String name, RankingDefinition definition, long nowEpochMs) {
        traffic.getSites().stream()
                .filter(site -> site.findRanking(name).isEmpty())
                .forEach(site -> site.addRanking(name, definition, nowEpochMs));
        var ranking = new RankingCounts(traffic, name, definition, nowEpochMs);
        rankings.add(ranking);
        factories.forEach((baselineName, factory) ->
                instances.add(new Instance(baselineName, ranking, factory.apply(ranking, getLinks(baselineName)))));
    }

    /** Throws an {@link IllegalStateException} on a wrong ranking. */
    public void runTick(long nowEpochMs) {
        if (rankings.isEmpty()) {
            return;
        }
        rankings.forEach(ranking -> ranking.advanceTo(nowEpochMs));
        incrementStreams.startTick(nowEpochMs);
        for (Instance instance : instances) {
            getLinks(instance.name()).startRanking();
            RankingCounts ranking = instance.ranking();
            if (!Arrays.equals(instance.baseline().runTick(), ranking.getTrueRanking(ranking.k))) {
                throw new IllegalStateException("baseline=" + instance.name() + " has a wrong ranking=" + ranking.name
                        + " at second=" + traffic.toRunSeconds(nowEpochMs));
            }
        }
        forwarding.runTick(rankings);
        tickDeltas.runTick(rankings);
        floor.runTick(rankings);
        incrementStreams.finishTick();
        links.values().forEach(sink -> sink.finishTick(nowEpochMs));
    }

    /** Leaves the ticks so far out of {@link #getTotals()}. */
    public void startMeasurement() {
        links.forEach((name, sink) -> initialTotals.put(name, sink.getTotals()));
    }

    /** Returns the costs by the name of the baseline, with {@link #FLOOR} last. */
    public Map<String, CostTotals> getTotals() {
        Map<String, CostTotals> totals = new LinkedHashMap<>();
        links.forEach((name, sink) ->
                totals.put(name, sink.getTotals().subtract(initialTotals.getOrDefault(name, CostTotals.ZERO))));
        return totals;
    }

    private Links getLinks(String name) {
        return links.computeIfAbsent(name, unused -> new Links(traffic.getKeyTable(), siteCount));
    }
}
