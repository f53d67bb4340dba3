package io.edgetopk.simulator.check;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.core.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Every batch that was ever offered to one site, at the position that it must get.
 *
 * <p>Replacing the site's disk starts a new branch at an earlier position, so the history is a tree. The producer gives
 * no two batches the same watermark, and a watermark in an answer therefore identifies its events on any branch.
 */
public final class ExpectedLog {
    final LabelHistory labels = new LabelHistory();

    private static final String KEPT_LOG_PREFIX = "log-";
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_RECENT_RANGES = 32;

    private record Range(RankingDefinition definition, long first, long watermark, long windowStartMs) {}

    /** A sequence of batches from position 0. It shares the batches before its fork with an older branch. */
    private record Branch(List<Batch> batches, List<Event> events) {}

    /** A batch. The root of the tree is an empty batch at index 0. */
    public static final class Batch {
        private final int branchId;
        private final int index;
        private final List<Event> events;
        private final long watermark;
        private final long timeMs;
        private long acknowledgedAtUs = NEVER;

        /** Those of the process that saves it. */
        private Map<String, String> labels = Map.of();

        private Batch(int branchId, int index, List<Event> events, long watermark, long timeMs) {
            this.branchId = branchId;
            this.index = index;
            this.events = events;
            this.watermark = watermark;
            this.timeMs = timeMs;
        }

        public List<Event> getEvents() {
            return events;
        }

        public long getFirst() {
            return watermark - events.size() + 1;
        }

        public long getWatermark() {
            return watermark;
        }
    }

    private final String siteId;
    private final List<Branch> branches = new ArrayList<>();
    private final Map<Long, Batch> batchesByWatermark = new HashMap<>();

    private final Set<Batch> publishedBatches = new LinkedHashSet<>();
    private final Set<Long> logIds = new HashSet<>();
    private long activeWatermark;

    /** A certificate and several answers cover the same events. */
    private final Map<Range, long[]> recentCounts = new HashMap<>();

    /** The highest watermark of the current branch that the site has acknowledged or sealed. */
    private long savedWatermark;

    private final Map<Batch, Long> timeErrorsMs = new LinkedHashMap<>();
    private long branchStartedAtUs = Long.MIN_VALUE;
    private boolean hasRetainedRecords;

    public ExpectedLog(String siteId) {
        this.siteId = siteId;
        var root = new Batch(0, 0, List.of(), 0, 0);
        batchesByWatermark.put(0L, root);
        branches.add(new Branch(new ArrayList<>(List.of(root)), new ArrayList<>()));
    }

    /** Returns the log of the site {@code siteId}, or of the one whose reports a reset has kept under that id. */
    static ExpectedLog find(Map<String, ExpectedLog> logsBySiteId, String siteId) {
        return isKeptLog(siteId)
                ? logsBySiteId.values().stream()
                        .filter(log -> log.hasLogId(
                                HexFormat.fromHexDigitsToLong(siteId, KEPT_LOG_PREFIX.length(), siteId.length())))
                        .findAny()
                        .orElseThrow(() -> new PromiseViolation("P2: site=" + siteId + " is the log of no site"))
                : Objects.requireNonNull(logsBySiteId.get(siteId), siteId);
    }

    public static boolean isKeptLog(String siteId) {
        return siteId.startsWith(KEPT_LOG_PREFIX);
    }

    String getSiteId() {
        return siteId;
    }

    /** Records that an answer has covered the events up to {@code watermark}. */
    void recordPublication(long watermark) {
        publishedBatches.add(findBatch(watermark));
    }

    /** Returns a batch with a time in {@code [fromMs, untilMs)} that an answer has covered, and that {@code watermark} omits. */
    Optional<Batch> findLostBatch(long watermark, long fromMs, long untilMs) {
        Batch last = findBatch(watermark);
        return publishedBatches.stream()
                .filter(batch -> batch.timeMs >= fromMs && batch.timeMs < untilMs && !includes(last, batch))
                .findFirst();
    }

    /** Returns the smallest size of at least {@code minSize} that gives the next batch an unused watermark. */
    public int findUnusedSize(int minSize) {
        int size = minSize;
        while (batchesByWatermark.containsKey((long) getCurrent().events().size() + size)) {
            size++;
        }
        return size;
    }

    /** Appends a batch whose size {@link #findUnusedSize} has returned. */
    public Batch addBatch(List<Event> events, long timeMs) {
        Branch branch = getCurrent();
        branch.events().addAll(events);
        var batch = new Batch(
                branches.size() - 1,
                branch.batches().size(),
                events,
                branch.events().size(),
                timeMs);
        batch.labels = labels.getLatest();
        branch.batches().add(batch);
        batchesByWatermark.put(batch.watermark, batch);
        return batch;
    }

    public long getSavedWatermark() {
        return savedWatermark;
    }

    public void recordAcknowledgement(Batch batch, long nowUs) {
        batch.acknowledgedAtUs = Math.min(batch.acknowledgedAtUs, nowUs);
        savedWatermark = Math.max(savedWatermark, batch.watermark);
    }

