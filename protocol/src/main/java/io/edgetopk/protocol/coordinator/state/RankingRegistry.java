package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.Command.PutRanking;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.ranking.Durations;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated catalog, and the state of each of its rankings. The non-private fields are what a snapshot stores. */
public final class RankingRegistry {
    /** The dormant keys may take the limit on distinct keys divided by this, in addition to the entries. */
    private static final int DORMANT_LIMIT_DIVISOR = 2;

    /** The sites' single offsets of dormant keys take 4 bytes each. This many are kept for each distinct key of the limit. */
    private static final int SITE_OFFSETS_PER_ENTRY = 2;

    RankingCatalog catalog = RankingCatalog.INITIAL;

    /** The options of the leader that wrote the last batch. */
    CoordinatorSettings options = new CoordinatorSettings(1, false, 1);

    /** The highest version that a deleted ranking has published. A ranking of the same name continues above it. */
    long maxDeletedVersion;

    public final DeletedRankings deleted = new DeletedRankings();

    /** By id, in the order of the catalog. */
    private Map<Integer, RankingState> states = new LinkedHashMap<>();

    private Locators locators = Locators.createForCluster(0);

    RankingRegistry() {
        setCatalog(catalog, List.of());
    }

    public Locators getLocators() {
        return locators;
    }

    void setLocators(Locators newLocators) {
        locators = newLocators;
        getAll().forEach(ranking -> ranking.setLocators(newLocators));
    }

    public RankingCatalog getCatalog() {
        return catalog;
    }

    public int getMaxTrackedEntries() {
        return options.maxTrackedEntries();
    }

    public Collection<RankingState> getAll() {
        return states.values();
    }

    @Nullable
    public RankingState find(int id) {
        return states.get(id);
    }

    public RankingState get(int id) {
        return Objects.requireNonNull(states.get(id));
    }

    /** Returns the entry's definition, with the leader's options where they apply. */
    public RankingDefinition getDefinition(RankingCatalog.Entry entry) {
        return entry.id() == RankingCatalog.BUILT_IN_ID && catalog.builtInFollowsOptions()
                ? RankingDefinition.createDefault(options.k(), options.exactCounts())
                : entry.definition();
    }

    /** Returns the ranking's settings, with its share of the limit on entries. */
    public CoordinatorSettings getSettings(RankingCatalog.Entry entry) {
        RankingDefinition definition = getDefinition(entry);
        int share = get(entry.id()).entryShare;
        int maxEntries = share > 0 ? share : options.maxTrackedEntries();
        return new CoordinatorSettings(definition.k(), definition.exactCounts(), Math.max(definition.k(), maxEntries));
    }

    /** Divides the limit on entries anew. Only {@code dueEntries}, which are about to be verified, take their new shares. */
    void updateShares(List<RankingCatalog.Entry> dueEntries) {
        List<RankingCatalog.Entry> entries = catalog.entries();
        int[] shares = EntryGrants.grantShares(
                getEffectiveLimit(),
                options.memoryUnits(),
                List.copyOf(getAll()),
                entries.stream().mapToInt(entry -> getDefinition(entry).k()).toArray(),
                dueEntries.stream().mapToInt(entries::indexOf).sorted().toArray());
        long dormantRankingCount = getAll().stream()
                .filter(ranking -> ranking.dormantKeys.getKeyCount() > 0)
                .count();
        for (RankingCatalog.Entry entry : dueEntries) {
            RankingState ranking = get(entry.id());
            ranking.entryShare = shares[entries.indexOf(entry)];
            ranking.dormantKeys.trimSiteOffsets(
                    (long) SITE_OFFSETS_PER_ENTRY * options.getMaxDistinctKeys() / Math.max(1, dormantRankingCount));
        }
    }

    /** Returns true if the dormant keys of all rankings, and {@code reservedUnits}, are below their limit. */
    public boolean hasDormantCapacity(long reservedUnits) {
        return getAll().stream()
                        .mapToLong(ranking -> ranking.dormantKeys.getCapacityUnits())
                        .sum()
                < options.getMaxDistinctKeys() / DORMANT_LIMIT_DIVISOR - reservedUnits;
    }

