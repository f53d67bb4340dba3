package io.edgetopk.simulator.network;

import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.datagram.LinkEnd;
import io.edgetopk.protocol.datagram.SiteEnd;
import io.edgetopk.simulator.core.DeadlineTimer;
import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** One end of a link between a site and a coordinator: the production {@link LinkEnd} on a socket and its datagrams. */
public final class SimulatedLink {
    /** Receives the link's events in its process. */
    public interface Listener {
        void handleFrame(byte[] frame);

        /** Called once when the link ends, whichever end ended it. */
        void handleClosed(boolean timedOut);
    }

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
        socket.setDatagramListener((datagram, source) -> process.execute(() -> handleDatagram(datagram, source)));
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
        }
    }

    public void expectFrame(long delayMs) {
        if (!isClosing && end instanceof CoordinatorEnd coordinator) {
            callEnd(nowMs -> coordinator.expectFrame(delayMs, nowMs));
        }
    }

    public boolean usesDatagrams() {
        return end.usesDatagrams();
    }

    public void close() {
        isClosing = true;
        socket.close();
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
        receivedFrames.addAll(output.receivedFrames());
        timer.arm(end.getNextDeadlineMs());
        if (!isClosing && end instanceof SiteEnd site && site.hasTimedOut()) {
            hasTimedOut = true;
            close();
        }
    }
}
