package io.edgetopk.coordinator.history;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import io.edgetopk.protocol.message.BackupMessage.ListTimes;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import io.edgetopk.protocol.message.BackupMessage.Read;
import io.edgetopk.protocol.message.BackupMessage.Request;
import io.edgetopk.protocol.message.BackupMessage.Times;
import io.edgetopk.protocol.message.BackupMessage.Write;
import io.edgetopk.protocol.message.BackupMessage.Written;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One site link of the {@link SiteBackup}: which answers the site has, and the one operation in progress. */
final class BackupPeer {
    /** With one request in this time, a chunk takes 1 / {@link #LINK_SHARE_DIVISOR} of the link. */
    private static final long REQUEST_INTERVAL_MS = 1000;

    private static final int LINK_SHARE_DIVISOR = 8;
    private static final int MIN_CHUNK_LENGTH = 64;
    private static final int MAX_ANSWER_LENGTH = 64 << 20;

    /** After this, other sites take over. The link stays blocked until the reply arrives or the link ends. */
    private static final long REPLY_TIMEOUT_MS = 10_000;

    private static final long MIN_BACKOFF_MS = 2000;
    private static final long MAX_BACKOFF_MS = 600_000;

    /** An answer that has been read completely, and is not verified yet. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    record Download(int rankingId, long timeMs, byte[] bytes) {}

    final String siteId;
    private Offer offer;

    /** By ranking id. A list stays in use until the next one arrives. */
    private final Map<Integer, NavigableSet<Long>> timesMs = new HashMap<>();

    private final Set<Integer> currentListIds = new HashSet<>();

    /** The operation's next request, or the one that awaits its reply; null between operations. */
    private @Nullable Request request;

    private boolean isAwaitingReply;
    private long nextRequestMs = Long.MIN_VALUE;
    private long backoffMs;
    private byte[] uploadBytes = new byte[0];
    private ByteArrayOutputStream downloadBuffer = new ByteArrayOutputStream();

    BackupPeer(String siteId, Offer offer) {
        this.siteId = siteId;
        this.offer = offer;
    }

    Offer getOffer() {
        return offer;
    }

    /** A ranking is listed again after each of its periods, which also deletes its expired answers. */
    void setOffer(Offer next) {
        currentListIds.removeIf(id -> !next.closedBeforeMs().containsKey(id)
                || !next.closedBeforeMs().get(id).equals(offer.closedBeforeMs().get(id)));
        timesMs.keySet().retainAll(next.closedBeforeMs().keySet());
        offer = next;
    }

    boolean hasList(int rankingId) {
        return timesMs.containsKey(rankingId);
    }

    boolean needsList(int rankingId) {
        return offer.closedBeforeMs().containsKey(rankingId) && !currentListIds.contains(rankingId);
    }

    NavigableSet<Long> getTimesMs(int rankingId) {
        return timesMs.getOrDefault(rankingId, Collections.emptyNavigableSet());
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

    void startList(int rankingId, long keepFromMs) {
        currentListIds.add(rankingId);
        request = new ListTimes(rankingId, keepFromMs);
    }

    void startDownload(int rankingId, long timeMs) {
        request = new Read(rankingId, timeMs, 0, getChunkLength());
    }

    void startUpload(int rankingId, long timeMs, byte[] bytes) {
        uploadBytes = bytes;
        request = createWrite(rankingId, timeMs, 0);
    }

    Optional<Request> takeDueRequest(long nowMs) {
        if (request == null || isAwaitingReply || nowMs < nextRequestMs) {
            return Optional.empty();
        }
        isAwaitingReply = true;
        nextRequestMs = nowMs + REQUEST_INTERVAL_MS;
        return Optional.of(request);
    }

    /** Throws {@link MalformedDataException} if {@code reply} is a failure, or does not fit the request. */
    Optional<Download> handleReply(BackupMessage reply) {
        Request answered = isAwaitingReply ? request : null;
        isAwaitingReply = false;
        request = null;
        if (answered instanceof ListTimes list && reply instanceof Times times) {
            timesMs.put(list.rankingId(), new TreeSet<>(times.timesMs()));
        } else if (answered instanceof Write write && reply instanceof Written) {
            handleWritten(write);
        } else if (answered instanceof Read read && reply instanceof Chunk chunk) {
            return handleChunk(read, chunk);
        } else {
            request = answered;
            throw new MalformedDataException(
                    reply instanceof BackupMessage.Failure failure
                            ? failure.cause()
                            : reply.getClass().getSimpleName() + " is not expected here");
        }
        return Optional.empty();
    }

    /** Ends the operation. An answer that cannot be read does not count as a copy until the next list. */
    void handleFailure(long nowMs) {
        if (request instanceof ListTimes list) {
            currentListIds.remove(list.rankingId());
        } else if (request instanceof Read read) {
            removeTime(read.rankingId(), read.timeMs());
        }
        request = null;
        isAwaitingReply = false;
        releaseBuffers();
        backoffMs = Math.min(MAX_BACKOFF_MS, Math.max(MIN_BACKOFF_MS, 2 * backoffMs));
        nextRequestMs = nowMs + backoffMs;
    }

    void removeTime(int rankingId, long timeMs) {
        if (hasList(rankingId)) {
            getTimesMs(rankingId).remove(timeMs);
        }
    }

    private void handleWritten(Write write) {
        if (!write.chunk().isLast()) {
            request = createWrite(
                    write.rankingId(),
                    write.timeMs(),
                    write.offset() + write.chunk().bytes().length);
            return;
        }
        if (hasList(write.rankingId())) {
            getTimesMs(write.rankingId()).add(write.timeMs());
        }
        backoffMs = 0;
        releaseBuffers();
    }

    private Optional<Download> handleChunk(Read read, Chunk chunk) {
        downloadBuffer.writeBytes(chunk.bytes());
        if (!chunk.isLast()) {
            request = new Read(read.rankingId(), read.timeMs(), downloadBuffer.size(), getChunkLength());
            MalformedDataException.checkRange("answer length", downloadBuffer.size(), 1, MAX_ANSWER_LENGTH);
            return Optional.empty();
        }
        var download = new Download(read.rankingId(), read.timeMs(), downloadBuffer.toByteArray());
        backoffMs = 0;
        releaseBuffers();
        return Optional.of(download);
    }

    private Write createWrite(int rankingId, long timeMs, int offset) {
        int end = Math.min(uploadBytes.length, offset + getChunkLength());
        var chunk = new Chunk(end == uploadBytes.length, Arrays.copyOfRange(uploadBytes, offset, end));
        return new Write(rankingId, timeMs, offset, chunk);
    }

    private int getChunkLength() {
        return Math.max(MIN_CHUNK_LENGTH, Math.min(Chunk.MAX_LENGTH, offer.linkBytesPerSecond() / LINK_SHARE_DIVISOR));
    }

    private boolean isOverdue(long nowMs) {
        return isAwaitingReply && nowMs > nextRequestMs + REPLY_TIMEOUT_MS;
    }

    private void releaseBuffers() {
        uploadBytes = new byte[0];
        downloadBuffer = new ByteArrayOutputStream();
    }
}
