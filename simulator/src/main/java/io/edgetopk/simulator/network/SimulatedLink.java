package io.edgetopk.simulator.network;

import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.datagram.LinkEnd;
import io.edgetopk.protocol.datagram.SiteEnd;
import io.edgetopk.simulator.core.DeadlineTimer;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** One end of a link between a site and a coordinator: the production {@link LinkEnd} on a socket and its datagrams. */
public final class SimulatedLink {
    /** Receives the link's events in its process. */
    public interface Listener {
        void handleFrame(byte[] frame);

        /** Called at a sign that the link is dead. */
        void handleSuspected();

        /** Called at a site whose connection was dropped silently. The listener must replace the link. */
        void handleSilentDrop(boolean usesDatagrams);

        /** Called once when the link ends, whichever end ended it. */
        void handleClosed(boolean timedOut);
    }

    // The values of the transport's DatagramPath.
    private static final int TEST_REQUEST_BYTES = 1;
    private static final long MIN_SUSPICION_INTERVAL_US = 5 * Scheduler.SECOND_US;

    /** Two retransmission timeouts, of which the second is twice as long. */
    private static final int STALL_TIMEOUT_FACTOR = 3;

    private final Socket socket;
    private final SimulatedProcess process;
    private final Listener listener;
    private final LinkEnd end;
    private final DeadlineTimer timer;
    private final ArrayDeque<byte[]> receivedFrames = new ArrayDeque<>();
    private int peerAddress;
    private boolean isClosing;
    private boolean hasTimedOut;
    private boolean hasLostBulkFrame;
    private boolean isMonitoringStream;
    private boolean isTestingConnection;
    private long nextSuspicionUs = Long.MIN_VALUE;

    public SimulatedLink(Socket socket, SimulatedProcess process, Listener listener) {
        this.socket = socket;
        this.process = process;
        this.listener = listener;
        end = socket.isClient()
                ? new SiteEnd(!socket.isRelayed(), socket::isRetransmitting)
                : new CoordinatorEnd(0, socket.getRandom());
        if (!socket.isClient()) {
            socket.leaveKeepalivesToPeer();
        }
        timer = new DeadlineTimer(process, () -> callEnd(end::handleTimer));
        peerAddress = socket.getRoute().destination().getAddress();
        socket.setDatagramListener((datagram, source) -> {
            if (!process.isAlive() && socket.getRoute().source().isListening()) {
                socket.sendDatagram(new byte[TEST_REQUEST_BYTES], source);
            }
            process.execute(() -> handleDatagram(datagram, source));
        });
    }

    /** Returns the listener that the socket must be opened with. */
    public Socket.Listener createSocketListener() {
        return new Socket.Listener() {
            @Override
            public void handleFrame(byte[] packet) {
                process.execute(() -> receive(nowMs -> end.handleStreamPacket(packet, nowMs)));
            }

            @Override
            public void handleClosed() {
                process.execute(SimulatedLink.this::handleSocketClosed);
            }
        };
    }

    public void send(byte[] frame, Delivery delivery, int linkBytesPerSecond) {
        if (!isClosing) {
            socket.getRoute().countMessage(frame.length);
            if (delivery == Delivery.BULK) {
                recordBulkFrame();
            }
            callEnd(nowMs -> end.sendFrame(frame, delivery, linkBytesPerSecond, nowMs));
            if (delivery == Delivery.PROBE && socket.isClient()) {
                testConnection();
            }
        }
    }

    public void expectFrame(long delayMs) {
        if (!isClosing && end instanceof CoordinatorEnd coordinator) {
            callEnd(nowMs -> coordinator.expectFrame(delayMs, nowMs));
        }
    }

    public void prepareDatagrams() {
        if (!isClosing && end instanceof CoordinatorEnd coordinator) {
            callEnd(coordinator::prepareKeys);
        }
    }

    public boolean usesDatagrams() {
        return end.usesDatagrams();
    }

