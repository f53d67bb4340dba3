package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunSet;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks up keys in a ranking's runs. For a recently used key it reads only the runs that are new. Not thread-safe. */
final class ColdCountCache {
    /** About 60,000 keys besides the tracked ones. */
    private static final long SPARE_BYTES = 16 << 20;

    private static final long ENTRY_OVERHEAD_BYTES = 176;

    /** A key's count in the first {@code spillCount} spills. */
    private record Entry(ColdCount count, long spillCount) {}

    private final CountContext context;
    private final RunSet runSet;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long maxBytes = SPARE_BYTES;
    private long usedBytes;

    ColdCountCache(CountContext context, RunSet runSet) {
        this.context = context;
        this.runSet = runSet;
    }

    /** Each tick reads {@code trackedKeys} in the same order, so a smaller cache would evict each before its next use. */
    void ensureCapacity(List<Key> trackedKeys) {
        var entry = new Entry(new ColdCount(0), 0);
        long trackedBytes =
                trackedKeys.stream().mapToLong(key -> estimateBytes(key, entry)).sum();
        maxBytes = Math.max(maxBytes, SPARE_BYTES + trackedBytes);
    }

    boolean containsKey(Key key) {
        return entries.containsKey(key);
    }

    /** Returns the part of the key's count at the view's cut that is in runs. */
    long getCount(CountView view, Key key) throws IOException {
        if (view.runs().isEmpty()) {
            return 0;
        }
        Entry entry = entries.get(key);
        if (entry == null || entry.spillCount() != view.spillCount()) {
            entry = new Entry(readCount(view, key, entry), view.spillCount());
            putEntry(key, entry);
        }
        return entry.count().getSealed(view.scope());
    }

    private ColdCount readCount(CountView view, Key key, @Nullable Entry cached) throws IOException {
        List<Run> runs = view.runs();
        var count = new ColdCount(0);
        if (cached != null) {
            List<Run> newer = runs.stream()
                    .filter(run -> run.getEndSpill() > cached.spillCount())
                    .toList();
            if (newer.stream().allMatch(run -> run.getFirstSpill() >= cached.spillCount())) {
                runs = newer;
                count = cached.count().retainPanes(pane -> pane >= view.scope().firstPane());
            }
        }
        context.lookupCount().incrementAndGet();
        byte[] bytes = key.toByteArray();
        long[] values = runSet.findValues(runs, context.hasher().computeHash(bytes), bytes);
        return values == null ? count : count.add(ColdCount.fromValues(values));
    }

    private void putEntry(Key key, Entry entry) {
        Entry previous = entries.put(key, entry);
        usedBytes += estimateBytes(key, entry) - (previous == null ? 0 : estimateBytes(key, previous));
        for (var eldest = entries.entrySet().iterator(); usedBytes > maxBytes; eldest.remove()) {
            Map.Entry<Key, Entry> removed = eldest.next();
            usedBytes -= estimateBytes(removed.getKey(), removed.getValue());
        }
    }

    private static long estimateBytes(Key key, Entry entry) {
        return ENTRY_OVERHEAD_BYTES + key.getLength() + entry.count().getHeapBytes();
    }
}
