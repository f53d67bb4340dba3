package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.site.storage.count.WindowDamage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Some of the batches that another directory of a site has saved since the two logs forked. Each batch is added atomically
 * and at most once, so a step can be repeated, and steps of several commands can alternate.
 *
 * @param endWatermarks by incarnation id, where each start of the forked log ended. Only the first step has them.
 * @param gapRefusals in the first step, the batches that the forked log has refused with {@code sequence_gap}
 * @param damage by ranking id, that of the forked log's windows
 * @param hasUncheckedTimes true if no leader has confirmed the forked log's last times
 */
public record ForkStep(
        long logId,
        int catalogVersion,
        Map<Long, Long> endWatermarks,
        List<GapRefusal> gapRefusals,
        Map<Integer, WindowDamage> damage,
        boolean hasUncheckedTimes,
        List<Batch> batches) {
    private static final int MAX_RECORD_COUNT = 1 << 24;
    private static final long MAX_POSITION = 1L << 60;

    /** {@code watermark} is that of the log at the refusal. */
    public record GapRefusal(String producerId, long sequence, long watermark) {
        public GapRefusal {
            requireNonNull(producerId, "producerId");
        }
    }

    /** The positions {@code first..watermark} that one process has assigned. They identify its events in every copy of the log. */
    public record Origin(long incarnationId, long first, long watermark) {
        public Origin {
            if (first < 1 || watermark < first - 1 || watermark - first >= MAX_RECORD_COUNT || first > MAX_POSITION) {
                throw new IllegalArgumentException("first=" + first + " and watermark=" + watermark
                        + " must be a range of at most " + MAX_RECORD_COUNT + " positions");
            }
        }

        int getRecordCount() {
            return (int) (watermark - first + 1);
        }
    }

    /**
     * The producer's identity of a batch.
     *
     * @param previousFingerprint that of the producer's previous batch, or null if both logs have that batch or there is none
     * @param hasSuccessor true if the forked log has the producer's next batch, so the producer had a reply to this one
     */
    public record Producer(
            String id,
            long sequence,
            long fingerprint,
            @Nullable Long previousFingerprint,
            boolean hasSuccessor,
            long timeMs) {
        public Producer {
            if (id == null || sequence < 1 || timeMs < 0) {
                throw new IllegalArgumentException("a producer needs an id, a positive sequence and a time");
            }
        }
    }

    /** The offsets {@code [start, end)} of a source. */
    public record SourceRange(String source, long start, long end) {
        public SourceRange {
            if (source == null || start < 0 || end <= start) {
                throw new IllegalArgumentException(
                        "start=" + start + " and end=" + end + " must be a source's offsets");
            }
        }
    }

    /**
     * The sums of a batch's events in one ranking, by key and pane.
     *
     * @param definition the encoded one of that ranking
     * @param closedPaneMs the last period whose events are left out because the forked log had closed it, or 0
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Ranking(byte[] definition, EventCounts eventCounts, List<MergeStep.Chunk> chunks, long closedPaneMs) {
        public Ranking {
            RankingDefinition.fromBytes(definition);
            chunks = List.copyOf(chunks);
            if (LongStream.of(eventCounts.counted(), eventCounts.skipped(), eventCounts.tooOld())
                    .anyMatch(count -> count < 0 || count > MAX_RECORD_COUNT)) {
                throw new IllegalArgumentException("eventCounts=" + eventCounts + " must be those of one batch");
            }
        }
    }

    /**
     * What one request has saved in the forked log.
     *
     * @param rankings by id
     * @param refusal why the batch must not be added, if the forked log alone shows a cause
     */
    public record Batch(
            Origin origin,
            @Nullable Producer producer,
            List<SourceRange> sourceRanges,
            Map<Integer, Ranking> rankings,
            @Nullable String refusal) {
        public Batch {
            requireNonNull(origin, "origin");
            sourceRanges = List.copyOf(sourceRanges);
            rankings = Map.copyOf(rankings);
        }
    }

    /**
     * What became of some batches, in events.
     *
     * @param refusedCounts by cause
     * @param hasLateEvents true if an added event belongs to a period that the site has closed
     */
    public record Totals(long addedCount, long presentCount, Map<String, Long> refusedCounts, boolean hasLateEvents) {
        static final Totals ZERO = new Totals(0, 0, Map.of(), false);

        Totals add(Totals other) {
            Map<String, Long> sums = new LinkedHashMap<>(refusedCounts);
            other.refusedCounts.forEach((cause, count) -> sums.merge(cause, count, Long::sum));
            return new Totals(
                    addedCount + other.addedCount,
                    presentCount + other.presentCount,
                    sums,
                    hasLateEvents || other.hasLateEvents);
        }
    }

    /**
     * The answer to a step that is saved.
     *
     * @param forkWatermark for the first step, the last position that the two logs share
     * @param resendWatermark for the first step, the forked log's watermark when it first refused a batch that is its
     *     producer's last one at the site. That producer may have sent it again under a new id.
     */
    public record Result(long forkWatermark, @Nullable Long resendWatermark, Totals totals) {}

    public ForkStep {
        endWatermarks = Map.copyOf(endWatermarks);
        gapRefusals = List.copyOf(gapRefusals);
        damage = Map.copyOf(damage);
        batches = List.copyOf(batches);
    }
}
