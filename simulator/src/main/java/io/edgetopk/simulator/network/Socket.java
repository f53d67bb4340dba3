package io.edgetopk.simulator.network;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP-like connection that carries frames reliably and in order.
 *
 * <p>Packet loss delays a frame, and all frames behind it, by retransmission timeouts. On a blocked route the sender
 * retransmits with exponential backoff and gives up after the user timeout. Its peer learns of that only from a reset
 * in reply to its own next frame or keepalive probe. Congestion control is not modelled: on the links of interest the
 * bandwidth-delay product is below TCP's initial window.
 */
public final class Socket {
    /** Receives a socket's events. Calls come from the scheduler, never from within a method of the socket. */
    public interface Listener {
        void handleFrame(byte[] frame);

        /** Called once when the connection ends, whichever end ended it. */
        void handleClosed();
    }

    public static final long USER_TIMEOUT_US = 4 * SECOND_US;
    public static final long KEEPALIVE_IDLE_US = 120 * SECOND_US;
    private static final long PASSIVE_KEEPALIVE_IDLE_US = 900 * SECOND_US;
    public static final long KEEPALIVE_INTERVAL_US = 2 * SECOND_US;
    public static final int MAX_KEEPALIVE_COUNT = 5;
    private static final long MIN_RETRANSMISSION_TIMEOUT_US = 200 * MILLISECOND_US;
    private static final long NOT_WAITING = -1;

    /** Queued data. {@code delivery} runs at the peer on arrival. */
    private record Segment(long arrivalUs, Runnable delivery) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Route route;
    private final Socket peer;
    private final boolean isClient;
    private final long createdAtUs;
    private final ArrayDeque<Segment> sendQueue = new ArrayDeque<>();
    private @Nullable Listener listener;
    private ObjIntConsumer<byte[]> datagramListener = (datagram, sourceAddress) -> {};
    private long keepaliveIdleUs = KEEPALIVE_IDLE_US;
    private boolean closed;
    private boolean blackHoled;
    private boolean timedOut;
    private long lastReceivedUs;
    private int unansweredKeepaliveCount;
    private int keepalivesToLose;
    private long streamDelayUs;
    private long unacknowledgedSinceUs = NOT_WAITING;

    /** Creates both ends of a connection. */
    Socket(Scheduler scheduler, RandomGenerator random, Route route, @Nullable Socket peer) {
        this.scheduler = scheduler;
        this.random = random;
        this.route = route;
        this.isClient = peer == null;
        this.createdAtUs = scheduler.getNowUs();
        this.lastReceivedUs = scheduler.getNowUs();
        this.peer = peer != null ? peer : new Socket(scheduler, random, route.reverse(), this);
    }

    /** As a coordinator does. Call it before {@link #open}. */
    void leaveKeepalivesToPeer() {
        keepaliveIdleUs = PASSIVE_KEEPALIVE_IDLE_US;
    }

    boolean isClient() {
        return isClient;
    }

    Route getRoute() {
        return route;
    }

    RandomGenerator getRandom() {
        return random;
    }

    Socket getPeer() {
        return peer;
    }

    /** Registers the socket with its host and starts its keepalive timer. */
    void open(Listener newListener) {
        listener = newListener;
        route.source().addSocket(this);
        if (route.relay() != null) {
            route.relay().host().addSocket(this);
        }
        scheduler.schedule(keepaliveIdleUs, this::handleKeepaliveTimer);
    }

    /** Sends the last flight of the handshake. {@code acceptance} runs at the peer before any frame arrives. */
    void sendHandshake(Runnable acceptance) {
        enqueue(scheduler.getNowUs() + route.getLatencyUs(), acceptance);
    }

    /** Sends {@code frame} in its own TLS records and segments. Does nothing on a closed socket. */
    public void send(byte[] frame) {
        if (!closed) {
            route.countMessage(frame.length);
            write(frame);
        }
    }

    /** Sends a datagram between the hosts of this connection, which need not be open any more. */
    void sendDatagram(byte[] datagram, int destinationAddress) {
        int sourceAddress = route.source().getAddress();
        for (long arrivalUs : route.transmitDatagram(random, scheduler.getNowUs(), datagram.length)) {
            scheduler.scheduleAt(arrivalUs, () -> {
                if (destinationAddress == route.destination().getAddress()) {
                    peer.datagramListener.accept(datagram, sourceAddress);
                }
            });
        }
    }

