package io.edgetopk.protocol.ranking;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.ranking.RankingCatalog.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A catalog, relative to an earlier one that the receiver has. A whole catalog of 100 rankings would occupy a link of 256 kbit/s
 * for half a second at each creation and each closing of a period.
 *
 * @param baseVersion the version of the earlier catalog
 * @param changes the catalog without the entries, sites and revoked tokens that are the same in the earlier one
 * @param entryIds those of all its entries, in their order
 */
public record CatalogDelta(int baseVersion, RankingCatalog changes, List<Integer> entryIds) {
    public static CatalogDelta compute(RankingCatalog earlier, RankingCatalog catalog) {
        Map<Integer, Entry> known = indexEntries(earlier);
        List<Entry> changedEntries = catalog.allEntries().stream()
                .filter(entry -> !entry.equals(known.get(entry.id())))
                .toList();
        List<SiteEntry> changedSites = catalog.sites().values().stream()
                .filter(site -> !site.equals(earlier.sites().get(site.siteId())))
                .toList();
        return new CatalogDelta(
                earlier.version(),
                new RankingCatalog(catalog.version(), changedEntries, catalog.builtInFollowsOptions())
                        .withSites(changedSites)
                        .withRevokedTokens(catalog.revokedTokenIds().stream()
                                .filter(id -> !earlier.revokedTokenIds().contains(id))
                                .toList()),
                catalog.allEntries().stream().map(Entry::id).toList());
    }

    public boolean isBasedOn(RankingCatalog earlier) {
        return earlier.version() == baseVersion;
    }

    /**
     * Returns the whole catalog. This must be {@linkplain #isBasedOn based on} {@code earlier}.
     *
     * @throws MalformedDataException if {@code earlier} lacks an entry that this omits
     */
    public RankingCatalog applyTo(RankingCatalog earlier) {
        Map<Integer, Entry> known = indexEntries(earlier);
        known.putAll(indexEntries(changes));
        List<Entry> entries = entryIds.stream()
                .map(id -> {
                    Entry entry = known.remove(id);
                    if (entry == null) {
                        throw new MalformedDataException("the catalog has an unknown or repeated ranking id=" + id);
                    }
                    return entry;
                })
                .toList();
        return new RankingCatalog(
                        changes.version(),
                        entries,
                        changes.builtInFollowsOptions(),
                        earlier.sites(),
                        earlier.revokedTokenIds())
                .withSites(changes.sites().values())
                .withRevokedTokens(changes.revokedTokenIds());
    }

    public void write(BitWriter writer) {
        writer.writeBits(baseVersion, Integer.SIZE - 1);
        changes.write(writer);
        writer.writeList(entryIds, id -> writer.writeBits(id, Integer.SIZE - 1));
    }

    public static CatalogDelta read(BitReader reader) {
        int baseVersion = (int) reader.readBits(Integer.SIZE - 1);
        RankingCatalog changes = RankingCatalog.read(reader);
        List<Integer> entryIds = reader.readList(() -> (int) reader.readBits(Integer.SIZE - 1));
        checkRange("ranking count", entryIds.size(), 0, RankingCatalog.MAX_ENTRIES);
        return new CatalogDelta(baseVersion, changes, entryIds);
    }

    private static Map<Integer, Entry> indexEntries(RankingCatalog catalog) {
        Map<Integer, Entry> entries = new HashMap<>();
        catalog.allEntries().forEach(entry -> entries.put(entry.id(), entry));
        return entries;
    }
}
