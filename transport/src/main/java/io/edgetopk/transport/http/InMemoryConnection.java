package io.edgetopk.transport.http;

import io.edgetopk.transport.Metrics;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A connection without a socket, to a server of its own. Its handlers must complete on the calling thread. */
public final class InMemoryConnection implements AutoCloseable {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    public InMemoryConnection(Router router, HttpLimits limits) throws IOException {
        var settings = HttpSettings.createPlain(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        new HttpServer(List.of(channel.eventLoop()), settings.withLimits(limits), router, new Metrics())
                .acceptConnection(channel);
    }

    /** Returns the response to one whole HTTP request, with its status line and headers. */
    public String sendRequest(byte[] request) {
        channel.writeInbound(channel.alloc().ioBuffer(request.length).writeBytes(request));
        var response = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            response.append(part.toString(StandardCharsets.UTF_8));
            part.release();
        }
        return response.toString();
    }

    @Override
    public void close() {
        channel.finishAndReleaseAll();
    }
}
