package io.edgetopk.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
    private static final int MIB = 1 << 20;

    private final PendingWrites.Totals totals = new PendingWrites.Totals(new LongAdder(), new LongAdder());
    private final PendingWrites writes = new PendingWrites(3 * MIB, totals);

    @Test
    void closesTheReaderWithTheOldestProgress() {
        ChannelPromise advancing = startWrite(new byte[MIB]);
        ChannelPromise stalled = startWrite(new byte[MIB]);
        writes.recordProgress(advancing.channel());
        ChannelPromise newest = startWrite(new byte[MIB]);

        assertThat(List.of(advancing, stalled, newest))
                .extracting(write -> write.channel().isOpen())
                .containsExactly(true, false, true);
        assertThat(totals.closedCount().sum()).isOne();
    }

    @Test
    void sharedBodyCountsOnceAndUntilItsLastWriteEnds() {
        byte[] body = new byte[MIB];
        List<ChannelPromise> shared =
                Stream.generate(() -> startWrite(body)).limit(16).toList();
        assertThat(shared).allMatch(write -> write.channel().isOpen());

        shared.subList(1, 16).forEach(ChannelPromise::setSuccess);
        assertThat(totals.pendingBytes().sum()).isGreaterThan(MIB);
        shared.get(0).setSuccess();
        assertThat(totals.pendingBytes().sum()).isZero();
    }

    @Test
    void copiesOfASharedBodyCountToo() {
        byte[] body = new byte[MIB];
        List<ChannelPromise> shared =
                Stream.generate(() -> startWrite(body)).limit(20).toList();

        assertThat(shared).filteredOn(write -> write.channel().isOpen()).isEqualTo(shared.subList(4, 20));
    }

    @Test
    void oneBodyMayExceedTheLimit() {
        assertThat(startWrite(new byte[4 * MIB]).channel().isOpen()).isTrue();
    }

    private ChannelPromise startWrite(byte[] body) {
        ChannelPromise written = new EmbeddedChannel(new ChannelInboundHandlerAdapter()).newPromise();
        writes.addWrite(body, written);
        return written;
    }
}
