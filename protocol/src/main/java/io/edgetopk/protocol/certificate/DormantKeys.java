package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of the dormant keys of one ranking. Each site keeps the offset of each of its dormant keys, so
 * this class needs only one record a key, however many sites hold an offset for it.
 *
 * <p>Invariant: a key's holders are the sites whose certificate has an offset for it, and its total is at least the sum
 * of those offsets. It is larger after a holder has lost offsets that {@link SiteOffsets} lacks, so it is never a lower bound.
 * Only names are dormant.
 *
 * <table>
 *   <caption>States of a key at one site</caption>
 *   <tr><th>state<th>its bound<th>next
 *   <tr><td>untracked<td>the border<td>tracked, when it passes the border or a plan names it
 *   <tr><td>tracked<td>its entry<td>untracked, below the border; dormant, when it is unwatched and idle, and the site has too many entries or a plan asks
 *   <tr><td>dormant<td>its offset<td>tracked, when it exceeds its offset or a plan names it; untracked, when the site starts a new stream
 * </table>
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

    /** The same groups by their first key, so that a verification visits only the highest. */
    private final NavigableMap<DormantKey, NavigableSet<DormantKey>> sortedGroups = new TreeMap<>(RANKING_ORDER);

    private final SiteOffsets siteOffsets = new SiteOffsets();

    /** The sites that {@link #removeHolder} has left without an offset. A merged site is removed again in every verification. */
    private final BitSet removedSites = new BitSet();

    private long capacityUnits;

    /** The names by the value of their locator, once {@link #locators} is known. */
    private final Int2ObjectOpenHashMap<List<Key>> namesByLocator = new Int2ObjectOpenHashMap<>();

    private @Nullable Locators locators;

    /** Returns an instance without keys, for {@link #restoreKey}. A site's index is that in {@code siteIds}. */
    public static DormantKeys createForSites(List<String> siteIds) {
        DormantKeys keys = new DormantKeys();
        siteIds.forEach(siteId -> keys.siteIndexes.put(siteId, keys.siteIndexes.size()));
        return keys;
    }

    /** Adds a stored key, whose offsets at the sites with the indexes {@code holders} sum to at most {@code total}. */
    public void restoreKey(Key key, long total, BitSet holders) {
        add(key, total, holders);
        updateLocatorIndex(key);
    }

    /** Sets lower bounds on a restored key's offsets, by site index. */
    public void restoreSiteOffsets(Key key, float[] offsets) {
        siteOffsets.addKey(key);
        for (int index = 0; index < offsets.length; index++) {
            siteOffsets.setOffset(key, index, getSiteCount(), (long) offsets[index]);
        }
    }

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
    public void applyReport(
            String siteId, boolean startsStream, List<KeyCount> reactivations, List<KeyCount> deactivations) {
        for (KeyCount reactivation : reactivations) {
            checkRange(
                    "offset",
                    reactivation.count(),
                    0,
                    startsStream
                            ? -1
                            : findOffsetBound(siteId, reactivation.key()).orElse(-1));
        }
        for (KeyCount deactivation : deactivations) {
            if (deactivation.key().isLocator()) {
                throw new MalformedDataException("the report gives an offset to a locator");
            }
            DormantKey record = records.get(deactivation.key());
            checkRange("offset", deactivation.count(), 0, Verifier.MAX_KEY_SUM - (record == null ? 0 : record.total()));
            if (!startsStream && findOffsetBound(siteId, deactivation.key()).isPresent()) {
                throw new MalformedDataException("the report gives a dormant key a second offset");
            }
        }
        if (startsStream) {
            removeHolder(siteId);
        }
        reactivations.forEach(reactivation -> update(reactivation.key(), -reactivation.count(), siteId, false));
        for (KeyCount deactivation : deactivations) {
            if (!records.containsKey(deactivation.key())) {
                siteOffsets.addKey(deactivation.key());
            }
            update(deactivation.key(), deactivation.count(), siteId, true);
        }
    }

    /** Returns true if {@code key} is dormant, and a lost site's offset cannot be subtracted from its total. */
    public boolean lacksSiteOffsets(Key key) {
        return records.containsKey(key) && !siteOffsets.hasKey(key);
    }

    /** Keeps at most {@code maxOffsetCount} of the sites' single offsets: those of the keys with the highest totals. */
    public void trimSiteOffsets(long maxOffsetCount) {
        siteOffsets.trimTo(
                maxOffsetCount / Math.max(1, getSiteCount()),
                key -> Objects.requireNonNull(records.get(key)).total());
    }

    /** Forgets that a site has offsets. The totals keep those whose sizes are unknown here. */
    public void removeHolder(String siteId) {
        int siteIndex = findSiteIndex(siteId);
        if (siteIndex >= 0 && !removedSites.get(siteIndex)) {
            BitSet removed = new BitSet();
            removed.set(siteIndex);
            groups.entrySet().stream()
                    .filter(group -> group.getKey().get(siteIndex))
                    .flatMap(group -> group.getValue().stream())
                    .toList()
                    .forEach(record ->
                            update(record.key(), -siteOffsets.sumOffsets(record.key(), removed), siteId, false));
            removedSites.set(siteIndex);
        }
    }

    /** Gives each of the two sites the offsets of the other. */
    public void swapSites(String firstId, String secondId) {
        List<String> siteIds = List.copyOf(siteIndexes.keySet());
        siteIndexes.clear();
        for (String siteId : siteIds) {
            siteIndexes.put(
                    siteId.equals(firstId) ? secondId : siteId.equals(secondId) ? firstId : siteId, siteIndexes.size());
        }
    }

    /** Fixes the state now. The result encodes it on any thread, and asks for the writer anew before each key. */
    public Consumer<Supplier<BitWriter>> captureSnapshot() {
        Consumer<Supplier<BitWriter>> capturedOffsets = siteOffsets.captureSnapshot(getSiteCount());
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
            capturedOffsets.accept(writers);
        };
    }

    public static DormantKeys readSnapshot(BitReader reader) {
        DormantKeys keys = createForSites(reader.readList(reader::readString));
        for (int groupCount = reader.readInt("group count"); groupCount > 0; groupCount--) {
            BitSet holders = BitSet.valueOf(reader.readBytes());
            for (int keyCount = reader.readInt("key count"); keyCount > 0; keyCount--) {
                long total = reader.readUnsigned();
                keys.add(reader.readKey(), total, holders);
            }
        }
        keys.siteOffsets.readSnapshot(reader, keys.getSiteCount());
        return keys;
    }

    /** Returns an upper bound on the sum of each key's offsets at {@code siteIds}, if one of those has an offset. */
    public Map<Key, Long> sumOffsets(Set<String> siteIds) {
        BitSet counted = new BitSet();
        BitSet excluded = new BitSet();
        siteIndexes.forEach((siteId, index) -> (siteIds.contains(siteId) ? counted : excluded).set(index));
        return records.values().stream()
                .filter(record -> record.holders().intersects(counted))
                .collect(Collectors.toMap(DormantKey::key, record -> getTotalWithout(record, excluded)));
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

    /** Makes {@code newLocators} the function by which {@link #findByLocator} finds names. */
    void indexBy(Locators newLocators) {
        if (!newLocators.equals(locators)) {
            locators = newLocators;
            namesByLocator.clear();
            records.keySet().forEach(this::updateLocatorIndex);
        }
    }

    List<DormantKey> findByLocator(Key locator) {
        List<Key> names = namesByLocator.get(locator.getLocatorValue());
        return names == null
                ? List.of()
                : names.stream()
                        .map(name -> Objects.requireNonNull(records.get(name)))
                        .toList();
    }

    private void updateLocatorIndex(Key name) {
        if (locators != null) {
            int value = locators.computeValue(name);
            List<Key> names = new ArrayList<>(namesByLocator.getOrDefault(value, List.of()));
            names.remove(name);
            if (records.containsKey(name)) {
                names.add(name);
            }
            if (names.isEmpty()) {
                namesByLocator.remove(value);
            } else {
                namesByLocator.put(value, List.copyOf(names));
            }
        }
    }

    /** Returns an upper bound on the sum of the key's offsets at the sites other than the excluded ones. */
    long getTotalWithout(DormantKey record, BitSet excludedSiteIndexes) {
        return record.total() - siteOffsets.sumOffsets(record.key(), excludedSiteIndexes);
    }

    /** Returns the keys of each set of holders, by descending total and then by key, in the order of their first keys. */
    Collection<NavigableSet<DormantKey>> getGroups() {
        return sortedGroups.values();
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
            removeFromGroup(old);
        }
        int siteIndex = siteIndexes.computeIfAbsent(siteId, unused -> siteIndexes.size());
        holders.set(siteIndex, isHolder);
        removedSites.clear(siteIndex);
        if (holders.isEmpty()) {
            siteOffsets.removeKey(key);
        } else {
            siteOffsets.setOffset(key, siteIndex, getSiteCount(), isHolder ? totalChange : 0);
            add(key, (old == null ? 0 : old.total()) + totalChange, holders);
        }
        if (old == null || holders.isEmpty()) {
            updateLocatorIndex(key);
        }
    }

    private void removeFromGroup(DormantKey record) {
        NavigableSet<DormantKey> group = Objects.requireNonNull(groups.get(record.holders()));
        sortedGroups.remove(group.first());
        group.remove(record);
        if (group.isEmpty()) {
            groups.remove(record.holders());
        } else {
            sortedGroups.put(group.first(), group);
        }
    }

    private void add(Key key, long total, BitSet holders) {
        NavigableSet<DormantKey> group = groups.computeIfAbsent(holders, unused -> new TreeSet<>(RANKING_ORDER));
        DormantKey record = new DormantKey(
                key, total, group.isEmpty() ? holders : group.first().holders());
        if (!group.isEmpty()) {
            sortedGroups.remove(group.first());
        }
        group.add(record);
        sortedGroups.put(group.first(), group);
        records.put(key, record);
        capacityUnits += Limits.getCapacityUnits(key);
    }
}
