package io.edgetopk.simulator.network;

import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Establishes connections between hosts. */
public final class Network {
    public static final long CONNECT_TIMEOUT_US = 3 * Scheduler.SECOND_US;

    /** One end of a connection attempt. {@code acceptor} takes the established socket and returns its listener. */
    public record Endpoint(SimulatedProcess process, Function<Socket, Socket.Listener> acceptor) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;

    public Network(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /**
     * Runs the TCP and TLS handshakes. The client has its socket after two round trips, and the server half a round
     * trip later. If the attempt fails, {@code failureHandler} runs in the client's process.
     */
    public void connect(Route route, Endpoint client, Endpoint server, Runnable failureHandler) {
        long roundTripUs = 2 * route.getLatencyUs();
        route.transmit(scheduler.getNowUs(), WireCost.PACKET_HEADER_BYTES);
        client.process().schedule(roundTripUs, () -> {
            boolean open = route.isOpen() && route.reverse().isOpen();
            boolean relayAlive =
                    route.relay() == null || route.relay().process().isAlive();
            if (open && (!server.process().isAlive() || !relayAlive)) {
                failureHandler.run();
            } else if (!open || !server.process().isRunning()) {
                client.process().schedule(CONNECT_TIMEOUT_US - roundTripUs, failureHandler);
            } else {
                route.transmit(scheduler.getNowUs(), WireCost.HANDSHAKE_BYTES);
                route.reverse().transmit(scheduler.getNowUs(), WireCost.HANDSHAKE_BYTES);
                client.process().schedule(roundTripUs, () -> establish(route, client, server));
            }
        });
    }

    private void establish(Route route, Endpoint client, Endpoint server) {
        var clientSocket = new Socket(scheduler, random, route, null);
        Socket serverSocket = clientSocket.getPeer();
        clientSocket.sendHandshake(() -> {
            if (server.process().isAlive()) {
                serverSocket.open(server.acceptor().apply(serverSocket));
            } else {
                serverSocket.reset();
            }
        });
        clientSocket.open(client.acceptor().apply(clientSocket));
        if (route.relay() != null && !route.relay().process().isAlive()) {
            clientSocket.reset();
        }
    }
}
