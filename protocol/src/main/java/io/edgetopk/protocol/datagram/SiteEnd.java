package io.edgetopk.protocol.datagram;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.FrameSequencer.SentFrame;
import io.edgetopk.protocol.datagram.Packet.Kind;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The site's end of a link. It tests each offer with a request, and ends the link if the coordinator is silent. */
public final class SiteEnd extends LinkEnd {
    /**
     * How long the coordinator may leave requests unanswered. A follower reports a cut to the site 1.1 s and a round
     * trip after a report was due, so the sum is below the 4 s of TCP's user timeout.
     */
    static final long SILENCE_TIMEOUT_MS = 2500;

    private final boolean acceptsOffers;
    private final BooleanSupplier isStreamRetransmitting;
    private long nextPathTestMs = NEVER;
    private long lastHeardMs;
    private long silenceDeadlineMs = NEVER;
    private boolean hasTimedOut;

    /**
     * Creates an end that uses only TLS so far.
     *
     * @param acceptsOffers false if datagrams cannot reach the peer, as through a relay
     * @param isStreamRetransmitting returns true while TCP repeats a segment that was not acknowledged in time
     */
    public SiteEnd(boolean acceptsOffers, BooleanSupplier isStreamRetransmitting) {
        this.isStreamRetransmitting = isStreamRetransmitting;
        this.acceptsOffers = acceptsOffers;
    }

    /** Returns true if either end considers the link dead. The driver then closes the link. */
    public boolean hasTimedOut() {
        return hasTimedOut;
    }

    /**
     * Returns true while no request by datagram has had to be repeated. If TCP times out meanwhile, a firewall has dropped only
     * that connection, so a new one reaches the coordinator and no relay is needed.
     */
    public boolean isAnsweredByDatagram() {
        return usesDatagrams() && !isPeerSilent() && !hasTimedOut;
    }

    /** Returns true while the coordinator leaves repeated requests unanswered. */
    public boolean isPeerSilent() {
        return usesDatagrams() && getUnansweredRequestCount() > 1;
    }

    @Override
    public void sendFrame(byte[] frame, Delivery delivery, int linkBytesPerSecond, long nowMs) {
        super.sendFrame(frame, delivery, linkBytesPerSecond, nowMs);
        if (delivery == Delivery.PROBE && usesDatagrams() && getUnansweredRequestCount() == 0) {
            requestByDatagram(nowMs);
        }
    }

    @Override
    public void handleStreamClosed(long nowMs) {
        super.handleStreamClosed(nowMs);
        nextPathTestMs = NEVER;
        silenceDeadlineMs = NEVER;
    }

    @Override
    public void handleTimer(long nowMs) {
        if (nowMs >= silenceDeadlineMs) {
            // A peer whose kernel acknowledges is only slow, and the handshakes of all sites would slow it further.
            if (isStreamRetransmitting.getAsBoolean()) {
                hasTimedOut = true;
            } else if (usesDatagrams()) {
                fallBack(nowMs);
            }
            silenceDeadlineMs = NEVER;
        } else if (nowMs >= nextPathTestMs) {
            testPath(nowMs);
        } else {
            super.handleTimer(nowMs);
        }
    }

    @Override
    public long getNextDeadlineMs() {
        return Math.min(getRepairDeadlineMs(), Math.min(nextPathTestMs, silenceDeadlineMs));
    }

    @Override
    long getExpectationDeadlineMs() {
        return lastHeardMs + HEARTBEAT_INTERVAL_MS + timeout.getMs();
    }

    @Override
    boolean isLossLikely(long nowMs) {
        return true;
    }

    /** The reports since the last heartbeat have most likely arrived, and the coordinator asks for any other. */
    @Override
    List<SentFrame> listFramesForRequest() {
        return List.of();
    }

    @Override
    void requestByDatagram(long nowMs) {
        super.requestByDatagram(nowMs);
        if (usesDatagrams()) {
            silenceDeadlineMs = Math.min(silenceDeadlineMs, nowMs + SILENCE_TIMEOUT_MS);
        }
    }

    @Override
    void observePacket(Packet packet, boolean isDatagram, boolean hasDeliveredFrame, long nowMs) {
        lastHeardMs = nowMs;
        silenceDeadlineMs = NEVER;
        if (packet.kind() == Kind.START) {
            throw new MalformedDataException("a coordinator must not send kind=" + packet.kind());
        } else if (packet.kind() == Kind.CLOSE) {
            hasTimedOut = true;
        } else if (packet.kind() == Kind.LOSSY || packet.kind() == Kind.CLEAN) {
            sendsExtraCopy = packet.kind() == Kind.LOSSY;
        } else if ((packet.kind() == Kind.OFFER || packet.kind() == Kind.KEYS) && acceptsOffers) {
            handleOffer(packet, nowMs);
        } else if (packet.kind() == Kind.RESPONSE && isDatagram && nextPathTestMs != NEVER) {
            nextPathTestMs = NEVER;
            startDatagrams(nowMs);
            writeStream(createControl(Kind.START), nowMs);
        }
    }

    @Override
    boolean canReachPeer(long nowMs) {
        return true;
    }

    private void handleOffer(Packet packet, long nowMs) {
        stopDatagrams(nowMs);
        if (packet.payload().length > 0 || !hasKeys()) {
            MalformedDataException.checkRange(
                    "offer length", packet.payload().length, DatagramCodec.OFFER_BYTES, DatagramCodec.OFFER_BYTES);
            installKeys(new DatagramCodec(packet.payload(), false));
        }
        resetRequests();
        if (packet.kind() == Kind.OFFER) {
            testPath(nowMs);
        }
    }

    private void testPath(long nowMs) {
        if (getUnansweredRequestCount() < MAX_FAILED_REQUESTS) {
            requestByDatagram(nowMs);
            nextPathTestMs = nowMs + timeout.getMs();
        } else {
            nextPathTestMs = NEVER;
        }
    }
}
