package io.edgetopk.site.storage.dedup;

import java.nio.charset.StandardCharsets;

/**
 * Something whose retries count once: a producer, with a {@link ProducerState}, a source, with {@link CountedOffsets}, or a
 * stream, with a {@link StreamState}.
 *
 * @param qualifiedName a letter for the kind, then the id or the name
 */
public record Sender(String qualifiedName) {
    /** Starts the id of each internal producer that keeps the fingerprints of bodies. No HTTP header can hold it. */
    public static final String BODY_PRODUCER_ID_PREFIX = "\nbody-";

    private static final String PRODUCER_PREFIX = "p";
    private static final String SOURCE_PREFIX = "s";
    private static final String STREAM_PREFIX = "t";
    private static final String OLDER_RANGES_PREFIX = "r";
    private static final String INDEX_PREFIX = "i";

    public static Sender forProducer(String producerId) {
        return normalize(PRODUCER_PREFIX + producerId);
    }

    public static Sender forSource(String source) {
        return normalize(SOURCE_PREFIX + source);
    }

    public static Sender forStream(String stream) {
        return normalize(STREAM_PREFIX + stream);
    }

    /** Returns the sender that holds the {@link OffsetPage} of {@code source} that ends at {@code endOffset}. */
    static Sender forPage(Sender source, int level, long endOffset) {
        if (level > 0) {
            return new Sender(INDEX_PREFIX + level + "-" + endOffset + source.qualifiedName);
        }
        return endOffset == OffsetPage.HEAD
                ? source
                : new Sender(OLDER_RANGES_PREFIX + endOffset + source.qualifiedName);
    }

    public static Sender fromBytes(byte[] bytes) {
        return new Sender(new String(bytes, StandardCharsets.UTF_8));
    }

    public byte[] toBytes() {
        return qualifiedName.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns true for a producer that numbers its batches. Unlike those of bodies, it recognizes a retry without its fingerprint. */
    boolean isSequencedProducer() {
        return qualifiedName.startsWith(PRODUCER_PREFIX)
                && !qualifiedName.startsWith(BODY_PRODUCER_ID_PREFIX, PRODUCER_PREFIX.length());
    }

    /** UTF-8 has no unpaired surrogates, so a name with one must equal the name that is read back from the log. */
    private static Sender normalize(String qualifiedName) {
        return fromBytes(new Sender(qualifiedName).toBytes());
    }
}
