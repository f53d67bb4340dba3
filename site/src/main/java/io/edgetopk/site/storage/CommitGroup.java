package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderStates;
import io.edgetopk.site.storage.dedup.StreamRange;
import io.edgetopk.site.storage.dedup.StreamState;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.retained.BackfillStep;
import io.edgetopk.site.storage.retained.FieldBuffer;
import io.edgetopk.site.storage.retained.RetainedBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The batches that the next sync saves: their log records, and the results that hold if it succeeds.
 *
 * <p>Adding a batch changes no state, except that new keys get ids with a count of 0. A failed write therefore has
 * nothing to undo.
 */
final class CommitGroup implements SenderStates {
    private static final AppendResult.Refused STALE_PROJECTIONS = new AppendResult.Refused(
            AppendResult.Reason.STALE_PROJECTIONS, "the site has adopted a ranking since the batch was parsed");

    private static final AppendResult.Refused KEYS_EXCEED_DISK = new AppendResult.Refused(
            AppendResult.Reason.DISK_FULL,
            "the new keys of the batch exceed the free space of the site's data directory");

    private record Completion(Consumer<AppendResult> callback, AppendResult result) {}

    private final StoreState state;
    private final Disk disk;
    private final ByteWriter records = new ByteWriter();
    private final BatchEncoder encoder;
    private final List<Completion> completions = new ArrayList<>();

    // The state as it will be after this group.
    private final Map<Sender, long[]> senderStates = new HashMap<>();
    private final OffsetFilter offsets = new OffsetFilter();
    private final Map<RankingCounts, Long> totalsByRanking = new HashMap<>();
    private final List<RetainedBatch> retainedBatches = new ArrayList<>();
    private @Nullable BatchTimes batchTimes;
    /** The latest time that this group's records of batch times imply, or 0. */
    private long maxEventTimeMs;

    private long recordCount;
    private long futureEventCount;

    private boolean isClockChecked;

    CommitGroup(StoreState state, Disk disk) {
        this.disk = disk;
        this.state = state;
        encoder = new BatchEncoder(state, records);
    }

    boolean isEmpty() {
        return completions.isEmpty();
    }

    ByteWriter getRecords() {
        return records;
    }

    List<AppendResult> getResults() {
        return completions.stream().map(Completion::result).toList();
    }

    /** Returns the watermark after this group. */
    long getEndWatermark() {
        return state.getWatermark() + recordCount;
    }

    /** Returns how many records of this group have a time after that of their acknowledgement. */
    long getFutureEventCount() {
        return futureEventCount;
    }

    /** Returns the times of the log's batches after this group. */
    BatchTimes getBatchTimes() {
        return batchTimes == null ? state.getBatchTimes() : batchTimes;
    }

    /** Returns the batches of this group that have retained fields, with their new records alone. */
    List<RetainedBatch> getRetainedBatches() {
        return retainedBatches;
    }

    /** See {@link BatchTimes}. */
    void markClockChecked() {
        isClockChecked = true;
    }

    void addBatch(EventBatch batch, Consumer<AppendResult> callback) throws IOException {
        batch.setOutcomes(RankingOutcomes.computeAll(batch, state));
        PositionQuery query = batch.getPositionQuery();
        if (query != null) {
            query.readAnswer(this, state.getHistory());
        }
        StreamRange range = batch.getStreamRange();
        if (batch.isDryRun()) {
            addResult(resolveDryRun(batch), callback);
            return;
        } else if (range != null) {
            addResult(writeStreamBatch(batch, range), callback);
            return;
        }
        String producerId = batch.getProducerId();
        addResult(producerId == null ? writeBatch(batch) : writeProducerBatch(batch, producerId), callback);
    }

    void addMergeStep(MergeStep step, Consumer<AppendResult> callback) {
        if (step.hasUncheckedTimes() && !isClockChecked) {
            String message =
                    "no leader has confirmed the clock of the directory's site or of this one: correct the clocks,"
                            + " and run the merge again once this site is no longer stale";
            addResult(new AppendResult.Refused(AppendResult.Reason.MERGE_CONFLICT, message), callback);
            return;
        }
        addResult(new MergeEncoder(state, records, encoder).writeStep(step), callback);
    }

