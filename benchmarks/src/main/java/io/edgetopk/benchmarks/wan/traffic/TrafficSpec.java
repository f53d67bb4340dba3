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
}
