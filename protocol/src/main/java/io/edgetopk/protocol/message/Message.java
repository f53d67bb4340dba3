package io.edgetopk.protocol.message;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.ranking.CatalogDelta;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that crosses a link between a site and a coordinator replica.
 *
 * <p>A site sends {@link Hello} on each link. The leader answers with {@link Resume} and an urgent {@link PlanUpdate},
 * or with {@link Refusal}. The site confirms with {@link Resumed}, and then sends one {@link Report} a tick and one for
 * each urgent plan. A {@code rankingIndex} numbers the rankings in the order in which the session has started them. A
 * {@link CatalogUpdate} starts and ends rankings.
 */
public sealed interface Message {
    /** Names a sequence of certificates. A site starts a new one whenever it cannot continue the last. */
    record StreamId(long incarnationId, int number) {
        public static final StreamId NONE = new StreamId(0, 0);

        /** A stream with this number continues that of an earlier process, if the site still has it. */
        public static final int RESTORED_NUMBER = 1;
    }

    /**
     * Site to replica: identifies the site's log and process.
     *
     * @param clusterId 0 if the log is not registered yet
     * @param generation for a rebuilt cluster; 0 if the log is not registered or is known to lack events
     * @param streamNumbers by ranking id; an absent one is 0
     * @param versionEra for a rebuilt cluster: every version that was published so far belongs to an earlier era
     * @param catalog for a rebuilt cluster
     * @param labels they select the rankings of the session
     * @param retainedCountsIds the session's other rankings: earlier labels selected them, and the log has their counts
     * @param publishedVersion that of the last {@link Published}, or 0
     * @param isProcessConfirmed true once a leader has sent this process a {@link Confirmation}, so that its log is no backup
     */
    record Hello(
            int minWireVersion,
            int maxWireVersion,
            long clusterId,
            int generation,
            long logId,
            long incarnationId,
            SortedMap<Integer, Integer> streamNumbers,
            int linkBytesPerSecond,
            int versionEra,
            RankingCatalog catalog,
            SortedMap<String, String> labels,
            Set<Integer> retainedCountsIds,
            long publishedVersion,
            boolean isProcessConfirmed)
            implements Message {
        public StreamId getStreamId(int rankingId) {
            return new StreamId(incarnationId, streamNumbers.getOrDefault(rankingId, 0));
        }
    }

    /**
     * Leader to site: opens a session.
     *
     * @param sessionNumber increases for as long as the replica runs
     * @param certifiedIncarnationId with {@code certifiedWatermark}, the history that the log must contain; or 0
     * @param versionEra for the site to save, and to repeat in its hellos
     * @param streams one for each entry of {@code catalog} that the hello selects
     * @param maxToldVersion a site that has saved a later version sends a new hello, because its last one may be old
     * @param replacesHistory true if the hello was from another cluster's history, which the site then gives up for this one
     */
    record Resume(
            long term,
            long sessionNumber,
            long clusterId,
            int generation,
            long certifiedIncarnationId,
            long certifiedWatermark,
            int versionEra,
            RankingCatalog catalog,
            List<StreamStart> streams,
            Schedule schedule,
            long maxToldVersion,
            boolean replacesHistory)
            implements Message {}

    /**
     * Where a session continues one ranking.
     *
     * @param baseSequence the certificate that the next report extends; 0 for the empty one
     * @param minWindowStartMs the start that the answer shows for this site, which must not go back
     */
    record StreamStart(StreamId streamId, long baseSequence, int baseDigest, long minWindowStartMs) {}

    /**
     * Site to leader: the answer to {@link Resume}. Reports before it on the link belong to an earlier session, and
     * would decode to wrong counts in this one.
     *
     * @param logLost true if the log lacks the certified history, so that no report follows
     */
    record Resumed(long term, long sessionNumber, boolean logLost) implements Message {}

    /**
     * Site to leader, in a session: asks it to commit that this process is the site's latest.
     *
     * @param sequence increases with each cause for asking
     */
    record ConfirmationRequest(long sequence) implements Message {}

    /** Leader to site: the {@link ConfirmationRequest} with this {@code sequence} is committed. */
    record Confirmation(long sequence) implements Message {}

    /** Leader to site: no session is possible now. A {@link Resume} follows if the cause ends. */
    record Refusal(Reason reason, long term) implements Message {
        /** Declaration order is part of the wire format. */
        public enum Reason {
            /** The site is registered with another log. */
            OTHER_LOG,
            OTHER_CLUSTER,
            TOO_MANY_SITES,
            /** The log is a copy of one with which another site is registered. */
            LOG_OF_OTHER_SITE,
            /** Another process of the site is reporting. */
            OTHER_PROCESS,
            /** Another site counts the log's events since a merge. */
            MERGED_LOG,
            /** Another cluster with the same id has made the log drop counts that this one has a certificate for. */
            OTHER_HISTORY
        }
    }

