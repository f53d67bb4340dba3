package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.LinkProtocol;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.leader.Batcher;
import io.edgetopk.protocol.coordinator.leader.CopyCollector;
import io.edgetopk.protocol.coordinator.leader.Leader;
import io.edgetopk.protocol.coordinator.leader.SiteLink;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.SetReachable;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.period.ClosingPeriod;
import io.edgetopk.protocol.coordinator.period.PeriodState;
import io.edgetopk.protocol.coordinator.state.QueryRegistry;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SnapshotCodec;
import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.CountReply;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.ForkFound;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator replica: the replicated state, the links of the sites, and the leader logic while this replica
 * leads. It performs no I/O and is not thread-safe.
 *
 * <p>After each call the driver handles the output and arms a timer for {@link #getNextDeadlineMs()}. An answer is
 * current only after a {@link Commands#createBarrier()} that was submitted after the read arrived.
 */
public final class CoordinatorProtocol implements LinkProtocol {
    public static final int DEFAULT_ELECTION_TIMEOUT_MS = 300;

    /** What a site may send after its hello. */
    private static final Set<Class<?>> SESSION_MESSAGES = Set.of(
            Report.class,
            Resumed.class,
            Probe.class,
            ForkCheck.class,
            ForkFound.class,
            CountReply.class,
            Message.ConfirmationRequest.class,
            Message.Fragment.class,
            Message.ReportCopies.class,
            Message.MergeRequest.class,
            Message.Bulk.class,
            Message.BulkReceived.class);

    private final CoordinatorSettings settings;
    private final ParallelRunner runner;
    private final TickSettings tickSettings;

    private final AuthenticatedLinks authenticatedLinks = new AuthenticatedLinks();

    /** The links that have sent a hello, oldest first. */
    private final Map<Long, SiteLink> links = new LinkedHashMap<>();

    private final Map<Long, Fragments> fragments = new HashMap<>();

    private final CopyCollector copies = new CopyCollector();

    private ReplicatedState state = new ReplicatedState();
    private @Nullable Leader leader;

    /** That of the last term in which this replica led. Batch numbers continue from it, because a bulk frame names its session by one, without a term. */
    private @Nullable Batcher batcher;

    private @Nullable String lastCommandError;
    private long knownTerm;
    private String knownLeaderId = "";

    public CoordinatorProtocol(CoordinatorSettings settings) {
        this(settings, ParallelRunner.SERIAL);
    }

    public CoordinatorProtocol(CoordinatorSettings settings, ParallelRunner runner) {
        this(settings, runner, TickSettings.DEFAULT);
    }

    /** {@code runner} verifies and plans the rankings. */
    public CoordinatorProtocol(CoordinatorSettings settings, ParallelRunner runner, TickSettings tickSettings) {
        this.tickSettings = tickSettings;
        this.settings = settings;
        this.runner = runner;
    }

    /**
     * States how long the next frame or timer has waited for the protocol's thread, which handles them in order. A busy leader would
     * otherwise take its own delay for the sites', and add their timeouts and schedules to its load.
     */
    public void setQueueDelayMs(long delayMs) {
        if (leader != null) {
            leader.setQueueDelayMs(delayMs);
        }
    }

    /** Adds a link without TLS, as in a simulation. No revocation applies to it. */
    public Output handleConnected(long linkId, String authenticatedSiteId, long nowMs) {
        return handleAuthenticated(linkId, authenticatedSiteId, Long.MAX_VALUE);
    }

    /** Adds a link whose TLS certificate was issued at {@code issuedAtMs}, or closes it if that is revoked. */
    public Output handleAuthenticated(long linkId, String siteId, long issuedAtMs) {
        Output output = Output.create();
        authenticatedLinks.addLink(linkId, siteId, issuedAtMs, getCatalog(), output);
        return output;
    }

    /** Returns false once the link is closed, or has a revoked certificate. */
    public boolean isLinkOpen(long linkId) {
        return authenticatedLinks.findSiteId(linkId) != null;
    }

    @Override
    public Output handleDisconnected(long linkId, long nowMs) {
        return runStep(nowMs, output -> removeLink(linkId));
    }

    @Override
    public Output handleMessage(long linkId, byte[] frame, long nowMs) {
        return runStep(nowMs, output -> {
            String siteId = authenticatedLinks.findSiteId(linkId);
            try {
                if (siteId != null) {
                    dispatch(linkId, siteId, frame, nowMs, output);
                    expectNextTick(linkId, nowMs, output);
                }
            } catch (MalformedDataException exception) {
                String reason = "site " + siteId + ": malformed frame: " + exception.getMessage();
                output.closes().add(new Output.Close(linkId, reason));
            }
        });
    }

    /** Call for each frame of {@link BackupCodec}, which the driver handles itself. */
    public Output handleBackupFrame(long linkId, long nowMs) {
        return runStep(nowMs, output -> expectNextTick(linkId, nowMs, output));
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
                batcher = new Batcher(
                        state, term, batcher == null ? 0 : batcher.getBatchNumber(), settings, runner, nowMs);
                leader = new Leader(state, links, batcher, copies, runner, tickSettings, nowMs, output);
            } else {
                links.values().forEach(link -> link.send(new FollowerNotice(term, knownLeaderId), output));
            }
        });
    }

    /** Call once when the leader has been silent for longer than usual, well before an election. A false alarm costs only bytes. */
    public Output handleLeaderSuspected(long nowMs) {
        Output output = Output.create();
        if (leader == null) {
            copies.requestCopies(state, links.values(), nowMs, output);
        }
        return output;
    }

    /** Call when a proposal has failed or timed out. It is proposed again, and takes effect at most once. */
    public Output handleProposalFailed(long nowMs) {
        if (batcher != null) {
            batcher.handleFailure(nowMs);
        }
        return Output.create();
    }

    /**
     * Asks the sites for a key's count. {@code listener} gets the result in this or a later step, within 1.6 s. It is
     * never called unless this replica has the ranking and leads until then.
     */
    public Output startCountQuery(String rankingName, Key key, Consumer<List<SiteCount>> listener, long nowMs) {
        return runStep(
                nowMs,
                output -> findRanking(rankingName).ifPresent(ranking -> {
                    if (leader != null) {
                        leader.startCountQuery(ranking, key, listener, nowMs, output);
                    }
                }));
    }

    /** Applies the next committed entry. */
    public Output handleCommitted(Stamp stamp, byte[] commandBytes, long nowMs) {
        Command decoded = CommandCodec.decode(commandBytes);
        Optional<String> refusal = decoded instanceof Command.Conditional conditional
                ? state.revisions.findRefusal(conditional)
                : Optional.empty();
        Command command = state.revisions.resolveCondition(decoded);
        ReplicatedState.Result result = state.apply(stamp, command, runner);
        copies.removeExpired(nowMs);
        lastCommandError = refusal.orElse(result.error());
        Output output =
                stamp.term() > knownTerm ? handleLeaderChanged(stamp.term(), null, false, nowMs) : Output.create();
        if (leader != null) {
            leader.handleCommitted(stamp, command, result, nowMs, output);
        } else if (command instanceof Batch batch) {
            probeUnreachableSites(batch, output);
        }
        authenticatedLinks.closeRevokedLinks(getCatalog(), output);
        removeClosedLinks(output);
        return output;
    }

    /** Returns why the last committed entry was refused, if it was an operator's command and was refused. */
    public Optional<String> getLastCommandError() {
        return Optional.ofNullable(lastCommandError);
    }

    /** Returns the revision for a {@link Precondition}, or empty if there is no such ranking. */
    public Optional<String> findRankingRevision(String name) {
        return state.revisions.findRankingRevision(name);
    }

    /** Returns the revision for a {@link Precondition}, or empty if the site is not registered. */
    public Optional<String> findSiteRevision(String siteId) {
        return state.revisions.findSiteRevision(siteId);
    }

    /** Returns the rankings by name. */
    public SortedMap<String, RankingStatus> getRankings() {
        SortedMap<String, RankingStatus> views = new TreeMap<>();
        state.rankings.getCatalog().listRankings().forEach(entry -> views.put(entry.name(), getStatus(entry)));
        return views;
    }

    /** Returns the named tokens by their hashes, for any thread. */
    public Map<String, NamedToken> getTokens() {
        return state.tokens.getByHash();
    }

    public QueryRegistry getQueries() {
        return state.queries;
    }

    public RankingCatalog getCatalog() {
        return state.rankings.getCatalog();
    }

    /** {@code entry} is one of the catalog's {@link RankingCatalog#entries()}. */
    public RankingStatus getStatus(RankingCatalog.Entry entry) {
        RankingStatus status =
                RankingStatus.capture(state.rankings.get(entry.id()), state.rankings.getDefinition(entry), entry);
        return isWithholdingAnswers() ? status.withoutAnswers() : status;
    }

    /** Returns the calendar periods. {@code rankings} is the result of {@link #getRankings}. */
    public PeriodState getPeriods(Map<String, RankingStatus> rankings) {
        SortedMap<String, ClosingPeriod> closings = new TreeMap<>();
        rankings.forEach((name, ranking) -> getCatalog()
                .findClosingEntry(name)
                .ifPresent(entry -> closings.put(
                        name,
                        ClosingPeriod.capture(
                                state,
                                entry,
                                ranking,
                                state.rankings.find(entry.id()) == null ? null : getStatus(entry)))));
        return new PeriodState(
                state.getClusterId(),
                state.getVersionEra(),
                getCatalog().version(),
                isCatalogKnown(),
                state.getClockReading(),
                state.getPeriods(),
                closings,
                getSites());
    }

    /** Returns the registered sites, in order of id. */
    public List<RegisteredSite> getSites() {
        return state.sites.describeAll();
    }

    /** Returns the size of the retained records that each site last reported, by id, without the retired sites. */
    public SortedMap<String, Long> getRetainedBytes() {
        SortedMap<String, Long> sizes = new TreeMap<>();
        state.sites.getAll().stream()
                .filter(site -> site.getState() != Answer.SiteState.RETIRED)
                .forEach(site -> sizes.put(site.id, site.getStatus().retainedBytes()));
        return sizes;
    }

    public RankingCapacity getCapacity() {
        return new RankingCapacity(
                getCatalog().listRankings().stream()
                        .collect(Collectors.toMap(RankingCatalog.Entry::name, state.rankings::getDefinition)),
                getSites(),
                state.rankings.getMaxTrackedEntries(),
                links.values().stream()
                        .collect(Collectors.toMap(
                                SiteLink::siteId, link -> link.hello().linkBytesPerSecond(), (older, newer) -> newer)));
    }

    /** For tests: see {@link ReplicatedState#checkInvariants}. */
    public void checkInvariants() {
        state.checkInvariants();
    }

    /** Returns the answer of the ranking {@code default}. */
    public Optional<Answer> getAnswer() {
        return findRanking(RankingDefinition.DEFAULT_NAME)
                .filter(ranking -> !isWithholdingAnswers())
                .map(ranking -> ranking.publication.getAnswer());
    }

    /**
     * Returns when a stale flag or a window of the answers is next due to change, on the clock that stamped the last committed
     * entry. Until then a barrier changes nothing, so a driver may prove in another way that the state is current.
     */
    public long getAnswerExpiryMs() {
        return state.getNextExpiryMs();
    }

    /** Returns true after a start of the whole group, until enough sites have shown whether its log has lost entries. */
    public boolean isWithholdingAnswers() {
        return state.rollbackCheck.isWithholding();
    }

    /** Returns false while the cluster waits for sites, from which it may learn of more rankings. */
    public boolean isCatalogKnown() {
        return !isWithholdingAnswers() && state.sites.getAwaitedIds().isEmpty();
    }

    /** Returns why there is no answer yet. */
    public String getUnavailableReason() {
        if (state.getClusterId() == 0) {
            return "the cluster is not initialized: run 'edgetopk init'";
        } else if (isWithholdingAnswers()) {
            return state.rollbackCheck.describeWait();
        }
        List<String> awaited = state.sites.getAwaitedIds();
        return awaited.isEmpty()
                ? "the first ranking is not proved yet"
                : "the cluster was rebuilt or restored, and these sites have not reported yet: "
                        + String.join(", ", awaited);
    }

    /** Returns the highest count that a registered site's certificate allows for {@code key}, which has no entry in it. */
    public long getUntrackedBound(String rankingName, String siteId, Key key) {
        return findRanking(rankingName).orElseThrow().getUntrackedBound(siteId, key);
    }

    /** Returns by site id when the retired sites left a calendar ranking.  */
    public Map<String, Long> getRetirementTimesMs(String rankingName) {
        return findRanking(rankingName).stream()
                .flatMap(ranking -> ranking.sites.values().stream())
                .filter(site -> site.getRetiredAtMs() != RankedSite.NOT_RETIRED)
                .collect(Collectors.toMap(RankedSite::getId, RankedSite::getRetiredAtMs));
    }

    /** Returns the committed certificate of a registered site. */
    public Optional<Certificate> getCertificate(String rankingName, String siteId) {
        return findRanking(rankingName)
                .map(ranking -> ranking.sites.get(siteId))
                .map(site -> site.getCertificate());
    }

    /** Returns the verifications over all sites and over the reachable ones, unless they are deferred. */
    public List<Verification> listVerifications(String rankingName) {
        return findRanking(rankingName).filter(ranking -> !ranking.needsVerification()).stream()
                .flatMap(ranking -> Stream.of(ranking.getAllScope(), ranking.getReachableScope())
                        .map(scope -> new Verification(
                                RankingState.getCertificates(scope.sites()),
                                ranking.getDormantKeys(),
                                ranking.getLocators(),
                                scope.result())))
                .toList();
    }

    public Locators getLocators() {
        return state.rankings.getLocators();
    }

    public OptionalLong getClusterId() {
        return state.getClusterId() == 0 ? OptionalLong.empty() : OptionalLong.of(state.getClusterId());
    }

    public ProtocolStatistics getStatistics() {
        long entryCount = state.rankings.getEntryCount();
        int watchedKeyCount = state.rankings.getAll().stream()
                .mapToInt(RankingState::getWatchedKeyCount)
                .sum();
        return leader == null
                ? new ProtocolStatistics(0, entryCount, watchedKeyCount, 0, 0)
                : leader.getStatistics(entryCount, watchedKeyCount);
    }

    public byte[] createSnapshot() {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        captureSnapshot().forEach(snapshot::writeBytes);
        return snapshot.toByteArray();
    }

    /** Fixes a snapshot of the current state, as consecutive chunks. They are encoded while any thread consumes them. */
    public Stream<byte[]> captureSnapshot() {
        return SnapshotCodec.startEncoding(state);
    }

    /**
     * Replaces the replicated state. A replica that does this is not the leader.
     *
     * @throws MalformedDataException if the snapshot is invalid or has another format version
     */
    public void restoreSnapshot(byte[] snapshot) {
        restoreSnapshot(new BitReader(ByteSource.of(snapshot)));
    }

    /** Like {@link #restoreSnapshot(byte[])}, for the rest of {@code snapshot}. */
    public void restoreSnapshot(BitReader snapshot) {
        state = SnapshotCodec.decode(snapshot);
        leader = null;
    }

    private Optional<RankingState> findRanking(String name) {
        return state.rankings.getCatalog().findEntry(name).map(entry -> state.rankings.get(entry.id()));
    }

    private Output runStep(long nowMs, Consumer<Output> step) {
        Output output = Output.create();
        step.accept(output);
        if (leader != null) {
            leader.runDueWork(nowMs, output);
        }
        removeClosedLinks(output);
        return output;
    }

    /** Call when a site's datagrams come from a new address. The site then probes its links, which its NAT may have dropped. */
    public Output handleLinkSuspected(long linkId) {
        Output output = Output.create();
        SiteLink link = links.get(linkId);
        if (link != null) {
            link.send(new Probe(), output);
        }
        return output;
    }

    private void expectNextTick(long linkId, long nowMs, Output output) {
        SiteLink link = links.get(linkId);
        if (link != null && leader != null) {
            leader.expectNextTick(link, nowMs, output);
        }
    }

    private void removeClosedLinks(Output output) {
        output.closes().forEach(close -> removeLink(close.linkId()));
    }

    /** A site that reports in datagrams gets no acknowledgements, so only a follower can tell it that they are lost. */
    private void probeUnreachableSites(Batch batch, Output output) {
        Set<String> unreachableIds = batch.updates().stream()
                .filter(update -> update instanceof SetReachable change && !change.reachable())
                .map(Update::siteId)
                .collect(Collectors.toSet());
        if (!unreachableIds.isEmpty()) {
            links.values().stream()
                    .filter(link -> unreachableIds.contains(link.siteId()))
                    .forEach(link -> link.send(new Probe(), output));
        }
    }

    private void dispatch(long linkId, String siteId, byte[] frame, long nowMs, Output output) {
        SiteLink link = links.get(linkId);
        Message message =
                fragments.computeIfAbsent(linkId, id -> new Fragments()).decodeFrame(frame);
        if (message instanceof Hello hello) {
            handleHello(new SiteLink(linkId, siteId, authenticatedLinks.getIssuedAtMs(linkId), hello), nowMs, output);
        } else if (link == null || !SESSION_MESSAGES.contains(message.getClass())) {
            throw new MalformedDataException(message.getClass().getSimpleName() + " is not expected here");
        } else {
            if (message instanceof Message.ReportCopies received) {
                copies.handleCopies(linkId, received, nowMs);
            }
            if (leader != null) {
                leader.handleMessage(link, message, nowMs, output);
            }
        }
    }

    private void handleHello(SiteLink link, long nowMs, Output output) {
        if (link.hello().logId() == 0 || link.hello().incarnationId() == 0) {
            throw new MalformedDataException("logId and incarnationId must not be 0");
        }
        links.remove(link.id());
        links.put(link.id(), link);
        if (leader != null) {
            leader.handleHello(link, nowMs, output);
        }
    }

    private void removeLink(long linkId) {
        authenticatedLinks.removeLink(linkId);
        fragments.remove(linkId);
        SiteLink link = links.remove(linkId);
        if (link != null && leader != null) {
            leader.handleLinkClosed(link);
        }
    }
}
