package io.edgetopk.protocol.coordinator.state;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateUpdate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of one ranking: each site's latest certificate, and the answers that they prove. */
public final class RankingState {
    /**
     * The state of the cluster after a log entry.
     *
     * @param monotonicMs the leader's clock, on which seal times are measured
     * @param minVersion a new version is at least this
     * @param mayPublish false until the cluster is initialized and has its settings
     * @param isRosterComplete false while a rebuilt cluster waits for a site
     */
    record Context(
            CoordinatorSettings settings,
            long monotonicMs,
            long epochMs,
            long minVersion,
            boolean mayPublish,
            boolean isRosterComplete) {}

    public final int id;

    /** Only its fixed parts are used: the catalog has the current {@code k}. */
    private final RankingCatalog.Entry entry;

    /** By id: the registered sites that have the ranking's labels, or have had them. */
    private final SortedMap<String, RankedSite> sortedSites = new TreeMap<>();

    /** A view of {@link #sortedSites}. */
    public final SortedMap<String, RankedSite> sites = Collections.unmodifiableSortedMap(sortedSites);

    /** The same, for each report: among thousands of ids, a search of the tree takes microseconds. */
    private final Map<String, RankedSite> sitesById = new HashMap<>();

    final LateAdoptions lateAdoptions;
    public final Publication publication = new Publication(Publication.Kind.ALL_SITES);
    public final Publication reachablePublication = new Publication(Publication.Kind.REACHABLE);
    public final Publication prefixPublication = new Publication(Publication.Kind.PREFIX);
    public final CurrentView currentView = new CurrentView(publication, reachablePublication, prefixPublication);

    /** True while the scopes are older than the sites' records. Nothing is published from them meanwhile. */
    boolean needsVerification;

    /** The ranking's part of the limit on entries when it was last verified. */
    int entryShare;

    DormantKeys dormantKeys = new DormantKeys();
    private Locators locators;

    /** Kept only to save work. It is derived from the certificates, {@link #dormantKeys} and {@link #locators}. */
    private @Nullable Verifier cachedVerifier;

    private final SiteTable table;

    /** The sums over the sites' certificates. */
    private long entryCount;

    private long capacityUnits;

    private int watchedKeyCount;

    /** Null if it must be computed again. */
    private @Nullable BackfillProgress backfillProgress;

    private RankingScope allScope;
    private RankingScope reachableScope;

    public Locators getLocators() {
        return locators;
    }

    /** Certificates have locators only once the cluster has an id, and that never changes. */
    void setLocators(Locators newLocators) {
        if (!newLocators.equals(locators)) {
            locators = newLocators;
            cachedVerifier = null;
            needsVerification = true;
        }
    }

    RankingState(RankingCatalog.Entry entry, Locators locators) {
        this.locators = locators;
        id = entry.id();
        this.entry = entry;
        lateAdoptions = new LateAdoptions(entry);
        table = new SiteTable(this);
        allScope = RankingScope.createEmpty(table);
        reachableScope = allScope;
    }

    public DormantKeys getDormantKeys() {
        return dormantKeys;
    }

    void restoreDormantKeys(DormantKeys restored) {
        dormantKeys = restored;
        cachedVerifier = null;
    }

    public boolean needsVerification() {
        return needsVerification;
    }

    long getCountedFromMs() {
        return entry.countedFromMs();
    }

    /** Returns null if the ranking has no backfill. */
    public @Nullable BackfillProgress getBackfillProgress() {
        if (backfillProgress == null && entry.hasBackfill()) {
            backfillProgress = BackfillProgress.compute(entry, this);
        }
        return backfillProgress;
    }

    boolean isGlobal() {
        return entry.definition().siteLabels().isEmpty();
    }

    /** A site with unknown labels may have any, so every ranking lists it. */
    boolean selectsSite(SiteRecord site) {
        return isGlobal() || entry.includesSite(site.getLabels(), site.retainedCountsIds) || site.hasUnknownLabels();
    }

    /** Returns the verifier, which has every site's current certificate, and has selected those of {@link #getAllScope()}. */
    public Verifier getVerifier() {
        if (cachedVerifier == null) {
            Verifier verifier = new Verifier(dormantKeys, locators);
            sites.forEach((siteId, site) -> verifier.putCertificate(siteId, site.certificate));
            cachedVerifier = verifier;
        }
        return cachedVerifier;
    }

    public RankingScope getAllScope() {
        return allScope;
    }