    /**
     * Leader to site: when to seal cuts, on the leader's monotonic clock. The site adds its own elapsed time to
     * {@code leaderTimeMs}, which gives a lower bound on that clock.
     *
     * @param maxRewindMs the gain of the site's clock that the leader has observed, with a tolerance. A schedule that
     *     would set the bound back further is taken to be delayed
     * @param epochOffsetMs the leader's wall clock minus its monotonic clock. It announces where every window starts
     *     at every tick, so that all sites step together without a message.
     */
    record Schedule(long leaderTimeMs, long nextTickMs, int tickMs, long maxRewindMs, long epochOffsetMs)
            implements Message {}

    /** Leader to site: the cluster has published {@code version}. The site saves it, and repeats it in its hellos. */
    record Published(long version) implements Message {}

    /** Leader to site: the leader can take reports at this rate, which may be below that of the link. */
    record RateLimit(int bytesPerSecond) implements Message {}

    /**
     * Leader to site: the rankings have changed.
     *
     * @param delta relative to the catalog of the session's previous update, or of its {@link Resume}
     * @param streams one for each entry of the catalog that the hello selects and the session lacks
     * @param lastTickMs the time of the site's latest tick that the leader had received, or {@link #NO_TICK}
     */
    record CatalogUpdate(CatalogDelta delta, List<StreamStart> streams, long lastTickMs) implements Message {
        public static final long NO_TICK = Long.MIN_VALUE;

        /**
         * The creation of a window waits this long for an unreachable site. The site can then tell that an event followed the
         * creation, although the clocks differ by 2 s, it allows 2 s for that, and its log has times to within 1 s.
         */
        public static final long ADOPTION_WAIT_MS = 5000;
    }

    /**
     * Either end: a {@link Report} or a {@link PlanUpdate} in the bulk {@link Lane}. It can arrive after its session has ended.
     *
     * @param tickTimeMs the time to which a report's {@code sealAgeMs} refers
     */
    record Bulk(long sessionNumber, long tickTimeMs, Message message) implements Message {}

    /** Either end: the ranking's oldest unacknowledged {@link Bulk} is decoded, so routine frames may follow it. */
    record BulkReceived(int rankingIndex) implements Message {}

    /**
     * Leader to site: new rules.
     *
     * @param keyNames the new keys of all plans, coded by {@link KeyNames}
     */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record PlanUpdate(List<RankingPlan> plans, byte[] keyNames) implements Message {}

    /** An encoded plan, which takes the next {@code keyCount} keys of its message. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record RankingPlan(int rankingIndex, int keyCount, byte[] plan) {}

    /**
     * Site to leader: the next certificates. A tick without any shows that the site is reachable while it computes them.
     *
     * @param timeCode the time of the tick, coded by {@link TickTimeCoder}; 0 unless {@code isTick}
     * @param status only in a tick, and only if it has changed
     * @param keyNames the added keys, coded by {@link KeyNames}
     * @param diffs the encoded changes to the rankings' certificates: one for all, or none without a ranking
     */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Report(
            boolean isTick,
            long timeCode,
            List<RankingReport> rankings,
            @Nullable StatusChange status,
            byte[] keyNames,
            List<byte[]> diffs)
            implements Message {}

    /**
     * The next certificate of one ranking.
     *
     * @param sealAgeMs how long before the session's latest tick its cut was sealed, or one of the constants
     * @param isExtraCut true for a new, aligned cut between two ticks, which the ranking's other sites seal too
     */
    record RankingReport(int rankingIndex, long sealAgeMs, int adoptedPlanCount, boolean isExtraCut) {
        /** The cut is that of the previous certificate. */
        public static final long SAME_CUT = -1;

        /** The cut is new, but its window does not start where the leader's clock says. The answer shows it as stale. */
        public static final long MISALIGNED_CUT = -2;

        public RankingReport(int rankingIndex, long sealAgeMs, int adoptedPlanCount) {
            this(rankingIndex, sealAgeMs, adoptedPlanCount, false);
        }
    }

    /**
     * A {@link SiteStatus} on a link.
     *
     * @param addedCounts by ranking index, how the event counts differ from those last sent in the session, or from zero
     */
    record StatusChange(
            long clockOffsetMs, int laggingSenders, SortedMap<Integer, EventCounts> addedCounts, long retainedBytes) {}

