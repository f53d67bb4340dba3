package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Hello;

/** A link on which an authenticated site has sent {@code hello}. Its TLS certificate was issued at {@code issuedAtMs}. */
public record SiteLink(long id, String siteId, long issuedAtMs, Hello hello) {

    public int send(Message message, Output output) {
        return send(message, Delivery.STREAM, output);
    }

    /** Returns the length of the frame. */
    public int send(Message message, Delivery delivery, Output output) {
        return Fragments.sendMessage(id, message, hello.linkBytesPerSecond(), delivery, output);
    }

    void close(String reason, Output output) {
        output.closes().add(new Output.Close(id, "site " + siteId + ": " + reason));
    }
}
