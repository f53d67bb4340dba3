package io.edgetopk.site.storage.dedup;

import java.io.IOException;

/** The immutable state of each sender: as saved, or as it will be after a commit. */
public interface SenderStates {
    /** Returns {@code {0}} for an unknown sender. */
    long[] getState(Sender sender) throws IOException;

    void putState(Sender sender, long[] state);
}
