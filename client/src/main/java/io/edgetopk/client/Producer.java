package io.edgetopk.client;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.format.ByteArrays;
import io.edgetopk.client.format.KeyBatch;
import io.edgetopk.client.format.Rejection;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends keys to one site in batches, in the background. A retried batch counts once. Thread-safe.
 *
 * <p>A key is saved once {@link #flush} or {@link #close} has returned; until then it is only in memory. At most two
 * batches of about 1 MiB are held, and {@link #add} blocks while both are full. If the site refuses a batch or the retry
 * timeout expires, every later call throws that failure, and the batch in flight may or may not be saved.
 */
public final class Producer implements Closeable {
    private static final Duration DEFAULT_LINGER = Duration.ofMillis(10);

    private final SiteClient site;
    private final String producerId = "java-" + UUID.randomUUID();
    private final AtomicLong savedKeyCount = new AtomicLong();
    private final BatchQueue<Boolean> queue;
    private long sequence;

    public Producer(URI siteUrl, ClientOptions options) {
        this(siteUrl, options, DEFAULT_LINGER);
    }

    /** Starts the sender thread. A batch that is not full waits at most {@code linger} for more keys. */
    public Producer(URI siteUrl, ClientOptions options, Duration linger) {
        site = new SiteClient(siteUrl, options);
        queue = BatchQueue.start(linger, (batch, unusedCheckpoint) -> sendBatch(batch));
    }

    /**
     * Counts one event.
     *
     * @throws IllegalArgumentException if {@code key} is empty, has more than 8,192 bytes in UTF-8, or contains a line
     *     feed or an unpaired surrogate. The producer stays usable.
     */
    public void add(String key) throws IOException {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        // getBytes replaces an unpaired surrogate with '?', which would count another key.
        if (ByteArrays.find(bytes, 0, bytes.length, '?') < bytes.length
                && !key.equals(new String(bytes, StandardCharsets.UTF_8))) {
            throw new IllegalArgumentException(Rejection.KEY_NOT_UTF8.getDescription());
        }
        add(bytes, 0, bytes.length);
    }

    /** Counts one event whose key is the UTF-8 text {@code bytes[offset..offset+length)}. See {@link #add(String)}. */
    public void add(byte[] bytes, int offset, int length) throws IOException {
        queue.append(true, batch -> {
            Rejection rejection = batch.add(bytes, offset, length);
            if (rejection != null) {
                throw new IllegalArgumentException(rejection.getDescription());
            }
        });
    }

    /** Waits until the site has saved every key added before this call. */
    public void flush() throws IOException {
        queue.flush();
    }

    /** Returns the number of keys that the site has acknowledged. They are the first keys that were added. */
    public long getSavedKeyCount() {
        return savedKeyCount.get();
    }

    /** Flushes, then stops the background thread. */
    @Override
    public void close() throws IOException {
        try (queue) {
            flush();
        }
    }

    private void sendBatch(KeyBatch batch) throws IOException {
        IngestAck ack = site.send(producerId, ++sequence, batch.toByteArray());
        savedKeyCount.addAndGet(batch.getKeyCount() - ack.rejected());
    }
}
