package io.edgetopk.client;

import io.edgetopk.records.ByteArrays;
import io.edgetopk.records.KeyValidator;
import io.edgetopk.records.Rejection;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Sends keys to one site in batches, in the background. A retried batch counts once. Thread-safe.
 *
 * <p>A key is saved once {@link #flush} or {@link #close} has returned; until then it is only in memory. At most two
 * batches of about 1 MiB are held, and {@link #add} blocks while both are full. If the site refuses a batch or the retry
 * timeout expires, every later call throws that failure, and the batch in flight may or may not be saved.
 */
public final class Producer implements Closeable {
    private static final ThreadLocal<KeyValidator> VALIDATOR = ThreadLocal.withInitial(KeyValidator::new);

    private final LineSender sender;
    private final BatchQueue queue;

    public Producer(URI siteUrl, ClientOptions options) {
        this(siteUrl, options, BatchQueue.DEFAULT_LINGER);
    }

    /** Starts the sender thread. A batch that is not full waits at most {@code linger} for more keys. */
    public Producer(URI siteUrl, ClientOptions options, Duration linger) {
        sender = new LineSender(new SiteClient(siteUrl, options), SiteClient.KEYS_QUERY);
        queue = BatchQueue.start(sender, linger);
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
        Rejection rejection = VALIDATOR.get().validateKey(bytes, offset, offset + length);
        if (rejection != null) {
            throw new IllegalArgumentException(rejection.getDescription());
        }
        queue.appendLine(bytes, offset, offset + length);
    }

    /** Waits until the site has saved every key added before this call. */
    public void flush() throws IOException {
        queue.flush();
    }

    /** Returns the number of keys that the site has acknowledged. They are the first keys that were added. */
    public long getSavedKeyCount() {
        return sender.getSavedCount();
    }

    /** Flushes, then stops the background thread. */
    @Override
    public void close() throws IOException {
        queue.close();
    }
}
