package io.edgetopk.site.storage.disk;

import java.util.zip.CRC32C;

/** Checks consecutive blocks of a file that arrive in chunks of any size, in constant memory. */
public final class BlockVerifier {
    private final String name;
    private final boolean checksTags;
    private final byte[] header = new byte[Blocks.HEADER_BYTES];
    private final CRC32C checksum = new CRC32C();
    private long blockOffset;

    /** The length of the header, until that is complete. */
    private int blockLength = Blocks.HEADER_BYTES;

    private int consumedLength;

    /**
     * @param offset where the first block starts in the file {@code name}
     * @param checksTags true if each block's tag must be its offset
     */
    public BlockVerifier(String name, long offset, boolean checksTags) {
        this.name = name;
        this.blockOffset = offset;
        this.checksTags = checksTags;
    }

    /** Throws if {@code chunk} completes an invalid block. */
    public void verifyChunk(byte[] chunk) throws CorruptDataException {
        for (int index = 0; index < chunk.length; ) {
            int length = Math.min(chunk.length - index, blockLength - consumedLength);
            if (consumedLength < header.length) {
                System.arraycopy(chunk, index, header, consumedLength, length);
            } else {
                checksum.update(chunk, index, length);
            }
            index += length;
            consumedLength += length;
            if (consumedLength == header.length) {
                beginPayload();
            }
            if (consumedLength == blockLength) {
                endBlock();
            }
        }
    }

    /** Throws if the last block is incomplete. */
    public void verifyEnd() throws CorruptDataException {
        if (consumedLength > 0) {
            throw createCorruption();
        }
    }

    private void beginPayload() throws CorruptDataException {
        blockLength = Blocks.getBlockLength(header, 0, Integer.MAX_VALUE);
        if (blockLength < 0 || (checksTags && Blocks.getTag(header, 0) != blockOffset)) {
            throw createCorruption();
        }
        checksum.reset();
        checksum.update(header, Blocks.VERSION_OFFSET, header.length - Blocks.VERSION_OFFSET);
    }

    private void endBlock() throws CorruptDataException {
        if ((int) ByteWriter.INT.get(header, 0) != (int) checksum.getValue()) {
            throw createCorruption();
        }
        blockOffset += blockLength;
        blockLength = header.length;
        consumedLength = 0;
    }

    private CorruptDataException createCorruption() {
        return CorruptDataException.forInvalidBlock(name, blockOffset);
    }
}
