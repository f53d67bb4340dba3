package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.simulator.network.DatagramFaults;

/** The traffic, links and faults of one benchmark run. The defaults describe the scenario {@code regional}. */
final class Scenario {
    final String name;
    final TrafficSpec traffic = new TrafficSpec();

    /** The time before the measurement starts. Answers are checked in it too. */
    int warmUpSeconds = 120;

    int durationSeconds = 600;

    /** The sites' round trips are spread evenly from this value to {@link #maxRoundTripMs}. */
    int minRoundTripMs = 80;

    int maxRoundTripMs = 80;

    /** How many sites have a round trip of 600 ms instead. */
    int distantSiteCount;

    int linkBytesPerSecond = 256_000 / 8;
    double lossRate;

    /** If positive, a link loses all packets of intervals of this length, which add up to {@link #lossRate}. */
    int lossBurstMs;

    DatagramFaults datagramFaults = DatagramFaults.NONE;

    /** If positive, each site's datagrams get a new source address at this interval. */
    int addressChangeSeconds;

    /** How many sites are cut off from 20 s before the measurement to its end. */
    int lostSiteCount;

    boolean exactCounts;
    int maxTrackedEntries = CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES;

    Scenario(String name) {
        this.name = name;
    }
}
