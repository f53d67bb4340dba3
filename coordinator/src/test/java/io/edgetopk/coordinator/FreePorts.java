package io.edgetopk.coordinator;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds ports below the ephemeral range, so that no outgoing connection takes one while its server restarts. So that no
 * other test process takes one either, this JVM holds the UDP port that starts each of its blocks.
 */
public final class FreePorts {
    private static final int BLOCK_SIZE = 64;
    /** The blocks are aligned with those of the local clusters. */
    private static final int FIRST_PORT = 16_500;

    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();
    private static int nextPort = FIRST_PORT;

    private FreePorts() {}

    public static synchronized int findPort() {
        while (true) {
            int port = nextPort++;
            boolean isBlockStart = (port - FIRST_PORT) % BLOCK_SIZE == 0;
            try {
                if (isBlockStart) {
                    RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                } else {
                    new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                    return port;
                }
            } catch (IOException inUse) {
                nextPort = port + (isBlockStart ? BLOCK_SIZE : 1);
            }
        }
    }
}
