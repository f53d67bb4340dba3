package io.edgetopk.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of a coordinator's {@code GET /v1/status}: its own view, which no barrier confirms.
 *
 * @param leader null while no leader is known
 * @param clusterId 16 hexadecimal digits, or null before initialization
 * @param version the latest answer that this replica has applied, or null
 * @param notReadyReason why {@code /readyz} gives 503, or null
 * @param wan the traffic on this replica's site links
 * @param statistics the leader's, if it is reachable
 * @param replicas every member, this one included. The figures of the others are about a second old.
 */
public record CoordinatorStatus(
        String id,
        Role role,
        long term,
        @Nullable String leader,
        @Nullable String clusterId,
        @Nullable Long version,
        long appliedIndex,
        @Nullable String notReadyReason,
        WanCounters wan,
        Statistics statistics,
        List<Member> replicas) {

    public enum Role {
        LEADER,
        FOLLOWER,
        /** The replica has not caught up since it started. */
        RECOVERING,
        UNREACHABLE
    }

    /**
     * The protocol's figures. {@code tickMs}, {@code rounds} and {@code plans} describe the current leadership.
     *
     * @param trackedEntries the (site, key) entries that the coordinator holds
     * @param rounds resolution rounds
     * @param plans redistributions of slack that needed no reply
     */
    public record Statistics(int tickMs, long trackedEntries, int watchedKeys, long rounds, long plans) {}

    /** One replica. The nullable fields are absent if it is unreachable. */
    public record Member(
            String id,
            String address,
            Role role,
            @Nullable Long term,
            @Nullable Long lastLogIndex,
            @Nullable Integer httpPort,
            @Nullable Integer siteLinks,
            @Nullable WanCounters wan) {}
}
