package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.function.IntPredicate;

/** The options of {@code edgetopk load} that describe the traffic, and how much of it is sampled key by key. */
public final class TrafficSpec {
    /** Is told of each cut before it is sealed. Sealing the same cuts of a sampler's sites in the same order gives the same counts. */
    public interface CutListener {
        /** In place of a name: the events are sampled, and no cut is sealed. */
        String NO_RANKING = "";

        CutListener NONE = (site, rankingName, windowStartMs, epochMs) -> {};

        void handleCut(int site, String rankingName, long windowStartMs, long epochMs);
    }

    public CutListener cutListener = CutListener.NONE;
    public WorkloadKind kind = WorkloadKind.REGIONAL;
    public int siteCount = 400;
    public int eventsPerSecond = 200_000;
    public int keyCount = WorkloadSettings.DEFAULT_KEY_COUNT;
    public int keyBytes = WorkloadSettings.DEFAULT_KEY_BYTES;
    public double zipfExponent = WorkloadSettings.DEFAULT_ZIPF_EXPONENT;
    public int segmentsPerSecond = WorkloadSettings.DEFAULT_SEGMENTS_PER_SECOND;
    public double singleUseShare;

    /** Whether events have a client, a status and a size. */
    public boolean hasRecords;

    /** The rank at which a flash crowd gathers, and the k of a scenario's rankings. */
    public int k = 100;

    /** The time of the run at which the flash crowd starts, in the kinds that have one. */
    public int flashStartSeconds;

    /** The stream time at the start of the run. The rankings that exist by then have counted all earlier events. */
    public int ageSeconds;

    /** How many objects have counts of their own at any time: those with the largest share at any site. */
    public int modelledObjectCount = 5_000;

    /** How many sites can be sampled at once. Sites whose indexes are equal modulo this share a sampler. */
    public int samplerCount = 1;

    /** The sites of the other samplers get no history. */
    public IntPredicate isSamplerUsed = samplerIndex -> true;

    /** If positive, the clients are this many and equally active, which {@code load} cannot generate. */
    public int flatClientCount;
    /** An answer can be checked until its site has sealed this many further cuts. */
    public int retainedCutCount = 16;

    /**
     * Whether events of the tail become keys once a site has searched below their weight. A site's first search has
     * threshold 0, so each event then takes 4 bytes until its next one, and a run in real time cannot keep up with that.
     */
    public boolean followsSearchThreshold = true;

    Workload createWorkload(long seed) {
        var settings = new WorkloadSettings(
                kind,
                seed,
                eventsPerSecond,
                keyCount,
                keyBytes,
                zipfExponent,
                ageSeconds + flashStartSeconds,
                segmentsPerSecond,
                singleUseShare,
                hasRecords);
        Workload workload = new Workload(settings, siteCount, k);
        if (workload.getGroupSize() > 1) {
            throw new IllegalArgumentException("workload=" + kind + " cannot be sampled by interval");
        }
        return workload;
    }
}
