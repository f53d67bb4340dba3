package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A site's log on the sampled traffic. Sites on several threads may share one {@link Traffic}. */
public final class ModelledLog implements SiteLog {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private final Traffic traffic;
    private final SiteTraffic events;
    private final long logId;
    private final LongSupplier clockEpochMs;
    private final Map<Integer, String> rankingNames = new HashMap<>();
    private @Nullable Registration registration;
    private int restartCount;

    public ModelledLog(Traffic traffic, int site, LongSupplier clockEpochMs) {
        this.traffic = traffic;
        this.clockEpochMs = clockEpochMs;
        events = traffic.getSites().get(site);
        logId = GOLDEN_GAMMA * (site + 1);
    }

    /** Starts the next incarnation, as a restart of the site does. No event is lost. */
    public void restart() {
        restartCount++;
    }

    /** A ranking that the traffic has counted from the start keeps its history. */
    @Override
    public void saveRegistrationAndSync(Registration newRegistration) {
        synchronized (traffic) {
            registration = newRegistration;
            RankingCatalog catalog = newRegistration.catalog();
            rankingNames.forEach((id, name) -> {
                // A closing entry has a new id for each period, and keeps its counts.
                if (!catalog.containsId(id)
                        && catalog.findEntry(name)
                                .filter(RankingCatalog.Entry::isInternal)
                                .isEmpty()) {
                    events.removeRanking(name);
                }
            });
            rankingNames.clear();
            for (RankingCatalog.Entry entry : catalog.allEntries()) {
                rankingNames.put(entry.id(), entry.name());
                if (events.findRanking(entry.name()).isEmpty()) {
                    events.addRanking(entry.name(), entry.definition(), clockEpochMs.getAsLong());
                }
            }
        }
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        String name = Optional.ofNullable(rankingNames.get(rankingId)).orElseThrow();
        return events.sealCut(name, windowStartMs, clockEpochMs.getAsLong());
    }

    @Override
    public long getLogId() {
        return logId;
    }

    @Override
    public long getIncarnationId() {
        return ~logId + restartCount;
    }

    @Override
    public long getWatermark() {
        return events.pollWatermark(clockEpochMs.getAsLong());
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        long incarnationIndex = incarnationId - ~logId;
        return incarnationIndex >= 0 && incarnationIndex <= restartCount && watermark <= getWatermark();
    }

    @Override
    public Optional<Registration> getRegistration() {
        return Optional.ofNullable(registration);
    }
}
