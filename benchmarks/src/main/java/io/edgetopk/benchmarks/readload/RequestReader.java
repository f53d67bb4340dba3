package io.edgetopk.benchmarks.readload;

import io.edgetopk.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/**
 * Sends every {@code connectionCount}-th request of the schedule, one at a time. Latency runs from the scheduled time,
 * so a stall counts in full for each request that it delays. A failed request is not repeated.
 */
final class RequestReader extends ReadConnection {
    private static final Pattern VERSION = Pattern.compile("\"version\":(\\d{1,18})\\D");
    private static final int VERSION_PREFIX_BYTES = 40;

    /** Holds a gzip header, the Huffman tables of the first block and the version. */
    private static final int BODY_PREFIX_BYTES = 512;

    private final int connectionCount;
    private final Prefix body = new Prefix(BODY_PREFIX_BYTES);
    private long requestIndex;
    private boolean isInFlight;
    private boolean isGzip;
    private long minVersion;
    private volatile boolean isFinished;

    RequestReader(ReadLoad load, EventLoops loops, int index, int connectionCount, ReadMeter meter) {
        super(load, loops, index, "/v1/topk", meter);
        this.connectionCount = connectionCount;
        requestIndex = index;
    }

    boolean isFinished() {
        return isFinished;
    }

    @Override
    void handleConnected() {
        scheduleRequest();
    }

    private void scheduleRequest() {
        long scheduledNs = load.getScheduledNs(requestIndex);
        if (load.isAfterEnd(scheduledNs)) {
            isFinished = true;
            closeConnection();
            return;
        }
        scheduleOnConnection(
                () -> {
                    isInFlight = true;
                    minVersion = load.getHighestVersion();
                    sendRequest();
                },
                scheduledNs - System.nanoTime());
    }

    @Override
    void handleResponseHead(HttpResponse response) {
        isGzip = response.headers().contains(HttpHeaderNames.CONTENT_ENCODING, "gzip", true);
        body.clear();
    }

    @Override
    void handleContent(ByteBuf content) {
        body.append(content, content.readableBytes());
    }

    @Override
    void handleResponseEnd() throws IOException {
        if (!isInFlight) {
            throw new IOException("response without a request");
        }
        long scheduledNs = load.getScheduledNs(requestIndex);
        long latencyNs = System.nanoTime() - scheduledNs;
        checkVersion(parseVersion(), minVersion);
        if (load.isMeasured(scheduledNs)) {
            meter.addAnswer(latencyNs);
        }
        endRequest();
        scheduleRequest();
    }

    @Override
    void handleFailure() {
        if (isInFlight) {
            endRequest();
        }
    }

    private void endRequest() {
        isInFlight = false;
        requestIndex += connectionCount;
    }

    private long parseVersion() throws IOException {
        try (InputStream input = isGzip ? new GZIPInputStream(body.openStream()) : body.openStream()) {
            String text = new String(input.readNBytes(VERSION_PREFIX_BYTES), StandardCharsets.ISO_8859_1);
            Matcher matcher = VERSION.matcher(text);
            if (!matcher.find()) {
                throw new IOException("the body does not start with a version: " + text);
            }
            return Long.parseLong(matcher.group(1));
        }
    }
}
