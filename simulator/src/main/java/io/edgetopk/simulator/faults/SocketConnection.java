package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.faults.StorageServer.toRunnable;

import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.mirror.Connection;
import java.io.IOException;

/** One end of a connection between a site and a mirror. Its handlers run in the process that owns it. */
abstract class SocketConnection implements Connection, Socket.Listener {
    private final SimulatedProcess process;
    private final Socket socket;

    SocketConnection(SimulatedProcess process, Socket socket) {
        this.process = process;
        this.socket = socket;
    }

    abstract void handleMessage(byte[] message) throws IOException;

    abstract void handleDisconnected() throws IOException;

    @Override
    public final void send(byte[] message) {
        socket.send(message);
    }

    @Override
    public final void close(String reason) {
        socket.close();
    }

    @Override
    public final void handleFrame(byte[] frame) {
        process.execute(toRunnable(() -> handleMessage(frame)));
    }

    @Override
    public final void handleClosed() {
        process.execute(toRunnable(this::handleDisconnected));
    }
}
