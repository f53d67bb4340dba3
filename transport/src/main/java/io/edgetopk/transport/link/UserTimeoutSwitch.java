package io.edgetopk.transport.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Applies TCP's user timeout only while a socket writes. Linux counts it from the last received segment for keepalives
 * too, so on an idle socket it has expired before the first keepalive, and one lost packet would end the connection.
 */
final class UserTimeoutSwitch extends IdleStateHandler {
    /** Longest time that sent bytes may stay unacknowledged before the kernel drops the connection. */
    private static final int USER_TIMEOUT_MS = 4000;

    private boolean isTimeoutSet;

    /** @param idleMs must be above the user timeout, and below the time until the first keepalive */
    UserTimeoutSwitch(long idleMs) {
        super(0, idleMs, 0, TimeUnit.MILLISECONDS);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
        setTimeout(context, true);
        super.write(context, message, promise);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        setTimeout(context, false);
    }

    private void setTimeout(ChannelHandlerContext context, boolean isSet) {
        if (isSet != isTimeoutSet && context.channel().isActive()) {
            isTimeoutSet = isSet;
            context.channel().setOption(EpollChannelOption.TCP_USER_TIMEOUT, isSet ? USER_TIMEOUT_MS : 0);
        }
    }
}
