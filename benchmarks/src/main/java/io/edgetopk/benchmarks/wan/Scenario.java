package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.Projection;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.network.DatagramFaults;
import io.edgetopk.workload.stream.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The traffic, rankings, links and faults of one benchmark run. Times are seconds from the start of the run. */
final class Scenario implements Cloneable {
    /** What an operator or a fault does at {@code seconds}. */
    record Action(double seconds, Consumer<ProtocolRun> effect) {}

    /**
     * A ranking. One that is created at 0 has counted the traffic before the run too.
     *
     * @param fields those of its JSON definition, separated by spaces, such as {@code window=5m where=status>=500}. The
     *     value of {@code sites} is the number of a region.
     */
    record Ranking(String name, String fields, double createdAtSeconds) {}

    private static final String REGION_LABEL = "region";

    final String name;
    final TrafficSpec traffic = new TrafficSpec();
    final List<Ranking> rankings = new ArrayList<>(List.of(new Ranking(RankingDefinition.DEFAULT_NAME, "", 0)));
    final List<Action> actions = new ArrayList<>();

    /** The time before the measurement starts. Answers are checked in it too. */
    int warmUpSeconds = 120;

    int durationSeconds = 600;

    /** The sites take these round trips in turn. */
    List<Integer> roundTripsMs = List.of(80);

    int linkBytesPerSecond = 256_000 / 8;
    double lossRate;

    /** If positive, a link loses all packets of intervals of this length, which add up to {@link #lossRate}. */
    int lossBurstMs;

    DatagramFaults datagramFaults = DatagramFaults.NONE;

    /** If positive, each site's datagrams get a new source address at this interval. */
    int addressChangeSeconds;

    /** How many sites, those with the highest indexes, are cut off from {@link #siteLossSeconds} on. */
    int lostSiteCount;

    int siteLossSeconds = 100;
    /** If positive, the lost sites return at this time, and count as connected. */
    int siteReturnSeconds;
    /** If positive, an hour of UTC begins at this time, and the cluster closes periods. */
    int hourStartSeconds;

    /** Whether the followers apply the log. That triples the coordinators' work, and only a failover needs it. */
    boolean hasActiveFollowers;

    boolean exactCounts;
    boolean usesLongTick;
    int maxTrackedEntries = CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES;
    ComputationModel.Mode computation = ComputationModel.Mode.MODELLED;

    /** What a tick cost release 0.2 for each entry of each site, on real processes. */
    int nanosPerEntry = 150;

    /** A key's name of 31 bytes takes 5 microseconds to decode, log and look up. */
    int nanosPerByte = 160;
    /** A site's read of a cut takes a uniform time up to this, unless computation takes no time. */
    int maxReadMs = 100;
    /** How many times as long work takes in a JVM that has not compiled it yet. */
    double coldFactor = 3;

    Scenario(String name) {
        this.name = name;
    }

    /** Returns this scenario with exact counts in every ranking. The two share their lists and their traffic. */
    Scenario withExactCounts() {
        try {
            var copy = (Scenario) super.clone();
            copy.exactCounts = true;
            return copy;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    int getEndSecond() {
        return warmUpSeconds + durationSeconds;
    }

    int getConnectedSiteCount() {
        return traffic.siteCount - (siteReturnSeconds > 0 ? 0 : lostSiteCount);
    }

    static Map<String, String> getLabels(int site) {
        return Map.of(REGION_LABEL, Integer.toString(site % Workload.REGION_COUNT));
    }

    /** Returns the sites of a ranking that are not cut off at the end. */
    BitSet findConnectedSites(RankingDefinition definition) {
        var sites = new BitSet();
        IntStream.range(0, getConnectedSiteCount())
                .filter(site -> getLabels(site)
                        .entrySet()
                        .containsAll(definition.siteLabels().entrySet()))
                .forEach(sites::set);
        return sites;
    }

    /** Returns the definitions of the rankings that are created at 0, by name. */
    Map<String, RankingDefinition> getInitialRankings() {
        Map<String, RankingDefinition> definitions = new LinkedHashMap<>();
        rankings.stream()
                .filter(ranking -> ranking.createdAtSeconds() == 0)
                .forEach(ranking -> definitions.put(ranking.name(), parseDefinition(ranking.fields())));
        return definitions;
    }

    /** @throws IllegalArgumentException if {@code text} is no definition, or one that the traffic does not model */
    RankingDefinition parseDefinition(String text) {
        Map<String, Object> fields = new LinkedHashMap<>(Map.of("k", traffic.k, "exact_counts", exactCounts));
        for (String field : text.isBlank() ? new String[0] : text.strip().split(" +", -1)) {
            String[] parts = field.split("=", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("field='" + field + "' must be NAME=VALUE");
            }
            fields.put(
                    parts[0],
                    switch (parts[0]) {
                        case "key", "where" -> List.of(parts[1].split(",", -1));
                        case "sites" -> Map.of(REGION_LABEL, parts[1]);
                        case "k" -> Integer.valueOf(parts[1]);
                        case "exact_counts" -> Boolean.valueOf(parts[1]);
                        default -> parts[1];
                    });
        }
        RankingDefinition definition = RankingDefinition.fromFields(fields);
        if (Projection.of(definition.projection()).needsRecords() && !traffic.hasRecords) {
            throw new IllegalArgumentException(
                    "ranking='" + text + "' needs records, and scenario=" + name + " has only keys");
        }
        return definition;
    }
}
