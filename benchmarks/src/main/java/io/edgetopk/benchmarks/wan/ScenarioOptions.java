package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.workload.stream.WorkloadKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change the named scenarios. */
final class ScenarioOptions {
    @Option(names = "--sites", description = "Overrides the number of sites.")
    private @Nullable Integer siteCount;

    @Option(names = "--lost-sites", description = "Overrides the number of sites that are cut off.")
    private @Nullable Integer lostSiteCount;

    @Option(names = "--rate", description = "Overrides the mean events per second of a site.")
    private @Nullable Integer eventsPerSecond;

    @Option(names = "--workload", description = "Overrides the traffic: ${COMPLETION-CANDIDATES}, except ties.")
    private @Nullable WorkloadKind kind;

    @Option(names = "--age", description = "Overrides the seconds of traffic that were counted before the run.")
    private @Nullable Integer ageSeconds;

    @Option(names = "--warm-up", description = "Overrides the simulated seconds before the measurement.")
    private @Nullable Integer warmUpSeconds;

    @Option(names = "--seconds", description = "Overrides the simulated duration of the measurement.")
    private @Nullable Integer durationSeconds;

    @Option(names = "--round-trips", split = ",", paramLabel = "MS", description = "Overrides the sites' round trips.")
    private @Nullable List<Integer> roundTripsMs;

    @Option(names = "--loss", description = "Overrides the probability that a packet is lost.")
    private @Nullable Double lossRate;

    @Option(names = "--only", split = ",", paramLabel = "NAME", description = "Keeps only these rankings.")
    private @Nullable List<String> retainedNames;

    @Option(
            names = "--ranking",
            paramLabel = "NAME[@SECOND][:FIELDS]",
            description = "Adds a ranking, such as 'missing@60:key=path where=status=404 window=1m'.")
    private @Nullable List<String> addedRankings;

    @Option(names = "--exact-counts", description = "Makes every ranking publish exact counts.")
    private boolean exactCounts;

    @Option(names = "--long-tick", description = "As for a coordinator: a tick of 1.25 s at any round trip.")
    private boolean usesLongTick;

    @Option(names = "--computation", description = "How the leader's work takes time: ${COMPLETION-CANDIDATES}.")
    private ComputationModel.Mode computation = ComputationModel.Mode.MODELLED;

    @Option(names = "--entry-nanos", description = "Overrides what a modelled frame costs for each entry of its site.")
    private @Nullable Integer nanosPerEntry;

    @Option(names = "--byte-nanos", description = "Overrides what a modelled frame costs for each of its bytes.")
    private @Nullable Integer nanosPerByte;

    @Option(names = "--cold-factor", description = "Overrides how many times as slow a modelled cold JVM is.")
    private @Nullable Integer coldFactor;

    /** @throws IllegalArgumentException if a value does not fit {@code scenario} */
    void applyTo(Scenario scenario) {
        override("--lost-sites", lostSiteCount, 0, value -> scenario.lostSiteCount = value);
        override("--sites", siteCount, scenario.lostSiteCount + 1, value -> scenario.traffic.siteCount = value);
        override("--rate", eventsPerSecond, 1, value -> scenario.traffic.eventsPerSecond = value);
        override("--age", ageSeconds, 0, value -> scenario.traffic.ageSeconds = value);
        override("--warm-up", warmUpSeconds, 0, value -> scenario.warmUpSeconds = value);
        override("--seconds", durationSeconds, 10, value -> scenario.durationSeconds = value);
        override("--entry-nanos", nanosPerEntry, 0, value -> scenario.nanosPerEntry = value);
        override("--byte-nanos", nanosPerByte, 0, value -> scenario.nanosPerByte = value);
        override("--cold-factor", coldFactor, 1, value -> scenario.coldFactor = value);
        if (kind == WorkloadKind.TIES) {
            throw new IllegalArgumentException("--workload=" + kind + " cannot be sampled by interval");
        } else if (lossRate != null && !(lossRate >= 0 && lossRate < 1)) {
            throw new IllegalArgumentException("--loss=" + lossRate + " must be at least 0 and below 1");
        }
        Optional.ofNullable(kind).ifPresent(value -> scenario.traffic.kind = value);
        Optional.ofNullable(lossRate).ifPresent(value -> scenario.lossRate = value);
        Optional.ofNullable(roundTripsMs).ifPresent(values -> {
            values.forEach(value -> checkAtLeast("--round-trips", value, 2));
            scenario.roundTripsMs = values;
        });
        scenario.exactCounts |= exactCounts;
        scenario.usesLongTick = usesLongTick;
        scenario.computation = computation;
        Optional.ofNullable(retainedNames).ifPresent(names -> retainRankings(scenario, names));
        Optional.ofNullable(addedRankings)
                .ifPresent(texts -> texts.forEach(text -> scenario.rankings.add(parseRanking(text))));
        List<String> names = new ArrayList<>();
        for (Scenario.Ranking ranking : scenario.rankings) {
            scenario.parseDefinition(ranking.fields());
            if (names.contains(ranking.name())) {
                throw new IllegalArgumentException(
                        "scenario=" + scenario.name + " already has ranking=" + ranking.name());
            }
            names.add(ranking.name());
        }
    }

    /** Returns true if the figures that are frozen for a scenario no longer apply to it. */
    boolean changesTraffic() {
        return computation != ComputationModel.Mode.MODELLED
                || Stream.of(
                                siteCount,
                                lostSiteCount,
                                eventsPerSecond,
                                kind,
                                ageSeconds,
                                warmUpSeconds,
                                durationSeconds,
                                roundTripsMs,
                                lossRate,
                                retainedNames,
                                addedRankings,
                                nanosPerEntry,
                                nanosPerByte,
                                coldFactor)
                        .anyMatch(Objects::nonNull);
    }

    static void checkAtLeast(String option, int value, int minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(option + "=" + value + " must be at least " + minimum);
        }
    }

    private static void override(String option, @Nullable Integer value, int minimum, IntConsumer setter) {
        if (value != null) {
            checkAtLeast(option, value, minimum);
            setter.accept(value);
        }
    }

    private static void retainRankings(Scenario scenario, List<String> names) {
        List<String> knownNames =
                scenario.rankings.stream().map(Scenario.Ranking::name).toList();
        if (!knownNames.containsAll(names)) {
            throw new IllegalArgumentException("--only=" + names + " must be among " + knownNames);
        }
        scenario.rankings.removeIf(ranking -> !names.contains(ranking.name()));
    }

    private static Scenario.Ranking parseRanking(String text) {
        String[] parts = text.split(":", 2);
        String[] nameAndSecond = parts[0].split("@", 2);
        RankingDefinition.checkName(nameAndSecond[0]);
        if (nameAndSecond.length > 1 && !nameAndSecond[1].matches("\\d{1,9}")) {
            throw new IllegalArgumentException("--ranking='" + text + "' must have a whole second after @");
        }
        return new Scenario.Ranking(
                nameAndSecond[0],
                parts.length > 1 ? parts[1] : "",
                nameAndSecond.length > 1 ? Integer.parseUnsignedInt(nameAndSecond[1]) : 0);
    }
}
