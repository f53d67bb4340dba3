package io.edgetopk.protocol;

import io.edgetopk.protocol.datagram.Delivery;
import java.util.ArrayList;
import java.util.List;

/** The work that a protocol step leaves to its driver, which handles the sends before the closes. */
public record Output(List<Send> sends, List<Close> closes, List<Proposal> proposals, List<Expectation> expectations) {
    /** One frame to write to a link, in packets that are paced to {@code linkBytesPerSecond}. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    public record Send(long linkId, byte[] frame, int linkBytesPerSecond, Delivery delivery) {}

    /** The peer's next tick is in {@code delayMs}. A link that uses datagrams asks for its frame if that is overdue. */
    public record Expectation(long linkId, long delayMs) {}

    /** A link to close, with the cause for the driver's log. */
    public record Close(long linkId, String reason) {}

    /** A command to append to the replicated log. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    public record Proposal(byte[] command) {}

    /** Returns an empty output whose lists are mutable. */
    public static Output create() {
        return new Output(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
}
