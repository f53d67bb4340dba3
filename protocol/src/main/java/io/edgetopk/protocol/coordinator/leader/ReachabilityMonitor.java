package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.coordinator.log.Command.SetReachable;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides which sites are reachable: those whose next report is not overdue. Changes go to the replicated log. */
final class ReachabilityMonitor {
    /** How long after it is due a report may arrive. */
    static final long TIMEOUT_MS = 1000;

    /** The timeout, beyond the site's round trip, while the ranking over the reachable sites waits for it. */
    private static final long UNPROVED_TIMEOUT_MS = 200;

    /** From a timeout to the answer without that site: a scan, a collection of updates and a commit. */
    private static final long PUBLICATION_MS = 300;

    private record Expectation(long dueMs, long roundTripMs, boolean isInherited) {}

    private final Batcher batcher;
    private final Map<String, Expectation> reachableSites = new LinkedHashMap<>();

    /** A lower bound on when each reachable site is due. */
    private long minDueMs = Long.MAX_VALUE;

    ReachabilityMonitor(Batcher batcher) {
        this.batcher = batcher;
    }

    /** Gives the sites that the previous leader could reach one timeout to report to this one. */
    void inherit(Collection<SiteRecord> sites, long nowMs) {
        minDueMs = Math.min(minDueMs, nowMs);
        for (SiteRecord site : sites) {
            if (site.isReachable()) {
                reachableSites.put(site.id, new Expectation(nowMs, TIMEOUT_MS, /* isInherited= */ true));
            }
        }
    }

    /** A site cannot report before its first session of the term, which can follow thousands of others. */
    void handleSession(String siteId, long nowMs) {
        reachableSites.computeIfPresent(
                siteId,
                (id, old) -> old.isInherited() ? new Expectation(nowMs, TIMEOUT_MS, /* isInherited= */ false) : old);
    }

    boolean isReachable(String siteId) {
        return reachableSites.containsKey(siteId);
    }

    /** Records a report. One that arrives after the next was due shows only that the site was reachable earlier. */
    void handleReport(Session session, long dueMs, long proposeByMs, long nowMs) {
        String siteId = session.getSiteId();
        Expectation expectation =
                new Expectation(dueMs, session.getRoundTripMs().orElse(TIMEOUT_MS), /* isInherited= */ false);
        minDueMs = Math.min(minDueMs, dueMs);
        if (nowMs - dueMs < UNPROVED_TIMEOUT_MS && reachableSites.put(siteId, expectation) == null) {
            batcher.add(new SetReachable(siteId, true), proposeByMs);
        }
    }

    /** Returns the ids of the sites that have become unreachable. An inherited one is exempt while it {@code awaitsSession}. */
    List<String> expireSites(
            Predicate<String> awaitsSession, boolean rankingWaits, int tickMs, long proposeByMs, long nowMs) {
        if (nowMs - (rankingWaits ? UNPROVED_TIMEOUT_MS : TIMEOUT_MS) <= minDueMs) {
            return List.of();
        }
        List<String> expiredIds = new ArrayList<>();
        minDueMs = Long.MAX_VALUE;
        Iterator<Map.Entry<String, Expectation>> iterator =
                reachableSites.entrySet().iterator();
        while (iterator.hasNext()) {
            Map.Entry<String, Expectation> entry = iterator.next();
            long shortTimeoutMs = getShortTimeoutMs(entry.getValue().roundTripMs(), tickMs);
            if (nowMs - entry.getValue().dueMs() > (rankingWaits ? shortTimeoutMs : TIMEOUT_MS)
                    && !(entry.getValue().isInherited() && awaitsSession.test(entry.getKey()))) {
                batcher.add(new SetReachable(entry.getKey(), false), proposeByMs);
                expiredIds.add(entry.getKey());
                iterator.remove();
            } else {
                minDueMs = Math.min(minDueMs, entry.getValue().dueMs());
            }
        }
        return expiredIds;
    }

    /** Allows for the repair of a lost report, which takes another round trip, as far as the current view then stays fresh. */
    private static long getShortTimeoutMs(long roundTripMs, int tickMs) {
        long maxRepairMs = Publication.MAX_FRESH_AGE_MS - PUBLICATION_MS - tickMs - roundTripMs - UNPROVED_TIMEOUT_MS;
        return roundTripMs + UNPROVED_TIMEOUT_MS + Math.max(0, Math.min(roundTripMs, maxRepairMs));
    }
}
