package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.Scenario.Action;
import io.edgetopk.benchmarks.wan.Scenario.Ranking;
import io.edgetopk.simulator.network.DatagramFaults;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The named scenarios. Each is a list of changes to the defaults of {@link Scenario}, and belongs to one group. */
@SuppressWarnings("UnnecessaryLambda") // The constants are data, which the table below combines.
final class Scenarios {
    private record Definition(String group, String name, List<Consumer<Scenario>> changes) {}

    /** The rankings that a traffic team runs. */
    private static final List<Ranking> SIX_RANKINGS = List.of(
            new Ranking("default", "", 0),
            new Ranking("hot", "window=5m", 0),
            new Ranking("hour", "window=1h", 0),
            new Ranking("heavy", "weight=bytes window=1h", 0),
            new Ranking("clients", "key=client window=5m", 0),
            new Ranking("errors", "key=path where=status>=500 window=5m", 0));

    /** 40% of the sites at 80 ms, 48% at 180 ms and 12% at 300 ms, and 1% loss each way. */
    private static final Consumer<Scenario> REAL_LINKS = lose(0.01, 0)
            .andThen(s -> s.roundTripsMs = List.of(
                    80, 300, 180, 80, 180, 180, 80, 180, 80, 300, 180, 80, 180, 80, 180, 180, 80, 300, 180, 80, 180, 80,
                    180, 80, 180));

    /** {@code load --workload cdn}, from empty. */
    private static final Consumer<Scenario> CDN_KEYS =
            REAL_LINKS.andThen(send(WorkloadKind.CDN, 0)).andThen(s -> s.traffic.singleUseShare = 0.1);

    private static final Consumer<Scenario> RECORDS = s -> s.traffic.hasRecords = true;
    private static final Consumer<Scenario> CDN = CDN_KEYS.andThen(RECORDS).andThen(scale(400, 60_000));
    private static final Consumer<Scenario> SIX = rank(SIX_RANKINGS);

    /** Windows of 5 minutes are full from the start, and the plans have settled when the measurement starts. */
    private static final Consumer<Scenario> SETTLED = age(300).andThen(measure(60, 180));

    private static final Consumer<Scenario> SIX_SETTLED = CDN.andThen(SIX).andThen(SETTLED);

    private static final Consumer<Scenario> REGIONAL = send(WorkloadKind.REGIONAL, 3_600);
    private static final Consumer<Scenario> DRIFTING = send(WorkloadKind.DRIFTING, 3_600);
    private static final Consumer<Scenario> VIDEO = send(WorkloadKind.VIDEO, 0);

    /** After 7 minutes, most segments are dormant at any number of sites. */
    private static final Consumer<Scenario> MANY_CHANNELS = VIDEO.andThen(s -> s.traffic.segmentsPerSecond = 30);

    /** The crowd appears when the measurement starts and the counts are 10 minutes old. */
    private static final Consumer<Scenario> FLASH_CROWD =
            send(WorkloadKind.FLASH_CROWD, 480).andThen(s -> s.traffic.flashStartSeconds = 120);

    private static final Consumer<Scenario> OLD_SEGMENTS = REAL_LINKS
            .andThen(send(WorkloadKind.REPLAY, 0))
            .andThen(RECORDS)
            .andThen(rank(SIX_RANKINGS.subList(0, 2)))
            .andThen(s -> s.traffic.segmentsPerSecond = 30);

    private static final Consumer<Scenario> FAILING_PATHS = send(WorkloadKind.CDN, 0)
            .andThen(RECORDS)
            .andThen(scale(6, 60_000))
            .andThen(rank(SIX_RANKINGS.subList(5, 6)))
            .andThen(s -> {
                s.traffic.singleUseShare = 0.1;
                s.traffic.modelledObjectCount = 15_360;
            });

    /** The design load, on {@code default} and an hourly ranking. */
    private static final Consumer<Scenario> HOURLY = rankHourly("15s");

    private static final Consumer<Scenario> SLOW_LINKS = s -> s.roundTripsMs = List.of(300);

