package io.edgetopk.protocol.message;

/**
 * Everything that crosses a link between a site and a coordinator replica.
 *
 * <p>A site sends {@link Hello} on each link. The leader answers with {@link Resume} and an urgent {@link PlanUpdate},
 * or with {@link Refusal}. The site confirms with {@link Resumed}, and then sends one {@link Report} a tick and one for each urgent plan.
 */
public sealed interface Message {
    /** Names a sequence of certificates. A site starts a new one whenever it cannot continue the last. */
    record StreamId(long incarnationId, int number) {
        public static final StreamId NONE = new StreamId(0, 0);
    }

    /**
     * Site to replica: identifies the site's log.
     *
     * @param clusterId 0 if the log is not registered yet
     * @param generation for a rebuilt cluster; 0 if the log is not registered or is known to lack events
     */
    record Hello(long clusterId, int generation, long logId, StreamId streamId, int linkBytesPerSecond)
            implements Message {}

    /**
     * Leader to site: opens a session.
     *
     * @param sessionNumber increases within a term
     * @param certifiedIncarnationId with {@code certifiedWatermark}, the history that the log must contain; or 0
     * @param baseSequence the certificate that the next report extends; 0 for the empty one
     */
    record Resume(
            long term,
            long sessionNumber,
            long clusterId,
            int generation,
            long certifiedIncarnationId,
            long certifiedWatermark,
            StreamId streamId,
            long baseSequence,
            int baseDigest,
            Schedule schedule)
            implements Message {}

    /** Leader to site: no session is possible. */
    record Refusal(Reason reason) implements Message {
        public enum Reason {
            /** The site is registered with another log. */
            OTHER_LOG,
            OTHER_CLUSTER,
            TOO_MANY_SITES
        }
    }

    /**
     * Leader to site: when to seal cuts, on the leader's monotonic clock. The site adds its own elapsed time to
     * {@code leaderTimeMs}, which gives a lower bound on that clock.
     *
     * @param maxRewindMs the gain of the site's clock that the leader has observed, with a tolerance. A schedule that
     *     would set the bound back further is taken to be delayed
     */
    record Schedule(long leaderTimeMs, long nextTickMs, int tickMs, long maxRewindMs) implements Message {}

    /** Leader to site: the leader can take reports at this rate, which may be below that of the link. */
    record RateLimit(int bytesPerSecond) implements Message {}

    /** Leader to site: an encoded plan. The replicated log gets the same bytes, so keys are compressed once. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record PlanUpdate(byte[] plan) implements Message {}

    /**
     * Site to leader: the next certificate.
     *
     * @param timeCode the time of the tick, coded by {@link TickTimeCoder}; 0 in a reply
     * @param diff the encoded changes to the previous certificate after it has adopted those plans
     */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Report(Kind kind, int adoptedPlanCount, long timeCode, byte[] diff) implements Message {
        public enum Kind {
            /** A tick that sealed a cut. */
            NEW_CUT,
            /** At the previous cut: the answer to an urgent plan, or keys that did not fit in the last report. */
            REPLY,
            /** A tick that kept the previous cut. */
            HELD_CUT
        }
    }

    /**
     * Site to leader: the answer to {@link Resume}. Reports before it on the link belong to an earlier session, and
     * would decode to wrong counts in this one.
     *
     * @param logLost true if the log lacks the certified history, so that no report follows
     */
    record Resumed(long term, long sessionNumber, boolean logLost) implements Message {}

    /**
     * Replica to site: this replica does not lead {@code term}.
     *
     * @param leaderId the replica that does, or empty if none is known yet
     */
    record FollowerNotice(long term, String leaderId) implements Message {}

    /**
     * Site to replica: makes TCP detect a link that was dropped silently. A site probes its idle links in turn, and
     * all links while it cannot report, when one ends, and when the leader sends it this message.
     */
    record Probe() implements Message {}
}
