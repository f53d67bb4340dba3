package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog holds of a site that has been reset, retired, merged, forked or revoked, so that a rebuilt cluster learns it from any other site.
 *
 * @param revision increases with each change of this record, also across rebuilds
 * @param lostBeforeMs events that the site saved before this time may be lost, or {@link #NO_LOSS}
 * @param endedAtMs the cluster's time of the retirement or the merge, or {@link #NOT_ENDED}
 * @param isRetired true if an operator has retired the site
 * @param isForked true if a second process has acknowledged events that the log lacks
 * @param isUnbound true if the site takes the next log that connects
 * @param logId the site's log, or 0. Release 0.5 gave only that of a site which had ended.
 * @param keptWatermark up to where the cluster counts the log of a site that has ended
 * @param labels null if they are unknown. Release 0.5 gave only those of a site that had ended.
 * @param revokedBeforeMs its TLS certificates that were issued before this time are refused, or {@link #NOT_REVOKED}. It never
 *     decreases, so it needs no revision: of two entries, the later time applies.
 */
public record SiteEntry(
        int revision,
        String siteId,
        int generation,
        long lostBeforeMs,
        long endedAtMs,
        boolean isRetired,
        boolean isForked,
        boolean isUnbound,
        long logId,
        long keptWatermark,
        @Nullable SortedMap<String, String> labels,
        @Nullable RegisteredMerge merge,
        long revokedBeforeMs) {
    public static final long NOT_ENDED = Long.MAX_VALUE;
    public static final long NO_LOSS = 0;
    public static final long NOT_REVOKED = 0;

    /** Creates an entry of format 5 or older, in which a site without a known log counts as unbound. */
    public SiteEntry(
            int revision,
            String siteId,
            int generation,
            long lostBeforeMs,
            long endedAtMs,
            boolean isRetired,
            long logId,
            long keptWatermark,
            @Nullable SortedMap<String, String> labels,
            @Nullable RegisteredMerge merge,
            long revokedBeforeMs) {
        this(
                revision,
                siteId,
                generation,
                lostBeforeMs,
                endedAtMs,
                isRetired,
                false,
                logId == 0,
                logId,
                keptWatermark,
                labels,
                merge,
                revokedBeforeMs);
    }

    /** Returns what the absence of an entry states. Its revision precedes that of any other. */
    public static SiteEntry createEmpty(String siteId) {
        return new SiteEntry(0, siteId, 1, NO_LOSS, NOT_ENDED, false, 0, 0, null, null, NOT_REVOKED);
    }

    /** Returns this entry with the later of its revocation and {@code timeMs}. */
    public SiteEntry withRevocation(long timeMs) {
        return withLowerBounds(revision, timeMs);
    }

    /** Returns this entry as the successor of {@code replaced}, so that neither the revision nor the revocation decreases. */
    public SiteEntry asSuccessorOf(SiteEntry replaced) {
        return withLowerBounds(replaced.revision, replaced.revokedBeforeMs);
    }

    /** Returns true if this entry has a later revision or revocation than {@code other}. */
    public boolean isAheadOf(SiteEntry other) {
        return revision > other.revision || revokedBeforeMs > other.revokedBeforeMs;
    }

    public boolean hasEnded() {
        return endedAtMs != NOT_ENDED;
    }

    public void write(BitWriter writer) {
        writer.writeUnsigned(revision);
        writer.writeString(siteId);
        writer.writeUnsigned(generation);
        writer.writeLong(lostBeforeMs);
        writer.writeLong(endedAtMs);
        writer.writeBoolean(isRetired);
        writer.writeLong(logId);
        writer.writeUnsigned(keptWatermark);
        writer.writeNullable(labels, present -> Labels.writeLabels(writer, present));
        writer.writeNullable(merge, present -> present.write(writer));
        writer.writeUnsigned(revokedBeforeMs);
        writer.writeBoolean(isForked);
        writer.writeBoolean(isUnbound);
    }

    static SiteEntry read(BitReader reader) {
        var entry = new SiteEntry(
                reader.readInt("revision"),
                reader.readString(),
                reader.readInt("generation"),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readUnsigned(),
                reader.readBoolean() ? Labels.readLabels(reader) : null,
                reader.readBoolean() ? RegisteredMerge.read(reader) : null,
                reader.readUnsigned());
        return reader.getFormatVersion() < 6 ? entry : entry.withFlags(reader.readBoolean(), reader.readBoolean());
    }

    private SiteEntry withLowerBounds(int minRevision, long minRevokedBeforeMs) {
        return new SiteEntry(
                Math.max(revision, minRevision),
                siteId,
                generation,
                lostBeforeMs,
                endedAtMs,
                isRetired,
                isForked,
                isUnbound,
                logId,
                keptWatermark,
                labels,
                merge,
                Math.max(revokedBeforeMs, minRevokedBeforeMs));
    }

    private SiteEntry withFlags(boolean hasFork, boolean takesNextLog) {
        return new SiteEntry(
                revision,
                siteId,
                generation,
                lostBeforeMs,
                endedAtMs,
                isRetired,
                hasFork,
                takesNextLog,
                logId,
                keptWatermark,
                labels,
                merge,
                revokedBeforeMs);
    }
}
