package io.edgetopk.protocol;

import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A site of a {@link TestCluster}, with its log in memory. */
final class TestSite implements SiteLog {
    final String id;
    private final LongSupplier epochMs;
    final Map<Key, Long> counts = new HashMap<>();

    /** Every cut that this log has sealed, by watermark. */
    final Map<Long, MapCut> cuts = new HashMap<>(Map.of(0L, new MapCut(Map.of())));

    /** The last watermark of each earlier incarnation. */
    final Map<Long, Long> endedIncarnations = new HashMap<>();

    long logId;
    long incarnationId;
    long delayMs = 40;
    long clockOffsetMs;
    long epochOffsetMs;
    long readDelayMs;
    Registration registration;
    SiteProtocol protocol;

    TestSite(String id, long logId, LongSupplier epochMs) {
        this.epochMs = epochMs;
        this.id = id;
        this.logId = logId;
    }

    void start(long newIncarnationId, long nowMs) {
        endedIncarnations.put(incarnationId, getWatermark());
        incarnationId = newIncarnationId;
        protocol = new SiteProtocol(
                new SiteSettings(id, 32_000), this, () -> epochMs.getAsLong() + epochOffsetMs, readClockMs(nowMs));
    }

    long readClockMs(long clusterTimeMs) {
        return clusterTimeMs + clockOffsetMs;
    }

    void add(String key, long count) {
        counts.merge(Key.of(key), count, Long::sum);
    }

    @Override
    public long getWatermark() {
        return new MapCut(counts).getWatermark();
    }

    @Override
    public long getLogId() {
        return logId;
    }

    @Override
    public long getIncarnationId() {
        return incarnationId;
    }

    @Override
    public boolean containsHistory(long id, long watermark) {
        return watermark <= (id == incarnationId ? getWatermark() : endedIncarnations.getOrDefault(id, -1L));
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
        MapCut cut = new MapCut(counts);
        cuts.put(cut.getWatermark(), cut);
        return cut;
    }
}
