package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether the log has lost entries, and so whether a hello may change the cluster (journal/restored-coordinators.md).
 *
 * <p>A hello is <i>ahead</i> if it has an era, a catalog or a version that this log has not given out. Either the log has lost
 * entries, or the site was in another cluster with the same id, such as a rehearsal of the rebuild.
 *
 * <table>
 *   <caption>What a hello that is ahead means, by the first row that applies</caption>
 *   <tr><th>hello<th>meaning
 *   <tr><td>of this era, from a site that has not reported in this term<td>a rollback
 *   <tr><td>of an awaited site, or a site's first since the loss<td>its state is recovered
 *   <tr><td>from more than half of the voters, or from half while the answers are withheld<td>a rollback
 *   <tr><td>from a site that has reported in this term, or once half of the voters have<td>another history, which changes nothing
 *   <tr><td>any other<td>it is held
 * </table>
 *
 * <p>At a rollback the cluster discards its answers, starts a new era, and awaits every site, as a rebuilt one does. After that, and
 * after a start of the whole group, the answers are withheld until a majority of the sites has reported.
 */
public final class RollbackCheck {
    /** The site has reported in this term, and may know any version of this log. */
    private static final long COMPARED = Long.MAX_VALUE;

    /** The site is a voter, and has not connected since the rollback. */
    private static final long UNTOLD = -1;

    /** Running sites reconnect within this time. Until one has, an upgrade looks like the restore of a backup from before it. */
    private static final long IMPORT_WAIT_MS = 10_000;

    private final RankingRegistry rankings;
    private final SiteRegistry sites;

    /** By id, for each site that has connected to this log: the highest version that the log can have told it. */
    private final SortedMap<String, Long> maxToldVersions = new TreeMap<>();

    /** The sites of {@link #maxToldVersions} that have not reported in this term and era. */
    private final Set<String> unreportedIds = new TreeSet<>();

    /** The sites of {@link #maxToldVersions} whose last session was with an earlier release. They may still run it. */
    private final Set<String> importedIds = new TreeSet<>();

    /** The sites whose last hello in this term is held. */
    private final Set<String> heldIds = new TreeSet<>();

    /** The sites that have connected with a process that no leader had confirmed. Their disks may be backups too. */
    private final Set<String> restartedIds = new TreeSet<>();

    /** For how much longer the answers wait for {@link #importedIds}. */
    private long importWaitMs;

    /** The first version after the last start of the whole group, or 0. */
    private long firstVersionAfterStart;

    private boolean isWithholding;
    private boolean hasRolledBackInTerm;

    /** True from a rollback until no site is awaited. */
    private boolean isRecovering;

    RollbackCheck(RankingRegistry rankings, SiteRegistry sites) {
        this.rankings = rankings;
        this.sites = sites;
    }

    /** Returns true while no answer may be shown, and the catalog may be older than the sites'. */
    public boolean isWithholding() {
        return isWithholding;
    }

    boolean isRecovering() {
        return isRecovering;
    }

    public String describeWait() {
        return "the replicas have restarted, and wait for a majority of the sites in case their disks are old;"
                + " start or retire some of these, which have not reported yet: "
                + String.join(
                        ", ",
                        Stream.concat(
                                        listAwaitedVoters().stream()
                                                .map(site -> site.id)
                                                .filter(unreportedIds::contains),
                                        heldIds.stream())
                                .distinct()
                                .toList());
    }

    /** Returns a version that no published one exceeds. It never decreases. */
    public long getMaxVersion() {
        return rankings.getAll().stream()
                .mapToLong(RankingState::getMaxVersion)
                .reduce(Math.max(rankings.maxDeletedVersion, VersionEra.getMinVersion(sites.versionEra, 0)), Math::max);
    }

    /** Returns a version that the site's does not exceed, unless the log has lost entries. */
    public long getMaxToldVersion(String siteId) {
        return hasConnected(siteId) ? maxToldVersions.getOrDefault(siteId, COMPARED) : COMPARED;
    }

