package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/**
 * Accumulates and decodes one request's body. Its memory is charged, as it grows, to a budget that all connections
 * share, so a client that declares a large body and then stalls holds little of it. The buffers are pooled: a body
 * lives until its sync ends, long enough to be copied and promoted by the collector.
 */
final class RequestBody {
    /** How far the buffer of a body with a declared length may exceed the bytes received. */
    private static final int MAX_GROWTH_FACTOR = 8;

    private static final long MAX_REQUEST_BYTES = Runtime.getRuntime().maxMemory() / 2;
    private static final int GZIP_BUFFER_BYTES = 16 << 10;
    private static final int EXPECTED_GZIP_RATIO = 4;

    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final long declaredLength;
    private final boolean isGzip;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private long reservedBytes;

    /** Throws 413 or 415 if the headers already show that the body is unacceptable. */
    RequestBody(HttpRequest request, HttpLimits limits, MemoryBudget budget) {
        this.limits = limits;
        this.budget = budget;
        declaredLength = HttpUtil.getContentLength(request, -1L);
        checkLength(declaredLength);
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "");
        isGzip = switch (encoding.toLowerCase(Locale.ROOT)) {
            case "", "identity" -> false;
            case "gzip", "x-gzip" -> true;
            default ->
                throw new HttpException(
                        415, "unsupported_encoding", "Content-Encoding='" + encoding + "' must be gzip or identity");
        };
    }

    void append(ByteBuf chunk) {
        long required = (long) bytes.writerIndex() + chunk.readableBytes();
        if (required > bytes.capacity()) {
            checkLength(required);
            resize(declaredLength >= required ? Math.min(MAX_GROWTH_FACTOR * required, declaredLength) : 2 * required);
        }
        bytes.writeBytes(chunk);
    }

    /** Replaces a compressed body with its content. Call it once, after the last chunk. */
    void decode() {
        if (!isGzip || !bytes.isReadable()) {
            return;
        }
        ByteBuf compressed = bytes;
        int length = compressed.readableBytes();
        bytes = Unpooled.EMPTY_BUFFER;
        try (var input = new GZIPInputStream(new ByteBufInputStream(compressed), Math.min(length, GZIP_BUFFER_BYTES))) {
            for (int next = input.read(); next >= 0; next = input.read()) {
                if (!bytes.isWritable()) {
                    checkLength(bytes.writerIndex() + 1L);
                    resize(Math.max(2L * bytes.capacity(), (long) EXPECTED_GZIP_RATIO * length));
                }
                bytes.writeByte(next);
                bytes.writeBytes(input, bytes.writableBytes());
            }
        } catch (IOException e) {
            String cause = e.getMessage() != null ? e.getMessage() : "unexpected end of input";
            throw new HttpException(400, "invalid_gzip", "the body is not valid gzip: " + cause);
        } finally {
            compressed.release();
        }
    }

    ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(bytes.array(), bytes.arrayOffset(), bytes.writerIndex());
    }

    void reserveMemory(long byteCount) {
        if (reservedBytes + byteCount > MAX_REQUEST_BYTES) {
            throw new HttpException(
                    413,
                    "body_too_large",
                    "the request needs more than " + MAX_REQUEST_BYTES + " bytes, half of the server's heap limit;"
                            + " send smaller batches, or raise -Xmx");
        }
        budget.reserveBytes(this, byteCount);
        reservedBytes += byteCount;
    }

    void release() {
        budget.releaseBytes(this, reservedBytes);
        reservedBytes = 0;
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }

    private void resize(long preferredCapacity) {
        int capacity = (int) Math.min(preferredCapacity, limits.maxBodyBytes());
        reserveMemory(capacity - bytes.capacity());
        ByteBuf previous = bytes;
        bytes = ByteBufAllocator.DEFAULT.heapBuffer(capacity, capacity).writeBytes(previous);
        previous.release();
    }

    private void checkLength(long byteCount) {
        if (byteCount > limits.maxBodyBytes()) {
            throw new HttpException(
                    413, "body_too_large", "the body exceeds " + limits.maxBodyBytes() + " bytes after decoding");
        }
    }
}
