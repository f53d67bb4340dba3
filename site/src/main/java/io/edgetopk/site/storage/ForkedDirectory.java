package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.PageMemory;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The data directory of a stopped process whose site continues on a copy, as the source of the batches that the copy lacks. */
public final class ForkedDirectory {
    /** A step holds up the receiving site's writer for a few milliseconds, unless one batch is larger. */
    private static final int STEP_BYTES = 512 << 10;

    /** With one more step's bytes, this stays within the limit of a request's body. */
    private static final int MAX_BATCH_BYTES = 30 << 20;

    // Upper bounds on the encoded sizes, without keys and names.
    private static final int COUNT_BYTES = 21;
    private static final int HEADER_BYTES = 512;
    private static final int RANGE_BYTES = 48;

    /** The site that runs on the other copy of the log. */
    public interface Receiver {
        ForkStep.Result saveStep(ForkStep step) throws IOException;
    }

    /** A producer's latest batch in the tail so far. */
    private record PreviousBatch(long sequence, long fingerprint) {}

    private final StoreState state;
    private final LogTail tail;
    private final Receiver receiver;
    private final ForkStep.Result fork;
    private final Map<Sender, PreviousBatch> previousBatches = new HashMap<>();
    private final List<ForkStep.Batch> unsentBatches = new ArrayList<>();
    private long unsentBytes;
    private ForkStep.Totals totals = ForkStep.Totals.ZERO;

    private ForkedDirectory(LoggedState logged, Receiver receiver) throws IOException {
        this.receiver = receiver;
        state = logged.getState();
        tail = new LogTail(logged);
        fork = receiver.saveStep(new ForkStep(
                state.getLogId(),
                getCatalogVersion(),
                state.getHistory().getEndWatermarks(state.getWatermark(), Integer.MAX_VALUE),
                tail.getGapRefusals(),
                Map.of(),
                false,
                List.of()));
    }

    /** Returns true if {@code disk} has a copy of the log {@code logId}. */
    public static boolean hasLog(Disk disk, long logId) throws IOException {
        return Snapshot.readLogId(new StoreDirectory(disk, Runnable::run)).equals(OptionalLong.of(logId));
    }

