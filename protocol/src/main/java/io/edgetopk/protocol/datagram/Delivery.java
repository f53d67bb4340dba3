package io.edgetopk.protocol.datagram;

/** How a frame travels on a link that uses datagrams. Every frame arrives once and in order, whichever is chosen. */
public enum Delivery {
    /** On the TLS stream. */
    STREAM,
    /** In one datagram, if it fits. */
    ROUTINE,
    /** Like {@link #ROUTINE}, but a resolution round or a query waits for it, so it is sent redundantly. */
    URGENT,
    /** On the TLS stream, as a test of the link, which ends if the peer does not respond. */
    PROBE
}
