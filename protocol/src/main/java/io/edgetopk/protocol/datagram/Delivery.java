package io.edgetopk.protocol.datagram;

/** How a frame travels on a link that uses datagrams. Every frame arrives once, and in order except as {@link #BULK} says. */
public enum Delivery {
    /**
     * On the TLS stream, and in a datagram too, so that a stalled stream holds up no later frame. On a link that has keys but
     * does not use datagrams yet, so are all frames of the next two seconds.
     */
    STREAM,
    /** In one datagram, if it fits. */
    ROUTINE,
    /** Like {@link #ROUTINE}, but a resolution round or a query waits for it, so it is sent redundantly. */
    URGENT,
    /** Like {@link #STREAM}, as a test of the link, which ends if the peer does not respond. */
    PROBE,
    /** On the TLS stream only. It arrives after all earlier frames, but later ones that are not bulk do not wait for it. */
    BULK,
    /** Like {@link #ROUTINE}, and the sender's next frame follows at once. The receiver requests that one if it does not arrive. */
    CONTINUED
}
