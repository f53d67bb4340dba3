package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.dedup.CountedOffsets;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderStates;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a {@link ForkStep} against the state, and turns it into log records. It must be alone in its group.
 *
 * <p>A batch gets new positions, and is added only if this log provably lacks it. One that may be a duplicate is refused.
 */
final class ForkEncoder {
    /** Either the log has the batch's events, or {@code refusal} says why it cannot take them, or they are new. */
    private record Verdict(boolean isPresent, @Nullable String refusal) {
        static final Verdict NEW = new Verdict(false, null);
        static final Verdict PRESENT = new Verdict(true, null);

        static Verdict createRefusal(String cause) {
            return new Verdict(false, cause);
        }
    }

    private final StoreState state;
    private final SenderStates senders;
    private final ByteWriter output;
    private final ChunkEncoder chunks;
    private final Map<Long, Long> endWatermarks;
    private final Map<RankingCounts, Long> addedWeights = new HashMap<>();

    /** The last period that lacks events because the forked log had closed it by a shorter grace. */
    private final Map<RankingCounts, Long> earlyClosedPanesMs = new HashMap<>();

    private final Map<String, Long> refusedCounts = new LinkedHashMap<>();
    private long addedCount;
    private long presentCount;
    private boolean hasLateEvents;

    /** {@code senders} are those of the group. */
    ForkEncoder(StoreState state, SenderStates senders, ByteWriter output) {
        this.state = state;
        this.senders = senders;
        this.output = output;
        chunks = new ChunkEncoder(state, output);
        endWatermarks = state.getHistory().getEndWatermarks(state.getWatermark(), Integer.MAX_VALUE);
    }

    /** Records that a batch gets {@code sequence_gap}, after which its producer may send the events under a new id. */
    static void writeGapRefusal(ByteWriter output, SenderStates senders, String producerId, long sequence)
            throws IOException {
        Sender refusals = Sender.forGapRefusals(producerId);
        if (!containsNumber(senders, refusals, sequence)) {
            writeNumbers(output, senders, refusals, sequence, sequence);
        }
    }

    /** Returns how many positions the step has taken. */
    long getAddedCount() {
        return addedCount;
    }

    AppendResult writeStep(ForkStep step, long timeMs) throws IOException {
        if (step.logId() != state.getLogId()) {
            return new AppendResult.Refused(
                    AppendResult.Reason.MERGE_CONFLICT, "the site no longer has the log of the directory");
        }
        for (ForkStep.Batch batch : step.batches()) {
            writeBatch(batch, step.catalogVersion());
        }
        for (RankingCounts ranking : addedWeights.keySet().stream()
                .sorted(Comparator.comparingInt(RankingCounts::getNumber))
                .toList()) {
            WindowDamage damage = step.damage().getOrDefault(ranking.getRankingId(), WindowDamage.NONE);
            if (step.hasUncheckedTimes()) { // They can be too early by any amount.
                damage = new WindowDamage(
                        damage.mistimedFromMs(), Math.max(damage.mistimedUntilMs(), timeMs), damage.overflowEndMs());
            }
            damage = damage.add(new WindowDamage(0, earlyClosedPanesMs.getOrDefault(ranking, 0L), 0), 0);
            if (!damage.equals(WindowDamage.NONE)
                    && !ranking.getDefinition().window().isAllTime()) {
                LogRecords.writeWindowDamage(output, ranking.getNumber(), damage);
            }
        }
        var totals = new ForkStep.Totals(addedCount, presentCount, refusedCounts, hasLateEvents);
        return new AppendResult.ForkSaved(
                state.getWatermark() + addedCount,
                new ForkStep.Result(findForkWatermark(step), findResendWatermark(step), totals));
    }

    private long findForkWatermark(ForkStep step) {
        return step.endWatermarks().entrySet().stream()
                .mapToLong(end -> Math.min(end.getValue(), endWatermarks.getOrDefault(end.getKey(), 0L)))
                .max()
                .orElse(0);
    }

    private @Nullable Long findResendWatermark(ForkStep step) throws IOException {
        long forkWatermark = findForkWatermark(step);
        for (ForkStep.GapRefusal refusal : step.gapRefusals()) {
            if (refusal.watermark() >= forkWatermark
                    && getProducer(refusal.producerId()).getLastSequence() == refusal.sequence()) {
                return refusal.watermark();
            }
        }
        return null;
    }