    /** Returns the same instance as {@link #getAllScope()} while every site {@link RankedSite#isReporting}. */
    public RankingScope getReachableScope() {
        return reachableScope;
    }

    public @Nullable RankedSite findSite(String siteId) {
        return sitesById.get(siteId);
    }

    public RankedSite getSite(String siteId) {
        return Objects.requireNonNull(sitesById.get(siteId), siteId);
    }

    /** Returns the highest count that a site's certificate allows for {@code key}, which has no entry in it. */
    public long getUntrackedBound(String siteId, Key key) {
        Certificate certificate = getSite(siteId).certificate;
        OptionalLong offsetBound = dormantKeys.findOffsetBound(siteId, key);
        return offsetBound.isPresent()
                ? offsetBound.getAsLong() + certificate.backlog().dormantExcess()
                : certificate.getUnnamedBound(key, locators);
    }

    SiteTable getTable() {
        return table.update();
    }

    boolean hasManyChangedSites() {
        return table.hasManyChanges();
    }

    /** Call after a change of {@code site} or its record. */
    void markChanged(RankedSite site) {
        table.markChanged(site);
        backfillProgress = null;
    }

    /** Call after a change of any number of sites. */
    void markAllChanged() {
        table.markAllChanged();
        backfillProgress = null;
    }

    /** Derives what a snapshot omits. */
    void finishRestore(CoordinatorSettings settings) {
        verifyScopes(settings, ParallelRunner.SERIAL);
    }

    /** Throws {@link IllegalStateException} if a running total or the table differs from the sites. It reads every site. */
    void checkInvariants() {
        table.checkInvariants();
        if (entryCount
                        != sumOverCertificates(
                                certificate -> certificate.entries().size())
                || capacityUnits != sumOverCertificates(Certificate::getCapacityUnits)) {
            throw new IllegalStateException("entryCount=" + entryCount + " or capacityUnits=" + capacityUnits
                    + " of ranking id=" + id + " differs from its certificates");
        }
    }

    private long sumOverCertificates(ToLongFunction<Certificate> getValue) {
        return sites.values().stream()
                .map(site -> site.certificate)
                .mapToLong(getValue)
                .sum();
    }

    /** The only way to change a site's certificate, which the verifier must follow. The site holds one reference to its entries. */
    void setCertificate(RankedSite site, Certificate next) {
        entryCount += next.entries().size() - site.certificate.entries().size();
        capacityUnits += next.getCapacityUnits() - site.certificate.getCapacityUnits();
        next.retainEntries();
        getVerifier().putCertificate(site.getId(), next);
        site.certificate.releaseEntries();
        Coverage previous = site.certificate.coverage();
        site.certificate = next;
        table.markReported(site);
        if (backfillProgress != null && (site.sequence == 0 || !hasSameGap(previous, next.coverage()))) {
            backfillProgress = null;
        }
    }

    private static boolean hasSameGap(Coverage first, Coverage second) {
        return first.gaps().equals(second.gaps())
                && first.first() == second.first()
                && first.lacksInput() == second.lacksInput()
                && first.windowStartMs() == second.windowStartMs();
    }

    /** Adds the site without a certificate, in place of any with its id. */
    RankedSite addSite(SiteRecord site) {
        markAllChanged();
        RankedSite ranked = new RankedSite(site, this);
        sortedSites.put(site.id, ranked);
        RankedSite replaced = sitesById.put(site.id, ranked);
        if (replaced != null) {
            replaced.isRemoved = true;
        }
        return ranked;
    }

    void removeSite(String siteId) {
        setCertificate(getSite(siteId), Certificate.EMPTY);
        sortedSites.remove(siteId);
        Objects.requireNonNull(sitesById.remove(siteId)).isRemoved = true;
        markAllChanged();
    }

    private RankedSite findOrAddSite(SiteRecord site) {
        return sitesById.containsKey(site.id) ? getSite(site.id) : addSite(site);
    }

    long getEntryCount() {
        return entryCount;
    }

    long getCapacityUnits() {
        return capacityUnits;
    }

    /** Returns the sum over the sites. A merged site has the counts of its directory, which can be later than its last status. */
    public EventCounts sumEventCounts() {
        EventCounts sum = getTable().getEventCountSum();
        for (String siteId : allScope.mergedSites().merges().keySet()) {
            RankedSite site = sites.get(siteId);
            RegisteredMerge merge = site == null ? null : site.site.merge;
            LogSummary.Ranking merged =
                    merge == null ? null : merge.log().rankings().get(entry.getCountsId());
            if (site != null && merged != null && !merged.equals(LogSummary.Ranking.UNKNOWN)) {
                sum = sum.add(merged.eventCounts()).subtract(table.getEventCounts(site));
            }
        }
        return sum;
    }

