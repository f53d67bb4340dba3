package io.edgetopk.protocol.site;

import java.util.List;
import java.util.Map;

/**
 * Keeps a list of records for each ranking, and one for the {@link PublishedVersion}, across restarts of a site. Losing any suffix of a list costs only bytes on the
 * link. Different rankings are written from different threads.
 */
public interface JournalStore {
    /** Keeps nothing. */
    JournalStore NONE = new JournalStore() {
        @Override
        public Map<Integer, List<byte[]>> readRecords() {
            return Map.of();
        }

        @Override
        public boolean writeRecords(int rankingId, List<byte[]> records, Mode mode) {
            return false;
        }
    };

    enum Mode {
        APPEND,
        APPEND_AND_SYNC,
        /** Replaces the list. Without records, it deletes the list. */
        REPLACE
    }

    /** Returns the records that are intact, by ranking id. A list may read each element on demand, until the next write. */
    Map<Integer, List<byte[]>> readRecords();

    /** Returns false if the write has failed, after which nothing may be appended until the list is replaced. */
    boolean writeRecords(int rankingId, List<byte[]> records, Mode mode);
}
