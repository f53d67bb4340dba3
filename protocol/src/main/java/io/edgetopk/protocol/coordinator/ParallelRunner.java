package io.edgetopk.protocol.coordinator;

import java.util.List;

/** Runs tasks that share no mutable state, so the result does not depend on the order. A task may call it again. */
public interface ParallelRunner {
    /** Runs the tasks in order on the calling thread. */
    ParallelRunner SERIAL = new ParallelRunner() {
        @Override
        public void runAll(List<Runnable> tasks) {
            tasks.forEach(Runnable::run);
        }

        @Override
        public boolean isSerial() {
            return true;
        }
    };

    /** Returns when all tasks have ended and their writes are visible, or throws the failure of one. */
    void runAll(List<Runnable> tasks);

    /** Returns true if dividing work among tasks gains nothing. No result may depend on it. */
    default boolean isSerial() {
        return false;
    }
}
