package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.traffic.GroundTruth;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.simulator.check.AnswerSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks one series of answers against the ground truth, and measures how long events take to appear in it. */
public final class AnswerMonitor {
    private static final double MAX_FRESH_AGE_SECONDS = 2;

    private final List<ModelledLog> logs;
    private final Map<String, Integer> siteIndexes;
    private final GroundTruth truth;
    private final AnswerSeries series;
    private final long[] emptyCounts;
    private final long[] watermarks;
    private final double[] sealedAtSeconds;
    private final DelayHistogram[] delays;
    private long advanceCount;
    private double measurementStartSeconds = Double.POSITIVE_INFINITY;

    public AnswerMonitor(Traffic traffic, List<ModelledLog> logs, Map<String, Integer> siteIndexes) {
        this.logs = logs;
        this.siteIndexes = siteIndexes;
        truth = new GroundTruth(traffic);
        series = new AnswerSeries(answer -> truth.computeRanking());
        emptyCounts = new long[traffic.getCatalogue().getKeyCount()];
        watermarks = new long[logs.size()];
        sealedAtSeconds = new double[logs.size()];
        delays = new DelayHistogram[logs.size()];
        Arrays.setAll(delays, site -> new DelayHistogram());
    }

    /** Counts the delays of the events from {@code seconds} on. */
    public void startMeasurement(double seconds) {
        measurementStartSeconds = seconds;
    }

    /**
     * Checks {@code answer}, made from the log entry that was stamped at {@code stampSeconds}.
     *
     * @throws RuntimeException if the answer is wrong
     */
    public void check(Answer answer, double stampSeconds, double nowSeconds) {
        if (series.getLatest().filter(answer::equals).isPresent()) {
            return;
        }
        for (String id : answer.excludedSites()) {
            exclude(getSiteIndex(id), nowSeconds);
        }
        for (Answer.Site site : answer.sites()) {
            if (!answer.excludedSites().contains(site.id())) {
                include(site, stampSeconds, nowSeconds);
            }
        }
        series.checkNext(answer);
    }

    /** Treats the events of {@code site} up to {@code nowSeconds} as outside this series. */
    private void exclude(int site, double nowSeconds) {
        if (watermarks[site] != 0) {
            watermarks[site] = 0;
            truth.setCounts(site, emptyCounts);
        }
        sealedAtSeconds[site] = nowSeconds;
    }

    private void include(Answer.Site site, double stampSeconds, double nowSeconds) {
        int index = getSiteIndex(site.id());
        if (site.watermark() < watermarks[index]) {
            throw new IllegalStateException(site + " is behind the earlier watermark=" + watermarks[index]);
        }
        Optional<ModelledLog.ModelledCut> found = logs.get(index).findCut(site.watermark());
        if (site.watermark() > watermarks[index]) {
            ModelledLog.ModelledCut cut =
                    found.orElseThrow(() -> new IllegalStateException(site + " is none of the site's recent cuts"));
            truth.setCounts(index, cut.counts);
            recordDelays(index, cut.sealedAtSeconds, nowSeconds);
            advanceCount += nowSeconds >= measurementStartSeconds ? 1 : 0;
            watermarks[index] = cut.watermark;
        }
        // A site without events seals the same watermark again.
        found.ifPresent(cut -> sealedAtSeconds[index] = cut.sealedAtSeconds);
        double ageSeconds = stampSeconds - sealedAtSeconds[index];
        if (!site.stale() && ageSeconds > MAX_FRESH_AGE_SECONDS) {
            throw new IllegalStateException(site + " is not stale at ageSeconds=" + ageSeconds);
        }
    }

    private void recordDelays(int site, double untilSeconds, double nowSeconds) {
        double fromSeconds = Math.max(sealedAtSeconds[site], measurementStartSeconds);
        if (untilSeconds > fromSeconds) {
            delays[site].addUniform(nowSeconds - untilSeconds, nowSeconds - fromSeconds);
        }
    }

    private int getSiteIndex(String id) {
        return siteIndexes.getOrDefault(id, -1);
    }

    long getCheckedCount() {
        return series.getCheckedCount();
    }

    /** Returns how often a site's watermark has advanced since the start of the measurement. */
    long getAdvanceCount() {
        return advanceCount;
    }

    /** Returns the delays of the first {@code siteCount} sites. Overdue events count with their delay so far. */
    public ProtocolResult.Delay finishDelays(int siteCount, double endSeconds) {
        double maxSeconds = 0;
        double p99Seconds = 0;
        var total = new DelayHistogram();
        for (int site = 0; site < siteCount; site++) {
            recordDelays(site, endSeconds - MAX_FRESH_AGE_SECONDS, endSeconds);
            maxSeconds = Math.max(maxSeconds, delays[site].getMaxSeconds());
            p99Seconds = Math.max(p99Seconds, delays[site].getQuantileSeconds(0.99));
            total.addAll(delays[site]);
        }
        return new ProtocolResult.Delay(maxSeconds, p99Seconds, total.getQuantileSeconds(0.999));
    }
}
