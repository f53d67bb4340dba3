package io.edgetopk.benchmarks.load;

import io.edgetopk.workload.history.RunDescription;
import org.jspecify.annotations.Nullable;

/**
 * The first line of a history file.
 *
 * @param run null in the file of a process that only reads answers
 */
record HistoryHeader(int formatVersion, @Nullable RunDescription run) {
    static final int FORMAT_VERSION = 3;
}