    /** Adds the counts of {@code step} to {@code ranking}. The step must be alone in its group. */
    void addBackfillStep(RankingCounts ranking, BackfillStep step, Consumer<AppendResult> callback) {
        LogRecords.writeBackfillStep(
                records, ranking.getNumber(), step.getFirst(), state.widenPriorTime(step.getPriorTimeMs()));
        encoder.writeCounts(ranking, step.getCounts(), step.getEventCounts());
        addResult(new AppendResult.Saved(getEndWatermark() + 1, getEndWatermark(), false, 0, 0), callback);
    }

    /** Makes {@code senders} the log's reporting senders. The change must be alone in its group. */
    void addReportingSenders(Set<SenderIdentity> senders, Consumer<AppendResult> callback) {
        Set<SenderIdentity> saved = state.getReportingSenders();
        saved.stream()
                .filter(sender -> !senders.contains(sender))
                .forEach(sender -> LogRecords.writeSenderRemoval(records, sender));
        senders.stream()
                .filter(sender -> !saved.contains(sender))
                .forEach(sender -> LogRecords.writeSenderAddition(records, sender));
        addResult(new AppendResult.Saved(getEndWatermark() + 1, getEndWatermark(), false, 0, 0), callback);
    }

    void addResult(AppendResult result, Consumer<AppendResult> callback) {
        completions.add(new Completion(callback, result));
    }

    /** Gives every batch {@code refusal}: even a duplicate or a conflict can refer to a batch of this group. */
    void refuseAll(AppendResult.Refused refusal) {
        completions.replaceAll(completion -> new Completion(completion.callback(), refusal));
        clearRecords();
    }

    /** Calls the callbacks, and empties the group. */
    void complete() {
        completions.forEach(completion -> completion.callback().accept(completion.result()));
        completions.clear();
        clearRecords();
    }

    @Override
    public long[] getState(Sender sender) throws IOException {
        long[] pending = senderStates.get(sender);
        return pending == null ? state.getSenders().getState(sender) : pending;
    }

    @Override
    public void putState(Sender sender, long[] senderState) {
        senderStates.put(sender, senderState);
    }

    /** Keeps the results. */
    void clearRecords() {
        records.clear();
        senderStates.clear();
        offsets.clear();
        totalsByRanking.clear();
        retainedBatches.clear();
        batchTimes = null;
        maxEventTimeMs = 0;
        recordCount = 0;
        futureEventCount = 0;
    }

    /** A dry run with a sequence that its producer has used gets the result of a retry. */
    private AppendResult resolveDryRun(EventBatch batch) throws IOException {
        String producerId = batch.getProducerId();
        if (producerId != null) {
            var producer = new ProducerState(getState(Sender.forProducer(producerId)));
            if (batch.getSequence() <= producer.getLastSequence()) {
                return resolveRetry(producer, batch);
            }
        }
        return new AppendResult.Saved(getEndWatermark() + 1, getEndWatermark(), false, 0, batch.getTimeMs());
    }

    private AppendResult writeProducerBatch(EventBatch batch, String producerId) throws IOException {
        Sender producer = Sender.forProducer(producerId);
        var previous = new ProducerState(getState(producer));
        if (batch.getSequence() == EventBatch.UNASSIGNED_SEQUENCE) {
            batch.setProducer(producerId, previous.findSequence(batch.getFingerprint()), batch.getFingerprint());
        }
        if (batch.getSequence() != previous.getLastSequence() + 1) {
            AppendResult retry = resolveRetry(previous, batch);
            if (retry instanceof AppendResult.Saved saved) {
                // The first reply may have been lost.
                RankingOutcomes.markOverLimit(batch, state, ranking -> mayLackBatch(ranking, saved.timeMs()));
            }
            return retry;
        }
        AppendResult result = writeBatch(batch);
        if (result instanceof AppendResult.Saved saved) {
            long fingerprint = batch.getFingerprint();
            int savedCount = (int) (saved.watermark() - saved.first() + 1);
            LogRecords.writeProducerBatch(records, producer, fingerprint, savedCount, saved.timeMs());
            putState(
                    producer,
                    previous.addBatch(
                            new ProducerState.Batch(fingerprint, saved.first(), saved.watermark(), saved.timeMs())));
        }
        return result;
    }

