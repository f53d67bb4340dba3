package io.edgetopk.site.storage.run;

import org.jspecify.annotations.Nullable;

/** Takes one run's values from an entry of a file that several runs share. */
public interface ColumnSelector {
    /** For runs that never share a file. */
    ColumnSelector NONE = (column, sharedValues) -> sharedValues;

    /** Returns null if the run has no entry for the key. {@code column} is what the run's reference stores. */
    long @Nullable [] selectValues(long[] column, long[] sharedValues);
}
