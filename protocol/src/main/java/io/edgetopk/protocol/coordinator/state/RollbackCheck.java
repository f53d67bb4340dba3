package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps answers from going back after the replicas' disks were restored from backups (journal/restored-coordinators.md).
 *
 * <p>A restored log continues in a new term. So the first hello of each site in a term is compared with the state at the end of the last term in which
 * it had a session. A later version or catalog proves a rollback. The cluster then discards its answers, starts a
 * new era, and awaits every site, as a rebuilt one does.
 *
 * <p>After a start of the whole group, the answers are withheld until a majority of the sites has had that comparison and has reported.
 */
public final class RollbackCheck {
    /** The site has had its comparison in this term, and may know any version of this log. */
    private static final long COMPARED = Long.MAX_VALUE;

    private final RankingRegistry rankings;
    private final SiteRegistry sites;

    /** By id, for each site that has connected to this log: the highest version that the log can have told it. */
    private final SortedMap<String, Long> maxToldVersions = new TreeMap<>();

    /** The sites of {@link #maxToldVersions} that have not reported in this term. */
    private final Set<String> unreportedIds = new TreeSet<>();

    /** The sites of {@link #maxToldVersions} whose last session was with an earlier release. They may still run it. */
    private final Set<String> importedIds = new TreeSet<>();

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

    public String describeWait() {
        return "the replicas have restarted, and wait for a majority of the sites in case their disks are old;"
                + " start or retire some of these, which have not reported yet: "
                + String.join(
                        ", ",
                        listVoters().stream()
                                .map(site -> site.id)
                                .filter(unreportedIds::contains)
                                .toList());
    }

    /** Returns a version that no published one exceeds. It never decreases. */
    public long getMaxVersion() {
        return rankings.getAll().stream()
                .mapToLong(RankingState::getMaxVersion)
                .reduce(Math.max(rankings.maxDeletedVersion, VersionEra.getMinVersion(sites.versionEra, 0)), Math::max);
    }

    /** Call it before the term's first entry has any effect. */
    void handleNewTerm() {
        long maxVersion = getMaxVersion();
        maxToldVersions.replaceAll((siteId, version) -> version == COMPARED ? maxVersion : version);
        unreportedIds.addAll(maxToldVersions.keySet());
        hasRolledBackInTerm = false;
    }

    void handleBarrier(Barrier.Cause cause) {
        isWithholding |= cause == Barrier.Cause.GROUP_START || cause == Barrier.Cause.ROLLBACK;
        if (cause == Barrier.Cause.ROLLBACK && !hasRolledBackInTerm && !maxToldVersions.isEmpty()) {
            rollBack(0);
        }
    }

    /** Call it before {@code open} has any other effect. */
    void compareHello(Open open) {
        long maxToldVersion = maxToldVersions.getOrDefault(open.siteId(), COMPARED);
        if (maxToldVersion != COMPARED
                && (open.publishedVersion() > maxToldVersion || open.catalog().isNewerThan(rankings.catalog))) {
            rollBack(open.versionEra());
        }
    }

    /** Call it when the site's registered log has connected, after {@link #compareHello}. */
    void handleSession(SiteRecord site) {
        maxToldVersions.put(site.id, COMPARED);
        importedIds.remove(site.id);
    }

    /** A site of an earlier release cannot report, so answers do not wait for it. Its first hello is still compared. */
    void handleImport() {
        importedIds.addAll(maxToldVersions.keySet());
    }

    /** The first tick of a session has the site's status. */
    void handleStatus(SiteRecord site) {
        unreportedIds.remove(site.id);
    }

    /** Call it after each entry. A site that the previous leader reached may be running, so it gets its timeout to report. */
    void releaseAnswersIfDue() {
        if (isWithholding) {
            List<SiteRecord> voters = listVoters();
            List<SiteRecord> unreported = voters.stream()
                    .filter(site -> unreportedIds.contains(site.id))
                    .toList();
            isWithholding = !unreported.isEmpty()
                    && (2 * unreported.size() >= voters.size()
                            || unreported.stream().anyMatch(SiteRecord::isReachable));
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
    }

    /** Returns the sites that can report with the log that had their last session. An imported site has had none. */
    private List<SiteRecord> listVoters() {
        return sites.getAll().stream()
                .filter(site -> site.lifecycle == SiteLifecycle.ACTIVE || site.lifecycle == SiteLifecycle.REJOINING)
                .filter(site -> maxToldVersions.containsKey(site.id) && !importedIds.contains(site.id))
                .toList();
    }

    /** Every version of the lost entries is in an era below {@code savedEra}, which a site has saved, or in the present one. */
    private void rollBack(int savedEra) {
        hasRolledBackInTerm = true;
        isRecovering = true;
        maxToldVersions.replaceAll((siteId, version) -> COMPARED);
        sites.raiseVersionEra(Math.min(VersionEra.MAX, Math.max(savedEra, sites.versionEra + 1)));
        sites.awaitAllSites();
        rankings.getAll().forEach(RankingState::discardAnswers);
    }
}
