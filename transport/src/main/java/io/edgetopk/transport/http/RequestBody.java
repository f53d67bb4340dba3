package io.edgetopk.transport.http;

import io.edgetopk.transport.ByteArrayPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * Accumulates and decodes one request's body. Its memory is charged, as it grows, to a budget that all connections
 * share, so a client that declares a large body and then stalls holds little of it. The buffers are pooled: a body
 * lives until its sync ends, long enough to be copied and promoted by the collector.
 */
final class RequestBody {
    /** How far the buffer of a body with a declared length may exceed the bytes received. */
    private static final int MAX_GROWTH_FACTOR = 8;

    /** A body up to this size takes an I/O thread a few milliseconds to decode and parse. */
    private static final int MAX_SMALL_BYTES = 2 << 20;

    private static final int MAX_NETTY_POOLED_BYTES = 1 << 20;
    private static final long MAX_REQUEST_BYTES = Runtime.getRuntime().maxMemory() / 2;
    private static final int EXPECTED_COMPRESSION_RATIO = 4;

    private final HttpLimits limits;
    private final MemoryBudget budget;
    private final MemoryBudget.Account account;
    private final boolean isStored;
    private final long declaredLength;
    private ContentEncoding encoding;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private long reservedBytes;

    /**
     * Throws 413 or 415 if the headers already show that the body is unacceptable.
     *
     * @param isStored false to discard whatever arrives, so that the body is empty
     */
    RequestBody(HttpRequest request, boolean isStored, HttpLimits limits, MemoryBudget budget, Runnable stallHandler) {
        this.limits = limits;
        this.budget = budget;
        this.isStored = isStored;
        declaredLength = isStored ? HttpUtil.getContentLength(request, -1L) : 0;
        checkLength(declaredLength);
        encoding = isStored
                ? ContentEncoding.fromHeader(request.headers().get(HttpHeaderNames.CONTENT_ENCODING, ""))
                : ContentEncoding.IDENTITY;
        account = budget.openAccount(stallHandler);
    }

    void append(ByteBuf chunk) {
        if (!isStored) {
            return;
        }
        long required = (long) bytes.writerIndex() + chunk.readableBytes();
        if (required > bytes.capacity()) {
            checkLength(required);
            resize(declaredLength >= required ? Math.min(MAX_GROWTH_FACTOR * required, declaredLength) : 2 * required);
        }
        account.recordReceived(chunk.readableBytes());
        bytes.writeBytes(chunk);
    }

    /** Ends the upload. Returns false, and leaves the body to {@link #decode}, if its content is large. */
    boolean decodeIfSmall() {
        account.endUpload();
        int length = bytes.readableBytes();
        // A gzip member ends with the length of its content. That saves an attempt, but the sender may have falsified
        // it.
        boolean isDeclaredLarge = encoding == ContentEncoding.GZIP
                && length > Integer.BYTES
                && bytes.getUnsignedIntLE(length - Integer.BYTES) > MAX_SMALL_BYTES;
        return length <= MAX_SMALL_BYTES && !isDeclaredLarge && decodeUpTo(MAX_SMALL_BYTES);
    }

    void decode() {
        decodeUpTo(Integer.MAX_VALUE);
    }

    MemoryBudget getBudget() {
        return budget;
    }

    /** Replaces a compressed body with its content. Returns false if it stops after {@code maxBytes}. */
    private boolean decodeUpTo(int maxBytes) {
        if (encoding == ContentEncoding.IDENTITY || !bytes.isReadable()) {
            return true;
        }
        ByteBuf compressed = bytes;
        int length = compressed.readableBytes();
        bytes = Unpooled.EMPTY_BUFFER;
        try (InputStream input = encoding.openDecoder(compressed.duplicate())) {
            for (int next = input.read(); next >= 0; next = input.read()) {
                if (bytes.writerIndex() >= maxBytes) {
                    bytes.release();
                    bytes = compressed.retain();
                    return false;
                }
                if (!bytes.isWritable()) {
                    checkLength(bytes.writerIndex() + 1L);
                    resize(Math.max(2L * bytes.capacity(), (long) EXPECTED_COMPRESSION_RATIO * length));
                }
                bytes.writeByte(next);
                bytes.writeBytes(input, bytes.writableBytes());
            }
            encoding = ContentEncoding.IDENTITY;
            return true;
        } catch (IOException e) {
            String cause = e.getMessage() != null ? e.getMessage() : "unexpected end of input";
            String name = encoding.name().toLowerCase(Locale.ROOT);
            throw new HttpException(400, "invalid_" + name, "the body is not valid " + name + ": " + cause);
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
        account.reserve(byteCount);
        reservedBytes += byteCount;
    }

    void release() {
        account.release();
        reservedBytes = 0;
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }

    private void resize(long preferredCapacity) {
        int capacity = (int) Math.min(preferredCapacity, limits.maxBodyBytes());
        boolean usesArrayPool = capacity > MAX_NETTY_POOLED_BYTES
                && ByteArrayPool.roundLength(capacity) <= Math.min(ByteArrayPool.MAX_LENGTH, limits.maxBodyBytes());
        capacity = usesArrayPool ? ByteArrayPool.roundLength(capacity) : capacity;
        reserveMemory(capacity - bytes.capacity());
        ByteBuf previous = bytes;
        bytes = usesArrayPool
                ? new PooledArrayBuffer(capacity)
                : ByteBufAllocator.DEFAULT.heapBuffer(capacity, capacity);
        bytes.writeBytes(previous);
        previous.release();
    }

    private void checkLength(long byteCount) {
        if (byteCount > limits.maxBodyBytes()) {
            throw new HttpException(
                    413, "body_too_large", "the body exceeds " + limits.maxBodyBytes() + " bytes after decoding");
        }
    }

    private static final class PooledArrayBuffer extends UnpooledHeapByteBuf {
        PooledArrayBuffer(int capacity) {
            super(ByteBufAllocator.DEFAULT, capacity, capacity);
        }

        @Override
        protected byte[] allocateArray(int length) {
            return ByteArrayPool.acquireArray(length);
        }

        @Override
        protected void freeArray(byte[] array) {
            ByteArrayPool.releaseArray(array);
        }
    }
}
