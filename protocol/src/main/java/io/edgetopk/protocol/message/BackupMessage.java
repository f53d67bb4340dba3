package io.edgetopk.protocol.message;

import java.util.SortedSet;

/**
 * The messages with which replicas store the answers of periods at sites, and read them back. They share a link with the {@link
 * Message}s, and belong to no session.
 *
 * <p>The site starts with its {@link Offer}s. The replica then sends one {@link Request} at a time, and each gets one reply.
 */
public sealed interface BackupMessage {
    /**
     * Site to replica: the answers that the site has of one calendar ranking in its catalog. It is repeated on every link when they
     * change, before the reply to the request that has changed them.
     *
     * @param versionEra as in the site's hello
     */
    record Offer(long clusterId, int versionEra, int linkBytesPerSecond, int rankingId, SortedSet<Long> timesMs)
            implements BackupMessage {}

    /** Replica to site. An answer is named by its ranking and the time at which the history stores it. */
    sealed interface Request extends BackupMessage {
        int rankingId();

        /** Returns true if the site sends a new {@link Offer} once it has served the request. */
        default boolean changesOffer() {
            return this instanceof Delete
                    || (this instanceof Write write && write.chunk().isLast());
        }
    }

    /** Deletes the answers before {@code keepFromMs}. The reply is {@link Done}. */
    record Delete(int rankingId, long keepFromMs) implements Request {}

    /** The reply is a {@link Chunk} of at most {@code maxLength} bytes. */
    record Read(int rankingId, long timeMs, int offset, int maxLength) implements Request {}

    /** The reply is {@link Done}. The answer is durable once an {@link Offer} lists it. */
    record Write(int rankingId, long timeMs, int offset, Chunk chunk) implements Request {}

    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Chunk(boolean isLast, byte[] bytes) implements BackupMessage {
        public static final int MAX_LENGTH = 64 << 10;
    }

    record Done() implements BackupMessage {}

    /** The reply to any request that has failed. */
    record Failure(String cause) implements BackupMessage {}
}
