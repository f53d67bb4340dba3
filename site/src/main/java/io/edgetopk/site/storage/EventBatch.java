package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable batch of events whose keys are slices of one byte array. Not thread-safe. */
public final class EventBatch {
    /** The limit on the UTF-8 length of a producer id or a source name. */
    public static final int MAX_SENDER_NAME_BYTES = 1024;

    private static final int INITIAL_CAPACITY = 16;

    /** The offsets {@code [start, end)} that one event occupies in a source, such as a line in a file. */
    record SourceRange(String source, long start, long end) {}

    private byte[] bytes = new byte[0];
    /** The offset and the length of each key, interleaved. */
    private int[] slices = new int[2 * INITIAL_CAPACITY];

    private @Nullable SourceRange[] sourceRanges = new SourceRange[0];
    private int eventCount;
    private @Nullable String producerId;
    private long sequence;
    private long fingerprint;

    /** Removes all events and the producer, and sets the array that later slices refer to. */
    public void reset(byte[] keyBytes) {
        bytes = keyBytes;
        eventCount = 0;
        producerId = null;
        if (hasSourceRanges()) {
            sourceRanges = new SourceRange[0];
        }
    }

    /** Adds one event. Storage does not check that the key is UTF-8. */
    public void addKey(int offset, int length) {
        if (length < 1 || length > Key.MAX_LENGTH) {
            throw new IllegalArgumentException("key length=" + length + " must be in 1.." + Key.MAX_LENGTH);
        }
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (2 * eventCount == slices.length) {
            slices = Arrays.copyOf(slices, 2 * slices.length);
        }
        slices[2 * eventCount] = offset;
        slices[2 * eventCount + 1] = length;
        eventCount++;
    }

    /**
     * Makes the last added event count only if no event of {@code source} has covered {@code startOffset} before.
     *
     * @param endOffset exclusive. Adjacent ranges are stored as one, so pass the start of the next record if known.
     */
    public void setLastEventSource(String source, long startOffset, long endOffset) {
        checkSenderName("source", source);
        if (eventCount == 0 || startOffset < 0 || endOffset <= startOffset) {
            throw new IllegalArgumentException("startOffset=" + startOffset + " and endOffset=" + endOffset
                    + " must be a non-negative, non-empty range, and eventCount=" + eventCount + " must be positive");
        }
        if (sourceRanges.length < eventCount) {
            sourceRanges = Arrays.copyOf(sourceRanges, 2 * eventCount);
        }
        sourceRanges[eventCount - 1] = new SourceRange(source, startOffset, endOffset);
    }

    /**
     * Makes the batch count once.
     *
     * @param bodyFingerprint a hash of the request body that is the same in every process and product version
     */
    public void setProducer(String id, long producerSequence, long bodyFingerprint) {
        checkSenderName("producer id", id);
        if (producerSequence < 1) {
            throw new IllegalArgumentException("producerSequence=" + producerSequence + " must be at least 1");
        }
        producerId = id;
        sequence = producerSequence;
        fingerprint = bodyFingerprint;
    }

    public int getEventCount() {
        return eventCount;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getKeyOffset(int eventIndex) {
        return slices[2 * eventIndex];
    }

    public int getKeyLength(int eventIndex) {
        return slices[2 * eventIndex + 1];
    }

    @Nullable
    String getProducerId() {
        return producerId;
    }

    long getSequence() {
        return sequence;
    }

    long getFingerprint() {
        return fingerprint;
    }

    boolean hasSourceRanges() {
        return sourceRanges.length > 0;
    }

    @Nullable
    SourceRange getSourceRange(int eventIndex) {
        return eventIndex < sourceRanges.length ? sourceRanges[eventIndex] : null;
    }

    private static void checkSenderName(String parameter, String name) {
        // A UTF-16 code unit takes at most 3 bytes, so short names need no encoding.
        int length = name.length() <= MAX_SENDER_NAME_BYTES / 3
                ? name.length()
                : name.getBytes(StandardCharsets.UTF_8).length;
        if (length < 1 || length > MAX_SENDER_NAME_BYTES) {
            throw new IllegalArgumentException(
                    parameter + " length=" + length + " must be in 1.." + MAX_SENDER_NAME_BYTES + " bytes");
        }
    }
}
