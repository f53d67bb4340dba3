package io.edgetopk.protocol.coordinator.log;

import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.protocol.coordinator.Precondition;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/** An entry of the replicated log. */
public sealed interface Command {
    /** Updates the stale flags that have expired. A replica's first one also says what its start means for the log. */
    record Barrier(Cause cause) implements Command {
        /** Declaration order is part of the format. */
        public enum Cause {
            READ,
            /** The replica has started, and the group has every entry that was committed. */
            RESTART,
            /** The replica has started, and the log may come from backups. */
            GROUP_START,
            /** The replica has started, and knows of an entry that the log has lost. */
            ROLLBACK
        }
    }

    record Initialize(long clusterId, int locatorBits, List<String> roster) implements Command {}

    record Retire(String siteId) implements Command {}

    /** Lets the site start with any log. Unless {@code discardsReports}, what its last log has certified stays counted. */
    record Reset(String siteId, boolean discardsReports) implements Command {}

    /** Refuses the site's TLS certificates that were issued before {@code issuedBeforeMs}. With {@code discardsReports} it is also a {@link Reset}. */
    record Revoke(String siteId, long issuedBeforeMs, boolean discardsReports) implements Command {}

    record CreateToken(NamedToken token) implements Command {}

    record RevokeToken(String name) implements Command {}

    /** Creates a ranking, or changes its {@code k}, {@code exactCounts} or grace.  */
    record PutRanking(String name, RankingDefinition definition, OmittedSettings omitted) implements Command {}

    record DeleteRanking(String name) implements Command {}

    /** Applies {@code command}, which has one ranking or site as its object, only if {@code precondition} holds. */
    record Conditional(Precondition precondition, Command command) implements Command {}

    record UpdatePeriods(PeriodUpdate update) implements Command {}

    record UpdateQueries(QueryCommand command) implements Command {}

    /**
     * What the leader has learned from the sites. It takes effect only in {@code term}, whose clock its times use, and
     * only once, so the leader may propose it again after a timeout.
     *
     * @param scheduledRankingIds the rankings to verify now. The others wait for more reports, until a stale flag is due.
     */
    record Batch(
            long term,
            long number,
            CoordinatorSettings settings,

            List<Integer> scheduledRankingIds,
            List<Update> updates)
            implements Command {}

    /** One event of a site, in a batch. */
    sealed interface Update {
        String siteId();
    }

    /**
     * A site has connected.
     *
     * @param catalog the site's, if its era or catalog is ahead of the cluster's; otherwise the initial one, with any merges that the cluster lacks
     * @param labels those of the hello
     * @param retainedCountsIds the same
     * @param publishedVersion the same
     * @param isProcessConfirmed the same
     * @param issuedAtMs when the TLS certificate of the link was issued
     */
    record Open(
            String siteId,
            long clusterId,
            int generation,
            long logId,

            int versionEra,
            RankingCatalog catalog,
            SortedMap<String, String> labels,
            Set<Integer> retainedCountsIds,
            long publishedVersion,
            boolean isProcessConfirmed,
            long issuedAtMs)
            implements Update {}

    /**
     * A site's next certificates, from one frame.
     *
     * @param diffs the changes of all of them, as they were sent
     */
    record Certify(String siteId, int generation, List<NextCertificate> certificates, Payload diffs)
            implements Update {}

    /**
     * One ranking's part of a {@link Certify}. It includes the plans that the site adopted, so plans need no entry of their own.
     *
     * @param streamId its incarnation is the same in all parts
     * @param sequence 1 replaces the stored certificate; any other must follow it
     * @param sealedAtMs a lower bound on when the cut was sealed
     */
    record NextCertificate(
            int rankingId, StreamId streamId, long sequence, long sealedAtMs, List<Payload> adoptedPlans) {}

    record MarkLogLost(String siteId, int generation) implements Update {}

    /**
     * A process of a site may acknowledge events, so any later one must continue its log.
     *
     * @param sequence that of the site's request, for the reply
     */
    record ConfirmProcess(String siteId, int generation, long incarnationId, long sequence) implements Update {}

    record SetReachable(String siteId, boolean reachable) implements Update {}

    /** The site is reachable, but one ranking has waited too long for its report. */
    record MarkSilent(String siteId, int rankingId) implements Update {}

    record MarkForked(String siteId, int generation) implements Update {}

    /** Makes site {@code siteId} the one receiver of {@code source}. */
    record RegisterMerge(String siteId, MergeSource source) implements Update {}

    record SetStatus(String siteId, SiteStatus status) implements Update {}
}
