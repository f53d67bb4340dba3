package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
import io.edgetopk.protocol.coordinator.log.Command.DeleteRanking;
import io.edgetopk.protocol.coordinator.log.Command.Initialize;
import io.edgetopk.protocol.coordinator.log.Command.MarkForked;
import io.edgetopk.protocol.coordinator.log.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.log.Command.PutRanking;
import io.edgetopk.protocol.coordinator.log.Command.Reset;
import io.edgetopk.protocol.coordinator.log.Command.Retire;
import io.edgetopk.protocol.coordinator.log.Command.SetReachable;
import io.edgetopk.protocol.coordinator.log.Command.SetStatus;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.Command.UpdatePeriods;
import io.edgetopk.protocol.coordinator.period.ClockReading;
import io.edgetopk.protocol.coordinator.period.PeriodLedger;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine. It depends only on the committed entries and their stamps. The non-private fields
 * are what a snapshot stores.
 */
public final class ReplicatedState {
    /**
     * What an entry did.
     *
     * @param error why an operator's command was refused
     * @param rejectedSites the sites whose reports were invalid, with the cause
     * @param outdatedSites the sites that continued a stream which the state has ended, or whose report did not fit the limit
     *     on entries, and so need a new session
     */
    public record Result(@Nullable String error, Map<String, String> rejectedSites, Set<String> outdatedSites) {}

    private static final String NOT_INITIALIZED = "the cluster is not initialized: run 'edgetopk init'";

    /** No window moves more often. */
    private static final long MIN_STEP_MS = 1000;

    /** 0 until the cluster is initialized. */
    private long clusterId;

    long term;
    long monotonicMs;
    long batchNumber;
    /** Not part of a snapshot. */
    public final RowPool rowPool = new RowPool();

    /** Below the latest while {@link ReplayedState} applies an earlier release's entries, which keep their effects. Not part of a snapshot. */
    int entryFormatVersion = FormatVersion.LATEST;

    final ClusterClock clock = new ClusterClock();
    PeriodLedger periods = PeriodLedger.EMPTY;

    public final RankingRegistry rankings = new RankingRegistry();
    public final SiteRegistry sites = new SiteRegistry(rankings);
    public final MergeRegistry merges = new MergeRegistry(rankings, sites);
    public final RollbackCheck rollbackCheck = new RollbackCheck(rankings, sites);
    private final LifecycleRecovery recovery = new LifecycleRecovery(rankings, sites, rollbackCheck);

    public final Revisions revisions = new Revisions(this);
    public final QueryRegistry queries = new QueryRegistry(this);
    public final TokenRegistry tokens = new TokenRegistry(rankings);

    /** The id is the secret of the locators: it is random, known to both ends of every session, and kept by a rebuild. */
    void setClusterId(long newClusterId, int locatorBits) {
        clusterId = newClusterId;
        rankings.setLocators(new Locators(clusterId, locatorBits));
    }

    public long getClusterId() {
        return clusterId;
    }

    public PeriodLedger getPeriods() {
        return periods;
    }

    public ClockReading getClockReading() {
        return clock.getReading();
    }

    public long getTerm() {
        return term;
    }

    public long getBatchNumber() {
        return batchNumber;
    }

    public int getVersionEra() {
        return sites.versionEra;
    }

    /** Returns when an answer may change by time alone. Once every site is retired, no report moves the windows. */
    public long getNextExpiryMs() {
        boolean hasUnreportedEvents = sites.getAll().stream().allMatch(SiteRecord::isRetired)
                && rankings.getAll().stream()
                        .flatMap(ranking -> ranking.sites.values().stream())
                        .map(site -> site.certificate.coverage())
                        .anyMatch(coverage -> coverage.windowStartMs() < coverage.windowEndMs());
        return Math.min(
                Math.min(rankings.getNextExpiryMs(), rollbackCheck.getNextExpiryMs(monotonicMs)),
                hasUnreportedEvents ? monotonicMs + MIN_STEP_MS : Long.MAX_VALUE);
    }

