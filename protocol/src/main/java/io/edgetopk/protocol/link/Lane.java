package io.edgetopk.protocol.link;

/** The two sequences of frames in each direction of a session. */
public enum Lane {
    /** Small frames, which are sent at once and never wait for a bulk frame. */
    ROUTINE,
    /** Large frames, which get what is left of the link. Each arrives after the routine frames that were sent before it. */
    BULK
}
