package io.edgetopk.transport.link;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.bytes.ByteArrayDecoder;
import io.netty.handler.codec.protobuf.ProtobufVarint32FrameDecoder;
import io.netty.handler.codec.protobuf.ProtobufVarint32LengthFieldPrepender;

/** Frames on the TLS stream: the length as an unsigned LEB128 varint, then that many bytes. */
final class Framing {
    /** Room for the header of a packet around the largest frame. */
    private static final int MAX_HEADER_BYTES = 32;

    private Framing() {}

    /** Appends handlers that read each frame as a {@code byte[]}, and write each buffer as a frame. */
    static void install(ChannelPipeline pipeline) {
        pipeline.addLast(
                new ProtobufVarint32FrameDecoder(Link.MAX_FRAME_BYTES + MAX_HEADER_BYTES),
                new ByteArrayDecoder(),
                new ProtobufVarint32LengthFieldPrepender());
    }
}