    /** Returns a version that every site should know, because it exposes any backup that was taken while the group was stopped. */
    public long getFirstVersionAfterStart() {
        return firstVersionAfterStart;
    }

    /** Returns true once the site may be told a version, which can then no longer be taken for a lost one. */
    public boolean isCompared(String siteId) {
        return maxToldVersions.getOrDefault(siteId, UNTOLD) == COMPARED;
    }

    /** Returns true if a site that has saved {@code savedEra} and {@code saved} has state that this log has not given out. */
    public boolean isAhead(int savedEra, RankingCatalog saved) {
        return savedEra > sites.versionEra + 1 || saved.isAheadOf(rankings.catalog);
    }

    /** Returns true if the site's last {@link Open} has had no effect. */
    public boolean isHeld(String siteId) {
        return heldIds.contains(siteId);
    }

    /** Returns true if too few sites have connected to tell what a hello of {@code siteId} that is ahead means. */
    public boolean isUndecided(String siteId) {
        return (!isRecovering || hasConnected(siteId)) && !isMajorityHeld() && !isOtherHistory(siteId);
    }

    /** Returns false until an {@link Open} of the site's log has followed the last rebuild or rollback. */
    public boolean hasConnected(String siteId) {
        return maxToldVersions.getOrDefault(siteId, UNTOLD) != UNTOLD;
    }

    /** Call it before the term's first entry has any effect. */
    void handleNewTerm() {
        long maxVersion = getMaxVersion();
        maxToldVersions.replaceAll((siteId, version) -> version == COMPARED ? maxVersion : version);
        unreportedIds.addAll(maxToldVersions.keySet());
        heldIds.clear();
        if (!isWithholding && !isRecovering) {
            restartedIds.clear();
        }
        hasRolledBackInTerm = false;
    }

    /** Returns true if the barrier proves a rollback, which the caller must start. */
    boolean handleBarrier(Barrier.Cause cause) {
        if (cause == Barrier.Cause.GROUP_START || cause == Barrier.Cause.ROLLBACK) {
            handleGroupStart();
        }
        return cause == Barrier.Cause.ROLLBACK && !hasRolledBackInTerm && !maxToldVersions.isEmpty();
    }

    /** Call it before {@code open} has any other effect. Returns true if the cluster must recover what the site has saved. */
    boolean compareHello(Open open) {
        String siteId = open.siteId();
        boolean isAhead = isAhead(open.versionEra(), open.catalog());
        boolean isComparable = hasConnected(siteId) && !isCompared(siteId) && open.versionEra() <= sites.versionEra + 1;
        if (isComparable && (isAhead || open.publishedVersion() > getMaxToldVersion(siteId))) {
            rollBack();
        } else if (isAhead && !isRecoverySource(open) && !isOtherHistory(siteId)) {
            heldIds.add(siteId);
            if (!isMajorityHeld()) {
                return false;
            }
            rollBack();
        }
        heldIds.remove(siteId);
        if (!isRecoverySource(open)) {
            return false;
        } else if (open.versionEra() > sites.versionEra + (hasConnected(siteId) ? 1 : 0)) {
            raiseEra(open.versionEra());
        }
        return true;
    }

    /** Call it when the site's registered log has connected, after {@link #compareHello}. */
    void handleSession(SiteRecord site, Open open) {
        importedIds.remove(site.id);
        if (!open.isProcessConfirmed()) {
            restartedIds.add(site.id);
        }
        if (hasConnected(site.id)) {
            return;
        }
        maxToldVersions.put(site.id, COMPARED);
        if (isRecovering) {
            site.isFromBackup = true; // It may be newer than the backup.
            sites.continueGeneration(site, open.generation()); // A recovery that did not finish has saved no entry.
            sites.applyEvent(site, SiteLifecycle.Event.RESTORE_RETURN);
            sites.applyEvent(site, SiteLifecycle.Event.ROLL_BACK);
            if (restartedIds.remove(site.id)) {
                sites.startGeneration(site); // Only the lost entries could show whether its log lacks reported events.
            }
        }
    }

    /** Call it for a site of a state from before format 5, whose releases told no version. */
    void handleUntoldSite(SiteRecord site) {
        maxToldVersions.put(site.id, 0L);
    }

