package io.edgetopk.workload.stream;

import org.jspecify.annotations.Nullable;

/**
 * The seeded event streams of a set of sites. Each event is a pure function of the constructor's arguments, the site's
 * index and the event's position, on any machine. Thread-safe.
 *
 * <p>An event is a key ID. Ordinary keys are numbered by their Zipf rank, and those of the flash crowd and of {@link NewContent} follow. Regional
 * factors and drift apply to the 15,360 most popular keys; the others have the same popularity everywhere.
 */
public final class Workload {
    /** Sites take the regions in turn. */
    public static final int REGION_COUNT = 12;

    private static final double REGION_SIGMA = 1.0;
    private static final double SITE_SIGMA = 0.3;
    private static final double SITE_SIZE_SIGMA = 0.7;
    private static final double MAX_SITE_SIZE_RATIO = 10;
    private static final double PEAK_LOAD_FACTOR = 1.6;
    private static final int MAX_CROWD_SIZE = 300;

    /** Divides no power of ten, so that the usual values of k split a group. */
    private static final int TIE_GROUP_SIZE = 7;

    private final WorkloadSettings settings;
    private final int k;
    private final RandomSequence random;
    private final double[] siteShares;
    private final int groupSize;
    private final int crowdSize;
    private final RankBuckets buckets;
    private final PopularityDrift drift;
    private final NewContent newContent;
    private final KeyFormat keyFormat;
    private final @Nullable FlashCrowdTargets flashCrowd;

    /** @param k the rank at which the flash crowd gathers */
    public Workload(WorkloadSettings settings, int siteCount, int k) {
        WorkloadSettings.checkRange("siteCount", siteCount, 1, Integer.MAX_VALUE);
        WorkloadSettings.checkRange("k", k, 1, Integer.MAX_VALUE);
        this.settings = settings;
        this.k = k;
        WorkloadKind kind = settings.kind();
        random = new RandomSequence(settings.seed());
        siteShares = sampleSiteShares(random.derive("site size"), siteCount);
        groupSize = kind == WorkloadKind.TIES ? Math.min(TIE_GROUP_SIZE, settings.keyCount()) : 1;
        crowdSize = kind.hasFlashCrowd() ? (int) Math.min(MAX_CROWD_SIZE, 3L * k) : 0;
        buckets = new RankBuckets(
                settings.keyCount() / groupSize, kind == WorkloadKind.FLAT ? 0 : settings.zipfExponent());
        drift = new PopularityDrift(random.derive("drift"), buckets.getHeadCount());
        newContent = new NewContent(settings, random.derive("replacement"), getKeyIdLimit(), buckets.getHeadCount());
        keyFormat = new KeyFormat(random.derive("key"), settings.keyBytes());
        flashCrowd = kind.hasFlashCrowd() ? new FlashCrowdTargets(this) : null;
    }

    public WorkloadSettings getSettings() {
        return settings;
    }

    public int getSiteCount() {
        return siteShares.length;
    }

    public int getK() {
        return k;
    }

    /** Returns the exclusive upper bound of the IDs of the keys that exist from the start. */
    public int getKeyIdLimit() {
        return settings.keyCount() + crowdSize;
    }

    public KeyFormat getKeyFormat() {
        return keyFormat;
    }

    /** Returns a new reader of the stream of site {@code siteIndex}, which starts at 0. */
    public SiteStream openStream(int siteIndex) {
        WorkloadSettings.checkRange("siteIndex", siteIndex, 0, getSiteCount() - 1);
        return new SiteStream(this, siteIndex, random.derive("stream").derive(siteIndex));
    }

    /** Returns the fields other than the key of the events of site {@code siteIndex}. */
    public RecordFields getRecordFields(int siteIndex) {
        return new RecordFields(random.derive("record").derive(siteIndex), random.derive("object size"));
    }

    /** Returns the number of events of site {@code siteIndex} over time. */
    public SiteSchedule createSchedule(int siteIndex) {
        return new SiteSchedule(this, siteIndex, random.derive("stream").derive(siteIndex));
    }

    /** Returns the number of most popular ranks, each of which is a bucket of {@link #createWeights}. */
    public int getHeadCount() {
        return buckets.getHeadCount();
    }

    RankBuckets getBuckets() {
        return buckets;
    }

    /** Returns the number of consecutive events that one draw yields, each with its own key. */
    public int getGroupSize() {
        return groupSize;
    }

    public NewContent getNewContent() {
        return newContent;
    }

    public int getCrowdSize() {
        return crowdSize;
    }

    /** Returns the site's expected fraction of all events. */
    double getSiteShare(int siteIndex) {
        return siteShares[siteIndex];
    }

    /** Returns the expected number of events at all sites together during {@code second}. */
    double getGlobalRate(int second) {
        double loadFactor = crowdSize > 0 && second >= settings.flashStartSeconds() ? PEAK_LOAD_FACTOR : 1;
        return loadFactor * settings.eventsPerSecond() * getSiteCount();
    }

    /** Returns the count of each key of the flash crowd, summed over all sites, at the end of {@code second}. */
    double getCrowdTargetCount(int second) {
        return flashCrowd == null ? 0 : flashCrowd.getTargetCount(second);
    }

    /** Returns the relative probabilities of the buckets at a site, without drift. */
    public double[] createWeights(int siteIndex) {
        double[] weights = buckets.copyWeights();
        if (settings.kind().isRegional()) {
            RandomSequence region = random.derive("region factor").derive(siteIndex % REGION_COUNT);
            RandomSequence site = random.derive("site factor").derive(siteIndex);
            for (int key = 0; key < buckets.getHeadCount(); key++) {
                weights[key] *= region.getLogNormal(key, REGION_SIGMA) * site.getLogNormal(key, SITE_SIGMA);
            }
        }
        return weights;
    }

    /** Returns a copy of {@code weights} with the popularity that the keys have in {@code second}. */
    public double[] applyDrift(double[] weights, int second) {
        return drift.scaleWeights(weights, getDriftStepCount(second));
    }

    int getDriftStepCount(int second) {
        return switch (settings.kind()) {
            case DRIFTING, CDN, CDN_CROWD, CHANNELS -> second;
            case MIXED -> Math.max(0, second - settings.flashStartSeconds() / 2);
            default -> 0;
        };
    }

    private static double[] sampleSiteShares(RandomSequence random, int siteCount) {
        double maxLogSize = StrictMath.log(MAX_SITE_SIZE_RATIO) / 2;
        double[] shares = new double[siteCount];
        double totalSize = 0;
        for (int site = 0; site < siteCount; site++) {
            double logSize = SITE_SIZE_SIGMA * random.getNormal(site);
            shares[site] = StrictMath.exp(Math.max(-maxLogSize, Math.min(maxLogSize, logSize)));
            totalSize += shares[site];
        }
        for (int site = 0; site < siteCount; site++) {
            shares[site] /= totalSize;
        }
        return shares;
    }
}
