package io.edgetopk.site.storage.disk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.LoggerFactory;

/**
 * A compressed part of a block: its length, its stored length, and a zstd frame or, if the two are equal, the bytes.
 *
 * <p>The native library does not load from a {@code noexec} temporary directory. Such a process stores the bytes, since
 * zstd in Java compresses six times slower, and still reads every file. Thread-safe.
 */
public final class Sections {
    /** Compressing a shorter section saves too few bytes for the microseconds that a call takes. */
    private static final int MIN_COMPRESSED_BYTES = 256;

    private static final int LEVEL = 1;

    // Shorter matches in a key's digits are accidents, which cost time and save nothing.
    private static final int MIN_MATCH_BYTES = 7;
    private static final int HASH_TABLE_BITS = 12;

    /** Holds native memory, so there are only as many as have been in use at once. */
    private record Codec(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor, ByteWriter buffer) {}

    /** Loads the library at its first use. */
    private static final class Codecs {
        static final boolean ARE_NATIVE = tryLoadLibrary();
        static final Queue<Codec> IDLE = new ConcurrentLinkedQueue<>();

        static Codec takeCodec() {
            Codec idle = IDLE.poll();
            return idle != null
                    ? idle
                    : new Codec(
                            new ZstdCompressCtx()
                                    .setLevel(LEVEL)
                                    .setMinMatch(MIN_MATCH_BYTES)
                                    .setHashLog(HASH_TABLE_BITS),
                            new ZstdDecompressCtx(),
                            new ByteWriter());
        }

        private static boolean tryLoadLibrary() {
            try {
                Native.load();
                return true;
            } catch (LinkageError e) {
                LoggerFactory.getLogger(Sections.class)
                        .warn(
                                "Keys are stored uncompressed, because zstd cannot be loaded from java.io.tmpdir: {}",
                                e.toString());
                return false;
            }
        }
    }

    private Sections() {}

    public static void writeSection(ByteWriter output, ByteWriter content) {
        int length = content.getSize();
        output.writeVarint(length);
        if (length < MIN_COMPRESSED_BYTES || !Codecs.ARE_NATIVE) {
            writeStored(output, content.getBytes(), length);
            return;
        }
        Codec codec = Codecs.takeCodec();
        codec.buffer().ensureCapacity(Math.toIntExact(Zstd.compressBound(length)));
        byte[] frame = codec.buffer().getBytes();
        int frameLength = codec.compressor().compressByteArray(frame, 0, frame.length, content.getBytes(), 0, length);
        writeStored(output, frameLength < length ? frame : content.getBytes(), Math.min(frameLength, length));
        codec.buffer().clear();
        Codecs.IDLE.add(codec);
    }

    public static void skipSection(ByteReader input) {
        input.readVarint();
        input.skip(input.readVarintAsInt());
    }

    /** Copies a section without decompressing it. */
    public static void copySection(ByteReader input, ByteWriter output) {
        output.writeVarint(input.readVarint());
        int storedLength = input.readVarintAsInt();
        output.writeVarint(storedLength);
        output.writeBytes(input.getBytes(), input.skip(storedLength), storedLength);
    }

    /** The result can share the array of {@code input}. */
    public static ByteReader readSection(ByteReader input) {
        return readSection(input, /* prefersNative= */ true);
    }

    static ByteReader readSection(ByteReader input, boolean prefersNative) {
        int length = input.readVarintAsInt();
        int storedLength = input.readVarintAsInt();
        int offset = input.skip(storedLength);
        if (storedLength == length) {
            return new ByteReader(input.getBytes(), offset, length);
        }
        byte[] content = new byte[length];
        if (prefersNative && Codecs.ARE_NATIVE) {
            Codec codec = Codecs.takeCodec();
            length = codec.decompressor()
                    .decompressByteArray(content, 0, length, input.getBytes(), offset, storedLength);
            Codecs.IDLE.add(codec);
        } else {
            length = new ZstdDecompressor().decompress(input.getBytes(), offset, storedLength, content, 0, length);
        }
        return new ByteReader(content, 0, length);
    }

    private static void writeStored(ByteWriter output, byte[] bytes, int length) {
        output.writeVarint(length);
        output.writeBytes(bytes, 0, length);
    }
}
