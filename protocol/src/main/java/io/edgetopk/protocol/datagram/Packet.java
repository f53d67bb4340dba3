package io.edgetopk.protocol.datagram;

/**
 * The unit that either path carries.
 *
 * @param acknowledgement the number of frames that the sender has received in order
 * @param sequence the number of the frame in {@code payload}, or {@link #NO_FRAME}
 */
@SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
record Packet(Kind kind, long acknowledgement, long sequence, byte[] payload) {
    static final long NO_FRAME = -1;

    /** The ordinals are the wire format. The first four fit a datagram's header, and the others but the last use only TLS. */
    enum Kind {
        /** A frame, or only an acknowledgement. */
        DATA,
        /** Asks for a {@link #RESPONSE} on the same path. */
        REQUEST,
        /** One for each unacknowledged frame, or one without a frame. */
        RESPONSE,
        /** Coordinator to site: the TLS connection has ended while the site did not respond. */
        CLOSE,
        /** Coordinator to site: test the path, with the connection id and new keys of the payload, if there is one. */
        OFFER,
        /** Site to coordinator: datagrams work in both directions. */
        START,
        /** Either end: all further frames use TLS. */
        STOP,
        /** A frame without a number. The sequence is how many frames must be delivered before it. */
        BULK,
        /** Coordinator to site: send one more copy of each datagram that has a frame. */
        LOSSY,
        /** Coordinator to site: ends {@link #LOSSY}. */
        CLEAN,
        /** Coordinator to site: an {@link #OFFER} of keys without a test, for the start of a later session. */
        KEYS,
        /** {@link #DATA} of {@link Delivery#CONTINUED}. In a datagram it has the code of {@link #CLOSE}, which has no frame. */
        CONTINUED
    }

    static Packet createControl(Kind kind, long acknowledgement) {
        return new Packet(kind, acknowledgement, NO_FRAME, new byte[0]);
    }

    boolean hasFrame() {
        return sequence != NO_FRAME;
    }
}
