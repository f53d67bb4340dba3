package io.edgetopk.protocol;

import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.site.StoreTask;
import java.util.ArrayList;
import java.util.List;

/** The work that a protocol step leaves to its driver, which handles the tasks, then the sends, then the closes. */
public record Output(
        List<Send> sends,
        List<Close> closes,
        List<Proposal> proposals,
        List<Expectation> expectations,
        List<StoreTask> tasks,
        List<LateSite> lateSites) {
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
        return new Output(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    public void addAll(Output other) {
        sends.addAll(other.sends);
        closes.addAll(other.closes);
        proposals.addAll(other.proposals);
        expectations.addAll(other.expectations);
        tasks.addAll(other.tasks);
        lateSites.addAll(other.lateSites);
    }
}
