package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import io.edgetopk.protocol.message.BackupMessage.Delete;
import io.edgetopk.protocol.message.BackupMessage.Done;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import io.edgetopk.protocol.message.BackupMessage.Read;
import io.edgetopk.protocol.message.BackupMessage.Request;
import io.edgetopk.protocol.message.BackupMessage.Write;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One site link of the {@link SiteBackup}: which answers the site has, and the one operation in progress. */
final class BackupPeer {
    /** With one whole chunk in this time, a transfer takes 1 / {@link #LINK_SHARE_DIVISOR} of the link. */
    private static final long CHUNK_INTERVAL_MS = 1000;

    private static final int LINK_SHARE_DIVISOR = 8;
    private static final int MIN_CHUNK_LENGTH = 64;

    /** Above the longest keys at the highest k. */
    private static final int MAX_ANSWER_LENGTH = 128 << 20;

    /** After this, other sites take over. The link stays blocked until the reply arrives or the link ends. */
    private static final long REPLY_TIMEOUT_MS = 10_000;

    private static final long MIN_BACKOFF_MS = 2000;
    private static final long MAX_BACKOFF_MS = 60_000;

    final String siteId;
    final long clusterId;
    final int linkBytesPerSecond;

    /** That of the latest offer. */
    int versionEra;

    /** By ranking id. */
    private final Map<Integer, NavigableSet<Long>> timesMs = new HashMap<>();

    /** The operation's next request, or the one that awaits its reply; null between operations. */
    private @Nullable Request request;

    private boolean isAwaitingReply;
    private long nextRequestMs = Long.MIN_VALUE;
    private long backoffMs;
    private byte[] uploadBytes = new byte[0];
    private ByteArrayOutputStream downloadBuffer = new ByteArrayOutputStream();

    BackupPeer(String siteId, Offer firstOffer) {
        this.siteId = siteId;
        clusterId = firstOffer.clusterId();
        linkBytesPerSecond = firstOffer.linkBytesPerSecond();
    }

    void addOffer(Offer offer) {
        if (offer.versionEra() < versionEra) {
            timesMs.clear(); // The site has given up another history, with its answers.
        }
        versionEra = offer.versionEra();
        timesMs.put(offer.rankingId(), new TreeSet<>(offer.timesMs()));
    }

    boolean hasOffered(int rankingId) {
        return timesMs.containsKey(rankingId);
    }

    NavigableSet<Long> getTimesMs(int rankingId) {
        return timesMs.getOrDefault(rankingId, new TreeSet<>());
    }

    boolean hasAnswer(AnswerId id) {
        return getTimesMs(id.rankingId()).contains(id.timeMs());
    }

    /** The answer does not count as a copy until the next offer. */
    void removeAnswer(AnswerId id) {
        getTimesMs(id.rankingId()).remove(id.timeMs());
    }

    /** Returns the time of the answer that is being read or written. */
    OptionalLong findTransferTimeMs(int rankingId, long nowMs) {
        if (request == null || request.rankingId() != rankingId || isOverdue(nowMs)) {
            return OptionalLong.empty();
        } else if (request instanceof Read read) {
            return OptionalLong.of(read.timeMs());
        }
        return request instanceof Write write ? OptionalLong.of(write.timeMs()) : OptionalLong.empty();
    }

    boolean isHealthy(long nowMs) {
        return backoffMs == 0 && !isOverdue(nowMs);
    }

    boolean isIdle(long nowMs) {
        return request == null && nowMs >= nextRequestMs;
    }

    void deleteExpiredAnswers(int rankingId, long oldestMs, long nowMs) {
        if (isIdle(nowMs) && getTimesMs(rankingId).lower(oldestMs) != null) {
            request = new Delete(rankingId, oldestMs);
        }
    }

    void startDownload(AnswerId id) {
        request = new Read(id.rankingId(), id.timeMs(), 0, getChunkLength());
    }

    void startUpload(AnswerId id, byte[] bytes) {
        uploadBytes = bytes;
        request = createWrite(id.rankingId(), id.timeMs(), 0);
    }

    Optional<Request> takeDueRequest(long nowMs) {
        if (request == null || isAwaitingReply || nowMs < nextRequestMs) {
            return Optional.empty();
        }
        isAwaitingReply = true;
        int length = request instanceof Write write ? write.chunk().bytes().length : getChunkLength();
        nextRequestMs = nowMs + CHUNK_INTERVAL_MS * length / getChunkLength();
        return Optional.of(request);
    }

    /**
     * Returns an answer that has been read completely, and is not verified yet.
     *
     * @throws MalformedDataException if {@code reply} does not fit the request
     */
    Optional<AnswerPart> handleReply(BackupMessage reply) {
        Request answered = isAwaitingReply ? request : null;
        isAwaitingReply = false;
        if (answered instanceof Read read && reply instanceof Chunk chunk) {
            return handleChunk(read, chunk);
        } else if (answered == null || answered instanceof Read || !(reply instanceof Done)) {
            throw new MalformedDataException(
                    reply instanceof BackupMessage.Failure failure
                            ? failure.cause()
                            : reply.getClass().getSimpleName() + " is not expected here");
        } else if (answered instanceof Write write && !write.chunk().isLast()) {
            request = createWrite(
                    write.rankingId(),
                    write.timeMs(),
                    write.offset() + write.chunk().bytes().length);
        } else {
            endOperation(0);
        }
        return Optional.empty();
    }

    void handleFailure(long nowMs) {
        if (request instanceof Read read) {
            removeAnswer(new AnswerId(read.rankingId(), read.timeMs()));
        }
        endOperation(Math.min(MAX_BACKOFF_MS, Math.max(MIN_BACKOFF_MS, 2 * backoffMs)));
        nextRequestMs = nowMs + backoffMs;
    }

    private Optional<AnswerPart> handleChunk(Read read, Chunk chunk) {
        downloadBuffer.writeBytes(chunk.bytes());
        if (!chunk.isLast()) {
            request = new Read(read.rankingId(), read.timeMs(), downloadBuffer.size(), getChunkLength());
            MalformedDataException.checkRange("answer length", downloadBuffer.size(), 1, MAX_ANSWER_LENGTH);
            return Optional.empty();
        }
        var answer = AnswerPart.ofWhole(new AnswerId(read.rankingId(), read.timeMs()), downloadBuffer.toByteArray());
        endOperation(0);
        return Optional.of(answer);
    }

    private void endOperation(long nextBackoffMs) {
        request = null;
        isAwaitingReply = false;
        backoffMs = nextBackoffMs;
        uploadBytes = new byte[0];
        downloadBuffer = new ByteArrayOutputStream();
    }

    private Write createWrite(int rankingId, long timeMs, int offset) {
        int end = Math.min(uploadBytes.length, offset + getChunkLength());
        var chunk = new Chunk(end == uploadBytes.length, Arrays.copyOfRange(uploadBytes, offset, end));
        return new Write(rankingId, timeMs, offset, chunk);
    }

    private int getChunkLength() {
        return Math.max(MIN_CHUNK_LENGTH, Math.min(Chunk.MAX_LENGTH, linkBytesPerSecond / LINK_SHARE_DIVISOR));
    }

    private boolean isOverdue(long nowMs) {
        return isAwaitingReply && nowMs > nextRequestMs + REPLY_TIMEOUT_MS;
    }
}
