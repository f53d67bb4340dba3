package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.MergeStep;
import io.edgetopk.site.storage.SiteStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A site with the production store and protocol, and its producer. Subclasses open the store and commit to it. */
abstract class SimulatedSite extends StorageServer {
    private static final double RESPONSE_LOSS_RATE = 0.05;
    private static final double REGION_CHANGE_RATE = 0.2;
    private static final double BACKFILL_TURN_RATE = 0.8;
    private static final long MAX_MERGE_STEP_INTERVAL_US = 200 * MILLISECOND_US;

    final ExpectedLog expectedLog;
    final SimulatedProducer producer;
    final SimulatedSender sender;
    private final SiteNode node;
    private final SimulationContext context;
    private final int index;
    private final long maxBatchIntervalUs;
    private final int maxBatchSize;
    private boolean producing = true;
    private final RandomGenerator regionRandom;
    private boolean isInRegion;
    private @Nullable SimulatedProcess servingProcess;
    private long servingSinceUs;
    private boolean knowsTrueTime;

    private Supplier<RankingCatalog> catalogSupplier = () -> RankingCatalog.INITIAL;
    private @Nullable MergeAttempt mergeAttempt;

    SimulatedSite(SiteNode node, SimulationContext context) {
        super(node, context.random);
        this.node = node;
        this.context = context;
        index = context.sites.size();
        expectedLog = new ExpectedLog(node.getId());
        producer = new SimulatedProducer(expectedLog, context.streams.getKeys());
        sender = new SimulatedSender(producer, context.scheduler);
        maxBatchIntervalUs = drawLogUniform(random, 200, 3_000) * MILLISECOND_US;
        maxBatchSize = drawChance(random, 0.05) ? 0 : drawLogUniform(random, 1, 300);
        regionRandom = new SplittableRandom(maxBatchIntervalUs + index);
        isInRegion = regionRandom.nextBoolean();
    }

    /** Returns the site and its mirrors. */
    abstract List<StorageServer> getServers();

    /** Returns the ends of the site's links: to the coordinators, and to its mirrors. */
    abstract List<Host> getHosts();

    /** Returns whether {@code server} may lose its disk now. If so, the caller must replace that disk. */
    abstract boolean permitDiskLoss(StorageServer server);

    /** Does what the manual tells an operator to do if a lost disk leaves a mirror in conflict or unverified. */
    void repairMirrors() {}

    @Override
    final SiteNode getNode() {
        return node;
    }

    final String getId() {
        return node.getId();
    }

    /** Returns whether a running process has opened the store and would acknowledge events. */
    final boolean isServing() {
        return servingProcess != null
                && servingProcess.isRunning()
                && node.getIngestRefusal().isEmpty();
    }

    /** Returns the rankings that a site has adopted, while it {@link #isServing}. */
    final RankingCatalog getCatalog() {
        return catalogSupplier.get();
    }

    final boolean canStartMerge() {
        return !isRemoved() && !isMerging();
    }

    /** Makes the site receive the steps of {@code attempt}, between its batches and across its restarts. */
    final void startMerge(MergeAttempt attempt) {
        mergeAttempt = attempt;
    }

    final void cancelMerge() {
        mergeAttempt = null;
    }

    /** Stops or resumes the creation of batches. Pending ones are resent either way. */
    final void setProducing(boolean producing) {
        this.producing = producing;
    }

    /** Returns the links to coordinators that the site holds, although they can no longer carry frames. */
    final List<Socket> findBrokenLinks() {
        return node.getHost().getSockets().stream().filter(Socket::isBroken).toList();
    }

    final boolean hasPendingBatches() {
        return !producer.getPendingRequests().isEmpty();
    }

    /** Checks the recovered {@code store}, and then runs the protocol and the producer on it. */
    final void serve(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        expectedLog.checkRecovery(store.getWatermark());
        isInRegion ^= drawChance(regionRandom, REGION_CHANGE_RATE);
        Map<String, String> labels = isInRegion ? RankingCommands.REGION : Map.of("region", "other");
        expectedLog.recordStart(labels, store.getWatermark());
        node.setLabels(labels);
        producer.abandonMistimedBatches(store.getWatermark());
        context.clocks.recordProcessStart(getId());
        expectedLog.addLogId(store.getLogId());
        servingProcess = process;
        servingSinceUs = context.scheduler.getNowUs();
        knowsTrueTime = false;
        catalogSupplier = () -> store.getRegistration().orElseThrow().catalog();
        node.runProtocol(new ObservedLog(
                store,
                cut -> expectedLog.recordCut(cut.getWatermark()),
                correction -> context.clocks.recordAgreement(getId(), correction.latestTimeMs())));
        sender.handleSiteStarted(store);
        node.setSenders(sender::getProgress);
        scheduleCommit(process, store, committer);
        process.repeat(SECOND_US, () -> {
            store.maintain();
            store.maintainRetainedRecords(node.peekTime());
        });
    }

