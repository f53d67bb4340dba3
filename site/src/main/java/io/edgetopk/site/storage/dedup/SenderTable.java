package io.edgetopk.site.storage.dedup;

import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.ColumnSelector;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.run.RunKey;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The state of every sender that ever saved a batch.
 *
 * <p>Forgetting a sender would let its late retry count again. The least recently active ones move to disk instead,
 * which bounds the memory.
 */
public final class SenderTable implements SenderStates {
    private static final int ENTRY_OVERHEAD_BYTES = 144;
    /** The state of a new sender: sequence 0, or floor 0. */
    private static final long[] INITIAL_STATE = {0};

    /** The senders in memory at a snapshot, split into those that move to disk and those that the snapshot holds. */
    public record Partition(Map<Sender, long[]> evicted, Map<Sender, long[]> retained) {}

    private final RunSet runs;
    private final KeyHasher hasher;
    /** Least recently updated first. */
    private final Map<Sender, long[]> states = new LinkedHashMap<>();

    private long usedBytes;

    public SenderTable(StoreDirectory directory, String runPrefix, KeyHasher hasher) {
        runs = new RunSet(directory, runPrefix, SenderTable::combineStates, ColumnSelector.NONE, () -> 0);
        this.hasher = hasher;
    }

    public RunSet getRuns() {
        return runs;
    }

    public int getSenderCount() {
        return states.size();
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    @Override
    public long[] getState(Sender sender) throws IOException {
        long[] state = states.get(sender);
        if (state == null || isIncrement(state)) {
            byte[] name = sender.toBytes();
            List<RunKey> keys = List.of(new RunKey(hasher.computeHash(name), name));
            List<Run> oldestFirst = runs.getRuns();
            for (int index = oldestFirst.size() - 1; index >= 0 && (state == null || isIncrement(state)); index--) {
                long[] older = oldestFirst.get(index).findValues(keys)[0];
                state = older == null ? state : state == null ? older : combineStates(older, state);
            }
        }
        return state == null ? INITIAL_STATE : combineStates(INITIAL_STATE, state);
    }

    /** Returns true if the whole state of {@code sender} is in memory. */
    boolean isInMemory(Sender sender) {
        long[] state = states.get(sender);
        return state != null && !isIncrement(state);
    }

    /** Adds an increment to an {@link OffsetPage}, without loading that. */
    void putIncrement(Sender page, long[] increment) {
        long[] previous = states.get(page);
        putState(page, previous == null ? increment : combineStates(previous, increment));
    }

    @Override
    public void putState(Sender sender, long[] state) {
        long[] previous = states.remove(sender);
        states.put(sender, state);
        usedBytes += estimateBytes(sender, state) - (previous == null ? 0 : estimateBytes(sender, previous));
    }

    /** Evicts nothing within {@code maxBytes}, and otherwise enough to leave half of it free. */
    public Partition partitionSenders(long maxBytes) {
        var partition = new Partition(new LinkedHashMap<>(), new LinkedHashMap<>());
        long excessBytes = usedBytes > maxBytes ? usedBytes - maxBytes / 2 : 0;
        for (Map.Entry<Sender, long[]> entry : states.entrySet()) {
            (excessBytes > 0 ? partition.evicted() : partition.retained()).put(entry.getKey(), entry.getValue());
            excessBytes -= estimateBytes(entry.getKey(), entry.getValue());
        }
        return partition;
    }

    /** Returns the entries of the run for {@code evicted}. Any thread may call it. */
    public RunCursor openCursor(Map<Sender, long[]> evicted) {
        Iterator<RunEntry> entries = evicted.entrySet().stream()
                .map(entry -> {
                    byte[] name = entry.getKey().toBytes();
                    long[] state = entry.getValue();
                    return new RunEntry(
                            hasher.computeHash(name),
                            name,
                            entry.getKey().isSequencedProducer() ? new ProducerState(state).retainLastBatch() : state);
                })
                .sorted(RunEntry.ORDER)
                .iterator();
        return () -> entries.hasNext() ? entries.next() : null;
    }

    /** Adds the run that was written for {@code evicted}, and drops the senders that have not changed since. */
    public void finishEviction(Map<Sender, long[]> evicted) throws IOException {
        if (!evicted.isEmpty()) {
            runs.addNextSpill();
            evicted.forEach((sender, state) -> {
                if (states.remove(sender, state)) { // Arrays are equal by identity.
                    usedBytes -= estimateBytes(sender, state);
                }
            });
        }
    }

    private static long[] combineStates(long[] older, long[] newer) {
        return isIncrement(newer) ? OffsetPage.addRanges(older, newer) : newer;
    }

    private static boolean isIncrement(long[] state) {
        return state[0] == OffsetPage.INCREMENT;
    }

    private static long estimateBytes(Sender sender, long[] state) {
        return ENTRY_OVERHEAD_BYTES + sender.qualifiedName().length() + (long) Long.BYTES * state.length;
    }
}
