package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.StoreDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A map on disk: a log-structured merge tree with size-tiered merging.
 *
 * <p>Spills are numbered from 0. A run is named by the half-open range of the spills that it holds, so a merge needs no
 * manifest: recovery takes the widest runs that cover the spills which the snapshot names.
 *
 * <p>Only the writer thread changes the set, but any thread may call {@link #retainRuns}.
 */
public final class RunSet implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSet.class);
    /** A run is merged with all newer ones when they together have this many times its entries. */
    private static final double MERGE_SIZE_RATIO = 2.5;

    /** Runs that expire are not merged unless they are more than this, which an hour's window does not reach. */
    private static final int MAX_EXPIRING_RUN_COUNT = 64;

    /**
     * Which data is still needed.
     *
     * @param firstPane a run whose newest pane is before it has expired
     * @param maxPaneSpan runs are merged only if their newest panes are this close, so that they still expire soon
     * @param filter removes the values that are not needed, and returns null if none is left
     */
    public record Retention(long firstPane, long maxPaneSpan, Function<long[], long @Nullable []> filter) {
        public static final Retention ALL = new Retention(0, 0, values -> values);
    }

    private record Merge(List<Run> inputs, BackgroundTask<String> task) {}

    private final StoreDirectory directory;
    private final String prefix;
    private final BinaryOperator<long[]> combiner;
    private final ColumnSelector selector;
    private final IntSupplier maxListedHashes;
    /** Oldest first. The list is replaced, never changed. */
    private List<Run> runs = List.of();

    private long spillCount;

    /** A merge of old runs can take hours, so newer runs are merged meanwhile. The inputs are disjoint. */
    private final List<Merge> merges = new ArrayList<>();

    private volatile boolean closed;

    /** The {@code combiner} takes the older and the newer values of one key. See {@link LargeCounts#limitForRun} for {@code maxListedHashes}. */
    public RunSet(
            StoreDirectory directory,
            String prefix,
            BinaryOperator<long[]> combiner,
            ColumnSelector selector,
            IntSupplier maxListedHashes) {
        this.maxListedHashes = maxListedHashes;
        this.selector = selector;
        this.directory = directory;
        this.prefix = prefix;
        this.combiner = combiner;
    }

    /** Opens the runs of the spills from {@code firstSpill} to before {@code endSpill}. */
    public void openRuns(long firstSpill, long endSpill) throws IOException {
        List<String> names = firstSpill < endSpill ? directory.listFiles(prefix) : List.of();
        for (spillCount = firstSpill; spillCount < endSpill; ) {
            addRun(names.stream()
                    .filter(name -> Run.parseFirstSpill(name) == spillCount && Run.parseEndSpill(name) <= endSpill)
                    .reduce((narrower, wider) -> wider)
                    .orElseThrow(() -> new CorruptDataException(
                            "file " + prefix + StoreDirectory.formatNumber(spillCount) + "-* is missing")));
        }
    }

    /** Returns the runs that have not expired at {@code firstPane}. The caller releases each. */
    public synchronized List<Run> retainRuns(long firstPane) {
        List<Run> retained = new ArrayList<>(runs.size());
        for (Run run : runs) {
            if (run.getNewestPane() >= firstPane) {
                run.retain();
                retained.add(run);
            }
        }
        return retained;
    }

    public List<Run> getRuns() {
        return runs;
    }

    public long getSpillCount() {
        return spillCount;
    }

    public String getNextSpillName() {
        return formatName(spillCount, spillCount + 1);
    }

    /** Adds the file that was written under {@link #getNextSpillName()}. */
    public void addNextSpill() throws IOException {
        addRun(getNextSpillName());
    }

    /** Returns the number of the first spill that is needed from {@code firstPane} on, or that a merge reads. */
    public long findFirstNeededSpill(long firstPane) {
        return runs.stream()
                .filter(run -> run.getNewestPane() >= firstPane || isMerging(run))
                .mapToLong(Run::getFirstSpill)
                .findFirst()
                .orElse(spillCount);
    }

    /** Deletes the runs before {@code firstSpill}, after a snapshot that does not name them has been saved. */
    public void deleteRunsBefore(long firstSpill) throws IOException {
        replaceRuns(runs.stream().filter(run -> run.getEndSpill() <= firstSpill).toList(), List.of());
    }

    /** Replaces each run whose panes are all before {@code firstPane} with an empty one, which a snapshot may still name. */
    public void emptyRunsBefore(long firstPane) throws IOException {
        collectMerges();
        for (Run run : merges.isEmpty() ? runs : List.<Run>of()) {
            if (run.hasOnlyEntriesBefore(firstPane)) {
                try {
                    RunWriter.writeAndSync(directory, run.getName(), () -> null, 0, 0);
                } catch (IOException e) {
                    LOGGER.debug("cannot empty {}, will retry", run.getName(), e);
                    return;
                }
                swapRuns(List.of(run), List.of(openRun(run.getName())));
            }
        }
    }

    /** Returns the entries of {@code oldestFirst}, with the values of each key combined. */
    public RunCursor openCursor(List<Run> oldestFirst) throws IOException {
        return new MergingCursor(
                oldestFirst.stream()
                        .map(run -> run.openCursor(Integer.MIN_VALUE, Integer.MAX_VALUE))
                        .toList(),
                combiner);
    }

    /** Combines the values of each key in {@code oldestFirst}. An element is null if no run has that key. */
    public long[][] findValues(List<Run> oldestFirst, List<RunKey> keysByHash) throws IOException {
        long[][] combined = new long[keysByHash.size()][];
        for (Run run : oldestFirst) {
            long[][] values = run.findValues(keysByHash);
            for (int index = 0; index < values.length; index++) {
                if (values[index] != null) {
                    combined[index] =
                            combined[index] == null ? values[index] : combiner.apply(combined[index], values[index]);
                }
            }
        }
        return combined;
    }

    /** Installs the finished merges. Returns true if the runs have changed. */
    public boolean collectMerges() throws IOException {
        boolean hasChanged = false;
        for (int index = merges.size() - 1; index >= 0; index--) {
            if (merges.get(index).task().isDone()) {
                hasChanged |= installMerge(merges.remove(index));
            }
        }
        return hasChanged;
    }

    private boolean installMerge(Merge finished) throws IOException {
        String name;
        try {
            name = finished.task().getResult();
        } catch (CorruptDataException e) {
            throw e;
        } catch (IOException e) {
            LOGGER.warn("cannot merge {} files, will retry: {}", prefix, e.getMessage());
            return false;
        }
        List<Run> output = List.of(openRun(name));
        if (finished.inputs().size() == 1) {
            swapRuns(finished.inputs(), output); // It has replaced its input's file.
        } else {
            replaceRuns(finished.inputs(), output);
        }
        return true;
    }

    /** Takes the next run out of a shared file that has keys of a deleted ranking, unless a merge is running. */
    public void startPurgeIfDue(Retention retention, IntPredicate isRankingDeleted) throws IOException {
        if (runs.stream().noneMatch(run -> run.hasKeysOfDeletedRanking(isRankingDeleted))) {
            return;
        }
        emptyRunsBefore(retention.firstPane()); // A snapshot may delete those at any time.
        for (Run run : runs) {
            if (merges.isEmpty()
                    && run.hasKeysOfDeletedRanking(isRankingDeleted)
                    && run.getNewestPane() >= retention.firstPane()
                    && directory.hasSpaceFor(run.getDataSize())) {
                startMerge(List.of(run), retention);
            }
        }
    }

    public void startMergeIfDue(Retention retention) throws IOException {
        if (retention.maxPaneSpan() > 0 && runs.size() <= MAX_EXPIRING_RUN_COUNT) {
            return;
        }
        List<Run> inputs = List.of();
        long newerBytes = 0;
        long newerEntryCount = 0;
        long minPane = Long.MAX_VALUE;
        long maxPane = 0;
        long mergingBytes = runs.stream()
                .filter(this::isMerging)
                .mapToLong(Run::getDataSize)
                .sum();
        for (int index = runs.size() - 1; index >= 0 && !isMerging(runs.get(index)); index--) {
            Run run = runs.get(index);
            minPane = Math.min(minPane, run.getNewestPane());
            maxPane = Math.max(maxPane, run.getNewestPane());
            if (minPane < retention.firstPane() || maxPane - minPane > retention.maxPaneSpan()) {
                break;
            }
            if (newerBytes > 0
                    && newerEntryCount >= MERGE_SIZE_RATIO * (double) run.getEntryCount()
                    && directory.hasSpaceFor(mergingBytes + newerBytes + run.getDataSize())) {
                inputs = runs.subList(index, runs.size());
            }
            newerBytes += run.getDataSize();
            newerEntryCount += run.getEntryCount();
        }
        if (!inputs.isEmpty()) {
            startMerge(inputs, retention);
        }
    }

    /** Aborts the merges, and deletes all files in the background. */
    public void closeAndDelete() {
        closed = true;
        List<Merge> aborted = List.copyOf(merges);
        List<Run> deleted = runs;
        runs = List.of();
        directory.startTask(() -> {
            aborted.forEach(merge -> merge.task().waitUntilDone());
            releaseRuns(deleted);
            for (String name : directory.listFiles(prefix)) {
                directory.getDisk().deleteFile(name);
            }
            return deleted;
        });
    }

    /** The directory must be closed first, which ends a merge. */
    @Override
    public void close() throws IOException {
        releaseRuns(runs);
    }

    public static void releaseRuns(List<Run> released) throws IOException {
        for (Run run : released) {
            run.release();
        }
    }

    private void startMerge(List<Run> inputs, Retention retention) {
        String name = formatName(
                inputs.get(0).getFirstSpill(), inputs.get(inputs.size() - 1).getEndSpill());
        long newestPane = inputs.stream().mapToLong(Run::getNewestPane).max().orElseThrow();
        long maxEntryCount = inputs.stream().mapToLong(Run::getEntryCount).sum();
        merges.add(new Merge(inputs, directory.startTask(() -> {
            RunCursor merged = openCursor(inputs);
            RunWriter.writeAndSync(directory, name, () -> readNextNeeded(merged, retention), maxEntryCount, newestPane);
            return name;
        })));
    }

    private boolean isMerging(Run run) {
        return merges.stream().anyMatch(merge -> merge.inputs().contains(run));
    }

    private @Nullable RunEntry readNextNeeded(RunCursor entries, Retention retention) throws IOException {
        for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
            if (closed) {
                throw new IOException("the runs are deleted");
            }
            long[] values = retention.filter().apply(entry.values());
            if (values != null) {
                return new RunEntry(entry.hash(), entry.key(), values);
            }
        }
        return null;
    }

    private Run openRun(String name) throws IOException {
        return Run.open(directory.getDisk(), name, selector, maxListedHashes.getAsInt());
    }

    private void addRun(String name) throws IOException {
        replaceRuns(List.of(), List.of(openRun(name)));
        spillCount = Run.parseEndSpill(name);
    }

    private void replaceRuns(List<Run> removed, List<Run> added) throws IOException {
        // Closing the last descriptor of a deleted file can take seconds, so the files are closed first.
        swapRuns(removed, added);
        directory.deleteInBackground(removed.stream().map(Run::getName).toList());
    }

    private void swapRuns(List<Run> removed, List<Run> added) throws IOException {
        synchronized (this) {
            runs = Stream.concat(runs.stream().filter(run -> !removed.contains(run)), added.stream())
                    .sorted(Comparator.comparingLong(Run::getFirstSpill))
                    .toList();
        }
        releaseRuns(removed);
    }

    private String formatName(long firstSpill, long endSpill) {
        return prefix + StoreDirectory.formatNumber(firstSpill) + "-" + StoreDirectory.formatNumber(endSpill);
    }
}