    /** Call it when an operator retires the site, so that nothing waits for its next hello. */
    void handleRetirement(SiteRecord site) {
        heldIds.remove(site.id);
    }

    /** Call it for a session of release 0.5. */
    void handleEarlierSession(SiteRecord site) {
        maxToldVersions.put(site.id, COMPARED);
    }

    /** A site of an earlier release cannot report, so answers wait for it only briefly. Its first hello is still compared. */
    void handleImport() {
        importedIds.addAll(maxToldVersions.keySet());
        unreportedIds.addAll(importedIds);
        importWaitMs = IMPORT_WAIT_MS;
        handleGroupStart();
    }

    /** Returns when the answers may be released by time alone. */
    long getNextExpiryMs(long monotonicMs) {
        return isWithholding && importWaitMs > 0 ? monotonicMs + importWaitMs : Long.MAX_VALUE;
    }

    /** Starts a recovery as release 0.5 did. See {@link Format5Recovery}. */
    void rollBackInFormat5(int savedEra) {
        hasRolledBackInTerm = true;
        isRecovering = true;
        maxToldVersions.replaceAll((siteId, version) -> COMPARED);
        sites.raiseVersionEra(Math.min(VersionEra.MAX, Math.max(savedEra, sites.versionEra + 1)));
        sites.awaitAllSites();
        rankings.getAll().forEach(RankingState::discardAnswers);
    }

    /** The first tick of a session has the site's status. A site starts no session while it is ahead of the leader. */
    void handleStatus(SiteRecord site) {
        if (hasConnected(site.id)) {
            maxToldVersions.put(site.id, COMPARED);
            unreportedIds.remove(site.id);
        }
    }

    /** Call it after each entry. A site that the previous leader reached may be running, so it gets its timeout to report. */
    void releaseAnswersIfDue(long elapsedMs) {
        importWaitMs = Math.max(0, importWaitMs - elapsedMs);
        if (isWithholding) {
            List<SiteRecord> voters = listAwaitedVoters();
            List<SiteRecord> unreported = voters.stream()
                    .filter(site -> unreportedIds.contains(site.id))
                    .toList();
            boolean isRollbackDue = !heldIds.isEmpty() && isMajorityHeld(); // An operator has retired the other voters.
            isWithholding = isRollbackDue
                    || (!unreported.isEmpty()
                            && (2 * unreported.size() >= voters.size()
                                    || unreported.stream().anyMatch(SiteRecord::isReachable)));
        }
    }

    /**
     * Call it before the answers are published. Once no site is awaited, each one that a ranking still counts by a certificate of
     * the backup starts a generation, because a reader may have seen a later one. Returns true if it was due.
     */
    boolean finishRecoveryIfDue() {
        if (!isRecovering || !sites.getAwaitedIds().isEmpty()) {
            return false;
        }
        isRecovering = false;
        sites.setFromBackup(false);
        Set<SiteRecord> outdatedSites = new LinkedHashSet<>();
        for (RankingState ranking : rankings.getAll()) {
            Map<String, MergedSites.Merge> merges =
                    MergedSites.find(ranking.sites.values()).merges();
            ranking.sites.forEach((siteId, ranked) -> {
                MergedSites.Merge merge = merges.get(siteId);
                if ((merge == null ? ranked : merge.receiver()).sequence == 0) {
                    outdatedSites.add(ranked.site);
                }
            });
        }
        outdatedSites.forEach(sites::startGeneration);
        return true;
    }

    void write(BitWriter writer) {
        writer.writeBoolean(isWithholding);
        writer.writeBoolean(hasRolledBackInTerm);
        writer.writeBoolean(isRecovering);
        writer.writeList(maxToldVersions.entrySet(), entry -> {
            writer.writeString(entry.getKey());
            writer.writeLong(entry.getValue());
            writer.writeBoolean(unreportedIds.contains(entry.getKey()));
            writer.writeBoolean(importedIds.contains(entry.getKey()));
        });
        writer.writeList(heldIds, writer::writeString);
        writer.writeList(restartedIds, writer::writeString);
        writer.writeUnsigned(importWaitMs);
        writer.writeUnsigned(firstVersionAfterStart);
    }

