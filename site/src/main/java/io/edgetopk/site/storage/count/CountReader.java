package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.CountArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries on a ranking's latest cut, on any thread. The writer never takes its lock.
 *
 * <p>A query is a sequence of steps, each on a {@link CountView} of its own. No step holds a table during a lookup, so
 * lookups delay no spill. If the bounds on the runs are too high for a query, a {@link KeyScan} in the background lowers
 * them for later ones.
 */
final class CountReader {
    /** The most blocks that one query reads for new keys, which takes up to two seconds. */
    static final int MAX_BLOCK_READS = 32_768;

    /** A cut that this many queries could not be answered from is being held for them, so it is worth a scan. */
    private static final int FAILURES_PER_HELD_CUT = 4;

    private interface Step<T> {
        T run(CountView view) throws IOException;
    }

    private final CountContext context;
    private final Supplier<CountView> viewOpener;
    private final IntSupplier k;
    private final ColdCountCache coldCounts;
    private final LargeColdKeys largeColdKeys = new LargeColdKeys();

    /** Fair, so that a query waits for at most one step of a scan. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private @Nullable KeyScan finishedScan;
    private @Nullable KeyScan runningScan;
    private @Nullable BackgroundTask<KeyScan> scanTask;
    private @Nullable CutScope scope;
    private long grownEntryCount;
    private int failureCount;

    /** The most keys in one call of {@link #getTrackedCounts}, at the latest cut and at the one before. */
    private KeyLimit trackedKeys = KeyLimit.ZERO;

    private KeyLimit previousTrackedKeys = KeyLimit.ZERO;

    CountReader(CountContext context, Supplier<CountView> viewOpener, RunSet runs, IntSupplier k) {
        this.k = k;
        this.context = context;
        this.viewOpener = viewOpener;
        coldCounts = new ColdCountCache(context, runs);
    }

    /** Keeps the cold counts of all {@code keys} in memory, for the next tick. */
    long[] getTrackedCounts(CutScope cut, List<Key> keys) {
        return runExclusively(() -> {
            coldCounts.ensureCapacity(keys);
            long[] counts = getCounts(cut, keys);
            trackedKeys = trackedKeys.max(KeyLimit.measureKeys(keys));
            return counts;
        });
    }

    /** Any thread may call it. */
    void close() {
        coldCounts.close();
    }

    Cut.LargestKeys findLargest(CutScope cut, KeySelection.Query query) {
        return runExclusively(() -> {
            LargestKeySearch search = readCut(cut, view -> startSearch(view, query));
            Cut.LargestKeys bounded = repeatWithLookups(cut, search, search::findKeys);
            if (query.isAnsweredBy(bounded)) {
                return bounded;
            }
            failureCount++;
            KeyScan scan = readCut(cut, view -> new KeyScan(view, query, getMaxKeptKeys()));
            if (scan.isShort()) {
                context.scanCount().incrementAndGet();
                while (!scan.isDone()) {
                    readCut(cut, scan::readStep);
                }
                finishedScan = scan;
                return repeatWithLookups(cut, search, known -> search.improveWithScan(known, bounded));
            } else if (scanTask == null
                    && !search.isCompletedByRepetition(coldCounts.getSpareBytes())
                    && readCut(cut, this::isScanUseful)) {
                context.scanCount().incrementAndGet();
                runningScan = scan;
                scanTask = context.directory().startTask(() -> runScan(scan));
            }
            return bounded;
        });
    }

    Optional<Cut.GrownKeys> findGrown(CutScope cut, long previousProgress, GrownKeySearch search) {
        return runExclusively(() -> readCut(cut, view -> search.findCandidates(getKnownCounts(view), previousProgress))
                .flatMap(keys -> search.createResult(keys, getCounts(cut, keys))));
    }

    /** Returns true if no run has counts of the cut, and the tables can be searched by locator at once. */
    boolean findsLocators(CutScope cut, Locators function) {
        return readCut(cut, view -> view.runs().isEmpty() && prepareLocatorIndexes(view, function));
    }

    /** Finds the keys that have events in the tables. The runs cannot be searched by locator, so their largest count bounds the others. */
    Cut.LocatedKeys findByLocators(CutScope cut, Locators function, List<Key> locators) {
        return runExclusively(() -> {
            List<Key> keys = new ArrayList<>();
            long maxOmittedCount = readCut(cut, view -> {
                if (!prepareLocatorIndexes(view, function)) {
                    return Coverage.MAX_PROGRESS;
                }
                keys.addAll(view.findTableKeys(function, locators));
                return largeColdKeys.getBounds(view).getMaxBound();
            });
            long[] counts = getCounts(cut, keys);
            return new Cut.LocatedKeys(
                    IntStream.range(0, counts.length)
                            .mapToObj(index -> new KeyCount(keys.get(index), counts[index]))
                            .toList(),
                    maxOmittedCount);
        });
    }