    private static final List<Definition> DEFINITIONS = List.of(
            define("cdn", "six", SIX_SETTLED),
            define("cdn", "six-from-empty", CDN, createFive(30), measure(360, 120)),
            define("cdn", "six-15m", CDN, createFive(30), measure(150, 900)),
            define("cdn", "six-old", CDN, SIX, age(3_600), measure(60, 180)),
            define("cdn", "create-five", CDN, createFive(30), measure(30, 120)),
            define("cdn", "one", CDN_KEYS, measure(120, 60)),
            define("cdn", "from-empty", CDN_KEYS, measure(0, 30)),
            define("events", "first-events", HOURLY, measure(0, 15), startHour(1_800)),
            define("events", "new-hour", HOURLY, age(60), measure(18, 12), startHour(20)),
            define("events", "hour-closed", HOURLY, age(60), measure(33, 12), startHour(20)),
            define("events", "hour-open", rankHourly("1m"), age(60), measure(33, 12), startHour(20)),
            define("events", "five-created", CDN, age(60), createFive(15), measure(14, 16)),
            define("events", "crowd-arrives", CDN, SIX, send(WorkloadKind.CDN_CROWD, 300), measure(20, 40), s -> {
                s.traffic.flashStartSeconds = 22;
            }),
            define(
                    "events",
                    "sites-return",
                    CDN,
                    SIX,
                    send(WorkloadKind.CDN_CROWD, 300),
                    loseSites(40, 15),
                    measure(325, 15),
                    s -> {
                        s.siteReturnSeconds = 325;
                        s.traffic.retainedCutCount = 32; // A site that is cut off seals cuts until its link times out.
                    }),
            define("events", "short-outage", CDN, SIX, age(60), loseSites(40, 15), measure(12, 33), s -> {
                s.siteReturnSeconds = 35;
                s.traffic.retainedCutCount = 32;
            }),
            define("failures", "one-replica-down", CDN_KEYS, measure(120, 60), act(60, ProtocolRun::killFollower)),
            define("failures", "leader-killed", SIX_SETTLED, failOver(run -> run.killLeader(false))),
            define("failures", "leader-paused", SIX_SETTLED, failOver(ProtocolRun::pauseLeader)),
            define("failures", "leader-power-loss", SIX_SETTLED, failOver(run -> run.killLeader(true))),
            define("failures", "leader-killed-often", SIX_SETTLED, failOverOften(run -> run.killLeader(false))),
            define("failures", "leader-paused-often", SIX_SETTLED, failOverOften(ProtocolRun::pauseLeader)),
            define("failures", "sites-power-loss", SIX_SETTLED, measure(40, 60), act(45, ProtocolRun::restartSites)),
            define("isolation", "flood-4", flood(4)),
            define("isolation", "flood-8", flood(8)),
            define("isolation", "create-delete-50", CDN, scale(20, 60_000), measure(30, 60), createAndDelete(50)),
            define("isolation", "flat-clients", CDN, scale(2, 60_000), measure(40, 20), s -> {
                s.rankings.add(SIX_RANKINGS.get(4));
                s.traffic.flatClientCount = 250_000;
                s.linkBytesPerSecond = 1_000_000;
            }),
            define("isolation", "old-segments", OLD_SEGMENTS, scale(18, 60_000), measure(2_100, 300)),
            define("sharing", "one-window", CDN, age(3_600), measure(60, 180), rankWindows("1m")),
            define("sharing", "four-windows", CDN, age(3_600), measure(60, 180), rankWindows("1m", "2m", "10m", "1h")),
            define("sharing", "regions-1", CDN, SETTLED, rankWindows("5m")),
            define("sharing", "regions-12", CDN, SETTLED, rank(createRegionalRankings())),
            define("sharing", "rankings-32", CDN, age(3_600), measure(60, 120), rank(create32Rankings())),
            define("sharing", "rankings-100", CDN, age(300), measure(30, 30), rank(create100Rankings())),
            define("content", "live-channels", send(WorkloadKind.CHANNELS, 0), scale(50, 20_000), measure(0, 60), s -> {
                s.traffic.segmentsPerSecond = 30;
            }),
            define("content", "failing-paths", FAILING_PATHS, measure(120, 300)),
            define("content", "failing-paths-full", FAILING_PATHS, age(300), measure(120, 300)),
            define("content", "video", VIDEO, measure(120, 1_800)),
            define("core", "zipf", send(WorkloadKind.ZIPF, 3_600)),
            define("core", "regional", REGIONAL),
            define("core", "regional-young", REGIONAL, age(0)),
            define("core", "drifting", DRIFTING),
            define("core", "flash-crowd", FLASH_CROWD),
            define("windows", "window-1m-drifting", DRIFTING, rankWindows("1m")),
            define("windows", "window-5m-drifting", DRIFTING, rankWindows("5m")),
            define("windows", "window-1h-drifting", DRIFTING, rankWindows("1h")),
            define("windows", "bytes-1h-drifting", DRIFTING, RECORDS, rank(SIX_RANKINGS.subList(3, 4))),
            define("windows", "window-1m", REGIONAL, rankWindows("1m")),
            define("windows", "window-5m", REGIONAL, rankWindows("5m")),
            define("windows", "window-1h", REGIONAL, rankWindows("1h")),
            define("windows", "bytes-1h", REGIONAL, RECORDS, rank(SIX_RANKINGS.subList(3, 4))),
            define("lost", "flash-crowd-lost-0", FLASH_CROWD, loseSites(0, 100)),
            define("lost", "flash-crowd-lost-1", FLASH_CROWD, loseSites(1, 100)),
            define("lost", "flash-crowd-lost-8", FLASH_CROWD, loseSites(8, 100)),
            define("lost", "flash-crowd-lost-40", FLASH_CROWD, loseSites(40, 100)),
            define("lost", "video-lost-0", MANY_CHANNELS, loseSites(0, 420)),
            define("lost", "video-lost-1", MANY_CHANNELS, loseSites(1, 420)),
            define("lost", "video-lost-8", MANY_CHANNELS, loseSites(8, 420)),
            define("lost", "video-lost-40", MANY_CHANNELS, loseSites(40, 420)),
            define("lost", "drifting-lost-8", DRIFTING, loseSites(8, 100)),
            define("lost", "drifting-lost-40", DRIFTING, loseSites(40, 100)),
            define("lost", "young-lost-1", DRIFTING, age(0), loseSites(1, 20)),
            define("lost", "young-lost-8", DRIFTING, age(0), loseSites(8, 20)),
            define(
                    "lost",
                    "channels-lost-1",
                    send(WorkloadKind.CHANNELS, 0),
                    loseSites(1, 40),
                    rankWindows("5m"),
                    s -> {
                        s.traffic.segmentsPerSecond = 30;
                    }),
            define("lost", "six-lost-1", SIX_SETTLED, loseSites(1, 40)),
            define("links", "regional-300ms", REGIONAL, SLOW_LINKS),
            define("links", "drifting-300ms", DRIFTING, SLOW_LINKS),
            define(
                    "links",
                    "drifting-few-600ms",
                    DRIFTING,
                    s -> s.roundTripsMs = Stream.concat(Stream.of(600), Collections.nCopies(99, 80).stream())
                            .toList()),
            define("loss", "drifting-loss", DRIFTING, lose(0.01, 0)),
            define("loss", "drifting-300ms-loss", DRIFTING, SLOW_LINKS, lose(0.01, 0)),
            define("loss", "flash-crowd-300ms-loss", FLASH_CROWD, SLOW_LINKS, lose(0.01, 0)),
            define("loss", "drifting-300ms-loss-5", DRIFTING, SLOW_LINKS, lose(0.05, 0)),
            define("loss", "flash-crowd-300ms-loss-5", FLASH_CROWD, SLOW_LINKS, lose(0.05, 0)),
            define("loss", "six-300ms-loss-5", SIX_SETTLED, scale(40, 60_000), SLOW_LINKS, lose(0.05, 0)),
            define(
                    "loss",
                    "six-loss-10",
                    SIX_SETTLED,
                    scale(40, 60_000),
                    lose(0.1, 0),
                    s -> s.roundTripsMs = List.of(80)),
            define("paths", "drifting-bursts-100ms", DRIFTING, lose(0.01, 100)),
            define("paths", "drifting-bursts-500ms", DRIFTING, lose(0.01, 500)),
            define("paths", "drifting-600ms-loss", DRIFTING, lose(0.01, 0), s -> s.roundTripsMs = List.of(600)),
            define("paths", "drifting-reordered", DRIFTING, s -> {
                s.datagramFaults = new DatagramFaults(false, false, 0.05, 0.05, 100_000);
                s.addressChangeSeconds = 120;
            }),
            define("paths", "regional-udp-blocked", REGIONAL, s -> s.datagramFaults = DatagramFaults.BLOCKED),
            define("shapes", "zipf-0.6", REGIONAL, s -> {
                s.traffic.zipfExponent = 0.6;
                s.traffic.modelledObjectCount = 12_000;
            }),
            define("shapes", "zipf-1.2", REGIONAL, s -> s.traffic.zipfExponent = 1.2),
            define("shapes", "k-10", REGIONAL, s -> s.traffic.k = 10),
            define("shapes", "k-1000", REGIONAL, s -> {
                s.traffic.k = 1_000;
                s.traffic.modelledObjectCount = 15_360;
            }),
            define("shapes", "long-keys", DRIFTING, s -> s.traffic.keyBytes = 200),
            define("shapes", "exact-counts", REGIONAL, s -> s.exactCounts = true),
            define("shapes", "flat-2000", flatten(2_000)),
            define("shapes", "flat-16000", flatten(16_000), s -> s.traffic.siteCount = 40),
            define("shapes", "single-use-keys", send(WorkloadKind.ZIPF, 0), scale(3, 20_000), measure(0, 60), s -> {
                s.traffic.keyCount = 50;
                s.traffic.singleUseShare = 0.9;
            }),
            define("large", "six-4000", SIX_SETTLED, scale(4_000, 60_000), measure(40, 40), s -> {
                s.traffic.modelledObjectCount = 3_000;
                s.maxTrackedEntries = 16_000_000;
            }),
            define("large", "old-segments-400", OLD_SEGMENTS, scale(400, 60_000), measure(300, 300)),
            define("large", "video-24h", VIDEO, scale(3, 200_000), measure(120, 86_400)),
            define("large", "drifting-24h", DRIFTING, scale(40, 200_000), measure(120, 86_400)));

