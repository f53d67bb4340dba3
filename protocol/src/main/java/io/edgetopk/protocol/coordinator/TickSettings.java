package io.edgetopk.protocol.coordinator;

/**
 * What a leader chooses the length of its tick from, apart from the sites' round trips.
 *
 * @param electionTimeoutMs the tick leaves time for an election after this silence
 * @param usesLongTick true for a tick of 1.25 s at any round trip. It is off by default, because a failover then delays answers
 *     beyond 2 s several times as often. Turn it on where 6 to 18% of the WAN bytes matter more (journal/long-tick.md)
 */
public record TickSettings(int electionTimeoutMs, boolean usesLongTick) {
    public static final TickSettings DEFAULT = new TickSettings(CoordinatorProtocol.DEFAULT_ELECTION_TIMEOUT_MS, false);
}
