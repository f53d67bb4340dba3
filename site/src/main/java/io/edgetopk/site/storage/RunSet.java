package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A map on disk: a log-structured merge tree with size-tiered merging.
 *
 * <p>Spills are numbered from 0. A run is named by the half-open range of the spills that it holds, so a merge needs no
 * manifest: recovery takes the widest runs that cover the spills which the snapshot counts.
 */
final class RunSet implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSet.class);
    /** A run is merged with all newer ones when they are together this many times its size. */
    private static final double MERGE_SIZE_RATIO = 2.5;

    private record Merge(List<Run> inputs, BackgroundTask<String> task) {}

    private final StoreDirectory directory;
    private final String prefix;
    private final BinaryOperator<long[]> combiner;
    /** Oldest first. */
    private final List<Run> runs = new ArrayList<>();

    private long spillCount;
    private @Nullable Merge merge;

    /** The {@code combiner} takes the older and the newer values of one key. */
    RunSet(StoreDirectory directory, String prefix, BinaryOperator<long[]> combiner) {
        this.directory = directory;
        this.prefix = prefix;
        this.combiner = combiner;
    }

    /** Opens the runs of the first {@code expectedSpillCount} spills. */
    void openRuns(long expectedSpillCount) throws IOException {
        List<String> names = directory.listFiles(prefix);
        while (spillCount < expectedSpillCount) {
            String widest = names.stream()
                    .filter(name -> getFirstSpill(name) == spillCount && getEndSpill(name) <= expectedSpillCount)
                    .reduce((narrower, wider) -> wider)
                    .orElseThrow(() -> new CorruptDataException(
                            "file " + prefix + StoreDirectory.formatNumber(spillCount) + "-* is missing"));
            runs.add(Run.open(directory.getDisk(), widest));
            spillCount = getEndSpill(widest);
        }
    }

    List<Run> getRuns() {
        return runs;
    }

    long getSpillCount() {
        return spillCount;
    }

    String getNextSpillName() {
        return formatName(spillCount, spillCount + 1);
    }

    /** Adds the file that was written under {@link #getNextSpillName()}. */
    void addNextSpill() throws IOException {
        runs.add(Run.open(directory.getDisk(), getNextSpillName()));
        spillCount++;
    }

    long @Nullable [] findValues(int hash, byte[] key) throws IOException {
        long[] combined = null;
        for (Run run : runs) {
            long[] values = run.findValues(hash, key);
            if (values != null) {
                combined = combined == null ? values : combiner.apply(combined, values);
            }
        }
        return combined;
    }

    RunCursor openCursor() throws IOException {
        return openCursor(runs);
    }

    /** Installs a finished merge. Returns true if the runs have changed. */
    boolean collectMerge() throws IOException {
        Merge finished = merge;
        if (finished == null || !finished.task().isDone()) {
            return false;
        }
        merge = null;
        String name;
        try {
            name = finished.task().getResult();
        } catch (CorruptDataException e) {
            throw e;
        } catch (IOException e) {
            LOGGER.warn("cannot merge {} files, will retry: {}", prefix, e.getMessage());
            return false;
        }
        runs.add(runs.indexOf(finished.inputs().get(0)), Run.open(directory.getDisk(), name));
        runs.removeAll(finished.inputs());
        for (Run input : finished.inputs()) {
            input.close();
        }
        directory.deleteInBackground(
                finished.inputs().stream().map(Run::getName).toList());
        return true;
    }

    void startMergeIfDue() throws IOException {
        long remainingBytes = runs.stream().mapToLong(Run::getSize).sum();
        for (int i = 0; merge == null && i < runs.size(); i++) {
            long inputBytes = remainingBytes;
            remainingBytes -= runs.get(i).getSize();
            if (remainingBytes >= MERGE_SIZE_RATIO * (double) runs.get(i).getSize()
                    && directory.hasSpaceFor(inputBytes)) {
                List<Run> inputs = List.copyOf(runs.subList(i, runs.size()));
                String name = formatName(getFirstSpill(inputs.get(0).getName()), spillCount);
                merge = new Merge(inputs, directory.startTask(() -> {
                    Run.writeAndSync(directory, name, openCursor(inputs), inputBytes);
                    return name;
                }));
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Run run : runs) {
            run.close();
        }
    }

    private RunCursor openCursor(List<Run> inputs) throws IOException {
        return new MergingCursor(inputs.stream().map(Run::openCursor).toList(), combiner);
    }

    private String formatName(long firstSpill, long endSpill) {
        return prefix + StoreDirectory.formatNumber(firstSpill) + "-" + StoreDirectory.formatNumber(endSpill);
    }

    private long getFirstSpill(String name) {
        return StoreDirectory.parseNumber(name, prefix.length());
    }

    private static long getEndSpill(String name) {
        return StoreDirectory.parseNumber(name, name.lastIndexOf('-') + 1);
    }
}