    public long getEntryCount() {
        return getAll().stream().mapToLong(RankingState::getEntryCount).sum();
    }

    /** Returns how many more units the certificates may take. It is negative after the limit has been lowered. */
    long getFreeUnits() {
        return getEffectiveLimit() - sumCapacityUnits();
    }

    /**
     * The certificates exceed the limit only after it has been lowered. Unreachable sites cannot shrink theirs, so the
     * reachable ones then keep at least half of the limit.
     */
    private int getEffectiveLimit() {
        int limit = options.maxTrackedEntries();
        if (sumCapacityUnits() <= limit) {
            return limit;
        }
        long lostUnits = getAll().stream()
                .mapToLong(ranking -> ranking.getTable().sumUnreachableExcessUnits(0))
                .sum();
        return (int) Math.min(Integer.MAX_VALUE, Math.max(limit, lostUnits + limit / 2));
    }

    private long sumCapacityUnits() {
        return getAll().stream().mapToLong(RankingState::getCapacityUnits).sum();
    }

    public long getNextExpiryMs() {
        long expiryMs = deleted.getNextExpiryMs();
        for (RankingState ranking : getAll()) {
            expiryMs = Math.min(expiryMs, ranking.getNextExpiryMs());
        }
        return expiryMs;
    }

    /** Updates in parallel the site tables that have many changes. Any other is updated when it is read. */
    void updateTables(ParallelRunner runner) {
        runner.runAll(getAll().stream()
                .filter(RankingState::hasManyChangedSites)
                .<Runnable>map(ranking -> ranking::getTable)
                .toList());
    }

    /** Makes every ranking due for verification. */
    void invalidateAll() {
        getAll().forEach(ranking -> ranking.needsVerification = true);
    }

    /** Creates the rankings that are new in {@code newCatalog}, over {@code sites}, and deletes those that it lacks. */
    void setCatalog(RankingCatalog newCatalog, Collection<SiteRecord> sites) {
        Map<Integer, RankingState> updated = new LinkedHashMap<>();
        for (RankingCatalog.Entry entry : newCatalog.entries()) {
            RankingState ranking = states.remove(entry.id());
            if (ranking == null) {
                ranking = new RankingState(entry, locators);
                sites.forEach(ranking::resetSite);
            }
            updated.put(entry.id(), ranking);
        }
        getAll().forEach(ended -> maxDeletedVersion = Math.max(maxDeletedVersion, ended.getMaxVersion()));
        catalog = newCatalog;
        states = updated;
    }

