package io.edgetopk.protocol.link;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.DatagramCodec;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Fragment;
import io.edgetopk.protocol.message.MessageCodec;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sends a routine frame that exceeds one datagram in several, and joins them again. On TLS, the loss of such a frame's last
 * segment would cost a retransmission timeout, and among hundreds of sites one has that loss in most rounds.
 */
public final class Fragments {
    /** A quarter of the frames that a link can have unacknowledged. A longer frame uses TLS. */
    private static final int MAX_BYTES = 16 * LinkScheduler.MAX_FRAME_BYTES;

    /** The incomplete frames, by link id. */
    private final Map<Long, ByteArrayOutputStream> buffers = new HashMap<>();

    /**
     * Returns the sends that carry {@code send}.
     *
     * @param endDelivery that of the empty last fragment, before which a gap reveals the loss of any other
     */
    public static List<Output.Send> splitFrame(Output.Send send, Delivery endDelivery) {
        byte[] frame = send.frame();
        double routineBytes = LinkScheduler.ROUTINE_SECONDS * send.linkBytesPerSecond();
        if ((send.delivery() != Delivery.ROUTINE && send.delivery() != Delivery.URGENT)
                || frame.length <= DatagramCodec.MAX_FRAME_BYTES
                || frame.length > Math.min(MAX_BYTES, routineBytes)) {
            return List.of(send);
        }
        Delivery delivery = 2 * frame.length <= routineBytes ? send.delivery() : Delivery.ROUTINE;
        List<Output.Send> sends = new ArrayList<>();
        for (int start = 0; start < frame.length; start += LinkScheduler.MAX_FRAME_BYTES) {
            int end = Math.min(frame.length, start + LinkScheduler.MAX_FRAME_BYTES);
            sends.add(createSend(send, Arrays.copyOfRange(frame, start, end), delivery));
        }
        sends.add(createSend(send, new byte[0], endDelivery));
        return sends;
    }

    /** Returns the message of {@code frame}, or nothing if it is a fragment that does not end one. */
    public Optional<Message> decodeFrame(long linkId, byte[] frame, int version) {
        Message message = MessageCodec.decode(frame, version);
        if (!(message instanceof Fragment fragment)) {
            return Optional.of(message);
        }
        ByteArrayOutputStream buffer = buffers.computeIfAbsent(linkId, id -> new ByteArrayOutputStream());
        if (fragment.bytes().length > 0) {
            checkRange("length of a fragmented frame", (long) buffer.size() + fragment.bytes().length, 0, MAX_BYTES);
            buffer.writeBytes(fragment.bytes());
            return Optional.empty();
        }
        buffers.remove(linkId);
        return Optional.of(MessageCodec.decode(buffer.toByteArray(), version));
    }

    public void removeLink(long linkId) {
        buffers.remove(linkId);
    }

    private static Output.Send createSend(Output.Send whole, byte[] bytes, Delivery delivery) {
        return new Output.Send(
                whole.linkId(), MessageCodec.encode(new Fragment(bytes)), whole.linkBytesPerSecond(), delivery);
    }
}
