package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.Baseline;
import io.edgetopk.benchmarks.wan.traffic.GroundTruth;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs every baseline on the traffic of one scenario, and checks the ranking of each in every tick. */
final class BaselineRun {
    private BaselineRun() {}

    /**
     * Returns the costs by the name of the baseline.
     *
     * @throws IllegalStateException on a wrong ranking
     */
    static Map<String, Cost> run(Scenario scenario, long seed, double tickSeconds) {
        var traffic = new Traffic(scenario.traffic, seed);
        var truth = new GroundTruth(traffic);
        int siteCount = scenario.traffic.siteCount;
        List<Baseline> baselines = Baseline.createAll(traffic);
        Map<String, CostRecorder> recorders = new LinkedHashMap<>();
        for (int tick = 1; tick * tickSeconds <= scenario.warmUpSeconds + scenario.durationSeconds; tick++) {
            double seconds = tick * tickSeconds;
            for (int site = 0; site < siteCount; site++) {
                traffic.advance(site, seconds);
                truth.setCounts(site, traffic.getCounts(site));
            }
            for (Baseline baseline : baselines) {
                try {
                    truth.checkRanking(baseline.runTick());
                } catch (IllegalStateException e) {
                    throw new IllegalStateException(
                            baseline.getName() + " at second=" + seconds + ": " + e.getMessage(), e);
                }
                baseline.addUpkeep(tickSeconds);
                if (seconds + tickSeconds > scenario.warmUpSeconds) {
                    recorders
                            .computeIfAbsent(baseline.getName(), name -> new CostRecorder(siteCount))
                            .addSample(seconds, baseline.getCostTotals());
                }
            }
        }
        Map<String, Cost> costs = new LinkedHashMap<>();
        recorders.forEach((name, recorder) -> costs.put(name, recorder.getCost()));
        return costs;
    }
}
