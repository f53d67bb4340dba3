package io.edgetopk.client;

import io.edgetopk.client.api.Json;
import io.edgetopk.records.LogFormat;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to one site, with the batching and the guarantees of a {@link Producer}. Each ranking takes its key, its
 * filter and its weight from their fields. Thread-safe.
 */
public final class RecordProducer implements Closeable {
    private final LineSender sender;
    private final BatchQueue queue;

    /**
     * Starts the sender thread.
     *
     * @param keyFields the fields that are joined into the field {@code key}, or empty to take that field as it is
     * @param timeField the field with the event time, or null for the time of the acknowledgement
     */
    public RecordProducer(URI siteUrl, ClientOptions options, List<String> keyFields, @Nullable String timeField) {
        var parameters = new HashMap<>(Map.of("format", "json"));
        if (!keyFields.isEmpty()) {
            parameters.put("key_field", String.join(",", keyFields));
        }
        if (timeField != null) {
            parameters.put("time_field", timeField);
        }
        sender = new LineSender(
                new SiteClient(siteUrl, options),
                LogFormat.fromParameters(parameters).toQuery());
        queue = BatchQueue.start(sender, BatchQueue.DEFAULT_LINGER);
    }

    /** Counts one event. The values are strings, numbers, instances of {@link java.time.Instant}, or nested maps. */
    public void add(Map<String, ?> fields) throws IOException {
        byte[] json = Json.toBytes(fields);
        queue.appendLine(json, 0, json.length);
    }

    /** Waits until the site has saved or rejected every record added before this call. */
    public void flush() throws IOException {
        queue.flush();
    }

    public long getSavedRecordCount() {
        return sender.getSavedCount();
    }

    /** Returns the number of records that the site has rejected, for a missing or invalid key field or an invalid time. */
    public long getRejectedRecordCount() {
        return sender.getRejectedCount();
    }

    /** Flushes, then stops the background thread. */
    @Override
    public void close() throws IOException {
        queue.close();
    }
}