    /**
     * What operators see of a site besides its certificates.
     *
     * @param clockOffsetMs the site's wall clock minus the leader's: see {@link ClockOffsets}
     * @param laggingSenders the followers of log files that have stopped or are behind
     * @param eventCounts by ranking id, for the rankings that have not counted every record
     * @param retainedBytes the size of the retained records, as {@link #roundSize} gives it
     * @param labels by name; null if they are unchanged
     */
    record SiteStatus(
            long clockOffsetMs,
            int laggingSenders,
            SortedMap<Integer, EventCounts> eventCounts,
            long retainedBytes,
            @Nullable SortedMap<String, String> labels) {

        /** A size has this many significant bits, so that it rarely changes. */
        private static final int SIZE_BITS = 6;

        public static final SiteStatus DEFAULT = new SiteStatus(0, 0, Collections.emptySortedMap(), null);

        /** Creates the status of a site without retained records. */
        public SiteStatus(
                long clockOffsetMs,
                int laggingSenders,
                SortedMap<Integer, EventCounts> eventCounts,
                @Nullable SortedMap<String, String> labels) {
            this(clockOffsetMs, laggingSenders, eventCounts, 0, labels);
        }

        /** Rounds down, by less than a 32nd. */
        public static long roundSize(long byteCount) {
            return byteCount & -Math.max(1, Long.highestOneBit(byteCount) >> (SIZE_BITS - 1));
        }

        public SiteStatus withLabels(@Nullable SortedMap<String, String> newLabels) {
            return new SiteStatus(clockOffsetMs, laggingSenders, eventCounts, retainedBytes, newLabels);
        }
    }

    /** The next bytes of a large message. No other message of {@code lane} precedes the last one. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Fragment(Lane lane, boolean isLast, byte[] bytes) implements Message {}

    /** Leader to site: asks for a key's count at the ranking's latest cut. It is outside the plans and the log. */
    record CountQuery(long queryId, int rankingId, Key key) implements Message {}

    /**
     * Site to leader: the answer to a {@link CountQuery}.
     *
     * @param mergedLogCount how many logs of retired sites the count includes
     * @param total the sum of all keys' counts at the same cut
     */
    record CountReply(long queryId, long count, long watermark, int mergedLogCount, long total) implements Message {}

    /**
     * From a process that is refused as {@link Refusal.Reason#OTHER_PROCESS} or {@link Refusal.Reason#MERGED_LOG} and has
     * events: the last of them. The leader forwards it to the process that has the session, or compares it with the merge.
     */
    record ForkCheck(long incarnationId, long watermark) implements Message {}

    /** Site to leader: its log lacks the events of a {@link ForkCheck}. */
    record ForkFound() implements Message {}

    /**
     * Site to leader: asks to register this site as the receiver of {@code source} or, once the merge
     * {@code isCommitted} in the site's log, whether every ranking counts it. The site repeats it until the reply is final.
     */
    record MergeRequest(long id, MergeSource source, boolean isCommitted) implements Message {}

    /** Leader to site: the answer to a {@link MergeRequest}. {@code cause} is for the operator. */
    record MergeReply(long requestId, Outcome outcome, String cause) implements Message {
        /** Declaration order is part of the wire format. */
        public enum Outcome {
            COMPLETED,
            REFUSED,
            PENDING,
            UNREGISTERED
        }

        public boolean isFinal() {
            return outcome == Outcome.COMPLETED || outcome == Outcome.REFUSED;
        }
    }

    /**
     * Replica to site: this replica does not lead {@code term}.
     *
     * @param leaderId the replica that does, or empty if none is known yet
     */
    record FollowerNotice(long term, String leaderId) implements Message {}

    /**
     * Follower to site: the leader is silent, so its successor may need the reports that the log lacks.
     *
     * @param sequences by ranking id, that of the site's last certificate which this replica has applied
     */
    record CopyRequest(SortedMap<Integer, Long> sequences) implements Message {}

    /** Site to every follower, outside a session: the answer to a {@link CopyRequest}. Each ranking's copies are consecutive. */
    record ReportCopies(int generation, List<ReportCopy> copies) implements Message {}

    /**
     * One certificate of a stream, in a form that depends on no session.
     *
     * @param baseDigest that of the certificate before it, as in {@link StreamStart}
     * @param plans those that the certificate has adopted
     */
    record ReportCopy(
            int rankingId, int streamNumber, long sequence, int baseDigest, List<Payload> plans, Payload diff) {}

    /**
     * Site to replica: makes TCP detect a link that was dropped silently. A site probes its idle links in turn, and
     * all links while it cannot report, when one ends, and when a replica sends it this message.
     */
    record Probe() implements Message {}
}