    private Scenarios() {}

    /**
     * Returns new instances of the scenarios that {@code selector} names: one scenario, a group, or {@code all}.
     *
     * @throws IllegalArgumentException if it names none
     */
    static List<Scenario> select(String selector) {
        var scenarios = new ArrayList<Scenario>();
        for (Definition definition : DEFINITIONS) {
            if (List.of("all", definition.group(), definition.name()).contains(selector)) {
                var scenario = new Scenario(definition.name());
                definition.changes().forEach(change -> change.accept(scenario));
                scenarios.add(scenario);
            }
        }
        if (scenarios.isEmpty()) {
            throw new IllegalArgumentException("unknown scenario=" + selector + "; use one of "
                    + DEFINITIONS.stream().map(Definition::group).distinct().toList() + ", all, or "
                    + DEFINITIONS.stream().map(Definition::name).toList());
        }
        return scenarios;
    }

    @SafeVarargs
    private static Definition define(String group, String name, Consumer<Scenario>... changes) {
        return new Definition(group, name, List.of(changes));
    }

    private static Consumer<Scenario> send(WorkloadKind kind, int ageSeconds) {
        return age(ageSeconds).andThen(s -> s.traffic.kind = kind);
    }

    private static Consumer<Scenario> age(int seconds) {
        return s -> s.traffic.ageSeconds = seconds;
    }