    /** {@code newListener} receives each datagram and its source address. */
    void setDatagramListener(ObjIntConsumer<byte[]> newListener) {
        datagramListener = newListener;
    }

    /** Like {@link #send}, for a caller that counts its messages itself. */
    void write(byte[] frame) {
        if (closed) {
            return;
        }
        long arrivalUs = route.transmit(scheduler.getNowUs(), WireCost.getSenderBytes(frame.length))
                + route.drawJitterUs(random);
        long lossDelayUs = drawLossDelayUs(frame.length);
        if (lossDelayUs > USER_TIMEOUT_US) {
            scheduler.scheduleAt(arrivalUs + USER_TIMEOUT_US, this::abort);
        }
        enqueue(arrivalUs + lossDelayUs + streamDelayUs, () -> peer.receive(frame));
    }

    /** Closes the connection after the frames already sent. */
    public void close() {
        if (!closed) {
            enqueue(route.transmit(scheduler.getNowUs(), WireCost.PACKET_HEADER_BYTES), peer::abort);
            markClosed();
        }
    }

    /** Ends the connection at once and drops the frames in flight. The peer is told if the route is open. */
    public void reset() {
        if (!closed) {
            sendReset();
            abort();
        }
    }

    /** Drops all later packets of this connection in both directions, as a firewall does that has forgotten it. */
    public void dropSilently() {
        blackHoled = true;
        peer.blackHoled = true;
    }

    /** Like {@link #dropSilently}, at a NAT that also gives the client's datagrams a new mapping, and so a new address. */
    public void dropWithAddressChange() {
        dropSilently();
        (isClient ? route.source() : route.destination()).changeAddress();
    }

    /** Adds {@code delayUs} to the later frames of this end, as a send queue does. Datagrams overtake them. */
    public void setStreamDelayUs(long delayUs) {
        streamDelayUs = delayUs;
    }

    /** Loses the next {@code count} keepalives of this end. */
    public void loseKeepalives(int count) {
        keepalivesToLose = count;
    }

    public boolean hasKeepalivesToLose() {
        return keepalivesToLose > 0;
    }

    /** Returns true if the connection can no longer carry frames, whether or not this end knows that. */
    public boolean isBroken() {
        return blackHoled || peer.closed;
    }

    /** Returns true if this is an intact connection to {@code host}, and at least {@code minAgeUs} old. */
    public boolean hasBeenIntactTo(Host host, long minAgeUs) {
        return route.destination() == host && !isBroken() && scheduler.getNowUs() - createdAtUs >= minAgeUs;
    }

    /** Returns true if the user timeout is running. A later frame then waits for the next retransmission. */
    public boolean isRetransmitting() {
        return unacknowledgedSinceUs != NOT_WAITING;
    }

    /** Returns true if the user timeout has ended the connection. */
    public boolean hasTimedOut() {
        return timedOut;
    }

    public boolean isRelayed() {
        return route.relay() != null;
    }

    private void receive(byte[] frame) {
        route.transmit(scheduler.getNowUs(), WireCost.getAckBytes(frame.length));
        Objects.requireNonNull(listener).handleFrame(frame);
    }

    private long drawLossDelayUs(int frameLength) {
        long packetBytes = Math.min(
                WireCost.getSenderBytes(frameLength), WireCost.MAX_SEGMENT_BYTES + WireCost.PACKET_HEADER_BYTES);
        long frameDelayUs = 0;
        for (long i = WireCost.getSegmentCount(frameLength); i > 0; i--) {
            long delayUs = 0;
            for (long timeoutUs = getRetransmissionTimeoutUs();
                    route.drawLoss(random, scheduler.getNowUs() + delayUs);
                    timeoutUs *= 2) {
                delayUs += timeoutUs;
                route.transmit(scheduler.getNowUs(), packetBytes);
            }
            frameDelayUs = Math.max(frameDelayUs, delayUs);
        }
        if (route.drawLoss(
                random,
                scheduler.getNowUs()
                        + frameDelayUs
                        + route.getLatencyUs())) { // The last ACK is lost: one packet and its ACK are repeated, with
            // no delay.
            route.transmit(scheduler.getNowUs(), packetBytes);
            peer.route.transmit(scheduler.getNowUs(), WireCost.PACKET_HEADER_BYTES);
        }
        return frameDelayUs;
    }

