package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.cluster.Cluster;
import io.edgetopk.simulator.cluster.ClusterObserver;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.simulator.network.LinkProfile;
import io.edgetopk.simulator.network.WireCounters;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/** One coordinator and sites with the production store on the simulated network. The test gives every event and fault. */
final class ScriptedCluster {
    private static final long BATCH_INTERVAL_US = 100 * MILLISECOND_US;
    private static final int LINK_BYTES_PER_SECOND = 32_000;

    private final Scheduler scheduler = new Scheduler();
    private final Cluster cluster;
    private final CoordinatorNode coordinator;
    private final RandomGenerator random;
    private final StoreFactory storeFactory;
    private final List<SiteStore> stores = new ArrayList<>();
    private final List<MemoryDisk> disks = new ArrayList<>();

    /** For each site, by the watermark of a batch. */
    private final List<NavigableMap<Long, Long>> saveTimesUs = new ArrayList<>();

    private long commitLatencyUs = 10 * MILLISECOND_US;

    /** {@code seed} selects only the ids, the clocks' origins and the time of the election. */
    ScriptedCluster(long seed, int siteCount, int roundTripMs, int k) throws IOException {
        this(
                seed,
                siteCount,
                roundTripMs,
                new CoordinatorSettings(k, false, CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES));
    }

    ScriptedCluster(long seed, int siteCount, int roundTripMs, CoordinatorSettings settings) throws IOException {
        this(seed, siteCount, roundTripMs, settings, SiteStore::open, unused ->
                (replica, protocol, index, entry) -> {});
    }

    /** {@code observerFactory} gets the cluster's scheduler, and its observer every log entry from the first on. */
    ScriptedCluster(
            long seed,
            int siteCount,
            int roundTripMs,
            CoordinatorSettings settings,
            StoreFactory storeFactory,
            Function<Scheduler, ClusterObserver> observerFactory)
            throws IOException {
        this.storeFactory = storeFactory;
        random = new SplittableRandom(seed);
        cluster = new Cluster(scheduler, random, () -> commitLatencyUs, observerFactory.apply(scheduler));
        coordinator = cluster.addCoordinator("c1");
        coordinator.start(settings);
        cluster.initialize(List.of());
        for (int index = 0; index < siteCount; index++) {
            SiteNode node = cluster.addSite(
                    "s" + index, new LinkProfile(roundTripMs * MILLISECOND_US / 2, 0, LINK_BYTES_PER_SECOND, 0));
            disks.add(new MemoryDisk());
            saveTimesUs.add(new TreeMap<>());
            stores.add(startSite(node, disks.get(index)));
        }
        scheduler.runFor(2 * SECOND_US);
    }

    private SiteStore startSite(SiteNode node, MemoryDisk disk) throws IOException {
        SimulatedProcess process = node.startProcess();
        SiteStore store = storeFactory.open(
                disk, new StoreSettings(4 << 20, 1 << 20, 1 << 20, 1 << 20), task -> process.schedule(1, task), random);
        node.runProtocol(store);
        return store;
    }

    MemoryDisk copyDisk(int siteIndex) {
        return disks.get(siteIndex).copy();
    }

    /** Kills a site and starts it on {@code disk}. The new process connects only when the cluster runs again. */
    void restartSite(int siteIndex, MemoryDisk disk) throws IOException {
        getSite(siteIndex).kill(/* powerLoss= */ false);
        disks.set(siteIndex, disk);
        stores.set(siteIndex, startSite(getSite(siteIndex), disk));
    }

    void restartCoordinator() {
        coordinator.kill(/* powerLoss= */ false);
        coordinator.start(coordinator.getSettings());
    }

    void setCommitLatencyUs(long commitLatencyUs) {
        this.commitLatencyUs = commitLatencyUs;
    }

    void runFor(long durationUs) {
        scheduler.runFor(durationUs);
    }

    /** Runs without events for {@code durationUs}, and returns how many messages a site has received in that time. */
    long countReceivedMessages(int siteIndex, long durationUs) {
        WireCounters received = getSite(siteIndex).getHost().getReceived();
        long initialCount = received.getMessageCount();
        runFor(durationUs);
        return received.getMessageCount() - initialCount;
    }

    RankingStatus getRanking(String name) {
        return coordinator.getProtocol().getRankings().get(name);
    }

    SiteNode getSite(int index) {
        return cluster.getSites().get(index);
    }

    Clock getCoordinatorClock() {
        return coordinator.getClock();
    }

    long getNowUs() {
        return scheduler.getNowUs();
    }

    void createRanking(String name, RankingDefinition definition) {
        coordinator.submit(Commands.putRanking(name, definition), applied -> {}, () -> {});
        scheduler.runFor(SECOND_US);
    }

    /**
     * Appends a batch at each site every 100 ms, and returns the answers of one ranking at those times.
     *
     * @param batchSource returns the events of the site with that index, each with its weight
     */
    List<Answer> runTraffic(String rankingName, long durationUs, IntFunction<List<KeyCount>> batchSource) {
        List<Answer> answers = new ArrayList<>();
        for (long elapsedUs = 0; elapsedUs < durationUs; elapsedUs += BATCH_INTERVAL_US) {
            answers.add(runStep(rankingName, batchSource));
        }
        return answers;
    }

    /** Runs one interval of {@link #runTraffic}. */
    Answer runStep(String rankingName, IntFunction<List<KeyCount>> batchSource) {
        for (int index = 0; index < stores.size(); index++) {
            appendBatch(index, batchSource.apply(index));
        }
        scheduler.runFor(BATCH_INTERVAL_US);
        return getRanking(rankingName).answer();
    }

    /** Returns one event for each of {@code keyCount} new keys, which each take at least 64 bytes in a report. */
    static List<KeyCount> createLongKeys(Random keyRandom, int keyCount) {
        List<KeyCount> events = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            byte[] bytes = new byte[64];
            keyRandom.nextBytes(bytes);
            events.add(new KeyCount(Key.of(Base64.getEncoder().encodeToString(bytes)), 1));
        }
        return events;
    }

    void appendBatch(int siteIndex, List<KeyCount> events) {
        var body = new ByteArrayOutputStream();
        events.forEach(event -> body.writeBytes(event.key().toByteArray()));
        var batch = new EventBatch();
        batch.reset(body.toByteArray());
        int offset = 0;
        for (KeyCount event : events) {
            batch.addKey(offset, event.key().getLength());
            offset += event.key().getLength();
        }
        batch.addProjection(
                Event.WEIGHTED,
                batch.getKeys(),
                events.stream().mapToLong(KeyCount::count).toArray());
        batch.setTimeMs(getSite(siteIndex).readBatchTimeMs());
        SiteStore store = stores.get(siteIndex);
        store.append(batch, result -> {});
        store.write();
        store.sync();
        store.apply();
        saveTimesUs.get(siteIndex).putIfAbsent(store.getWatermark(), getNowUs());
    }

    /** Returns the age of the oldest event of a site that {@code answer} omits, or 0. The log must not have been restored. */
    long getDelayUs(Answer answer, int siteIndex) {
        long watermark = answer.sites().stream()
                .filter(site -> site.id().equals(getSite(siteIndex).getId()))
                .mapToLong(Answer.Site::watermark)
                .sum();
        Map.Entry<Long, Long> omitted = saveTimesUs.get(siteIndex).higherEntry(watermark);
        return omitted == null ? 0 : getNowUs() - omitted.getValue();
    }
}
