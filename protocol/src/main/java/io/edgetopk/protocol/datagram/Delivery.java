package io.edgetopk.protocol.datagram;

/** How a frame travels on a link that uses datagrams. Every frame arrives once and in order, whichever is chosen. */
public enum Delivery {
    /** On the TLS stream, and in a datagram too, so that a stalled stream holds up no later frame. */
    STREAM,
    /** In one datagram, if it fits. */
    ROUTINE,
    /** Like {@link #ROUTINE}, but a resolution round or a query waits for it, so it is sent redundantly. */
    URGENT,
    /** Like {@link #STREAM}, as a test of the link, which ends if the peer does not respond. */
    PROBE
}
