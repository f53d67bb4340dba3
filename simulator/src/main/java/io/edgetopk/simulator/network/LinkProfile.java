package io.edgetopk.simulator.network;

/**
 * The access link of a host, the same in both directions.
 *
 * @param latencyUs one-way delay between the host and the core of the network
 * @param jitterUs upper bound of a uniform extra delay for each frame
 * @param lossRate probability that a packet is lost
 */
public record LinkProfile(long latencyUs, long jitterUs, long bytesPerSecond, double lossRate) {
    /** A link inside a data centre. */
    public static final LinkProfile LOCAL = new LinkProfile(100, 0, 1_250_000_000L, 0);

    public LinkProfile {
        if (latencyUs < 0 || jitterUs < 0 || bytesPerSecond <= 0 || lossRate < 0 || lossRate >= 1) {
            throw new IllegalArgumentException("invalid link: latencyUs=" + latencyUs + ", jitterUs=" + jitterUs
                    + ", bytesPerSecond=" + bytesPerSecond + ", lossRate=" + lossRate);
        }
    }
}
