package io.edgetopk.transport.link;

/**
 * Receives the events of authenticated links. The calls for one link come in order, on its I/O thread, and must not
 * block: one {@code handleConnected}, any number of {@code handleMessage}, then one {@code handleDisconnected}.
 */
public interface LinkListener {
    void handleConnected(Link link);

    void handleMessage(Link link, byte[] frame);

    void handleDisconnected(Link link, String reason);
}
