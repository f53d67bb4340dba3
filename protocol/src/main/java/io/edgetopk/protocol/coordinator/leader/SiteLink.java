package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.MessageCodec;

/** A link on which an authenticated site has sent {@code hello}. */
public record SiteLink(long id, String siteId, Hello hello) {
    /** Returns the highest version that both ends support. */
    public int getWireVersion() {
        return Math.min(hello.maxWireVersion(), FormatVersion.LATEST);
    }

    public void send(Message message, Output output) {
        send(message, Delivery.STREAM, output);
    }

    /** Returns the length of the frame. */
    public int send(Message message, Delivery delivery, Output output) {
        byte[] frame = MessageCodec.encode(message, getWireVersion());
        output.sends().add(new Output.Send(id, frame, hello.linkBytesPerSecond(), delivery));
        return frame.length;
    }

    void close(String reason, Output output) {
        output.closes().add(new Output.Close(id, "site " + siteId + ": " + reason));
    }
}
