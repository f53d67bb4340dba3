package io.edgetopk.simulator.faults;

/** Saves the groups of batches that a site has appended to its store. */
interface SimulatedCommitter {
    /** Returns true if the next group may be appended. */
    boolean canAppend();

    /** Saves the appended group. Its callbacks run now or later. */
    void commitGroup();
}
