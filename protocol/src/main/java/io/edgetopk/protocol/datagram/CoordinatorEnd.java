package io.edgetopk.protocol.datagram;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.FrameSequencer.SentFrame;
import io.edgetopk.protocol.datagram.Packet.Kind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The coordinator's end of a link. It offers keys while reports are expected, and knows when each one is overdue. */
public final class CoordinatorEnd extends LinkEnd {
    /** Longer than TCP's user timeout, so that a site which was cut off still has the keys of {@link Kind#CLOSE}. */
    private static final long MIN_OFFER_INTERVAL_MS = 10_000;

    /** Where UDP is blocked, offers at this interval add 0.6% to a site's traffic. */
    private static final long MAX_OFFER_INTERVAL_MS = 600_000;

    /** Datagrams that have worked for this long are offered again soon after they fail. */
    private static final long STABLE_PATH_MS = 60_000;

    /** A frame that is overdue for this long belongs to a session that has ended, and TLS is cheaper when idle. */
    private static final long MAX_OVERDUE_MS = 5000;

    /** Two expectations of one tick differ by less, and those of two ticks by more. */
    private static final long SAME_TICK_MS = 100;

    /** A site retries a connection as often. */
    private static final long CLOSE_INTERVAL_MS = 500;

    private static final Set<Kind> OWN_KINDS = EnumSet.of(Kind.OFFER, Kind.KEYS, Kind.CLOSE, Kind.LOSSY, Kind.CLEAN);

    private final int connectionId;
    private final RandomGenerator keySource;
    private long offerIntervalMs = MIN_OFFER_INTERVAL_MS;
    private long nextOfferMs = Long.MIN_VALUE;
    private long offeredAtMs = NEVER;
    private long startedAtMs;
    private long addressValidUntilMs = Long.MIN_VALUE;

    /** When the first test of the offer arrived, if that was so late that the site may have repeated it. */
    private long lateTestAtMs = NEVER;

    private long expectedAtMs;
    private long nextTickMs = NEVER;

    /** The tick whose expectation the last frame has met. Its delay is a sample if the next expectation is of a later tick. */
    private long metTickMs = NEVER;

    private long metTickDelayMs;
    private long replyAwaitedSinceMs = NEVER;

    /** A reply can wait for the certificate in progress, so it takes longer than a tick's report. */
    private final ResponseTimeout replyTimeout = new ResponseTimeout();

    private long urgentSequence;
    /** The bytes of the site's datagrams since its last tick, and in the tick before. Acknowledgements wait behind them. */
    private long tickByteCount;

    private long previousTickByteCount;
    private long lossDetectedAtMs = NEVER;

    private boolean isStreamClosed;
    private long lastCloseMs = Long.MIN_VALUE;

    /** {@code keySource} must be cryptographically secure, except in a simulation. */
    public CoordinatorEnd(int connectionId, RandomGenerator keySource) {
        this.connectionId = connectionId;
        this.keySource = keySource;
    }

    /** States that the site's next tick is in {@code delayMs}. Any frame that is delivered meets the expectation. */
    public void expectFrame(long delayMs, long nowMs) {
        if (nowMs - MAX_OVERDUE_MS > expectedAtMs) {
            // Datagrams have ended with an earlier session, and have not failed.
            offerIntervalMs = MIN_OFFER_INTERVAL_MS;
            nextOfferMs = nowMs;
        }
        // If the same tick is expected again, the last frame was sent before it, and would shorten the timeouts.
        if (metTickMs != NEVER && nowMs + delayMs > metTickMs + SAME_TICK_MS) {
            timeout.addSample(metTickDelayMs);
        }
        metTickMs = NEVER;
        expectedAtMs = nowMs;
        nextTickMs = nowMs + delayMs;
        if (!usesDatagrams() && nowMs >= nextOfferMs) {
            if (canReachPeer(nowMs)) { // The keys work, and new ones would make the datagrams in flight unreadable.
                writeStream(createControl(Kind.OFFER), nowMs);
            } else {
                sendNewKeys(Kind.OFFER, nowMs);
            }
            offeredAtMs = nowMs;
            lateTestAtMs = NEVER;
            nextOfferMs = nowMs + offerIntervalMs;
            offerIntervalMs = Math.min(2 * offerIntervalMs, MAX_OFFER_INTERVAL_MS);
        }
    }

