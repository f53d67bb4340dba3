package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.wan.traffic.ModelledLog;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every site of a modelled workload in this process, each with its own certificate and a link to each replica. */
final class SiteFleet implements AutoCloseable {
    static final int THREAD_COUNT = 8;
    private static final int LINK_BYTES_PER_SECOND = 32_000;
    private static final int TIMER_INTERVAL_MS = 2;

    private final Traffic traffic;
    private final List<EventLoops> threads = Stream.generate(() -> new EventLoops("sites", 1))
            .limit(THREAD_COUNT)
            .toList();
    private final List<ModelledLog> logs = new ArrayList<>();
    private final LinkCounters counters = new LinkCounters();

    SiteFleet(Traffic traffic) {
        this.traffic = traffic;
        for (int index = 0; index < traffic.getSites().size(); index++) {
            logs.add(new ModelledLog(traffic, index, System::currentTimeMillis));
        }
    }

    /** Returns the time of the traffic model. */
    double getNowSeconds() {
        return traffic.toRunSeconds(System.currentTimeMillis());
    }

    /** Issues every certificate and samples the events so far first, so that all sites connect and report at once. */
    void connectSites(CertificateAuthority authority, Path tlsDirectory, List<ReplicaProcess> replicas) {
        List<LinkClient> clients = IntStream.range(0, logs.size())
                .parallel()
                .mapToObj(index -> createClient(authority, tlsDirectory, index))
                .toList();
        traffic.advanceSites(System.currentTimeMillis());
        for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
            int firstIndex = threadIndex;
            EventLoop loop = threads.get(threadIndex).getNextLoop();
            loop.execute(() -> {
                List<ModelledSite> sites = new ArrayList<>();
                for (int index = firstIndex; index < logs.size(); index += THREAD_COUNT) {
                    var settings = new SiteSettings(Traffic.getSiteId(index), LINK_BYTES_PER_SECOND);
                    var site = new ModelledSite(settings, logs.get(index));
                    sites.add(site);
                    for (ReplicaProcess replica : replicas) {
                        clients.get(index).connectPersistently(replica.getSiteAddress(), site);
                    }
                }
                var unused = loop.scheduleWithFixedDelay(
                        () -> sites.forEach(ModelledSite::runTimerIfDue), 0, TIMER_INTERVAL_MS, TimeUnit.MILLISECONDS);
            });
        }
    }

    @Override
    public void close() {
        threads.forEach(EventLoops::close);
    }

    private LinkClient createClient(CertificateAuthority authority, Path tlsDirectory, int index) {
        var identity = new NodeIdentity(NodeRole.SITE, Traffic.getSiteId(index));
        Path directory = tlsDirectory.resolve(identity.id());
        try {
            authority.issueCertificate(identity, directory);
            NodeCredentials credentials = NodeCredentials.load(directory, identity);
            return new LinkClient(threads.get(index % THREAD_COUNT), credentials, NodeRole.COORDINATOR, counters);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
