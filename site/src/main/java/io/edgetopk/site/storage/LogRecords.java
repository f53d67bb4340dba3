package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.BackfillState;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.ProjectionBuffer;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.RankingTotals;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.dedup.CountedOffsets;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.dedup.Sender;
import io.edgetopk.site.storage.dedup.SenderTable;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.retained.MistimedRecords;
import io.edgetopk.site.storage.table.KeyArena;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The records in a log frame, and their effect on the state. Ingest, recovery and mirrors all apply records here.
 *
 * <p>A key's bytes are logged once, in a {@code KEYS} record. Events refer to keys by id, in 1 to 4 bytes.
 *
 * <p>A site applies a registration and a window's start at once, even if the frame before still waits for a mirror.
 * Their effect therefore does not depend on whether that frame has been applied.
 */
final class LogRecords {
    /** The most ids in one record. */
    static final int MAX_ID_COUNT = 8192;

    /** A record of keys ends after this many bytes, which bounds the buffers that compress it. */
    private static final int KEYS_BYTES = 128 << 10;

    private static final int INCARNATION = 5;
    /** Alone in its frame, because the snapshot that follows starts at the frame's end. */
    private static final int SPILL = 7;

    private static final int WATERMARK_INCREMENT = 9;
    private static final int KEY_IDS = 10;
    private static final int PRODUCER_BATCH = 12;
    private static final int SOURCE_RANGES = 13;
    private static final int REGISTRATION = 14;
    private static final int WINDOW_START = 15;
    private static final int RANKING_STOP = 16;
    private static final int MERGE_STEP = 17;
    private static final int MERGE_COMMIT = 18;
    private static final int WINDOW_DAMAGE = 19;
    private static final int KEYS = 20;
    private static final int BATCH_TIMES = 21;
    private static final int RANKING_EVENTS = 22;
    private static final int PANE_CLOSE = 25;
    private static final int BACKFILL_START = 26;
    private static final int BACKFILL_STEP = 27;
    private static final int STREAM_STATE = 32;
    private static final int SENDER_ADDITION = 40;
    private static final int SENDER_REMOVAL = 41;
    private static final int MISTIMED_POSITIONS = 42;
    private static final int UNCHECKED_START = 43;

    /** Only release 0.5.0 writes it. */
    private static final int V4_MISTIMED_POSITIONS = 28;

    /** Only releases before 0.5.0 write it. Each block has the version too. */
    private static final int FORMAT_VERSION = 8;

    // Only release 0.2.0 and earlier write these.
    private static final int UNCOMPRESSED_KEYS = 1;
    private static final int V2_RANKING_EVENTS = 11;

    // Only release 0.1.0 writes these.
    private static final int V1_EVENTS = 2;
    private static final int V1_PRODUCER_BATCH = 3;
    private static final int V1_SOURCE_RANGES = 4;
    private static final int V1_REGISTRATION = 6;

    private final StoreState state;
    private final RankingEventsReader events = new RankingEventsReader();

    /** The content of the latest {@code KEY_IDS} record. */
    private final int[] ids = new int[MAX_ID_COUNT];

    private int idCount;

    /** Null unless the log is being replayed. */
    private @Nullable KeyReplay keyReplay;

    LogRecords(StoreState state) {
        this.state = state;
    }

    /**
     * Defines the next ids as the keys of {@code keys}, until {@code output} has {@code maxBytes}. {@code buffer} is
     * empty before and after.
     */
    static void writeKeys(ByteWriter output, KeyArena.Cursor keys, int maxBytes, ByteWriter buffer) {
        while (keys.getRemainingCount() > 0 && output.getSize() < maxBytes) {
            int count = 0;
            for (; keys.getRemainingCount() > 0 && buffer.getSize() < KEYS_BYTES; count++) {
                keys.writeNextKey(buffer);
            }
            output.writeVarint(KEYS);
            output.writeVarint(count);
            Sections.writeSection(output, buffer);
            buffer.clear();
        }
    }

    /** Starts a batch, which takes the next {@code recordCount} positions. */
    static void writeWatermarkIncrement(ByteWriter output, int recordCount) {
        output.writeVarint(WATERMARK_INCREMENT);
        output.writeVarint(recordCount);
    }

    /** Writes ids, all below {@code keyCount}, for the {@code RANKING_EVENTS} records that follow. */
    static void writeKeyIds(ByteWriter output, int[] keyIds, int count, int keyCount) {
        int width = (Integer.SIZE - Integer.numberOfLeadingZeros(keyCount | 1) + Byte.SIZE - 1) / Byte.SIZE;
        output.writeVarint(KEY_IDS);
        output.writeVarint(count);
        output.writeVarint(width);
        output.writePackedInts(keyIds, count, width);
    }