    private boolean prepareLocatorIndexes(CountView view, Locators function) {
        boolean areReady = true;
        for (TableCounts table : view.getTables()) {
            areReady &= table.getDictionary()
                    .getLocatorIndex()
                    .prepareQueries(function, task -> context.directory().startTask(Executors.callable(task)));
        }
        return areReady;
    }

    private long[] getCounts(CutScope cut, List<Key> keys) {
        return readCut(cut, view -> {
            KnownCounts known = getKnownCounts(view);
            long[] counts = new long[keys.size()];
            var missingIndexes = new IntArrayList();
            KnownCounts.Range[] ranges = {};
            for (int index = 0; index < counts.length; index++) {
                if (index % KnownCounts.GROUP_SIZE == 0) {
                    ranges = known.getRanges(
                            keys.subList(index, Math.min(counts.length, index + KnownCounts.GROUP_SIZE)));
                }
                KnownCounts.Range range = ranges[index % KnownCounts.GROUP_SIZE];
                Long count = known.findCount(keys.get(index), range);
                counts[index] = count == null ? range.lower() : count;
                if (count == null) {
                    missingIndexes.add(index);
                }
            }
            view.releaseTables();
            long[] missingCounts = coldCounts.readCounts(
                    view, missingIndexes.intStream().mapToObj(keys::get).toList());
            for (int index = 0; index < missingCounts.length; index++) {
                counts[missingIndexes.getInt(index)] += missingCounts[index];
            }
            return counts;
        });
    }

    private LargestKeySearch startSearch(CountView view, KeySelection.Query query) throws IOException {
        view.releaseTables();
        if (scanTask != null && scanTask.isDone()) {
            finishedScan = scanTask.getResult();
            runningScan = null;
            scanTask = null;
        }
        return new LargestKeySearch(
                query,
                largeColdKeys.selectKeys(view, query.threshold(), getMaxKeptKeys()),
                getMaxKeptKeys(),
                scanTask != null);
    }

    /** Returns how many keys a search may keep for later ones. It lets the tracked keys grow by a quarter, whatever the other rankings take. */
    private KeyLimit getMaxKeptKeys() {
        KeyLimit tracked = trackedKeys.max(previousTrackedKeys);
        long extraCount = context.shares().getMaxExtraKeys();
        long neededCount = Math.max(2L * k.getAsInt(), 5L * tracked.keyCount() / 4);
        return new KeyLimit(
                (int) Math.min(Integer.MAX_VALUE, neededCount + extraCount),
                5 * tracked.keyBytes() / 4 + Limits.BYTES_PER_UNIT * extraCount + Key.MAX_LENGTH);
    }

    private Cut.LargestKeys repeatWithLookups(
            CutScope cut, LargestKeySearch search, Function<KnownCounts, Cut.LargestKeys> pass) {
        while (true) {
            Cut.LargestKeys result = readCut(cut, view -> pass.apply(getKnownCounts(view)));
            List<Key> missingKeys = search.takeMissingKeys();
            if (missingKeys.isEmpty()) {
                return result;
            }
            search.addCounts(missingKeys, getCounts(cut, missingKeys));
        }
    }

    /** A scan's largest keys are of use only if the cuts that follow it add little. */
    private boolean isScanUseful(CountView view) {
        boolean isCutStable = grownEntryCount < KeyScan.MAX_EXTRA_KEYS / 4 || failureCount >= FAILURES_PER_HELD_CUT;
        return finishedScan == null || isCutStable || finishedScan.isWorthRepeating(view);
    }

    private KeyScan runScan(KeyScan scan) throws IOException {
        do {
            context.directory().checkOpen();
        } while (readLatestCut(scan::readStep));
        return scan;
    }

    private KnownCounts getKnownCounts(CountView view) {
        return new KnownCounts(view, context.hasher(), largeColdKeys.getBounds(view), finishedScan, coldCounts);
    }

    /** Keeps a scan from running between the steps of {@code query}. */
    private <T> T runExclusively(Supplier<T> query) {
        lock.lock();
        try {
            return query.get();
        } finally {
            lock.unlock();
        }
    }

    private <T> T readCut(CutScope cut, Step<T> step) {
        try {
            return readLatestCut(view -> {
                if (!view.scope().equals(cut)) {
                    throw new IllegalStateException(
                            "the cut at watermark=" + cut.watermark() + " was replaced by a later one");
                }
                return step.run(view);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the cold counts", e);
        }
    }

    private <T> T readLatestCut(Step<T> step) throws IOException {
        lock.lock();
        try (CountView view = viewOpener.get()) {
            if (!view.scope().equals(scope)) {
                scope = view.scope();
                grownEntryCount = 0;
                failureCount = 0;
                previousTrackedKeys = trackedKeys;
                trackedKeys = KeyLimit.ZERO;
            }
            for (TableCounts.Update update : view.updates()) {
                if (update.startsFromZero() || !update.changes().isEmpty()) {
                    applyUpdate(update);
                }
            }
            streamScans().forEach(scan -> scan.discardObsoleteKeys(view));
            return step.run(view);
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
}
