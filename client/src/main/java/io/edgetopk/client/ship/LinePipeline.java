package io.edgetopk.client.ship;

import io.edgetopk.client.BatchQueue;
import io.edgetopk.client.format.ByteArrays;
import io.edgetopk.client.format.KeyBatch;
import io.edgetopk.client.format.KeyParser;
import io.edgetopk.client.format.Rejection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses the lines of one source on the caller's thread, and queues their keys for a {@link BatchSender}.
 *
 * @param <C> the type of a checkpoint
 */
final class LinePipeline<C> implements AutoCloseable {
    private static final int REPORTED_LINES_PER_CAUSE = 3;
    private static final int MAX_EXCERPT_LENGTH = 160;

    private final KeyParser parser;
    private final BatchSender<C> sender;
    private final BatchQueue<C> queue;
    private final ShipStatistics statistics;
    private final Consumer<String> noticeListener;
    private final KeyBatch parsedKeys = new KeyBatch();
    private boolean hasAcceptedLine;
    private boolean hasRejectedLine;

    LinePipeline(KeyParser parser, BatchSender<C> sender, ShipStatistics statistics, Consumer<String> noticeListener) {
        this.parser = parser;
        this.sender = sender;
        this.queue = BatchQueue.start(Duration.ZERO, sender);
        this.statistics = statistics;
        this.noticeListener = noticeListener;
    }

    /** Consumes the lines that {@code reader} has read. Their keys are held until {@link #commit}. */
    void parseLines(String sourceName, LineReader reader, boolean isFinal) {
        if (reader.continuesFinalLine()) {
            noticeListener.accept(sourceName + ":" + reader.getPosition().lineCount()
                    + ": the line was shipped before it was complete; its rest is ignored");
        }
        reader.consumeLines(isFinal, (bytes, start, end, lineNumber) -> {
            Rejection cause = addKey(bytes, start, end);
            hasRejectedLine |= cause != null;
            if (cause != null && statistics.addRejectedLine(cause) <= REPORTED_LINES_PER_CAUSE) {
                var excerpt =
                        new String(bytes, start, Math.min(end - start, MAX_EXCERPT_LENGTH), StandardCharsets.UTF_8);
                noticeListener.accept(
                        sourceName + ":" + lineNumber + ": rejected, " + cause.getDescription() + ": " + excerpt);
            }
        });
        hasAcceptedLine |= parsedKeys.getKeyCount() > 0;
    }

    /**
     * Queues the parsed keys together with {@code checkpoint}, which must be the position right after their lines. A run
     * with the wrong format rejects every line. It saves no position, so that it can be repeated.
     */
    void commit(C checkpoint) throws IOException {
        if (hasRejectedLine && !hasAcceptedLine) {
            return;
        }
        statistics.addAcceptedLines(parsedKeys.getKeyCount());
        queue.append(checkpoint, batch -> batch.addAll(parsedKeys));
        parsedKeys.clear();
    }

    void throwIfFailed() throws IOException {
        queue.throwIfFailed();
    }

    /** Waits until everything committed is acknowledged. */
    void finish() throws IOException {
        queue.flush();
        sender.finish();
    }

    @Override
    public void close() {
        queue.close();
    }

    private @Nullable Rejection addKey(byte[] bytes, int start, int end) {
        if (ByteArrays.find(bytes, start, end, '\r') < end) {
            return Rejection.LINE_HAS_CARRIAGE_RETURN;
        } else if (end - start > LineReader.MAX_LINE_LENGTH) {
            return Rejection.LINE_TOO_LONG;
        }
        Rejection cause = parser.parse(bytes, start, end);
        return cause != null
                ? cause
                : parsedKeys.add(parser.getKeyBuffer(), parser.getKeyOffset(), parser.getKeyLength());
    }
}
