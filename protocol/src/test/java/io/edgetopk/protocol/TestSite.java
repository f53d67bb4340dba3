package io.edgetopk.protocol;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.JournalStore;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One process of a site of a {@link TestCluster}, with its log in memory. Every ranking counts every event that has its labels. */
final class TestSite implements SiteLog, JournalStore {
    /** {@code count} events of one key, the last of which has the position {@code watermark}. */
    private record Events(
            Key key, long count, long timeMs, long watermark, long incarnationId, Map<String, String> labels) {}

    /** What the log holds of one ranking. */
    private record Adoption(long first, long windowStartMs) {}

    final String id;
    long logId;
    long incarnationId;
    long delayMs = 40;
    long clockOffsetMs;
    long epochOffsetMs;
    long readDelayMs;

    /** Makes the reads of a tick finish this far apart, as on one core. */
    long readDelayPerRankingMs;

    /** When its TLS certificate was issued. */
    long issuedAtMs = 1;

    boolean isDiskFull;
    boolean isAtTotalLimit;
    boolean findsLocators = true;

    /** If set, the site keeps the logs that the catalog gives to another receiver. */
    boolean ignoresReceivers;

    int laggingSenderCount;
    long awaitedLagMs;
    long maxLagMs;
    int timelyCatalogCount;
    int undatedCatalogCount;

    /** They take effect at the next start. */
    SortedMap<String, String> labels = new TreeMap<>();

    /** The ranking whose reads take {@code readDelayMs}, or null for all. */
    String slowRanking;

    /** It takes effect at the next start. */
    int linkBytesPerSecond = 32_000;

    /** It takes effect at the next start. */
    long heapBytes = 2L << 30;

    Registration registration;
    SiteProtocol protocol;
    final Map<Integer, List<byte[]>> journal = new HashMap<>();

    /** The stopped sites whose events this one counts too. */
    final List<TestSite> mergedSites = new ArrayList<>();

    /** The rankings that lack the logs of {@link #mergedSites}. */
    final List<String> unmergedRankingNames = new ArrayList<>();

    private final LongSupplier clusterEpochMs;
    private final List<Events> events = new ArrayList<>();
    private final Map<Integer, Adoption> adoptions =
            new HashMap<>(Map.of(RankingCatalog.BUILT_IN_ID, new Adoption(1, Coverage.NO_WINDOW)));

    /** The events up to each watermark that was sealed. */
    private final Map<Long, List<Events>> sealedEvents = new HashMap<>(Map.of(0L, List.of()));

    /** The last watermark of each earlier incarnation. */
    private final Map<Long, Long> endedIncarnations = new HashMap<>();

    /** The rankings whose new cuts are not read yet. */
    private final Deque<String> sealedRankings = new ArrayDeque<>();

    TestSite(String id, long logId, LongSupplier clusterEpochMs) {
        this.id = id;
        this.logId = logId;
        this.clusterEpochMs = clusterEpochMs;
    }

    /** Returns a process that is not started, on a copy of this one's data directory. */
    TestSite copyDirectory(String siteId) {
        TestSite copy = new TestSite(siteId, logId, clusterEpochMs);
        copy.incarnationId = incarnationId;
        copy.registration = registration;
        copy.events.addAll(events);
        copy.adoptions.putAll(adoptions);
        copy.endedIncarnations.putAll(endedIncarnations);
        return copy;
    }

    /** Describes this site's data directory as the source of a merge. */
    MergeSource createMergeSource() {
        var log = new LogSummary(logId, getWatermark(), new TreeMap<>());
        adoptions.forEach((rankingId, adoption) -> log.rankings()
                .put(
                        rankingId,
                        new LogSummary.Ranking(
                                new EventCounts(getWatermark() - adoption.first() + 1, 0, 0), new TreeMap<>())));
        SortedMap<Long, Long> endWatermarks = new TreeMap<>(endedIncarnations);
        endWatermarks.put(incarnationId, getWatermark());
        SortedMap<Integer, List<Long>> nestedLogIds = new TreeMap<>();
        registration.catalog().entries().stream()
                .filter(entry -> !unmergedRankingNames.contains(entry.name()))
                .forEach(entry -> nestedLogIds.put(
                        entry.getCountsId(),
                        mergedSites.stream().map(merged -> merged.logId).toList()));
        return new MergeSource(log, endWatermarks, nestedLogIds, id);
    }

    void start(long newIncarnationId, long nowMs) {
        endedIncarnations.put(incarnationId, getWatermark());
        incarnationId = newIncarnationId;
        protocol = new SiteProtocol(
                new SiteSettings(id, linkBytesPerSecond, labels, heapBytes),
                this,
                this::readEpochMs,
                readClockMs(nowMs));
        protocol.restoreCertificates(this);
        protocol.getInputProgress().setSenders(() -> new SenderProgress(laggingSenderCount, awaitedLagMs, maxLagMs));
    }

    long readClockMs(long clusterTimeMs) {
        return clusterTimeMs + clockOffsetMs;
    }

    /** Returns how long the next read takes. */
    long takeReadDelayMs() {
        String ranking = sealedRankings.poll();
        return (slowRanking == null || slowRanking.equals(ranking) ? readDelayMs : 0)
                + readDelayPerRankingMs * sealedRankings.size();
    }

    void add(String key, long count) {
        if (count > 0) {
            events.add(new Events(
                    Key.of(key),
                    count,
                    protocol.getEventTimeMs(readClockMs(clusterEpochMs.getAsLong() - TestCluster.START_EPOCH_MS)),
                    getWatermark() + count,
                    incarnationId,
                    registration == null ? Map.of() : Map.copyOf(registration.labels())));
        }
    }