    /** Takes the rankings of a site's catalog, if that is newer. */
    void adoptNewerCatalog(RankingCatalog saved, Collection<SiteRecord> sites) {
        if (saved.isNewerThan(catalog)) {
            setCatalog(saved.withSites(catalog.sites().values()).withRevokedTokens(catalog.revokedTokenIds()), sites);
        }
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String putRanking(
            PutRanking put, int versionEra, long createdAtMs, boolean isTimeConfirmed, Collection<SiteRecord> sites) {
        RankingDefinition existing =
                catalog.findEntry(put.name()).map(this::getDefinition).orElse(null);
        RankingDefinition definition =
                existing == null ? put.definition() : put.omitted().resolveDefinition(put.definition(), existing);
        if (existing != null
                && (!existing.countsSameEvents(definition) || existing.backfillMs() != definition.backfillMs())) {
            return "ranking " + put.name()
                    + " exists with another definition, of which only k, exact_counts, grace and ttl can change:"
                    + " delete it first, or choose another name";
        } else if (existing == null && catalog.listRankings().size() == RankingCatalog.MAX_RANKINGS) {
            return "the cluster has reached its limit of " + RankingCatalog.MAX_RANKINGS + " rankings";
        } else if (existing == null && definition.backfillMs() > 0 && findBackfillObstacle(definition) != null) {
            return "backfill=" + Durations.formatDuration(definition.backfillMs()) + " is not possible: "
                    + findBackfillObstacle(definition);
        } else if (definition.window() instanceof Window.Calendar calendar
                && catalog.findClosing(put.name())
                        .filter(closing -> !calendar.hasSamePeriod(closing.calendar(), closing.startMs())
                                || !calendar.hasSamePeriod(closing.calendar(), createdAtMs))
                        .isPresent()) {
            return "ranking " + put.name() + " has counted an open period by other rules of time_zone="
                    + calendar.zoneId() + " than this coordinator has: delete it first";
        } else if (existing != null
                && definition.ttlMs() != existing.ttlMs()
                && definition.ttlMs() != RankingDefinition.NO_TTL
                && catalog.findEntry(put.name()).orElseThrow().createdAtMs() + definition.ttlMs() <= createdAtMs) {
            return "ttl counts from the creation of ranking " + put.name() + ", and would delete it at once";
        } else if (!definition.equals(existing)) {
            RankingCatalog updated =
                    catalog.withRanking(getNextVersion(versionEra), put.name(), definition, createdAtMs);
            // A new id would discard the period's certificates, which a lost site cannot send again.
            setCatalog(updated.withDueClosingId(put.name(), catalog), sites);
            if (existing == null) {
                expectAdoptions(catalog.findEntry(put.name()).orElseThrow(), isTimeConfirmed);
            }
        }
        return null;
    }

    /** Returns why the retained records cannot give a new ranking its requested backfill, or null. */
    private @Nullable String findBackfillObstacle(RankingDefinition definition) {
        RankingDefinition retained =
                catalog.findRetention().map(RankingCatalog.Entry::definition).orElse(null);
        if (retained == null) {
            return "the sites retain no records: run 'edgetopk records retain' first";
        } else if (!catalog.retainsFieldsOf(definition)) {
            return "the ranking reads " + String.join(", ", definition.listFieldNames())
                    + ", and the sites retain only "
                    + String.join(", ", retained.projection().keyFields());
        }
        long retentionMs = ((Window.Retention) retained.window()).durationMs();
        return definition.backfillMs() > retentionMs
                ? "the sites retain their records for " + Durations.formatDuration(retentionMs)
                : null;
    }

    private void expectAdoptions(RankingCatalog.Entry created, boolean isTimeConfirmed) {
        RankingState ranking = get(created.id());
        Map<String, Long> absentWatermarks = ranking.lateAdoptions.expectSites(ranking.sites.values());
        catalog = catalog.withCreation(
                created.name(),
                created.definition().window().isAllTime() ? absentWatermarks : Map.of(),
                isTimeConfirmed);
        ranking.lateAdoptions.setEntry(catalog.findEntry(created.name()).orElseThrow());
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String deleteRanking(String name, int versionEra) {
        if (catalog.findEntry(name).isEmpty()) {
            return "ranking " + name + " does not exist";
        }
        setCatalog(catalog.withoutRanking(getNextVersion(versionEra), name), List.of());
        return null;
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String setClosings(PeriodUpdate command, int versionEra, Collection<SiteRecord> sites) {
        if (command.catalogVersion() != catalog.version()) {
            return "the catalog has changed since version " + command.catalogVersion();
        } else if (command.assumesNoSite() && !sites.stream().allMatch(SiteRecord::isRetired)) {
            return "a site has joined or has been reset since the update was proposed";
        }
        RankingCatalog updated = catalog;
        for (Map.Entry<String, Window.Closing> change : command.closings().entrySet()) {
            Window.Closing closing = change.getValue();
            if (catalog.findEntry(change.getKey())
                    .filter(entry -> closing.calendar()
                            .countsSameEvents(entry.definition().window()))
                    .isEmpty()) {
                return "ranking " + change.getKey() + " does not have that calendar window";
            }
            updated = updated.withClosing(
                    getNextVersion(versionEra),
                    change.getKey(),
                    closing.calendar(),
                    closing.startMs(),
                    closing.isDue());
        }
        setCatalog(updated, sites);
        return null;
    }

    int getNextVersion(int versionEra) {
        return Math.max(catalog.version() + 1, VersionEra.getMinCatalogVersion(versionEra));
    }
}
