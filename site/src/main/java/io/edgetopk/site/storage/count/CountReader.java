package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.KeyArena;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries on a ranking's latest cut, on any thread. The writer never takes its lock.
 *
 * <p>{@link #findLargest} is the threshold algorithm (Fagin, Lotem and Naor, 2001): it takes the largest keys of each
 * table and of the runs, and the sum of the next counts bounds every other key. If that bound is too high, it returns
 * the keys above it, and a {@link KeyScan} in the background lowers it for later queries.
 */
final class CountReader {
    /** A cut that this many queries could not be answered from is being held for them, so it is worth a scan. */
    private static final int FAILURES_PER_HELD_CUT = 4;

    /** The most blocks that one query reads for new keys, which takes up to two seconds. More need a scan. */
    private static final int MAX_BLOCK_READS = 32_768;

    /** A scan starts after its query and gets one step between two queries, so long ones would delay it. */
    private static final int MAX_BLOCK_READS_DURING_SCAN = 4096;

    /** Reading this many keys in order takes about as long as finding one by its id. */
    private static final int SEQUENTIAL_KEYS_PER_LOOKUP = 32;

    interface Query<T> {
        T run(CountView view) throws IOException;
    }

    private final CountContext context;
    private final Supplier<CountView> viewOpener;
    private final ColdCountCache coldCounts;

    /** Fair, so that a query waits for at most one step of a scan. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private @Nullable KeyScan finishedScan;
    private @Nullable KeyScan runningScan;
    private @Nullable BackgroundTask<KeyScan> scanTask;
    private @Nullable CutScope scope;
    private long grownEntryCount;
    private int failureCount;

    CountReader(CountContext context, Supplier<CountView> viewOpener, RunSet runs) {
        this.context = context;
        this.viewOpener = viewOpener;
        coldCounts = new ColdCountCache(context, runs);
    }

    <T> T readCut(CutScope expectedScope, Query<T> query) {
        try {
            return readLatestCut(view -> {
                if (!view.scope().equals(expectedScope)) {
                    throw new IllegalStateException(
                            "the cut at watermark=" + expectedScope.watermark() + " was replaced by a later one");
                }
                return query.run(view);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the cold counts", e);
        }
    }

    long getCount(CountView view, Key key) throws IOException {
        Long scannedCount = findScannedCount(view, key);
        return scannedCount == null ? getTableCount(view, key) + coldCounts.getCount(view, key) : scannedCount;
    }

    long[] getCounts(CountView view, List<Key> keys) throws IOException {
        coldCounts.ensureCapacity(keys);
        coldCounts.loadKeys(
                view,
                keys.stream().filter(key -> findScannedCount(view, key) == null).toList());
        long[] counts = new long[keys.size()];
        for (int index = 0; index < counts.length; index++) {
            counts[index] = getCount(view, keys.get(index));
        }
        return counts;
    }

    Cut.LargestKeys findLargest(CountView view, KeySelection.Query query) throws IOException {
        if (scanTask != null && scanTask.isDone()) {
            finishedScan = scanTask.getResult();
            runningScan = null;
            scanTask = null;
        }
        Cut.LargestKeys result = findWithBounds(view, query);
        if (!query.isAnsweredBy(result) || !result.tiesInKeyOrder()) {
            result = improveWithScan(view, query, result);
        }
        if (!query.isAnsweredBy(result)) {
            failureCount++;
            startScanIfUseful(view, query);
            result = improveWithScan(view, query, result);
        }
        return result;
    }

    Optional<List<KeyCount>> findGrown(CountView view, long previousProgress, long threshold, int limit)
            throws IOException {
        CountView.Growth growth = view.growth();
        if (growth == null || growth.previousProgress() != previousProgress) {
            return Optional.empty();
        }
        Set<Key> candidates = new LinkedHashSet<>();
        for (Map.Entry<TableCounts, List<Delta>> added : growth.deltas().entrySet()) {
            TableCounts table = added.getKey();
            long tableThreshold = threshold - view.getRunBound() - getMaxCountOfOthers(view, table);
            new DeltaMerger().visitSums(added.getValue(), (id, amount) -> {
                if (table.getSealedCounts().getCount(id) > tableThreshold) {
                    Key key = getKey(table, id);
                    if (getTableCount(view, key) + getColdBound(view, key) > threshold) {
                        candidates.add(key);
                    }
                }
            });
        }
        if (candidates.size() > (long) limit + KeyScan.MAX_EXTRA_KEYS) {
            return Optional.empty();
        }
        List<KeyCount> grown = new ArrayList<>();
        for (Key key : candidates) {
            long count = getCount(view, key);
            if (count > threshold) {
                grown.add(new KeyCount(key, count));
            }
        }
        return grown.size() > limit ? Optional.empty() : Optional.of(grown);
    }

    <T> T readLatestCut(Query<T> query) throws IOException {
        lock.lock();
        try (CountView view = viewOpener.get()) {
            if (!view.scope().equals(scope)) {
                scope = view.scope();
                grownEntryCount = 0;
                failureCount = 0;
            }
            for (TableCounts.Update update : view.updates()) {
                if (update.startsFromZero() || !update.changes().isEmpty()) {
                    applyUpdate(update);
                }
            }
            streamScans().forEach(scan -> scan.discardObsoleteKeys(view));
            return query.run(view);
        } finally {
            lock.unlock();
        }
    }

    private void applyUpdate(TableCounts.Update update) {
        update.applyChanges();
        for (CountArray.Change change : update.changes()) {
            grownEntryCount += change.sign() > 0 ? change.delta().getEntryCount() : 0;
        }
        streamScans().forEach(scan -> scan.recordGrowth(update));
    }

    private Stream<KeyScan> streamScans() {
        return Stream.of(finishedScan, runningScan).filter(Objects::nonNull);
    }

    private Cut.LargestKeys findWithBounds(CountView view, KeySelection.Query query) throws IOException {
        List<TableCounts> tables = view.getTables();
        if (tables.size() == 1 && view.runs().isEmpty()) {
            return findInTable(tables.get(0), query);
        }
        long coldBound = view.getRunBound();
        List<Key> coldKeys = List.of();
        if (finishedScan != null && Math.max(query.threshold() / 2, finishedScan.getColdBound(view)) < coldBound) {
            coldBound = Math.max(query.threshold() / 2, finishedScan.getColdBound(view));
            coldKeys = finishedScan.listColdKeys(view, coldBound);
        }
        long tableThreshold = Math.max(0, query.threshold() - coldBound) / tables.size();
        int depth = (int) Math.min(Integer.MAX_VALUE, (long) query.limit() + KeyScan.MAX_EXTRA_KEYS);
        long unseenBound = coldBound;
        long candidateCount = coldKeys.size();
        Stream<Key> candidates = Stream.empty(); // Lazy, because the keys can be long.
        for (TableCounts table : tables) {
            int[] ids = table.getSealedCounts().findLargest(tableThreshold, depth);
            long tableBound = ids.length < depth
                    ? tableThreshold
                    : table.getSealedCounts().getCount(ids[depth - 1]);
            unseenBound += tableBound;
            candidateCount += ids.length;
            // Beside cold counts, a tie at the table's bound is covered by unseenBound, and cannot be listed.
            long maxCoveredCount = coldBound > 0 ? tableBound : 0;
            candidates = Stream.concat(
                    candidates,
                    Arrays.stream(ids)
                            .takeWhile(id -> table.getSealedCounts().getCount(id) > maxCoveredCount)
                            .mapToObj(id -> getKey(table, id)));
        }
        boolean needsScan = scanTask != null || (unseenBound > query.threshold() && candidateCount < query.limit());
        return selectKeys(
                view,
                query,
                Stream.concat(candidates, coldKeys.stream()).iterator(),
                unseenBound,
                needsScan ? MAX_BLOCK_READS_DURING_SCAN : MAX_BLOCK_READS);
    }

    /** Reads no run for a key that the bound covers. Beyond a number of lookups it raises the bound instead. */
    private Cut.LargestKeys selectKeys(
            CountView view, KeySelection.Query query, Iterator<Key> candidates, long unseenBound, int maxReadCount)
            throws IOException {
        var selection = new KeySelection(query);
        long bound = unseenBound;
        long remainingReadCount = maxReadCount;
        while (candidates.hasNext()) {
            Key key = candidates.next();
            long tableCount = getTableCount(view, key);
            long maxCount = tableCount + getColdBound(view, key);
            if (maxCount == tableCount) {
                selection.offerKey(key.toByteArray(), tableCount);
            } else if (maxCount > bound && selection.acceptsCount(maxCount)) {
                if (coldCounts.containsKey(key)
                        || findScannedCount(view, key) != null
                        || (remainingReadCount -= view.runs().size()) >= 0) {
                    selection.offerKey(key.toByteArray(), getCount(view, key));
                } else {
                    bound = maxCount;
                }
            }
        }
        return selection.createResult(bound);
    }

    private static Cut.LargestKeys findInTable(TableCounts table, KeySelection.Query query) {
        CountArray counts = table.getSealedCounts();
        var selection = new KeySelection(query);
        int[] ids = counts.findLargest(query.threshold(), (int) Math.min(Integer.MAX_VALUE, query.limit() + 1L));
        for (int index = 0; index < ids.length && selection.acceptsCount(counts.getCount(ids[index])); index++) {
            selection.offerKey(table.getDictionary().getKey(ids[index]), counts.getCount(ids[index]));
        }
        long unseenBound = ids.length > query.limit() ? counts.getCount(ids[query.limit()]) : 0;
        Cut.LargestKeys result = selection.createResult(unseenBound);
        if (result.tiesInKeyOrder()) {
            return result;
        }
        // The limit ends within a tie, so every key of the tie is a candidate.
        IntArrayList tiedIds = counts.listIdsAbove(unseenBound - 1);
        KeyArena.Cursor keys = table.getDictionary().openCursor(0);
        int lastId = keys.getRemainingCount() - 1;
        boolean isDense = tiedIds.size() > lastId / SEQUENTIAL_KEYS_PER_LOOKUP;
        tiedIds.forEach(id -> selection.offerKey(
                isDense
                        ? keys.readKeyBefore(lastId - id)
                        : table.getDictionary().getKey(id),
                counts.getCount(id)));
        return selection.createResult(0);
    }

    /** Returns the answer from the latest scan if it is at least as good as {@code bounded}. */
    private Cut.LargestKeys improveWithScan(CountView view, KeySelection.Query query, Cut.LargestKeys bounded)
            throws IOException {
        KeyScan scan = finishedScan;
        Set<Key> grownKeys = scan == null ? null : scan.getGrownKeys(view);
        if (scan == null || grownKeys == null) {
            return bounded;
        }
        var selection = new KeySelection(query);
        for (Key key : grownKeys) {
            selection.offerKey(key.toByteArray(), getCount(view, key));
        }
        for (Map.Entry<Key, Long> entry : scan.getCounts().entrySet()) {
            if (!selection.acceptsCount(entry.getValue())) {
                break;
            }
            selection.offerKey(entry.getKey().toByteArray(), getCount(view, entry.getKey()));
        }
        Cut.LargestKeys scanned = scan.createResult(selection);
        boolean isBetter = query.isAnsweredBy(scanned)
                || (!query.isAnsweredBy(bounded) && scanned.maxOmittedCount() <= bounded.maxOmittedCount());
        return isBetter ? scanned : bounded;
    }

    private void startScanIfUseful(CountView view, KeySelection.Query query) throws IOException {
        var scan = new KeyScan(view, query);
        // A scan's largest keys are of use only if the cuts that follow it add little.
        boolean isCutStable = grownEntryCount < KeyScan.MAX_EXTRA_KEYS / 4 || failureCount >= FAILURES_PER_HELD_CUT;
        if (scan.isShort()) {
            context.scanCount().incrementAndGet();
            while (!scan.isDone()) {
                scan.readStep(view);
            }
            finishedScan = scan;
        } else if (scanTask == null && (finishedScan == null || isCutStable || finishedScan.isWorthRepeating(view))) {
            context.scanCount().incrementAndGet();
            runningScan = scan;
            scanTask = context.directory().startTask(() -> runScan(scan));
        }
    }

    private KeyScan runScan(KeyScan scan) throws IOException {
        while (!scan.isDone()) {
            context.directory().checkOpen();
            readLatestCut(view -> {
                scan.readStep(view);
                return scan;
            });
        }
        return scan;
    }

    private @Nullable Long findScannedCount(CountView view, Key key) {
        return finishedScan == null ? null : finishedScan.findExactCount(view, key);
    }

    private long getColdBound(CountView view, Key key) {
        return Math.min(
                view.getRunBound(), finishedScan == null ? Long.MAX_VALUE : finishedScan.getColdBound(view, key));
    }

    private long getTableCount(CountView view, Key key) {
        byte[] bytes = key.toByteArray();
        return view.getTableCount(context.hasher().computeHash(bytes), bytes);
    }

    private static long getMaxCountOfOthers(CountView view, TableCounts table) {
        return view.getTables().stream()
                .filter(other -> !other.equals(table))
                .map(TableCounts::getSealedCounts)
                .flatMapToLong(counts -> Arrays.stream(counts.findLargest(0, 1)).mapToLong(counts::getCount))
                .sum();
    }

    private static Key getKey(TableCounts table, int id) {
        byte[] bytes = table.getDictionary().getKey(id);
        return Key.copyOf(bytes, 0, bytes.length);
    }
}
