package io.edgetopk.benchmarks.load;

import com.fasterxml.jackson.core.JsonParser;
import io.edgetopk.client.api.Json;
import io.edgetopk.workload.history.HistoryEntry;
import io.edgetopk.workload.history.RunDescription;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the file of a {@link HistoryWriter}. */
final class HistoryReader implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryReader.class);
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path file;
    private final JsonParser parser;
    private final HistoryHeader header;
    private final RecentAnswers recentAnswers = new RecentAnswers();
    private final RowCodec rows = new RowCodec();

    HistoryReader(Path file) throws IOException {
        this.file = file;
        InputStream input = Files.newInputStream(file);
        try {
            parser = Json.MAPPER.createParser(new GZIPInputStream(input, BUFFER_BYTES));
            header = parser.readValueAs(HistoryHeader.class);
            if (header == null || header.formatVersion() != HistoryHeader.FORMAT_VERSION) {
                throw new IOException("expected format_version=" + HistoryHeader.FORMAT_VERSION);
            }
        } catch (IOException e) {
            input.close();
            throw new IOException(file + " is not a history file of this release", e);
        }
    }

    Path getFile() {
        return file;
    }

    @Nullable
    RunDescription getRun() {
        return header.run();
    }

    /** Returns null at the end of the file. */
    @Nullable
    HistoryEntry readEntry() throws IOException {
        try {
            if (parser.nextToken() == null) {
                return null;
            }
            HistoryEntry entry = parser.isExpectedStartArrayToken()
                    ? rows.decodeRow(parser.readValueAs(long[].class))
                    : parser.readValueAs(HistoryEntry.class);
            rows.advance(entry);
            return entry instanceof HistoryEntry.Answer answer ? recentAnswers.restoreContent(answer) : entry;
        } catch (IOException e) {
            // Jackson wraps an exception that occurs inside an array.
            if (e instanceof EOFException || e.getCause() instanceof EOFException) {
                LOG.warn("{} is truncated, as by a killed process; using its complete entries", file);
                return null;
            }
            throw new IOException("cannot read " + file, e);
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
