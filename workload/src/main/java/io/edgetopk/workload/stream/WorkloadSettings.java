package io.edgetopk.workload.stream;

/**
 * The parameters of a workload. With the number of sites and k, they determine every event.
 *
 * @param eventsPerSecond the mean rate of a site, outside the flash crowd
 * @param keyCount the number of distinct keys, without those of the flash crowd
 * @param keyBytes the mean key length; lengths vary by an eighth in both directions
 * @param flashStartSeconds the stream time at which the flash crowd starts, in the kinds that have one
 * @param segmentsPerSecond the new video segments of all channels together, in the kinds that have them
 * @param singleUseShare the fraction of events whose key occurs only once
 * @param hasRecords whether an event is an access log line with a client, a status, a size and a time, or only a key
 */
public record WorkloadSettings(
        WorkloadKind kind,
        long seed,
        int eventsPerSecond,
        int keyCount,
        int keyBytes,
        double zipfExponent,
        int flashStartSeconds,
        int segmentsPerSecond,
        double singleUseShare,
        boolean hasRecords) {

    public static final int DEFAULT_KEY_COUNT = 5_000_000;
    public static final int DEFAULT_KEY_BYTES = 64;
    public static final double DEFAULT_ZIPF_EXPONENT = 0.9;
    public static final int DEFAULT_FLASH_START_SECONDS = 10;
    public static final int DEFAULT_SEGMENTS_PER_SECOND = 5;

    /** @throws IllegalArgumentException if a parameter is out of range */
    public WorkloadSettings {
        checkRange("rate", eventsPerSecond, 1, 100_000_000);
        checkRange("keys", keyCount, 1, 1_000_000_000);
        checkRange("key-bytes", keyBytes, 24, 4096);
        checkRange("flash-start", flashStartSeconds, 0, Integer.MAX_VALUE);
        checkRange("segment-rate", segmentsPerSecond, 1, 10_000);
        if (!(singleUseShare >= 0 && singleUseShare <= 1)) {
            throw new IllegalArgumentException("single-use-share=" + singleUseShare + " must be between 0 and 1");
        }
        if (!(zipfExponent >= 0 && zipfExponent <= 4)) {
            throw new IllegalArgumentException("zipf-exponent=" + zipfExponent + " must be between 0 and 4");
        }
    }

    /** Returns settings for plain keys, with defaults for the other parameters. */
    public static WorkloadSettings of(WorkloadKind kind, long seed, int eventsPerSecond, int keyCount) {
        return new WorkloadSettings(
                kind,
                seed,
                eventsPerSecond,
                keyCount,
                DEFAULT_KEY_BYTES,
                DEFAULT_ZIPF_EXPONENT,
                DEFAULT_FLASH_START_SECONDS,
                DEFAULT_SEGMENTS_PER_SECOND,
                0,
                false);
    }

    public WorkloadSettings withRecords(double newSingleUseShare) {
        return new WorkloadSettings(
                kind,
                seed,
                eventsPerSecond,
                keyCount,
                keyBytes,
                zipfExponent,
                flashStartSeconds,
                segmentsPerSecond,
                newSingleUseShare,
                true);
    }

    static void checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + "=" + value + " must be between " + min + " and " + max);
        }
    }
}
