package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of the dormant keys of one ranking. Each site keeps the offset of each of its dormant keys, so
 * this class needs only one record a key, however many sites hold an offset for it.
 *
 * <p>Invariant: a key's holders are the sites whose certificate has an offset for it, and its total is at least the sum
 * of those offsets. It is larger after a holder has lost its offsets, so it is never a lower bound.
 */
public final class DormantKeys {
    /** {@code holders} has the index of each site with an offset. It is shared between records, and never modified. */
    record DormantKey(Key key, long total, BitSet holders) {}

    private static final Comparator<DormantKey> RANKING_ORDER =
            Comparator.comparingLong(DormantKey::total).reversed().thenComparing(DormantKey::key);

    private final Map<String, Integer> siteIndexes = new LinkedHashMap<>();
    private final Map<Key, DormantKey> records = new HashMap<>();

    /** Keys with the same holders have the same borders in their bounds, so their order is that of their totals. */
    private final Map<BitSet, NavigableSet<DormantKey>> groups = new HashMap<>();

    private long capacityUnits;

    public int getKeyCount() {
        return records.size();
    }

    /** Returns the capacity that the keys take, in the units of {@link Limits#getCapacityUnits}. */
    public long getCapacityUnits() {
        return capacityUnits;
    }

    /** Returns an upper bound on the offset of {@code key} at a site, or nothing if the site has none. */
    public OptionalLong findOffsetBound(String siteId, Key key) {
        DormantKey record = records.get(key);
        int siteIndex = findSiteIndex(siteId);
        return record != null && siteIndex >= 0 && record.holders().get(siteIndex)
                ? OptionalLong.of(record.total())
                : OptionalLong.empty();
    }

    /**
     * Records the changes of one report of a site, or none if it throws.
     *
     * @param startsStream true if the site has discarded all its earlier offsets
     * @throws MalformedDataException if the changes contradict the site's earlier reports
     */
    public void applyReport(String siteId, boolean startsStream, List<KeyCount> wakes, List<KeyCount> sleeps) {
        for (KeyCount wake : wakes) {
            checkRange(
                    "offset",
                    wake.count(),
                    0,
                    startsStream ? -1 : findOffsetBound(siteId, wake.key()).orElse(-1));
        }
        for (KeyCount sleep : sleeps) {
            DormantKey record = records.get(sleep.key());
            checkRange("offset", sleep.count(), 0, Verifier.MAX_TOTAL - (record == null ? 0 : record.total()));
            if (!startsStream && findOffsetBound(siteId, sleep.key()).isPresent()) {
                throw new MalformedDataException("the report gives a dormant key a second offset");
            }
        }
        if (startsStream) {
            removeHolder(siteId);
        }
        wakes.forEach(wake -> update(wake.key(), -wake.count(), siteId, false));
        sleeps.forEach(sleep -> update(sleep.key(), sleep.count(), siteId, true));
    }

    /** Forgets that a site has offsets. Their sizes are unknown here, so the totals keep them. */
    public void removeHolder(String siteId) {
        int siteIndex = findSiteIndex(siteId);
        if (siteIndex >= 0) {
            groups.entrySet().stream()
                    .filter(group -> group.getKey().get(siteIndex))
                    .flatMap(group -> group.getValue().stream())
                    .toList()
                    .forEach(record -> update(record.key(), 0, siteId, false));
        }
    }

    /** Fixes the state now. The result encodes it on any thread, and asks for the writer anew before each key. */
    public Consumer<Supplier<BitWriter>> captureSnapshot() {
        List<String> siteIds = List.copyOf(siteIndexes.keySet());
        List<List<DormantKey>> captured =
                groups.values().stream().map(List::copyOf).toList();
        return writers -> {
            BitWriter header = writers.get();
            header.writeList(siteIds, header::writeString);
            header.writeUnsigned(captured.size());
            captured.stream()
                    .sorted(Comparator.comparing(group -> group.get(0).key()))
                    .forEach(group -> writeGroup(writers, group));
        };
    }

    public static DormantKeys readSnapshot(BitReader reader) {
        DormantKeys keys = new DormantKeys();
        reader.readList(reader::readString).forEach(siteId -> keys.siteIndexes.put(siteId, keys.siteIndexes.size()));
        for (int groupCount = reader.readInt("group count"); groupCount > 0; groupCount--) {
            BitSet holders = BitSet.valueOf(reader.readBytes());
            for (int keyCount = reader.readInt("key count"); keyCount > 0; keyCount--) {
                long total = reader.readUnsigned();
                keys.add(reader.readKey(), total, holders);
            }
        }
        return keys;
    }

    /** Returns -1 for a site that has never had an offset. */
    int findSiteIndex(String siteId) {
        return siteIndexes.getOrDefault(siteId, -1);
    }

    int getSiteCount() {
        return siteIndexes.size();
    }

    @Nullable
    DormantKey find(Key key) {
        return records.get(key);
    }

    /** Returns the keys of each set of holders, by descending total and then by key. */
    Collection<NavigableSet<DormantKey>> getGroups() {
        return groups.values();
    }

    private static void writeGroup(Supplier<BitWriter> writers, List<DormantKey> group) {
        BitWriter writer = writers.get();
        writer.writeBytes(group.get(0).holders().toByteArray());
        writer.writeUnsigned(group.size());
        for (DormantKey record : group) {
            writer = writers.get();
            writer.writeUnsigned(record.total());
            writer.writeKey(record.key());
        }
    }

    private void update(Key key, long totalChange, String siteId, boolean isHolder) {
        DormantKey old = records.remove(key);
        BitSet holders = new BitSet();
        if (old != null) {
            holders.or(old.holders());
            capacityUnits -= Limits.getCapacityUnits(key);
            groups.computeIfPresent(
                    old.holders(), (unused, group) -> group.remove(old) && group.isEmpty() ? null : group);
        }
        holders.set(siteIndexes.computeIfAbsent(siteId, unused -> siteIndexes.size()), isHolder);
        if (!holders.isEmpty()) {
            add(key, (old == null ? 0 : old.total()) + totalChange, holders);
        }
    }

    private void add(Key key, long total, BitSet holders) {
        NavigableSet<DormantKey> group = groups.computeIfAbsent(holders, unused -> new TreeSet<>(RANKING_ORDER));
        DormantKey record = new DormantKey(
                key, total, group.isEmpty() ? holders : group.first().holders());
        group.add(record);
        records.put(key, record);
        capacityUnits += Limits.getCapacityUnits(key);
    }
}