    /** Returns true once every reachable site that can report this ranking has done so. */
    public boolean isAdopted() {
        return getTable().haveReachableSitesReported();
    }

    /** Returns true if the site has yet to shrink its certificate to the ranking's share. */
    boolean exceedsShare(String siteId) {
        return sites.containsKey(siteId)
                && getSite(siteId).certificate.getCapacityUnits()
                        > Limits.divideCapacity(entryShare, countSharingSites());
    }

    /** Returns the number of sites among which the ranking's share is divided. */
    int countSharingSites() {
        return getTable().countSharingSites();
    }

    long computeEntryDemand(int k) {
        return EntryShares.computeDemand(k, countSharingSites(), getTable().findMaxHeldUnits());
    }

    /** A ranking that works within {@code equalShare} claims no more, so that its headroom takes no entry that another needs. */
    long computeEntryClaim(int k, int equalShare) {
        int siteCount = countSharingSites();
        int maxUsedUnits = getTable().findMaxUsedUnits();
        long claim = EntryShares.computeClaim(k, siteCount, maxUsedUnits);
        boolean needsMore = (long) siteCount * maxUsedUnits > equalShare
                || publication.isAtStateLimit()
                || reachablePublication.isAtStateLimit();
        return needsMore ? claim : Math.min(claim, equalShare);
    }

    /** Returns the memory of an entry with its part of the keys. It has steps of a quarter, because a change can cost a plan at every site. */
    double computeUnitsPerEntry() {
        long keyUnits =
                CoordinatorSettings.UNITS_PER_KEY * getVerifier().getKeyTable().getCapacityUnits();
        return 1 + Math.floor(4.0 * keyUnits / Math.max(1, capacityUnits)) / 4;
    }

    /** Returns the length of one reachable site's watch list at the last verification. */
    public int getWatchedKeyCount() {
        return watchedKeyCount;
    }

    /** Returns when a stale flag is next due to change. */
    long getNextExpiryMs() {
        return Math.min(
                prefixPublication.getNextExpiryMs(),
                Math.min(publication.getNextExpiryMs(), reachablePublication.getNextExpiryMs()));
    }

    /** Returns the highest version that this ranking has published, or 0. */
    long getMaxVersion() {
        return Stream.of(
                        publication.getAnswer(),
                        reachablePublication.getAnswer(),
                        prefixPublication.getAnswer(),
                        currentView.getAnswer())
                .filter(Objects::nonNull)
                .mapToLong(Answer::version)
                .max()
                .orElse(0);
    }

    /** Discards the site's certificate, or adds the site if it has the labels. A listed one stays, since a proof may count it. */
    void resetSite(SiteRecord site) {
        if (sites.containsKey(site.id) || selectsSite(site) || hadLabelsInInterval(site)) {
            RankedSite previous = sites.get(site.id);
            addSite(site);
            if (previous != null) {
                setCertificate(previous, Certificate.EMPTY);
                getSite(site.id).retiredAtMs = previous.retiredAtMs;
            }
        }
        dormantKeys.removeHolder(site.id);
    }

    /** Returns true if the site can have retained records of this query or backfill from before a change of its labels. */
    private boolean hadLabelsInInterval(SiteRecord site) {
        Window window = entry.definition().window();
        long endMs = site.formerLabels.findEndMs(entry.definition());
        return window instanceof Window.Past past
                ? endMs > past.fromMs()
                : !entry.isInternal() && entry.hasBackfill() && endMs > entry.countedFromMs();
    }

    /** Gives {@code holder}, which has no certificate, that of {@code site} with its offsets. */
    void moveCertificate(SiteRecord site, SiteRecord holder) {
        RankedSite source = sites.get(site.id);
        if (source != null) {
            RankedSite target = findOrAddSite(holder);
            setCertificate(target, source.certificate);
            target.retiredAtMs = source.retiredAtMs;
            setCertificate(source, Certificate.EMPTY);
            dormantKeys.swapSites(site.id, holder.id);
            lateAdoptions.copyGap(site.id, holder.id);
        }
    }

    /** A site that is no longer selected lacks the counts, so it cannot continue its stream if it regains the labels. */
    void applyLabels(SiteRecord site, boolean hadUnknownLabels) {
        if (selectsSite(site)) {
            markChanged(findOrAddSite(site));
        } else if (hadUnknownLabels && sites.containsKey(site.id)) {
            removeSite(site.id);
        } else if (sites.containsKey(site.id)) {
            getSite(site.id).endStream();
        }
    }

