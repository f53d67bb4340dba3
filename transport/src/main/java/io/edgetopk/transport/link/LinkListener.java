package io.edgetopk.transport.link;

import io.edgetopk.transport.tls.PeerCertificate;

/**
 * Receives the events of authenticated links. The calls for one link come in order, on its I/O thread, and must not
 * block: one {@code handleConnected}, any number of {@code handleMessage}, then one {@code handleDisconnected}.
 */
public interface LinkListener {
    /**
     * Returns true to fail the handshake of a server's client. It runs on any thread. A link that is open, or that resumes a TLS
     * session, is not tested, so the listener must also close those.
     */
    default boolean isRevoked(PeerCertificate certificate) {
        return false;
    }

    void handleConnected(Link link);

    void handleMessage(Link link, byte[] frame);

    /**
     * Reports a sign that this link, and others of the site, may be dead: the site's datagrams come from a new address,
     * or get no response; a frame on TLS is not acknowledged; or a coordinator requests a test.
     */
    default void handleSuspected(Link link) {}

    void handleDisconnected(Link link, String reason);
}
