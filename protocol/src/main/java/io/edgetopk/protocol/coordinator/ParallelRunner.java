package io.edgetopk.protocol.coordinator;

import java.util.List;

/** Runs tasks whose result does not depend on their order. A task may call it again. */
public interface ParallelRunner {
    /** Runs the tasks in order on the calling thread. */
    ParallelRunner SERIAL = tasks -> tasks.forEach(Runnable::run);

    /** Returns when all tasks have ended and their writes are visible, or throws the failure of one. */
    void runAll(List<Runnable> tasks);
}
