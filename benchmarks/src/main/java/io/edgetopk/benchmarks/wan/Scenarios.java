package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.TrafficSpec.ExtraKeys;
import io.edgetopk.simulator.network.DatagramFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The named scenarios. Each is a list of changes to the defaults of {@link Scenario}, and belongs to one group. */
@SuppressWarnings("UnnecessaryLambda") // The constants are data, which the table below combines.
final class Scenarios {
    private record Definition(String group, String name, List<Consumer<Scenario>> changes) {}

    private static final Consumer<Scenario> IDENTICAL = s -> {
        s.traffic.regionSigma = 0;
        s.traffic.siteSigma = 0;
        s.traffic.siteSizeSigma = 0;
        s.traffic.loadSigma = 0;
    };
    private static final Consumer<Scenario> YOUNG = s -> s.traffic.initialAgeSeconds = 0;

    /** While counts are small, sites search far below their eventual borders, so more keys are modelled. */
    private static final Consumer<Scenario> FROM_EMPTY =
            YOUNG.andThen(measure(0, 120)).andThen(s -> s.traffic.modelledKeyCount = 20_000);

    private static final Consumer<Scenario> DRIFTING = s -> s.traffic.driftSigma = 0.5;
    private static final Consumer<Scenario> FLASH_CROWD = addKeys(ExtraKeys.FLASH_CROWD);
    private static final Consumer<Scenario> SLOW_LINKS = s -> s.minRoundTripMs = s.maxRoundTripMs = 300;
    private static final Consumer<Scenario> MIXED_LINKS = s -> s.maxRoundTripMs = 300;

    private static final Consumer<Scenario> BY_BYTES = s -> s.traffic.objectSizeSigma = 1;
    private static final Consumer<Scenario> VIDEO_ONLY = YOUNG.andThen(s -> {
        s.traffic.catalogueSize = s.traffic.modelledKeyCount = 1;
        s.traffic.videoShare = 1;
        s.traffic.segmentsPerSecond = 5;
    });

