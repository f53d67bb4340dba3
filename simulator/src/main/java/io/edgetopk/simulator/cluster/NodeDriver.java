package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.LinkProtocol;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.simulator.core.DeadlineTimer;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.SimulatedLink;
import io.edgetopk.simulator.network.Socket;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Connects one instance of a protocol class to sockets and a timer, for the lifetime of one process. */
abstract class NodeDriver<P extends LinkProtocol> {
    static final int MAX_FRAME_BYTES = 4 << 20;

    final P protocol;
    final Host host;
    final SimulatedProcess process;
    final ClusterObserver observer;
    private final DeadlineTimer timer;
    private final Map<Long, SimulatedLink> links = new TreeMap<>();

    private long lastLinkId;

    NodeDriver(P protocol, Host host, SimulatedProcess process, ClusterObserver observer) {
        this.protocol = protocol;
        this.host = host;
        this.process = process;
        this.observer = observer;
        this.timer = new DeadlineTimer(process, () -> callProtocol(protocol::handleTimer));
    }

    /** Does whatever else the node does after a call into the protocol. */
    abstract void handleOutput(Output output);

    /** {@code frame} is one of {@link BackupCodec}. */
    abstract void handleBackupFrame(long linkId, byte[] frame);

    void handleLinkClosed(long linkId) {}

    /** Precedes each call into the protocol. */
    void prepareStep() {}

    /** Only a site's links report this. */
    void handleSuspected() {}

    /** Only a site's links report this. */
    void handleSilentDrop(long linkId, boolean usesDatagrams) {}

    /** Performs the disk work of {@code output}, and returns it with whatever follows from that. */
    Output runTasks(Output output) {
        return output;
    }

    /** Calls {@code handler} with the monotonic clock, carries out its output and re-arms the timer. */
    final void callProtocol(LongFunction<Output> handler) {
        prepareStep();
        long startNanos = System.nanoTime();
        Output output = runTasks(handler.apply(process.getClock().getMonotonicMs()));
        long deadlineMs = protocol.getNextDeadlineMs();
        process.compute(
                observer.getComputationUs(host, output, System.nanoTime() - startNanos),
                () -> performOutput(output, deadlineMs));
    }

    private void performOutput(Output output, long deadlineMs) {
        for (Output.Send send : output.sends()) {
            if (send.frame().length > MAX_FRAME_BYTES) {
                throw new IllegalStateException(
                        host.getName() + ": frame length=" + send.frame().length + " exceeds " + MAX_FRAME_BYTES);
            }
            SimulatedLink link = links.get(send.linkId());
            if (link != null) {
                observer.handleFrameSent(host, send.linkId(), send.frame());
                link.send(send.frame(), send.delivery(), send.linkBytesPerSecond());
            }
        }
        for (Output.Expectation expectation : output.expectations()) {
            SimulatedLink link = links.get(expectation.linkId());
            if (link != null) {
                link.expectFrame(expectation.delayMs());
            }
        }
        for (Output.Close close : output.closes()) {
            observer.handleLinkClosed(host, close.linkId(), close.reason());
            closeLink(close.linkId());
        }
        timer.arm(deadlineMs);
        handleOutput(output);
    }

    /** The observer does not see such a frame. */
    final void sendBackupFrame(Output.Send send) {
        SimulatedLink link = links.get(send.linkId());
        if (link != null) {
            link.send(send.frame(), send.delivery(), send.linkBytesPerSecond());
        }
    }

    final void prepareDatagrams(long linkId) {
        SimulatedLink link = links.get(linkId);
        if (link != null) {
            link.prepareDatagrams();
        }
    }

    final Set<Long> getLinkIds() {
        return links.keySet();
    }

    final long allocateLinkId() {
        return ++lastLinkId;
    }

    final void closeLink(long linkId) {
        SimulatedLink link = links.remove(linkId);
        if (link != null) {
            link.close();
            handleLinkClosed(linkId);
        }
    }

    /** Routes the events of {@code socket} to the protocol. {@code closeHandler} runs after its disconnection. */
    final Socket.Listener attachSocket(long linkId, Socket socket, Runnable closeHandler) {
        var link = new SimulatedLink(socket, process, new SimulatedLink.Listener() {
            @Override
            public void handleFrame(byte[] frame) {
                if (BackupCodec.isBackupFrame(frame)) {
                    handleBackupFrame(linkId, frame);
                    return;
                }
                observer.handleFrameReceived(host, frame);
                callProtocol(nowMs -> protocol.handleMessage(linkId, frame, nowMs));
            }

            @Override
            public void handleSuspected() {
                NodeDriver.this.handleSuspected();
            }

            @Override
            public void handleSilentDrop(boolean usesDatagrams) {
                NodeDriver.this.handleSilentDrop(linkId, usesDatagrams);
            }

            @Override
            public void handleClosed(boolean timedOut) {
                links.remove(linkId);
                handleLinkClosed(linkId);
                callProtocol(nowMs ->
                        timedOut ? protocol.handleTimedOut(linkId, nowMs) : protocol.handleDisconnected(linkId, nowMs));
                closeHandler.run();
            }
        });
        links.put(linkId, link);
        return link.createSocketListener();
    }
}