    void read(BitReader reader) {
        isWithholding = reader.readBoolean();
        hasRolledBackInTerm = reader.readBoolean();
        isRecovering = reader.readBoolean();
        for (int remaining = reader.readInt("site count"); remaining > 0; remaining--) {
            String siteId = reader.readString();
            maxToldVersions.put(siteId, reader.readLong());
            if (reader.readBoolean()) {
                unreportedIds.add(siteId);
            }
            if (reader.getFormatVersion() >= 6 && reader.readBoolean()) {
                importedIds.add(siteId);
            }
        }
        if (reader.getFormatVersion() >= 6) {
            heldIds.addAll(reader.readList(reader::readString));
            restartedIds.addAll(reader.readList(reader::readString));
            importWaitMs = reader.readUnsigned();
            firstVersionAfterStart = reader.readUnsigned();
        }
    }

    private void handleGroupStart() {
        isWithholding = true;
        firstVersionAfterStart = maxToldVersions.isEmpty() ? 0 : getMaxVersion() + 1;
    }

    /** Returns true if the cluster has lost entries, and has yet to learn what this site has saved of them. */
    private boolean isRecoverySource(Open open) {
        SiteRecord site = sites.find(open.siteId());
        if (site != null && site.isAwaited()) {
            return true;
        }
        // An operator can retire or reset the whole roster before any site has brought an era.
        boolean isEraUnknown = sites.versionEra == 0 && site != null && !site.hasJoined;
        return !hasConnected(open.siteId())
                && (isRecovering
                        || !sites.getAwaitedIds().isEmpty()
                        || isEraUnknown
                        || open.versionEra() <= sites.versionEra);
    }

    /** Half of the voters suffice after a start of the whole group, when a restore is likelier than a rehearsal. */
    private boolean isMajorityHeld() {
        return listVoters().isEmpty() || hasMajority(this::isHeld, isWithholding);
    }

    private boolean isOtherHistory(String siteId) {
        return isCompared(siteId) || (!listVoters().isEmpty() && hasMajority(this::isCompared, !isWithholding));
    }

    private boolean hasMajority(Predicate<String> isVote, boolean winsTie) {
        List<SiteRecord> voters = listVoters();
        long margin = 2 * voters.stream().filter(site -> isVote.test(site.id)).count() - voters.size();
        return margin > 0 || (margin == 0 && winsTie);
    }

    private List<SiteRecord> listAwaitedVoters() {
        return listVoters().stream()
                .filter(site -> importWaitMs > 0 || !importedIds.contains(site.id))
                .toList();
    }

    /** Returns the sites that can report with the log that had their last session. */
    private List<SiteRecord> listVoters() {
        return sites.getAll().stream()
                .filter(site -> site.lifecycle == SiteLifecycle.ACTIVE || site.lifecycle == SiteLifecycle.REJOINING)
                .filter(site -> maxToldVersions.containsKey(site.id))
                .toList();
    }

    void rollBack() {
        hasRolledBackInTerm = true;
        isRecovering = true;
        // The voters stay those of the backup. A site that has returned since becomes one when it connects.
        List<SiteRecord> voters = listVoters();
        maxToldVersions.clear();
        unreportedIds.clear();
        voters.forEach(site -> maxToldVersions.put(site.id, UNTOLD));
        importedIds.clear();
        sites.setFromBackup(true);
        sites.awaitAllSites();
        raiseEra(Math.min(VersionEra.MAX, sites.versionEra + 1));
    }

    /** Any two majorities share a site. So no version of {@code era} is shown before a majority has saved the next era. */
    private void raiseEra(int era) {
        if (isRecovering) {
            sites.versionEra = era;
            isWithholding = true;
            unreportedIds.addAll(maxToldVersions.keySet());
            rankings.getAll().forEach(RankingState::discardAnswers);
        } else {
            sites.raiseVersionEra(era);
        }
    }
}