    public Result apply(Stamp stamp, Command command, ParallelRunner runner) {
        long elapsedMs = stamp.term() == term ? Math.max(0, stamp.monotonicMs() - monotonicMs) : 0;
        advanceClock(stamp);
        int catalogVersion = rankings.catalog.version();
        Map<String, String> rejectedSites = new LinkedHashMap<>();
        Set<String> outdatedSites = new LinkedHashSet<>();
        String error = null;
        boolean mayDefer = true;
        List<Integer> scheduledIds = List.of();
        if (command instanceof Batch batch) {
            if (batch.term() == term && batch.number() > batchNumber) {
                applyBatch(batch, new ReportApplier(this, runner, rejectedSites, outdatedSites));
                scheduledIds = batch.scheduledRankingIds();
            }
        } else if (command instanceof Barrier barrier) {
            applyBarrier(barrier);
        } else {
            List<RankingState> previousRankings = List.copyOf(rankings.getAll());
            error = applyOperatorCommand(command, stamp);
            previousRankings.stream()
                    .filter(ranking -> rankings.find(ranking.id) == null)
                    .forEach(ranking -> rankings.deleted.add(ranking, monotonicMs));
            mayDefer = false;
            sites.hasChanges = true;
            if (error == null) {
                revisions.handleCommand(command);
                rankings.invalidateAll();
            }
        }
        clock.advance(stamp, sites.getAll());
        if (command instanceof Batch batch) {
            recordUpgrades(batch);
        }
        if (rankings.catalog.version() != catalogVersion) {
            periods = periods.retainFor(rankings.catalog);
        }
        if (sites.hasChanges) {
            // A new site acknowledges events from now on, and the leader schedules no ranking that only a retired site
            // reported.
            mayDefer = false;
            reconcileSites();
        }
        if (rollbackCheck.finishRecoveryIfDue()) {
            reconcileSites();
        }
        rankings.updateTables(runner);
        mayDefer &= !expireUnreportedWindows();
        recordRetirements();
        rankings.getAll()
                .forEach(ranking -> ranking.lateAdoptions.update(ranking, () -> clock.getLatestTimeMs(sites.getAll())));
        rollbackCheck.releaseAnswersIfDue(elapsedMs);
        publishRankings(mayDefer, scheduledIds, stamp.epochMs(), runner);
        queries.update(elapsedMs, stamp.epochMs());
        return new Result(error, rejectedSites, outdatedSites);
    }

    /**
     * Returns true if another cluster has made {@code site} drop counts that this one has a certificate for, by deleting a
     * ranking or closing a period. The other arguments are from its hello.
     */
    public boolean hasDroppedCounts(SiteRecord site, int savedEra, RankingCatalog saved) {
        if (site.isUnbound() || !rollbackCheck.isAhead(savedEra, saved)) {
            return false;
        }
        Map<Integer, Window.Closing> savedClosings = saved.collectClosings();
        return rankings.catalog.listRankings().stream().anyMatch(entry -> {
            RankedSite ranked = rankings.get(entry.id()).findSite(site.id);
            Window.Closing savedClosing = savedClosings.get(entry.id());
            boolean hasClosedPeriod = rankings.catalog
                    .findClosing(entry.name())
                    .filter(closing -> savedClosing != null && savedClosing.startMs() > closing.startMs())
                    .isPresent();
            return ranked != null
                    && (ranked.sequence > 0 || ranked.certificate.watermark() > 0)
                    && (!saved.containsId(entry.id()) || hasClosedPeriod);
        });
    }

    /** Throws {@link IllegalStateException} if a value that is kept incrementally lacks a change. It reads every site of every ranking. */
    public void checkInvariants() {
        sites.checkInvariants();
        rankings.getAll().forEach(RankingState::checkInvariants);
    }

    /** Makes the transitions that follow from the certificates and the catalog, and checks every site's record. */
    private void reconcileSites() {
        recovery.restoreRetirements();
        merges.reconcile();
        sites.finishChanges(getLatestTimeMs(), entryFormatVersion);
    }

    /** Returns the time of a retirement or a reset in this entry. One that is too early would hide missing events from an answer. */
    private long getLatestTimeMs() {
        return rankings.catalog.allEntries().stream()
                .mapToLong(entry -> entry.createdAtMs() + 1)
                .reduce(clock.getLatestTimeMs(sites.getAll()), Math::max);
    }

