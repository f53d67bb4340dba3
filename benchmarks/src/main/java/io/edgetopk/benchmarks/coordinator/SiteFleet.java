package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.wan.traffic.ModelledLog;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One process's share of the modelled sites, each with its own certificate and a link to each replica. */
final class SiteFleet implements AutoCloseable {
    private static final int LINK_BYTES_PER_SECOND = 32_000;

    private final IntPredicate isLocalThread;
    private final CutRecorder cuts;
    private final Traffic traffic;
    private final List<EventLoops> threads;
    private final Map<Integer, LinkClient> clients;

    /** Samples the sites' history, and loads their credentials from {@code tlsDirectory/SITE_ID}. */
    SiteFleet(FleetPlan plan, int processIndex, Path tlsDirectory, Path cutFile) throws IOException {
        isLocalThread = thread -> thread / plan.threadsPerProcess() == processIndex;
        cuts = new CutRecorder(cutFile, processIndex);
        traffic = plan.createTraffic(isLocalThread, cuts, /* retainedCutCount= */ 1);
        threads = Stream.generate(() -> new EventLoops("sites", 1))
                .limit(plan.threadsPerProcess())
                .toList();
        var counters = new LinkCounters();
        clients = IntStream.range(0, plan.siteCount())
                .filter(site -> isLocalThread.test(site % plan.countThreads()))
                .boxed()
                .parallel()
                .collect(Collectors.toMap(site -> site, site -> createClient(tlsDirectory, site, counters)));
    }

    /** Samples the events so far first, so that all sites connect and report at once. */
    void connectSites(List<InetSocketAddress> replicaAddresses) {
        long nowEpochMs = System.currentTimeMillis();
        cuts.handleCut(CutRecorder.ALL_SITES, TrafficSpec.CutListener.NO_RANKING, 0, nowEpochMs);
        traffic.advanceSites(nowEpochMs, isLocalThread);
        clients.forEach((index, client) -> {
            EventLoop loop = getThread(index).getNextLoop();
            loop.execute(() -> {
                var site = new ModelledSite(
                        new SiteSettings(Traffic.getSiteId(index), LINK_BYTES_PER_SECOND),
                        new ModelledLog(traffic, index, System::currentTimeMillis),
                        loop);
                replicaAddresses.forEach(address -> client.connectPersistently(address, site));
            });
        });
    }

    @Override
    public void close() throws IOException {
        threads.forEach(EventLoops::close);
        cuts.close();
    }

    private EventLoops getThread(int site) {
        return threads.get(site % threads.size());
    }

    private LinkClient createClient(Path tlsDirectory, int site, LinkCounters counters) {
        var identity = new NodeIdentity(NodeRole.SITE, Traffic.getSiteId(site));
        try {
            NodeCredentials credentials = NodeCredentials.load(tlsDirectory.resolve(identity.id()), identity);
            return new LinkClient(getThread(site), credentials, NodeRole.COORDINATOR, counters);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