    private void enqueue(long arrivalUs, Runnable delivery) {
        sendQueue.add(new Segment(arrivalUs, delivery));
        if (sendQueue.size() == 1) {
            scheduleArrival(arrivalUs, getRetransmissionTimeoutUs());
        }
    }

    private void scheduleArrival(long timeUs, long retransmissionTimeoutUs) {
        scheduler.scheduleAt(timeUs, () -> handleArrival(retransmissionTimeoutUs));
    }

    private void handleArrival(long retransmissionTimeoutUs) {
        if (sendQueue.isEmpty()) {
            return;
        }
        if (!isRouteOpen()) {
            awaitAcknowledgement();
            route.transmit(scheduler.getNowUs(), WireCost.getSenderBytes(0));
            scheduleArrival(scheduler.getNowUs() + retransmissionTimeoutUs, 2 * retransmissionTimeoutUs);
            return;
        }
        Segment segment = sendQueue.remove();
        if (!sendQueue.isEmpty()) {
            scheduleArrival(sendQueue.element().arrivalUs(), getRetransmissionTimeoutUs());
        }
        if (peer.isRouteOpen()) {
            unacknowledgedSinceUs = NOT_WAITING;
            lastReceivedUs = scheduler.getNowUs();
        } else {
            awaitAcknowledgement();
        }
        if (peer.closed) {
            peer.sendReset();
        } else {
            peer.lastReceivedUs = scheduler.getNowUs();
            segment.delivery().run();
        }
    }

    /** Starts the user timeout unless it is running. */
    private void awaitAcknowledgement() {
        if (unacknowledgedSinceUs != NOT_WAITING) {
            return;
        }
        long sinceUs = scheduler.getNowUs();
        unacknowledgedSinceUs = sinceUs;
        scheduler.schedule(USER_TIMEOUT_US, () -> {
            if (unacknowledgedSinceUs == sinceUs) {
                unacknowledgedSinceUs = NOT_WAITING;
                if (!sendQueue.isEmpty() || !isRouteOpen() || !peer.isRouteOpen() || peer.closed) {
                    timedOut = true;
                    abort();
                }
            }
        });
    }

    private void handleKeepaliveTimer() {
        if (closed) {
            return;
        }
        long idleUs = scheduler.getNowUs() - lastReceivedUs;
        if (idleUs < keepaliveIdleUs || !sendQueue.isEmpty()) {
            unansweredKeepaliveCount = 0;
            scheduler.schedule(Math.max(keepaliveIdleUs - idleUs, KEEPALIVE_INTERVAL_US), this::handleKeepaliveTimer);
        } else if (unansweredKeepaliveCount++ < MAX_KEEPALIVE_COUNT) {
            sendKeepalive();
            scheduler.schedule(KEEPALIVE_INTERVAL_US, this::handleKeepaliveTimer);
        } else {
            timedOut = true;
            abort();
        }
    }

    /** A keepalive and its acknowledgement are not data, so TCP does not retransmit them. */
    private void sendKeepalive() {
        if (keepalivesToLose > 0) {
            keepalivesToLose--;
            return;
        }
        sendPacket(() -> {
            if (peer.closed) {
                peer.sendReset();
            } else {
                peer.sendPacket(() -> lastReceivedUs = scheduler.getNowUs());
            }
        });
    }

    private void sendPacket(Runnable delivery) {
        long arrivalUs = route.transmit(scheduler.getNowUs(), WireCost.PACKET_HEADER_BYTES);
        if (isRouteOpen() && !route.drawLoss(random, scheduler.getNowUs())) {
            scheduler.scheduleAt(arrivalUs, delivery);
        }
    }

    private void sendReset() {
        if (isRouteOpen()) {
            scheduler.scheduleAt(route.transmit(scheduler.getNowUs(), WireCost.PACKET_HEADER_BYTES), peer::abort);
        }
    }

    /** Ends this end without a packet to the peer. */
    void abort() {
        sendQueue.clear();
        markClosed();
    }

    private void markClosed() {
        if (closed) {
            return;
        }
        closed = true;
        route.source().removeSocket(this);
        if (route.relay() != null) {
            route.relay().host().removeSocket(this);
        }
        if (listener != null) {
            scheduler.schedule(0, listener::handleClosed);
        }
    }

    private boolean isRouteOpen() {
        return !blackHoled && route.isOpen();
    }

    long getRetransmissionTimeoutUs() {
        return 2 * route.getLatencyUs() + MIN_RETRANSMISSION_TIMEOUT_US;
    }
}