    /** Gives the site keys ahead of time, so that a session can start on both paths. */
    public void prepareKeys(long nowMs) {
        if (!hasKeys()) {
            sendNewKeys(Kind.KEYS, nowMs);
        }
    }

    /** A NAT that has forgotten the site's datagrams may have forgotten its TCP connection, so this tests it. */
    public void handleAddressChanged(long nowMs) {
        requestOnStream(nowMs);
    }

    /** A site that was cut off has not noticed, so this end repeats {@link Kind#CLOSE} until it must have. */
    @Override
    public void handleStreamClosed(long nowMs) {
        if (mayHaveTimedOut()) {
            lastCloseMs = nowMs + HEARTBEAT_INTERVAL_MS + SiteEnd.SILENCE_TIMEOUT_MS;
        }
        super.handleStreamClosed(nowMs);
        isStreamClosed = true;
    }

    @Override
    public void sendFrame(byte[] frame, Delivery delivery, int linkBytesPerSecond, long nowMs) {
        if (delivery == Delivery.URGENT) {
            urgentSequence = frames.getSentCount();
            replyAwaitedSinceMs = nowMs + getSiteQueueMs();
        }
        super.sendFrame(frame, delivery, linkBytesPerSecond, nowMs);
    }

    @Override
    public void handleTimer(long nowMs) {
        if (nowMs < getNextDeadlineMs()) {
            return;
        } else if (isStreamClosed) {
            sendDatagram(createControl(Kind.CLOSE), nowMs);
        } else if (nowMs - MAX_OVERDUE_MS > getExpectationDeadlineMs()
                || nowMs - HEARTBEAT_INTERVAL_MS > expectedAtMs) {
            fallBack(nowMs);
        } else if (isHeartbeatDue(nowMs)) {
            sendDatagram(createControl(Kind.DATA), nowMs);
        } else {
            super.handleTimer(nowMs);
        }
    }

    @Override
    public long getNextDeadlineMs() {
        if (isStreamClosed) {
            return getLastSentMs() < lastCloseMs ? getLastSentMs() + CLOSE_INTERVAL_MS : NEVER;
        }
        return usesDatagrams() ? Math.min(getRepairDeadlineMs(), getLastSentMs() + HEARTBEAT_INTERVAL_MS) : NEVER;
    }

    @Override
    long getExpectationDeadlineMs() {
        return Math.min(
                getRoutineDeadlineMs(),
                replyAwaitedSinceMs == NEVER ? NEVER : replyAwaitedSinceMs + getReplyTimeoutMs());
    }

    @Override
    List<SentFrame> listFramesForRequest() {
        return frames.listUnacknowledged();
    }

