package io.edgetopk.benchmarks.wan.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The events of all sites as changes to their counts: those of the catalogue, weighted if so specified, and new content. */
public final class CountChangeModel {
    private static final double MEAN_OBJECT_BYTES = 300_000;

    /** A response has the whole object or, in 30% of the cases, a uniform part of it. These are the moments of that part. */
    private static final double RESPONSE_MEAN = 0.85;

    private static final double RESPONSE_DEVIATION = 0.28;

    private final TrafficSpec spec;
    private final Traffic traffic;
    private final NewKeyModel newKeys;
    private final SplittableRandom random;
    private final double[] objectBytes;
    private final double[] siteSeconds;

    public CountChangeModel(TrafficSpec spec, long seed) {
        this.spec = spec;
        traffic = new Traffic(spec, seed);
        random = new SplittableRandom(seed + 1);
        newKeys = new NewKeyModel(spec, getCatalogue(), random.split());
        objectBytes = new double[getCatalogue().getKeyCount()];
        Arrays.setAll(objectBytes, key -> MEAN_OBJECT_BYTES * Catalogue.drawFactor(random, spec.objectSizeSigma));
        siteSeconds = new double[spec.siteCount];
    }

    public TrafficSpec getSpec() {
        return spec;
    }

    public Catalogue getCatalogue() {
        return traffic.getCatalogue();
    }

    /** Returns the events of {@code site} since the last call. {@code seconds} must not decrease from call to call. */
    public CountChanges takeEvents(int site, double seconds) {
        long[] before = traffic.getCounts(site).clone();
        long tailCount = -traffic.getWatermark(site);
        traffic.advance(site, seconds);
        tailCount += traffic.getWatermark(site);
        CountChanges changes = new CountChanges();
        long[] after = traffic.getCounts(site);
        for (int key = 0; key < after.length; key++) {
            long count = after[key] - before[key];
            changes.add(key, count, drawWeight(count, objectBytes[key]));
            tailCount -= count;
        }
        changes.add(-1, tailCount, drawWeight(tailCount, MEAN_OBJECT_BYTES));
        newKeys.addEvents(site, siteSeconds[site], seconds, changes);
        siteSeconds[site] = seconds;
        return changes;
    }

    private long drawWeight(long eventCount, double bytes) {
        if (spec.objectSizeSigma == 0 || eventCount == 0) {
            return eventCount;
        }
        double responses = RESPONSE_MEAN * eventCount
                + RESPONSE_DEVIATION * Math.sqrt((double) eventCount) * random.nextGaussian();
        return Math.max(1, (long) (bytes * responses));
    }
}
