package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.disk.Blocks;
import java.util.Arrays;

/**
 * Joins the messages that hold the next frames of a store. It sizes its array by the frames' headers, so that a large
 * frame takes its length in memory once, as it did at the site that wrote it.
 */
final class FrameAssembler {
    /** The rest of the heap is needed to apply the frames. */
    private static final long MAX_BYTES =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / 4 * 3);

    private final ReplicaStore store;
    private byte[] bytes = {};
    private int size;

    /** The end of the frames whose headers have arrived. */
    private int nextHeaderOffset;

    FrameAssembler(ReplicaStore store) {
        this.store = store;
    }

    void addPart(byte[] part) throws TransferException {
        ensureCapacity((long) size + part.length);
        System.arraycopy(part, 0, bytes, size, part.length);
        size += part.length;
        long endOffset = nextHeaderOffset;
        while (endOffset + Blocks.HEADER_BYTES <= size) {
            long position = store.getEnd().position() + endOffset;
            int length = store.getFrameLength(bytes, (int) endOffset, position);
            if (length < 0) {
                throw new TransferException("received an invalid frame for log position=" + position);
            }
            endOffset += length;
        }
        ensureCapacity(endOffset);
        nextHeaderOffset = (int) endOffset;
    }

    /** Returns the joined frames, without checking their checksums. */
    byte[] getFrames() throws TransferException {
        if (size != nextHeaderOffset) {
            throw new TransferException("received an incomplete frame");
        }
        return bytes;
    }

    private void ensureCapacity(long capacity) throws TransferException {
        if (capacity > MAX_BYTES) {
            throw new TransferException("a log frame needs " + capacity + " bytes, and the receiver's heap allows "
                    + MAX_BYTES + ": give it the -Xmx of the site that wrote the log");
        } else if (capacity > bytes.length) {
            bytes = Arrays.copyOf(bytes, (int) capacity);
        }
    }
}
