package io.edgetopk.client.ship;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/** Decompresses gzip, and refuses other binary input, parts of which would otherwise be counted as keys for good. */
final class InputDecoder {
    static final int MAGIC_LENGTH = 4;

    private static final int GZIP_BUFFER_SIZE = 1 << 16;
    private static final Map<String, String> UNSUPPORTED_FORMATS =
            Map.of("fffe", "UTF-16", "feff", "UTF-16", "28b52ffd", "zstd", "fd377a58", "xz", "504b0304", "zip");

    private InputDecoder() {}

    static boolean isGzip(byte[] magic) {
        return HexFormat.of().formatHex(magic).startsWith("1f8b");
    }

    /** Returns the decompressed content of {@code input}. */
    static InputStream decode(InputStream input) throws IOException {
        PushbackInputStream content = createPeekableStream(input);
        if (isGzip(peekMagic(content))) {
            content = createPeekableStream(new GZIPInputStream(content, GZIP_BUFFER_SIZE));
        }
        String magic = HexFormat.of().formatHex(peekMagic(content));
        for (Map.Entry<String, String> format : UNSUPPORTED_FORMATS.entrySet()) {
            if (magic.startsWith(format.getKey())) {
                throw new IOException("the content is " + format.getValue() + "; convert it to plain UTF-8 or gzip");
            }
        }
        return content;
    }

    private static PushbackInputStream createPeekableStream(InputStream input) {
        return new PushbackInputStream(input, MAGIC_LENGTH) {
            /** GZIPInputStream silently omits further members if this returns 0, as it does on an empty pipe. */
            @Override
            public int available() {
                return 1;
            }
        };
    }

    private static byte[] peekMagic(PushbackInputStream input) throws IOException {
        byte[] magic = input.readNBytes(MAGIC_LENGTH);
        input.unread(magic);
        return magic;
    }
}
