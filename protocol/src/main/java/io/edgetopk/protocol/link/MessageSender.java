package io.edgetopk.protocol.link;

import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;

/** One direction of a session's link. */
public interface MessageSender {
    /** Returns the length of the frame. */
    int sendMessage(Message message, Delivery delivery);
}
