package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.coordinator.state.MergedSites;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.CountReply;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's count queries in progress. Each costs one exchange with every site, and none is replicated. */
final class CountCollector {
    /** Leaves time to forward the result within 2 s. */
    static final long TIMEOUT_MS = 1_500;

    private record Query(
            RankingState ranking,
            Key key,
            long deadlineMs,
            Set<String> awaitedIds,
            Map<String, CountReply> replies,
            Consumer<List<SiteCount>> listener) {}

    private final Map<Long, Query> queries = new LinkedHashMap<>();
    private long nextQueryId;

    void startQuery(
            RankingState ranking,
            Key key,
            Collection<Session> sessions,
            Consumer<List<SiteCount>> listener,
            long nowMs,
            Output output) {
        var message = new CountQuery(nextQueryId++, ranking.id, key);
        var query = new Query(ranking, key, nowMs + TIMEOUT_MS, new HashSet<>(), new HashMap<>(), listener);
        for (Session session : sessions) {
            if (session.isConfirmed()
                    && session.hasRanking(ranking.id)
                    && session.getPlanSender().trySendQuery(message, nowMs, output)) {
                // A session outlives its site's reachability by seconds, which no query should wait for.
                if (ranking.getSite(session.getSiteId()).isReachable()) {
                    query.awaitedIds().add(session.getSiteId());
                }
            }
        }
        queries.put(message.queryId(), query);
    }

    void handleReply(String siteId, CountReply reply) {
        Query query = queries.get(reply.queryId());
        if (query != null) {
            query.awaitedIds().remove(siteId);
            query.replies().put(siteId, reply);
        }
    }

    /** Completes the queries that have all their replies, or have timed out. */
    void completeQueries(long nowMs) {
        for (Iterator<Query> iterator = queries.values().iterator(); iterator.hasNext(); ) {
            Query query = iterator.next();
            if (query.awaitedIds().isEmpty() || nowMs >= query.deadlineMs()) {
                iterator.remove();
                Map<String, MergedSites.Merge> merges =
                        MergedSites.find(query.ranking().sites.values()).merges();
                query.listener()
                        .accept(query.ranking().sites.values().stream()
                                .map(site -> countSite(query, site, merges.get(site.getId())))
                                .toList());
            }
        }
    }

    /** A merged site's events are in its receiver's count. A reply from across a merge would count them twice or never. */
    private static SiteCount countSite(Query query, RankedSite site, MergedSites.@Nullable Merge merge) {
        Certificate certificate = site.getCertificate();
        Map<String, String> labels = site.site.getLabels();
        long certifiedTotal = certificate.coverage().total();
        CountReply reply = query.replies().get(site.getId());
        if (merge != null) {
            boolean mayHaveEvents = merge.log().first() <= merge.log().watermark()
                    && site.site.getEndedAtMs()
                            >= merge.receiver().getCertificate().coverage().windowStartMs();
            String receiverId = mayHaveEvents ? merge.receiver().getId() : null;
            return new SiteCount(site.getId(), 0, 0, merge.log().watermark(), labels, 0L, false, receiverId);
        } else if (reply != null
                && reply.mergedLogCount() == certificate.coverage().mergedLogs().size()) {
            return new SiteCount(
                    site.getId(), reply.count(), reply.count(), reply.watermark(), labels, reply.total(), false, null);
        }
        for (Entry entry : certificate.entries()) {
            if (entry.key().equals(query.key())) {
                return new SiteCount(
                        site.getId(),
                        certificate.getLowerBound(entry),
                        certificate.getUpperBound(entry),
                        certificate.watermark(),
                        labels,
                        certifiedTotal,
                        true,
                        null);
            }
        }
        long countMax = query.ranking().getUntrackedBound(site.getId(), query.key());
        return new SiteCount(
                site.getId(),
                0,
                Math.min(countMax, certifiedTotal),
                certificate.watermark(),
                labels,
                certifiedTotal,
                true,
                null);
    }
}
