package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.MarkForked;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.log.Command.RegisterMerge;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.message.Message.MergeRequest;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which link of a site gets its session. A hello passes two checks with the commit of an {@link Open} between
 * them, so that the session starts from a state that has every earlier report.
 *
 * <table>
 *   <caption>States of a link</caption>
 *   <tr><th>state<th>meaning<th>next
 *   <tr><td>waiting<td>refused for a cause that can end, or behind an inherited holder; checked again at each scan<td>opening
 *   <tr><td>opening<td>its {@link Open} is not committed yet<td>admitted, waiting, rejected
 *   <tr><td>admitted<td>has the session<td>opening, after a new hello or a new catalog
 *   <tr><td>rejected<td>the log, the cluster or its history is another one<td>opening, after a new hello
 * </table>
 */
final class Admission {
    /** The process that reports for a site. While it is alive, another would acknowledge events that are never counted. */
    private record Holder(long incarnationId, long aliveUntilMs, HolderState state) {}

    private enum HolderState {
        /** It reported to an earlier leader, and may have ended long ago. */
        INHERITED,
        CONNECTED,
        DISCONNECTED
    }

    private record ProcessId(String siteId, long incarnationId) {
        static ProcessId of(SiteLink link) {
            return new ProcessId(link.siteId(), link.hello().incarnationId());
        }
    }

    /** {@code sentReason} is null if the link has had no refusal. */
    private record Waiting(SiteLink link, Refusal.@Nullable Reason sentReason) {}

    private final ReplicatedState state;
    private final Batcher batcher;
    private final Map<String, Holder> holders = new HashMap<>();
    private final Map<Long, Waiting> waitingLinks = new LinkedHashMap<>();

    /** In the order of their {@link Open} updates, and how many of them each process has. */
    private final Deque<SiteLink> openingLinks = new ArrayDeque<>();

    private final Map<ProcessId, Integer> openingCounts = new HashMap<>();

    /** By site id, the link of its last {@link Open} in this term. */
    private final Map<String, SiteLink> openedLinks = new HashMap<>();

    /** The processes that reported to the previous leader have until {@code aliveUntilMs} to reach this one. */
    Admission(ReplicatedState state, Batcher batcher, long aliveUntilMs) {
        this.state = state;
        this.batcher = batcher;
        for (SiteRecord site : state.sites.getAll()) {
            if (site.isReachable() && site.getCertifiedIncarnationId() != 0) {
                holders.put(site.id, new Holder(site.getCertifiedIncarnationId(), aliveUntilMs, HolderState.INHERITED));
            }
        }
    }

    /** Asks the log for a session by {@code dueMs}, and returns true; or refuses the link for now. A cluster that is not initialized gives no answer. */
    boolean requestSession(SiteLink link, long dueMs, long nowMs, Output output) {
        if (state.getClusterId() == 0 || refuseTemporarily(link, nowMs, output)) {
            return false;
        }
        Hello hello = link.hello();

        openingLinks.add(link);
        openedLinks.put(link.siteId(), link);
        openingCounts.merge(ProcessId.of(link), 1, Integer::sum);
        batcher.add(
                new Open(
                        link.siteId(),
                        hello.clusterId(),
                        hello.generation(),
                        hello.logId(),
                        hello.versionEra(),
                        isAhead(link)
                                ? hello.catalog()
                                : RankingCatalog.INITIAL.withSites(
                                        hello.catalog().findSitesNewerThan(state.rankings.getCatalog())),
                        hello.labels(),
                        hello.retainedCountsIds(),
                        hello.publishedVersion(),
                        hello.isProcessConfirmed(),
                        link.issuedAtMs()),
                dueMs);
        return true;
    }

    boolean isSiteOpening(String siteId) {
        SiteLink link = openedLinks.get(siteId);
        return link != null && isOpening(link);
    }

    boolean hasProposedOpen(String siteId) {
        return openedLinks.containsKey(siteId);
    }

    /** Returns true if the process of {@code link} has asked for a session on that link or a newer one. */
    boolean isSuperseded(SiteLink link) {
        SiteLink opened = openedLinks.get(link.siteId());
        return opened != null
                && opened.id() >= link.id()
                && ProcessId.of(opened).equals(ProcessId.of(link));
    }

    /** Returns them newest first. */
    List<SiteLink> getWaitingLinks() {
        return waitingLinks.values().stream()
                .map(Waiting::link)
                .sorted(Comparator.comparingLong(SiteLink::id).reversed())
                .toList();
    }

    /** Returns true if the process of {@code link} has asked for a session on any link, which is not committed yet. */
    boolean isOpening(SiteLink link) {
        return openingCounts.containsKey(ProcessId.of(link));
    }