    static void writeRankingEvents(ByteWriter output, EventCounts eventCounts, RankingEvents events, int idCount) {
        output.writeVarint(RANKING_EVENTS);
        output.writeVarint(events.getRankings().size());
        events.getRankings().forEach(ranking -> output.writeVarint(ranking.getNumber()));
        output.writeVarint(eventCounts.counted());
        output.writeVarint(eventCounts.skipped());
        output.writeVarint(eventCounts.tooOld());
        events.writeTo(output, idCount);
    }

    /** Marks the last {@code recordCount} positions as the producer's next batch. */
    static void writeProducerBatch(ByteWriter output, Sender producer, long fingerprint, int recordCount, long timeMs) {
        output.writeVarint(PRODUCER_BATCH);
        output.writeByteArray(producer.toBytes());
        output.writeLong(fingerprint);
        output.writeVarint(recordCount);
        output.writeVarint(timeMs);
    }

    static void writeSourceRanges(ByteWriter output, Sender source, long[] ranges) {
        output.writeVarint(SOURCE_RANGES);
        output.writeByteArray(source.toBytes());
        output.writeVarintArray(ranges);
    }

    static void writeStreamState(ByteWriter output, Sender stream, long[] values) {
        output.writeVarint(STREAM_STATE);
        output.writeByteArray(stream.toBytes());
        output.writeVarintArray(values);
    }

    static void writeSenderAddition(ByteWriter output, SenderIdentity sender) {
        output.writeVarint(SENDER_ADDITION);
        sender.writeTo(output);
    }

    static void writeSenderRemoval(ByteWriter output, SenderIdentity sender) {
        output.writeVarint(SENDER_REMOVAL);
        sender.writeTo(output);
    }

    static void writeIncarnation(ByteWriter output, History.Incarnation incarnation) {
        output.writeVarint(INCARNATION);
        incarnation.writeTo(output);
    }

    /** The new rankings of {@code registration} count from the position {@code first} on. */
    static void writeRegistration(ByteWriter output, Registration registration, long first) {
        output.writeVarint(REGISTRATION);
        output.writeByteArray(registration.toBytes());
        output.writeVarint(first);
    }

    static void writeWindowStart(ByteWriter output, int rankingNumber, long startMs) {
        output.writeVarint(WINDOW_START);
        output.writeVarint(rankingNumber);
        output.writeVarint(startMs);
    }

    static void writePaneClose(ByteWriter output, int rankingNumber, long pane) {
        output.writeVarint(PANE_CLOSE);
        output.writeVarint(rankingNumber);
        output.writeVarint(pane);
    }

    static void writeBackfillStart(ByteWriter output, int rankingNumber, BackfillState backfill) {
        output.writeVarint(BACKFILL_START);
        output.writeVarint(rankingNumber);
        backfill.writeTo(output);
    }

    /** Lowers the ranking's first position. The events of the added positions must follow in the same frame. */
    static void writeBackfillStep(ByteWriter output, int rankingNumber, long first, long priorTimeMs) {
        output.writeVarint(BACKFILL_STEP);
        output.writeVarint(rankingNumber);
        output.writeVarint(first);
        output.writeVarint(priorTimeMs);
    }

    static void writeMistimedPositions(ByteWriter output, MistimedRecords.Range range) {
        output.writeVarint(MISTIMED_POSITIONS);
        range.writeTo(output);
    }

    /** The next position is the first of those whose {@link BatchTimes} are unchecked. */
    static void writeUncheckedStart(ByteWriter output) {
        output.writeVarint(UNCHECKED_START);
    }

    static void writeRankingStop(ByteWriter output, int rankingNumber) {
        output.writeVarint(RANKING_STOP);
        output.writeVarint(rankingNumber);
    }

    static void writeWindowDamage(ByteWriter output, int rankingNumber, WindowDamage damage) {
        output.writeVarint(WINDOW_DAMAGE);
        output.writeVarint(rankingNumber);
        damage.writeTo(output);
    }

    static void writeBatchTimes(ByteWriter output, BatchTimes times) {
        output.writeVarint(BATCH_TIMES);
        times.writeTo(output);
    }

    static void writeMergeStep(ByteWriter output, long attemptId, long sequence) {
        output.writeVarint(MERGE_STEP);
        output.writeLong(attemptId);
        output.writeVarint(sequence);
    }

