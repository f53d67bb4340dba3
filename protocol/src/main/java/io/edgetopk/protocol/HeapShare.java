package io.edgetopk.protocol;

/** How a site divides its heap. Each share bounds one kind of state in all rankings together (journal/heap-budget.md). */
public enum HeapShare {
    /** The certificates before each ranking's latest. Beyond it they are derived from their reports, or dropped. */
    CERTIFICATE_HISTORY(12),

    /** The retained fields of one batch, and those of all batches that wait to be written. Beyond it the records have a gap. */
    RETAINED_FIELDS(6);

    private final int divisor;

    HeapShare(int divisor) {
        this.divisor = divisor;
    }

    public long computeBytes(long heapBytes) {
        return heapBytes / divisor;
    }

    /** Returns the share of this process's heap. */
    public long getBytes() {
        return computeBytes(Runtime.getRuntime().maxMemory());
    }
}