    private static Consumer<Scenario> scale(int siteCount, int eventsPerSecond) {
        return s -> {
            s.traffic.siteCount = siteCount;
            s.traffic.eventsPerSecond = eventsPerSecond;
        };
    }

    private static Consumer<Scenario> measure(int warmUpSeconds, int durationSeconds) {
        return s -> {
            s.warmUpSeconds = warmUpSeconds;
            s.durationSeconds = durationSeconds;
        };
    }

    private static Consumer<Scenario> rankHourly(String grace) {
        return CDN_KEYS.andThen(s -> s.rankings.add(new Ranking("hourly", "window=hour grace=" + grace, 0)));
    }

    private static Consumer<Scenario> startHour(int seconds) {
        return s -> s.hourStartSeconds = seconds;
    }

    private static Consumer<Scenario> lose(double lossRate, int burstMs) {
        return s -> {
            s.lossRate = lossRate;
            s.lossBurstMs = burstMs;
        };
    }

    /** The measurement starts 20 s after the loss, and lasts 3 minutes. */
    private static Consumer<Scenario> loseSites(int siteCount, int seconds) {
        return measure(seconds + 20, 180).andThen(s -> {
            s.lostSiteCount = siteCount;
            s.siteLossSeconds = seconds;
        });
    }

    private static Consumer<Scenario> act(double seconds, Consumer<ProtocolRun> effect) {
        return s -> s.actions.add(new Action(seconds, effect));
    }

