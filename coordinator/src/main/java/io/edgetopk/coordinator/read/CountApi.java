package io.edgetopk.coordinator.read;

import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.coordinator.answer.EncodedJson;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.coordinator.replication.PeerCalls;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.transport.http.HttpException;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Any key's count by site, over HTTP. A follower forwards the query to the leader, which has the sites' sessions. */
public final class CountApi {
    /** The leader completes a query within 1.6 s unless it is deposed. */
    private static final long TIMEOUT_MS = 2_000;

    record Query(String rankingName, String key) {}

    /** {@code sites} is null if the query exceeded the rate limit. */
    record Reply(@Nullable List<SiteCount> sites) {}

    private final RaftReplica replica;
    private final PeerCalls.Call<Query, Reply> countCall;

    public CountApi(RaftReplica replica, CoordinatorProtocolDriver driver) {
        this.replica = replica;
        var throttle = new CountThrottle<Query, Reply>(query -> Futures.limitDuration(
                        driver.queryCounts(query.rankingName(), Key.of(query.key())), TIMEOUT_MS, "the count query")
                .thenApplyAsync(Reply::new)); // Off the protocol's thread.
        countCall = replica.getPeerCalls()
                .registerCall(
                        "count",
                        Query.class,
                        Reply.class,
                        TIMEOUT_MS,
                        query -> throttle.submitQuery(query, Key.of(query.key()).getLength(), MonotonicClock.getNowMs())
                                .orElseGet(() -> CompletableFuture.completedFuture(new Reply(null))));
    }

    public void addRoutes(RankingRouter router) {
        router.addRankingRoute("/count", List.of("key", "group_by"), request -> {
            String key = QueryParameters.getKey(request).toString();
            Optional<String> groupLabel = request.getQueryParameter("group_by");
            return (state, ranking) -> callLeader(new Query(ranking.name(), key))
                    .thenApplyAsync(
                            reply -> new EncodedJson(sumCounts(key, reply, groupLabel)).getResponse(request),
                            request.getExecutor());
        });
    }

    private CompletableFuture<Reply> callLeader(Query query) {
        String leaderId = replica.getLeadership().leaderId();
        return leaderId == null ? Futures.failAsUnavailable("no leader is known") : countCall.sendTo(leaderId, query);
    }

    private static KeyTotal sumCounts(String key, Reply reply, Optional<String> groupLabel) {
        List<SiteCount> sites = reply.sites();
        if (sites == null) {
            throw new HttpException(
                    429,
                    "rate_limited",
                    "the cluster takes one count query every " + CountThrottle.INTERVAL_MS + " ms, in bursts of "
                            + CountThrottle.BURST_COUNT + "; a query counts once more for every "
                            + CountThrottle.KEY_BYTES_PER_QUERY + " bytes of its key");
        }
        KeyTotal.Group total = sumGroup(null, sites, Set.of());
        return new KeyTotal(
                key,
                total.countMin(),
                total.countMax(),
                sites.stream()
                        .map(site -> new KeyTotal.SiteCount(
                                site.siteId(),
                                site.countMin(),
                                site.countMax(),
                                site.watermark(),
                                site.labels(),
                                site.total(),
                                site.stale(),
                                site.mergedInto()))
                        .toList(),
                groupLabel.map(label -> groupSites(sites, label)).orElse(null),
                total.total());
    }

    /** A receiver does not know which part of its count is a merged site's, so each of their groups can have any part of it. */
    static List<KeyTotal.Group> groupSites(List<SiteCount> sites, String label) {
        // A label's value is never empty.
        Function<SiteCount, String> getValue = site -> site.labels().getOrDefault(label, "");
        Map<String, SiteCount> sitesById = sites.stream().collect(Collectors.toMap(SiteCount::siteId, site -> site));
        Map<String, Set<SiteCount>> sharedCountsByValue = new HashMap<>();
        for (SiteCount site : sites) {
            SiteCount receiver = site.mergedInto() == null ? null : sitesById.get(site.mergedInto());
            if (receiver != null && !getValue.apply(receiver).equals(getValue.apply(site))) {
                Stream.of(site, receiver)
                        .forEach(member -> sharedCountsByValue
                                .computeIfAbsent(getValue.apply(member), value -> new HashSet<>())
                                .add(receiver));
            }
        }
        return sites.stream()
                .collect(Collectors.groupingBy(getValue, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> sumGroup(
                        group.getKey().isEmpty() ? null : group.getKey(),
                        group.getValue(),
                        sharedCountsByValue.getOrDefault(group.getKey(), Set.of())))
                .sorted(Comparator.comparingLong(KeyTotal.Group::countMin)
                        .thenComparingLong(KeyTotal.Group::countMax)
                        .reversed())
                .toList();
    }

    /** Any part of each of {@code shared}, which need not be among {@code sites}, can belong to the group. */
    private static KeyTotal.Group sumGroup(@Nullable String value, List<SiteCount> sites, Set<SiteCount> shared) {
        List<SiteCount> own =
                sites.stream().filter(site -> !shared.contains(site)).toList();
        return new KeyTotal.Group(
                value,
                sites.size(),
                own.stream().mapToLong(SiteCount::countMin).reduce(0, Math::addExact),
                Stream.concat(own.stream(), shared.stream())
                        .mapToLong(SiteCount::countMax)
                        .reduce(0, Math::addExact),
                shared.isEmpty() ? sumTotals(sites) : null);
    }

    /** Returns null if a site's total is unknown. */
    private static @Nullable BigInteger sumTotals(List<SiteCount> sites) {
        BigInteger sum = BigInteger.ZERO;
        for (SiteCount site : sites) {
            if (site.total() == null) {
                return null;
            }
            sum = sum.add(BigInteger.valueOf(site.total()));
        }
        return sum;
    }
}
