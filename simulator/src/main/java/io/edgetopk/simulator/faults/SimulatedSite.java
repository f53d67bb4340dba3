package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.check.ExpectedLog;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SiteStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A site with the production store and protocol, and its producer. Subclasses open the store and commit to it. */
abstract class SimulatedSite extends StorageServer {
    private static final double RESPONSE_LOSS_RATE = 0.05;
    private static final double REGION_CHANGE_RATE = 0.2;

    final ExpectedLog expectedLog;
    final SimulatedProducer producer;
    private final SiteNode node;
    private final Supplier<Event> eventSupplier;
    private final long maxBatchIntervalUs;
    private final int maxBatchSize;
    private boolean producing = true;
    private final RandomGenerator regionRandom;
    private boolean isInRegion;

    SimulatedSite(SiteNode node, SimulationContext context) {
        super(node, context.random);
        this.node = node;
        int index = context.sites.size();
        eventSupplier = () -> context.streams.drawEvent(
                index, context.scheduler.getNowUs(), node.getClock().getEpochMs());
        expectedLog = new ExpectedLog(node.getId());
        producer = new SimulatedProducer(expectedLog, context.streams.getKeys());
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
        expectedLog.labels.recordStart(labels);
        node.setLabels(labels);
        node.runProtocol(new ObservedLog(store, cut -> expectedLog.recordCut(cut.getWatermark())));
        scheduleCommit(process, store, committer);
        process.repeat(SECOND_US, store::maintain);
    }

    private void scheduleCommit(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        process.schedule(random.nextLong(maxBatchIntervalUs), () -> {
            for (int i = producing && maxBatchSize > 0 ? random.nextInt(1, 3) : 0; i > 0; i--) {
                producer.addBatch(
                        random.nextInt(1, maxBatchSize + 1),
                        eventSupplier,
                        node.getClock().getEpochMs());
            }
            if (hasPendingBatches()
                    && node.getIngestRefusal().isEmpty()
                    && committer.canAppend()
                    && store.hasCapacity()) {
                appendPendingBatches(process, store, committer);
                committer.commitGroup();
            } else {
                scheduleCommit(process, store, committer);
            }
        });
    }

    private void appendPendingBatches(SimulatedProcess process, SiteStore store, SimulatedCommitter committer) {
        List<SimulatedProducer.Request> requests = producer.getPendingRequests();
        List<AppendResult> results = new ArrayList<>();
        boolean hasWeightedRanking = store.getRegistration().stream()
                .flatMap(registration -> registration.getCountedRankings().entries().stream())
                .anyMatch(entry -> entry.definition().projection().equals(Event.WEIGHTED));
        for (SimulatedProducer.Request request : requests) {
            store.append(producer.encode(request, hasWeightedRanking), result -> {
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
