package io.edgetopk.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Finds and checks loopback ports. */
public final class Ports {
    public static final String HOST = "127.0.0.1";

    /** Above the ports that browsers refuse. */
    private static final int FIRST_CANDIDATE = 10_100;
    /** Linux gives this port and higher ones to outgoing connections, which could take that of a restarting node. */
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static final int BLOCK_SIZE = 64;

    /** Kept until this JVM exits. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private Ports() {}

    /**
     * Returns the first of {@code portCount} consecutive TCP ports that are free now.
     *
     * <p>Nodes bind them seconds later, and release them while they restart. So that no other caller picks them
     * meanwhile, in any process, this JVM holds the UDP port that starts each block of the range.
     */
    public static synchronized int reserveFreeRange(int portCount) throws BindException {
        var candidates = new ArrayList<Integer>();
        for (int first = FIRST_CANDIDATE; first + portCount <= FIRST_EPHEMERAL_PORT; first += BLOCK_SIZE) {
            candidates.add(first);
        }
        Collections.shuffle(candidates);
        for (int first : candidates) {
            if (tryReserve(first, portCount)) {
                return first;
            }
        }
        throw new BindException("found no " + portCount + " consecutive free ports on " + HOST);
    }

    static void checkAvailable(List<Integer> ports) throws BindException {
        for (int port : ports) {
            try {
                bindAndClose(port);
            } catch (IOException e) {
                throw new BindException("cannot listen on " + HOST + ":" + port + ": " + e.getMessage());
            }
        }
    }

    private static boolean tryReserve(int first, int portCount) {
        var sockets = new ArrayList<DatagramSocket>();
        try {
            for (int port = first; port < first + portCount; port += BLOCK_SIZE) {
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            checkAvailable(IntStream.range(first, first + portCount).boxed().toList());
            RESERVATIONS.addAll(sockets);
            return true;
        } catch (IOException e) {
            sockets.forEach(DatagramSocket::close);
            return false;
        }
    }

    private static void bindAndClose(int port) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        }
    }
}
