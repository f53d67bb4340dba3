package io.edgetopk.site.mirror;

import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a connection in memory. Messages that were sent before its end can still be delivered. */
final class Pipe implements Connection {
    final Queue<byte[]> messages = new ArrayDeque<>();
    String closeReason;

    @Override
    public void send(byte[] message) {
        if (closeReason == null) {
            messages.add(message);
        }
    }

    @Override
    public void close(String reason) {
        if (closeReason == null) {
            closeReason = reason;
        }
    }
}
