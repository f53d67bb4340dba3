package io.edgetopk.client.ship;

import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Parses inputs as a site would, and sends and saves nothing. */
public final class DryRun {
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final RecordListener listener;

    public interface RecordListener {
        /** {@code record} is valid during the call. */
        void handleRecord(String name, long lineNumber, ParsedRecord record);
    }

    public DryRun(ShipSettings settings, RecordListener listener) {
        this.settings = settings;
        this.statistics = new ShipStatistics(settings.noticeListener());
        this.listener = listener;
    }

    public ShipStatistics.Snapshot getStatistics() {
        return statistics.getSnapshot();
    }

    /** Reads {@code input}, which can be compressed, from its start to its end. */
    public void parseInput(String name, InputStream input) throws IOException {
        try (var content = new InputDecoder(input)) {
            var reader = new LineReader(content::read, ReadPosition.START, settings.format());
            for (boolean hasChunk = true; hasChunk; ) {
                hasChunk = reader.readChunk();
                reader.consumeBatches(!hasChunk, batch -> parseBatch(name, batch));
            }
        }
    }

    /** Reads about the first 10,000 records of a topic. */
    public void parseTopic(KafkaSettings kafka) throws IOException {
        parseInput(kafka.topic(), KafkaSource.readSample(kafka, settings.format()));
    }

    private void parseBatch(String name, Batch batch) {
        statistics.addSkippedBatch(name, batch);
        new RecordReader(batch.format(), List.of())
                .readLines(batch.bytes(), batch.start(), batch.end(), new RecordHandler() {
                    @Override
                    public void handleRecord(int line, ParsedRecord record) {
                        statistics.addCountedLines(1);
                        listener.handleRecord(name, batch.startPosition().lineCount() + line, record);
                    }

                    @Override
                    public void handleRejection(int line, Rejection cause) {
                        statistics.addRejectedLine(name, batch, line, cause.getDescription());
                    }
                });
    }
}
