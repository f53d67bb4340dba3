package io.edgetopk.coordinator.replication;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells a peer that probes it.
 *
 * @param originEpochMs the stamp of the first command of its log, which identifies the group, or 0 if it has none
 * @param isLeader whether the replica believes that it leads {@code term}
 * @param isRecovered whether it has applied an entry that was committed after its process started
 * @param fence null until it has heard from enough peers
 * @param memberships Raft addresses by id: the current membership, then the previous one during a change
 * @param details what the application adds for its peers
 */
public record ReplicaReport(
        String id,
        long originEpochMs,
        long term,
        LogPosition lastEntry,
        boolean isLeader,
        boolean isRecovered,
        @Nullable Fence fence,
        List<Map<String, String>> memberships,
        FeatureLevels featureLevels,
        JsonNode details) {

    public ReplicaReport {
        featureLevels = Objects.requireNonNullElse(featureLevels, FeatureLevels.INITIAL);
    }

    /** Returns the Raft address of each replica that is in any of {@link #memberships}. */
    public Map<String, String> collectMembers() {
        var members = new TreeMap<String, String>();
        memberships.forEach(members::putAll);
        return members;
    }
}
