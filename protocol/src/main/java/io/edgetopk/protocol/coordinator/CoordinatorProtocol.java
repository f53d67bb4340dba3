package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.LinkProtocol;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.MessageCodec;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator replica: the replicated state, the links of the sites, and the leader logic while this replica
 * leads. It performs no I/O and is not thread-safe.
 *
 * <p>After each call the driver handles the output and arms a timer for {@link #getNextDeadlineMs()}. An answer is
 * current only after a {@link Commands#barrier()} that was submitted after the read arrived.
 */
public final class CoordinatorProtocol implements LinkProtocol {
    private final CoordinatorSettings settings;

    /** The authenticated site of each open link. */
    private final Map<Long, String> siteIds = new HashMap<>();

    /** The links that have sent a hello, oldest first. */
    private final Map<Long, SiteLink> links = new LinkedHashMap<>();

    private ReplicatedState state = new ReplicatedState();
    private @Nullable Leader leader;
    private @Nullable ProposalQueue queue;
    private @Nullable String lastCommandError;
    private long knownTerm;
    private String knownLeaderId = "";

    public CoordinatorProtocol(CoordinatorSettings settings) {
        this.settings = settings;
    }

    public Output handleConnected(long linkId, String authenticatedSiteId, long nowMs) {
        siteIds.put(linkId, authenticatedSiteId);
        return Output.create();
    }

    @Override
    public Output handleDisconnected(long linkId, long nowMs) {
        return runStep(nowMs, output -> removeLink(linkId));
    }

    @Override
    public Output handleMessage(long linkId, byte[] frame, long nowMs) {
        return runStep(nowMs, output -> {
            String siteId = siteIds.get(linkId);
            try {
                if (siteId != null) {
                    dispatch(linkId, siteId, MessageCodec.decode(frame), nowMs, output);
                }
            } catch (MalformedDataException exception) {
                String reason = "site " + siteId + ": malformed frame: " + exception.getMessage();
                output.closes().add(new Output.Close(linkId, reason));
            }
        });
    }

    @Override
    public Output handleTimer(long nowMs) {
        return runStep(nowMs, output -> {});
    }

    @Override
    public long getNextDeadlineMs() {
        return leader == null ? Long.MAX_VALUE : leader.getNextDeadlineMs();
    }

    /** Call when the known leader changes. {@code leaderId} is null if there is none, as after this replica steps down. */
    public Output handleLeaderChanged(long term, @Nullable String leaderId, boolean isSelf, long nowMs) {
        boolean wasLeader = leader != null;
        boolean isLeaderIdNew = leaderId != null && !leaderId.equals(knownLeaderId);
        if (term == knownTerm && isSelf == wasLeader && !isLeaderIdNew) {
            return Output.create();
        }
        knownLeaderId = Objects.requireNonNullElse(leaderId, "");
        knownTerm = term;
        leader = null;
        return runStep(nowMs, output -> {
            if (isSelf) {
                queue = new ProposalQueue(term, queue == null ? 0 : queue.getBatchNumber(), settings);
                leader = new Leader(state, links, queue, nowMs);
            } else {
                links.values().forEach(link -> link.send(new FollowerNotice(term, knownLeaderId), output));
            }
        });
    }

    /** Call when a proposal has failed or timed out. It is proposed again, and takes effect at most once. */
    public Output handleProposalFailed(long nowMs) {
        if (leader != null) {
            leader.handleProposalFailed(nowMs);
        }
        return Output.create();
    }

    /** Applies the next committed entry. */
    public Output handleCommitted(Stamp stamp, byte[] commandBytes, long nowMs) {
        Command command = CommandCodec.decode(commandBytes);
        ReplicatedState.Result result = state.apply(stamp, command);
        lastCommandError = result.error();
        Output output =
                stamp.term() > knownTerm ? handleLeaderChanged(stamp.term(), null, false, nowMs) : Output.create();
        if (leader != null) {
            leader.handleCommitted(command, result, nowMs, output);
        }
        finishStep(nowMs, output);
        return output;
    }

    /** Returns why the last committed entry was refused, if it was an operator's command and was refused. */
    public Optional<String> getLastCommandError() {
        return Optional.ofNullable(lastCommandError);
    }

    public Optional<Answer> getAnswer() {
        return Optional.ofNullable(state.ranking.publication.getAnswer());
    }

    public Optional<Answer> getReachableAnswer() {
        return Optional.ofNullable(state.ranking.reachablePublication.getAnswer());
    }

    /**
     * Returns when a stale flag of the answers is next due to change, on the clock that stamped the last committed
     * entry. Until then a barrier changes nothing, so a driver may prove in another way that the state is current.
     */
    public long getAnswerExpiryMs() {
        return state.getNextExpiryMs();
    }

    /** Returns why there is no answer yet. */
    public String getUnavailableReason() {
        if (state.clusterId == 0) {
            return "the cluster is not initialized: run 'edgetopk init'";
        }
        List<String> awaited = state.sites.values().stream()
                .filter(site -> site.awaited)
                .map(site -> site.id)
                .toList();
        return awaited.isEmpty()
                ? "the first ranking is not proved yet"
                : "these sites of the roster have not reported yet: " + String.join(", ", awaited);
    }

    /** Returns the committed certificate of a registered site. */
    public Optional<Certificate> getCertificate(String siteId) {
        return Optional.ofNullable(state.ranking.sites.get(siteId)).map(site -> site.certificate);
    }

    public OptionalLong getClusterId() {
        return state.clusterId == 0 ? OptionalLong.empty() : OptionalLong.of(state.clusterId);
    }

    public ProtocolStatistics getStatistics() {
        int watchedKeys = state.ranking.getWatchedKeyCount();
        return leader == null
                ? new ProtocolStatistics(0, state.getEntryCount(), watchedKeys, 0, 0)
                : leader.getStatistics(watchedKeys);
    }

    public byte[] createSnapshot() {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        captureSnapshot().get().forEach(snapshot::writeBytes);
        return snapshot.toByteArray();
    }

    /** Fixes a snapshot of the current state, and leaves most of its encoding to one call of the result on any thread. */
    public Supplier<List<byte[]>> captureSnapshot() {
        return SnapshotCodec.startEncoding(state);
    }

    /**
     * Replaces the replicated state. A replica that does this is not the leader.
     *
     * @throws MalformedDataException if the snapshot is invalid or has another format version
     */
    public void restoreSnapshot(byte[] snapshot) {
        state = SnapshotCodec.decode(snapshot);
        leader = null;
    }

    private Output runStep(long nowMs, Consumer<Output> step) {
        Output output = Output.create();
        if (leader != null) {
            leader.beginStep(nowMs, output);
        }
        step.accept(output);
        finishStep(nowMs, output);
        return output;
    }

    private void finishStep(long nowMs, Output output) {
        if (leader != null) {
            leader.runDueWork(nowMs, output);
        }
        output.closes().forEach(close -> removeLink(close.linkId()));
    }

    private void dispatch(long linkId, String siteId, Message message, long nowMs, Output output) {
        SiteLink link = links.get(linkId);
        if (message instanceof Hello hello) {
            handleHello(new SiteLink(linkId, siteId, hello), output);
        } else if (link == null
                || !(message instanceof Report || message instanceof Resumed || message instanceof Probe)) {
            throw new MalformedDataException(message.getClass().getSimpleName() + " is not expected here");
        } else if (leader != null && message instanceof Report report) {
            leader.handleReport(link, report, nowMs, output);
        } else if (leader != null && message instanceof Resumed resumed) {
            leader.handleResumed(link, resumed);
        }
    }

    private void handleHello(SiteLink link, Output output) {
        if (link.hello().logId() == 0 || link.hello().streamId().incarnationId() == 0) {
            throw new MalformedDataException("logId and incarnationId must not be 0");
        }
        links.remove(link.id());
        links.put(link.id(), link);
        if (leader != null) {
            leader.handleHello(link, output);
        }
    }

    private void removeLink(long linkId) {
        siteIds.remove(linkId);
        SiteLink link = links.remove(linkId);
        if (link != null && leader != null) {
            leader.handleLinkClosed(link);
        }
    }
}