    /** Makes the staged counts count, in the rankings that {@code logsByNumber} names. */
    static void writeMergeCommit(
            ByteWriter output,
            List<MergeStep.Log> logs,
            long attemptNumber,
            Map<Integer, List<Coverage.MergedLog>> logsByNumber) {
        output.writeVarint(MERGE_COMMIT);
        MergeState.writeLogs(output, logs);
        output.writeVarint(attemptNumber);
        output.writeVarint(logsByNumber.size());
        logsByNumber.forEach((number, coveredLogs) -> {
            output.writeVarint(number);
            RankingTotals.writeMergedLogs(output, coveredLogs);
        });
    }

    static void writeSpill(ByteWriter output, int[] retainedIds) {
        output.writeVarint(SPILL);
        output.writeVarintArray(Arrays.stream(retainedIds).asLongStream().toArray());
    }

    /** Returns true if the unread part of a frame is a spill. */
    static boolean isSpill(ByteReader records) {
        return records.hasRemaining() && records.getBytes()[records.skip(0)] == SPILL;
    }

    /** Applies the keys of later records in the background, until {@link #finishReplay} or a spill. */
    void startReplay(StoreDirectory directory) {
        keyReplay = new KeyReplay(state.getCounts().getDictionary(), directory);
    }

    void finishReplay() throws IOException {
        if (keyReplay != null) {
            keyReplay.finish();
            keyReplay = null;
        }
    }

    void applyRecords(ByteReader input) throws IOException {
        Counts counts = state.getCounts();
        while (input.hasRemaining()) {
            int type = input.readVarintAsInt();
            switch (type) {
                case KEYS -> applyKeys(input.readVarintAsInt(), input);
                case UNCOMPRESSED_KEYS -> {
                    finishReplay();
                    counts.getDictionary().readKeys(input, input.readVarintAsInt());
                }
                case WATERMARK_INCREMENT -> state.advanceWatermark(input.readVarint());
                case KEY_IDS -> readKeyIds(input);
                case RANKING_EVENTS, V2_RANKING_EVENTS -> applyRankingEvents(input, type == V2_RANKING_EVENTS);
                case PRODUCER_BATCH, V1_PRODUCER_BATCH -> applyProducerBatch(input, type == PRODUCER_BATCH);
                case SOURCE_RANGES ->
                    new CountedOffsets(state.getSenders(), readSender(input)).addRanges(input.readVarintArray());
                case STREAM_STATE -> state.getSenders().putState(readSender(input), input.readVarintArray());
                case FORMAT_VERSION -> input.readVarint();
                case INCARNATION -> state.getHistory().addIncarnation(History.Incarnation.readFrom(input));
                case SENDER_ADDITION -> state.getReportingSenders().add(SenderIdentity.readFrom(input));
                case SENDER_REMOVAL -> state.getReportingSenders().remove(SenderIdentity.readFrom(input));
                case REGISTRATION -> applyRegistration(input);
                case WINDOW_START -> readRanking(input).expirePanes(input.readVarint());
                case RANKING_STOP ->
                    Optional.ofNullable(counts.findByNumber(input.readVarintAsInt()))
                            .ifPresent(ranking -> ranking.stopAt(state.getWatermark()));
                case PANE_CLOSE -> applyPaneClose(input.readVarintAsInt(), input.readVarint());
                case BACKFILL_START -> readRanking(input).startBackfill(BackfillState.readFrom(input));
                case BACKFILL_STEP ->
                    applyBackfillStep(input.readVarintAsInt(), input.readVarint(), input.readVarint());
                case MISTIMED_POSITIONS -> state.markMistimed(MistimedRecords.Range.readFrom(input));
                case V4_MISTIMED_POSITIONS ->
                    state.markMistimed(MistimedRecords.createVersion4Range(input.readVarint(), input.readVarint()));
                case UNCHECKED_START -> state.markUncheckedStart();
                case WINDOW_DAMAGE -> applyWindowDamage(input);
                case BATCH_TIMES -> state.setBatchTimes(BatchTimes.readFrom(input));
                case MERGE_STEP -> applyMergeStep(input.readLong(), input.readVarint());
                case MERGE_COMMIT -> applyMergeCommit(input);
                case SPILL -> {
                    finishReplay();
                    counts.startSpill(Arrays.stream(input.readVarintArray())
                            .mapToInt(Math::toIntExact)
                            .toArray());
                }
                case V1_EVENTS -> applyVersion1Events(input);
                case V1_SOURCE_RANGES ->
                    CountedOffsets.addRangesAndTruncate(state.getSenders(), readSender(input), input.readVarintArray());
                case V1_REGISTRATION ->
                    state.getHistory().setRegistration(History.readRegistration(input, Blocks.FIRST_FORMAT_VERSION));
                default -> throw new CorruptDataException("the log has a record of unknown type=" + type);
            }
        }
    }

