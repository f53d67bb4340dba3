package io.edgetopk.transport.link;

/**
 * Receives the events of authenticated links. The calls for one link come in order, on its I/O thread, and must not
 * block: one {@code handleConnected}, any number of {@code handleMessage}, then one {@code handleDisconnected}.
 */
public interface LinkListener {
    void handleConnected(Link link);

    void handleMessage(Link link, byte[] frame);

    /**
     * Reports a sign that this link, and others of the site, may be dead: the site's datagrams come from a new address,
     * or get no response; a frame on TLS is not acknowledged; or a coordinator requests a test.
     */
    default void handleSuspected(Link link) {}

    void handleDisconnected(Link link, String reason);
}