    /** Judges the link of the oldest {@link Open}, which must be committed, and returns it if it gets the session. */
    Optional<SiteLink> completeOpen(Map<Long, SiteLink> links, long nowMs, Output output) {
        SiteLink link = openingLinks.removeFirst();
        boolean hasLaterHello =
                openingCounts.computeIfPresent(ProcessId.of(link), (id, count) -> count == 1 ? null : count - 1)
                        != null;
        if (hasLaterHello || !link.equals(links.get(link.id())) || refuseTemporarily(link, nowMs, output)) {
            return Optional.empty();
        }
        SiteRecord site = state.sites.find(link.siteId());
        if (link.hello().clusterId() != 0 && link.hello().clusterId() != state.getClusterId()) {
            sendRefusal(link, Refusal.Reason.OTHER_CLUSTER, output);
        } else if (state.rollbackCheck.isHeld(link.siteId())) {
            waitingLinks.put(link.id(), new Waiting(link, null));
        } else if (site == null) {
            sendRefusal(link, Refusal.Reason.TOO_MANY_SITES, output);
        } else if (site.isUnbound()) {
            link.close("a later hello has brought a reset of the site", output);
        } else if (site.getLogId() != link.hello().logId()) {
            sendRefusal(link, Refusal.Reason.OTHER_LOG, output);
        } else if (state.hasDroppedCounts(
                site, link.hello().versionEra(), link.hello().catalog())) {
            sendRefusal(link, Refusal.Reason.OTHER_HISTORY, output);
        } else if (!state.rollbackCheck.hasConnected(site.id)) {
            waitingLinks.put(link.id(), new Waiting(link, null)); // A rollback has followed its Open.
        } else {
            return Optional.of(link);
        }
        return Optional.empty();
    }

    /** Marks a merged site as forked if the log of {@code link} has events that the merge lacks. */
    void compareWithMerge(SiteLink link, ForkCheck check, long dueMs) {
        SiteRecord site = state.sites.findByLog(link.hello().logId());
        if (site != null && site.isMergedWithout(check.incarnationId(), check.watermark())) {
            batcher.add(new MarkForked(site.id, site.getGeneration()), dueMs);
        }
    }

    /** Answers from the committed state, and proposes the merge by {@code dueMs} if it is valid and new. */
    void answerMergeRequest(SiteLink link, MergeRequest request, long dueMs, Output output) {
        MergeReply reply = state.merges.answerRequest(Objects.requireNonNull(state.sites.find(link.siteId())), request);
        if (reply.outcome() == MergeReply.Outcome.UNREGISTERED) {
            batcher.add(new RegisterMerge(link.siteId(), request.source()), dueMs);
        }
        link.send(reply, output);
    }

    /** Records that the process of {@code link} has the session, and is presumed alive until {@code aliveUntilMs}. */
    void renewHolder(SiteLink link, long aliveUntilMs) {
        holders.put(link.siteId(), new Holder(link.hello().incarnationId(), aliveUntilMs, HolderState.CONNECTED));
    }

    void releaseHolder(String siteId) {
        holders.remove(siteId);
    }

    void handleLinkClosed(SiteLink link, boolean hadSession) {
        waitingLinks.remove(link.id());
        if (hadSession) {
            holders.computeIfPresent(
                    link.siteId(),
                    (id, holder) ->
                            new Holder(holder.incarnationId(), holder.aliveUntilMs(), HolderState.DISCONNECTED));
        }
    }

    private boolean refuseTemporarily(SiteLink link, long nowMs, Output output) {
        Waiting previous = waitingLinks.remove(link.id());
        Refusal.Reason reason;
        if (hasOtherProcess(link, previous != null, nowMs)) {
            // A refusal stops the site's ingest, so it needs a sign that the holder is running.
            reason = hasInheritedHolder(link) ? null : Refusal.Reason.OTHER_PROCESS;
        } else if (state.sites.findMerge(link.hello().logId()) != null) {
            reason = Refusal.Reason.MERGED_LOG;
        } else if (state.sites.isLogOfOtherSite(link.siteId(), link.hello().logId())) {
            reason = Refusal.Reason.LOG_OF_OTHER_SITE;
        } else if (needsCompleteRoster(link) || needsMoreVoters(link)) {
            reason = null;
        } else {
            return false;
        }
        if (reason != null && (previous == null || previous.sentReason() != reason)) {
            sendRefusal(link, reason, output);
        }
        waitingLinks.put(link.id(), new Waiting(link, reason));
        return true;
    }

    private boolean isAhead(SiteLink link) {
        return state.rollbackCheck.isAhead(
                link.hello().versionEra(), link.hello().catalog());
    }

    private boolean needsMoreVoters(SiteLink link) {
        return state.rollbackCheck.isHeld(link.siteId())
                && isAhead(link)
                && state.rollbackCheck.isUndecided(link.siteId());
    }

    /** A site that a rebuild still awaits may have the merge of a site that is not on the roster, or a ranking that an empty log lacks. */
    private boolean needsCompleteRoster(SiteLink link) {
        SiteRecord site = state.sites.find(link.siteId());
        boolean needsCatalog = link.hello().clusterId() == 0
                ? site == null || site.getLogId() != link.hello().logId()
                : link.hello().clusterId() == state.getClusterId() && site == null;
        if (!needsCatalog) {
            return false;
        }
        List<String> awaitedIds = state.sites.getAwaitedIds();
        return !awaitedIds.isEmpty() && !awaitedIds.contains(link.siteId());
    }

    /**
     * A process that connects after the holder's link has ended is its restart. One that {@code wasWaiting} before that
     * runs beside the holder, which may only be reconnecting.
     */
    private boolean hasOtherProcess(SiteLink link, boolean wasWaiting, long nowMs) {
        Holder holder = holders.get(link.siteId());
        return holder != null
                && holder.incarnationId() != link.hello().incarnationId()
                && nowMs < holder.aliveUntilMs()
                && (wasWaiting || holder.state() != HolderState.DISCONNECTED);
    }

    private boolean hasInheritedHolder(SiteLink link) {
        Holder holder = holders.get(link.siteId());
        return holder != null && holder.state() == HolderState.INHERITED;
    }

    private void sendRefusal(SiteLink link, Refusal.Reason reason, Output output) {
        link.send(new Refusal(reason, batcher.getTerm()), output);
    }
}
