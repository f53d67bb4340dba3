package io.edgetopk.simulator.faults;

import io.edgetopk.simulator.cluster.Node;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.simulator.network.Network;
import io.edgetopk.simulator.network.Socket;
import io.edgetopk.site.mirror.MirrorProtocol;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.MirroredLog.Point;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A mirror machine, which runs the production {@link MirrorProtocol}. */
final class SimulatedMirror extends StorageServer {
    private final String siteId;
    private @Nullable MirrorProtocol protocol;

    SimulatedMirror(Node node, String siteId, RandomGenerator random) {
        super(node, random);
        this.siteId = siteId;
    }

    @Override
    void run(SimulatedProcess process, MemoryDisk disk) throws IOException {
        ReplicaDirectory replica =
                ReplicaDirectory.open(siteId, disk, drawSettings(), createBackgroundExecutor(process));
        protocol = new MirrorProtocol(replica, random);
        process.repeat(Scheduler.SECOND_US, toRunnable(protocol::maintain));
    }

    /** Returns the end of the log, if the mirror is up and has one. */
    Optional<Point> getEnd() {
        return getNode().getProcess().isAlive() ? getProtocol().getStatus().end() : Optional.empty();
    }

    Network.Endpoint createEndpoint() {
        return new Network.Endpoint(getNode().getProcess(), this::accept);
    }

    private Socket.Listener accept(Socket socket) {
        SimulatedProcess process = getNode().getProcess();
        var connection = new SocketConnection(process, socket) {
            @Override
            void handleMessage(byte[] message) throws IOException {
                getProtocol().handleMessage(this, message);
            }

            @Override
            void handleDisconnected() throws IOException {
                getProtocol().handleDisconnected(this);
            }
        };
        process.execute(toRunnable(() -> getProtocol().handleConnected(connection, siteId)));
        return connection;
    }

    private MirrorProtocol getProtocol() {
        return Objects.requireNonNull(protocol);
    }
}
