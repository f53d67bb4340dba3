package io.edgetopk.transport.link;

import static io.edgetopk.transport.link.WritePacer.PACKET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
final class WritePacerTest {
    /** A packet takes 47.2 ms at this rate. */
    private static final int LINK_BYTES_PER_SECOND = 32_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final WritePacer pacer = new WritePacer(channel);
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();

    @BeforeEach
    void installPacer() {
        channel.freezeTime();
        channel.pipeline().addLast(pacer);
        pacer.setRate(LINK_BYTES_PER_SECOND);
    }

    @Test
    void smallMessagesAreNotDelayed() {
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[30]));
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[100]));
        assertThat(advanceAndCountBytes(0)).isEqualTo(130);
    }

    @Test
    void largeMessageLeavesOnePacketAtATimeAndInOrder() {
        byte[] bytes = new byte[3 * PACKET_BYTES];
        new Random(1).nextBytes(bytes);
        ChannelFuture first = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes, 0, bytes.length - 10));
        channel.writeAndFlush(Unpooled.wrappedBuffer(bytes, bytes.length - 10, 10));
        assertThat(advanceAndCountBytes(47)).isEqualTo(PACKET_BYTES);
        assertThat(advanceAndCountBytes(1)).isEqualTo(2 * PACKET_BYTES);
        assertThat(first.isDone()).isFalse();
        advanceAndCountBytes(48);
        assertThat(written.toByteArray()).isEqualTo(bytes);
        assertThat(first.isSuccess()).isTrue();
    }

    @Test
    void fastLinkWritesManyPacketsAtOnce() {
        pacer.setRate(100_000_000);
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[100_000]));
        assertThat(advanceAndCountBytes(0)).isEqualTo(100_000);
    }

    @Test
    void closeFailsAndReleasesQueuedWrites() {
        ByteBuf buffer = Unpooled.wrappedBuffer(new byte[2 * PACKET_BYTES]);
        ChannelFuture write = channel.writeAndFlush(buffer);
        channel.finishAndReleaseAll();
        assertThat(write.cause()).isNotNull();
        assertThat(buffer.refCnt()).isZero();
    }

    /** Returns the number of bytes written since the start. */
    private int advanceAndCountBytes(long durationMs) {
        channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
            written.writeBytes(ByteBufUtil.getBytes(buffer));
            buffer.release();
        }
        return written.size();
    }
}