    /**
     * Stores a site's next certificate, which {@code update} has derived from {@link StreamEnd#getBase}.
     *
     * @throws MalformedDataException if it contradicts the stored certificate, which then stays
     */
    void applyReport(RankedSite site, NextCertificate report, CertificateUpdate update, long monotonicMs) {
        Certificate next = update.certificate();
        checkRange("watermark", next.watermark(), site.certificate.watermark(), Certificate.MAX_WATERMARK);
        checkRange(
                "windowStartMs",
                next.coverage().windowStartMs(),
                site.certificate.coverage().windowStartMs(),
                Long.MAX_VALUE);
        dormantKeys.applyReport(
                site.getId(), report.sequence() == 1, update.reactivatedKeys(), update.deactivatedKeys());
        setCertificate(site, next);
        site.isSilent = false;
        site.streamId = report.streamId();
        site.sequence = report.sequence();
        site.sealedAtMs = Math.min(report.sealedAtMs(), monotonicMs);
        if (next.areHandlesExhausted()) {
            site.endStream();
        }
    }

    /** Leaves the site out of the ranking over the reachable sites until its next certificate. An internal ranking has no current view. */
    void markSilent(String siteId) {
        RankedSite site = findSite(siteId);
        if (site != null && !entry.isInternal()) {
            site.isSilent = true;
            markChanged(site);
            needsVerification = true;
        }
    }

    /**
     * A lost site contributes exactly zero once the window has passed its last event. The window's start is taken from
     * the other sites, each of which moves it only when its own clock and the leader's agree.
     */
    void expireLostSites() {
        expireLostSites(getTable().findLatestWindowStartMs());
    }

    /** Returns true if the events of a lost site have expired, because they are all before {@code windowStartMs}. */
    boolean expireLostSites(long windowStartMs) {
        boolean hasExpired = false;
        for (RankedSite site : getTable().listUnreachableSites()) {
            Coverage coverage = site.certificate.coverage();
            if (coverage.windowStartMs() < coverage.windowEndMs() && coverage.windowEndMs() <= windowStartMs) {
                setCertificate(site, site.certificate.expire());
                site.sealedAtMs = RankedSite.UNKNOWN_TIME; // The site has not sealed a cut with this start.
                site.endStream();
                dormantKeys.removeHolder(site.getId());
                hasExpired = true;
            }
        }
        return hasExpired;
    }

    /**
     * A merged site's offsets would stay in the totals of the dormant keys for ever. Without them its certificate is no
     * longer true, so {@link #discardMergedSites} must precede any later use of it. Its entries would count against
     * the limit for ever, so they go too.
     */
    private void removeOffsetsOfMergedSites() {
        for (MergedSites.Merge merge : findMergedSites().merges().values()) {
            if (!merge.merged().isReachable()) {
                merge.merged().endStream();
                dormantKeys.removeHolder(merge.merged().getId());
                if (!merge.merged().certificate.entries().isEmpty()) {
                    setCertificate(merge.merged(), merge.merged().certificate.withoutEntries());
                }
            }
        }
    }

    private MergedSites findMergedSites() {
        return MergedSites.find(getTable().listMergingSites());
    }

    /** Returns the logs that the site's certificate includes besides its own. */
    List<Coverage.MergedLog> getMergedLogs(SiteRecord site) {
        return sites.containsKey(site.id)
                ? getSite(site.id).certificate.coverage().mergedLogs()
                : List.of();
    }

    /** Returns the sites whose windows start later than that of {@code receiver}, which has just listed their {@code logs}. */
    List<SiteRecord> findSitesAhead(SiteRecord receiver, List<Coverage.MergedLog> logs) {
        long startMs = getSite(receiver.id).certificate.coverage().windowStartMs();
        Set<Long> aheadLogIds = new HashSet<>();
        for (RankedSite ranked : sites.values()) {
            if (ranked.certificate.coverage().windowStartMs() > startMs) {
                aheadLogIds.add(ranked.site.logId);
                // A site that was merged into this one has been published with its window.
                getMergedLogs(ranked.site).forEach(log -> aheadLogIds.add(log.logId()));
            }
        }
        return sites.values().stream()
                .map(ranked -> ranked.site)
                .filter(site -> aheadLogIds.contains(site.logId))
                .filter(site -> logs.stream().anyMatch(log -> log.logId() == site.logId))
                .toList();
    }

