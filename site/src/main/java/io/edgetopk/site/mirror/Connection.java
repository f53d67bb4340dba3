package io.edgetopk.site.mirror;

/** One ordered, reliable and authenticated connection between a site and a mirror. Neither method blocks. */
public interface Connection {
    /** Queues one message. It is dropped if the connection is closed. */
    void send(byte[] message);

    /** Closes the connection after the queued messages. */
    void close(String reason);
}
