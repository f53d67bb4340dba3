package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counts that have left the table: the runs, and the frozen table that is becoming the next run.
 *
 * <p>Invariant: a key's cold count is either exact in {@link #getKnownCounts()} or at most {@link #getBound}. Ingest
 * never reads these counts, and a query reads only the keys that the bound cannot exclude.
 */
final class ColdCounts {
    private static final long MAX_KNOWN_BYTES = 16 << 20;
    private static final int KNOWN_ENTRY_OVERHEAD_BYTES = 128;

    private final RunSet runs;
    private final KeyHasher hasher;
    private final Map<Key, ColdCount> knownCounts = new LinkedHashMap<>();
    private long knownBytes;
    /** A bound on the keys outside {@link #knownCounts} that a scan has established, if any. */
    private @Nullable ColdCount scannedBound;

    private @Nullable FrozenTable frozenTable;
    private long lookupCount;

    ColdCounts(RunSet runs, KeyHasher hasher) {
        this.runs = runs;
        this.hasher = hasher;
    }

    RunSet getRuns() {
        return runs;
    }

    @Nullable
    FrozenTable getFrozenTable() {
        return frozenTable;
    }

    boolean isEmpty() {
        return frozenTable == null && runs.getRuns().isEmpty();
    }

    long getLookupCount() {
        return lookupCount;
    }

    void addFrozenTable(FrozenTable table) {
        frozenTable = table;
        knownCounts.replaceAll((key, count) -> count.add(table.getCount(key)));
        if (scannedBound != null) {
            scannedBound = scannedBound.add(table.getBound());
        }
    }

    /** Replaces the frozen table, if there is one, with the run that was written from it. */
    void finishSpill() throws IOException {
        if (frozenTable != null) {
            runs.addNextSpill();
            frozenTable.free();
            frozenTable = null;
        }
    }

    /** Returns an upper bound on the count at the cut of every key outside {@link #getKnownCounts()}. */
    long getBound(long cutWatermark) {
        long bound = runs.getRuns().stream().mapToLong(Run::getMaxFirstValue).sum()
                + (frozenTable == null ? 0 : frozenTable.getBound().getSealed(cutWatermark));
        return scannedBound == null ? bound : Math.min(bound, scannedBound.getSealed(cutWatermark));
    }

    Map<Key, ColdCount> getKnownCounts() {
        return knownCounts;
    }

    /** Returns the exact count, from disk unless it is known. It can make other counts unknown. */
    ColdCount getCount(Key key) throws IOException {
        if (isEmpty()) {
            return ColdCount.ZERO;
        }
        ColdCount count = knownCounts.get(key);
        if (count == null) {
            lookupCount++;
            byte[] bytes = key.toByteArray();
            long[] values = runs.findValues(hasher.computeHash(bytes), bytes);
            count = (values == null ? ColdCount.ZERO : ColdCount.fromValues(values))
                    .add(frozenTable == null ? ColdCount.ZERO : frozenTable.getCount(key));
            addKnownCount(key, count);
        }
        return count;
    }

    RunCursor openCursor() throws IOException {
        return frozenTable == null
                ? runs.openCursor()
                : new MergingCursor(List.of(runs.openCursor(), frozenTable.openCursor()), ColdCount::addValues);
    }

    /** Records the result of a scan: the {@code largest} entries, and a bound on all others. */
    void setScanResult(List<RunEntry> largest, ColdCount boundOfOthers) {
        clearKnownCounts();
        scannedBound = boundOfOthers;
        for (RunEntry entry : largest) {
            addKnownCount(Key.copyOf(entry.key(), 0, entry.key().length), ColdCount.fromValues(entry.values()));
        }
    }

    private void addKnownCount(Key key, ColdCount count) {
        if (knownBytes > MAX_KNOWN_BYTES) {
            clearKnownCounts();
        }
        knownCounts.put(key, count);
        knownBytes += KNOWN_ENTRY_OVERHEAD_BYTES + key.getLength();
    }

    private void clearKnownCounts() {
        knownCounts.clear();
        knownBytes = 0;
        scannedBound = null;
    }
}
