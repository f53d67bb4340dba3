package io.edgetopk.site.storage.dedup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Arrays;

/**
 * The saved offsets of one source, for the duration of one batch or log record. It holds a few pages at a time.
 *
 * <p>They form a skip list of {@link OffsetPage}s. Each page is a sender, so the older ones move to disk, and no range is ever
 * forgotten. A full page moves its lowest values to new pages, and each page is named by its end, which is the floor of the next.
 * The level above lists those ends, so a lookup reads one page of each level.
 *
 * <p>Releases up to 0.5.0 wrote only level 0. A lookup follows their floors, and lists the pages that it passes.
 */
public final class CountedOffsets {
    public static final int MAX_RANGES_PER_PAGE = 4096;

    /** Beyond this size of the sender table, a few ranges bring no page from disk back into memory. */
    private static final long MAX_LOADING_TABLE_BYTES = 12 << 20;

    /** A page that is at most this many times as long as its increment is loaded in any case. */
    private static final int MAX_LOADING_RATIO = 4;

    /** The newest and the latest page of four levels. */
    private static final int CACHED_PAGE_COUNT = 8;

    public enum Result {
        NEW,
        REPEATED,
        /** Format version 1 has dropped the ranges around the offset. */
        UNKNOWN
    }

    private final SenderTable table;
    private final Sender source;
    private final int maxRangesPerPage;
    private final long maxLoadingTableBytes;
    private final Object2ObjectLinkedOpenHashMap<Sender, long[]> cachedStates =
            new Object2ObjectLinkedOpenHashMap<>(CACHED_PAGE_COUNT);

    /** That of the latest call of {@link #findOffset}. */
    private OffsetPage latestPage = new OffsetPage(0, new long[1]);

    public CountedOffsets(SenderTable table, Sender source) {
        this(table, source, MAX_RANGES_PER_PAGE, MAX_LOADING_TABLE_BYTES);
    }

    /** {@code maxRangesPerPage} is even. */
    CountedOffsets(SenderTable table, Sender source, int maxRangesPerPage, long maxLoadingTableBytes) {
        this.table = table;
        this.source = source;
        this.maxRangesPerPage = maxRangesPerPage;
        this.maxLoadingTableBytes = maxLoadingTableBytes;
    }

    /** Ascending offsets read each page once. No range may be added between two calls. */
    public Result findOffset(long offset) throws IOException {
        if (offset < latestPage.getFloor() || offset >= latestPage.end()) {
            latestPage = findPage(0, offset);
        }
        return latestPage.isDropped() ? Result.UNKNOWN : latestPage.contains(offset) ? Result.REPEATED : Result.NEW;
    }

    /** {@code ranges} is as {@link OffsetRanges#toArray} returns it. A range that spans pages is added to each. */
    public void addRanges(long[] ranges) throws IOException {
        long doneOffset = 0;
        for (int index = 0; index < ranges.length; ) {
            OffsetPage page = findPage(0, Math.max(doneOffset, ranges[index]));
            LongArrayList increment = LongArrayList.of(OffsetPage.INCREMENT);
            for (; index < ranges.length && ranges[index] < page.end(); index += 2) {
                increment.add(Math.max(doneOffset, ranges[index]));
                increment.add(Math.min(page.end(), ranges[index + 1]));
                if (ranges[index + 1] > page.end()) {
                    break;
                }
            }
            addIncrement(page, increment.toLongArray());
            doneOffset = page.end();
        }
    }

    /** Adds ranges as format version 1 did, which drops the lowest ones of a full page. */
    public static void addRangesAndTruncate(SenderStates states, Sender source, long[] ranges) throws IOException {
        var increment = new LongArrayList(ranges);
        increment.add(0, OffsetPage.INCREMENT);
        long[] state = OffsetPage.addRanges(states.getState(source), increment.toLongArray());
        int start = Math.max(0, state.length - 1 - 2 * MAX_RANGES_PER_PAGE);
        states.putState(source, Arrays.copyOfRange(state, start, state.length));
    }

    /** One batch can touch thousands of pages, so a page stays on disk unless it is the newest or must be split. */
    private void addIncrement(OffsetPage page, long[] increment) throws IOException {
        Sender sender = Sender.forPage(source, 0, page.end());
        long[] state = OffsetPage.addRanges(page.state(), increment);
        boolean isWorthLoading = page.end() == OffsetPage.HEAD || state.length > 1 + 2 * maxRangesPerPage;
        if (table.isInMemory(sender)
                || state.length <= MAX_LOADING_RATIO * increment.length
                || (isWorthLoading && table.getUsedBytes() < maxLoadingTableBytes)) {
            putPage(0, page.end(), state);
        } else {
            table.putIncrement(sender, increment);
            cachedStates.remove(sender);
        }
    }

    private OffsetPage findPage(int level, long offset) throws IOException {
        OffsetPage page = readPage(level, OffsetPage.HEAD);
        if (offset < page.getFloor()) {
            OffsetPage index = findPage(level + 1, offset);
            int position = index.findIndexAbove(offset);
            if (position < index.state().length) {
                page = readPage(level, index.state()[position]);
            }
        }
        while (offset < page.getFloor()) {
            addPageEnd(level + 1, page.getFloor());
            page = readPage(level, page.getFloor());
        }
        return page;
    }

    /** Lists a page of the level below, which is not listed yet. */
    private void addPageEnd(int level, long end) throws IOException {
        OffsetPage index = findPage(level, end - 1);
        var state = new LongArrayList(index.state());
        state.add(index.findIndexAbove(end), end);
        putPage(level, index.end(), state.toLongArray());
    }

    private void putPage(int level, long end, long[] state) throws IOException {
        var newEnds = new LongArrayList();
        int start = 0;
        // The last value that moves becomes the floor of the rest.
        for (; state.length - 1 - start > 2 * maxRangesPerPage; start += maxRangesPerPage) {
            int last = start + maxRangesPerPage;
            putState(Sender.forPage(source, level, state[last]), Arrays.copyOfRange(state, start, last + 1));
            newEnds.add(state[last]);
        }
        putState(Sender.forPage(source, level, end), Arrays.copyOfRange(state, start, state.length));
        for (long newEnd : newEnds.toLongArray()) {
            addPageEnd(level + 1, newEnd);
        }
    }

    private void putState(Sender sender, long[] state) {
        table.putState(sender, state);
        cachedStates.remove(sender);
    }

    private OffsetPage readPage(int level, long end) throws IOException {
        Sender sender = Sender.forPage(source, level, end);
        long[] state = cachedStates.getAndMoveToLast(sender);
        if (state == null) {
            state = table.getState(sender);
            if (cachedStates.size() == CACHED_PAGE_COUNT) {
                cachedStates.removeFirst();
            }
            cachedStates.put(sender, state);
        }
        return new OffsetPage(end, state);
    }
}
