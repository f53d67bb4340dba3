package io.edgetopk.protocol.ranking;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rankings of a cluster. The replicated state holds it, and each site saves a copy, from which a cluster that has
 * lost all coordinator disks recovers it.
 *
 * <p>A calendar ranking has a second, internal entry with a {@link Window.Closing}, which proves its final answers.
 * Sites always count it, but it has certificates only while its period is due. Each running query is an internal entry with a {@link
 * Window.Past}. The settings of the retained records are one with a {@link Window.Retention}, whose id lasts until they are purged.
 *
 * @param version increases with each change, also across rebuilds
 * @param allEntries the rankings in order of creation, and the internal entries
 * @param builtInFollowsOptions true while the leader's options set {@code k} and {@code exactCounts} of the built-in
 *     ranking, which they do until an operator changes it through the API
 * @param sites by id, those that have been reset, retired, merged or revoked. Each has a revision of its own, and does not affect {@code version}.
 * @param revokedTokenIds the named tokens that were revoked, which a restored backup must not admit again. The set only grows, and
 *     does not affect {@code version} either.
 */
public record RankingCatalog(
        int version,
        List<Entry> allEntries,
        boolean builtInFollowsOptions,
        SortedMap<String, SiteEntry> sites,
        SortedSet<Long> revokedTokenIds) {
    /** The id of the ranking that a new cluster has. */
    public static final int BUILT_IN_ID = 0;

    public static final int MAX_RANKINGS = 256;

    /** The queries that can run at a time. */
    public static final int MAX_QUERIES = 10;

    /** The limit with the internal entries. */
    public static final int MAX_ENTRIES = 2 * MAX_RANKINGS + MAX_QUERIES + 1;

    public static final String RETENTION_NAME = "/records";

    /** It precedes the id of a query in the name of its entry. */
    public static final String QUERY_PREFIX = "/query/";

    /** No name of a ranking has a slash. */
    private static final String CLOSING_SUFFIX = "/closing";

    public static final long UNKNOWN_TIME = 0;

    /** A reachable site has applied a new retention after this time, by its own clock and the resolution of its times. */
    private static final long RETENTION_START_DELAY_MS = 5000;

    public static final RankingCatalog INITIAL = new RankingCatalog(
            0,
            List.of(new Entry(
                    BUILT_IN_ID,
                    RankingDefinition.DEFAULT_NAME,
                    RankingDefinition.createDefault(RankingDefinition.DEFAULT_K, false))),
            true);

    /**
     * One ranking. Its id, which is not negative, tells it from a deleted ranking of the same name.
     *
     * @param createdAtMs the leader's wall clock, or {@link #UNKNOWN_TIME} for an imported ranking that has none
     * @param absentWatermarks of a ranking over all time: by id, the certified watermarks of the sites that were unreachable at its
     *     creation, from which a rebuilt cluster knows their gaps
     * @param countedFromMs every event from this time on is counted, or is in its site's gap. It is {@code createdAtMs} without a backfill.
     * @param isCreationTimeConfirmed true if the sites' clocks show that {@code createdAtMs} is not ahead
     */
    public record Entry(
            int id,
            String name,
            RankingDefinition definition,
            long createdAtMs,
            Map<String, Long> absentWatermarks,
            long countedFromMs,
            boolean isCreationTimeConfirmed) {
        public Entry(
                int id,
                String name,
                RankingDefinition definition,
                long createdAtMs,
                Map<String, Long> absentWatermarks) {
            this(id, name, definition, createdAtMs, absentWatermarks, createdAtMs, false);
        }

        public Entry(int id, String name, RankingDefinition definition, long createdAtMs) {
            this(id, name, definition, createdAtMs, Map.of());
        }

        public Entry(int id, String name, RankingDefinition definition) {
            this(id, name, definition, UNKNOWN_TIME);
        }

        public boolean hasBackfill() {
            return countedFromMs < createdAtMs;
        }

        public boolean isInternal() {
            return definition.window() instanceof Window.Closing
                    || !definition.window().isLogged();
        }

        /** Returns when the ranking is deleted, or {@link Long#MAX_VALUE} if it has no time to live. */
        public long getExpiryTimeMs() {
            return definition.ttlMs() == RankingDefinition.NO_TTL ? Long.MAX_VALUE : createdAtMs + definition.ttlMs();
        }

        /** Returns the id under which a site keeps the counts. */
        public int getCountsId() {
            return definition.window() instanceof Window.Closing closing ? closing.countsId() : id;
        }

        /** A site stays in a ranking whose labels it has lost, so that its earlier events stay counted. */
        public boolean includesSite(Map<String, String> labels, Set<Integer> retainedCountsIds) {
            return definition.selectsSite(labels) || retainedCountsIds.contains(getCountsId());
        }

        private Entry withDefinition(RankingDefinition next) {
            return new Entry(id, name, next, createdAtMs, absentWatermarks, countedFromMs, isCreationTimeConfirmed);
        }

        /** Returns an internal entry of the same ranking. */
        private Entry deriveEntry(int newId, String newName, RankingDefinition next) {
            return new Entry(newId, newName, next, createdAtMs, Map.of(), countedFromMs, isCreationTimeConfirmed);
        }
    }

    public RankingCatalog {
        allEntries = List.copyOf(allEntries);
    }

    public RankingCatalog(int version, List<Entry> allEntries, boolean builtInFollowsOptions) {
        this(version, allEntries, builtInFollowsOptions, Collections.emptySortedMap(), Collections.emptySortedSet());
    }

    /** Returns the catalog in which {@code added} replace any entries of the same sites. */
    public RankingCatalog withSites(Collection<SiteEntry> added) {
        if (added.isEmpty()) {
            return this;
        }
        SortedMap<String, SiteEntry> updated = new TreeMap<>(sites);
        added.forEach(site -> updated.put(site.siteId(), site));
        return new RankingCatalog(
                version,
                allEntries,
                builtInFollowsOptions,
                Collections.unmodifiableSortedMap(updated),
                revokedTokenIds);
    }

    /** Returns the catalog with {@code addedIds} among its {@link #revokedTokenIds}. */
    public RankingCatalog withRevokedTokens(Collection<Long> addedIds) {
        if (revokedTokenIds.containsAll(addedIds)) {
            return this;
        }
        SortedSet<Long> updated = new TreeSet<>(revokedTokenIds);
        updated.addAll(addedIds);
        return new RankingCatalog(
                version, allEntries, builtInFollowsOptions, sites, Collections.unmodifiableSortedSet(updated));
    }

    /** Returns the entries by which {@code other} is {@linkplain #isOutdatedBy outdated}, and those with a later revocation. */
    public List<SiteEntry> findSitesNewerThan(RankingCatalog other) {
        return sites.values().stream()
                .filter(site ->
                        other.isOutdatedBy(site) || site.revokedBeforeMs() > other.getRevokedBeforeMs(site.siteId()))
                .toList();
    }

    /** Returns true if this catalog lacks {@code site}, has it in an earlier revision, or lacks its merge. */
    public boolean isOutdatedBy(SiteEntry site) {
        SiteEntry known = sites.get(site.siteId());
        return known == null
                || known.revision() < site.revision()
                || (site.merge() != null && known.merge() == null && findMerge(site.logId()) == null);
    }

    /** Returns true if this catalog has a change that {@code other} lacks. In one history, no site's catalog is ahead of the cluster's. */
    public boolean isAheadOf(RankingCatalog other) {
        return isNewerThan(other)
                || !other.revokedTokenIds.containsAll(revokedTokenIds)
                || sites.values().stream().anyMatch(site -> site.isAheadOf(other.getSite(site.siteId())));
    }

    /** Returns the entry of any site, which is {@link SiteEntry#createEmpty} if the catalog has none. */
    public SiteEntry getSite(String siteId) {
        SiteEntry entry = sites.get(siteId);
        return entry == null ? SiteEntry.createEmpty(siteId) : entry;
    }

    /** Returns {@link SiteEntry#revokedBeforeMs} of any site. */
    public long getRevokedBeforeMs(String siteId) {
        SiteEntry entry = sites.get(siteId);
        return entry == null ? SiteEntry.NOT_REVOKED : entry.revokedBeforeMs();
    }

    public @Nullable RegisteredMerge findMerge(long logId) {
        return sites.values().stream()
                .filter(site -> site.logId() == logId && site.merge() != null)
                .findFirst()
                .map(SiteEntry::merge)
                .orElse(null);
    }

    /** Returns the entries that have certificates. */
    public List<Entry> entries() {
        return allEntries.stream()
                .filter(entry -> !(entry.definition().window() instanceof Window.Closing closing) || closing.isDue())
                .filter(entry -> !(entry.definition().window() instanceof Window.Retention))
                .toList();
    }

    /** Returns the entries that operators have defined. */
    public List<Entry> listRankings() {
        return allEntries.stream().filter(entry -> !entry.isInternal()).toList();
    }

    public List<Entry> listQueries() {
        return allEntries.stream()
                .filter(entry -> entry.definition().window() instanceof Window.Past)
                .toList();
    }

    /** Returns the entry of the retained records, unless the sites retain none. */
    public Optional<Entry> findRetention() {
        return findEntry(RETENTION_NAME);
    }

    /** Returns true if the sites retain every field that {@code definition} reads. */
    public boolean retainsFieldsOf(RankingDefinition definition) {
        return findRetention()
                .filter(retention ->
                        retention.definition().projection().keyFields().containsAll(definition.listFieldNames()))
                .isPresent();
    }

    /** Returns the catalog without the entries whose counts no log keeps. */
    public RankingCatalog selectLogged() {
        List<Entry> logged = allEntries.stream()
                .filter(entry -> entry.definition().window().isLogged())
                .toList();
        return new RankingCatalog(version, logged, builtInFollowsOptions, sites, revokedTokenIds);
    }

    /** Returns the catalog of a new cluster. */
    public static RankingCatalog createInitial(long createdAtMs) {
        Entry builtIn = INITIAL.allEntries.get(0);
        return new RankingCatalog(
                0, List.of(new Entry(builtIn.id(), builtIn.name(), builtIn.definition(), createdAtMs)), true);
    }

    /** Returns the rankings that count the new events of a site with {@code labels}. */
    public RankingCatalog selectForSite(Map<String, String> labels) {
        return selectForSite(labels, Set.of());
    }

    /** Returns the rankings that a site reports: those that select {@code labels}, and those of {@code retainedCountsIds}. */
    public RankingCatalog selectForSite(Map<String, String> labels, Set<Integer> retainedCountsIds) {
        List<Entry> selected = allEntries.stream()
                .filter(entry -> entry.includesSite(labels, retainedCountsIds))
                .toList();
        return new RankingCatalog(version, selected, builtInFollowsOptions);
    }

    public boolean isNewerThan(RankingCatalog other) {
        return version > other.version;
    }

    public Optional<Entry> findEntry(String name) {
        return allEntries.stream().filter(entry -> entry.name().equals(name)).findFirst();
    }

    /** Returns the internal entry of the calendar ranking {@code name}. */
    public Optional<Entry> findClosingEntry(String name) {
        return findEntry(name + CLOSING_SUFFIX);
    }

    public Optional<Window.Closing> findClosing(String name) {
        return findClosingEntry(name)
                .map(entry -> (Window.Closing) entry.definition().window());
    }

    /** Returns the closing period of each calendar ranking, by that ranking's id. */
    public SortedMap<Integer, Window.Closing> collectClosings() {
        SortedMap<Integer, Window.Closing> closings = new TreeMap<>();
        listRankings()
                .forEach(entry -> findClosing(entry.name()).ifPresent(closing -> closings.put(entry.id(), closing)));
        return closings;
    }

    public boolean containsId(int id) {
        return allEntries.stream().anyMatch(entry -> entry.id() == id);
    }

    /** Returns the catalog with a new ranking, or with new settings for the ranking that has this name. */
    public RankingCatalog withRanking(int newVersion, String name, RankingDefinition definition, long createdAtMs) {
        Optional<Entry> existing = findEntry(name);
        RankingCatalog updated = withEntry(
                newVersion,
                existing.map(old -> old.withDefinition(definition))
                        .orElseGet(() -> new Entry(
                                createId(newVersion, definition),
                                name,
                                definition,
                                createdAtMs,
                                Map.of(),
                                computeCountedFromMs(definition, createdAtMs),
                                false)));
        if (!(definition.window() instanceof Window.Calendar calendar) || calendar.zoneRules() == null) {
            return updated;
        } else if (existing.isEmpty()) {
            return updated.withClosing(newVersion, name, calendar, calendar.getStartMs(createdAtMs), false);
        }
        return findClosing(name)
                .map(old -> updated.withClosing(newVersion, name, calendar, old.startMs(), old.isDue()))
                .orElse(updated);
    }

    /** Adds what the state machine knows at the creation of the ranking {@code name}. */
    public RankingCatalog withCreation(String name, Map<String, Long> absentWatermarks, boolean isTimeConfirmed) {
        Entry entry = findEntry(name).orElseThrow();
        return withEntry(
                version,
                new Entry(
                        entry.id(),
                        name,
                        entry.definition(),
                        entry.createdAtMs(),
                        absentWatermarks,
                        entry.countedFromMs(),
                        isTimeConfirmed));
    }

    /** Gives the ranking {@code name} the window {@code calendar}, and a new internal entry for the period at {@code startMs}. */
    public RankingCatalog withClosing(
            int newVersion, String name, Window.Calendar calendar, long startMs, boolean isDue) {
        Entry previous = findEntry(name).orElseThrow();
        Entry ranking = previous.withDefinition(previous.definition().withWindow(calendar));
        int id = createId(newVersion, ranking.definition());
        int countsId = findClosingEntry(name).map(Entry::getCountsId).orElse(id);
        RankingDefinition closing =
                ranking.definition().withWindow(new Window.Closing(calendar, countsId, startMs, isDue));
        return withEntry(newVersion, ranking)
                .withEntry(newVersion, ranking.deriveEntry(id, name + CLOSING_SUFFIX, closing));
    }

    /** Gives the closing entry of the ranking {@code name} the id that it has in {@code previous}, if it is due there. */
    public RankingCatalog withDueClosingId(String name, RankingCatalog previous) {
        if (previous.findClosing(name).filter(Window.Closing::isDue).isEmpty()) {
            return this;
        }
        Entry closing = findClosingEntry(name).orElseThrow();
        int id = previous.findClosingEntry(name).orElseThrow().id();
        return withEntry(version, closing.deriveEntry(id, closing.name(), closing.definition()));
    }

    public RankingCatalog withoutRanking(int newVersion, String name) {
        List<Entry> remaining = allEntries.stream()
                .filter(entry -> !entry.name().equals(name) && !entry.name().equals(name + CLOSING_SUFFIX))
                .toList();
        return new RankingCatalog(newVersion, remaining, builtInFollowsOptions, sites, revokedTokenIds);
    }

    public void write(BitWriter writer) {
        writer.writeUnsigned(version);
        writer.writeList(allEntries, entry -> {
            writer.writeUnsigned(entry.id());
            writer.writeString(entry.name());
            entry.definition().write(writer);
            writer.writeLong(entry.createdAtMs());
            writer.writeList(new TreeMap<>(entry.absentWatermarks()).entrySet(), absent -> {
                writer.writeString(absent.getKey());
                writer.writeUnsigned(absent.getValue());
            });
            writer.writeUnsigned(entry.createdAtMs() - entry.countedFromMs());
            writer.writeBoolean(entry.isCreationTimeConfirmed());
        });
        writer.writeBoolean(builtInFollowsOptions);
        writer.writeList(sites.values(), site -> site.write(writer));
        writer.writeList(revokedTokenIds, writer::writeLong);
    }

    public static RankingCatalog read(BitReader reader) {
        int version = reader.readInt("catalog version", 0, Integer.MAX_VALUE - 1);
        List<Entry> entries = reader.readList(() -> readEntry(reader));
        checkRange("ranking count", entries.size(), 0, MAX_ENTRIES);
        if (entries.stream().map(Entry::id).distinct().count() < entries.size()
                || entries.stream().map(Entry::name).distinct().count() < entries.size()) {
            throw new MalformedDataException("the catalog repeats the id or the name of a ranking");
        }
        return new RankingCatalog(version, entries, reader.readBoolean())
                .withSites(reader.readList(() -> SiteEntry.read(reader)))
                .withRevokedTokens(reader.getFormatVersion() >= 6 ? reader.readList(reader::readLong) : List.of());
    }

    public static void writeCountsIds(BitWriter writer, Set<Integer> countsIds) {
        writer.writeList(new TreeSet<>(countsIds), writer::writeUnsigned);
    }

    public static Set<Integer> readCountsIds(BitReader reader) {
        return Set.copyOf(reader.readList(() -> reader.readInt("counts id")));
    }

    private static Entry readEntry(BitReader reader) {
        int id = reader.readInt("ranking id");
        String name = reader.readString();
        RankingDefinition definition = RankingDefinition.read(reader);
        long createdAtMs = reader.readLong();
        return new Entry(
                id,
                name,
                definition,
                createdAtMs,
                readWatermarks(reader),
                createdAtMs - reader.readUnsigned(),
                reader.readBoolean());
    }

    private static Map<String, Long> readWatermarks(BitReader reader) {
        Map<String, Long> watermarks = new TreeMap<>();
        for (int count = reader.readInt("absent site count"); count > 0; count--) {
            watermarks.put(reader.readString(), reader.readUnsigned());
        }
        return watermarks;
    }

    private RankingCatalog withEntry(int newVersion, Entry entry) {
        List<Entry> updated = new ArrayList<>(allEntries);
        findEntry(entry.name())
                .ifPresentOrElse(old -> updated.set(updated.indexOf(old), entry), () -> updated.add(entry));
        return new RankingCatalog(
                newVersion, updated, builtInFollowsOptions && entry.id() != BUILT_IN_ID, sites, revokedTokenIds);
    }

    /** Returns the earliest time that both a new ranking's backfill and the retained records reach. */
    private long computeCountedFromMs(RankingDefinition definition, long createdAtMs) {
        if (!definition.window().isLogged() || !retainsFieldsOf(definition)) {
            return createdAtMs;
        }
        Entry retention = findRetention().orElseThrow();
        long retainedFromMs = Math.max(
                retention.createdAtMs() + RETENTION_START_DELAY_MS,
                retention.definition().window().getStartMs(createdAtMs));
        long requestedFromMs = Math.max(
                definition.computeBackfillStartMs(createdAtMs),
                definition.window().getStartMs(createdAtMs));
        return Math.min(createdAtMs, Math.max(retainedFromMs, requestedFromMs));
    }

    /**
     * A cluster that is restored from an old disk can repeat a catalog version. The id depends on the definition too,
     * so that a site does not take the counts of one ranking for those of another.
     */
    private int createId(int newVersion, RankingDefinition definition) {
        int id = (newVersion * 0x9E3779B1 ^ Arrays.hashCode(definition.toBytes())) & Integer.MAX_VALUE;
        List<Integer> countsIds = allEntries.stream().map(Entry::getCountsId).toList();
        while (id == BUILT_IN_ID || containsId(id) || countsIds.contains(id)) {
            id = (id + 1) & Integer.MAX_VALUE;
        }
        return id;
    }
}
