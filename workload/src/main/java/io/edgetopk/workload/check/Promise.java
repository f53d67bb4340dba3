package io.edgetopk.workload.check;

/** What the system guarantees. */
public enum Promise {
    /** Acknowledged events are kept, counted once, and eventually published. */
    P1,
    /** An answer is the exact, ordered top-k at its watermarks. */
    P2,
    /** Versions and watermarks never go back, and a version never changes. */
    P3,
    /** Answers reflect events within 2 s, or show the site as stale. */
    P4,
    /** On a stable ranking, messages stay below 1% of events. */
    P5,
    /** The true count of a ranked key lies within its published bounds. */
    COUNT_BOUNDS
}
