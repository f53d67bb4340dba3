package io.edgetopk.workload.check;

/** The true content of the sites' logs, as dense key IDs. */
public interface EventSource {
    /** Returns the number of leading events of {@code log} whose keys are known. */
    long getKnownEventCount(LogId log);

    /**
     * Writes the key IDs of the {@code count} known events that follow the first {@code position} events of {@code log}
     * to the start of {@code keyIds}. Calls for different logs may be concurrent.
     */
    void readKeyIds(LogId log, long position, int[] keyIds, int count);

    /** Returns the exclusive upper bound of the IDs of the known events' keys. */
    int getKeyIdLimit();

    String getKey(int keyId);
}
