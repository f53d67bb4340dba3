package io.edgetopk.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Makes Linux drop the packets for one socket without a reply, by requiring a higher TTL than any packet has. */
final class SilentDrop {
    private static final IntegerUnixChannelOption IP_MINTTL = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

    private SilentDrop() {}

    static void setDropping(Channel receiver, boolean isDropping) {
        assertThat(receiver.config().setOption(IP_MINTTL, isDropping ? 255 : 0)).isTrue();
    }
}