    /** Moves the windows that no site reports by the cluster's clock. Returns true if a site's events have expired. */
    private boolean expireUnreportedWindows() {
        boolean hasExpired = false;
        for (RankingCatalog.Entry entry : rankings.catalog.entries()) {
            Window window = entry.definition().window();
            RankingState ranking = rankings.get(entry.id());
            boolean isMoving = window instanceof Window.Sliding
                    || (window instanceof Window.Calendar calendar && calendar.zoneRules() != null);
            if (isMoving && !ranking.getTable().hasReachableSite()) {
                OptionalLong nowMs = clock.findPassedTimeMs(sites.getAll());
                if (nowMs.isPresent() && ranking.expireLostSites(window.getStartMs(nowMs.getAsLong()))) {
                    ranking.needsVerification = true;
                    hasExpired = true;
                }
            }
        }
        return hasExpired;
    }

    /** A change of a site's state or labels always leaves its rankings in need of verification. */
    private void recordRetirements() {
        for (RankingCatalog.Entry entry : rankings.catalog.entries()) {
            RankingState ranking = rankings.get(entry.id());
            if (ranking.needsVerification && entry.definition().window() instanceof Window.Calendar) {
                for (RankedSite site : ranking.getTable().listUndatedSites()) {
                    site.retiredAtMs = site.isRetired()
                            ? Math.min(site.site.endedAtMs, getLatestTimeMs())
                            : RankedSite.NOT_RETIRED;
                    ranking.markChanged(site);
                }
            }
        }
    }

    /**
     * Verification may wait for a later batch, but not beyond the time at which a stale flag is due.
     */
    private void publishRankings(boolean mayDefer, List<Integer> scheduledIds, long epochMs, ParallelRunner runner) {
        boolean isRosterComplete = sites.getAwaitedIds().isEmpty();
        // A rebuilt cluster learns its era from the sites, and any cluster its options from the first batch.
        boolean isEraKnown = isRosterComplete || hasEraQuorum();
        boolean mayPublish = clusterId != 0 && batchNumber > 0 && isEraKnown;
        long minVersion = Math.max(VersionEra.getMinVersion(sites.versionEra, epochMs), rankings.maxDeletedVersion + 1);
        Function<RankingCatalog.Entry, RankingState.Context> contexts = entry -> new RankingState.Context(
                rankings.getSettings(entry), monotonicMs, epochMs, minVersion, mayPublish, isRosterComplete);
        List<RankingCatalog.Entry> dueEntries = new ArrayList<>();
        for (RankingCatalog.Entry entry : rankings.catalog.entries()) {
            RankingState ranking = rankings.get(entry.id());
            if (scheduledIds.contains(entry.id()) || !mayDefer || monotonicMs >= ranking.getNextExpiryMs()) {
                if (ranking.needsVerification) {
                    dueEntries.add(entry);
                } else {
                    publishRanking(entry, contexts.apply(entry), runner);
                }
            }
        }
        if (!dueEntries.isEmpty()) {
            rankings.updateShares(dueEntries);
        }
        runner.runAll(dueEntries.stream()
                .<Runnable>map(entry -> () -> publishRanking(entry, contexts.apply(entry), runner))
                .toList());
    }

    /** Any two majorities share a site, which has saved an era above that of the earlier rebuild's versions. */
    private boolean hasEraQuorum() {
        List<SiteRecord> voters = sites.getAll().stream()
                .filter(site -> !site.isMerged() && !site.isRetired())
                .toList();
        return voters.stream().filter(site -> site.certifiedIncarnationId != 0).count() > voters.size() / 2;
    }

    private void publishRanking(RankingCatalog.Entry entry, RankingState.Context context, ParallelRunner runner) {
        RankingState ranking = rankings.get(entry.id());
        if (ranking.needsVerification && !entry.definition().window().isAllTime()) {
            ranking.expireLostSites();
        }
        ranking.publish(context, runner);
    }

    private void advanceClock(Stamp stamp) {
        rankings.deleted.removeExpired(stamp.term() == term ? stamp.monotonicMs() : Long.MAX_VALUE);
        if (stamp.term() == term) {
            monotonicMs = Math.max(monotonicMs, stamp.monotonicMs());
            return;
        }
        term = stamp.term();
        monotonicMs = stamp.monotonicMs();
        batchNumber = 0;
        rollbackCheck.handleNewTerm();
        rankings.getAll().forEach(RankingState::forgetSealTimes);
    }