    /** P1 and P2: a cut covers every acknowledged event, and from now on its events must survive too. */
    public void recordCut(long watermark) {
        checkContainsSavedEvents("sealed a cut", watermark);
        savedWatermark = watermark;
    }

    /** P1: a restart on the same disk loses nothing that was saved. */
    public void checkRecovery(long watermark) {
        checkContainsSavedEvents("recovered", watermark);
    }

    /** A process with {@code processLabels} has recovered {@code watermark}, and will save the batches after it. */
    public void recordStart(Map<String, String> processLabels, long watermark) {
        labels.recordStart(processLabels);
        getCurrent().batches().stream()
                .filter(batch -> batch.watermark > watermark)
                .forEach(batch -> batch.labels = processLabels);
        recentCounts.clear();
    }

    /** Starts a branch at {@code watermark}, where the log of a replaced disk ends. */
    public void startBranch(long watermark, long nowUs) {
        branchStartedAtUs = nowUs;
        discardBatchesAfter(watermark);
    }

    /** Continues from {@code watermark} on the same disk. A backup may still have the later batches. */
    public void discardBatchesAfter(long watermark) {
        Batch fork = findBatch(watermark);
        Branch origin = branches.get(fork.branchId);
        branches.add(new Branch(
                new ArrayList<>(origin.batches().subList(0, fork.index + 1)),
                new ArrayList<>(origin.events().subList(0, Math.toIntExact(watermark)))));
        savedWatermark = watermark;
    }

    /** Records the id by which a certificate names this log after a merge. An emptied disk gets another one. */
    public void addLogId(long logId) {
        logIds.add(logId);
    }

    boolean hasLogId(long logId) {
        return logIds.contains(logId);
    }

    /** Records that the site has been given records to retain, from which a backfill can lower a ranking's first position. */
    public void recordRetention() {
        hasRetainedRecords = true;
    }

    boolean hasRetainedRecords() {
        return hasRetainedRecords;
    }

    /** Returns an event that {@code site} neither covers nor flags, and that is dated in {@code [fromMs, untilMs)}. */
    Optional<Event> findUnfilledEvent(Answer.Site site, long fromMs, long untilMs) {
        long endPosition = site.gapFirst() == LateAdoptions.NO_GAP ? site.first() : site.gapFirst();
        return listEvents(site.watermark()).stream()
                .limit(endPosition - 1)
                .filter(event -> event.timeMs() >= Math.max(fromMs, site.lostBeforeMs()) && event.timeMs() < untilMs)
                .findFirst();
    }

    /** Call with the watermark of each answer in which the site is not retired. */
    void recordActiveWatermark(long watermark) {
        activeWatermark = Math.max(activeWatermark, watermark);
    }

    /** Returns an event from {@code fromMs} on that was published before the site's retirement. */
    Optional<Event> findEventBeforeRetirement(long fromMs) {
        return getCurrent().events().stream()
                .limit(activeWatermark)
                .filter(event -> Math.min(event.timeMs(), event.trueTimeMs()) >= fromMs)
                .findFirst();
    }

    public boolean hasReplacedDisk() {
        return branchStartedAtUs != Long.MIN_VALUE;
    }

    /** Returns the batch that ends at {@code watermark}. */
    Batch findBatch(long watermark) {
        Batch batch = batchesByWatermark.get(watermark);
        if (batch == null) {
            throw new PromiseViolation("P1: site=" + siteId + " has no batch that ends at watermark=" + watermark);
        }
        return batch;
    }

    /** Returns whether the events up to {@code last} include {@code batch}. */
    boolean includes(Batch last, Batch batch) {
        return batch.index <= last.index
                && branches.get(last.branchId).batches().get(batch.index) == batch;
    }

    /**
     * Returns a batch that {@code last} does not include, and that was acknowledged and on the site's current disk
     * before {@code timeUs}.
     */
    Optional<Batch> findOmission(Batch last, long timeUs) {
        List<Batch> batches = getCurrent().batches();
        for (int index = batches.size() - 1; !includes(last, batches.get(index)); index--) {
            if (Math.max(batches.get(index).acknowledgedAtUs, branchStartedAtUs) < timeUs) {
                return Optional.of(batches.get(index));
            }
        }
        return Optional.empty();
    }

    /** Returns whether an event after {@code watermark} that the site has saved has a time of {@code timeMs} or later. */
    boolean hasSavedEventAfter(long watermark, long timeMs) {
        return getCurrent().events().stream()
                .limit(savedWatermark)
                .skip(watermark)
                .anyMatch(event -> event.timeMs() >= timeMs);
    }

    /** Returns an event of {@code period} after {@code watermark}, in a batch that was created before the end of the grace. */
    Optional<Event> findPeriodEventAfter(long watermark, Window.Closing period, boolean includesUnsaved) {
        return getCurrent().batches().stream()
                .filter(batch -> batch.watermark > watermark && batch.timeMs < period.getGraceEndMs())
                .filter(batch -> includesUnsaved || batch.acknowledgedAtUs != NEVER)
                .flatMap(batch -> batch.events.stream())
                .filter(event -> event.timeMs() >= period.startMs() && event.timeMs() < period.getEndMs())
                .findFirst();
    }