    private void writeBatch(ForkStep.Batch batch, int catalogVersion) throws IOException {
        ForkStep.Origin origin = batch.origin();
        int recordCount = origin.getRecordCount();
        if (recordCount == 0) {
            writeProducerIfNext(batch, 0);
            return;
        }
        Sender originSender = Sender.forForkedIncarnation(origin.incarnationId());
        if (endWatermarks.getOrDefault(origin.incarnationId(), 0L) >= origin.watermark()
                || containsNumber(senders, originSender, origin.watermark())) {
            presentCount += recordCount;
            return;
        }
        Verdict verdict = batch.sourceRanges().isEmpty() ? compareProducer(batch) : compareSources(batch);
        String refusal = verdict.equals(Verdict.NEW) ? findRefusal(batch, catalogVersion) : verdict.refusal();
        if (refusal != null) {
            refusedCounts.merge(refusal, (long) recordCount, Long::sum);
            return;
        }
        // A duplicate is recorded too, because its fingerprint leaves the producer's state.
        writeNumbers(output, senders, originSender, origin.first(), origin.watermark());
        if (verdict.isPresent()) {
            LogRecords.writeWatermarkIncrement(output, 0);
            presentCount += recordCount;
        } else {
            writeEvents(batch);
            addedCount += recordCount;
        }
        writeProducerIfNext(batch, verdict.isPresent() ? 0 : recordCount);
    }

    /** Source offsets identify each event, whichever producer has sent it. The log has only their ranges, so no batch can be split. */
    private Verdict compareSources(ForkStep.Batch batch) throws IOException {
        Set<CountedOffsets.Result> results = EnumSet.noneOf(CountedOffsets.Result.class);
        for (ForkStep.SourceRange range : batch.sourceRanges()) {
            results.add(new CountedOffsets(senders, Sender.forSource(range.source()))
                    .compareRange(range.start(), range.end()));
        }
        if (results.equals(Set.of(CountedOffsets.Result.NEW))) {
            return Verdict.NEW;
        }
        return results.equals(Set.of(CountedOffsets.Result.REPEATED))
                ? Verdict.PRESENT
                : Verdict.createRefusal("the site has some of the offsets in their batches from source "
                        + batch.sourceRanges().get(0).source() + ": send the others to the site, and merge again");
    }

    private Verdict compareProducer(ForkStep.Batch batch) throws IOException {
        ForkStep.Producer producer = batch.producer();
        if (producer == null) {
            return Verdict.NEW;
        }
        ProducerState saved = getProducer(producer.id());
        if (producer.sequence() <= saved.getLastSequence()) {
            Optional<ProducerState.Batch> same = saved.findBatch(producer.sequence());
            return same.isPresent() && same.get().fingerprint() == producer.fingerprint()
                    ? Verdict.PRESENT
                    : Verdict.createRefusal("the site has their sequences of producer " + producer.id()
                            + (same.isPresent() ? " with other bodies" : ", which are too old to compare"));
        } else if (!isNextBatch(producer)) {
            return Verdict.createRefusal("they follow a batch of producer " + producer.id() + " that is not merged");
        } else if (!producer.hasSuccessor()
                && containsNumber(senders, Sender.forGapRefusals(producer.id()), producer.sequence())) {
            return Verdict.createRefusal("the site has answered sequence_gap to sequence " + producer.sequence()
                    + " of producer " + producer.id() + ", which may have sent them again under a new id");
        }
        return Verdict.NEW;
    }

    /** Returns why the new {@code batch} cannot be added, or null. A ranking counts every position from its first on. */
    private @Nullable String findRefusal(ForkStep.Batch batch, int catalogVersion) {
        if (batch.refusal() != null) {
            return batch.refusal();
        }
        RankingCatalog catalog =
                state.getHistory().getRegistration().map(Registration::catalog).orElse(RankingCatalog.INITIAL);
        for (int rankingId : batch.rankings().keySet()) {
            if (state.getCounts().findById(rankingId).isPresent()) {
                continue;
            } else if (catalog.allEntries().stream().anyMatch(entry -> entry.getCountsId() == rankingId)) {
                return "the site lacks the labels of a ranking that has counted them: restart it with those, and merge again";
            } else if (catalog.version() <= catalogVersion) { // Otherwise the ranking is deleted.
                return "the site has not adopted a ranking that has counted them: merge again once it is no longer stale";
            }
        }
        for (RankingCounts ranking : listRankings(batch)) {
            ForkStep.Ranking counts = batch.rankings().get(ranking.getRankingId());
            if (counts == null
                    || !RankingDefinition.fromBytes(counts.definition()).countsSameEvents(ranking.getDefinition())) {
                return "the directory has not counted them in ranking " + getName(ranking)
                        + ": delete that ranking, and merge again";
            } else if (ranking.getTotal() + addedWeights.getOrDefault(ranking, 0L) + sumWeights(counts)
                    > Coverage.MAX_PROGRESS) {
                return "they would take ranking " + getName(ranking) + " past the limit of its total";
            }
        }
        return null;
    }

