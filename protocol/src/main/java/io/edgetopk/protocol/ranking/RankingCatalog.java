package io.edgetopk.protocol.ranking;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rankings of a cluster. The replicated state holds it, and each site saves a copy, from which a cluster that has
 * lost all coordinator disks recovers it.
 *
 * @param version increases with each change, also across rebuilds
 * @param entries in order of creation
 * @param builtInFollowsOptions true while the leader's options set {@code k} and {@code exactCounts} of the built-in
 *     ranking, which they do until an operator changes it through the API
 */
public record RankingCatalog(int version, List<Entry> entries, boolean builtInFollowsOptions) {
    /** The id of the ranking that a new cluster has, and the only one that a site of release 0.1 can report. */
    public static final int BUILT_IN_ID = 0;

    public static final int MAX_RANKINGS = 64;

    public static final long UNKNOWN_TIME = 0;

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
     * @param createdAtMs the leader's wall clock, or {@link #UNKNOWN_TIME} if it was created below feature level 3
     */
    public record Entry(int id, String name, RankingDefinition definition, long createdAtMs) {
        public Entry(int id, String name, RankingDefinition definition) {
            this(id, name, definition, UNKNOWN_TIME);
        }
    }

    public RankingCatalog {
        entries = List.copyOf(entries);
    }

    /** Returns the catalog of a new cluster. */
    public static RankingCatalog createInitial(long createdAtMs) {
        Entry builtIn = INITIAL.entries.get(0);
        return new RankingCatalog(
                0, List.of(new Entry(builtIn.id(), builtIn.name(), builtIn.definition(), createdAtMs)), true);
    }

    /** Returns the rankings that a site with {@code labels} counts and reports. */
    public RankingCatalog selectForSite(Map<String, String> labels) {
        List<Entry> selected = entries.stream()
                .filter(entry -> entry.definition().selectsSite(labels))
                .toList();
        return new RankingCatalog(version, selected, builtInFollowsOptions);
    }

    /** Of two copies of one version, the newer is the one that format version 2 has not reduced. */
    public boolean isNewerThan(RankingCatalog other) {
        return version > other.version
                || (version == other.version && getMinFormatVersion() > other.getMinFormatVersion());
    }

    /** Returns the oldest format version that keeps all of this catalog. */
    public int getMinFormatVersion() {
        return entries.stream()
                .mapToInt(entry ->
                        entry.createdAtMs() == UNKNOWN_TIME ? entry.definition().getMinFormatVersion() : 3)
                .reduce(2, Math::max);
    }

    public Optional<Entry> findEntry(String name) {
        return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
    }

    public boolean containsId(int id) {
        return entries.stream().anyMatch(entry -> entry.id() == id);
    }

    public RankingCatalog withRanking(int newVersion, String name, RankingDefinition definition) {
        return withRanking(newVersion, name, definition, UNKNOWN_TIME);
    }

    /** Returns the catalog with a new ranking, or with new settings for the ranking that has this name. */
    public RankingCatalog withRanking(int newVersion, String name, RankingDefinition definition, long createdAtMs) {
        Optional<Entry> existing = findEntry(name);
        Entry entry = existing.map(old -> new Entry(old.id(), name, definition, old.createdAtMs()))
                .orElseGet(() -> new Entry(createId(newVersion, definition), name, definition, createdAtMs));
        List<Entry> updated = new ArrayList<>(entries);
        existing.ifPresentOrElse(old -> updated.set(updated.indexOf(old), entry), () -> updated.add(entry));
        return new RankingCatalog(newVersion, updated, builtInFollowsOptions && entry.id() != BUILT_IN_ID);
    }

    public RankingCatalog withoutRanking(int newVersion, String name) {
        List<Entry> remaining =
                entries.stream().filter(entry -> !entry.name().equals(name)).toList();
        return new RankingCatalog(newVersion, remaining, builtInFollowsOptions);
    }

    /** Format version 2 has neither creation times nor rankings over labelled sites. */
    public void write(BitWriter writer, int formatVersion) {
        writer.writeUnsigned(version);
        if (version > 0 || formatVersion > 2) {
            writer.writeList(formatVersion > 2 ? entries : selectForSite(Labels.NONE).entries, entry -> {
                writer.writeUnsigned(entry.id());
                writer.writeString(entry.name());
                entry.definition().write(writer);
                if (formatVersion > 2) {
                    writer.writeLong(entry.createdAtMs());
                }
            });
            writer.writeBoolean(builtInFollowsOptions);
        }
    }

    public static RankingCatalog read(BitReader reader, int formatVersion) {
        int version = reader.readInt("catalog version", 0, Integer.MAX_VALUE - 1);
        if (version == 0 && formatVersion < 3) {
            return INITIAL;
        }
        List<Entry> entries = reader.readList(() -> new Entry(
                reader.readInt("ranking id"),
                reader.readString(),
                RankingDefinition.read(reader),
                formatVersion > 2 ? reader.readLong() : UNKNOWN_TIME));
        checkRange("ranking count", entries.size(), 0, MAX_RANKINGS);
        if (entries.stream().map(Entry::id).distinct().count() < entries.size()
                || entries.stream().map(Entry::name).distinct().count() < entries.size()) {
            throw new MalformedDataException("the catalog repeats the id or the name of a ranking");
        }
        return new RankingCatalog(version, entries, reader.readBoolean());
    }

    /**
     * A cluster that is restored from an old disk can repeat a catalog version. The id depends on the definition too,
     * so that a site does not take the counts of one ranking for those of another.
     */
    private int createId(int newVersion, RankingDefinition definition) {
        int id = (newVersion * 0x9E3779B1 ^ Arrays.hashCode(definition.toBytes())) & Integer.MAX_VALUE;
        while (id == BUILT_IN_ID || containsId(id)) {
            id = (id + 1) & Integer.MAX_VALUE;
        }
        return id;
    }
}