    private AppendResult writeStreamBatch(EventBatch batch, StreamRange range) throws IOException {
        Sender stream = Sender.forStream(range.stream());
        StreamState last = StreamState.fromValues(getState(stream));
        if (range.start() == last.start() && range.end() == last.end()) {
            return new AppendResult.Saved(last.first(), last.watermark(), true, 0, 0);
        } else if (range.start() != last.end()) {
            return new AppendResult.Refused(
                    AppendResult.Reason.POSITION_MISMATCH,
                    "stream " + range.stream() + " is at offset " + last.end() + ", not at " + range.start());
        }
        AppendResult result = writeBatch(batch);
        if (result instanceof AppendResult.Saved saved) {
            long[] next = new StreamState(range.start(), range.end(), saved.first(), saved.watermark()).toValues();
            LogRecords.writeStreamState(records, stream, next);
            putState(stream, next);
        }
        return result;
    }

    /** The log does not say which batches a ranking has left out, only whether it is still incomplete. */
    private static boolean mayLackBatch(RankingCounts ranking, long batchTimeMs) {
        return ranking.isStopped() || batchTimeMs < ranking.getDamage().overflowEndMs();
    }

    /** Returns the result for a batch that is not its producer's next one. */
    private static AppendResult resolveRetry(ProducerState producer, EventBatch batch) {
        String subject = "sequence " + batch.getSequence() + " of producer " + batch.getProducerId();
        long nextSequence = producer.getLastSequence() + 1;
        if (batch.getSequence() > nextSequence) {
            return new AppendResult.Refused(
                    AppendResult.Reason.SEQUENCE_GAP, subject + " leaves a gap: the next is " + nextSequence);
        }
        ProducerState.Batch saved = producer.findBatch(batch.getSequence()).orElse(null);
        if (saved == null) {
            return new AppendResult.Refused(
                    AppendResult.Reason.SEQUENCE_TOO_OLD,
                    subject + " is too old to compare: the next is " + nextSequence);
        }
        return saved.fingerprint() == batch.getFingerprint()
                ? new AppendResult.Saved(saved.first(), saved.watermark(), true, 0, saved.timeMs())
                : new AppendResult.Refused(
                        AppendResult.Reason.SEQUENCE_CONFLICT, subject + " was saved with another body");
    }

