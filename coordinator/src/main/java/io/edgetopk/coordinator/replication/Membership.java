package io.edgetopk.coordinator.replication;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Raft address of each member, by id.
 *
 * @param previous the members before a change that is not committed yet, and otherwise equal to {@code current}
 */
public record Membership(Map<String, String> current, Map<String, String> previous) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Membership fromConfigurations(List<Map<String, String>> configurations) {
        return new Membership(configurations.get(0), configurations.get(configurations.size() - 1));
    }

    /** Returns each set of members of which a majority can elect and commit. */
    @JsonValue
    List<Map<String, String>> getConfigurations() {
        return isChanging() ? List.of(current, previous) : List.of(current);
    }

    boolean isChanging() {
        return !current.equals(previous);
    }

    /** Returns the members of both configurations. */
    public Map<String, String> collectMembers() {
        var members = new TreeMap<>(current);
        members.putAll(previous);
        return members;
    }
}
