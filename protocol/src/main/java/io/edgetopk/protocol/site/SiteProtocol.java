package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.LinkProtocol;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.link.MessageSender;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.BulkReceived;
import io.edgetopk.protocol.message.Message.CatalogUpdate;
import io.edgetopk.protocol.message.Message.Confirmation;
import io.edgetopk.protocol.message.Message.ConfirmationRequest;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.ForkFound;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A site's protocol state machine. It performs no I/O and is not thread-safe.
 *
 * <p>The driver keeps one link to every replica. The site follows the link that brought the newest {@link Resume}, and
 * ignores plans on the others. After each call the driver handles the output, tasks first, and arms a timer for {@link
 * #getNextDeadlineMs()}. {@link LeaderLocator} tracks the links, {@link IngestGate} the leader's confirmation, and a
 * {@link Reporter} each session.
 */
public final class SiteProtocol implements LinkProtocol {
    private final SiteSettings settings;
    private final LogMetadata log;
    private final EventClock eventClock;
    private final InputProgress input;

    private final LeaderLocator locator;
    private final IngestGate gate;
    private final CopyResponder copyResponder;
    private final CertificateMemory memory;

    /** By ranking id. */
    private final SortedMap<Integer, RankingStream> streams = new TreeMap<>();

    /** See {@link Registration#retainedCountsIds}. The labels, and so these, are fixed for the process. */
    private final Set<Integer> retainedCountsIds;

    private final PublishedVersion publishedVersion = new PublishedVersion();
    private JournalStore journalStore = JournalStore.NONE;

    private Consumer<Message.MergeReply> mergeReplyListener = reply -> {};

    /** Null unless the locator has a session. */
    private @Nullable Reporter reporter;

    /** {@code epochMs} is the site's wall clock. Every {@code nowMs} is monotonic. */
    public SiteProtocol(SiteSettings settings, LogMetadata log, LongSupplier epochMs, long nowMs) {
        this.settings = settings;
        this.log = log;
        eventClock = new EventClock(epochMs, nowMs);
        input = new InputProgress(nowMs);

        locator = new LeaderLocator(nowMs);
        gate = new IngestGate(settings.siteId(), log);
        copyResponder = new CopyResponder(settings.linkBytesPerSecond());
        memory = new CertificateMemory(settings.heapBytes());
        retainedCountsIds = log.getRegistration()
                .map(saved -> saved.findRetainedCountsIds(settings.labels()))
                .orElse(Set.of());
    }

    /** Reads the certificates that the previous process left in {@code store}, and adds to it from now on. Call it first. */
    public void restoreCertificates(JournalStore store) {
        journalStore = store;
        store.readRecords().forEach((id, records) -> {
            if (id == PublishedVersion.JOURNAL_ID) {
                publishedVersion.restore(records);
            } else {
                CertificateJournal.restore(records, getStream(id).certificates);
            }
        });
    }

    /** Continues a ranking's stream from a journal that {@link #restoreCertificates} has skipped for its format. */
    public void importCertificates(int rankingId, ImportedCertificates imported) {
        imported.restoreInto(getStream(rankingId).certificates);
    }

    /** Returns what the driver informs of the senders, of outages and of old events. */
    public InputProgress getInputProgress() {
        return input;
    }

    /** Sets what receives the replies to {@link #sendMergeRequest}. */
    public void setMergeReplyListener(Consumer<Message.MergeReply> listener) {
        mergeReplyListener = listener;
    }

    /** A request is lost if the site has no session, or if that ends. */
    public Output sendMergeRequest(Message.MergeRequest request) {
        Output output = Output.create();
        if (reporter != null) {
            send(getLeaderLinkId().orElseThrow(), request, Delivery.STREAM, output);
        }
        return output;
    }

    /** {@code relayed} is true if the link leads to {@code replicaId}, the leader, through a follower. */
    public Output handleConnected(long linkId, String replicaId, boolean relayed, long nowMs) {
        Output output = Output.create();
        locator.addLink(linkId, replicaId, relayed, nowMs);
        sendHellos(List.of(linkId), output);
        return output;
    }

    @Override
    public Output handleDisconnected(long linkId, long nowMs) {
        return runStep(nowMs, output -> locator.removeLink(linkId, false, nowMs));
    }

    @Override
    public Output handleTimedOut(long linkId, long nowMs) {
        return runStep(nowMs, output -> locator.removeLink(linkId, true, nowMs));
    }

    @Override
    public Output handleMessage(long linkId, byte[] frame, long nowMs) {
        return runStep(nowMs, output -> {
            try {
                if (locator.hasLink(linkId)) {
                    dispatch(linkId, locator.decodeFrame(linkId, frame), nowMs, output);
                }
            } catch (MalformedDataException exception) {
                closeLink(linkId, exception, nowMs, output);
            }
        });
    }

    @Override
    public Output handleTimer(long nowMs) {
        return runStep(nowMs, output -> {
            for (long linkId : locator.takeDueProbes(nowMs)) {
                send(linkId, new Probe(), Delivery.PROBE, output);
                sendForkCheck(linkId, output);
            }
        });
    }

    /** Call when a link shows signs of failure. Its cause may have dropped the other links too. */
    public Output handleLinkSuspected(long nowMs) {
        return runStep(nowMs, output -> probeAllLinks(nowMs, output));
    }

    /** Runs {@code listener} once a leader has committed, after this call, that this process is the site's latest. */
    public Output requestConfirmation(Runnable listener, long nowMs) {
        return runStep(nowMs, output -> gate.requestConfirmation(listener));
    }

    /**
     * While {@code isPaused}, no cut is sealed and no report is sent, so the site becomes stale. Sessions, the catalog and
     * confirmations continue.
     */
    public Output setReportsPaused(boolean isPaused, long nowMs) {
        return runStep(nowMs, output -> locator.setReportsPaused(isPaused, nowMs));
    }

    public Output handleTaskCompleted(TaskResult result, long nowMs) {
        return runStep(nowMs, output -> {
            try {
                dispatchResult(result, nowMs, output);
            } catch (MalformedDataException invalidPlan) {
                closeLink(getLeaderLinkId().orElseThrow(), invalidPlan, nowMs, output);
            } catch (Cut.UnreadableException unreadable) {
                getLeaderLinkId().ifPresent(linkId -> closeLink(linkId, unreadable.toString(), nowMs, output));
            }
        });
    }

    @Override
    public long getNextDeadlineMs() {
        return Math.min(
                locator.getNextDeadlineMs(),
                reporter == null || locator.areReportsPaused() ? Long.MAX_VALUE : reporter.getNextDeadlineMs());
    }

    /** Returns the time of a batch that is saved now. Call it for no other purpose: see {@link EventClock}. */
    public long getEventTimeMs(long nowMs) {
        return eventClock.readTimeMs(nowMs);
    }

    /** Returns the time for any purpose but a batch. */
    public SiteTime peekTime(long nowMs) {
        return eventClock.peekTime(nowMs);
    }

    /** Returns why the site must not acknowledge events now, if there is a reason. */
    public Optional<String> getIngestRefusal() {
        return gate.getIngestRefusal();
    }

    /** Returns why the coordinator does not count this site's events, if it has refused the site. */
    public Optional<String> getCoordinatorRefusal() {
        return gate.getCoordinatorRefusal();
    }

    /** Returns true if the driver should try to reach the leader through a follower. */
    public boolean needsRelay(int replicaCount, long nowMs) {
        return locator.needsRelay(replicaCount, nowMs);
    }

    public OptionalLong getLeaderLinkId() {
        return locator.getLeaderLinkId();
    }

    private Output runStep(long nowMs, Consumer<Output> step) {
        Output output = Output.create();
        step.accept(output);
        if (!locator.hasSession()) {
            closeReporter();
        }
        if (reporter != null) {
            MessageSender sender = createSender(getLeaderLinkId().orElseThrow(), output);
            gate.takeUnsentRequest()
                    .ifPresent(sequence -> sender.sendMessage(new ConfirmationRequest(sequence), Delivery.STREAM));
            if (!locator.areReportsPaused()) {
                reporter.runDueWork(nowMs, output, sender);
            }
        }
        eventClock
                .takeCorrection()
                .ifPresent(correction -> output.tasks().add(0, new StoreTask.SaveClockCorrection(correction)));
        return output;
    }

    private void dispatchResult(TaskResult result, long nowMs, Output output) {
        if (result instanceof TaskResult.CutSealed sealed) {
            StoreTask.CertificateRequest request = sealed.task().request();
            if (!request.reporter().handleSealed(request, sealed.cut(), output)) {
                closeReporter();
                sendHellos(locator.getLinkIds(), output);
            }
        } else if (result instanceof TaskResult.CertificateBuilt built) {
            built.task().request().reporter().handleBuilt(built.task().request(), built.result(), nowMs);
        } else if (result instanceof TaskResult.CountRead read) {
            read.task().responder().handleReply(read.reply());
        } else if (result instanceof TaskResult.ReadFailed failed) {
            handleReadFailure(failed.task(), failed.exception());
        } else if (((TaskResult.Completed) result).task() instanceof StoreTask.SaveRegistration save) {
            handleRegistrationSaved(save, nowMs, output);
        }
    }

    private static void handleReadFailure(StoreTask.Read task, RuntimeException exception) {
        task.stream().isBusy = false;
        boolean isPlanOfEndedSession = exception instanceof MalformedDataException
                && task instanceof StoreTask.BuildCertificate build
                && build.request().reporter().isClosed();
        if (!task.stream().isDeleted && !isPlanOfEndedSession) {
            throw exception;
        }
    }

    private void dispatch(long linkId, Message message, long nowMs, Output output) {
        if (locator.recordMessage(linkId, message, nowMs)) {
            // An idle leader sends nothing, so only the reply to a request shows that the relay works.
            gate.requestConfirmation(() -> {});
        }
        if (message instanceof Message.Fragment) {
            return;
        }
        if (message instanceof Resume resume) {
            handleResume(linkId, resume, nowMs, output);
        } else if (message instanceof Refusal refusal) {
            handleRefusal(linkId, refusal, nowMs, output);
        } else if (message instanceof Message.MergeReply reply) {
            mergeReplyListener.accept(reply);
        } else if (message instanceof FollowerNotice notice) {
            locator.handleFollowerNotice(linkId, notice, nowMs);
        } else if (message instanceof Message.CopyRequest request) {
            sendReportCopies(request, nowMs, output);
        } else if (message instanceof Probe) {
            probeAllLinks(nowMs, output);
        } else if (message instanceof ForkCheck check) {
            // This process wrote every event of its incarnation, even one that no mirror has confirmed to it yet.
            if (check.incarnationId() != log.getIncarnationId()
                    && !log.containsHistory(check.incarnationId(), check.watermark())) {
                send(linkId, new ForkFound(), Delivery.STREAM, output);
            }
        } else if (!(message instanceof PlanUpdate
                || message instanceof Confirmation
                || message instanceof Schedule
                || message instanceof RateLimit
                || message instanceof Message.Published
                || message instanceof CountQuery
                || message instanceof CatalogUpdate
                || message instanceof Bulk
                || message instanceof BulkReceived)) {
            throw new MalformedDataException(message.getClass().getSimpleName() + " is not expected here");
        } else if (reporter != null && locator.isLeaderLink(linkId)) {
            if (message instanceof PlanUpdate update) {
                reporter.handlePlans(update, Lane.ROUTINE, nowMs);
            } else if (message instanceof Bulk bulk) {
                reporter.handleBulk(bulk, nowMs, createSender(linkId, output));
            } else if (message instanceof BulkReceived received) {
                reporter.handleBulkReceived(received.rankingIndex());
            } else if (message instanceof CatalogUpdate update) {
                handleCatalogUpdate(linkId, reporter, update, nowMs, output);
            } else if (message instanceof Confirmation confirmation) {
                gate.handleConfirmation(confirmation);
            } else if (message instanceof Schedule schedule) {
                reporter.handleSchedule(schedule, nowMs);
            } else if (message instanceof CountQuery query) {
                reporter.handleCountQuery(query);
            } else if (message instanceof Message.Published published) {
                output.tasks().add(publishedVersion.update(published.version(), journalStore));
            } else if (message instanceof RateLimit limit) {
                reporter.handleRateLimit(limit.bytesPerSecond());
            }
        }
    }

    private void handleResume(long linkId, Resume resume, long nowMs, Output output) {
        Registration saved = log.getRegistration().orElse(new Registration(resume.clusterId(), 0, false));
        RankingCatalog counted = resume.catalog().selectForSite(settings.labels(), retainedCountsIds);
        if (locator.isSuperseded(resume) || !answersLatestHello(resume.streams(), counted.entries())) {
            return;
        } else if (saved.clusterId() != resume.clusterId()) {
            handleRefusal(linkId, new Refusal(Refusal.Reason.OTHER_CLUSTER, 0), nowMs, output);
            return;
        } else if (!resume.replacesHistory() && isAheadOf(saved, resume)) {
            // The hello is older than what the site has saved since, and may have hidden that the leader's log has lost
            // entries.
            sendHellos(List.of(linkId), output);
            return;
        }
        boolean diverged = resume.certifiedIncarnationId() != 0
                && !log.containsHistory(resume.certifiedIncarnationId(), resume.certifiedWatermark());

        Registration received = new Registration(
                resume.clusterId(),
                resume.generation(),
                diverged,
                resume.versionEra(),
                resume.catalog(),
                settings.labels(),
                retainedCountsIds);
        closeReporter();
        if (diverged) {
            gate.closeUntilConfirmed(); // A full disk can prevent saving the diverged registration.
        }
        if (!received.equals(saved)) {
            long leaderEpochMs =
                    resume.schedule().leaderTimeMs() + resume.schedule().epochOffsetMs();
            boolean isAhead =
                    eventClock.isInFuture(leaderEpochMs, nowMs) || isCreationTimeAhead(saved, received, nowMs);
            output.tasks().add(new StoreTask.SaveRegistration(received, linkId, resume, false, isAhead));
            return;
        } else if (resume.replacesHistory()) {
            sendHellos(locator.getLinkIds(), output); // Every replica has the hello of the other history.
            return;
        }
        gate.handleSession();
        dropDeletedStreams(counted, output);
        boolean offersDirectLinks = locator.isRelayed(linkId) && locator.isNewLeader(linkId, resume.term());
        Reporter started =
                diverged ? null : new Reporter(settings, resume, eventClock, input, log::getRetainedBytes, nowMs);
        if (started == null || startStreams(started, counted.entries(), resume.streams(), OptionalLong.empty())) {
            send(linkId, new Resumed(resume.term(), resume.sessionNumber(), diverged), Delivery.STREAM, output);
            reporter = started;
        } else {
            sendHellos(locator.getLinkIds(), output);
        }
        locator.followLeader(linkId, resume.term(), resume.sessionNumber(), reporter != null, nowMs);
        if (offersDirectLinks) {
            // The leader takes a site's newest hello, so a direct link to it, if there is one, replaces the relay.
            sendHellos(locator.getDirectLinkIds(), output);
        }
    }

    private boolean isAheadOf(Registration saved, Resume resume) {
        return saved.versionEra() > resume.versionEra()
                || saved.catalog().isAheadOf(resume.catalog())
                || getPublishedVersion(saved) > resume.maxToldVersion();
    }

    /** A version of the saved era or a later one is from a history that the site has given up. */
    private long getPublishedVersion(Registration saved) {
        long version = publishedVersion.getVersion();
        return version < VersionEra.getMinVersion(saved.versionEra(), 0) ? version : 0;
    }

    /** The session continues, so the other rankings lose no tick. A site that cannot follow asks for a new one. */
    private void handleCatalogUpdate(long linkId, Reporter session, CatalogUpdate update, long nowMs, Output output) {
        Registration saved = log.getRegistration().orElseThrow();
        if (!update.delta().isBasedOn(saved.catalog())) {
            requestNewSession(linkId, output);
            return;
        }
        Registration received = new Registration(
                saved.clusterId(),
                saved.generation(),
                saved.diverged(),
                saved.versionEra(),
                update.delta().applyTo(saved.catalog()),
                saved.labels(),
                saved.retainedCountsIds());
        RankingCatalog counted = received.getReportedRankings();
        if (saved.catalog().isNewerThan(received.catalog())
                || !answersLatestHello(update.streams(), findAddedRankings(session, counted))) {
            requestNewSession(linkId, output);
            return;
        }
        session.retainRankings(counted);
        output.tasks()
                .add(new StoreTask.SaveRegistration(
                        received,
                        linkId,
                        update,
                        !session.isLate(update, nowMs),
                        isCreationTimeAhead(saved, received, nowMs)));
    }

    private void requestNewSession(long linkId, Output output) {
        closeReporter();
        sendHellos(List.of(linkId), output);
    }

    /** A leader whose clock is ahead dates a ranking after batches that followed its creation. */
    private boolean isCreationTimeAhead(Registration saved, Registration received, long nowMs) {
        return eventClock.wasLeaderAhead()
                || received.catalog().listRankings().stream()
                        .filter(entry -> !saved.catalog().containsId(entry.id()))
                        .anyMatch(entry -> eventClock.isInFuture(entry.createdAtMs(), nowMs));
    }

    private void handleRegistrationSaved(StoreTask.SaveRegistration task, long nowMs, Output output) {
        if (!log.getRegistration().equals(Optional.of(task.registration()))) {
            closeLink(task.linkId(), "cannot save the registration", nowMs, output);
        } else if (task.answer() instanceof Resume resume) {
            handleResume(task.linkId(), resume, nowMs, output);
        } else {
            Reporter session = Objects.requireNonNull(reporter);
            RankingCatalog counted = task.registration().getReportedRankings();
            dropDeletedStreams(counted, output);
            if (!startStreams(
                    session,
                    findAddedRankings(session, counted),
                    ((CatalogUpdate) task.answer()).streams(),
                    OptionalLong.of(nowMs))) {
                closeReporter();
                sendHellos(locator.getLinkIds(), output);
            }
        }
    }

    private static List<RankingCatalog.Entry> findAddedRankings(Reporter session, RankingCatalog counted) {
        return counted.entries().stream()
                .filter(entry -> !session.hasRanking(entry.id()))
                .toList();
    }

    private boolean answersLatestHello(List<StreamStart> starts, List<RankingCatalog.Entry> entries) {
        checkRange("stream count", starts.size(), entries.size(), entries.size());
        Hello hello = createHello();
        return IntStream.range(0, starts.size())
                .allMatch(index -> starts.get(index)
                        .streamId()
                        .equals(hello.getStreamId(entries.get(index).id())));
    }

    private void dropDeletedStreams(RankingCatalog catalog, Output output) {
        streams.forEach((id, stream) -> stream.isDeleted = !catalog.containsId(id));
        streams.values().stream().filter(stream -> stream.isDeleted).forEach(stream -> {
            stream.certificates.delete();
            output.tasks().add(new StoreTask.DeleteJournal(stream));
        });
        streams.values().removeIf(stream -> stream.isDeleted);
    }

    private RankingStream getStream(int rankingId) {
        return streams.computeIfAbsent(
                rankingId,
                id -> new RankingStream(log.getIncarnationId(), new CertificateJournal(journalStore, id), memory));
    }

    /** Rewinds each ranking to its start and adds it to {@code session}. Returns false if one has had to start a new stream. */
    private boolean startStreams(
            Reporter session, List<RankingCatalog.Entry> entries, List<StreamStart> starts, OptionalLong createdAtMs) {
        boolean continuesAll = true;
        for (int index = 0; index < entries.size(); index++) {
            RankingStream stream = getStream(entries.get(index).id());
            StreamStart start = starts.get(index);
            continuesAll &= stream.certificates.rewindTo(start.baseSequence(), start.baseDigest());
            CutSchedule cuts = new CutSchedule(log::getWatermark);
            if (!entries.get(index).isInternal()) {
                createdAtMs.ifPresent(cuts::handleCreated);
            }
            session.addRanking(entries.get(index), start, stream, cuts);
        }
        return continuesAll;
    }

    private void handleRefusal(long linkId, Refusal refusal, long nowMs, Output output) {
        if (!locator.isSuperseded(linkId, refusal)) {
            gate.handleRefusal(refusal.reason());
            locator.followLeader(linkId, 0, 0, false, nowMs);
            sendForkCheck(linkId, output);
        }
    }

    /** Any follower may win the election, and the request of one may be lost. */
    private void sendReportCopies(Message.CopyRequest request, long nowMs, Output output) {
        log.getRegistration()
                .flatMap(saved -> copyResponder.respond(request, streams, saved.generation(), nowMs))
                .ifPresent(copies -> locator.getDirectLinkIds().stream()
                        .filter(linkId -> !locator.isLeaderLink(linkId))
                        .forEach(linkId -> send(linkId, copies, Delivery.STREAM, output)));
    }

    /** A refused or diverged process may have saved events while it could not reach the leader. */
    private void sendForkCheck(long linkId, Output output) {
        boolean mayBeFork = gate.isRefusedAs(Refusal.Reason.OTHER_PROCESS)
                || gate.isRefusedAs(Refusal.Reason.MERGED_LOG)
                || log.getRegistration().filter(Registration::diverged).isPresent();
        if (mayBeFork && locator.isLeaderLink(linkId) && log.getWatermark() > 0) {
            send(linkId, new ForkCheck(log.getLastEventIncarnationId(), log.getWatermark()), Delivery.STREAM, output);
        }
    }

    private void closeLink(long linkId, MalformedDataException cause, long nowMs, Output output) {
        closeLink(linkId, "malformed frame from the coordinator: " + cause.getMessage(), nowMs, output);
    }

    private void closeLink(long linkId, String reason, long nowMs, Output output) {
        output.closes().add(new Output.Close(linkId, reason));
        locator.removeLink(linkId, false, nowMs);
    }

    private void closeReporter() {
        if (reporter != null) {
            reporter.close();
            reporter = null;
        }
    }

    private void probeAllLinks(long nowMs, Output output) {
        locator.recordProbesOfAllLinks(nowMs);
        locator.getLinkIds().forEach(id -> send(id, new Probe(), Delivery.PROBE, output));
    }

    private void sendHellos(List<Long> linkIds, Output output) {
        Hello hello = createHello();
        linkIds.forEach(linkId -> send(linkId, hello, Delivery.STREAM, output));
    }

    private Hello createHello() {
        Registration registration = log.getRegistration().orElse(new Registration(0, 0, false));
        SortedMap<Integer, Integer> streamNumbers = new TreeMap<>();
        streams.forEach((id, stream) ->
                streamNumbers.put(id, stream.certificates.getId().number()));
        return new Hello(
                FormatVersion.LATEST,
                FormatVersion.LATEST,
                registration.clusterId(),
                registration.diverged() ? 0 : registration.generation(),
                log.getLogId(),
                log.getIncarnationId(),
                streamNumbers,
                settings.linkBytesPerSecond(),
                registration.versionEra(),
                registration.catalog(),
                settings.labels(),
                retainedCountsIds,
                getPublishedVersion(registration),
                gate.isConfirmed());
    }

    private MessageSender createSender(long linkId, Output output) {
        return (message, delivery) -> send(linkId, message, delivery, output);
    }

    /** Returns the length of the frame. */
    private int send(long linkId, Message message, Delivery delivery, Output output) {
        return Fragments.sendMessage(linkId, message, settings.linkBytesPerSecond(), delivery, output);
    }
}
