package io.edgetopk.site.storage.dedup;

import java.nio.charset.StandardCharsets;

/**
 * Something whose retries count once: a producer, with a {@link ProducerState}, or a source, with {@link OffsetRanges}.
 *
 * @param qualifiedName a letter for the kind, then the producer id or the source name
 */
public record Sender(String qualifiedName) {
    private static final String PRODUCER_PREFIX = "p";
    private static final String SOURCE_PREFIX = "s";
    private static final String OLDER_RANGES_PREFIX = "r";
    private static final String GAP_REFUSALS_PREFIX = "g";
    private static final String FORKED_INCARNATION_PREFIX = "f";

    public static Sender forProducer(String producerId) {
        return normalize(PRODUCER_PREFIX + producerId);
    }

    public static Sender forSource(String source) {
        return normalize(SOURCE_PREFIX + source);
    }

    /** Returns the sender whose ranges are the sequences of {@code producerId} that were refused as gaps. */
    public static Sender forGapRefusals(String producerId) {
        return normalize(GAP_REFUSALS_PREFIX + producerId);
    }

    /** Returns the sender whose ranges are the merged positions of a process that ran on another copy of the log. */
    public static Sender forForkedIncarnation(long incarnationId) {
        return new Sender(FORKED_INCARNATION_PREFIX + incarnationId);
    }

    /** Returns the sender that holds the older ranges of {@code source}, which end at {@code endOffset}. */
    static Sender forOlderRanges(Sender source, long endOffset) {
        return new Sender(OLDER_RANGES_PREFIX + endOffset + source.qualifiedName);
    }

    public static Sender fromBytes(byte[] bytes) {
        return new Sender(new String(bytes, StandardCharsets.UTF_8));
    }

    public byte[] toBytes() {
        return qualifiedName.getBytes(StandardCharsets.UTF_8);
    }

    public boolean isProducer() {
        return qualifiedName.startsWith(PRODUCER_PREFIX);
    }

    public boolean isGapRefusals() {
        return qualifiedName.startsWith(GAP_REFUSALS_PREFIX);
    }

    public boolean isForkedIncarnation() {
        return qualifiedName.startsWith(FORKED_INCARNATION_PREFIX);
    }

    /** Returns the name without its kind. */
    public String getName() {
        return qualifiedName.substring(1);
    }

    /** UTF-8 has no unpaired surrogates, so a name with one must equal the name that is read back from the log. */
    private static Sender normalize(String qualifiedName) {
        return fromBytes(new Sender(qualifiedName).toBytes());
    }
}
