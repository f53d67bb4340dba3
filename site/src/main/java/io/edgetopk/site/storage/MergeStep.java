package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.site.storage.count.WindowDamage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of adding a retired site's counts to a log. The steps of an attempt stage the counts where no cut includes
 * them, and its last step commits them all at once. A step can be repeated, and a new attempt discards an unfinished one.
 *
 * @param attemptId random
 * @param sequence 0 for the attempt's first step, and then one more for each
 * @param catalogVersion that of the retired log
 * @param windowStartsMs by the id of each ranking that the attempt sends; 0 if it has no start
 * @param logs the retired log, and then those that were merged into it
 * @param counts the counts to stage, if any
 * @param commit in the last step, what the attempt has sent for each ranking
 * @param source in the first step, the encoded {@link MergeSource}, which the site passes to the leader
 * @param senders in the last step, the reporting senders of the retired log, whose lines may still be on their way
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record MergeStep(
        long attemptId,
        long sequence,
        long clusterId,
        int catalogVersion,
        Map<Integer, Long> windowStartsMs,
        List<Log> logs,
        @Nullable Chunk counts,
        @Nullable List<RankingTotal> commit,
        byte @Nullable [] source,
        List<SenderIdentity> senders) {

    /** The most keys in one step. */
    public static final int MAX_KEY_COUNT = LogRecords.MAX_ID_COUNT;

    public record Log(long logId, long watermark) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Chunk(int rankingId, List<byte[]> keys, long[] panes, long[] counts) {
        public Chunk {
            keys = List.copyOf(keys);
            if (keys.size() != counts.length
                    || keys.size() != panes.length
                    || !Arrays.stream(panes).allMatch(MergeStep::isValidPane)
                    || keys.size() > MAX_KEY_COUNT
                    || keys.stream().anyMatch(key -> key.length < 1 || key.length > Key.MAX_LENGTH)
                    || Arrays.stream(counts).anyMatch(count -> count < 1 || count > Coverage.MAX_PROGRESS)) {
                throw new IllegalArgumentException("counts must have at most " + MAX_KEY_COUNT
                        + " valid keys, and a pane and a positive count for each");
            }
        }
    }

    /**
     * The sum of a ranking's counts in each pane, and the events that they cover.
     *
     * @param hasUncheckedTimes true for a window of a log whose last times no leader has confirmed
     */
    public record RankingTotal(
            int rankingId,
            Map<Long, Long> paneTotals,
            WindowDamage damage,
            boolean hasUncheckedTimes,
            List<Coverage.MergedLog> logs,
            @Nullable ClosedPane lastClosedPane) {
        public RankingTotal {
            paneTotals = Map.copyOf(paneTotals);
            requireNonNull(damage, "damage");
            if (!paneTotals.keySet().stream().allMatch(MergeStep::isValidPane)) {
                throw new IllegalArgumentException("paneTotals must have times since the epoch as its keys");
            }
            logs = List.copyOf(logs);
            if (logs.isEmpty() || logs.stream().anyMatch(log -> log.first() < 1 || log.watermark() < log.first() - 1)) {
                throw new IllegalArgumentException("logs=" + logs + " must be ranges of positions, and not empty");
            }
        }

        private RankingTotal extendDamage(LongSupplier eventTimeMs) {
            if (!hasUncheckedTimes) {
                return this;
            }
            long untilMs = Math.max(damage.mistimedUntilMs(), eventTimeMs.getAsLong());
            var extended = new WindowDamage(damage.mistimedFromMs(), untilMs, damage.overflowEndMs());
            return new RankingTotal(rankingId, paneTotals, extended, true, logs, lastClosedPane);
        }
    }

    public MergeStep {
        windowStartsMs = Map.copyOf(windowStartsMs);
        logs = List.copyOf(logs);
        commit = commit == null ? null : List.copyOf(commit);
        senders = commit == null || senders == null ? List.of() : List.copyOf(senders);
        if (logs.isEmpty() || sequence < 0 || (commit != null && (counts != null || sequence == 0))) {
            throw new IllegalArgumentException(
                    "a step needs logs and a sequence, and a commit must be a later step of its own");
        }
    }

    /** Creates a step without a source or senders. */
    MergeStep(
            long attemptId,
            long sequence,
            long clusterId,
            int catalogVersion,
            Map<Integer, Long> windowStartsMs,
            List<Log> logs,
            @Nullable Chunk counts,
            @Nullable List<RankingTotal> commit) {
        this(attemptId, sequence, clusterId, catalogVersion, windowStartsMs, logs, counts, commit, null, List.of());
    }

    /**
     * Returns the step that the receiver appends. Unchecked times can be too early by any amount, so only the receiver's
     * {@code eventTimeMs} bounds their true times.
     */
    public MergeStep extendDamage(LongSupplier eventTimeMs) {
        if (commit == null) {
            return this;
        }
        List<RankingTotal> totals =
                commit.stream().map(total -> total.extendDamage(eventTimeMs)).toList();
        return new MergeStep(
                attemptId, sequence, clusterId, catalogVersion, windowStartsMs, logs, counts, totals, source, senders);
    }

    boolean hasUncheckedTimes() {
        return commit != null && commit.stream().anyMatch(RankingTotal::hasUncheckedTimes);
    }

    /** Throws {@link MalformedDataException} if {@code source} is absent or invalid. */
    public MergeSource decodeSource() {
        return MergeSource.read(new BitReader(source == null ? new byte[0] : source));
    }

    /** Beyond this, the arithmetic of a calendar could overflow. */
    private static boolean isValidPane(long pane) {
        return pane >= 0 && pane < 1L << 48;
    }

    /** A period that has omitted an event, because that was saved more than {@code graceMs} after its end. */
    public record ClosedPane(long startMs, long graceMs) {
        public ClosedPane {
            if (!isValidPane(startMs)) {
                throw new IllegalArgumentException("startMs=" + startMs + " must be a time since the epoch");
            }
        }
    }
}