    private AppendResult writeBatch(EventBatch batch) throws IOException {
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            if (!batch.canSupply(ranking.getDefinition())) {
                return STALE_PROJECTIONS;
            }
        }
        Optional<String> excess = BatchLimits.findExcess(batch, state.getCounts(), BatchLimits.MAX_EVENT_BYTES);
        if (excess.isPresent()) {
            return new AppendResult.Oversized(excess.get());
        } else if (batch.getEventCount() > 0 && BatchLimits.exceedsDiskSpace(batch, state.getCounts(), disk)) {
            return KEYS_EXCEED_DISK;
        } else if (batch.hasSourceRanges()) {
            return writeNewOffsets(batch);
        }
        int[] allRecords = new int[batch.getEventCount()];
        for (int index = 0; index < allRecords.length; index++) {
            allRecords[index] = index;
        }
        return writeRecords(batch, allRecords);
    }

    private AppendResult writeNewOffsets(EventBatch batch) throws IOException {
        var repeated = new BitSet();
        Optional<AppendResult.Refused> refusal = offsets.filterBatch(batch, state.getSenders(), repeated, records);
        if (refusal.isPresent()) {
            return refusal.get();
        }
        repeated.flip(0, batch.getEventCount());
        return writeRecords(batch, repeated.stream().toArray());
    }

    private AppendResult.Saved writeRecords(EventBatch batch, int[] newRecords) {
        long priorTimeMs = getMaxEventTimeMs();
        long clockTimeMs = batch.getTimeMs();
        // After the site's clock has gone back, events without a time would otherwise be too old.
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            if (!ranking.isClosing()) {
                batch.setTimeMs(Math.max(batch.getTimeMs(), ranking.getWindowStartMs()));
            }
        }
        long first = getEndWatermark() + 1;
        if (newRecords.length > 0) {
            writeBatchTime(clockTimeMs, batch.getTimeMs());
            List<RankingCounts> selected = selectRankings(batch, newRecords);
            if (selected.size() < state.getCounts().getRankings().size()) {
                RankingOutcomes.markOverLimit(batch, state, ranking -> !selected.contains(ranking));
            }
            encoder.writeRecords(batch, newRecords, selected);
            retainRecords(batch, newRecords, priorTimeMs == 0 ? batch.getTimeMs() : priorTimeMs);
            recordCount += newRecords.length;
            futureEventCount += batch.countFutureEvents(newRecords);
        }
        int repeatedCount = batch.getEventCount() - newRecords.length;
        return new AppendResult.Saved(first, getEndWatermark(), false, repeatedCount, batch.getTimeMs());
    }

    private void retainRecords(EventBatch batch, int[] newRecords, long priorTimeMs) {
        FieldBuffer fields = batch.getRetainedFields();
        if (fields != null) {
            var timesMs = new long[newRecords.length];
            Arrays.setAll(timesMs, index -> batch.getEventTimeMs(newRecords[index]));
            retainedBatches.add(new RetainedBatch(
                    fields, getEndWatermark() + 1, newRecords, timesMs, batch.getTimeMs(), priorTimeMs));
        }
    }

    /** Returns an upper bound on the times of all events after this group. */
    long getMaxEventTimeMs() {
        return Math.max(state.getMaxEventTimeMs(), maxEventTimeMs);
    }

    /** Logs {@code clockTimeMs}. If a window has raised it to {@code batchTimeMs}, a record before that raises the bound on all times. */
    private void writeBatchTime(long clockTimeMs, long batchTimeMs) {
        BatchTimes next = getBatchTimes().addTime(clockTimeMs, isClockChecked);
        if (getBatchTimes().untilMs() == 0 && next.untilMs() != 0) {
            LogRecords.writeUncheckedStart(records);
        }
        if (batchTimeMs > Math.max(getMaxEventTimeMs(), next.getMaxTimeMs())) {
            writeBatchTimes(new BatchTimes(batchTimeMs, 0, 0));
        }
        if (!next.equals(getBatchTimes())) {
            writeBatchTimes(next);
        }
    }

    private void writeBatchTimes(BatchTimes times) {
        LogRecords.writeBatchTimes(records, times);
        batchTimes = times;
        maxEventTimeMs = Math.max(maxEventTimeMs, times.getMaxTimeMs());
    }

    /**
     * Returns the rankings that count the batch. If it would take a total past the limit, a ranking over all time stops,
     * and a window is incomplete until the batch's time has left it.
     */
    private List<RankingCounts> selectRankings(EventBatch batch, int[] newRecords) {
        List<RankingCounts> selected = new ArrayList<>();
        Map<EventSelection, Long> weights = new HashMap<>();
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            Window window = ranking.getDefinition().window();
            long total = totalsByRanking.getOrDefault(ranking, ranking.getTotal());
            if (!state.isSelectedBy(ranking)
                    || (window.isAllTime() && (ranking.isStopped() || total > Coverage.MAX_PROGRESS))) {
                continue;
            }
            total += weights.computeIfAbsent(
                    EventSelection.of(batch, ranking), selection -> selection.sumWeights(batch, newRecords));
            if (total <= Coverage.MAX_PROGRESS && !ranking.isStopped()) {
                totalsByRanking.put(ranking, total);
                selected.add(ranking);
            } else if (window.isAllTime()) {
                totalsByRanking.put(ranking, total);
                LogRecords.writeRankingStop(records, ranking.getNumber());
            } else {
                var overflow = new WindowDamage(0, 0, window.getPaneEndMs(batch.getTimeMs()));
                LogRecords.writeWindowDamage(records, ranking.getNumber(), overflow);
            }
        }
        return selected;
    }
}