    private void recordUpgrades(Batch batch) {
        List<SiteRecord> upgraded = batch.updates().stream()
                .filter(Open.class::isInstance)
                .map(update -> sites.find(update.siteId()))
                .filter(site -> site != null && site.upgradedAtMs == Long.MAX_VALUE)
                .toList();
        if (!upgraded.isEmpty()) {
            long timeMs = clock.getLatestTimeMs(sites.getAll());
            upgraded.forEach(site -> site.upgradedAtMs = timeMs);
        }
    }

    private void applyBarrier(Barrier barrier) {
        boolean isRollback = rollbackCheck.handleBarrier(barrier.cause());
        if (isRollback && entryFormatVersion < 6) {
            rollbackCheck.rollBackInFormat5(0);
        } else if (isRollback) {
            rollbackCheck.rollBack();
        }
    }

    private void applyBatch(Batch batch, ReportApplier reports) {
        batchNumber = batch.number();
        for (RankingState ranking : rankings.getAll()) {
            ranking.needsVerification |=
                    !batch.settings().equals(rankings.options) || ranking.publication.getAnswer() == null;
        }
        rankings.options = batch.settings();
        for (Update update : batch.updates()) {
            SiteRecord site = sites.find(update.siteId());
            if (site != null && update instanceof Certify certify) {
                reports.addReport(certify, site);
            } else if (site != null && update instanceof SetStatus change) {
                sites.setStatus(site, change.status());
                rollbackCheck.handleStatus(site);
            } else if (site != null && update instanceof SetReachable change) {
                sites.setReachable(site, change.reachable());
            } else if (update instanceof Command.MarkSilent silent) {
                Optional.ofNullable(rankings.find(silent.rankingId()))
                        .ifPresent(ranking -> ranking.markSilent(silent.siteId()));
            } else {
                reports.applyReports();
                applySiteUpdate(update, site);
                sites.markAllChanged();
                rankings.invalidateAll();
            }
        }
        reports.applyReports();
    }

    private void applySiteUpdate(Update update, @Nullable SiteRecord site) {
        if (update instanceof Open open) {
            applyOpen(open);
        } else if (site != null && update instanceof MarkLogLost lost && lost.generation() == site.generation) {
            sites.applyEvent(site, SiteLifecycle.Event.LOSE_LOG);
        } else if (site != null && update instanceof MarkForked forked && forked.generation() == site.generation) {
            site.forked = true;
            sites.hasChanges = true;
        } else if (site != null
                && update instanceof ConfirmProcess process
                && site.acceptsSession(process.generation())) {
            site.certifiedIncarnationId = process.incarnationId();
        } else if (site != null && update instanceof Command.RegisterMerge merge) {
            merges.register(site, merge.source());
        }
    }

    private void applyOpen(Open open) {
        boolean isOtherCluster = open.clusterId() != 0 && open.clusterId() != clusterId;
        boolean isRevoked = open.issuedAtMs() < rankings.catalog.getRevokedBeforeMs(open.siteId());
        if (clusterId == 0 || isOtherCluster || isRevoked || sites.isLogOfOtherSite(open.siteId(), open.logId())) {
            return;
        } else if (entryFormatVersion < 6) {
            new Format5Recovery(rankings, sites, rollbackCheck, recovery).applyOpen(open);
            return;
        }
        SiteRecord known = sites.find(open.siteId());
        boolean isRecoverySource = rollbackCheck.compareHello(open);
        if (isRecoverySource) {
            recovery.adoptEntries(open.catalog());
            tokens.adoptRevocations(open.catalog());
        } else if (rollbackCheck.isHeld(open.siteId())) {
            return;
        } else if (known != null && hasDroppedCounts(known, open.versionEra(), open.catalog())) {
            sites.applyEvent(known, SiteLifecycle.Event.LOSE_LOG);
            return;
        }
        boolean isRefused = sites.findMerge(open.logId()) != null
                || sites.isLogOfOtherSite(open.siteId(), open.logId())
                || open.issuedAtMs() < rankings.catalog.getRevokedBeforeMs(open.siteId());
        SiteRecord site = isRefused ? null : sites.open(open);
        if (site == null) {
            return;
        } else if (known == null && open.clusterId() == 0) {
            // A log acknowledges nothing before it is registered. To be fresh in a window, it must state a start too.
            rankings.catalog.entries().stream()
                    .filter(entry -> entry.definition().window().isAllTime()
                            && rankings.get(entry.id()).isGlobal())
                    .forEach(entry -> rankings.get(entry.id()).getSite(site.id).sealedAtMs = monotonicMs);
        } else if (known == null) {
            sites.startGeneration(site); // No one has awaited it, and a lost log may have published its watermark.
        }
        if (isRecoverySource) {
            rankings.adoptNewerCatalog(open.catalog(), sites.getAll());
        }
        rollbackCheck.handleSession(site, open);
        sites.finishRejoin(site);
    }

