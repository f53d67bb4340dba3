package io.edgetopk.coordinator;

import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.coordinator.history.HistoryRetention;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.replication.ReplicaSettings;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.ratis.util.FileUtils;

/** Real coordinator servers in one process, with tokens, and the calls that tests make to them. */
public final class TestCoordinators implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final String READ_TOKEN = "read-token-0123456789";
    static final String ADMIN_TOKEN = "admin-token-0123456789";
    public static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Path root;
    private final CertificateAuthority authority;
    private final Map<String, ServerSettings> settings = new TreeMap<>();
    private final Map<String, CoordinatorServer> servers = new TreeMap<>();
    private final List<TestSite> sites = new ArrayList<>();

    public TestCoordinators(Path root, String... ids) throws IOException {
        this.root = root;
        authority = CertificateAuthority.openOrCreate(root.resolve("ca"));
        addServers(ids);
    }

    /** Starts servers whose peers are the earlier servers and each other. */
    void addServers(String... ids) throws IOException {
        var peers = new TreeMap<String, InetSocketAddress>();
        settings.forEach((id, existing) -> peers.put(id, existing.getRaftAddress()));
        List.of(ids).forEach(id -> peers.put(id, findAddress()));
        var tokens = new AccessTokens(
                Map.of(AccessScope.READ, List.of(READ_TOKEN), AccessScope.ADMIN, List.of(ADMIN_TOKEN)));
        for (String id : ids) {
            settings.put(
                    id,
                    new ServerSettings(
                            id,
                            root.resolve(id),
                            issueCertificate(new NodeIdentity(NodeRole.COORDINATOR, id)),
                            new HttpSettings(findAddress(), Optional.empty(), tokens, false, HttpLimits.DEFAULT),
                            findAddress(),
                            peers,
                            null,
                            ReplicaSettings.DEFAULT_ELECTION_TIMEOUT_MS,
                            /* usesLongTick= */ false,
                            HistoryRetention.createDefault(Duration.ofDays(1)),
                            new CoordinatorSettings(2, true, CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES)));
            startServer(id);
        }
    }

    RaftReplica getReplica(String id) {
        return servers.get(id).replica;
    }

    Router getRouter(String id) {
        return servers.get(id).router;
    }

    AppliedState getState(String id) {
        return servers.get(id).recentStates.getLatest();
    }

    AnswerHistory getHistory(String id) {
        return servers.get(id).answerHistory;
    }

    String getRaftAddress(String id) {
        return Addresses.format(settings.get(id).getRaftAddress());
    }

    void startServer(String id) throws IOException {
        servers.put(id, CoordinatorServer.start(settings.get(id)));
    }

    void stopServer(String id) throws IOException {
        servers.remove(id).close();
    }

    /** Closes the site listener of {@code id} and its links. */
    public void closeSitePort(String id) {
        servers.get(id).linkLoops.close();
    }

    void deleteDisk(String id) throws IOException {
        FileUtils.deleteFully(root.resolve(id));
    }

    InetSocketAddress getSiteAddress(String id) {
        return settings.get(id).siteListenAddress();
    }

    /** Returns a site that has no link yet. */
    TestSite createSite(String siteId) throws IOException {
        var identity = new NodeIdentity(NodeRole.SITE, siteId);
        var site = new TestSite(NodeCredentials.load(issueCertificate(identity), identity));
        sites.add(site);
        return site;
    }

    /** Returns a site that keeps a link to every replica. */
    public TestSite connectSite(String siteId) throws IOException {
        TestSite site = createSite(siteId);
        settings.keySet().forEach(id -> site.getClient().connectPersistently(getSiteAddress(id), site));
        return site;
    }

    HttpRequest.Builder createRequest(String id, String path, String token) {
        return HttpRequest.newBuilder(URI.create(
                        "http://" + Addresses.format(settings.get(id).http().address()) + path))
                .header("Authorization", "Bearer " + token);
    }

    HttpResponse<String> sendGet(String id, String path) {
        return sendUntilCurrent(createRequest(id, path, READ_TOKEN).build());
    }

    public HttpResponse<String> sendPost(String id, String path, String body) {
        return sendCommand(id, "POST", path, body);
    }

    HttpResponse<String> sendCommand(String id, String method, String path, String body) {
        return sendUntilCurrent(createRequest(id, path, ADMIN_TOKEN)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build());
    }

    CoordinatorStatus getStatus(String id) throws IOException {
        return Json.MAPPER.readValue(sendGet(id, "/v1/status").body(), CoordinatorStatus.class);
    }

    public String awaitLeader(String id) {
        return await().atMost(TIMEOUT).until(() -> getStatus(id).leader(), leader -> leader != null);
    }

    public TopK awaitAnswer(String id, String path, Predicate<TopK> condition) {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> Json.MAPPER.readValue(sendGet(id, path).body(), TopK.class), condition);
    }

    @Override
    public void close() throws IOException {
        sites.forEach(TestSite::close);
        for (String id : List.copyOf(servers.keySet())) {
            stopServer(id);
        }
    }

    /** An election can happen at any time on a busy machine, so only a lasting refusal fails a test. */
    static HttpResponse<String> sendUntilCurrent(HttpRequest request) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> HTTP.send(request, HttpResponse.BodyHandlers.ofString()),
                        response -> !response.body().contains("not_current"));
    }

    Path issueCertificate(NodeIdentity identity) throws IOException {
        Path directory = root.resolve("tls").resolve(identity.id());
        authority.issueCertificate(identity, directory);
        return directory;
    }

    private static InetSocketAddress findAddress() {
        return Addresses.parse("127.0.0.1:" + FreePorts.findPort());
    }
}
