package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the sites that keep one ranking unproved for all others: their ticks arrive, but not their reports of that ranking or their
 * replies to its rounds. They get the timeout of an unreachable site (journal/silent-sites.md).
 */
final class OverdueReports {
    private final RankingState state;

    /** By site, the start of the first tick or round that it has not answered. */
    private final Object2LongLinkedOpenHashMap<String> requestTimesMs = new Object2LongLinkedOpenHashMap<>();

    /** The results of {@link #takeSilentSites} without a later certificate. The log may not have them yet. */
    private final Set<String> silentIds = new HashSet<>();

    OverdueReports(RankingState state) {
        this.state = state;
    }

    void addRequest(String siteId, long startMs) {
        if (!requestTimesMs.containsKey(siteId)) {
            requestTimesMs.put(siteId, startMs);
        }
    }

    /** Call for a report that answers all urgent plans. */
    void handleReply(String siteId) {
        requestTimesMs.removeLong(siteId);
    }

    /** Any certificate brings its site back into the scope. Unless it is a reply, the site stays overdue. */
    void handleCommitted(String siteId) {
        silentIds.remove(siteId);
    }

    boolean isSilent(String siteId) {
        return silentIds.contains(siteId);
    }

    /**
     * Returns the sites that the ranking over the reachable sites should go on without. If most are overdue, the cause is the leader or
     * a round that is long for every link, and a plan for the few others would name the wrong keys.
     */
    List<String> takeSilentSites(long nowMs) {
        if (state.getReachableScope().result().isProved()) {
            return List.of();
        }
        List<RankedSite> sites = state.getReachableScope().sites();
        List<String> overdueIds = sites.stream()
                .map(RankedSite::getId)
                .filter(siteId -> nowMs - requestTimesMs.getOrDefault(siteId, nowMs) > ReachabilityMonitor.TIMEOUT_MS)
                .toList();
        return 2 * overdueIds.size() > sites.size()
                ? List.of()
                : overdueIds.stream().filter(silentIds::add).toList();
    }
}