    private void applyKeys(int keyCount, ByteReader section) throws IOException {
        if (keyReplay != null) {
            keyReplay.addSection(section, keyCount);
        } else {
            state.getCounts().getDictionary().readKeys(Sections.readSection(section), keyCount);
        }
    }

    private void readKeyIds(ByteReader input) {
        idCount = input.readVarintAsInt();
        input.readPackedInts(ids, idCount, input.readVarintAsInt());
    }

    private void applyRankingEvents(ByteReader input, boolean isVersion2) {
        List<@Nullable RankingCounts> rankings = new ArrayList<>();
        for (int count = isVersion2 ? 1 : input.readVarintAsInt(); count > 0; count--) {
            rankings.add(state.getCounts().findByNumber(input.readVarintAsInt()));
        }
        var eventCounts = new EventCounts(input.readVarint(), input.readVarint(), input.readVarint());
        events.readEvents(input, ids, idCount);
        if (isVersion2) {
            events.readVersion2Panes(input);
        } else {
            events.readTargets(input, rankings.size());
        }
        ProjectionBuffer buffer = null;
        for (RankingCounts ranking : rankings) {
            if (ranking != null) {
                ranking.addEventCounts(eventCounts);
                buffer = ranking.getBuffer();
            }
        }
        if (buffer != null) {
            events.addEventsTo(buffer, rankings, state.getRevision());
        }
    }

    private void applyVersion1Events(ByteReader input) {
        readKeyIds(input);
        state.advanceWatermark(idCount);
        RankingCounts ranking = requireNonNull(state.getCounts().findByNumber(0));
        int targetIndex = ranking.getBuffer().addTarget(Collections.singletonList(ranking), new long[1], idCount);
        ranking.getBuffer().addEvents(state.getWatermark(), targetIndex, ids, null, 0, idCount);
        ranking.addEventCounts(new EventCounts(idCount, 0, 0));
    }

    private void applyProducerBatch(ByteReader input, boolean hasTime) throws IOException {
        Sender producer = readSender(input);
        long watermark = state.getWatermark();
        var batch = new ProducerState.Batch(
                input.readLong(), watermark - input.readVarint() + 1, watermark, hasTime ? input.readVarint() : 0);
        SenderTable senders = state.getSenders();
        senders.putState(producer, new ProducerState(senders.getState(producer)).addBatch(batch));
    }

    private void applyRegistration(ByteReader input) {
        Registration registration = History.readRegistration(input, Blocks.FORMAT_VERSION);
        long first = input.readVarint();
        state.detectPurge(registration);
        state.detectRelabelling(registration, first);
        state.getHistory().setRegistration(registration);
        state.getCounts().applyCatalog(registration.getCountedRankings(), first);
        state.dropReassignedLogs();
    }

    private void applyPaneClose(int rankingNumber, long pane) {
        RankingCounts ranking = state.getCounts().findByNumber(rankingNumber);
        if (ranking != null) {
            ranking.closePane(pane, state.getWatermark());
        }
    }

    private void applyBackfillStep(int rankingNumber, long first, long priorTimeMs) {
        state.countBackfillStep();
        RankingCounts ranking = state.getCounts().findByNumber(rankingNumber);
        if (ranking != null) {
            ranking.lowerFirst(first, priorTimeMs);
        }
    }

    private void applyWindowDamage(ByteReader input) {
        RankingCounts ranking = state.getCounts().findByNumber(input.readVarintAsInt());
        WindowDamage damage = WindowDamage.readFrom(input);
        if (ranking != null) {
            ranking.addDamage(damage);
        }
    }

    private void applyMergeStep(long attemptId, long sequence) {
        state.getMerges().addStep(attemptId, sequence);
        if (sequence == 0) {
            state.getCounts().getRankings().forEach(RankingCounts::discardStagedPanes);
        }
    }

    private void applyMergeCommit(ByteReader input) {
        state.getMerges().readCommit(input);
        input.readVarint(); // The attempt is the only one with staged panes.
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            RankingCounts ranking = state.getCounts().findByNumber(input.readVarintAsInt());
            List<Coverage.MergedLog> logs = RankingTotals.readMergedLogs(input);
            if (ranking != null) {
                ranking.commitStagedPanes(logs);
            }
        }
        state.dropReassignedLogs();
    }

    private RankingCounts readRanking(ByteReader input) {
        return requireNonNull(state.getCounts().findByNumber(input.readVarintAsInt()));
    }

    private static Sender readSender(ByteReader input) {
        return Sender.fromBytes(input.readByteArray());
    }
}
