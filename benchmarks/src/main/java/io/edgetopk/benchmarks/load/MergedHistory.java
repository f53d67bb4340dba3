package io.edgetopk.benchmarks.load;

import io.edgetopk.workload.history.AnalysisSettings;
import io.edgetopk.workload.history.HistoryAnalyzer;
import io.edgetopk.workload.history.HistoryEntry;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.history.RunDescription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The history files of all processes of one run, merged by time. */
public final class MergedHistory implements Closeable {
    /** The span of history that is read from files while the oracle checks the span before it. */
    private static final long READ_AHEAD_MS = 5000;

    private record Cursor(HistoryReader reader, HistoryEntry entry) {}

    private final List<HistoryReader> readers = new ArrayList<>();
    private final Queue<Cursor> cursors = new PriorityQueue<>(
            Comparator.comparingLong(cursor -> cursor.entry().timeMs()));
    private final RunDescription run;

    /** @throws IOException if a file is unreadable, no file is a feeder's, or the feeders' workloads differ */
    public MergedHistory(List<Path> files) throws IOException {
        try {
            for (Path file : files) {
                HistoryReader reader = new HistoryReader(file);
                readers.add(reader);
                advanceReader(reader);
            }
            run = findCommonRun();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Replays the seeded streams against the history files of all processes of a run, for the selected rankings. */
    public static LoadReport analyzeFiles(
            List<Path> files, Predicate<String> isRankingSelected, AnalysisSettings settings, int threadCount)
            throws IOException {
        try (MergedHistory history = new MergedHistory(files)) {
            HistoryAnalyzer analyzer = new HistoryAnalyzer(history.getRun(), settings, threadCount);
            CompletableFuture<?> checking = CompletableFuture.completedFuture(null);
            long nextCheckMs = Long.MIN_VALUE;
            HistoryEntry entry;
            while ((entry = history.readEntry()) != null) {
                // The analyzer ignores the answers of a ranking that has no definition.
                if (entry instanceof HistoryEntry.Definition definition && !isRankingSelected.test(definition.name())) {
                    continue;
                }
                analyzer.accept(entry);
                long timeMs = entry.timeMs();
                if (timeMs >= nextCheckMs) {
                    nextCheckMs = timeMs + READ_AHEAD_MS;
                    checking.join();
                    checking = CompletableFuture.runAsync(() -> analyzer.checkRankings(timeMs));
                }
            }
            checking.join();
            return analyzer.finish();
        }
    }

    public RunDescription getRun() {
        return run;
    }

    /** Returns the earliest entry that has not been returned, or null at the end of all files. */
    public @Nullable HistoryEntry readEntry() throws IOException {
        Cursor cursor = cursors.poll();
        if (cursor == null) {
            return null;
        }
        advanceReader(cursor.reader());
        return cursor.entry();
    }

    private void advanceReader(HistoryReader reader) throws IOException {
        HistoryEntry entry = reader.readEntry();
        if (entry != null) {
            cursors.add(new Cursor(reader, entry));
        }
    }

    private RunDescription findCommonRun() throws IOException {
        RunDescription common = null;
        for (HistoryReader reader : readers) {
            RunDescription candidate = reader.getRun();
            if (common == null) {
                common = candidate;
            } else if (candidate != null && !candidate.equals(common)) {
                throw new IOException(
                        reader.getFile() + " has another workload or set of sites than the files before it");
            }
        }
        if (common == null) {
            throw new IOException("none of the files was written by `feed`");
        }
        return common;
    }

    @Override
    public void close() throws IOException {
        for (HistoryReader reader : readers) {
            reader.close();
        }
    }
}