    private static final List<Definition> DEFINITIONS = List.of(
            define("core", "identical", IDENTICAL),
            define("core", "regional"),
            define("core", "regional-young", YOUNG),
            define("core", "drifting", DRIFTING),
            define("core", "flash-crowd", FLASH_CROWD),
            define("links", "regional-300ms", SLOW_LINKS),
            define("links", "drifting-300ms", DRIFTING, SLOW_LINKS),
            define("links", "flash-crowd-300ms", FLASH_CROWD, SLOW_LINKS),
            define("links", "drifting-80-300ms", DRIFTING, MIXED_LINKS),
            define("links", "drifting-few-600ms", DRIFTING, s -> s.distantSiteCount = 4),
            define("loss", "drifting-loss", DRIFTING, lose(0.01, 0)),
            define("loss", "drifting-300ms-loss", DRIFTING, SLOW_LINKS, lose(0.01, 0)),
            define("loss", "flash-crowd-loss", FLASH_CROWD, lose(0.01, 0)),
            define("loss", "flash-crowd-300ms-loss", FLASH_CROWD, SLOW_LINKS, lose(0.01, 0)),
            define("loss", "drifting-loss-5", DRIFTING, lose(0.05, 0)),
            define("loss", "drifting-300ms-loss-5", DRIFTING, SLOW_LINKS, lose(0.05, 0)),
            define("loss", "flash-crowd-loss-5", FLASH_CROWD, lose(0.05, 0)),
            define("loss", "flash-crowd-300ms-loss-5", FLASH_CROWD, SLOW_LINKS, lose(0.05, 0)),
            define("paths", "drifting-bursts-100ms", DRIFTING, lose(0.01, 100)),
            define("paths", "drifting-bursts-500ms", DRIFTING, lose(0.01, 500)),
            define(
                    "paths",
                    "drifting-600ms-loss",
                    DRIFTING,
                    lose(0.01, 0),
                    s -> s.minRoundTripMs = s.maxRoundTripMs = 600),
            define("paths", "drifting-reordered", DRIFTING, s -> {
                s.datagramFaults = new DatagramFaults(false, false, 0.05, 0.05, 100_000);
                s.addressChangeSeconds = 120;
            }),
            define("paths", "regional-udp-blocked", s -> s.datagramFaults = DatagramFaults.BLOCKED),
            define("full-scale", "minutes-1-5", YOUNG, MIXED_LINKS, measure(60, 240)),
            define("full-scale", "minutes-5-10", YOUNG, DRIFTING, MIXED_LINKS, measure(300, 300)),
            define("full-scale", "minutes-12-15", DRIFTING, FLASH_CROWD, MIXED_LINKS, measure(240, 180), s -> {
                s.traffic.meanEventsPerSecond = 320_000;
            }),
            define("lost", "lost-8", DRIFTING, s -> s.lostSiteCount = 8),
            define("lost", "lost-40", DRIFTING, s -> s.lostSiteCount = 40),
            define("lost", "lost-8-young", DRIFTING, YOUNG, s -> s.lostSiteCount = 8),
            define("lost", "lost-1-flash-crowd", FLASH_CROWD, s -> s.lostSiteCount = 1),
            define("shapes", "from-empty", FROM_EMPTY),
            define("shapes", "from-empty-80-300ms", FROM_EMPTY, MIXED_LINKS),
            define("shapes", "from-empty-staggered", FROM_EMPTY, s -> s.traffic.startSpreadSeconds = 5),
            define("shapes", "zipf-0.6", s -> s.traffic.zipfExponent = 0.6, s -> s.traffic.modelledKeyCount = 12_000),
            define("shapes", "zipf-1.2", s -> s.traffic.zipfExponent = 1.2),
            define("shapes", "k-10", s -> s.traffic.k = 10),
            define("shapes", "k-1000", s -> s.traffic.k = 1_000, s -> s.traffic.modelledKeyCount = 25_000),
            define("shapes", "long-keys", DRIFTING, s -> s.traffic.keyLength = 200),
            define("shapes", "long-keys-flash-crowd", FLASH_CROWD, s -> s.traffic.keyLength = 200),
            define("shapes", "single-site-keys", s -> s.traffic.extraKeys = ExtraKeys.SINGLE_SITE),
            define("shapes", "evenly-spread-keys", s -> {
                s.traffic.extraKeys = ExtraKeys.EVENLY_SPREAD;
                s.traffic.regionSigma = 2;
            }),
            define("shapes", "live-segments", addKeys(ExtraKeys.LIVE_SEGMENTS)),
            define("shapes", "flash-crowd-ends", FLASH_CROWD, measure(120, 1_500), s -> {
                s.traffic.extraKeysDurationSeconds = 60;
            }),
            define("shapes", "exact-counts", s -> s.exactCounts = true),
            define("flat", "flat-2000", flatten(2_000)),
            define("flat", "flat-20000", flatten(20_000), s -> s.traffic.siteCount = 40),
            define("flat", "flat-state-limit", flatten(20_000), s -> {
                s.traffic.siteCount = 40;
                s.maxTrackedEntries = 400_000;
            }),
            define("content", "video-equal", VIDEO_ONLY, measure(120, 1_800)),
            define("content", "video-spread", VIDEO_ONLY, measure(120, 1_800), s -> s.traffic.audienceSpread = 3),
            define("content", "video-lost-1", VIDEO_ONLY, measure(1_500, 300), s -> {
                s.traffic.siteCount = 20;
                s.lostSiteCount = 1;
            }),
            define("content", "live-channels", YOUNG, DRIFTING, measure(30, 180), scale(50, 20_000), s -> {
                s.traffic.videoShare = 0.5;
                s.traffic.segmentsPerSecond = 30;
                s.traffic.audienceSpread = 100;
                s.traffic.regionalChannelShare = 0.8;
            }),
            define("content", "one-site-keys", IDENTICAL, FROM_EMPTY, measure(0, 30), scale(20, 20_000), s -> {
                s.traffic.extraKeys = ExtraKeys.JUST_BELOW_RANK_K;
            }),
            define("content", "ties-60000", addSingleUseKeys(1, 60_000, 1), measure(0, 30)),
            define("content", "ties-600000", addSingleUseKeys(1, 600_000, 1), measure(0, 30)),
            define("content", "ties-3-sites", addSingleUseKeys(3, 60_000, 1), measure(0, 60)),
            define("content", "flood", addSingleUseKeys(3, 18_000, 60), measure(0, 60)),
            define("windows", "window-1m", slide(60, 2)),
            define("windows", "window-5m", slide(300, 10)),
            define("windows", "window-1h", slide(3_600, 120)),
            define("windows", "window-1m-drifting", DRIFTING, slide(60, 2)),
            define("windows", "window-5m-drifting", DRIFTING, slide(300, 10)),
            define("windows", "window-1h-drifting", DRIFTING, slide(3_600, 120)),
            define("windows", "bytes-1h", BY_BYTES, slide(3_600, 120)),
            define("windows", "bytes-1h-drifting", BY_BYTES, DRIFTING, slide(3_600, 120)),
            define("large", "video-24h", VIDEO_ONLY, s -> s.traffic.siteCount = 3, measure(120, 86_400)),
            define("large", "sites-4000", s -> s.traffic.siteCount = 4_000, measure(120, 180)),
            define("large", "sites-4000-young", YOUNG, MIXED_LINKS, measure(30, 60), s -> {
                s.traffic.siteCount = 4_000;
                s.traffic.meanEventsPerSecond = 2_000;
            }),
            define("large", "drifting-24h", DRIFTING, s -> s.traffic.siteCount = 40, measure(120, 86_400)));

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

