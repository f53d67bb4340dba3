package io.edgetopk.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
    /** These bytes are the wire format of every release, and must not change. */
    @ParameterizedTest
    @CsvSource({"0,00", "1,01", "127,7f", "128,8001", "300,ac02", "16384,808001", "4194304,80808002"})
    void prefixesFrameWithItsLength(int length, String expectedPrefix) {
        byte[] frame = new byte[length];
        new Random(length).nextBytes(frame);
        ByteBuf expected = Unpooled.wrappedBuffer(HexFormat.of().parseHex(expectedPrefix), frame);
        EmbeddedChannel channel = createChannel();
        channel.writeOutbound(Unpooled.wrappedBuffer(frame));
        assertThat(channel.<ByteBuf>readOutbound()).isEqualTo(expected);
        channel.writeInbound(expected);
        assertThat(channel.<byte[]>readInbound()).isEqualTo(frame);
    }

    @Test
    void decodesFramesHoweverTheStreamIsSplit() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            var channel = createChannel();
            List<byte[]> expected = new ArrayList<>();
            ByteBuf stream = Unpooled.buffer();
            for (int count = 0; count < 10; count++) {
                byte[] frame = new byte[random.nextInt(1 << random.nextInt(16))];
                random.nextBytes(frame);
                expected.add(frame);
                channel.writeOutbound(Unpooled.wrappedBuffer(frame));
                ByteBuf encoded = channel.readOutbound();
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
    @ValueSource(strings = {"81818002", "ffffff7f", "ffffffff0f", "8080808080"})
    void refusesOversizedFrameFromItsPrefix(String prefix) {
        assertThatThrownBy(() -> createChannel()
                        .writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(prefix))))
                .isInstanceOf(DecoderException.class);
    }

    private static EmbeddedChannel createChannel() {
        var channel = new EmbeddedChannel();
        Framing.install(channel.pipeline());
        return channel;
    }
}