    public void close() {
        isClosing = true;
        socket.close();
    }

    /** Models the stream monitor of the transport's {@code DatagramPath}. */
    private void monitorStream() {
        if (isMonitoringStream) {
            return;
        }
        isMonitoringStream = true;
        process.schedule(STALL_TIMEOUT_FACTOR * socket.getRetransmissionTimeoutUs(), () -> {
            isMonitoringStream = false;
            if (!isUnacknowledged()) {
                return;
            } else if (socket.isClient()) {
                reportSuspicion();
            } else if (usesDatagrams()) {
                socket.sendDatagram(new byte[TEST_REQUEST_BYTES], peerAddress);
            }
        });
    }

    /** Models the transport's {@code ConnectionTester}: a retransmitted probe, and then the round trip of a second connection. */
    private void testConnection() {
        if (isTestingConnection) {
            return;
        }
        isTestingConnection = true;
        Route route = socket.getRoute();
        process.schedule(socket.getRetransmissionTimeoutUs(), () -> {
            boolean isAnswered =
                    isUnacknowledged() && route.isOpen() && route.reverse().isOpen();
            process.schedule(isAnswered ? 2 * route.getLatencyUs() : 0, () -> {
                isTestingConnection = false;
                if (isAnswered && isUnacknowledged()) {
                    listener.handleSilentDrop(usesDatagrams());
                }
            });
        });
    }

    private boolean isUnacknowledged() {
        return !isClosing && socket.isRetransmitting();
    }

    private void reportSuspicion() {
        long nowUs = process.getScheduler().getNowUs();
        if (!isClosing && nowUs >= nextSuspicionUs) {
            nextSuspicionUs = nowUs + MIN_SUSPICION_INTERVAL_US;
            listener.handleSuspected();
        }
    }

    private void recordBulkFrame() {
        Host site = socket.isClient()
                ? socket.getRoute().source()
                : socket.getRoute().destination();
        site.recordBulkFrame();
        if (socket.isBroken() && usesDatagrams() && !hasLostBulkFrame) {
            hasLostBulkFrame = true;
            site.recordLostBulkFrame(process.getScheduler().getNowUs());
        }
    }

    private void handleDatagram(byte[] datagram, int sourceAddress) {
        if (datagram.length == TEST_REQUEST_BYTES) {
            reportSuspicion();
            return;
        }
        receive(nowMs -> {
            if (end.handleDatagram(datagram, nowMs) == LinkEnd.Receipt.NEWEST && sourceAddress != peerAddress) {
                peerAddress = sourceAddress;
                if (end instanceof CoordinatorEnd coordinator) {
                    coordinator.handleAddressChanged(nowMs);
                }
            }
        });
    }

    private void receive(LongConsumer handler) {
        if (!isClosing) {
            callEnd(handler);
            while (!isClosing && !receivedFrames.isEmpty()) {
                listener.handleFrame(receivedFrames.remove());
            }
        }
    }

    private void handleSocketClosed() {
        isClosing = true;
        boolean isPeerReachable = end instanceof SiteEnd site && site.isAnsweredByDatagram();
        callEnd(end::handleStreamClosed);
        listener.handleClosed((hasTimedOut || socket.hasTimedOut()) && !isPeerReachable);
    }

    private void callEnd(LongConsumer handler) {
        handler.accept(process.getClock().getMonotonicMs());
        LinkEnd.Output output = end.takeOutput();
        output.datagrams().forEach(datagram -> socket.sendDatagram(datagram, peerAddress));
        output.streamWrites().forEach(socket::write);
        if (!output.streamWrites().isEmpty() && usesDatagrams()) {
            monitorStream();
        }
        receivedFrames.addAll(output.receivedFrames());
        timer.arm(end.getNextDeadlineMs());
        if (!isClosing && end instanceof SiteEnd site && site.hasTimedOut()) {
            hasTimedOut = true;
            close();
        }
    }
}
