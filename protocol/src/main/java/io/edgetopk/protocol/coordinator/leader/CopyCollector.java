package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.message.Message.CopyRequest;
import io.edgetopk.protocol.message.Message.ReportCopies;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A follower's copies of the reports that a silent leader may have lost. It asks for them before the election, so that the
 * sites' round trip overlaps with it. If this replica wins, {@link ReportRecovery} commits them.
 */
public final class CopyCollector {
    /** The longest round trip that publication waits for, and the time of the copies on the link. */
    private static final long TIMEOUT_MS = 450;

    /** Longer than an election. A new session rewinds the site's streams, after which its copies would only mislead. */
    private static final long RETENTION_MS = 1000;

    /** By link id. */
    private final Map<Long, ReportCopies> copies = new HashMap<>();

    private final Set<Long> askedLinkIds = new HashSet<>();
    private long deadlineMs = Long.MIN_VALUE;
    private long expiryMs = Long.MIN_VALUE;

    public void requestCopies(ReplicatedState state, Collection<SiteLink> links, long nowMs, Output output) {
        removeExpired(nowMs);
        askedLinkIds.clear();
        deadlineMs = nowMs + TIMEOUT_MS;
        for (SiteLink link : links) {
            SiteRecord site = state.sites.find(link.siteId());
            if (site != null && site.isReachable()) {
                link.send(new CopyRequest(collectSequences(state, site.id)), output);
                askedLinkIds.add(link.id());
            }
        }
    }

    /** A site also sends them to the followers that have not asked. */
    public void handleCopies(long linkId, ReportCopies received, long nowMs) {
        removeExpired(nowMs);
        expiryMs = copies.isEmpty() ? nowMs + RETENTION_MS : expiryMs;
        copies.put(linkId, received);
    }

    public void removeExpired(long nowMs) {
        if (nowMs >= expiryMs && !copies.isEmpty()) {
            copies.clear();
        }
    }

    /** Returns when the copies that were asked for are overdue. */
    long getDeadlineMs() {
        return deadlineMs;
    }

    boolean isAwaited(long linkId, long nowMs) {
        return nowMs < deadlineMs && askedLinkIds.contains(linkId);
    }

    boolean hasCopies(long linkId) {
        return copies.containsKey(linkId);
    }

    @Nullable
    ReportCopies takeCopies(long linkId) {
        return copies.remove(linkId);
    }

    private static SortedMap<Integer, Long> collectSequences(ReplicatedState state, String siteId) {
        SortedMap<Integer, Long> sequences = new TreeMap<>();
        for (RankingState ranking : state.rankings.getAll()) {
            RankedSite site = ranking.findSite(siteId);
            if (site != null && site.getSequence() > 0) {
                sequences.put(ranking.id, site.getSequence());
            }
        }
        return sequences;
    }
}