    /** Returns why the command was refused, or null. */
    private @Nullable String applyOperatorCommand(Command command, Stamp stamp) {
        if (command instanceof Initialize initialize) {
            return applyInitialize(initialize, stamp.epochMs());
        } else if (command instanceof PutRanking
                || command instanceof DeleteRanking
                || command instanceof Command.UpdateQueries
                || command instanceof UpdatePeriods) {
            return applyCatalogChange(command, stamp);
        } else if (command instanceof Command.Revoke revoke) {
            return clusterId == 0 ? NOT_INITIALIZED : new SiteRevocations(rankings, sites).revoke(revoke);
        } else if (command instanceof Command.CreateToken create) {
            return clusterId == 0 ? NOT_INITIALIZED : tokens.createToken(create.token());
        } else if (command instanceof Command.RevokeToken revoke) {
            return tokens.revokeToken(revoke.name());
        }
        String siteId = command instanceof Retire retire ? retire.siteId() : ((Reset) command).siteId();
        SiteRecord site = sites.find(siteId);
        if (site == null) {
            return "site " + siteId + " is not registered";
        }
        if (command instanceof Reset reset) {
            return sites.reset(site, reset.discardsReports());
        }
        rollbackCheck.handleRetirement(site);
        return sites.retire(site);
    }

    private @Nullable String applyCatalogChange(Command command, Stamp stamp) {
        long createdAtMs = entryFormatVersion < 6 ? stamp.epochMs() : clock.getCreationTimeMs(stamp);
        if (clusterId == 0) {
            return NOT_INITIALIZED;
        } else if (rollbackCheck.isWithholding()) {
            return rollbackCheck.describeWait();
        } else if (!sites.getAwaitedIds().isEmpty()) {
            return "the rebuilt or restored cluster recovers its rankings from the sites, and these have not reported yet: "
                    + String.join(", ", sites.getAwaitedIds());
        } else if (command instanceof Command.UpdateQueries change) {
            return queries.applyCommand(change.command(), createdAtMs);
        } else if (command instanceof UpdatePeriods change) {
            String refusal = rankings.setClosings(change.update(), sites.versionEra, sites.getAll());
            if (refusal == null) {
                periods = periods.apply(change.update(), rankings.catalog);
            }
            return refusal;
        }
        return command instanceof PutRanking put
                ? rankings.putRanking(put, sites.versionEra, createdAtMs, clock.confirmsTime(stamp), sites.getAll())
                : rankings.deleteRanking(((DeleteRanking) command).name(), sites.versionEra);
    }

    private @Nullable String applyInitialize(Initialize initialize, long createdAtMs) {
        if (clusterId != 0) {
            return "the cluster is initialized already";
        } else if (initialize.clusterId() == 0) {
            return "clusterId must not be 0";
        } else if (initialize.roster().size() > SiteRegistry.MAX_SITES) {
            return "the roster has " + initialize.roster().size() + " sites, and the limit is "
                    + SiteRegistry.MAX_SITES;
        }
        setClusterId(initialize.clusterId(), initialize.locatorBits());
        if (initialize.roster().isEmpty()) {
            rankings.setCatalog(RankingCatalog.createInitial(createdAtMs), List.of());
        }
        initialize.roster().forEach(siteId -> sites.register(siteId, SiteLifecycle.AWAITED));
        return null;
    }
}