    private static Consumer<Scenario> failOver(Consumer<ProtocolRun> fault) {
        return measure(40, 30).andThen(act(45, fault)).andThen(s -> s.hasActiveFollowers = true);
    }

    /**
     * A fault in every 20 s, each 0.1 s later in the tick of its leader than the last. The replica returns after 10 s, so
     * {@code --interval 10} separates the two.
     */
    private static Consumer<Scenario> failOverOften(Consumer<ProtocolRun> fault) {
        return measure(40, 200)
                .andThen(act(0, ProtocolRun::useMeasuredElections))
                .andThen(s -> {
                    s.hasActiveFollowers = true;
                    for (int index = 0; index < 10; index++) {
                        double seconds = 43 + 20 * index + 0.05 * index * (index + 1) % 1;
                        s.actions.add(new Action(seconds, fault));
                        s.actions.add(new Action(seconds + 10, ProtocolRun::recoverReplicas));
                    }
                });
    }

    private static Consumer<Scenario> rank(List<Ranking> rankings) {
        return s -> {
            s.rankings.clear();
            s.rankings.addAll(rankings);
        };
    }

    private static Consumer<Scenario> rankWindows(String... windows) {
        return rank(Stream.of(windows)
                .map(window -> new Ranking(window, "window=" + window, 0))
                .toList());
    }

    private static Consumer<Scenario> createFive(int seconds) {
        return s -> SIX_RANKINGS.stream()
                .skip(1)
                .forEach(ranking -> s.rankings.add(new Ranking(ranking.name(), ranking.fields(), seconds)));
    }

    private static List<Ranking> createRegionalRankings() {
        return IntStream.range(0, Workload.REGION_COUNT)
                .mapToObj(region -> new Ranking("region" + region, "window=5m sites=" + region, 0))
                .toList();
    }

    /** Eight windows over each of four projections. */
    private static List<Ranking> create32Rankings() {
        return Stream.of(
                        Map.entry("paths", ""),
                        Map.entry("bytes", "weight=bytes"),
                        Map.entry("clients", "key=client"),
                        Map.entry("missing", "key=path where=status=404"))
                .flatMap(projection -> Stream.of("1m", "2m", "5m", "10m", "15m", "30m", "1h", "all")
                        .map(window -> new Ranking(
                                projection.getKey() + "-" + window, projection.getValue() + " window=" + window, 0)))
                .toList();
    }

    /** Five windows over each of 20 projections. The last is created in the measurement. */
    private static List<Ranking> create100Rankings() {
        List<Ranking> rankings = new ArrayList<>();
        for (String key : List.of("key=key", "key=path", "key=client", "key=key weight=bytes")) {
            for (String condition : List.of("status>=200", "status=200", "status=206", "status<400", "status>=300")) {
                for (String window : List.of("2m", "5m", "15m", "1h", "all")) {
                    String fields = key + " where=" + condition + " window=" + window;
                    rankings.add(new Ranking("r" + rankings.size(), fields, rankings.size() == 99 ? 45 : 0));
                }
            }
        }
        return rankings;
    }

    /** Beside {@code default}, rankings in which every event has a new key. */
    private static Consumer<Scenario> flood(int rankingCount) {
        return CDN.andThen(scale(2, 5_000))
                .andThen(measure(30, 60))
                .andThen(s -> IntStream.rangeClosed(1, rankingCount)
                        .forEach(index ->
                                s.rankings.add(new Ranking("flood" + index, "key=request_id,field" + index, 30))));
    }

    /** Each ranking exists for as long as a command takes to start, and the next follows as quickly. */
    private static Consumer<Scenario> createAndDelete(int rankingCount) {
        return s -> IntStream.range(0, rankingCount).forEach(index -> {
            double seconds = s.warmUpSeconds + 0.6 * index;
            s.actions.add(new Action(seconds, run -> run.createRanking("trial" + index, "window=5m")));
            s.actions.add(new Action(seconds + 0.3, run -> run.deleteRanking("trial" + index)));
        });
    }

    /** Every key is equally popular everywhere, and there is no tail. */
    private static Consumer<Scenario> flatten(int keyCount) {
        return send(WorkloadKind.FLAT, 0).andThen(measure(60, 120)).andThen(s -> {
            s.traffic.keyCount = keyCount;
            s.traffic.modelledObjectCount = keyCount;
        });
    }
}
