package io.edgetopk.benchmarks.readload;

import io.edgetopk.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Follows {@code /v1/topk/stream}. Its first event must be as new as any earlier read, and versions must increase. */
final class StreamReader extends ReadConnection {
    private static final String ID_FIELD = "id:";
    private static final int LINE_PREFIX_BYTES = 32;
    private static final long NO_VERSION = -1;

    private final Prefix line = new Prefix(LINE_PREFIX_BYTES);
    private long minVersion;
    private boolean isFirstEvent;
    private long eventVersion;
    private volatile long version = NO_VERSION;

    StreamReader(ReadLoad load, EventLoops loops, int index, ReadMeter meter) {
        super(load, loops, index, "/v1/topk/stream", meter);
    }

    /** Returns the version of the last complete event, or -1. */
    long getVersion() {
        return version;
    }

    @Override
    void addBodyDecoders(ChannelPipeline pipeline) {
        pipeline.addLast(new HttpContentDecompressor(/* maxAllocation= */ 0));
    }

    @Override
    void handleConnected() {
        minVersion = load.getHighestVersion();
        sendRequest();
    }

    @Override
    void handleResponseHead(HttpResponse response) {
        isFirstEvent = true;
        eventVersion = NO_VERSION;
        line.clear();
    }

    @Override
    void handleContent(ByteBuf content) {
        for (int length; (length = content.bytesBefore((byte) '\n')) >= 0; content.skipBytes(1)) {
            line.append(content, length);
            handleLine(line.getText());
            line.clear();
        }
        line.append(content, content.readableBytes());
    }

    private void handleLine(String text) {
        if (text.startsWith(ID_FIELD)) {
            eventVersion = Long.parseLong(text.substring(ID_FIELD.length()).strip());
        } else if (text.isEmpty() && eventVersion != NO_VERSION) {
            checkVersion(eventVersion, minVersion);
            // The first event is the current version, which may have been published long before the request.
            if (!isFirstEvent && load.isMeasured(System.nanoTime())) {
                meter.addAnswer(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - eventVersion));
            }
            version = eventVersion;
            minVersion = eventVersion + 1;
            isFirstEvent = false;
            eventVersion = NO_VERSION;
        }
    }

    @Override
    void handleResponseEnd() throws IOException {
        throw new IOException("the server ended the stream");
    }

    @Override
    void handleFailure() {
        if (load.isMeasured(System.nanoTime())) {
            meter.addFailures(1);
        }
    }
}
