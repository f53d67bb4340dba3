package io.edgetopk.protocol;

/** How a site divides its heap. Each share bounds one kind of state in all rankings together (journal/heap-budget.md). */
public enum HeapShare {
    /** The entries and dormant keys of the latest certificates, and the work on them. Beyond it the largest rankings are at their state limit. */
    ENTRIES(2),

    /** The certificates before each ranking's latest. Beyond it they are derived from their reports, or dropped. */
    CERTIFICATE_HISTORY(16),

    /** The retained fields of one batch, and those of all batches that wait to be written. Beyond it the records have a gap. */
    RETAINED_FIELDS(6),

    /** The deltas of the tables. Beyond it they spill, and at twice as much ingest waits for that. */
    DELTAS(6),

    /** The events that are not yet summed into deltas. Beyond it they are summed early. */
    EVENT_BUFFERS(32),

    /** The counts that were read from runs. Beyond it they are read again. */
    COLD_COUNTS(8),

    /** The keys that the searches of runs keep for later ticks. Beyond it they search more often. */
    SEARCH_RESULTS(16),

    /** The largest counts of each run. Beyond it the bounds on the runs are higher. */
    LARGE_COUNTS(16);

    private final int divisor;

    HeapShare(int divisor) {
        this.divisor = divisor;
    }

    public long computeBytes(long heapBytes) {
        return heapBytes / divisor;
    }
}
