package io.edgetopk.protocol;

/** How a site divides its heap. Each share bounds one kind of state in all rankings together (journal/heap-budget.md). */
public enum HeapShare {
    /** The certificates before each ranking's latest. Beyond it they are derived from their reports, or dropped. */
    CERTIFICATE_HISTORY(12);

    private final int divisor;

    HeapShare(int divisor) {
        this.divisor = divisor;
    }

    public long computeBytes(long heapBytes) {
        return heapBytes / divisor;
    }
}
