package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.ModelledLog.ModelledCut;
import io.edgetopk.benchmarks.wan.traffic.CountChangeModel;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.simulator.check.AnswerSeries;
import io.edgetopk.workload.check.Oracle;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Checks one series of answers against the ground truth, and measures how long events take to appear in it. */
public final class AnswerMonitor {
    private static final double MAX_FRESH_AGE_SECONDS = 2;

    private final CountChangeModel model;
    private final List<ModelledLog> logs;
    private final Map<String, Integer> siteIndexes;
    private final AnswerSeries series;

    /** Each site's cut in the latest answer. Unless the site is excluded, its counts are in {@link #totals}. */
    private final ModelledCut[] cuts;

    private final BitSet excludedSites = new BitSet();
    private final double[] sealedAtSeconds;
    private final DelayHistogram[] delays;
    private long[] totals = new long[0];
    private long advanceCount;
    private double measurementStartSeconds = Double.POSITIVE_INFINITY;

    /** The logs must not have sealed a cut yet. */
    public AnswerMonitor(CountChangeModel model, List<ModelledLog> logs, Map<String, Integer> siteIndexes) {
        this.model = model;
        this.logs = logs;
        this.siteIndexes = siteIndexes;
        series = new AnswerSeries(answer -> answer.k() == 0
                ? List.of()
                : Oracle.selectLargest(
                        totals, key -> model.getCatalogue().getKey(key).toString(), answer.k()));
        cuts = logs.stream().map(ModelledLog::getLatestCut).toArray(ModelledCut[]::new);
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
        totals = LongArrays.grow(totals, model.getCatalogue().getKeyCount());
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
        if (!excludedSites.get(site)) {
            excludedSites.set(site);
            logs.get(site).visitCounts(cuts[site], -1, this::addToTotal);
        }
        sealedAtSeconds[site] = nowSeconds;
    }

    private void include(Answer.Site site, double stampSeconds, double nowSeconds) {
        int index = getSiteIndex(site.id());
        if (excludedSites.get(index)) {
            excludedSites.clear(index);
            logs.get(index).visitCounts(cuts[index], 1, this::addToTotal);
        }
        double advancedAtSeconds = Double.NaN;
        // A site without events seals the same watermark again.
        for (ModelledCut next = cuts[index].next;
                next != null
                        && next.getWatermark() <= site.watermark()
                        && next.getCoverage().windowStartMs() <= site.windowStartMs();
                next = next.next) {
            next.changes.forEach(this::addToTotal);
            advancedAtSeconds =
                    next.getWatermark() > cuts[index].getWatermark() ? next.sealedAtSeconds : advancedAtSeconds;
            cuts[index] = next;
        }
        if (cuts[index].getWatermark() != site.watermark()) {
            throw new IllegalStateException(site + " is no cut at or after watermark=" + cuts[index].getWatermark());
        } else if (!Double.isNaN(advancedAtSeconds)) {
            recordDelays(index, advancedAtSeconds, nowSeconds);
            advanceCount += nowSeconds >= measurementStartSeconds ? 1 : 0;
        }
        sealedAtSeconds[index] = cuts[index].sealedAtSeconds;
        double ageSeconds = stampSeconds - sealedAtSeconds[index];
        if (!site.stale() && ageSeconds > MAX_FRESH_AGE_SECONDS) {
            throw new IllegalStateException(site + " is not stale at ageSeconds=" + ageSeconds);
        }
    }

    private void addToTotal(int key, long change) {
        totals[key] += change;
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
