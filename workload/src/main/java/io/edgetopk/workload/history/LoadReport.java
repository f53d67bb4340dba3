package io.edgetopk.workload.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.edgetopk.workload.check.RankingStatistics;
import io.edgetopk.workload.check.Violation;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.List;

/**
 * The result of a run, and its measurements.
 *
 * @param checkedVersionCount the versions that were compared with the oracle, those of the warm-up included
 * @param uncheckedRankings the rankings whose definitions the oracle cannot evaluate
 * @param errors what kept the run from being completed or measured
 * @param summary the whole run after the warm-up
 * @param intervals consecutive intervals from the start of the run
 */
public record LoadReport(
        WorkloadSettings workload,
        int siteCount,
        int k,
        long checkedVersionCount,
        List<RankingStatistics> rankings,
        List<String> uncheckedRankings,
        List<Violation> violations,
        List<String> errors,
        IntervalStatistics summary,
        List<IntervalStatistics> intervals) {

    @JsonProperty("passed")
    public boolean isPassed() {
        return violations.isEmpty() && errors.isEmpty();
    }
}
