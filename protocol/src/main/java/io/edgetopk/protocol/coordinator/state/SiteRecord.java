package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one registered site that all rankings share. Only {@link SiteRegistry} and the snapshot codec
 * write {@link #lifecycle}, {@link #generation}, {@link #logId} and {@link #merge}.
 */
public final class SiteRecord {
    public final String id;
    SiteLifecycle lifecycle = SiteLifecycle.UNBOUND;
    int generation = 1;

    /** 0 if the site has no log. No other site has the same one. */
    long logId;

    /** Null unless the lifecycle {@link SiteLifecycle#isMerged}. */
    @Nullable
    RegisteredMerge merge;

    /** The directory of {@link #merge}, unless a rebuild or an earlier release has registered that. */
    @Nullable
    MergeSource mergeSource;

    /** The wall time of the site's retirement or merge, whichever was first, or of a merge that has shown later events. */
    long endedAtMs = SiteEntry.NOT_ENDED;

    /** Events that the site saved before this wall time may be lost, because an operator has reset it. */
    long lostBeforeMs = SiteEntry.NO_LOSS;

    /** False while the cluster knows the site only from a roster or the catalog, and so lacks its era and its generation. */
    boolean hasJoined;

    /** With {@code certifiedWatermark}, the history that the site's log must contain; 0 before its first confirmation or report. */
    long certifiedIncarnationId;

    long certifiedWatermark;
    boolean reachable;

    /** True from a rollback until no site is awaited. Its certificates and {@link #reachable} may be those of a backup. */
    boolean isFromBackup;

    /** True if a second process of this site has acknowledged events that the counted log lacks. */
    boolean forked;

    SiteStatus status = SiteStatus.DEFAULT;

    final FormerLabels formerLabels = new FormerLabels();

    /** The rankings whose labels the site has lost, and whose counts its log has. */
    Set<Integer> retainedCountsIds = Set.of();

    /**
     * For an imported site of release 0.3 or older, which did not flag every gap in a period: the wall time of its first
     * connection, and the maximum until then.
     */
    long upgradedAtMs = Long.MIN_VALUE;

    SiteRecord(String id) {
        this.id = id;
    }

    public long getEndedAtMs() {
        return endedAtMs;
    }

    public long getUpgradedAtMs() {
        return upgradedAtMs;
    }

    public long getCertifiedWatermark() {
        return certifiedWatermark;
    }

    public int getGeneration() {
        return generation;
    }

    public long getLogId() {
        return logId;
    }

    public long getCertifiedIncarnationId() {
        return certifiedIncarnationId;
    }

    public SiteStatus getStatus() {
        return status;
    }

    public boolean isReachable() {
        return reachable;
    }

    public Answer.SiteState getState() {
        return lifecycle.publishedState;
    }

    public @Nullable RegisteredMerge getMerge() {
        return merge;
    }

    /** Returns true if the site is merged, and that directory lacks the events up to {@code watermark} of {@code incarnationId}. */
    public boolean isMergedWithout(long incarnationId, long watermark) {
        return merge != null
                && (watermark > merge.log().watermark()
                        || (mergeSource != null && !mergeSource.mayContainHistory(incarnationId, watermark)));
    }

    /** Returns true if the site may continue a session of {@code sessionGeneration}. */
    public boolean acceptsSession(int sessionGeneration) {
        return lifecycle.acceptsReports() && sessionGeneration == generation;
    }

    /** Returns true if the site takes the next log that connects. */
    public boolean isUnbound() {
        return lifecycle.isUnbound();
    }

    public boolean isAwaited() {
        return lifecycle.isAwaited();
    }

    boolean isRetired() {
        return lifecycle.isRetired();
    }

    boolean isMerged() {
        return lifecycle.isMerged();
    }

    /** Returns true until the site has connected, or a rebuilt cluster has restored its labels. */
    boolean hasUnknownLabels() {
        return status.labels() == null;
    }

    public Map<String, String> getLabels() {
        return Objects.requireNonNullElse(status.labels(), Map.of());
    }

    public Set<Integer> getRetainedCountsIds() {
        return retainedCountsIds;
    }

    RegisteredSite describe() {
        return new RegisteredSite(id, getState(), reachable, logId != 0, status.clockOffsetMs(), getLabels());
    }

    /** Omits the watermark of a site that can report, and a retirement that a receiver's reports repeat. */
    SiteEntry toEntry(int revision, long revokedBeforeMs, int formatVersion) {
        boolean hasEnded = endedAtMs != SiteEntry.NOT_ENDED;
        long savedLogId = hasEnded || formatVersion >= 6 ? logId : 0;
        return new SiteEntry(
                revision,
                id,
                generation,
                lostBeforeMs,
                endedAtMs,
                isRetired() && lifecycle != SiteLifecycle.MERGED,
                formatVersion >= 6 && forked,
                formatVersion >= 6 ? isUnbound() : savedLogId == 0,
                savedLogId,
                merge != null ? merge.log().watermark() : hasEnded ? certifiedWatermark : 0,
                hasEnded || formatVersion >= 6 ? status.labels() : null,
                merge,
                revokedBeforeMs);
    }

    /** Throws {@link IllegalStateException} if the fields contradict the lifecycle. */
    void checkInvariants() {
        boolean isLogValid = switch (lifecycle) {
            case AWAITED -> logId == 0 && !hasJoined;
            case AWAITED_LOG_LOST, UNBOUND, RETIRED_UNBOUND -> logId != 0 || certifiedWatermark == 0;
            case REJOINING, ACTIVE, LOG_LOST, RETIRED -> logId != 0 && hasJoined;
            case MERGING, RETIRED_MERGING, MERGED ->
                merge != null && merge.log().logId() == logId && merge.log().watermark() >= certifiedWatermark;
        };
        if (!isLogValid || isMerged() != (merge != null)) {
            throw new IllegalStateException(
                    "site=" + id + " has lifecycle=" + lifecycle + " with logId=" + logId + ", hasJoined=" + hasJoined
                            + ", certifiedWatermark=" + certifiedWatermark + " and merge=" + merge);
        }
    }
}
