package io.edgetopk.site.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/** Reads a range of whole blocks as chunks of bytes, and never returns the last byte of an invalid block. */
public final class BlockChunkReader implements Closeable {
    private final DiskFile file;
    private final long endOffset;
    private final BlockVerifier verifier;
    private long offset;

    /** Takes ownership of {@code file}. */
    public BlockChunkReader(DiskFile file, long offset, long endOffset, BlockVerifier verifier) {
        this.file = file;
        this.offset = offset;
        this.endOffset = endOffset;
        this.verifier = verifier;
    }

    public long getRemainingBytes() {
        return endOffset - offset;
    }

    /** Returns the next {@code maxBytes}, or all that remain. */
    public byte[] readChunk(int maxBytes) throws IOException {
        byte[] chunk = new byte[(int) Math.min(maxBytes, getRemainingBytes())];
        file.read(offset, chunk, 0, chunk.length);
        offset += chunk.length;
        verifier.verifyChunk(chunk);
        if (offset == endOffset) {
            verifier.verifyEnd();
        }
        return chunk;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
