package io.edgetopk.workload.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The history files of all processes of one run, merged by time. */
public final class HistoryFiles implements Closeable {
    private record Cursor(HistoryReader reader, HistoryEntry entry) {}

    private final List<HistoryReader> readers = new ArrayList<>();
    private final Queue<Cursor> cursors = new PriorityQueue<>(
            Comparator.comparingLong(cursor -> cursor.entry().timeMs()));
    private final RunDescription run;

    /** @throws IOException if a file is unreadable, no file is a feeder's, or the feeders' workloads differ */
    public HistoryFiles(List<Path> files) throws IOException {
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
            throw new IOException("none of the files was written by `load feed`");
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
