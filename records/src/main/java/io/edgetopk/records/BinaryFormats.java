package io.edgetopk.records;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes content that is not UTF-8 text. Some of its "lines" would be valid keys, and counts cannot be undone. */
public final class BinaryFormats {
    /** The bytes that {@link #findName} needs, if the content has that many. */
    public static final int HEAD_LENGTH = 512;

    private record Signature(String name, Pattern pattern) {
        Signature(String name, String regex) {
            this(name, Pattern.compile(regex, Pattern.DOTALL));
        }
    }

    private static final int TAR_MAGIC_OFFSET = 257;
    private static final byte[] TAR_MAGIC = "ustar".getBytes(StandardCharsets.US_ASCII);
    private static final int SIGNATURE_LENGTH = 16;
    private static final List<Signature> SIGNATURES = List.of(
            new Signature("gzip", "\\x1f\\x8b"),
            new Signature("zstd", "\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18"),
            new Signature("bzip2", "BZh[1-9](1AY&SY|\\x17rE8P)"),
            new Signature("xz", "\\xfd7zXZ"),
            new Signature("lz4", "\\x04\\x22\\x4d\\x18|\\x02\\x21\\x4c\\x18"),
            new Signature("snappy", "\\xff\\x06\\x00\\x00sNaPpY|\\x82SNAPPY"),
            new Signature("zlib", "x(\\x01|\\x9c|\\xda[^\\x80-\\xbf])"),
            new Signature("compress (.Z)", "\\x1f\\x9d"),
            new Signature("zip", "PK\\x03\\x04"),
            new Signature("7z", "7z\\xbc\\xaf"),
            new Signature("Parquet", "PAR1\\x15"),
            new Signature("UTF-32", "\\xff\\xfe\\x00\\x00|\\x00\\x00\\xfe\\xff"),
            new Signature(
                    "UTF-16",
                    "\\xff\\xfe[^\\n]|\\xfe\\xff[^\\n]|\\xff\\xfe\\n\\x00"
                            + "|(([^\\x00]\\x00){3,}|(\\x00[^\\x00]){3,})\\z"));

    private BinaryFormats() {}

    /** Returns the name of the format whose signature starts {@code bytes[start..end)}, or null. */
    public static @Nullable String findName(byte[] bytes, int start, int end) {
        if (ByteArrays.startsWith(bytes, start + TAR_MAGIC_OFFSET, end, TAR_MAGIC)
                && bytes[start + TAR_MAGIC_OFFSET - 1] == 0) {
            return "tar";
        }
        var head = new String(bytes, start, Math.min(end - start, SIGNATURE_LENGTH), StandardCharsets.ISO_8859_1);
        for (Signature signature : SIGNATURES) {
            if (signature.pattern().matcher(head).lookingAt()) {
                return signature.name();
            }
        }
        return null;
    }
}
