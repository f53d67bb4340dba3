package io.edgetopk.site.storage.disk;

import java.io.IOException;

/** Reads consecutive blocks that {@link BlockFileWriter} wrote. */
public final class BlockFileReader {
    private final String name;
    private final DiskFile file;
    private final long endOffset;
    private final ByteWriter buffer = new ByteWriter();
    private ByteReader input = buffer.toReader();
    private long offset;

    public BlockFileReader(String name, DiskFile file, long offset, long endOffset) {
        this.name = name;
        this.file = file;
        this.offset = offset;
        this.endOffset = endOffset;
    }

    public boolean hasRemaining() {
        return input.hasRemaining() || offset < endOffset;
    }

    /** Returns the format version of the block that {@link #getInput()} has read last. */
    public int getFormatVersion() {
        return Blocks.getFormatVersion(buffer.getBytes(), 0);
    }

    public byte[] readChunkedArray() throws IOException {
        byte[] bytes = new byte[getInput().readVarintAsInt()];
        for (int offset = 0; offset < bytes.length; offset += BlockFileWriter.BLOCK_BYTES) {
            int length = Math.min(BlockFileWriter.BLOCK_BYTES, bytes.length - offset);
            ByteReader chunk = getInput();
            System.arraycopy(chunk.getBytes(), chunk.skip(length), bytes, offset, length);
        }
        return bytes;
    }

    /** Returns the unread part of the current block or, if that is empty, the next block. */
    public ByteReader getInput() throws IOException {
        while (!input.hasRemaining()) {
            ByteReader payload = offset < 0 ? null : Blocks.readBlock(file, offset, endOffset, offset, buffer);
            if (payload == null) {
                throw CorruptDataException.forInvalidBlock(name, offset);
            }
            input = payload;
            offset += buffer.getSize();
        }
        return input;
    }
}
