package io.edgetopk.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.WanCounters;
import io.edgetopk.coordinator.admin.AdminApi;
import io.edgetopk.coordinator.admin.QueryApi;
import io.edgetopk.coordinator.admin.RankingAdmission;
import io.edgetopk.coordinator.admin.RevisionApi;
import io.edgetopk.coordinator.admin.RevocationApi;
import io.edgetopk.coordinator.admin.TokenApi;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.coordinator.history.PeriodDriver;
import io.edgetopk.coordinator.history.PeriodHistory;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.monitoring.AnswerLog;
import io.edgetopk.coordinator.monitoring.CoordinatorMetrics;
import io.edgetopk.coordinator.monitoring.ReplicaDetails;
import io.edgetopk.coordinator.monitoring.SitePortMonitor;
import io.edgetopk.coordinator.monitoring.StatusReader;
import io.edgetopk.coordinator.read.CountApi;
import io.edgetopk.coordinator.read.Dashboard;
import io.edgetopk.coordinator.read.HistoryApi;
import io.edgetopk.coordinator.read.ReadApi;
import io.edgetopk.coordinator.read.StreamHub;
import io.edgetopk.coordinator.replication.Leadership;
import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.replication.ReplicaReport;
import io.edgetopk.coordinator.replication.ReplicaSettings;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.ConsistentReader;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.coordinator.state.HistorySampler;
import io.edgetopk.coordinator.state.QueryMaintenance;
import io.edgetopk.coordinator.state.RecentStates;
import io.edgetopk.coordinator.upgrade.ImportingStateMachine;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.TickSettings;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.Reloadable;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.link.LinkServer;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator: a Raft replica, the protocol, the listener for site links and the HTTP API. */
public final class CoordinatorServer implements Closeable {
    private static final int IO_THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());
    private static final double[] COMMIT_SECONDS_BUCKETS = {0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1};
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);

    private final ServerSettings settings;
    private final NodeCredentials credentials;
    private final String advertisedSiteAddress;
    private final Metrics metrics = new Metrics();
    private final Metrics.Histogram commitSeconds = metrics.addHistogram(
            "edgetopk_raft_commit_seconds", "Time to commit and apply a batch of reports.", COMMIT_SECONDS_BUCKETS);
    private final LinkCounters linkCounters = new LinkCounters();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    final Router router = new Router();
    final RecentStates recentStates = new RecentStates();
    private final CoordinatorProtocolDriver driver;
    final RaftReplica replica;
    private final ConsistentReader reader;
    private final StreamHub streams;
    final AnswerHistory answerHistory;
    private final PeriodHistory periodHistory;
    private final PeriodDriver periodDriver;
    private final QueryMaintenance queryMaintenance;
    private final SitePortMonitor sitePortMonitor;
    private final Reloadable.Polling reloading;

    /** Separate groups, so that many readers cannot delay the sites' reports. */
    final EventLoops linkLoops;

    private final EventLoops httpLoops;

    private CoordinatorServer(ServerSettings settings) throws IOException {
        this.settings = settings;
        credentials =
                NodeCredentials.load(settings.tlsDirectory(), new NodeIdentity(NodeRole.COORDINATOR, settings.id()));
        advertisedSiteAddress = chooseSiteAddress(settings);
        driver = new CoordinatorProtocolDriver(
                new CoordinatorProtocol(
                        settings.ranking(),
                        tasks -> tasks.parallelStream().forEach(Runnable::run),
                        new TickSettings(settings.electionTimeoutMs(), settings.usesLongTick())),
                recentStates,
                new DriverEnvironment());
        replica = new RaftReplica(
                createReplicaSettings(settings, credentials),
                new ImportingStateMachine(driver, this::appendCommand),
                this::createDetails);
        reader = new ConsistentReader(replica::awaitReadPoint, replica::awaitBarrier, recentStates);
        streams = new StreamHub(reader::readState, settings.electionTimeoutMs());
        answerHistory =
                new AnswerHistory(settings.dataDirectory().resolve("history"), settings.historyRetention(), replica);
        periodHistory = new PeriodHistory(answerHistory);
        periodDriver = new PeriodDriver(
                replica,
                periodHistory,
                settings.historyRetention().samples(),
                () -> recentStates.getLatest().periods(),
                this::collectPeriodReports);
        queryMaintenance = new QueryMaintenance(replica, driver);
        sitePortMonitor = new SitePortMonitor(replica, driver::getLinkCount, this::findRelayTarget);
        reloading = credentials.startReloading();
        linkLoops = new EventLoops("links", IO_THREAD_COUNT);
        httpLoops = new EventLoops("http", IO_THREAD_COUNT);
    }

    /** Returns once the server listens. It answers reads after it has caught up with its peers. */
    public static CoordinatorServer start(ServerSettings settings) throws IOException {
        LibraryPreloader.startLoading();
        var server = new CoordinatorServer(settings);
        try {
            server.startListening();
            return server;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Blocks while the server runs, and throws the failure that stops it. */
    public void awaitFailure() throws InterruptedException {
        try {
            failure.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("coordinator " + settings.id() + " has stopped", e.getCause());
        }
    }

    @Override
    public void close() throws IOException {
        reloading.close();
        sitePortMonitor.close();
        httpLoops.close();
        linkLoops.close();
        streams.close();
        periodDriver.close();
        queryMaintenance.close();
        answerHistory.close();
        try (driver) {
            replica.close();
        }
    }

    private void startListening() throws IOException {
        replica.setRemovalCheck(ReplicaDetails::findMissingHistory);
        // The replica's first barrier makes the sites reconnect, so nothing slow may come between its start and their
        // port.
        var linkServer =
                new LinkServer(linkLoops, credentials, NodeRole.SITE, linkCounters, driver, this::findRelayTarget);
        replica.start();
        Listener links = linkServer.listen(settings.siteListenAddress());
        sitePortMonitor.start();
        periodDriver.start();
        queryMaintenance.start();
        var status = new StatusReader(replica, recentStates::getLatest, answerHistory);
        registerMetrics();
        var rankingRouter = new RankingRouter(router, reader);
        new ReadApi(rankingRouter, streams, driver::getCatalog).addRoutes();
        new HistoryApi(answerHistory, periodHistory).addRoutes(rankingRouter);
        new CountApi(replica, driver).addRoutes(rankingRouter);
        router.addRoute(
                        "GET",
                        "/v1/status",
                        AccessScope.READ,
                        request -> Response.ofJson(200, Json.toBytes(status.getStatus())))
                .addMonitoringRoutes(metrics, status::getNotReadyReason);
        new AdminApi(
                        replica,
                        recentStates::getLatest,
                        driver::awaitAdoption,
                        new RankingAdmission(driver::readCapacity))
                .addRoutes(router);
        new QueryApi(replica, driver, rankingRouter, recentStates::getLatest).addRoutes(router);
        new RevocationApi(replica, driver, recentStates::getLatest).addRoutes(router);
        new TokenApi(
                        replica,
                        driver::getTokens,
                        reader,
                        !settings.http().tokens().isEmpty())
                .addRoutes(router);
        new RevisionApi(replica, driver).addRoutes(router);
        new Dashboard(() -> replica.createReport().collectMembers().values()).addRoutes(router);
        Listener http = HttpServer.start(httpLoops, settings.http(), router, metrics);
        LOG.info(
                "Coordinator {} listens: HTTP on {}, sites on {}, Raft on {}",
                settings.id(),
                http.formatBoundAddress(settings.http().address()),
                links.formatBoundAddress(settings.siteListenAddress()),
                Addresses.format(settings.getRaftAddress()));
    }

    private CompletableFuture<?> appendCommand(byte[] command) {
        return replica.appendCommand(command);
    }

    private void registerMetrics() {
        CoordinatorMetrics.registerMetrics(metrics, recentStates::getLatest, replica);
        linkCounters.registerMetrics(metrics, "edgetopk_wan");
        metrics.addGauge("edgetopk_site_links", "Open links from sites.", driver::getLinkCount);
        metrics.addCounter(
                "edgetopk_site_late_proofs",
                "Proofs of any ranking that had events of the site over 2 s old, by cause: link, site, round or commit.",
                List.of("site", "cause"),
                driver::getLateCounts);
        metrics.addGauge("edgetopk_streams", "Open streams of answers.", streams::getStreamCount);
        credentials.registerMetrics(metrics);
        metrics.addGauge(
                "edgetopk_site_certificate_expiry_timestamp_seconds",
                "When the certificate of a site's link to this replica expires.",
                "site",
                () -> driver.listCertificates()
                        .collect(Collectors.toMap(
                                certificate -> certificate.identity().id(),
                                certificate -> certificate.expiryTime().getEpochSecond(),
                                Math::min)));
    }

    private JsonNode createDetails() {
        var wan = new WanCounters(
                linkCounters.getMessagesSent(),
                linkCounters.getMessagesReceived(),
                linkCounters.getBytesSent(),
                linkCounters.getBytesReceived());
        return Json.MAPPER.valueToTree(new ReplicaDetails(
                advertisedSiteAddress,
                settings.http().address().getPort(),
                driver.getLinkCount(),
                wan,
                recentStates.getLatest().statistics(),
                answerHistory.getSourceIds(),
                periodDriver.createReport()));
    }

    private Map<String, PeriodDriver.Report> collectPeriodReports() {
        return replica.getPeerReports().values().stream()
                .collect(Collectors.toMap(
                        ReplicaReport::id,
                        report -> ReplicaDetails.fromReport(report).periods()));
    }

    /** Returns the leader's site listener, if another replica leads. */
    private Optional<InetSocketAddress> findRelayTarget() {
        return Optional.ofNullable(replica.getLeadership().leaderId())
                .map(replica.getPeerReports()::get)
                .map(report -> Addresses.parse(ReplicaDetails.fromReport(report).siteAddress()));
    }

    /** A wildcard address is of no use to a peer, which then tries the host of this replica's Raft address. */
    private static String chooseSiteAddress(ServerSettings settings) throws UnknownHostException {
        InetSocketAddress address = settings.siteListenAddress();
        boolean isWildcard = Addresses.resolve(address).getAddress().isAnyLocalAddress();
        String host = (isWildcard ? settings.getRaftAddress() : address).getHostString();
        return Addresses.format(InetSocketAddress.createUnresolved(host, address.getPort()));
    }

    private static ReplicaSettings createReplicaSettings(ServerSettings settings, NodeCredentials credentials) {
        var peers = new TreeMap<String, String>();
        settings.peers().forEach((id, address) -> peers.put(id, Addresses.format(address)));
        return new ReplicaSettings(
                settings.id(),
                settings.dataDirectory(),
                Objects.requireNonNullElse(settings.raftListenAddress(), settings.getRaftAddress()),
                peers,
                settings.electionTimeoutMs(),
                ReplicaSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
                credentials.createKeyManager(),
                credentials.createTrustManager(NodeRole.COORDINATOR));
    }

    private final class DriverEnvironment implements CoordinatorProtocolDriver.Environment {
        private final HistorySampler sampler = new HistorySampler();
        private final WarmUpStarter warmUp = new WarmUpStarter();

        private final Map<String, AnswerLog> answerLogs = new HashMap<>();

        @Override
        public CompletableFuture<?> proposeCommand(byte[] command) {
            long startNanos = System.nanoTime();
            return replica.appendCommand(command)
                    .thenRun(() -> commitSeconds.recordValue((System.nanoTime() - startNanos) / 1e9));
        }

        @Override
        public void sampleAnswers(AppliedState previous, AppliedState current) {
            sampler.sampleAnswers(previous, current, answerHistory);
            if (!current.isFromSnapshot()) { // The history learns of a snapshot's rankings with the next entry.
                periodHistory.storeAnswers(previous.periods(), current.periods(), MonotonicClock.getNowMs());
            }
        }

        @Override
        public void handleNewState(AppliedState previous, AppliedState current) {
            if (!current.collectVersions().equals(previous.collectVersions())) {
                streams.announceVersions(current.logIndex());
            }
            if (current.isFromSnapshot() || !current.collectRankingIds().containsAll(previous.collectRankingIds())) {
                replica.eraseDeletedData(); // The entries that a snapshot replaces may have deleted a ranking too.
            }
            answerLogs.keySet().retainAll(current.rankings().keySet());
            if (replica.getLeadership().isSelf()) {
                current.rankings()
                        .forEach((name, ranking) -> ranking.findAnswer()
                                .ifPresent(answer -> answerLogs
                                        .computeIfAbsent(name, AnswerLog::new)
                                        .logChanges(answer, MonotonicClock.getNowMs())));
            }
        }

        @Override
        public void handleLeadershipChanged(Leadership leadership) {
            streams.closeStreams();
        }

        @Override
        public void handleBackupFrame(Link link, byte[] frame) {
            periodDriver.handleFrame(link, frame);
        }

        @Override
        public void handleLinkOpened(int linkCount) {
            warmUp.handleLinkCount(linkCount);
        }

        @Override
        public void handleLinkClosed(long linkId) {
            periodDriver.removeLink(linkId);
        }

        @Override
        public void handleFatalError(Throwable cause) {
            if (failure.completeExceptionally(cause)) {
                LOG.error("Coordinator {} cannot continue", settings.id(), cause);
            }
        }
    }
}
