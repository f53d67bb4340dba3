package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.BatchQueue;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.format.KeyBatch;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of one source so that each counts once.
 *
 * <p>Invariant: a batch is in the state file, with its sequence and the checkpoint after it, before it is sent. After a
 * crash the same bytes are sent again, which the site counts only if it had not, and reading resumes at the checkpoint.
 * Recovery therefore does not depend on the input file, the options or the batch boundaries being the same.
 *
 * @param <C> the type of a checkpoint
 */
final class BatchSender<C> implements BatchQueue.Handler<C> {
    private static final byte[] NO_BODY = {};

    private final SiteClient site;
    private final String source;
    private final @Nullable StateFile<C> stateFile;
    private final ShipStatistics statistics;
    private final Consumer<String> noticeListener;
    private StateFile.@Nullable State<C> state;
    private boolean hasSavedBody;

    /** {@code stateFile} is null for a source that cannot be read again. */
    BatchSender(
            SiteClient site,
            String source,
            @Nullable StateFile<C> stateFile,
            ShipStatistics statistics,
            Consumer<String> noticeListener) {
        this.site = site;
        this.stateFile = stateFile;
        this.statistics = statistics;
        this.noticeListener = noticeListener;
        this.source = source;
    }

    /** Completes the batch that an earlier run left pending. Returns its checkpoint, or null if there was no run. */
    @Nullable
    C recover() throws IOException {
        StateFile.Content<C> content = stateFile == null ? null : stateFile.load();
        if (content == null) {
            return null;
        }
        state = content.state();
        hasSavedBody = content.pendingBody().length > 0;
        if (hasSavedBody) {
            IngestAck ack = send(state, content.pendingBody());
            if (!ack.duplicate()) {
                long keyCount = ack.watermark() - ack.first() + 1;
                noticeListener.accept(source + ": counted " + keyCount + " lines that an earlier run had read");
            }
        }
        return content.state().checkpoint();
    }

    @Override
    public void handleBatch(KeyBatch batch, C checkpoint) throws IOException {
        boolean hasKeys = batch.getKeyCount() > 0;
        String producerId = state == null ? createProducerId() : state.producerId();
        long sequence = (state == null ? 0 : state.sequence()) + (hasKeys ? 1 : 0);
        var nextState = new StateFile.State<>(source, producerId, sequence, checkpoint);
        if (hasKeys) {
            byte[] body = batch.toByteArray();
            save(nextState, body);
            statistics.addAcknowledgedBatch(
                    batch.getKeyCount(), send(nextState, body).rejected());
        } else if (!nextState.equals(state)) {
            save(nextState, NO_BODY);
        }
    }

    /** Removes the last batch, which must be acknowledged, from the state file. */
    void finish() throws IOException {
        if (state != null && hasSavedBody) {
            save(state, NO_BODY);
        }
    }

    private void save(StateFile.State<C> nextState, byte[] pendingBody) throws IOException {
        state = nextState;
        if (stateFile != null) {
            stateFile.saveAndSync(nextState, pendingBody);
            hasSavedBody = pendingBody.length > 0;
        }
    }

    private IngestAck send(StateFile.State<C> saved, byte[] body) throws IOException {
        // The state file describes one log, so a batch that reached another would be sent to it again by the next run.
        String logId = stateFile == null ? null : stateFile.getLogId();
        try {
            return site.sendToLog(logId, saved.producerId(), saved.sequence(), body);
        } catch (ApiException e) {
            if (e.getStatusCode() != 409 || stateFile == null) {
                throw e;
            } else if (e.getErrorCode().equals("other_log")) {
                throw new IOException(
                        "the site has a new, empty log; the next run sends it the file from the start", e);
            } else if (!e.getErrorCode().equals("sequence_gap")) {
                throw new IOException(stateFile.getPath() + " is behind the site's log: it was restored or copied", e);
            }
        }
        // The site lacks the preceding batch, so it cannot have this one.
        noticeListener.accept(source + ": the site's log was rolled back, and lost lines that it had counted");
        var restarted = new StateFile.State<>(source, createProducerId(), 1, saved.checkpoint());
        save(restarted, body);
        return site.sendToLog(logId, restarted.producerId(), restarted.sequence(), body);
    }

    private static String createProducerId() {
        return "ship-" + UUID.randomUUID();
    }
}
