package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.ship.LineReader.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of one log, one batch at a time. Each batch is a range of a stream whose position the site holds, so
 * no retry counts twice. Not thread-safe.
 */
final class BatchSender {
    /** A limit on requests below this size is an error of configuration, as it would reject ordinary lines. */
    static final int MIN_BATCH_SIZE = 4096;

    /** The stream of one input. */
    interface Target {
        /** Returns the offset before which no line is sent. */
        long getResumeOffset();

        long getSiteOffset();

        /** Notes that no line before {@code offset} can count with the present options, without moving the stream. */
        default void saveRejectedOffset(long offset) throws IOException {}

        /** Returns null if the site has another position. The caller then reads it, and sends the rest. */
        @Nullable
        IngestAck sendBatch(Batch batch, boolean hasRecords) throws IOException;
    }

    private final SiteClient site;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final FormatCheck formatCheck;
    private final PatternCheck patternCheck;
    private final boolean hasEarlierLines;
    private boolean hasNewOptions;
    private int maxBatchSize = LineReader.MAX_BATCH_SIZE;
    private boolean hasCountedLine;
    private boolean hasRejectedLine;

    BatchSender(
            SiteClient site,
            String name,
            @Nullable String previousFormat,
            ShipSettings settings,
            ShipStatistics statistics) {
        this(site, name, previousFormat, new PatternCheck(false), settings, statistics);
    }

    /** @param previousFormat the query with which lines of this log were last counted, if that is known */
    BatchSender(
            SiteClient site,
            String name,
            @Nullable String previousFormat,
            PatternCheck patternCheck,
            ShipSettings settings,
            ShipStatistics statistics) {
        this.patternCheck = patternCheck;
        hasEarlierLines = previousFormat != null && !previousFormat.isEmpty();
        this.site = site;
        this.settings = settings;
        this.statistics = statistics;
        String format = settings.format().toQuery();
        hasNewOptions = !format.equals(previousFormat);
        formatCheck = new FormatCheck(hasNewOptions);
        if (hasNewOptions && hasEarlierLines) {
            settings.reportNotice(name + ": the format or key has changed. The lines that were shipped stay counted as "
                    + previousFormat + ", and only new lines count as " + format);
        }
    }

    static IngestAck sendRange(SiteClient site, String processId, String streamId, long startOffset, Batch batch)
            throws IOException {
        ByteBuffer lines = ByteBuffer.wrap(batch.bytes(), batch.start(), batch.getSize());
        String query =
                batch.getSize() == 0 ? SiteClient.KEYS_QUERY : batch.format().toQuery();
        return site.sendRange(
                processId, streamId, startOffset, batch.endPosition().offset(), query, lines);
    }

    static boolean isPositionStale(ApiException refusal) {
        return refusal.getErrorCode().equals("position_mismatch")
                || refusal.getErrorCode().equals("other_process");
    }

    /** Ships and consumes the complete lines that {@code reader} has read. Returns false if the position must be read again. */
    boolean shipLines(String name, LineReader reader, boolean isFinal, Target target) throws IOException {
        while (reader.skipLines(target.getResumeOffset())) {
            Batch batch = reader.peekBatch(maxBatchSize, isFinal);
            if (batch == null) {
                boolean isAhead = reader.getPosition().hasContent()
                        && reader.getPosition().offset() > target.getSiteOffset();
                // A path that has never had a line of its pattern's format, such as an error log, lacks nothing.
                if (isAhead && !canAdvance() && !hasEarlierLines && patternCheck.isConfirmedFor(this)) {
                    target.saveRejectedOffset(reader.getPosition().offset());
                }
                return !isAhead || !canAdvance() || target.sendBatch(reader.createEmptyBatch(), false) != null;
            } else if (batch.getSize() == 0) {
                hasRejectedLine |= batch.getLineCount() > 0;
                statistics.addSkippedBatch(name, batch);
                reader.consumeBatch(batch);
            } else if (!sendBatch(name, reader, batch, target)) {
                return false;
            }
        }
        return true;
    }

    /** A run with the wrong format rejects every line. It moves no stream, not even with a header, so that it can be repeated. */
    private boolean canAdvance() {
        return hasCountedLine || !hasRejectedLine;
    }

    private boolean sendBatch(String name, LineReader reader, Batch batch, Target target) throws IOException {
        if (!settings.allowsMismatches()) {
            if (batch.problem() != null) {
                throw new IOException("line " + (batch.startPosition().lineCount() + 1) + ": " + batch.problem()
                        + ". If it is a header, continue with --allow-mismatches; otherwise remove it");
            }
            if (!patternCheck.isConfirmedFor(this)) {
                formatCheck.checkBatch(batch);
                if (hasNewOptions) { // A new ranking must not stop a restart.
                    RankingCheck.checkBatch(site, batch);
                }
            }
        }
        FormatCheck.Counts counts = hasCountedLine ? null : FormatCheck.countLines(batch);
        if (counts != null && counts.validCount() + counts.rejectedCount() == 0 && !canAdvance()) {
            reader.consumeBatch(batch);
            return true;
        }
        statistics.addPendingLines(batch.getLineCount());
        try {
            IngestAck ack = target.sendBatch(batch, counts == null || counts.validCount() > 0);
            statistics.addPendingLines(-batch.getLineCount());
            if (ack == null) {
                // An earlier attempt can have been saved.
                statistics.addCountedLines(
                        target.getResumeOffset() >= batch.endPosition().offset() ? batch.getLineCount() : 0);
                return false;
            }
            statistics.addAcknowledgedBatch(name, batch, ack);
            hasCountedLine |= ack.watermark() >= ack.first();
            hasNewOptions &= !hasCountedLine;
            if (hasCountedLine) {
                patternCheck.noteCountedLine(this);
            }
        } catch (ApiException e) {
            statistics.addPendingLines(e.isRetryable() ? 0 : -batch.getLineCount());
            if (e.getStatusCode() == 413 && batch.getSize() >= 2 * MIN_BATCH_SIZE) {
                maxBatchSize = batch.getSize() / 2;
                settings.reportNotice(name + ": HTTP 413 for a batch of " + batch.getSize()
                        + " bytes; continuing with at most " + maxBatchSize);
                return true;
            } else if (!e.getErrorCode().equals("invalid_records")) {
                throw e;
            }
            statistics.addRejectedLines(name, batch, e.readBody(IngestAck.class));
            hasRejectedLine = true;
        }
        reader.consumeBatch(batch);
        return true;
    }
}
