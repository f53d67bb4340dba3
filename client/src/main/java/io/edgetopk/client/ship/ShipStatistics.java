package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.ByteArrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts the lines of one run, and reports the first that are rejected for each cause. Thread-safe. */
public final class ShipStatistics {
    private static final int REPORTED_LINES_PER_CAUSE = 3;
    private static final int MAX_EXCERPT_LENGTH = 160;

    private final Consumer<String> noticeListener;
    private final Map<String, Long> rejectedByCause = new TreeMap<>();
    private final Map<String, Integer> reportedByCause = new HashMap<>();
    private final Map<String, RankingOutcome> rankings = new TreeMap<>();
    private long unusedCount;
    private long countedCount;
    private long pendingCount;

    /**
     * Empty lines and headers are left out.
     *
     * @param pendingCount the lines in a batch that is not acknowledged yet
     * @param unusedCount the counted lines of batches that no ranking could use
     * @param rankings the rankings' outcomes for the batches in which one of them had a problem
     */
    public record Snapshot(
            long countedCount,
            long pendingCount,
            Map<String, Long> rejectedByCause,
            long unusedCount,
            Map<String, RankingOutcome> rankings) {
        /** Returns one text for each ranking that has had a problem. */
        public List<String> describeRankings() {
            return rankings.entrySet().stream()
                    .filter(entry -> entry.getValue().countProblems() > 0)
                    .map(entry -> describeOutcome(entry.getKey(), entry.getValue()))
                    .toList();
        }

        public long getRejectedCount() {
            return rejectedByCause.values().stream().mapToLong(Long::longValue).sum();
        }

        public long getReadCount() {
            return countedCount + pendingCount + getRejectedCount();
        }
    }

    ShipStatistics(Consumer<String> noticeListener) {
        this.noticeListener = noticeListener;
    }

    public synchronized Snapshot getSnapshot() {
        return new Snapshot(
                countedCount,
                pendingCount,
                Collections.unmodifiableMap(new TreeMap<>(rejectedByCause)),
                unusedCount,
                Collections.unmodifiableMap(new TreeMap<>(rankings)));
    }

    synchronized void addPendingLines(long count) {
        pendingCount += count;
    }

    synchronized void addCountedLines(long count) {
        countedCount += count;
    }

    synchronized void addAcknowledgedBatch(String name, Batch batch, IngestAck ack) {
        long savedCount = ack.watermark() - ack.first() + 1;
        countedCount += savedCount;
        boolean isUnused = !ack.rankings().isEmpty()
                && ack.rankings().values().stream().allMatch(outcome -> outcome.countUsable() == 0);
        unusedCount += isUnused ? savedCount : 0;
        ack.rankings().forEach((ranking, outcome) -> rankings.merge(ranking, outcome, RankingOutcome::add));
        addRejectedLines(name, batch, ack);
    }

    synchronized void addRejectedLines(String name, Batch batch, IngestAck ack) {
        ack.rejectedByCause().forEach((cause, count) -> rejectedByCause.merge(cause, (long) count, Long::sum));
        ack.errors().forEach(error -> reportRejectedLine(name, batch, error.line(), error.cause()));
    }

    /** {@code line} starts at 1 in {@code batch}. */
    synchronized void addRejectedLine(String name, Batch batch, long line, String cause) {
        rejectedByCause.merge(cause, 1L, Long::sum);
        reportRejectedLine(name, batch, line, cause);
    }

    /** Records the problem of a batch that has nothing to send. */
    synchronized void addSkippedBatch(String name, Batch batch) {
        if (batch.problem() != null && batch.getSize() == 0 && batch.getLineCount() > 0) {
            addRejectedLine(name, batch, 1, batch.problem());
        } else if (batch.problem() != null) {
            noticeListener.accept(name + ":"
                    + (batch.getSize() == 0
                            ? batch.endPosition().lineCount()
                            : batch.startPosition().lineCount() + 1) + ": " + batch.problem());
        }
    }

    static String describeOutcome(String ranking, RankingOutcome outcome) {
        var text = new StringJoiner(", ", "ranking " + ranking + ": ", "");
        addProblem(text, outcome.skipped(), "skipped as they lack one of its fields");
        addProblem(text, outcome.invalid(), "skipped for an unreadable time stamp, number or weight (at most 2^40)");
        addProblem(text, outcome.tooOld(), "too old for its window (a backlog, or check --time-zone)");
        addProblem(text, outcome.overLimit(), "left out, as its total at the site would pass 2^60");
        addProblem(text, outcome.untimed(), "untimed, and taken as now (check --time-field)");
        addProblem(text, outcome.future(), "in the future, and taken as now (check --time-zone)");
        return text.toString();
    }

    private static void addProblem(StringJoiner text, long lineCount, String description) {
        if (lineCount > 0) {
            text.add(String.format(Locale.ROOT, "%,d %s", lineCount, description));
        }
    }

    private void reportRejectedLine(String name, Batch batch, long line, String cause) {
        if (reportedByCause.getOrDefault(cause, 0) == REPORTED_LINES_PER_CAUSE) {
            return;
        }
        reportedByCause.merge(cause, 1, Integer::sum);
        int batchEnd = batch.start()
                + (int) (batch.endPosition().offset() - batch.startPosition().offset());
        int start = batch.start();
        for (long index = 1; index < line; index++) {
            start = Math.min(ByteArrays.find(batch.bytes(), start, batchEnd, '\n') + 1, batchEnd);
        }
        int end = ByteArrays.find(batch.bytes(), start, Math.min(batchEnd, start + MAX_EXCERPT_LENGTH), '\n');
        noticeListener.accept(name + ":" + (batch.startPosition().lineCount() + line) + ": rejected, " + cause + ": "
                + new String(batch.bytes(), start, end - start, UTF_8).stripTrailing());
    }
}
