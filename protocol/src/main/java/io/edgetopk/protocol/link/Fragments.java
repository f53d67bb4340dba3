package io.edgetopk.protocol.link;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Fragment;
import io.edgetopk.protocol.message.MessageCodec;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * Splits large messages, and reassembles those of one link. A routine fragment fits a datagram, so it does not depend on the
 * TCP connection. A bulk fragment takes a second on the link, so the receiver sees that a long transfer advances.
 */
public final class Fragments {
    private static final int MAX_MESSAGE_BYTES = 4 << 20;

    /** A datagram's frame, without the header of a {@link Fragment}. */
    private static final int ROUTINE_BYTES = 1180;
    /** Urgent frames of up to this many bytes are all sent twice. Both copies then fit one burst of a 256 kbit/s link. */
    public static final int MAX_COPIED_BYTES = 2 * ROUTINE_BYTES;

    private final Map<Lane, ByteArrayOutputStream> buffers = new EnumMap<>(Lane.class);

    /** Adds the frames of {@code message} to {@code output}, and returns the length of its encoding. */
    public static int sendMessage(
            long linkId, Message message, int linkBytesPerSecond, Delivery delivery, Output output) {
        byte[] bytes = MessageCodec.encode(message);
        Lane lane = delivery == Delivery.BULK ? Lane.BULK : Lane.ROUTINE;
        int maxLength = Math.max(ROUTINE_BYTES, lane == Lane.BULK ? linkBytesPerSecond : 0);
        boolean opensSession = message instanceof Message.Hello || message instanceof Message.Resume;
        if (bytes.length <= maxLength || opensSession) {
            output.sends().add(new Output.Send(linkId, bytes, linkBytesPerSecond, delivery));
            return bytes.length;
        }
        for (int start = 0; start < bytes.length; start += maxLength) {
            int end = Math.min(start + maxLength, bytes.length);
            var fragment = new Fragment(lane, end == bytes.length, Arrays.copyOfRange(bytes, start, end));
            // A gap reveals the loss of any fragment but the last, so only that one of many gets a second copy.
            boolean omitsCopy = delivery == Delivery.URGENT && !fragment.isLast() && bytes.length > MAX_COPIED_BYTES;
            boolean isContinued = omitsCopy || (delivery == Delivery.ROUTINE && !fragment.isLast());
            Delivery fragmentDelivery = isContinued ? Delivery.CONTINUED : delivery;
            byte[] frame = MessageCodec.encode(fragment);
            output.sends().add(new Output.Send(linkId, frame, linkBytesPerSecond, fragmentDelivery));
        }
        return bytes.length;
    }

    /** Returns about how many bytes a routine message of {@code byteCount} takes on the link, with its second copies. */
    public static int estimateLinkBytes(int byteCount, Delivery delivery) {
        int copiedBytes = byteCount <= MAX_COPIED_BYTES ? byteCount : byteCount % ROUTINE_BYTES;
        return byteCount + (delivery == Delivery.URGENT ? copiedBytes : 0);
    }

    /** Returns the encoded message that {@code fragment} completes. */
    private Optional<byte[]> addFragment(Fragment fragment) {
        ByteArrayOutputStream buffer = buffers.computeIfAbsent(fragment.lane(), lane -> new ByteArrayOutputStream());
        checkRange("fragmented message length", buffer.size() + fragment.bytes().length, 1, MAX_MESSAGE_BYTES);
        buffer.writeBytes(fragment.bytes());
        if (!fragment.isLast()) {
            return Optional.empty();
        }
        buffers.remove(fragment.lane());
        return Optional.of(buffer.toByteArray());
    }

    /** Decodes the next frame of the link. The result is a {@link Fragment} only while its message is incomplete. */
    public Message decodeFrame(byte[] frame) {
        Message message = MessageCodec.decode(frame);
        return message instanceof Fragment fragment
                ? addFragment(fragment).map(bytes -> MessageCodec.decode(bytes)).orElse(fragment)
                : message;
    }
}
