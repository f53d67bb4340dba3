package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.client.ship.StateFile.State;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of one source, one at a time, so that each counts once. Not thread-safe.
 *
 * <p>Invariant: the cursors before and after a batch are in the state file, with its sequence, before it is sent. After a
 * crash, {@link SiteClient#cancelBatch} tells which of the two holds. That needs no copy of the lines, and does not depend
 * on the options or the batch boundaries being the same. A {@link PendingBatchFile} only saves reading them again.
 */
final class BatchSender {
    /** A limit on requests below this size is an error of configuration, as it would reject ordinary lines. */
    private static final int MIN_BATCH_SIZE = 4096;

    private final SiteClient site;
    private final String source;
    private final @Nullable StateFile stateFile;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final FormatCheck formatCheck = new FormatCheck();

    /** The state after the last batch with a known outcome. */
    private State state;

    private @Nullable PendingBatchFile batchFile;
    private boolean isStateSaved;
    private boolean hasPendingRecord;
    private int maxBatchSize = LineReader.MAX_BATCH_SIZE;
    private boolean hasCountedLine;
    private boolean hasRejectedLine;

    /** {@code stateFile} is null for a source that cannot be read again. */
    BatchSender(
            SiteClient site,
            String source,
            @Nullable StateFile stateFile,
            ShipSettings settings,
            ShipStatistics statistics) {
        this.site = site;
        this.source = source;
        this.stateFile = stateFile;
        this.settings = settings;
        this.statistics = statistics;
        this.state = new State(source, null, createProducerId(), 0, List.of());
    }

    /** Keeps a copy of each batch until it is acknowledged, for a source whose files can vanish. */
    void enableBatchCopies() {
        batchFile = stateFile == null ? null : new PendingBatchFile(stateFile);
    }

    /** Settles the batch that an earlier run left in flight, and returns the resulting state, or null if there was no run. */
    @Nullable
    State recoverState() throws IOException {
        StateFile.Content content = stateFile == null ? null : stateFile.load();
        if (content == null) {
            return null;
        }
        isStateSaved = true;
        state = Objects.requireNonNullElse(content.confirmed(), state);
        byte[] body = content.version3Body();
        try {
            if (stateFile != null && content.pending() != null) {
                // After a failed sync the record can be in the page cache only, and its sequence is about to be used
                // up.
                stateFile.saveAndSync(content.confirmed(), content.pending());
                if (!resendBatch(content.pending())) {
                    cancelBatch(content.pending());
                }
            } else if (body.length > 0) {
                site.sendLines(
                        getLogId(), state.producerId(), state.sequence(), SiteClient.KEYS_QUERY, body, 0, body.length);
            }
        } catch (ApiException e) {
            handleRefusal(e);
        }
        if (body.length > 0) {
            saveState(state);
        }
        return state;
    }

    /** Returns an id that the source keeps across runs. */
    String getProducerId() {
        return state.producerId();
    }

    /** Returns the options with which lines were last counted. */
    @Nullable
    String getFormat() {
        return state.format();
    }

    /** Takes the options of the log that this source continues, which then are not new. */
    void inheritFormat(@Nullable String format) {
        if (!isStateSaved) {
            state = new State(source, format, state.producerId(), state.sequence(), state.cursors());
        }
    }

    void reportChangedFormat() {
        if (state.format() != null && !state.format().equals(settings.format().toQuery())) {
            settings.reportNotice(source
                    + ": the format or key has changed. The lines that were shipped stay counted as " + state.format()
                    + ", and only new lines count as " + settings.format().toQuery());
        }
    }

    /**
     * Ships and consumes the complete lines that {@code reader} has read.
     *
     * @param cursorsAt gives the source's cursors for a position of {@code reader}
     */
    void shipLines(String name, LineReader reader, boolean isFinal, Function<ReadPosition, List<FileCursor>> cursorsAt)
            throws IOException {
        for (Batch batch = reader.peekBatch(maxBatchSize, isFinal);
                batch != null;
                batch = reader.peekBatch(maxBatchSize, isFinal)) {
            List<FileCursor> cursors = cursorsAt.apply(batch.endPosition());
            if (batch.getSize() == 0) {
                hasRejectedLine |= batch.getLineCount() > 0;
                statistics.addSkippedBatch(name, batch);
                saveCursors(cursors);
            } else if (!sendBatch(name, batch, cursors)) {
                continue;
            }
            reader.consumeBatch(batch);
        }
    }

    /** A run with the wrong format rejects every line. It saves no position, so that it can be repeated. */
    void saveCursors(List<FileCursor> cursors) throws IOException {
        var next = new State(source, state.format(), state.producerId(), state.sequence(), cursors);
        if ((hasCountedLine || !hasRejectedLine) && !(isStateSaved && next.equals(state))) {
            saveState(next);
        }
    }

    /** Records that no batch is in flight. */
    void finish() throws IOException {
        if (hasPendingRecord) {
            saveState(state);
        }
        if (batchFile != null) {
            batchFile.deleteFile();
        }
    }

    /** Returns false if there is no copy of the batch, the options have changed, or the site refuses it. */
    private boolean resendBatch(State pending) throws IOException {
        PendingBatchFile.Request request = batchFile == null ? null : batchFile.loadRequest(pending);
        if (request == null || !settings.format().toQuery().equals(pending.format())) {
            return false;
        }
        try {
            byte[] body = request.body();
            IngestAck ack = site.sendLines(
                    getLogId(), pending.producerId(), pending.sequence(), request.query(), body, 0, body.length);
            statistics.addCountedLines(ack.duplicate() ? 0 : ack.watermark() - ack.first() + 1);
        } catch (ApiException e) {
            if (e.isRetryable()) {
                throw e;
            }
            return false;
        }
        saveState(pending);
        return true;
    }

    /** Returns false if the lines have to be sent again. */
    private boolean sendBatch(String name, Batch batch, List<FileCursor> cursors) throws IOException {
        if (!settings.allowsMismatches()) {
            formatCheck.checkBatch(batch);
            if (!settings.format().toQuery().equals(state.format())) { // A new ranking must not stop a restart.
                RankingCheck.checkBatch(site, batch);
            }
        }
        // The site acknowledges a header or an empty line under any options, so that confirms neither them nor a
        // position.
        boolean confirmsOptions = hasCountedLine || FormatCheck.hasRecord(batch);
        var next = new State(
                source,
                confirmsOptions ? settings.format().toQuery() : state.format(),
                state.producerId(),
                state.sequence() + 1,
                confirmsOptions || !hasRejectedLine ? cursors : state.cursors());
        if (batchFile != null && confirmsOptions) {
            batchFile.saveBatch(next, batch);
        }
        if (stateFile != null) {
            stateFile.saveAndSync(isStateSaved ? state : null, next);
            hasPendingRecord = true;
        }
        statistics.addPendingLines(batch.getLineCount());
        IngestAck ack;
        try {
            ack = site.sendLines(
                    getLogId(),
                    next.producerId(),
                    next.sequence(),
                    batch.format().toQuery(),
                    batch.bytes(),
                    batch.start(),
                    batch.end());
        } catch (ApiException e) {
            statistics.addPendingLines(e.isRetryable() ? 0 : -batch.getLineCount());
            return handleRefusedBatch(name, batch, next, e);
        }
        statistics.addPendingLines(-batch.getLineCount());
        statistics.addAcknowledgedBatch(name, batch, ack);
        hasCountedLine |= ack.watermark() >= ack.first();
        state = next;
        isStateSaved = true;
        return true;
    }

    /** Returns false if the lines have to be sent again. */
    private boolean handleRefusedBatch(String name, Batch batch, State next, ApiException refusal) throws IOException {
        boolean isInvalid = refusal.getErrorCode().equals("invalid_records");
        boolean isTooLarge = refusal.getStatusCode() == 413 && batch.getSize() >= 2 * MIN_BATCH_SIZE;
        if (isTooLarge) {
            maxBatchSize = batch.getSize() / 2;
            settings.reportNotice(name + ": HTTP 413 for a batch of " + batch.getSize()
                    + " bytes; continuing with at most " + maxBatchSize);
        }
        try {
            if (!isInvalid && !isTooLarge) {
                throw refusal;
            } else if (!cancelBatch(
                    next)) { // An earlier attempt was saved, under another limit or with other rankings.
                statistics.addCountedLines(batch.getLineCount());
                return true;
            }
        } catch (ApiException e) {
            handleRefusal(e);
            return false;
        }
        if (isInvalid) {
            statistics.addRejectedLines(name, batch, refusal.readBody(IngestAck.class));
            hasRejectedLine = true;
            saveCursors(next.cursors());
        }
        return isInvalid;
    }

    /** Returns false if the site had saved the batch that leads to {@code pending}. */
    private boolean cancelBatch(State pending) throws IOException {
        boolean isCancelled = site.cancelBatch(getLogId(), pending.producerId(), pending.sequence());
        saveState(
                isCancelled
                        ? new State(
                                state.source(),
                                state.format(),
                                pending.producerId(),
                                pending.sequence(),
                                state.cursors())
                        : pending);
        return isCancelled;
    }

    /** Returns normally if sending can continue. */
    private void handleRefusal(ApiException refusal) throws IOException {
        switch (refusal.getErrorCode()) {
            case "sequence_gap" -> { // The site lacks the preceding batch, so it cannot have this one.
                settings.reportNotice(source + ": the site's log was rolled back, and lost lines that it had counted");
                saveState(new State(state.source(), state.format(), createProducerId(), 0, state.cursors()));
            }
            case "sequence_conflict", "sequence_too_old" -> {
                finish(); // The next run must not take the conflict for proof that this batch was saved.
                throw new IOException(
                        (stateFile == null ? source : stateFile.getPath())
                                + " is behind the site's log: it was restored or copied",
                        refusal);
            }
            case "other_log" ->
                throw new IOException(
                        "the site has a new, empty log; the next run sends it the file from the start", refusal);
            case "invalid_parameter" ->
                throw new IOException("the site may be older than this shipper; upgrade the site first", refusal);
            default -> throw refusal;
        }
    }

    private void saveState(State next) throws IOException {
        if (stateFile != null) {
            stateFile.saveAndSync(next, null);
        }
        state = next;
        isStateSaved = true;
        hasPendingRecord = false;
    }

    /** The state file describes one log, so a batch that reached another would be sent to it again by the next run. */
    private @Nullable String getLogId() {
        return stateFile == null ? null : stateFile.getLogId();
    }

    private static String createProducerId() {
        return "ship-" + UUID.randomUUID();
    }
}