    private void writeEvents(ForkStep.Batch batch) throws IOException {
        for (ForkStep.SourceRange range : batch.sourceRanges()) {
            writeNumbers(output, senders, Sender.forSource(range.source()), range.start() + 1, range.end());
        }
        LogRecords.writeWatermarkIncrement(output, batch.origin().getRecordCount());
        for (RankingCounts ranking : listRankings(batch)) {
            ForkStep.Ranking counts = requireNonNull(batch.rankings().get(ranking.getRankingId()));
            Window window = ranking.getDefinition().window();
            List<MergeStep.Chunk> parts = counts.chunks().isEmpty()
                    ? List.of(new MergeStep.Chunk(ranking.getRankingId(), List.of(), new long[0], new long[0]))
                    : counts.chunks();
            for (int index = 0; index < parts.size(); index++) {
                chunks.writeChunk(
                        ranking,
                        removeExpiredPanes(parts.get(index), ranking.getWindowStartMs()),
                        pane -> Math.max(0, window.getPaneStartMs(pane)),
                        index == 0 ? counts.eventCounts() : EventCounts.ZERO);
            }
            hasLateEvents |= ranking.isClosing()
                    && parts.stream()
                            .flatMapToLong(part -> Arrays.stream(part.panes()))
                            .anyMatch(pane -> pane < ranking.getWindowStartMs() || ranking.isPaneClosed(pane));
            if (counts.closedPaneMs() > 0
                    && window instanceof Window.Closing closing
                    && RankingDefinition.fromBytes(counts.definition()).window() instanceof Window.Closing original
                    && closing.calendar().graceMs() > original.calendar().graceMs()) {
                earlyClosedPanesMs.merge(ranking, counts.closedPaneMs(), Math::max);
                hasLateEvents = true;
            }
            addedWeights.merge(ranking, sumWeights(counts), Long::sum);
        }
    }

    /** Makes the site recognize a retry of {@code batch}, and accept its producer's next one. */
    private void writeProducerIfNext(ForkStep.Batch batch, int recordCount) throws IOException {
        ForkStep.Producer producer = batch.producer();
        if (producer != null && batch.refusal() == null && isNextBatch(producer)) {
            Sender sender = Sender.forProducer(producer.id());
            long watermark = state.getWatermark() + addedCount;
            LogRecords.writeProducerBatch(output, sender, producer.fingerprint(), recordCount, producer.timeMs());
            var saved = new ProducerState.Batch(
                    producer.fingerprint(), watermark - recordCount + 1, watermark, producer.timeMs());
            senders.putState(sender, getProducer(producer.id()).addBatch(saved));
        }
    }

    private boolean isNextBatch(ForkStep.Producer producer) throws IOException {
        ProducerState saved = getProducer(producer.id());
        Long previousFingerprint = producer.previousFingerprint();
        return producer.sequence() == saved.getLastSequence() + 1
                && (previousFingerprint == null
                        || saved.findBatch(saved.getLastSequence())
                                .filter(last -> last.fingerprint() == previousFingerprint)
                                .isPresent());
    }

    private ProducerState getProducer(String producerId) throws IOException {
        return new ProducerState(senders.getState(Sender.forProducer(producerId)));
    }

    /** A ranking whose labels the site has lost takes the batches that were saved with them. */
    private List<RankingCounts> listRankings(ForkStep.Batch batch) {
        return state.getCounts().getRankings().stream()
                .filter(ranking -> !ranking.isStopped())
                .filter(ranking ->
                        state.isSelectedBy(ranking) || batch.rankings().containsKey(ranking.getRankingId()))
                .toList();
    }

    private String getName(RankingCounts ranking) {
        return state.getHistory().getRegistration().stream()
                .flatMap(registration -> registration.catalog().allEntries().stream())
                .filter(entry -> entry.getCountsId() == ranking.getRankingId())
                .map(RankingCatalog.Entry::name)
                .findFirst()
                .orElse("id=" + ranking.getRankingId());
    }

    /** Returns the sum of the counts, or any value above the limit of a ranking's total. */
    private static long sumWeights(ForkStep.Ranking counts) {
        return counts.chunks().stream()
                .flatMapToLong(chunk -> Arrays.stream(chunk.counts()))
                .reduce(0, (sum, count) -> Math.min(sum + count, Coverage.MAX_PROGRESS + 1));
    }

    private static MergeStep.Chunk removeExpiredPanes(MergeStep.Chunk chunk, long windowStartMs) {
        int[] indexes = IntStream.range(0, chunk.panes().length)
                .filter(index -> chunk.panes()[index] >= windowStartMs)
                .toArray();
        return new MergeStep.Chunk(
                chunk.rankingId(),
                Arrays.stream(indexes).mapToObj(chunk.keys()::get).toList(),
                Arrays.stream(indexes).mapToLong(index -> chunk.panes()[index]).toArray(),
                Arrays.stream(indexes).mapToLong(index -> chunk.counts()[index]).toArray());
    }

    /** A sequence or a position is stored as the offset before it, so that the largest one has a range too. */
    private static boolean containsNumber(SenderStates senders, Sender sender, long number) throws IOException {
        return new CountedOffsets(senders, sender).compareRange(number - 1, number) != CountedOffsets.Result.NEW;
    }

    private static void writeNumbers(ByteWriter output, SenderStates senders, Sender sender, long first, long last)
            throws IOException {
        long[] range = {first - 1, last};
        LogRecords.writeSourceRanges(output, sender, range);
        CountedOffsets.addRanges(senders, sender, range);
    }
}
