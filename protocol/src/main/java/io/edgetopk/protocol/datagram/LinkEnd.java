package io.edgetopk.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.datagram.FrameSequencer.SentFrame;
import io.edgetopk.protocol.datagram.Packet.Kind;
import io.edgetopk.protocol.link.LinkScheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link that carries frames once and in order over two paths, TLS and datagrams. It performs no I/O and is
 * not thread-safe. After each call the driver handles {@link #takeOutput()} and arms a timer for {@link
 * #getNextDeadlineMs()}. See docs/internals/datagrams.md.
 *
 * <p>A datagram is not acknowledged by a packet of its own. The end that misses something sends a request on both
 * paths, and the peer repeats its unacknowledged frames on each. When several requests in a row get a response only
 * on TLS, both ends stop using datagrams, and repeat those frames on TLS.
 */
public abstract sealed class LinkEnd permits CoordinatorEnd, SiteEnd {
    static final long NEVER = Long.MAX_VALUE;

    /** The coordinator's longest silence. It bounds how late a site notices a cut that no follower can report, and it keeps a NAT's UDP mapping, which commonly lasts 30 s. */
    static final long HEARTBEAT_INTERVAL_MS = 10_000;

    /** At 5% loss each way, one repair in 10,000 fails so often. */
    static final int MAX_FAILED_REQUESTS = 4;

    /** A missing frame may have been overtaken by this much, without being lost. */
    private static final long REORDERING_MS = 20;

    /** Beyond this round trip, a report that needs a second request is later than 2 s. */
    private static final long LONG_ROUND_TRIP_MS = 280;

    /** How long a datagram can wait behind the others of its burst. */
    static final long MAX_BURST_MS = 200;

    /** From the first frame of a session's set-up until its path has been tested. */
    static final long SETUP_MS = 2000;

    /** The IP and UDP headers. */
    private static final int PACKET_HEADER_BYTES = 28;

    private static final byte[] NO_BYTES = {};

    /** The work that is left to the driver, in this order. */
    public record Output(List<byte[]> datagrams, List<byte[]> streamWrites, List<byte[]> receivedFrames) {
        private Output() {
            this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }
    }

    /** What a received datagram was. The source of the {@link #NEWEST} is the peer's current address. */
    public enum Receipt {
        REJECTED,
        REORDERED,
        NEWEST
    }

    final FrameSequencer frames = new FrameSequencer();
    final ResponseTimeout timeout = new ResponseTimeout();
    final LossEstimator loss = new LossEstimator();
    private final StreamCodec streamCodec = new StreamCodec();
    private @Nullable DatagramCodec datagramCodec;
    private Output output = new Output();
    private boolean usesDatagrams;

    /** The coordinator decides it for both directions, because only a site sends enough datagrams to measure the loss. */
    boolean sendsExtraCopy;

    private long gapDeadlineMs = NEVER;

    /** The latest frame that a {@link Kind#CONTINUED} has announced, and when it is overdue. */
    private long announcedSequence = -1;

    private long announcedDeadlineMs = NEVER;
    private long requestedAtMs = Long.MIN_VALUE;
    private long previousRequestedAtMs;
    private long nextRequestMs = Long.MIN_VALUE;
    private int unansweredRequestCount;

    /** Those of the unanswered requests that timed out while TLS worked. */
    private int failedRequestCount;

    private boolean isStreamRequestPending;

    /** True if nothing has arrived on TLS since this end last wrote to it. */
    private boolean isStreamUnanswered;

    private int linkBytesPerSecond = Integer.MAX_VALUE;

    /** When the link will have carried all that was sent on either path. */
    private double linkIdleAtMs = Double.NEGATIVE_INFINITY;

    private long lastSentMs;
    private long setupEndMs = Long.MIN_VALUE;

    public final Output takeOutput() {
        Output taken = output;
        output = new Output();
        return taken;
    }

    public final boolean usesDatagrams() {
        return usesDatagrams;
    }

    public void sendFrame(byte[] frame, Delivery delivery, int newLinkBytesPerSecond, long nowMs) {
        linkBytesPerSecond = newLinkBytesPerSecond;
        if (delivery == Delivery.BULK) {
            // The session reserves bandwidth beside bulk frames, so they do not count against datagrams.
            addStreamWrite(new Packet(Kind.BULK, frames.getReceivedCount(), frames.getSentCount(), frame));
            return;
        }
        Kind kind = delivery == Delivery.CONTINUED ? Kind.CONTINUED : Kind.DATA;
        var packet = new Packet(kind, frames.getReceivedCount(), frames.allocateSequence(), frame);
        boolean fits = frame.length > 0
                && frame.length <= DatagramCodec.MAX_FRAME_BYTES
                && packet.sequence() - frames.getAcknowledgedCount() < DatagramCodec.MAX_FRAMES_AHEAD;
        boolean isDatagram = usesDatagrams && fits && hasCapacity(nowMs);
        boolean isOnStream = !isDatagram || delivery == Delivery.STREAM || delivery == Delivery.PROBE;
        if (datagramCodec != null && fits) {
            frames.retainUntilAcknowledged(packet, nowMs).isOnStream = isOnStream;
        }
        if (isDatagram) {
            sendDatagram(packet, nowMs);
            int copyCount = (delivery == Delivery.URGENT ? 1 : 0) + (sendsExtraCopy && !isOnStream ? 1 : 0);
            sendCopies(packet, copyCount, nowMs);
        }
        setupEndMs = delivery == Delivery.STREAM ? nowMs + SETUP_MS : setupEndMs;
        if (!usesDatagrams && nowMs < setupEndMs && canReachPeer(nowMs)) {
            sendBackupCopies(nowMs);
        }
        if (isOnStream) {
            writeStream(packet, nowMs);
        }
    }

    /**
     * Handles one frame of the TLS stream.
     *
     * @throws MalformedDataException if the peer violates the protocol; the driver then closes the link
     */
    public final void handleStreamPacket(byte[] bytes, long nowMs) {
        Packet packet = streamCodec.decode(bytes);
        isStreamUnanswered = false;
        isStreamRequestPending &= packet.kind() != Kind.RESPONSE;
        handlePacket(packet, false, nowMs);
    }

    /**
     * Handles bytes from any sender. Rejected ones change nothing.
     *
     * @throws MalformedDataException only if the datagram is authentic; the driver then closes the link
     */
    public final Receipt handleDatagram(byte[] datagram, long nowMs) {
        DatagramCodec codec = datagramCodec;
        if (codec == null) {
            return Receipt.REJECTED;
        }
        long highestReceived = codec.getHighestReceived();
        Packet packet = codec.decode(datagram, frames.getSentCount(), frames.getReceivedCount());
        long maxNearAcknowledgement = frames.getAcknowledgedCount() + DatagramCodec.FRAME_COUNTER_MASK;
        if (packet == null && maxNearAcknowledgement < frames.getSentCount()) {
            // With so many frames queued on TLS, the acknowledgement can be nearer to the previous one than to the sent
            // count.
            packet = codec.decode(datagram, maxNearAcknowledgement, frames.getReceivedCount());
        }
        if (packet == null) {
            return Receipt.REJECTED;
        }
        if (packet.kind() == Kind.RESPONSE) {
            // Otherwise it is not known which request this answers.
            if (unansweredRequestCount == 1
                    && requestedAtMs - timeout.getMs() - MAX_BURST_MS >= previousRequestedAtMs) {
                timeout.addSample(nowMs - requestedAtMs);
            }
            resetRequests();
        }
        boolean isNewest = codec.getHighestReceived() > highestReceived;
        if (isNewest) {
            loss.addPacket(codec.getHighestReceived() > highestReceived + 1);
        } else {
            loss.addReorderedPacket();
        }
        handlePacket(packet, true, nowMs);
        return isNewest ? Receipt.NEWEST : Receipt.REORDERED;
    }

    /** Handles the end of the TLS connection. The driver then calls only the timer, until there is no deadline. */
    public void handleStreamClosed(long nowMs) {
        usesDatagrams = false;
    }

    public void handleTimer(long nowMs) {
        if (nowMs < getRepairDeadlineMs()) {
            return;
        }
        // While TLS is silent too, the whole link is down, and datagrams will recover sooner than TCP's backoff.
        if (unansweredRequestCount > 0 && !isStreamRequestPending && ++failedRequestCount >= MAX_FAILED_REQUESTS) {
            fallBack(nowMs);
            return;
        }
        // While responses show that the peer is only late, requests use datagrams alone and become rarer.
        // A frame that it has sent is not late, and a response may have repaired only a part of the gap.
        boolean isFrameLost = nowMs >= getLossDeadlineMs();
        boolean usesStream = nextRequestMs == Long.MIN_VALUE || unansweredRequestCount > 0 || isFrameLost;
        long overdueMs = nowMs - Math.min(nowMs, getMissingSinceMs());
        long backoffMs = isFrameLost && unansweredRequestCount == 0 ? 0 : usesStream ? overdueMs / 2 : 2 * overdueMs;
        // The peer responds to each copy. On a long round trip, one failed request uses the whole margin of the report.
        boolean needsCopy = usesStream && (isFrameLost || isLossLikely(nowMs));
        int lossCopyCount = timeout.getRoundTripMs() > LONG_ROUND_TRIP_MS ? 3 : 2;
        int copyCount = unansweredRequestCount > 0 ? 2 : !needsCopy ? 0 : loss.hasRecentLoss() ? lossCopyCount : 1;
        requestByDatagram(nowMs);
        sendCopies(createControl(Kind.REQUEST), copyCount, nowMs);
        nextRequestMs = Math.max(nextRequestMs, nowMs + backoffMs);
        if (usesStream) {
            requestOnStream(nowMs);
        }
    }

    /** Returns when {@link #handleTimer} is due, or {@link Long#MAX_VALUE} if it is not needed. */
    public abstract long getNextDeadlineMs();

    /** Returns when something that this end expects of the peer is overdue, or {@link #NEVER}. */
    abstract long getExpectationDeadlineMs();

    /** Returns true if something is overdue that is more likely lost than late. */
    abstract boolean isLossLikely(long nowMs);

    /** Returns the unacknowledged frames that a request repeats, as they may be what the peer has missed. */
    abstract List<SentFrame> listFramesForRequest();

    /** Returns true if this end knows an address at which a datagram may reach the peer. */
    abstract boolean canReachPeer(long nowMs);

    /** Does what only this end does with an authentic packet. */
    abstract void observePacket(Packet packet, boolean isDatagram, boolean hasDeliveredFrame, long nowMs);

    final long getRepairDeadlineMs() {
        if (!usesDatagrams) {
            return NEVER;
        }
        long testAtMs = unansweredRequestCount > 0 ? requestedAtMs + getPathTestDelayMs() : NEVER;
        return Math.max(Math.min(getMissingSinceMs(), testAtMs), nextRequestMs);
    }

    /** Returns how long a datagram can wait on the link in a tick of {@code byteCount} bytes. */
    final long estimateQueueMs(long byteCount) {
        return Math.min(MAX_BURST_MS, 1000 * byteCount / linkBytesPerSecond);
    }

    /** Returns how long the next request may stay unanswered. */
    long getRetryDelayMs() {
        return timeout.getMs();
    }

    /** Returns the least time after which an unanswered request is repeated although nothing is missing. */
    long getPathTestDelayMs() {
        return 0;
    }

    final long getLastSentMs() {
        return lastSentMs;
    }

    final int getUnansweredRequestCount() {
        return unansweredRequestCount;
    }

    /** Returns true if the end of the TLS connection may be the timeout of a write, which the peer has not noticed. */
    final boolean mayHaveTimedOut() {
        return isStreamRequestPending || (usesDatagrams && isStreamUnanswered);
    }

    final boolean hasKeys() {
        return datagramCodec != null;
    }

    final void installKeys(DatagramCodec codec) {
        datagramCodec = codec;
        resetRequests();
    }

    void startDatagrams(long nowMs) {
        usesDatagrams = datagramCodec != null;
        resetRequests();
        nextRequestMs = Long.MIN_VALUE;
    }

    void stopDatagrams(long nowMs) {
        usesDatagrams = false;
        if (frames.hasUnacknowledgedBefore(NEVER)) {
            repeatOnStream(Kind.DATA, frames.listUnacknowledged(), nowMs);
        }
    }

    final void fallBack(long nowMs) {
        stopDatagrams(nowMs);
        writeStream(createControl(Kind.STOP), nowMs);
    }

    void requestByDatagram(long nowMs) {
        previousRequestedAtMs = requestedAtMs;
        requestedAtMs = nowMs;
        nextRequestMs = nowMs + getRetryDelayMs();
        unansweredRequestCount++;
        repeatByDatagram(Kind.REQUEST, removeFramesInFlight(listFramesForRequest(), nowMs), nowMs);
    }

    final void requestOnStream(long nowMs) {
        if (!isStreamRequestPending) {
            isStreamRequestPending = true;
            repeatOnStream(Kind.REQUEST, removeFramesInFlight(listFramesForRequest(), nowMs), nowMs);
        }
    }

    final Packet createControl(Kind kind) {
        return Packet.createControl(kind, frames.getReceivedCount());
    }

    final void sendDatagram(Packet packet, long nowMs) {
        byte[] datagram = requireNonNull(datagramCodec).encode(packet);
        output.datagrams().add(datagram);
        accountPacket(packet, true, datagram.length);
        occupyLink(datagram.length, nowMs);
    }

    final void writeStream(Packet packet, long nowMs) {
        occupyLink(addStreamWrite(packet), nowMs);
    }

    /** Returns the length of the write. */
    private int addStreamWrite(Packet packet) {
        byte[] bytes = streamCodec.encode(packet);
        output.streamWrites().add(bytes);
        isStreamUnanswered = true;
        accountPacket(packet, false, bytes.length);
        return bytes.length;
    }

    private static void accountPacket(Packet packet, boolean isDatagram, int byteCount) {
        WireAccounting.getListener()
                .addPacket(
                        packet.kind().name(), packet.hasFrame() ? packet.payload() : NO_BYTES, isDatagram, byteCount);
    }

    private void handlePacket(Packet packet, boolean isDatagram, long nowMs) {
        int deliveredCount = output.receivedFrames().size();
        frames.handlePacket(packet, output.receivedFrames());
        gapDeadlineMs = frames.hasGap() ? Math.min(gapDeadlineMs, nowMs + REORDERING_MS) : NEVER;
        if (packet.kind() == Kind.CONTINUED && packet.sequence() >= announcedSequence) {
            // It takes the link as long as one datagram, and a segment of the bulk lane can precede it.
            announcedSequence = packet.sequence() + 1;
            announcedDeadlineMs = nowMs + REORDERING_MS + 2000L * DatagramCodec.MAX_DATAGRAM_BYTES / linkBytesPerSecond;
        }
        if (packet.kind() == Kind.REQUEST && isDatagram) {
            repeatByDatagram(Kind.RESPONSE, removeFramesInFlight(frames.listUnacknowledged(), nowMs), nowMs);
        } else if (packet.kind() == Kind.REQUEST) {
            repeatOnStream(Kind.RESPONSE, removeFramesInFlight(frames.listUnacknowledged(), nowMs), nowMs);
        } else if (packet.kind() == Kind.STOP && usesDatagrams) {
            stopDatagrams(nowMs);
        }
        observePacket(packet, isDatagram, output.receivedFrames().size() > deliveredCount, nowMs);
        if (unansweredRequestCount == 0 && getMissingSinceMs() > nowMs) {
            nextRequestMs = Long.MIN_VALUE;
        }
    }

    /** A lost segment would delay a new session by TCP's timeout. Earlier frames go too, because delivery is in order. */
    private void sendBackupCopies(long nowMs) {
        for (SentFrame frame : frames.listUnacknowledged()) {
            if (!frame.hasBackupCopy && hasCapacity(nowMs)) {
                frame.hasBackupCopy = true;
                sendDatagram(new Packet(Kind.DATA, frames.getReceivedCount(), frame.sequence, frame.bytes), nowMs);
            }
        }
    }

    private void sendCopies(Packet packet, int copyCount, long nowMs) {
        for (int copy = 0; copy < copyCount && hasCapacity(nowMs); copy++) {
            sendDatagram(packet, nowMs);
        }
    }

    final void resetRequests() {
        unansweredRequestCount = 0;
        failedRequestCount = 0;
    }

    private long getMissingSinceMs() {
        return Math.min(getLossDeadlineMs(), getExpectationDeadlineMs());
    }

    /** Returns when a frame that the peer is known to have sent counts as lost. */
    private long getLossDeadlineMs() {
        return Math.min(gapDeadlineMs, frames.getReceivedCount() > announcedSequence ? NEVER : announcedDeadlineMs);
    }

    /**
     * Returns the first of {@code unacknowledged}, up to a datagram's bytes, and all that are older than a round trip. The rest of a
     * long burst has not been missed yet, and repeating it on both paths would delay the next one.
     */
    private List<SentFrame> removeFramesInFlight(List<SentFrame> unacknowledged, long nowMs) {
        int frameCount = 0;
        long byteCount = 0;
        for (SentFrame frame : unacknowledged) {
            byteCount += frame.bytes.length;
            if (byteCount > DatagramCodec.MAX_FRAME_BYTES && nowMs - frame.sentAtMs < timeout.getMs() + MAX_BURST_MS) {
                break;
            }
            frameCount++;
        }
        return unacknowledged.subList(0, frameCount);
    }

    /** Sends at least one packet of {@code kind}, and as many of the frames as the link has capacity for. */
    private void repeatByDatagram(Kind kind, List<SentFrame> candidates, long nowMs) {
        List<SentFrame> repeated = selectDueFrames(candidates, nowMs);
        boolean isKindSent = false;
        for (int index = 0; index < repeated.size() && hasCapacity(nowMs); index++) {
            Packet packet = createRepetition(kind, repeated, index);
            sendDatagram(packet, nowMs);
            repeated.get(index)
                    .recordRepetition(PACKET_HEADER_BYTES + packet.payload().length, timeout.getRoundTripMs(), nowMs);
            isKindSent = packet.kind() == kind;
        }
        if (!isKindSent) {
            sendDatagram(createControl(kind), nowMs);
        }
    }

    /** Only the oldest frame is known to be missed, so no other is repeated twice. Repetitions then follow what the link delivers. */
    private static List<SentFrame> selectDueFrames(List<SentFrame> candidates, long nowMs) {
        return candidates.stream()
                .filter(frame -> frame.equals(candidates.get(0)) ? frame.mayRepeat(nowMs) : !frame.wasRepeated())
                .toList();
    }

    private void repeatOnStream(Kind kind, List<SentFrame> candidates, long nowMs) {
        List<SentFrame> repeated =
                candidates.stream().filter(frame -> !frame.isOnStream).toList();
        boolean isKindSent = false;
        for (int index = 0; index < repeated.size(); index++) {
            repeated.get(index).isOnStream = true;
            Packet packet = createRepetition(kind, repeated, index);
            writeStream(packet, nowMs);
            isKindSent = packet.kind() == kind;
        }
        if (!isKindSent) {
            writeStream(createControl(kind), nowMs);
        }
    }

    /** Only the last of several frames is a request, so that the peer responds once. A frame still announces the next, which may be lost too. */
    private Packet createRepetition(Kind kind, List<SentFrame> repeated, int index) {
        SentFrame frame = repeated.get(index);
        Kind packetKind = kind == Kind.REQUEST && index < repeated.size() - 1 ? Kind.DATA : kind;
        return new Packet(
                frame.isContinued ? Kind.CONTINUED : packetKind,
                frames.getReceivedCount(),
                frame.sequence,
                frame.bytes);
    }

    /** Datagrams are not queued. While the link has more backlog than one tick may cause, frames use TLS, whose driver paces them. */
    private boolean hasCapacity(long nowMs) {
        double backlogSeconds = (linkIdleAtMs - nowMs) / 1000 - LinkScheduler.ROUTINE_SECONDS;
        return backlogSeconds * linkBytesPerSecond <= DatagramCodec.MAX_DATAGRAM_BYTES;
    }

    private void occupyLink(int byteCount, long nowMs) {
        lastSentMs = nowMs;
        linkIdleAtMs = Math.max(linkIdleAtMs, (double) nowMs)
                + 1000.0 * (byteCount + PACKET_HEADER_BYTES) / linkBytesPerSecond;
    }
}
