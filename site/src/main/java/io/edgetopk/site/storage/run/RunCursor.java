package io.edgetopk.site.storage.run;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Entries with distinct keys, in {@link RunEntry#ORDER}. */
public interface RunCursor {
    /** Returns the next entry, or null at the end. */
    @Nullable
    RunEntry readNext() throws IOException;
}
