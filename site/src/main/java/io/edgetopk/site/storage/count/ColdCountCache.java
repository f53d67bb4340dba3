package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.SharedLimit;
import io.edgetopk.site.storage.run.RunKey;
import io.edgetopk.site.storage.run.RunSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks up keys in a ranking's runs. For a recently used key it reads only the runs that are new. Not thread-safe. */
final class ColdCountCache {
    /** About 60,000 keys besides the tracked ones. */
    static final long SPARE_BYTES = 16 << 20;

    private static final long ENTRY_OVERHEAD_BYTES = 176;

    /** The counts of a key's later panes are kept as one sum, so it is read again once these have expired. */
    private static final int MAX_SEPARATE_PANES = 64;

    /** Bounds the values that are in memory at once. Those of one key take up to 86 kB. */
    private static final int KEYS_PER_READ = 256;

    /** A key's count in the first {@code spillCount} spills, for the cuts that start by {@code maxFirstPane}. */
    private record Entry(ColdCount count, long spillCount, long maxFirstPane) {}

    /** {@code base} has the key's count in the spills that need not be read. */
    private record Lookup(int index, Key key, RunKey runKey, Entry base) {}

    private static final Entry EMPTY_ENTRY = new Entry(new ColdCount(0), 0, Long.MAX_VALUE);

    private final CountContext context;
    private final RunSet runSet;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final SharedLimit.Account account;
    private long maxBytes = SPARE_BYTES;
    private long usedBytes;

    ColdCountCache(CountContext context, RunSet runSet) {
        this.context = context;
        this.runSet = runSet;
        account = context.shares().getColdCounts().openAccount();
    }

    /** Each tick reads {@code trackedKeys} in the same order, so a smaller cache would evict each before its next use. */
    void ensureCapacity(List<Key> trackedKeys) {
        maxBytes = Math.max(maxBytes, SPARE_BYTES + estimateBytes(trackedKeys));
        evictEntries();
    }

    /** Returns how much the cache can hold now besides the tracked keys. */
    long getSpareBytes() {
        return Math.min(SPARE_BYTES, account.getAllowance() - (maxBytes - SPARE_BYTES));
    }

    /** Leaves the memory to the other rankings. Any thread may call it. */
    void close() {
        account.close();
    }

    static long estimateBytes(Collection<Key> keys) {
        return keys.stream().mapToLong(key -> estimateBytes(key, EMPTY_ENTRY)).sum();
    }

    boolean containsKey(Key key) {
        return entries.containsKey(key);
    }

    /** Returns the part of the key's count at the view's cut that is in runs, or null if that takes a read. */
    @Nullable
    Long findCount(CountView view, Key key) {
        Entry entry = findEntry(view, key);
        return entry != null && entry.spillCount() == view.spillCount()
                ? entry.count().getSealed(view.scope())
                : null;
    }

    /** Reads that part for each of {@code keys}. Keys that share a block share its decompression. Needs no table. */
    long[] readCounts(CountView view, List<Key> keys) throws IOException {
        Map<Long, List<Lookup>> lookupsByFirstSpill = new TreeMap<>();
        for (int index = 0; index < keys.size(); index++) {
            Key key = keys.get(index);
            Entry cached = findEntry(view, key);
            Entry base = cached != null && endsBetweenRuns(view, cached) ? cached : EMPTY_ENTRY;
            byte[] bytes = key.toByteArray();
            lookupsByFirstSpill
                    .computeIfAbsent(base.spillCount(), unused -> new ArrayList<>())
                    .add(new Lookup(index, key, new RunKey(context.hasher().computeHash(bytes), bytes), base));
        }
        long[] counts = new long[keys.size()];
        for (Map.Entry<Long, List<Lookup>> group : lookupsByFirstSpill.entrySet()) {
            List<Lookup> lookups = group.getValue();
            lookups.sort(Comparator.comparingInt(lookup -> lookup.runKey().hash()));
            for (int start = 0; start < lookups.size(); start += KEYS_PER_READ) {
                readRuns(
                        view,
                        group.getKey(),
                        lookups.subList(start, Math.min(lookups.size(), start + KEYS_PER_READ)),
                        counts);
            }
        }
        return counts;
    }

    private void readRuns(CountView view, long firstSpill, List<Lookup> lookups, long[] counts) throws IOException {
        context.lookupCount().addAndGet(lookups.size());
        long[][] values = runSet.findValues(
                view.runs().stream()
                        .filter(run -> run.getEndSpill() > firstSpill)
                        .toList(),
                lookups.stream().map(Lookup::runKey).toList());
        for (int index = 0; index < values.length; index++) {
            Lookup lookup = lookups.get(index);
            ColdCount count = lookup.base()
                    .count()
                    .retainPanes(pane -> pane >= view.scope().firstPane());
            count = values[index] == null ? count : count.add(ColdCount.fromValues(values[index]));
            counts[lookup.index()] = count.getSealed(view.scope());
            long joinedPane =
                    view.scope().endPane() == Long.MAX_VALUE ? count.findPaneAfter(MAX_SEPARATE_PANES) : Long.MAX_VALUE;
            putEntry(
                    lookup.key(),
                    new Entry(
                            joinedPane == Long.MAX_VALUE ? count : count.joinPanesFrom(joinedPane),
                            view.spillCount(),
                            Math.min(joinedPane, lookup.base().maxFirstPane())));
        }
        evictEntries();
    }

    private @Nullable Entry findEntry(CountView view, Key key) {
        Entry entry = entries.get(key);
        return entry != null && view.scope().firstPane() <= entry.maxFirstPane() ? entry : null;
    }

    /** Returns false if a merge has joined spills that {@code entry} includes with later ones. */
    private static boolean endsBetweenRuns(CountView view, Entry entry) {
        return view.runs().stream()
                .noneMatch(run -> run.getFirstSpill() < entry.spillCount() && entry.spillCount() < run.getEndSpill());
    }

    private void putEntry(Key key, Entry entry) {
        Entry previous = entries.put(key, entry);
        usedBytes += estimateBytes(key, entry) - (previous == null ? 0 : estimateBytes(key, previous));
    }

    private void evictEntries() {
        long allowedBytes = usedBytes == 0 ? 0 : Math.min(maxBytes, account.getAllowance());
        for (var eldest = entries.entrySet().iterator(); usedBytes > allowedBytes; eldest.remove()) {
            Map.Entry<Key, Entry> removed = eldest.next();
            usedBytes -= estimateBytes(removed.getKey(), removed.getValue());
        }
        account.setUsage(usedBytes);
    }

    private static long estimateBytes(Key key, Entry entry) {
        return ENTRY_OVERHEAD_BYTES + key.getLength() + entry.count().getHeapBytes();
    }
}
