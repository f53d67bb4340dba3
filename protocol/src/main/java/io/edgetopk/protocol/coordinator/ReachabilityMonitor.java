package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.coordinator.Command.SetReachable;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Decides which sites are reachable: those whose next report is not overdue. Changes go to the replicated log. */
final class ReachabilityMonitor {
    /** How long after it is due a report may arrive. */
    private static final long TIMEOUT_MS = 1000;

    /** The timeout, beyond the site's round trip, while the ranking over the reachable sites waits for it. */
    private static final long UNPROVED_TIMEOUT_MS = 200;

    /**
     * A site checks all its entries for each report, which takes up to 400 ms at the largest capacity, and a tick can
     * wait behind a reply. So a report is due 1 ms later for this much certificate weight (journal/state-limit.md).
     */
    private static final int WEIGHT_PER_DELAY_MS = 500;

    private record Expectation(long dueMs, long roundTripMs) {}

    private final ProposalQueue queue;
    private final Map<String, Expectation> reachableSites = new LinkedHashMap<>();

    ReachabilityMonitor(ProposalQueue queue) {
        this.queue = queue;
    }

    /** Gives the sites that the previous leader could reach one timeout to report to this one. */
    void inherit(Collection<SiteRecord> sites, long nowMs) {
        for (SiteRecord site : sites) {
            if (site.reachable) {
                reachableSites.put(site.id, new Expectation(nowMs, TIMEOUT_MS));
            }
        }
    }

    boolean isReachable(String siteId) {
        return reachableSites.containsKey(siteId);
    }

    /** Records a report. One that arrives after the next was due shows only that the site was reachable earlier. */
    void handleReport(Session session, long nextTickMs, long nowMs) {
        String siteId = session.getLink().siteId();
        long dueMs = nextTickMs + session.getCertificateWeight() / WEIGHT_PER_DELAY_MS;
        Expectation expectation =
                new Expectation(dueMs, session.getRoundTripMs().orElse(TIMEOUT_MS));
        if (nowMs - dueMs < UNPROVED_TIMEOUT_MS && reachableSites.put(siteId, expectation) == null) {
            queue.add(new SetReachable(siteId, true));
        }
    }

    void expireSites(boolean rankingWaits, long nowMs) {
        Iterator<Map.Entry<String, Expectation>> iterator =
                reachableSites.entrySet().iterator();
        while (iterator.hasNext()) {
            Map.Entry<String, Expectation> entry = iterator.next();
            long shortTimeoutMs = entry.getValue().roundTripMs() + UNPROVED_TIMEOUT_MS;
            if (nowMs - entry.getValue().dueMs() > (rankingWaits ? shortTimeoutMs : TIMEOUT_MS)) {
                queue.add(new SetReachable(entry.getKey(), false));
                iterator.remove();
            }
        }
    }
}