    private static Consumer<Scenario> lose(double lossRate, int burstMs) {
        return s -> {
            s.lossRate = lossRate;
            s.lossBurstMs = burstMs;
        };
    }

    private static Consumer<Scenario> measure(int warmUpSeconds, int durationSeconds) {
        return s -> {
            s.warmUpSeconds = warmUpSeconds;
            s.durationSeconds = durationSeconds;
        };
    }

    /** The keys appear when the measurement starts and the counts are 10 minutes old. */
    private static Consumer<Scenario> addKeys(ExtraKeys keys) {
        return s -> {
            s.traffic.extraKeys = keys;
            s.traffic.initialAgeSeconds = 480;
        };
    }

    private static Consumer<Scenario> scale(int siteCount, int eventsPerSecond) {
        return s -> {
            s.traffic.siteCount = siteCount;
            s.traffic.meanEventsPerSecond = eventsPerSecond;
        };
    }

    /** The window is full from the start. */
    private static Consumer<Scenario> slide(int windowSeconds, int stepSeconds) {
        return s -> {
            s.traffic.initialAgeSeconds = s.traffic.windowSeconds = windowSeconds;
            s.traffic.stepSeconds = stepSeconds;
        };
    }

    /** Only 50 other keys exist, so the single-use keys tie at rank k. */
    private static Consumer<Scenario> addSingleUseKeys(int siteCount, int keysPerSecond, int seconds) {
        return YOUNG.andThen(scale(siteCount, 2_000)).andThen(s -> {
            s.traffic.catalogueSize = s.traffic.modelledKeyCount = 50;
            s.traffic.singleUseKeysPerSecond = keysPerSecond;
            s.traffic.singleUseSeconds = seconds;
        });
    }

    /** Every key is equally popular everywhere, and there is no tail. */
    private static Consumer<Scenario> flatten(int keyCount) {
        return IDENTICAL.andThen(YOUNG).andThen(measure(60, 120)).andThen(s -> {
            s.traffic.zipfExponent = 0;
            s.traffic.catalogueSize = keyCount;
            s.traffic.modelledKeyCount = keyCount;
        });
    }
}