    /** Discards the certificates of the sites whose {@code logs} a receiver no longer counts, and returns those sites. */
    List<SiteRecord> discardMergedSites(List<Coverage.MergedLog> logs) {
        List<SiteRecord> discarded = new ArrayList<>();
        for (Coverage.MergedLog log : logs) {
            for (RankedSite ranked : List.copyOf(sites.values())) {
                if (ranked.site.logId == log.logId()) {
                    List<Coverage.MergedLog> nestedLogs = getMergedLogs(ranked.site);
                    resetSite(ranked.site);
                    discarded.add(ranked.site);
                    discarded.addAll(discardMergedSites(nestedLogs));
                }
            }
        }
        return discarded;
    }

    /** Leaves the ranking without an answer until the next proof. The caller must raise the version era. */
    void discardAnswers() {
        Stream.of(publication, reachablePublication, prefixPublication).forEach(Publication::discardAnswer);
        currentView.discardAnswer();
        needsVerification = true;
    }

    /** Returns what writes the present answers to a snapshot, later and on any thread. */
    Consumer<BitWriter> captureAnswers() {
        return PublicationCodec.captureSnapshot(publication)
                .andThen(PublicationCodec.captureSnapshot(reachablePublication))
                .andThen(PublicationCodec.captureSnapshot(prefixPublication))
                .andThen(currentView.captureSnapshot());
    }

    void readAnswers(BitReader reader) {
        PublicationCodec.readSnapshot(reader, publication);
        PublicationCodec.readSnapshot(reader, reachablePublication);
        PublicationCodec.readSnapshot(reader, prefixPublication);
        currentView.readSnapshot(reader);
    }

    /** Seal times are on one leader's monotonic clock, so a new term makes every site stale. */
    void forgetSealTimes() {
        sites.values().forEach(site -> site.sealedAtMs = RankedSite.UNKNOWN_TIME);
        markAllChanged();
        publication.forgetSealTimes();
        reachablePublication.forgetSealTimes();
        prefixPublication.forgetSealTimes();
    }

    /** Verifies the certificates if they have changed, and publishes what differs from the current answers. */
    void publish(Context context, ParallelRunner runner) {
        boolean changed = needsVerification;
        needsVerification = false;
        if (changed) {
            removeOffsetsOfMergedSites();
            verifyScopes(context.settings(), runner);

            if (context.mayPublish() && context.isRosterComplete()) {
                publication.acceptIfProved(allScope, context);
                prefixPublication.acceptIfProved(allScope, context);
            }
            if (context.mayPublish()) {
                reachablePublication.acceptIfProved(reachableScope, context);
            }
        }
        if (changed || context.monotonicMs() >= getNextExpiryMs()) {
            publication.refresh(getTable(), allScope, context);
            prefixPublication.refresh(getTable(), allScope, context);
            reachablePublication.refresh(getTable(), reachableScope, context);
        }
        currentView.update(context.minVersion());
    }

    private void verifyScopes(CoordinatorSettings settings, ParallelRunner runner) {
        // The settings have at least k entries, which can be more than the share.
        int siteCapacity = Limits.divideCapacity(entryShare, countSharingSites());
        MergedSites merged = findMergedSites();
        BitSet countedRows = table.selectCountedRows(merged);
        BitSet reachableRows = table.selectReportingRows(countedRows);
        Verifier verifier = getVerifier();
        if (!reachableScope.hasSites(verifier, table, reachableRows)
                || !allScope.hasSites(verifier, table, countedRows)) {
            BitSet unreachableRows = (BitSet) countedRows.clone();
            unreachableRows.andNot(reachableRows);
            verifier.selectSites(table.listIds(reachableRows), table.listIds(unreachableRows));
        }
        verifier.updateSums(runner::runAll);
        VerificationResult result = verifier.verifyReachable(settings.k(), settings.exactCounts());
        reachableScope = new RankingScope(table, reachableRows, merged, verifier, result, siteCapacity);
        watchedKeyCount = reachableScope.countWatchedKeys();
        allScope = reachableScope;
        if (!reachableRows.equals(countedRows)) {
            result = verifier.verify(settings.k(), settings.exactCounts());
            allScope = new RankingScope(table, countedRows, merged, verifier, result, siteCapacity);
        }
    }

    public static Map<String, Certificate> getCertificates(List<RankedSite> selected) {
        return selected.stream().collect(Collectors.toMap(RankedSite::getId, site -> site.certificate));
    }
}