    /**
     * Sends each batch after the fork to {@code receiver}. It adds nothing to the log on {@code disk}, and can be repeated.
     *
     * @throws IOException if a step fails, or if the log no longer has those batches
     */
    public static ForkStep.Totals mergeInto(Disk disk, Receiver receiver) throws IOException {
        StoreSettings settings = StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);
        try (LoggedState logged = LoggedState.recover(
                new StoreDirectory(disk, Runnable::run), new PageMemory(), settings, /* keepsSegments= */ true)) {
            return new ForkedDirectory(logged, receiver).sendBatches();
        }
    }

    private ForkStep.Totals sendBatches() throws IOException {
        if (tail.getStartWatermark() > fork.forkWatermark()) {
            throw new IOException("the logs fork after position=" + fork.forkWatermark() + ", but the directory has its"
                    + " events up to position=" + tail.getStartWatermark() + " only as sums, in which those of the site"
                    + " cannot be identified: nothing is merged");
        }
        tail.visitBatches(this::addBatch);
        sendStep();
        return totals;
    }

    private void addBatch(LoggedBatch batch, long watermark) throws IOException {
        ForkStep.Producer producer = batch.producer == null ? null : resolveProducer(batch.producer);
        long first = watermark - batch.recordCount + 1;
        if (first <= fork.forkWatermark() || (batch.recordCount == 0 && producer == null)) {
            return;
        }
        var origin = new ForkStep.Origin(state.getHistory().findIncarnationId(watermark), first, watermark);
        List<ForkStep.SourceRange> sourceRanges = new ArrayList<>();
        long byteCount =
                HEADER_BYTES + (producer == null ? 0 : 3L * producer.id().length());
        for (LoggedBatch.Ranges ranges : batch.ranges) {
            long[] bounds = ranges.bounds();
            if (ranges.sender().isForkedIncarnation()) { // An earlier merge has added the batch to this log.
                origin = new ForkStep.Origin(Long.parseLong(ranges.sender().getName()), bounds[0] + 1, bounds[1]);
                continue;
            }
            String source = ranges.sender().getName();
            for (int index = 0; index < bounds.length; index += 2) {
                sourceRanges.add(new ForkStep.SourceRange(source, bounds[index], bounds[index + 1]));
            }
            byteCount +=
                    bounds.length / 2 * (long) (RANGE_BYTES + ranges.sender().toBytes().length);
        }
        Map<Integer, ForkStep.Ranking> rankings = createRankings(batch, watermark);
        byteCount += rankings.values().stream()
                .mapToLong(ForkedDirectory::estimateBytes)
                .sum();
        if (byteCount > MAX_BATCH_BYTES) {
            String refusal = "their batches exceed " + MAX_BATCH_BYTES + " bytes, for all rankings together";
            unsentBatches.add(new ForkStep.Batch(origin, producer, List.of(), Map.of(), refusal));
        } else {
            String refusal = sourceRanges.isEmpty() ? findResendRefusal(producer, first) : null;
            unsentBatches.add(new ForkStep.Batch(origin, producer, sourceRanges, rankings, refusal));
        }
        unsentBytes += byteCount;
        if (unsentBytes >= STEP_BYTES) {
            sendStep();
        }
    }

    /** The log has no sequences, so they are counted back from the producer's last one. */
    private ForkStep.Producer resolveProducer(LoggedBatch.Producer logged) throws IOException {
        Sender sender = logged.sender();
        long lastSequence = new ProducerState(state.getSenders().getState(sender)).getLastSequence();
        PreviousBatch previous = previousBatches.get(sender);
        long sequence = (previous == null ? lastSequence - tail.getBatchCount(sender) : previous.sequence()) + 1;
        previousBatches.put(sender, new PreviousBatch(sequence, logged.fingerprint()));
        return new ForkStep.Producer(
                sender.getName(),
                sequence,
                logged.fingerprint(),
                previous == null ? null : previous.fingerprint(),
                sequence < lastSequence,
                logged.timeMs());
    }

    private @Nullable String findResendRefusal(ForkStep.@Nullable Producer producer, long first) {
        Long resendWatermark = fork.resendWatermark();
        return producer != null && producer.sequence() == 1 && resendWatermark != null && first > resendWatermark
                ? "the new producer " + producer.id()
                        + " may repeat a batch that the site has, and to which the directory has answered sequence_gap"
                : null;
    }

    private Map<Integer, ForkStep.Ranking> createRankings(LoggedBatch batch, long watermark) {
        Map<Integer, ForkStep.Ranking> rankings = new HashMap<>();
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            EventCounts eventCounts = batch.eventCounts.get(ranking.getNumber());
            if (eventCounts != null) {
                Map<Long, Int2LongMap> weights =
                        new TreeMap<>(batch.weights.getOrDefault(ranking.getNumber(), Map.of()));
                Map<Long, Long> closedWatermarks = ranking.createSummary().closedWatermarks();
                List<Long> closedPanes = weights.keySet().stream()
                        .filter(pane -> closedWatermarks.getOrDefault(pane, watermark) < watermark)
                        .toList();
                closedPanes.forEach(weights::remove);
                rankings.put(
                        ranking.getRankingId(),
                        new ForkStep.Ranking(
                                ranking.getDefinition().toBytes(),
                                eventCounts,
                                createChunks(ranking, weights),
                                closedPanes.stream().reduce(0L, Math::max)));
            }
        }
        return rankings;
    }

    private List<MergeStep.Chunk> createChunks(RankingCounts ranking, Map<Long, Int2LongMap> weightsByPane) {
        List<byte[]> keys = new ArrayList<>();
        var panes = new LongArrayList();
        var counts = new LongArrayList();
        weightsByPane.forEach((pane, weights) -> weights.int2LongEntrySet().forEach(entry -> {
            keys.add(state.getCounts().getDictionary().getKey(entry.getIntKey()));
            panes.add(pane.longValue());
            counts.add(entry.getLongValue());
        }));
        List<MergeStep.Chunk> chunks = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += MergeStep.MAX_KEY_COUNT) {
            int end = Math.min(keys.size(), start + MergeStep.MAX_KEY_COUNT);
            chunks.add(new MergeStep.Chunk(
                    ranking.getRankingId(),
                    keys.subList(start, end),
                    panes.subList(start, end).toLongArray(),
                    counts.subList(start, end).toLongArray()));
        }
        return chunks;
    }

    private static long estimateBytes(ForkStep.Ranking ranking) {
        return HEADER_BYTES
                + ranking.definition().length
                + ranking.chunks().stream()
                        .flatMap(chunk -> chunk.keys().stream())
                        .mapToLong(key -> key.length + COUNT_BYTES)
                        .sum();
    }

    private int getCatalogVersion() {
        return state.getHistory()
                .getRegistration()
                .map(registration -> registration.catalog().version())
                .orElse(0);
    }

    private void sendStep() throws IOException {
        Map<Integer, WindowDamage> damage = new HashMap<>();
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            damage.put(
                    ranking.getRankingId(),
                    ranking.getDamage().add(state.getBatchTimes().estimateDamage(), ranking.getWindowStartMs()));
        }
        var step = new ForkStep(
                state.getLogId(),
                getCatalogVersion(),
                Map.of(),
                List.of(),
                damage,
                !state.getBatchTimes().estimateDamage().equals(WindowDamage.NONE),
                unsentBatches);
        totals = totals.add(receiver.saveStep(step).totals());
        unsentBatches.clear();
        unsentBytes = 0;
    }
}
