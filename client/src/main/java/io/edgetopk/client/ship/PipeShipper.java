package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.LineReader.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Ships an input that cannot be read again, as a stream of its own. */
final class PipeShipper implements BatchSender.Target {
    private final SiteClient site;
    private final String name;
    private final ShipSettings settings;
    private final String streamId = UUID.randomUUID().toString();
    private String processId = "";
    private long siteOffset;
    private long resumeOffset;

    PipeShipper(SiteClient site, String name, ShipSettings settings) {
        this.site = site;
        this.name = name;
        this.settings = settings;
    }

    void shipToEnd(InputStream input, BatchSender sender, BooleanSupplier isStopped) throws IOException {
        readPosition(); // Fails on a wrong URL or token before any input is consumed.
        var pipe = new PipeReader(input, isStopped);
        var reader = new LineReader(pipe, ReadPosition.START, settings.format());
        try {
            for (boolean hasChunk = true; hasChunk; ) {
                hasChunk = reader.readChunk();
                boolean isShipped = false;
                while (!isShipped) {
                    isShipped = sender.shipLines(name, reader, !hasChunk, this);
                }
            }
        } catch (InvalidContentException e) {
            long lineCount = reader.getPosition().lineCount();
            throw lineCount == 0 ? e : new IOException(e.getMessage() + " after line " + lineCount);
        } finally {
            pipe.stop();
        }
    }

    @Override
    public long getResumeOffset() {
        return resumeOffset;
    }

    @Override
    public long getSiteOffset() {
        return siteOffset;
    }

    @Override
    public @Nullable IngestAck sendBatch(Batch batch, boolean hasRecords) throws IOException {
        try {
            IngestAck ack = BatchSender.sendRange(site, processId, streamId, siteOffset, batch);
            siteOffset = batch.endPosition().offset();
            resumeOffset = siteOffset;
            return ack;
        } catch (ApiException e) {
            if (!BatchSender.isPositionStale(e)) {
                throw e;
            }
            readPosition();
            return null;
        }
    }

    private void readPosition() throws IOException {
        StreamPositions answer = SiteSession.queryPosition(site, streamId);
        long offset = answer.positions().get(0).offset();
        if (offset < siteOffset) {
            settings.reportNotice(
                    name + ": the site has lost lines that it had acknowledged, and they cannot be read again");
        }
        processId = answer.processId();
        siteOffset = offset;
        resumeOffset = Math.max(resumeOffset, offset);
    }
}
