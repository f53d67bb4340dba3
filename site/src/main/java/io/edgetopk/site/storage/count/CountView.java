package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.site.storage.run.MergingCursor;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.HashOrderCursor;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables and runs that hold a ranking's latest cut, kept from being freed until {@link #close()}. A spill moves
 * counts between them, so a reader takes a new view for each step, and never delays the reuse of a table's memory.
 *
 * @param updates one for each table: the current one and, during a spill, the frozen one
 * @param spillCount the number of runs that spills have written
 * @param spilledMaxSum the sum of the largest count of each of those that this process wrote
 * @param growthEpoch changes whenever a cut may have grown by counts that no update shows
 * @param growth what the latest cut added, if that is known
 */
record CountView(
        CutScope scope,
        List<TableCounts.Update> updates,
        List<Run> runs,
        long spillCount,
        long spilledMaxSum,
        long growthEpoch,
        @Nullable Growth growth)
        implements Closeable {

    /** The deltas that a cut has added to each table, since the cut with {@code previousProgress}. */
    record Growth(long previousProgress, Map<TableCounts, List<Delta>> deltas) {}

    List<TableCounts> getTables() {
        if (updates.isEmpty()) {
            throw new IllegalStateException("the view has released its tables");
        }
        return updates.stream().map(TableCounts.Update::table).toList();
    }

    /** Lets a spill free the tables while the reader waits for the runs. The view must not read a table afterwards. */
    void releaseTables() {
        updates.forEach(update -> update.table().release());
        updates.clear();
    }

    long getRunEntryCount() {
        return runs.stream().mapToLong(Run::getEntryCount).sum();
    }

    long getTableCount(int hash, byte[] key) {
        long count = 0;
        for (TableCounts.Update update : updates) {
            TableCounts table = update.table();
            count += table.getSealedCounts().getCount(table.getDictionary().findId(hash, key));
        }
        return count;
    }

    /** Returns the keys with one of {@code locators} that have a count in a table. */
    Set<Key> findTableKeys(Locators function, List<Key> locators) {
        Set<Key> locatorSet = new HashSet<>(locators);
        Set<Key> keys = new LinkedHashSet<>();
        for (TableCounts table : getTables()) {
            table.getDictionary()
                    .getLocatorIndex()
                    .findIds(function, locators)
                    .intStream()
                    .filter(id -> table.getSealedCounts().getCount(id) > 0)
                    .mapToObj(table::getKey)
                    .filter(key -> locatorSet.contains(function.computeLocator(key)))
                    .forEach(keys::add);
        }
        return keys;
    }

    /**
     * Returns the keys with a hash from {@code firstHash} to {@code lastHash}. The values of each are its count at the
     * cut, and the most that the runs can add to any later cut.
     */
    RunCursor openCursor(int firstHash, int lastHash) throws IOException {
        List<RunCursor> cursors = new ArrayList<>();
        for (Run run : runs) {
            cursors.add(evaluateCounts(run.openCursor(firstHash, lastHash), scope));
        }
        for (TableCounts table : getTables()) {
            cursors.add(new HashOrderCursor(table.getDictionary(), firstHash, lastHash, id -> {
                long count = table.getSealedCounts().getCount(id);
                return count == 0 ? null : new long[] {count, 0};
            }));
        }
        return new MergingCursor(cursors, (left, right) -> new long[] {left[0] + right[0], left[1] + right[1]});
    }

    @Override
    public void close() throws IOException {
        releaseTables();
        RunSet.releaseRuns(runs);
    }

    private static RunCursor evaluateCounts(RunCursor entries, CutScope scope) {
        return () -> {
            RunEntry entry = entries.readNext();
            if (entry == null) {
                return null;
            }
            ColdCount count = ColdCount.fromValues(entry.values());
            return new RunEntry(
                    entry.hash(), entry.key(), new long[] {count.getSealed(scope), count.getTotal(scope.firstPane())});
        };
    }
}
