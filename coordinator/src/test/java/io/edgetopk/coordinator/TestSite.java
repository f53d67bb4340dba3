package io.edgetopk.coordinator;

import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.protocol.site.TaskRunner;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Reloadable;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkClient;
import io.edgetopk.transport.link.LinkCounters;
import io.edgetopk.transport.link.LinkListener;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The real site protocol over real links, with counts in memory. It runs on its one I/O thread. */
public final class TestSite implements LinkListener, SiteLog, AutoCloseable {
    private final EventLoops loops = new EventLoops("test-site", 1);
    private final Map<Key, Long> counts = new ConcurrentHashMap<>();
    private final Map<Long, Link> links = new HashMap<>();
    private final LinkClient client;
    private final long logId;
    private final SiteProtocol protocol;
    private final Reloadable.Polling reloading;
    private volatile Registration registration;

    public TestSite(NodeCredentials credentials) throws IOException {
        logId = credentials.getIdentity().id().hashCode();
        reloading = credentials.startReloading();
        client = new LinkClient(loops, credentials, NodeRole.COORDINATOR, new LinkCounters());
        protocol = new SiteProtocol(
                new SiteSettings(
                        credentials.getIdentity().id(),
                        32_000,
                        new TreeMap<>(Map.of(
                                "region", "of " + credentials.getIdentity().id()))),
                this,
                System::currentTimeMillis,
                MonotonicClock.getNowMs());
        var unused = loops.getNextLoop().scheduleWithFixedDelay(this::handleTimer, 0, 10, TimeUnit.MILLISECONDS);
    }

    LinkClient getClient() {
        return client;
    }

    public void addEvents(String key, long eventCount) {
        counts.merge(Key.of(key), eventCount, Long::sum);
    }

    @Override
    public void handleConnected(Link link) {
        links.put(link.getId(), link);
        performOutput(protocol.handleConnected(
                link.getId(), link.getPeer().id(), link.isRelayed(), MonotonicClock.getNowMs()));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        performOutput(protocol.handleMessage(link.getId(), frame, MonotonicClock.getNowMs()));
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        performOutput(protocol.handleDisconnected(link.getId(), MonotonicClock.getNowMs()));
    }

    @Override
    public long getLogId() {
        return logId;
    }

    @Override
    public long getIncarnationId() {
        return 1;
    }

    @Override
    public long getWatermark() {
        return new MapCut(counts).getWatermark();
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        return incarnationId == getIncarnationId() && watermark <= getWatermark();
    }

    @Override
    public Optional<Registration> getRegistration() {
        return Optional.ofNullable(registration);
    }

    @Override
    public void saveRegistrationAndSync(Registration newRegistration) {
        registration = newRegistration;
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        return new MapCut(Map.copyOf(counts));
    }

    @Override
    public void close() {
        reloading.close();
        loops.close();
    }

    private void handleTimer() {
        if (MonotonicClock.getNowMs() >= protocol.getNextDeadlineMs()) {
            performOutput(protocol.handleTimer(MonotonicClock.getNowMs()));
        }
    }

    private void performOutput(Output output) {
        new TaskRunner(protocol, this, MonotonicClock::getNowMs).runTasks(output);
        output.sends().forEach(send -> links.get(send.linkId()).send(send.frame()));
        output.closes().forEach(close -> links.get(close.linkId()).close(close.reason()));
    }

    private record MapCut(Map<Key, Long> counts) implements Cut {
        @Override
        public long getWatermark() {
            return counts.values().stream().mapToLong(Long::longValue).sum();
        }

        @Override
        public long getCount(Key key) {
            return counts.getOrDefault(key, 0L);
        }

        @Override
        public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
            List<KeyCount> keys = counts.entrySet().stream()
                    .filter(entry -> entry.getValue() > threshold)
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                    .toList();
            return keys.size() <= limit
                    ? new LargestKeys(keys, threshold, false)
                    : new LargestKeys(keys.subList(0, limit), keys.get(limit).count(), false);
        }
    }
}
