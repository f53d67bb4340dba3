package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.dedup.SenderTable;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.retained.MistimedRecords;
import io.edgetopk.site.storage.table.KeyHasher;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/** The state that a snapshot and the log after it determine. {@link LogRecords} changes it. */
final class StoreState implements Closeable {
    static final String SENDER_RUN_PREFIX = "senders-";

    private final long logId;
    private final long hashSeed;
    private final History history = new History();
    private final MergeState merges = new MergeState();
    private final Counts counts;
    private final SenderTable senders;
    private final Set<SenderIdentity> reportingSenders = new LinkedHashSet<>();
    private long watermark;
    private BatchTimes batchTimes = BatchTimes.NONE;
    private long maxEventTimeMs;
    private boolean hasPurgedQueries;

    /** In all rankings. It tells apart the cuts of one watermark. */
    private long backfillStepCount;

    private MistimedRecords mistimedRecords = MistimedRecords.NONE;

    /** No earlier position has one of the unchecked {@link #batchTimes}. */
    private long firstUncheckedPosition = 1;

    /** The positions up to this one were saved with other labels. */
    private long relabelledWatermark;

    StoreState(StoreDirectory directory, PageMemory memory, long logId, long hashSeed) {
        this.logId = logId;
        this.hashSeed = hashSeed;
        var hasher = new KeyHasher(hashSeed);
        counts = new Counts(directory, memory, hasher);
        senders = new SenderTable(directory, SENDER_RUN_PREFIX, hasher);
    }

    long getLogId() {
        return logId;
    }

    long getHashSeed() {
        return hashSeed;
    }

    History getHistory() {
        return history;
    }

    MergeState getMerges() {
        return merges;
    }

    Counts getCounts() {
        return counts;
    }

    /** Returns false if the site has lost the labels of {@code ranking}, which then keeps its counts and takes no more. */
    boolean isSelectedBy(RankingCounts ranking) {
        return ranking.getDefinition()
                .selectsSite(history.getRegistration().map(Registration::labels).orElse(Labels.NONE));
    }

    /** Drops the counts of the merged logs that the saved catalog gives to another receiver. */
    void dropReassignedLogs() {
        history.getRegistration()
                .ifPresent(saved -> merges.dropReassignedLogs(saved.catalog(), logId, counts.getRankings()));
    }

    /** Call before the history takes {@code next}. The earlier registrations have the queries, whose conditions are retained values. */
    void detectPurge(Registration next) {
        hasPurgedQueries |= history.getRegistration()
                .flatMap(saved -> saved.catalog().findRetention())
                .filter(retention -> !next.catalog().containsId(retention.id()))
                .isPresent();
    }

    /** Returns true if the log has a deleted ranking or purged queries, which only a snapshot erases. */
    boolean hasDataToErase() {
        return counts.hasDeletedRankings() || hasPurgedQueries;
    }

    void handleSnapshotStarted() {
        hasPurgedQueries = false;
    }

    SenderTable getSenders() {
        return senders;
    }

    /** Returns the senders that report their lag, as a mutable set. */
    Set<SenderIdentity> getReportingSenders() {
        return reportingSenders;
    }

    BatchTimes getBatchTimes() {
        return batchTimes;
    }

    void setBatchTimes(BatchTimes times) {
        batchTimes = times;
        raiseMaxEventTime(times.getMaxTimeMs());
    }

    /** Returns an upper bound on the times of all events, or 0 if the log has no times. Unlike the batch times, it never decreases. */
    long getMaxEventTimeMs() {
        return maxEventTimeMs;
    }

    void raiseMaxEventTime(long timeMs) {
        maxEventTimeMs = Math.max(maxEventTimeMs, timeMs);
    }

    void countBackfillStep() {
        backfillStepCount++;
    }

    /** Returns the number from which on cuts include the events that are added now. */
    long getRevision() {
        return watermark + backfillStepCount;
    }

    Cut sealCut(RankingCounts ranking) {
        return ranking.sealCut(watermark, backfillStepCount);
    }

    /** Returns the last position that no backfill may add to {@code ranking}. */
    long getBackfillLimit(RankingCounts ranking) {
        return Math.max(
                mistimedRecords.getLastPosition(),
                ranking.getDefinition().siteLabels().isEmpty() ? 0 : relabelledWatermark);
    }

    MistimedRecords getMistimedRecords() {
        return mistimedRecords;
    }

    long getFirstUncheckedPosition() {
        return firstUncheckedPosition;
    }

    void markUncheckedStart() {
        firstUncheckedPosition = watermark + 1;
    }

    void markMistimed(MistimedRecords.Range range) {
        mistimedRecords = mistimedRecords.addRange(range);
    }

    /** Returns a bound on the true times of the positions before some point, whose given times are at most {@code priorTimeMs}. */
    long widenPriorTime(long priorTimeMs) {
        return mistimedRecords.ranges().stream()
                .mapToLong(MistimedRecords.Range::untilMs)
                .reduce(priorTimeMs, Math::max);
    }

    /** Call before the history takes {@code next}, which applies from the position {@code first} on. */
    void detectRelabelling(Registration next, long first) {
        if (history.getRegistration()
                .filter(saved -> !saved.labels().equals(next.labels()))
                .isPresent()) {
            relabelledWatermark = first - 1;
        }
    }

    void writeBackfillState(ByteWriter output) {
        output.writeVarint(backfillStepCount);
        mistimedRecords.writeTo(output);
        output.writeVarint(firstUncheckedPosition);
        output.writeVarint(relabelledWatermark);
    }

    void readBackfillState(ByteReader input, int formatVersion) {
        backfillStepCount = input.readVarint();
        if (formatVersion == 4) {
            markMistimed(MistimedRecords.createVersion4Range(input.readVarint(), input.readVarint()));
        } else {
            mistimedRecords = MistimedRecords.readFrom(input);
            firstUncheckedPosition = input.readVarint();
        }
        relabelledWatermark = input.readVarint();
    }

    long getWatermark() {
        return watermark;
    }

    void advanceWatermark(long eventCount) {
        watermark += eventCount;
    }

    @Override
    public void close() throws IOException {
        try (counts) {
            senders.getRuns().close();
        }
    }
}
