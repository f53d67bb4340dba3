package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.MirroredLog.Point;
import java.util.Optional;

/**
 * What a site and a mirror send to each other.
 *
 * <p>A connection starts with the site's {@link Hello} and the mirror's {@link State}. A starting site may then {@link
 * Fetch} what it lacks. After that the site sends its log. In both directions each {@link Data} gets one {@link Ack}.
 */
@SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
sealed interface MirrorMessage {
    /** Asks the mirror to refuse, from now on, every site process with a lower {@code epoch}. */
    record Hello(long epoch) implements MirrorMessage {}

    /**
     * The mirror's highest epoch and the end of its synced log. The hello is refused if its epoch was lower.
     *
     * @param processId random, and different after each start of the mirror
     */
    record State(long epoch, long processId, Optional<Point> end) implements MirrorMessage {}

    /** Sent by the site, and returned by a mirror that has accepted no other hello since that of this connection. */
    record EpochCheck(long sequence) implements MirrorMessage {}

    /** Asks for the mirror's log after the site's {@code end}. */
    record Fetch(Optional<Point> end) implements MirrorMessage {}

    /** Answers a {@link Fetch} whose end is not in the mirror's log. */
    record Diverged() implements MirrorMessage {}

    /** A part of a log. */
    sealed interface Data extends MirrorMessage {}

    /** Log bytes. The bytes of consecutive messages, up to one with {@code isLast}, form whole frames. */
    record Frames(byte[] bytes, boolean isLast) implements Data {}

    /** Starts a copy of all files, for a receiver whose position is no longer in the log. */
    record CopyStart(long totalBytes) implements Data {}

    /** The next bytes of a file. */
    record FileChunk(String name, byte[] bytes) implements Data {}

    /** Tells the receiver to replace its files with the copy, whose log ends at {@code end}. */
    record CopyEnd(Point end) implements Data {}

    /** The position up to which the receiver has synced the log, or {@link #NO_POSITION} if it has no log. */
    record Ack(long position) implements MirrorMessage {
        static final long NO_POSITION = -1;

        static long toPosition(Optional<Point> end) {
            return end.map(Point::position).orElse(NO_POSITION);
        }
    }

    /** Makes TCP notice a peer that has disappeared. It has no answer. */
    record Heartbeat() implements MirrorMessage {}

    /** Why the sender closes the connection. */
    record Failure(String reason) implements MirrorMessage {}
}