    /** Returns an event of a window, before {@code endPosition}, that occurred after {@code timeUs}. */
    Optional<Event> findEventBefore(long endPosition, long timeUs, long windowStartMs) {
        return getCurrent().batches().stream()
                .takeWhile(batch -> batch.watermark < endPosition)
                .flatMap(batch -> batch.events.stream())
                .filter(event -> event.trueTimeMs() > Clock.toTrueEpochMs(timeUs)
                        && Math.min(event.timeMs(), event.trueTimeMs()) >= windowStartMs)
                .findFirst();
    }

    /** Returns whether the site has acknowledged a batch before {@code epochMs}. */
    boolean hasAcknowledgedBefore(long epochMs) {
        return getCurrent().batches().stream()
                .anyMatch(batch ->
                        batch.acknowledgedAtUs != NEVER && Clock.toTrueEpochMs(batch.acknowledgedAtUs) < epochMs);
    }

    boolean hasBatchSince(long epochMs) {
        return getCurrent().batches().stream().anyMatch(batch -> batch.timeMs >= epochMs);
    }

    /** Returns the latest time that the site gave to a batch before the position {@code first}, or 0. */
    long getMaxBatchTimeMsBefore(long first, long watermark) {
        return getMaxBatchTimeMs(watermark, batch -> batch.watermark < first);
    }

    /** As {@link #getMaxBatchTimeMsBefore}, with a batch that {@code first} divides. */
    long getMaxBatchTimeMsUpTo(long first, long watermark) {
        return getMaxBatchTimeMs(watermark, batch -> batch.getFirst() < first);
    }

    private long getMaxBatchTimeMs(long watermark, Predicate<Batch> isInPrefix) {
        return branches.get(findBatch(watermark).branchId).batches().stream()
                .takeWhile(isInPrefix)
                .mapToLong(batch -> batch.timeMs)
                .reduce(0, Math::max);
    }

    /** Returns an event of the ranking that a wrong clock has moved across {@code windowStartMs} from further than {@code toleranceMs}. */
    Optional<Event> findMistimedEvent(
            RankingDefinition definition, long first, long watermark, long windowStartMs, long toleranceMs) {
        return timeErrorsMs.keySet().stream()
                .filter(batch -> batch.getFirst() >= first && includes(findBatch(watermark), batch))
                .filter(batch -> LabelHistory.hasLabels(batch.labels, definition))
                .flatMap(batch -> batch.events.stream())
                .filter(event -> event.weight() >= 0 || !definition.projection().equals(Event.WEIGHTED))
                .filter(event -> event.timeMs() >= windowStartMs
                        ? event.trueTimeMs() < windowStartMs - toleranceMs
                        : event.trueTimeMs() >= windowStartMs + toleranceMs)
                .findFirst();
    }

    /** Records that the site has given {@code batch} a time that is wrong by {@code errorMs}. */
    public void recordTimeError(Batch batch, long errorMs) {
        timeErrorsMs.put(batch, errorMs);
    }

    /** Adds the weights of the events at the positions {@code first..watermark} that are in the window and have the labels, by key id. */
    void addCounts(long[] counts, RankingDefinition definition, long first, long watermark, long windowStartMs) {
        if (recentCounts.size() > MAX_RECENT_RANGES) {
            recentCounts.clear();
        }
        var range = new Range(definition, first, watermark, windowStartMs);
        long[] added = recentCounts.computeIfAbsent(range, unused -> countEvents(range, counts.length));
        Arrays.setAll(counts, keyId -> counts[keyId] + added[keyId]);
    }

    /** Returns the events at the positions up to {@code watermark}, on the branch that has that watermark. */
    List<Event> listEvents(long watermark) {
        return branches.get(findBatch(watermark).branchId).events().subList(0, Math.toIntExact(watermark));
    }

    private long[] countEvents(Range range, int keyCount) {
        var counts = new long[keyCount];
        boolean isWeighted = range.definition().projection().equals(Event.WEIGHTED);
        Batch last = findBatch(range.watermark());
        for (Batch batch : branches.get(last.branchId).batches().subList(0, last.index + 1)) {
            if (batch.watermark >= range.first() && LabelHistory.hasLabels(batch.labels, range.definition())) {
                int firstIndex = Math.toIntExact(Math.max(0, range.first() - batch.getFirst()));
                for (Event event : batch.events.subList(firstIndex, batch.events.size())) {
                    if (event.timeMs() >= range.windowStartMs()) {
                        counts[event.keyId()] += isWeighted ? Math.max(0, event.weight()) : 1;
                    }
                }
            }
        }
        return counts;
    }

    private void checkContainsSavedEvents(String action, long watermark) {
        Batch batch = findBatch(watermark);
        List<Batch> batches = getCurrent().batches();
        if (watermark < savedWatermark || !includes(batches.get(batches.size() - 1), batch)) {
            throw new PromiseViolation("P1: site=" + siteId + " " + action + " at watermark=" + watermark
                    + ", which lacks saved events up to watermark=" + savedWatermark);
        }
    }

    private Branch getCurrent() {
        return branches.get(branches.size() - 1);
    }
}
