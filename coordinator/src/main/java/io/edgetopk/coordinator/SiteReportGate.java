package io.edgetopk.coordinator;

import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.transport.http.HttpException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Withholds each ranking after a start of the whole group, until its sites have reported. Every disk may be a backup,
 * whose watermarks are below some that readers have seen, and only the sites have the later ones. Thread-safe.
 */
final class SiteReportGate {
    /** A running site connects within 2 s, and hundreds need seconds for their handshakes. One that is down costs this. */
    static final long TIMEOUT_MS = 10_000;

    private final RaftReplica replica;
    private final Set<Integer> reportedRankingIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isOpen;

    SiteReportGate(RaftReplica replica) {
        this.replica = replica;
    }

    /** A cluster that is initialized after this start has no earlier answers, or is a rebuild and awaits its sites. */
    void handleNewState(AppliedState previous, AppliedState current) {
        if (previous.clusterId() == null
                && current.clusterId() != null
                && replica.findRecoveryAgeMs().isPresent()) {
            isOpen = true;
        }
    }

    /** A peer that has passed this gate has kept the group's state through this replica's start. */
    boolean isClosed() {
        if (!isOpen
                && (replica.findRecoveryAgeMs().orElse(0) >= TIMEOUT_MS
                        || replica.getPeerReports().values().stream()
                                .anyMatch(peer -> peer.isRecovered()
                                        && !ReplicaDetails.fromReport(peer).awaitsSites()))) {
            isOpen = true;
        }
        return !isOpen;
    }

    /** Throws 503 while {@code ranking} is withheld. In a new term a site is stale until it reports. */
    void checkRanking(PublishedRanking ranking) {
        if (!isClosed()) {
            return;
        }
        Optional<List<String>> staleIds = ranking.findAnswer()
                .map(answer -> answer.sites().stream()
                        .filter(site -> site.stale() && site.state() != Answer.SiteState.RETIRED)
                        .map(Answer.Site::id)
                        .toList());
        if (staleIds.filter(List::isEmpty).isPresent()) {
            reportedRankingIds.add(ranking.view().id());
        } else if (!reportedRankingIds.contains(ranking.view().id())) {
            throw new HttpException(
                    503,
                    "not_current",
                    "every replica has restarted, and waits up to " + TIMEOUT_MS + " ms for the reports of the sites"
                            + staleIds.map(ids -> " " + ids).orElse(""));
        }
    }
}