    @Override
    void observePacket(Packet packet, boolean isDatagram, boolean hasDeliveredFrame, long nowMs) {
        if (OWN_KINDS.contains(packet.kind())) {
            throw new MalformedDataException("a site must not send kind=" + packet.kind());
        } else if (packet.kind() == Kind.START) {
            if (lateTestAtMs != NEVER) { // The response to that test and START are one round trip too.
                timeout.addSample(Math.min(nowMs - lateTestAtMs, ResponseTimeout.INITIAL_MS));
            }
            startDatagrams(nowMs);
        } else if (isDatagram && packet.kind() == Kind.REQUEST && offeredAtMs != NEVER) {
            if (nowMs - offeredAtMs < ResponseTimeout.INITIAL_MS) {
                timeout.addSample(nowMs - offeredAtMs);
            } else {
                lateTestAtMs = nowMs;
            }
            offeredAtMs = NEVER;
        }
        addressValidUntilMs = isDatagram ? nowMs + SETUP_MS : addressValidUntilMs;
        if (hasDeliveredFrame) {
            if (nowMs >= nextTickMs) {
                previousTickByteCount = tickByteCount;
                tickByteCount = 0;
            }
            tickByteCount += isDatagram ? packet.payload().length : 0;
            boolean isData = packet.kind() == Kind.DATA || packet.kind() == Kind.CONTINUED;
            if (isDatagram && isData && replyAwaitedSinceMs == NEVER && nowMs >= nextTickMs) {
                metTickMs = nextTickMs;
                metTickDelayMs = nowMs - nextTickMs;
            }
            nextTickMs = NEVER;
            if (frames.getAcknowledgedCount() > urgentSequence && replyAwaitedSinceMs != NEVER) {
                if (isDatagram) {
                    replyTimeout.addSample(nowMs - replyAwaitedSinceMs);
                }
                replyAwaitedSinceMs = NEVER;
            }
        }
        boolean isFrameLost = frames.hasUnacknowledgedBefore(nowMs - timeout.getMs() - getSiteQueueMs());
        lossDetectedAtMs = isFrameLost ? Math.min(lossDetectedAtMs, nowMs) : NEVER;
        if (sendsExtraCopy != loss.isLossy()) {
            sendsExtraCopy = loss.isLossy();
            writeStream(createControl(sendsExtraCopy ? Kind.LOSSY : Kind.CLEAN), nowMs);
        }
    }

    /** A second request is the last that can be in time. A needless one costs only bytes, whereas a site would suspect its link. */
    @Override
    long getRetryDelayMs() {
        return getUnansweredRequestCount() == 0 ? timeout.getRoundTripMs() : timeout.getMs();
    }

    /** The response to a needless request waits behind the frames that were late. */
    @Override
    long getPathTestDelayMs() {
        return timeout.getMs() + MAX_BURST_MS;
    }

    @Override
    boolean canReachPeer(long nowMs) {
        return nowMs < addressValidUntilMs;
    }

    @Override
    void startDatagrams(long nowMs) {
        super.startDatagrams(nowMs);
        startedAtMs = nowMs;
    }

    @Override
    void stopDatagrams(long nowMs) {
        super.stopDatagrams(nowMs);
        replyAwaitedSinceMs = NEVER;
        if (nowMs - startedAtMs >= STABLE_PATH_MS) {
            offerIntervalMs = MIN_OFFER_INTERVAL_MS;
        }
        nextOfferMs = nowMs + offerIntervalMs;
    }

    private long getRoutineDeadlineMs() {
        return Math.min(lossDetectedAtMs, nextTickMs == NEVER ? NEVER : nextTickMs + timeout.getMs());
    }

    private long getReplyTimeoutMs() {
        return replyTimeout.hasSample() ? Math.max(timeout.getMs(), replyTimeout.getMs()) : timeout.getMs();
    }

    /** An urgent frame and its reply are each sent twice, so a reply that is overdue is nearly always only late. */
    @Override
    boolean isLossLikely(long nowMs) {
        return nowMs >= getRoutineDeadlineMs();
    }

    private long getSiteQueueMs() {
        return estimateQueueMs(Math.max(tickByteCount, previousTickByteCount));
    }

    private void sendNewKeys(Kind kind, long nowMs) {
        byte[] offer = DatagramCodec.createOffer(connectionId, keySource);
        installKeys(new DatagramCodec(offer, true));
        writeStream(new Packet(kind, frames.getReceivedCount(), Packet.NO_FRAME, offer), nowMs);
    }

    private boolean isHeartbeatDue(long nowMs) {
        return nowMs - getLastSentMs() >= HEARTBEAT_INTERVAL_MS;
    }
}
