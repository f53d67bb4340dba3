package io.edgetopk.site;

import static io.edgetopk.site.LinkConnection.runUnchecked;

import io.edgetopk.site.mirror.MirrorId;
import io.edgetopk.site.mirror.MirrorProtocol;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.FileDisk;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.link.LinkListener;
import io.edgetopk.transport.link.LinkServer;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mirror: keeps a copy of one site's log, and gives it back to a site that has lost its own.
 *
 * <p>One thread does TLS and HTTP. The thread that calls {@link #run} owns the files, and must never be interrupted.
 */
public final class MirrorServer {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorServer.class);

    /** The site's log says when keys move to disk, so the memory limit of a mirror's store has no effect. */
    private static final StoreSettings STORE_SETTINGS =
            StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);

    private final MirrorServerSettings settings;
    private final String siteId;
    private final Metrics metrics = new Metrics();
    private final LinkCounters counters = new LinkCounters();
    private final WakeupSignal wakeup = new WakeupSignal();
    private final LinkInbox inbox = new LinkInbox(wakeup);
    private volatile MirrorProtocol.Status status = new MirrorProtocol.Status(Optional.empty(), 0, false, false);

    private volatile boolean isWaitingForSpace;

    public MirrorServer(MirrorServerSettings settings) {
        this.settings = settings;
        siteId = MirrorId.parseSiteId(settings.mirrorId());
    }

    /** Runs until the process ends. Whatever the mirror has acknowledged is synced, so it needs no orderly stop. */
    public void run() throws IOException, InterruptedException {
        NodeCredentials credentials =
                NodeCredentials.load(settings.tlsDirectory(), new NodeIdentity(NodeRole.MIRROR, settings.mirrorId()));
        credentials.registerMetrics(metrics);
        DiskSpaceGate.registerMetrics(metrics, settings.dataDirectory());
        ExecutorService storeThreads = Executors.newCachedThreadPool(task -> new Thread(task, "store"));
        try (var unusedReloading = credentials.startReloading();
                Disk disk = FileDisk.open(settings.dataDirectory());
                var loop = new EventLoops("link", 1);
                ReplicaDirectory replica = ReplicaDirectory.open(siteId, disk, STORE_SETTINGS, storeThreads);
                var protocol = new MirrorProtocol(replica, new SecureRandom())) {
            status = protocol.getStatus();
            new LinkServer(loop, credentials, NodeRole.SITE, counters, inbox, Optional::empty)
                    .listen(settings.siteListenAddress());
            startHttpServer(loop);
            LOG.info(
                    "Mirror {} has watermark={}, and waits for site {} on {}",
                    settings.mirrorId(),
                    status.watermark(),
                    siteId,
                    Addresses.format(settings.siteListenAddress()));
            runProtocol(protocol);
        } finally {
            storeThreads.shutdown();
        }
    }

    private void runProtocol(MirrorProtocol protocol) throws IOException, InterruptedException {
        var listener = new SiteListener(protocol);
        long nextMaintenanceMs = 0;
        while (true) {
            inbox.deliverEvents(listener);
            if (SiteWriter.getNowMs() >= nextMaintenanceMs) {
                protocol.maintain();
                nextMaintenanceMs = SiteWriter.getNowMs() + SiteWriter.MAINTENANCE_INTERVAL_MS;
            }
            status = protocol.getStatus();
            isWaitingForSpace = protocol.isWaitingForSpace();
            wakeup.awaitSignal(nextMaintenanceMs - SiteWriter.getNowMs());
        }
    }

    private void startHttpServer(EventLoops loop) throws IOException {
        counters.registerMetrics(metrics, "edgetopk_mirror_link");
        metrics.addGauge("edgetopk_mirror_watermark", "Events saved in the log.", () -> status.watermark());
        metrics.addGauge(
                "edgetopk_mirror_connected", "1 if the site is connected.", () -> status.isConnected() ? 1 : 0);
        Router router = new Router()
                .addRoute("GET", "/v1/status", AccessScope.ANY, request -> createStatusResponse())
                .addMonitoringRoutes(metrics, this::getNotReadyReason);
        HttpServer.start(loop, settings.http(), router, metrics);
    }

    private Optional<String> getNotReadyReason() {
        MirrorProtocol.Status current = status;
        if (!current.isConnected()) {
            return Optional.of("site " + siteId + " is not connected");
        } else if (isWaitingForSpace) {
            return Optional.of("the mirror confirms no batch, because the disk of its data directory is nearly full");
        }
        return current.isCopying() || current.end().isEmpty()
                ? Optional.of("the mirror does not have a current copy of the log yet")
                : Optional.empty();
    }

    private Response createStatusResponse() {
        MirrorProtocol.Status current = status;
        return Response.ofJson(200, json -> {
            json.writeStartObject();
            json.writeStringField("mirror", settings.mirrorId());
            json.writeStringField("site", siteId);
            if (current.end().isPresent()) {
                json.writeStringField(
                        "log_id", HexFormat.of().toHexDigits(current.end().get().logId()));
            }
            json.writeNumberField("watermark", current.watermark());
            json.writeBooleanField("connected", current.isConnected());
            json.writeBooleanField("copying", current.isCopying());
            json.writeEndObject();
        });
    }

    private final class SiteListener implements LinkListener {
        private final MirrorProtocol protocol;

        SiteListener(MirrorProtocol protocol) {
            this.protocol = protocol;
        }

        @Override
        public void handleConnected(Link link) {
            LOG.info("Connected to {} at {}", link.getPeer(), Addresses.format(link.getRemoteAddress()));
            runUnchecked(() -> protocol.handleConnected(
                    new LinkConnection(link), link.getPeer().id()));
        }

        @Override
        public void handleMessage(Link link, byte[] frame) {
            runUnchecked(() -> protocol.handleMessage(new LinkConnection(link), frame));
            status = protocol.getStatus();
        }

        @Override
        public void handleDisconnected(Link link, String reason) {
            LOG.info("Disconnected from {}: {}", link.getPeer(), reason);
            runUnchecked(() -> protocol.handleDisconnected(new LinkConnection(link)));
        }
    }
}
