package io.edgetopk.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Tests whether loopback ports can be bound. */
public final class Ports {
    public static final String HOST = "127.0.0.1";

    /** Above the ports that browsers refuse. */
    private static final int FIRST_CANDIDATE = 10_100;
    /** Linux gives this port and higher ones to outgoing connections, which could take that of a restarting node. */
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static final int MAX_ATTEMPT_COUNT = 200;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive ports that are free now. */
    public static int findFreeRange(int portCount) throws BindException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int first = ThreadLocalRandom.current().nextInt(FIRST_CANDIDATE, FIRST_EPHEMERAL_PORT - portCount);
            if (IntStream.range(first, first + portCount).allMatch(Ports::isFree)) {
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

    private static boolean isFree(int port) {
        try {
            bindAndClose(port);
            return true;
        } catch (IOException e) {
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
