package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.message.Message.StreamId;

/** The replicated state of one site in one ranking. Only this package writes to it. */
public final class RankedSite {
    /** A seal time from another leader's clock, or none at all. */
    public static final long UNKNOWN_TIME = Long.MIN_VALUE;

    public static final long NOT_RETIRED = Long.MAX_VALUE;

    public final SiteRecord site;
    private final RankingState ranking;

    StreamId streamId = StreamId.NONE;
    long sequence;
    Certificate certificate = Certificate.EMPTY;
    long sealedAtMs = UNKNOWN_TIME;

    /** True from when the site is unreachable, or overdue in this ranking, until its next certificate. */
    boolean isSilent;

    /** The wall time since which {@link #isRetired} holds. Only calendar rankings record it. */
    long retiredAtMs = NOT_RETIRED;

    /** Its row in the ranking's {@link SiteTable}, as of that table's last update. */
    int row;

    /** True once its ranking has another instance for the site, or none. */
    boolean isRemoved;

    RankedSite(SiteRecord site, RankingState ranking) {
        this.site = site;
        this.ranking = ranking;
    }

    public StreamId getStreamId() {
        return streamId;
    }

    public long getSequence() {
        return sequence;
    }

    /** The result's entries are readable only until the next log entry is applied. See {@link Certificate}. */
    public Certificate getCertificate() {
        return certificate;
    }

    /** Returns when the certificate's cut was sealed, on the leader's clock, or {@link #UNKNOWN_TIME}. */
    public long getSealedAtMs() {
        return sealedAtMs;
    }

    public String getId() {
        return site.id;
    }

    /**
     * Returns false for a site that has neither the ranking's labels nor its counts, as with a new log.
     * Its last certificate stays, like a retired site's.
     */
    boolean isSelected() {
        return ranking.selectsSite(site);
    }

    /** Returns the first position of the gap in the period from {@code startMs} on, whose certificate has {@code period}, or {@link LateAdoptions#NO_GAP}. */
    public long findGapFirst(Coverage period, long startMs) {
        Coverage coverage = period.gaps().isEmpty() ? certificate.coverage() : period;
        return ranking.lateAdoptions.findGap(site, coverage).findFirst(Long.MAX_VALUE, startMs);
    }

    LateAdoptions.Gap findGap() {
        return ranking.lateAdoptions.findGap(this);
    }

    public long getRetiredAtMs() {
        return retiredAtMs;
    }

    /** A retired site without entries gets no capacity, because each reset and merge leaves one for ever. */
    boolean takesShare() {
        return !site.isRetired() || site.reachable || certificate.getCapacityUnits() > 0;
    }

    boolean isRetired() {
        return site.isRetired() || !isSelected();
    }

    /** Returns true if the site reports on this ranking now. In a rebuilt or restored cluster its watermark is unknown until it has. */
    public boolean isReachable() {
        boolean isAwaited = (site.isAwaited() || site.isFromBackup) && sequence == 0;
        return site.reachable && isSelected() && !isAwaited;
    }

    /** Returns true if the ranking over the reachable sites counts this one. Ticks alone do not bring its certificate up to date. */
    public boolean isReporting() {
        return isReachable() && !isSilent;
    }

    /** Returns true if {@code next} starts from the stored certificate, and not from the empty one. */
    public boolean isContinuedBy(StreamId next) {
        return getStreamEnd().isContinuedBy(next);
    }

    StreamEnd getStreamEnd() {
        return new StreamEnd(streamId, sequence, certificate);
    }

    /** Rejects the rest of the stream, so that the site's next session starts from the empty certificate. */
    void endStream() {
        streamId = StreamId.NONE;
        sequence = 0;
        ranking.markChanged(this);
    }
}