    /** Loses the events after {@code watermark}, as a disk does that is restored from a backup. */
    void rollBack(long watermark) {
        events.removeIf(added -> added.watermark() > watermark);
    }

    /** Returns the counts that {@code shown} describes, if this process has sealed a cut at its watermark. */
    Optional<MapCut> recount(Answer.Site shown, RankingDefinition definition) {
        return Optional.ofNullable(sealedEvents.get(shown.watermark()))
                .map(covered -> new MapCut(countEvents(
                        selectEvents(covered, definition), new Adoption(shown.first(), shown.windowStartMs()))));
    }

    @Override
    public long getWatermark() {
        return events.isEmpty() ? 0 : events.get(events.size() - 1).watermark();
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
    public long getLastEventIncarnationId() {
        return events.isEmpty() ? incarnationId : events.get(events.size() - 1).incarnationId();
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
        if (isDiskFull) {
            return;
        }
        registration = newRegistration;
        adoptions
                .keySet()
                .removeIf(rankingId -> !registration.getCountedRankings().containsId(rankingId));
        registration
                .getCountedRankings()
                .entries()
                .forEach(entry ->
                        adoptions.putIfAbsent(entry.id(), new Adoption(getWatermark() + 1, Coverage.NO_WINDOW)));
    }

    @Override
    public void saveCatalogUpdateAndSync(Registration newRegistration) {
        timelyCatalogCount++;
        saveRegistrationAndSync(newRegistration);
    }

    @Override
    public void saveUndatedRegistrationAndSync(Registration newRegistration) {
        undatedCatalogCount++;
        saveRegistrationAndSync(newRegistration);
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        RankingCatalog.Entry ranking = registration.getCountedRankings().entries().stream()
                .filter(entry -> entry.id() == rankingId)
                .findFirst()
                .orElseThrow();
        Adoption adoption = adoptions.compute(
                rankingId, (id, old) -> new Adoption(old.first(), Math.max(old.windowStartMs(), windowStartMs)));
        sealedRankings.add(ranking.name());
        sealedEvents.put(getWatermark(), List.copyOf(events));
        if (!ranking.definition().projection().conditions().isEmpty()) {
            return createFilteredCut(adoption);
        }
        List<Events> selected = selectEvents(events, ranking.definition());
        Map<Key, Long> counts = countEvents(selected, adoption);
        if (!ignoresReceivers
                && !RegisteredMerge.mayCount(
                        logId,
                        mergedSites.stream().map(merged -> merged.logId).toList(),
                        registration.catalog()::findMerge)) {
            mergedSites.clear();
        }
        List<TestSite> sources = unmergedRankingNames.contains(ranking.name()) ? List.of() : mergedSites;
        sources.forEach(merged -> merged.sealedEvents.put(merged.getWatermark(), List.copyOf(merged.events)));
        sources.forEach(merged -> selectEvents(merged.events, ranking.definition())
                .forEach(added -> counts.merge(added.key(), added.count(), Long::sum)));
        Window window = ranking.definition().window();
        long windowEndMs = selected.stream()
                .filter(added -> !window.isAllTime() && added.watermark() >= adoption.first())
                .mapToLong(added -> window.getPaneEndMs(added.timeMs()))
                .reduce(adoption.windowStartMs(), Math::max);
        long progress = selected.stream()
                        .filter(added -> added.watermark() >= adoption.first())
                        .mapToLong(Events::count)
                        .sum()
                + sources.stream().mapToLong(TestSite::getWatermark).sum();
        return new MapCut(
                counts,
                new Coverage(
                        adoption.first(),
                        getWatermark(),
                        progress,
                        MapCut.sumCounts(counts),
                        false,
                        isAtTotalLimit,
                        adoption.windowStartMs(),
                        windowEndMs,
                        sources.stream()
                                .map(merged -> new Coverage.MergedLog(merged.logId, 1, merged.getWatermark()))
                                .toList()),
                null,
                findsLocators);
    }

    @Override
    public Map<Integer, List<byte[]>> readRecords() {
        return journal;
    }

    @Override
    public boolean writeRecords(int rankingId, List<byte[]> records, Mode mode) {
        journal.put(
                rankingId,
                Stream.concat(mode == Mode.REPLACE ? Stream.empty() : journal.get(rankingId).stream(), records.stream())
                        .toList());
        return true;
    }

    /** An event has only a key, so it meets no condition. */
    private Cut createFilteredCut(Adoption adoption) {
        long startMs = adoption.windowStartMs();
        return new MapCut(
                Map.of(),
                new Coverage(adoption.first(), getWatermark(), 0, 0, false, false, startMs, startMs, List.of()),
                null);
    }

    private long readEpochMs() {
        return clusterEpochMs.getAsLong() + epochOffsetMs;
    }

    private static List<Events> selectEvents(List<Events> events, RankingDefinition definition) {
        return events.stream()
                .filter(added -> definition.selectsSite(added.labels()))
                .toList();
    }

    private static Map<Key, Long> countEvents(List<Events> events, Adoption adoption) {
        Map<Key, Long> counts = new HashMap<>();
        for (Events added : events) {
            if (added.watermark() >= adoption.first() && added.timeMs() >= adoption.windowStartMs()) {
                counts.merge(added.key(), added.count(), Long::sum);
            }
        }
        return counts;
    }
}
