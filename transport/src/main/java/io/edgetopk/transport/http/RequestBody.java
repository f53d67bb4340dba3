package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/**
 * Accumulates and decodes one request's body. Its memory is charged, as it grows, to a budget that all connections
 * share, so a client that declares a large body and then stalls holds little of it.
 */
final class RequestBody {
    private static final byte[] EMPTY = {};
    /** How far the buffer of a body with a declared length may exceed the bytes received. */
    private static final int MAX_GROWTH_FACTOR = 8;

    private static final int GZIP_BUFFER_BYTES = 64 << 10;

    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final long declaredLength;
    private final boolean isGzip;
    private byte[] bytes = EMPTY;
    private int length;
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
        int chunkLength = chunk.readableBytes();
        long required = (long) length + chunkLength;
        if (required > bytes.length) {
            checkLength(required);
            resize((int)
                    (declaredLength >= required
                            ? Math.min(MAX_GROWTH_FACTOR * required, declaredLength)
                            : Math.min(2 * required, limits.maxBodyBytes())));
        }
        chunk.readBytes(bytes, length, chunkLength);
        length += chunkLength;
    }

    /** Replaces a compressed body with its content. Call it once, after the last chunk. */
    void decode() {
        if (!isGzip || length == 0) {
            return;
        }
        int bufferBytes = Math.min(length, GZIP_BUFFER_BYTES);
        var compressed = new ByteArrayInputStream(bytes, 0, length);
        int initialCapacity = (int) Math.min(4L * length, limits.maxBodyBytes());
        bytes = EMPTY;
        length = 0;
        resize(initialCapacity);
        try (var input = new GZIPInputStream(compressed, bufferBytes)) {
            while (true) {
                length += input.readNBytes(bytes, length, bytes.length - length);
                int next = input.read();
                if (next < 0) {
                    break;
                }
                checkLength(length + 1L);
                resize((int) Math.min(2L * length, limits.maxBodyBytes()));
                bytes[length++] = (byte) next;
            }
        } catch (IOException e) {
            String cause = e.getMessage() != null ? e.getMessage() : "unexpected end of input";
            throw new HttpException(400, "invalid_gzip", "the body is not valid gzip: " + cause);
        }
    }

    ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(bytes, 0, length);
    }

    void reserveMemory(long byteCount) {
        budget.reserveBytes(this, byteCount);
        reservedBytes += byteCount;
    }

    void release() {
        budget.releaseBytes(this, reservedBytes);
        reservedBytes = 0;
        bytes = EMPTY;
        length = 0;
    }

    private void resize(int capacity) {
        reserveMemory(capacity - bytes.length);
        bytes = Arrays.copyOf(bytes, capacity);
    }

    private void checkLength(long byteCount) {
        if (byteCount > limits.maxBodyBytes()) {
            throw new HttpException(
                    413, "body_too_large", "the body exceeds " + limits.maxBodyBytes() + " bytes after decoding");
        }
    }
}
