package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.wan.AnswerMonitor;
import io.edgetopk.benchmarks.wan.ModelledLog;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Every site of a modelled workload in this process, each with its own certificate and a link to each replica. */
final class SiteFleet implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final int LINK_BYTES_PER_SECOND = 32_000;
    private static final int TIMER_INTERVAL_MS = 2;

    private final Traffic traffic;
    private final long startMs = ModelledSite.getNowMs();
    private final List<EventLoops> threads = new ArrayList<>();
    private final List<ModelledLog> logs = new ArrayList<>();
    private final Map<String, Integer> siteIndexes = new HashMap<>();
    private final LinkCounters counters = new LinkCounters();

    SiteFleet(Traffic traffic) {
        this.traffic = traffic;
        for (int index = 0; index < traffic.getSpec().siteCount; index++) {
            logs.add(new ModelledLog(traffic, index, this::getNowSeconds));
            siteIndexes.put(getSiteId(index), index);
        }
    }

    /** Returns the time of the traffic model. */
    double getNowSeconds() {
        return (ModelledSite.getNowMs() - startMs) / 1e3;
    }

    /** The caller synchronizes on the traffic while it checks an answer. */
    AnswerMonitor createMonitor() {
        return new AnswerMonitor(traffic, logs, siteIndexes);
    }

    void connectSites(CertificateAuthority authority, Path tlsDirectory, List<ReplicaProcess> replicas)
            throws IOException {
        for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
            var loops = new EventLoops("sites", 1);
            threads.add(loops);
            List<ModelledSite> sites = new ArrayList<>();
            List<LinkClient> clients = new ArrayList<>();
            for (int index = threadIndex; index < logs.size(); index += THREAD_COUNT) {
                var identity = new NodeIdentity(NodeRole.SITE, getSiteId(index));
                Path directory = tlsDirectory.resolve(identity.id());
                authority.issueCertificate(identity, directory);
                clients.add(new LinkClient(
                        loops, NodeCredentials.load(directory, identity), NodeRole.COORDINATOR, counters));
                var settings = new SiteSettings(identity.id(), LINK_BYTES_PER_SECOND);
                sites.add(new ModelledSite(new SiteProtocol(settings, logs.get(index), ModelledSite.getNowMs())));
            }
            var unused = loops.getNextLoop()
                    .scheduleWithFixedDelay(
                            () -> sites.forEach(ModelledSite::runTimerIfDue),
                            0,
                            TIMER_INTERVAL_MS,
                            TimeUnit.MILLISECONDS);
            for (int index = 0; index < sites.size(); index++) {
                for (ReplicaProcess replica : replicas) {
                    clients.get(index).connectPersistently(replica.getSiteAddress(), sites.get(index));
                }
            }
        }
    }

    @Override
    public void close() {
        threads.forEach(EventLoops::close);
    }

    private static String getSiteId(int index) {
        return "s" + (index + 1);
    }
}
