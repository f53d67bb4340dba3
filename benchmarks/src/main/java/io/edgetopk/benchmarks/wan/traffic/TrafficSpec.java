package io.edgetopk.benchmarks.wan.traffic;

/**
 * The parameters of a modelled workload. The defaults are regional traffic at the target load, one hour old.
 *
 * <p>Every sigma is that of a log-normal factor with mean 1.
 */
public final class TrafficSpec {
    /** Keys that are added to the Zipf catalogue. */
    public enum ExtraKeys {
        NONE,
        /** 300 new keys climb for 30 s and then stay within 3 counts of each other, across rank k. */
        FLASH_CROWD,
        /** 200 keys with totals near rank k, each requested at one site only. */
        SINGLE_SITE,
        /** 5,000 keys with 70 to 98% of the total at rank k, each requested at one site only. */
        JUST_BELOW_RANK_K,
        /** 200 keys with totals near rank k, each with the same share at every site. */
        EVENLY_SPREAD,
        /** A new key every second, hot for a few seconds, with a total near that of rank k at the start. */
        LIVE_SEGMENTS
    }

    public int siteCount = 400;
    public double meanEventsPerSecond = 200_000;
    public int k = 100;
    public int catalogueSize = 5_000_000;

    /** How many catalogue keys have counts of their own: those with the largest share in any region. */
    public int modelledKeyCount = 4_000;

    public int keyLength = 64;
    public double zipfExponent = 0.9;
    public int regionCount = 12;
    public double regionSigma = 1.0;
    public double siteSigma = 0.3;
    public double siteSizeSigma = 0.7;

    /** Of each site's load, a mean-reverting walk with a time constant of one minute. */
    public double loadSigma = 0.1;

    /** Of each key's popularity, a mean-reverting walk with a time constant of ten minutes. */
    public double driftSigma = 0;

    /** The age of the counts at time 0. */
    public double initialAgeSeconds = 3_600;

    /** Each site gets its first event at a random time up to this long after the first site could. */
    public double startSpreadSeconds = 0;

    public ExtraKeys extraKeys = ExtraKeys.NONE;
    public double extraKeysStartSeconds = 120;
    public double extraKeysDurationSeconds = 600;

    /** The share of the events that are for segments of live channels, and how many of those start in a second. */
    public double videoShare;

    public double segmentsPerSecond;

    /** The ratio of the largest channel's audience to that of the smallest. */
    public double audienceSpread = 1;

    /** The share of the channels that are watched in one region only. */
    public double regionalChannelShare;

    /** Each site gets this many keys with one event each, for {@link #singleUseSeconds} from time 0. */
    public double singleUseKeysPerSecond;

    public double singleUseSeconds;

    /** Of the objects' sizes, by which they are ranked; 0 to rank them by count. */
    public double objectSizeSigma;

    /** The ranking's sliding window, or 0 for all time. */
    public int windowSeconds;

    public int stepSeconds;
}
