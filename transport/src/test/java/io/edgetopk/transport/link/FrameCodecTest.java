package io.edgetopk.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
    @Test
    void decodesFramesHoweverTheStreamIsSplit() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            var channel = new EmbeddedChannel(new FrameCodec());
            List<byte[]> expected = new ArrayList<>();
            ByteBuf stream = Unpooled.buffer();
            for (int count = 0; count < 10; count++) {
                byte[] frame = new byte[random.nextInt(1 << random.nextInt(16))];
                random.nextBytes(frame);
                expected.add(frame);
                ByteBuf encoded = FrameCodec.encodeFrame(channel.alloc(), frame);
                stream.writeBytes(encoded);
                encoded.release();
            }
            while (stream.isReadable()) {
                int length = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(10)));
                channel.writeInbound(stream.readBytes(length));
            }
            assertThat(channel.inboundMessages()).as("seed=%d", seed).containsExactlyElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"81808002", "ffffff7f", "80808080"})
    void refusesOversizedFrameFromItsPrefixAndDecodesNothingAfterIt(String prefix) {
        var channel = new EmbeddedChannel(new FrameCodec());
        assertThatThrownBy(() -> channel.writeInbound(
                        Unpooled.wrappedBuffer(HexFormat.of().parseHex(prefix))))
                .isInstanceOf(TooLongFrameException.class);
        assertThat(channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {1, 42})))
                .isFalse();
    }
}
