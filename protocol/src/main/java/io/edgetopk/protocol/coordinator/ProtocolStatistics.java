package io.edgetopk.protocol.coordinator;

/**
 * Figures for monitoring. {@code tickMs}, {@code rounds} and {@code plans} describe the current leadership, and are 0
 * on a follower.
 *
 * @param trackedEntries the (site, key) entries in all certificates
 * @param watchedKeys the length of the watch list
 * @param rounds resolution rounds
 * @param plans redistributions of slack that needed no reply
 */
public record ProtocolStatistics(int tickMs, long trackedEntries, int watchedKeys, long rounds, long plans) {}
