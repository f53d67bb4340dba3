package io.edgetopk.workload.history;

import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.List;

/**
 * What determines the events of a run. All processes that feed one cluster must agree on it.
 *
 * @param logs the log of every registered site, by the index of the site's stream
 */
public record RunDescription(WorkloadSettings workload, int k, List<LogId> logs) {
    public RunDescription {
        logs = List.copyOf(logs);
    }

    public Workload createWorkload() {
        return new Workload(workload, logs.size(), k);
    }
}