    private void scheduleCommit(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        process.schedule(
                random.nextLong(isMerging() || store.isBackfilling() ? MAX_MERGE_STEP_INTERVAL_US : maxBatchIntervalUs),
                () -> {
                    producer.abandonMistimedBatches(store.getWatermark());
                    boolean acceptsEvents =
                            node.getIngestRefusal().isEmpty() && committer.canAppend() && store.hasCapacity();
                    if (acceptsEvents
                            && sender.appendIfUnsaved(store, () -> scheduleCommit(process, store, committer))) {
                        committer.commitGroup();
                        return;
                    }
                    knowsTrueTime |=
                            acceptsEvents && node.hasLeader() && context.clocks.areRightSince(getId(), servingSinceUs);
                    boolean yieldsToBackfill = store.isBackfilling() && drawChance(random, BACKFILL_TURN_RATE);
                    for (int i = acceptsEvents && producing && maxBatchSize > 0 && !yieldsToBackfill
                                    ? random.nextInt(1, 3)
                                    : 0;
                            i > 0;
                            i--) {
                        addBatch();
                    }
                    boolean hasMergeStep = isMerging() && !sendMergeRequest();
                    if (acceptsEvents && !sender.isStopped() && (hasPendingBatches() || hasMergeStep)) {
                        if (hasMergeStep && (!hasPendingBatches() || random.nextBoolean())) {
                            appendMergeStep(process, store, committer);
                        } else {
                            appendPendingBatches(process, store, committer);
                        }
                        committer.commitGroup();
                    } else if (acceptsEvents
                            && store.appendBackfillStep(() -> false, () -> scheduleCommit(process, store, committer))) {
                        context.features.add(Feature.BACKFILL);
                        committer.commitGroup();
                    } else {
                        scheduleCommit(process, store, committer);
                    }
                });
    }

    private long readBatchTimeMs() {
        long timeMs = node.readBatchTimeMs();
        context.clocks.checkBatchTime(getId(), timeMs, node.hasLeader(), knowsTrueTime);
        return timeMs;
    }

    private void addBatch() {
        long timeMs = readBatchTimeMs();
        producer.addBatch(
                random.nextInt(1, maxBatchSize + 1),
                () -> context.streams.drawEvent(index, context.scheduler.getNowUs(), timeMs),
                timeMs,
                timeMs - Clock.toTrueEpochMs(context.scheduler.getNowUs()));
    }

    private boolean isMerging() {
        return mergeAttempt != null && !mergeAttempt.isFinished();
    }

    /** Returns false if the next step needs no reply from the leader. */
    private boolean sendMergeRequest() {
        MergeAttempt attempt = Objects.requireNonNull(mergeAttempt);
        attempt.findPendingRequest().ifPresent(request -> node.sendMergeRequest(request, attempt::handleReply));
        return attempt.findPendingRequest().isPresent();
    }

    private void appendMergeStep(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        MergeAttempt attempt = Objects.requireNonNull(mergeAttempt);
        MergeStep step = attempt.getNextStep().extendDamage(() -> {
            long timeMs = readBatchTimeMs();
            context.clocks.recordMerge(attempt.sourceId, timeMs);
            return timeMs;
        });
        store.appendMergeStep(step, result -> {
            if (!drawChance(random, RESPONSE_LOSS_RATE)) {
                attempt.handleResult(result);
            }
            scheduleCommit(process, store, committer);
        });
    }

    private void appendPendingBatches(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        List<SimulatedProducer.Request> requests = producer.getPendingRequests();
        List<AppendResult> results = new ArrayList<>();
        boolean hasWeightedRanking = store.getRegistration().stream()
                .flatMap(registration -> registration.getCountedRankings().entries().stream())
                .anyMatch(entry -> entry.definition().projection().equals(Event.WEIGHTED));
        for (SimulatedProducer.Request request : requests) {
            EventBatch batch = producer.encode(request, hasWeightedRanking);
            if (!store.getProjections().retainedFields().isEmpty()) {
                batch.setRetainedFields(producer.encodeFields(request));
                expectedLog.recordRetention();
            }
            store.append(batch, result -> {
                results.add(result);
                if (results.size() == requests.size()) {
                    boolean delivered = !drawChance(random, RESPONSE_LOSS_RATE);
                    producer.handleResults(
                            requests, results, delivered, process.getScheduler().getNowUs());
                    scheduleCommit(process, store, committer);
                }
            });
        }
    }
}
