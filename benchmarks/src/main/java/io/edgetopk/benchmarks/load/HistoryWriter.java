package io.edgetopk.benchmarks.load;

import io.edgetopk.client.api.Json;
import io.edgetopk.workload.history.HistoryEntry;
import io.edgetopk.workload.history.RunDescription;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history file: gzip-compressed JSON lines, a {@link HistoryHeader} and then entries or their {@link RowCodec rows}. It is flushed every
 * second, so the file of a killed process is readable up to then. Thread-safe.
 */
public final class HistoryWriter implements Consumer<HistoryEntry>, Closeable {
    private static final long FLUSH_INTERVAL_MS = 1000;
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path file;
    private final OutputStream output;
    private final RecentAnswers recentAnswers = new RecentAnswers();
    private final RowCodec rows = new RowCodec();
    private long nextFlushMs;

    /** @throws IOException if {@code file} exists */
    public HistoryWriter(Path file, @Nullable RunDescription run) throws IOException {
        this.file = file;
        OutputStream fileOutput = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
        output = new BufferedOutputStream(
                new GZIPOutputStream(fileOutput, BUFFER_BYTES, /* syncFlush= */ true), BUFFER_BYTES);
        writeLine(new HistoryHeader(HistoryHeader.FORMAT_VERSION, run));
        output.flush();
    }

    @Override
    public synchronized void accept(HistoryEntry entry) {
        try {
            if (entry instanceof HistoryEntry.Answer answer) {
                writeLine(recentAnswers.omitRepeatedContent(answer));
            } else {
                writeLine(Objects.requireNonNullElse(rows.encodeRow(entry), entry));
            }
            rows.advance(entry);
            if (entry.timeMs() >= nextFlushMs) {
                nextFlushMs = entry.timeMs() + FLUSH_INTERVAL_MS;
                output.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    private void writeLine(Object value) throws IOException {
        output.write(Json.toBytes(value));
        output.write('\n');
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
