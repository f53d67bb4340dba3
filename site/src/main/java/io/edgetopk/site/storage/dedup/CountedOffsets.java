package io.edgetopk.site.storage.dedup;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The offsets of one source that were counted, while a batch adds to them.
 *
 * <p>They form a linked list of {@link OffsetRanges} pages, newest first. A full page moves its lowest ranges to a new
 * page, which is named by the offset where it ends. Each page is a sender, so the older ones move to disk, and no range
 * is ever forgotten.
 */
public final class CountedOffsets {
    public static final int MAX_RANGES_PER_PAGE = 4096;

    public enum Result {
        NEW,
        REPEATED,
        /** Format version 1 has dropped the ranges around the offset. */
        UNKNOWN
    }

    private final SenderStates states;
    private final Sender source;
    /** The pages that have been read, by their floor. */
    private final NavigableMap<Long, OffsetRanges> pages = new TreeMap<>();

    public CountedOffsets(SenderStates states, Sender source) throws IOException {
        this.states = states;
        this.source = source;
        addPage(states.getState(source));
    }

    /** Adds the range of an event unless its start offset is covered. */
    public Result addIfNew(long start, long end) throws IOException {
        while (start < pages.firstKey()) {
            long[] state = states.getState(Sender.forOlderRanges(source, pages.firstKey()));
            if (state.length == 1) {
                return Result.UNKNOWN;
            }
            addPage(state);
        }
        return pages.floorEntry(start).getValue().addIfNew(start, end) ? Result.NEW : Result.REPEATED;
    }

    /** Returns the start and the end of each added range, page by page. */
    public List<long[]> getAddedRanges() {
        return pages.values().stream()
                .map(OffsetRanges::getAddedRanges)
                .filter(ranges -> ranges.length > 0)
                .toList();
    }

    /** Adds one element of {@link #getAddedRanges()} to the state of {@code source}. */
    public static void addRanges(SenderStates states, Sender source, long[] ranges) throws IOException {
        Sender sender = source;
        long[] state = states.getState(sender);
        while (ranges[0] < state[0]) {
            sender = Sender.forOlderRanges(source, state[0]);
            state = states.getState(sender);
        }
        state = OffsetRanges.addRanges(state, ranges);
        int start = 0;
        // The end of the last range that moves becomes the floor of the rest.
        for (; state.length - 1 - start > 2 * MAX_RANGES_PER_PAGE; start += MAX_RANGES_PER_PAGE) {
            int end = start + MAX_RANGES_PER_PAGE;
            states.putState(Sender.forOlderRanges(source, state[end]), Arrays.copyOfRange(state, start, end + 1));
        }
        states.putState(sender, Arrays.copyOfRange(state, start, state.length));
    }

    /** Adds ranges as format version 1 did, which drops the lowest ones of a full page. */
    public static void addRangesAndTruncate(SenderStates states, Sender source, long[] ranges) throws IOException {
        long[] state = OffsetRanges.addRanges(states.getState(source), ranges);
        int start = Math.max(0, state.length - 1 - 2 * MAX_RANGES_PER_PAGE);
        states.putState(source, Arrays.copyOfRange(state, start, state.length));
    }

    private void addPage(long[] state) {
        pages.put(state[0], new OffsetRanges(state));
    }
}
