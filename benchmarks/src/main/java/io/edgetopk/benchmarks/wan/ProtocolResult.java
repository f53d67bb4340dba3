package io.edgetopk.benchmarks.wan;

/**
 * What the production protocol did in the measured part of one scenario. Lost sites are left out of costs and delays.
 *
 * @param delay from acknowledgement to the main answer
 * @param reachableDelay from acknowledgement to the ranking over reachable sites; zero if no site is lost
 * @param prefixDelay from acknowledgement to the proved prefix, whose length is sampled once a second
 * @param provedShare the share of ticks whose cuts appeared in the main answer
 * @param leaderCores the real time spent in the leader's protocol class, over the simulated time
 * @param truncatedSearchShare the share of searches that the traffic model could not answer in full
 */
public record ProtocolResult(
        double tickSeconds,
        Cost cost,
        Packets packets,
        long roundCount,
        long planCount,
        long maxTrackedEntries,
        long finalTrackedEntries,
        long finalWatchedKeys,
        Delay delay,
        Delay reachableDelay,
        Delay prefixDelay,
        double meanPrefixLength,
        double provedShare,
        double longestBlockSeconds,
        double leaderCores,
        long checkedAnswerCount,
        double truncatedSearchShare) {

    /** The longest delay of any event, the 99th percentile at the site where it is highest, and the 99.9th of all. */
    public record Delay(double maxSeconds, double p99Seconds, double p999Seconds) {}

    /** IP packets in both directions, and those of them that are UDP, per site and second. */
    public record Packets(double count, double datagramCount, double datagramBytes) {
        Packets subtract(Packets other) {
            return new Packets(
                    count - other.count, datagramCount - other.datagramCount, datagramBytes - other.datagramBytes);
        }
    }
}
