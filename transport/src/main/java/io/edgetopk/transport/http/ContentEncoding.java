package io.edgetopk.transport.http;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/** The compression of a request body. */
enum ContentEncoding {
    IDENTITY,
    GZIP,
    ZSTD;

    private static final int GZIP_BUFFER_BYTES = 16 << 10;
    private static final int GZIP_TRAILER_BYTES = 8;

    /** RFC 9659 limits the window of the zstd content coding, which the decoder allocates, to 8 MiB. */
    private static final int MAX_ZSTD_WINDOW_LOG = 23;

    /** Throws 415 for an unknown value. */
    static ContentEncoding fromHeader(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "", "identity" -> IDENTITY;
            case "gzip", "x-gzip" -> GZIP;
            case "zstd" -> ZSTD;
            default ->
                throw new HttpException(
                        415, "unsupported_encoding", "Content-Encoding='" + value + "' must be gzip, zstd or identity");
        };
    }

    InputStream openDecoder(ByteBuf encoded) throws IOException {
        return switch (this) {
            case IDENTITY -> new ByteBufInputStream(encoded);
            case GZIP -> new StrictGzipStream(encoded);
            case ZSTD -> openZstdDecoder(encoded);
        };
    }

    private static InputStream openZstdDecoder(ByteBuf encoded) throws IOException {
        try {
            return new ZstdInputStreamNoFinalizer(new ByteBufInputStream(encoded), RecyclingBufferPool.INSTANCE)
                    .setLongMax(MAX_ZSTD_WINDOW_LOG);
        } catch (LinkageError e) {
            throw new HttpException(
                    415,
                    "unsupported_encoding",
                    "the server cannot load its zstd library, as with a noexec java.io.tmpdir; send gzip");
        }
    }

    /**
     * The JDK's decoder silently ignores whatever follows the last valid member, which would lose those events. It also
     * calls {@code read} recursively for each member, so a run of empty ones would overflow the stack.
     */
    private static final class StrictGzipStream extends GZIPInputStream {
        private final ByteBuf encoded;
        private int unfilledByteCount;
        private boolean isReading;

        StrictGzipStream(ByteBuf encoded) throws IOException {
            super(new ByteBufInputStream(encoded), Math.min(encoded.readableBytes(), GZIP_BUFFER_BYTES));
            this.encoded = encoded;
        }

        @Override
        protected void fill() throws IOException {
            super.fill();
            unfilledByteCount = encoded.readableBytes();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (isReading || length == 0) {
                return 0;
            }
            int count = 0;
            isReading = true;
            try {
                while (count == 0) {
                    count = super.read(target, offset, length);
                }
            } finally {
                isReading = false;
            }
            if (count < 0 && inf.getRemaining() + unfilledByteCount != GZIP_TRAILER_BYTES) {
                throw new IOException("other data follows its last member");
            }
            return count;
        }
    }
}
