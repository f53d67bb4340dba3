package io.edgetopk.site;

import io.edgetopk.files.SharedMemoryRecord;
import io.edgetopk.files.VolatileRecord;
import io.edgetopk.importer.OldSiteData;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.site.ingest.IngestApi;
import io.edgetopk.site.ingest.SenderApi;
import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.local.LocalRankingApi;
import io.edgetopk.site.local.LocalRankings;
import io.edgetopk.site.mirror.PrimaryProtocol;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.DiskReserve;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import io.edgetopk.site.warmup.WarmUpThread;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site: the HTTP API, the store and the links to the coordinator.
 *
 * <p>HTTP threads parse requests and queue batches. One link thread does TLS. The thread that calls {@link #run} is the
 * writer, which owns the store and the protocol; it must never be interrupted, as that would close the store's files.
 */
public final class SiteServer {
    private static final Logger LOG = LoggerFactory.getLogger(SiteServer.class);
    private static final long MAX_BUFFERED_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

    private final SiteServerSettings settings;
    private final String siteId;
    private final MirrorApi mirrorApi;
    private final SenderMonitor senderMonitor = new SenderMonitor(SiteWriter::getNowMs);
    private final LocalRankings localRankings;
    private final Metrics metrics = new Metrics();
    private final LinkCounters wan = new LinkCounters();
    private final WakeupSignal wakeup = new WakeupSignal();
    private final IngestQueue queue = new IngestQueue(wakeup);
    private final MergeRequests mergeRequests = new MergeRequests(wakeup);
    private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();
    private volatile @Nullable SiteStatusReader monitor;
    private boolean warmsUp;

    public SiteServer(SiteServerSettings settings) {
        this.settings = settings;
        this.siteId = settings.protocol().siteId();
        mirrorApi = new MirrorApi(formatMirrorAddresses(), wakeup);
        localRankings =
                new LocalRankings(siteId, senderMonitor::getLaggingCount, SiteWriter::getNowMs, wakeup::sendSignal);
    }

    /**
     * Runs the site until {@link #requestStop()}. The sockets are opened before the log is recovered, so that errors in
     * the settings show at once and the TLS handshakes overlap the recovery.
     *
     * @param addressConsumer receives the address of the HTTP API once it listens
     * @throws IOException if the site cannot start. Any later exception is a failed sync or invariant.
     */
    public void run(Consumer<InetSocketAddress> addressConsumer) throws IOException, InterruptedException {
        NodeCredentials credentials =
                NodeCredentials.load(settings.tlsDirectory(), new NodeIdentity(NodeRole.SITE, siteId));
        credentials.registerMetrics(metrics);
        DiskSpaceGate.registerMetrics(metrics, settings.dataDirectory());
        ExecutorService storeThreads = Executors.newCachedThreadPool(task -> new Thread(task, "store"));
        try (var unusedReloading = credentials.startReloading();
                Disk disk = FileDisk.open(settings.dataDirectory());
                var replica = new ReplicaDirectory(siteId, disk, settings.store(), storeThreads);
                var httpLoops = new EventLoops("http", settings.httpThreadCount());
                var linkLoop = new EventLoops("link", 1)) {
            addressConsumer.accept(startHttpServer(httpLoops));
            if (!waitForDiskSpace(disk, replica)) {
                return;
            }
            // An earlier run with mirrors can leave a half-installed copy, which must replace the log before it grows.
            var recovery = new BackgroundTask<>(() -> {
                replica.recover();
                return replica;
            });
            storeThreads.execute(recovery);
            try {
                var client = new LinkClient(linkLoop, credentials, NodeRole.COORDINATOR, wan);
                if (settings.mirrors().isEmpty()) {
                    runWithoutMirrors(recovery, client);
                } else {
                    var mirrorClient = new LinkClient(linkLoop, credentials, NodeRole.MIRROR, new LinkCounters());
                    runWithMirrors(recovery, client, mirrorClient);
                }
            } finally {
                recovery.waitUntilDone();
            }
        } finally {
            storeThreads.shutdown();
        }
    }

    /** Makes {@link #run} warm up the JVM while it waits for the first events. It suits a site that has its own process. */
    public SiteServer enableWarmUp() {
        warmsUp = true;
        return this;
    }

    /** Makes {@link #run} return after the group that it is saving. Thread-safe. */
    public void requestStop() {
        stopRequested.complete(null);
    }

    private InetSocketAddress startHttpServer(EventLoops loops) throws IOException {
        wan.registerMetrics(metrics, "edgetopk_site_wan");
        metrics.addGauge(
                "edgetopk_site_ready",
                "1 if the site accepts events.",
                () -> queue.getNotReadyReason().isEmpty() ? 1 : 0);
        Router router = new Router()
                .addRoute(
                        "GET",
                        "/v1/status",
                        AccessScope.ANY,
                        request -> getMonitor().getStatus())
                .addMonitoringRoutes(metrics, queue::getNotReadyReason);
        new IngestApi(
                        siteId,
                        () -> getMonitor().getLogIdText(),
                        () -> getMonitor().driver().getCutWatermark(),
                        queue,
                        SiteWriter::getNowMs,
                        metrics)
                .register(router);
        new LocalRankingApi(localRankings).register(router);
        mirrorApi.register(router, metrics);
        new SenderApi(senderMonitor, this::getMonitor, () -> queue.submitSenders(senderMonitor))
                .register(router, metrics);
        MergeApi.register(
                router,
                step -> queue.submitMergeStep(step, senderMonitor),
                mergeRequests,
                settings.protocol().labels());
        HttpLimits limits = settings.http().limits().withBodyLimits(IngestApi.MAX_BODY_BYTES, MAX_BUFFERED_BYTES);
        InetSocketAddress address = HttpServer.start(loops, settings.http().withLimits(limits), router, metrics)
                .getAddress();
        LOG.info("Site {} listens on {}", siteId, Addresses.format(address));
        return address;
    }

    /** Throws 503 until the log is open. */
    private SiteStatusReader getMonitor() {
        SiteStatusReader current = monitor;
        if (current == null) {
            throw new HttpException(503, "not_ready", queue.getRefusal().orElse(IngestQueue.RECOVERING));
        }
        return current;
    }

    /** Returns false if the site stops while its disk is full. */
    private boolean waitForDiskSpace(Disk disk, ReplicaDirectory replica) throws IOException, InterruptedException {
        if (DiskSpaceGate.findWriteFailure(disk).isEmpty()) {
            return true;
        }
        DiskSpaceGate.tryRecover(replica);
        DiskReserve.releaseForStart(disk, settings.store());
        return DiskSpaceGate.waitUntilWritable(disk, queue, stopRequested::isDone);
    }

    private void runWithoutMirrors(BackgroundTask<ReplicaDirectory> recovery, LinkClient client)
            throws IOException, InterruptedException {
        var links = new CoordinatorLinks(client, settings.coordinators(), wakeup);
        try (SiteStore store = recovery.getResult().promote(new SecureRandom())) {
            runWriter(store, Committer.forLocalDisk(store), links);
        }
    }

    /** The coordinator hears of the site only when its log is complete, which can take any time. */
    private void runWithMirrors(BackgroundTask<ReplicaDirectory> recovery, LinkClient client, LinkClient mirrorClient)
            throws IOException, InterruptedException {
        List<LinkInbox> inboxes = new ArrayList<>();
        for (InetSocketAddress address : settings.mirrors()) {
            var mirrorInbox = new LinkInbox(wakeup);
            inboxes.add(mirrorInbox);
            mirrorClient.connectPersistently(address, mirrorInbox);
        }
        ReplicaDirectory replica = recovery.getResult();
        try (VolatileRecord record = SharedMemoryRecord.open(settings.dataDirectory());
                var primary = new PrimaryProtocol(formatMirrorAddresses(), replica, record, new SecureRandom())) {
            var driver = new PrimaryDriver(primary, inboxes, mirrorApi);
            Optional<SiteStore> store = driver.recoverStore(queue, wakeup, stopRequested::isDone);
            if (store.isPresent()) {
                var links = new CoordinatorLinks(client, settings.coordinators(), wakeup);
                var unused = driver.getSuperseded().thenRun(links::close);
                runWriter(store.get(), driver, links);
            }
        }
    }

    private List<String> formatMirrorAddresses() {
        return settings.mirrors().stream().map(Addresses::format).toList();
    }

    private void runWriter(SiteStore store, Committer committer, CoordinatorLinks links)
            throws IOException, InterruptedException {
        LOG.info("Opened {} at watermark={}", settings.dataDirectory(), store.getWatermark());
        var senderSaver = new SenderSaver(senderMonitor, queue, store, settings.dataDirectory());
        var protocol = new SiteProtocol(settings.protocol(), store, System::currentTimeMillis, SiteWriter.getNowMs());
        protocol.getInputProgress().setSenders(senderMonitor::getProgress);
        var journals = new JournalFiles(settings.dataDirectory());
        protocol.restoreCertificates(journals);
        journals.readRecords()
                .forEach((rankingId, records) -> OldSiteData.decodeJournal(records)
                        .ifPresent(imported -> protocol.importCertificates(rankingId, imported)));
        SiteProtocolDriver driver = links.createDriver(protocol, store);
        driver.serveMergeRequests(mergeRequests);
        links.serveBackups(
                new BackupService(settings.dataDirectory(), settings.protocol().linkBytesPerSecond(), store, driver));
        var expiry = new WindowExpiry(store, driver::usesCuts);
        var writer = new SiteWriter(store, committer, queue, driver, expiry, senderSaver, localRankings, wakeup);
        var started = new SiteStatusReader(siteId, store.getLogId(), queue, writer, driver, wan);
        started.registerMetrics(metrics);
        monitor = started;
        if (warmsUp) {
            WarmUpThread.start(queue, queue::getWatermark);
        }
        var unused = stopRequested.thenRun(writer::requestStop);
        try {
            writer.runUntilStopped();
        } catch (RuntimeException e) {
            LOG.error("The writer failed; the site exits, and its next start recovers from the log", e);
            throw e;
        }
        LOG.info("Stopped at watermark={}", store.getWatermark());
    }
}
