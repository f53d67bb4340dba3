package io.edgetopk.site.storage.run;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Merges cursors, and combines the values of a key from the oldest cursor to the newest. */
public final class MergingCursor implements RunCursor {
    private record Head(RunEntry entry, int cursorIndex) implements Comparable<Head> {
        @Override
        public int compareTo(Head other) {
            int order = RunEntry.ORDER.compare(entry, other.entry);
            return order != 0 ? order : Integer.compare(cursorIndex, other.cursorIndex);
        }
    }

    private final List<RunCursor> cursors;
    private final BinaryOperator<long[]> combiner;
    private final PriorityQueue<Head> heads = new PriorityQueue<>();

    public MergingCursor(List<RunCursor> oldestFirst, BinaryOperator<long[]> combiner) throws IOException {
        this.cursors = oldestFirst;
        this.combiner = combiner;
        for (int i = 0; i < cursors.size(); i++) {
            advanceCursor(i);
        }
    }

    @Override
    public @Nullable RunEntry readNext() throws IOException {
        if (heads.isEmpty()) {
            return null;
        }
        RunEntry entry = removeHead();
        while (!heads.isEmpty() && RunEntry.ORDER.compare(heads.element().entry(), entry) == 0) {
            entry = new RunEntry(
                    entry.hash(),
                    entry.key(),
                    combiner.apply(entry.values(), removeHead().values()));
        }
        return entry;
    }

    private RunEntry removeHead() throws IOException {
        Head head = heads.remove();
        advanceCursor(head.cursorIndex());
        return head.entry();
    }

    private void advanceCursor(int cursorIndex) throws IOException {
        RunEntry entry = cursors.get(cursorIndex).readNext();
        if (entry != null) {
            heads.add(new Head(entry, cursorIndex));
        }
    }
}
