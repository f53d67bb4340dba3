package io.edgetopk.simulator.disk;

import java.util.Arrays;

/** A growable byte sequence. As in a sparse file, bytes that were never written are zero. */
final class Content {
    private byte[] bytes = new byte[0];
    private int size;

    int getSize() {
        return size;
    }

    void read(int position, byte[] target, int offset, int length) {
        System.arraycopy(bytes, position, target, offset, length);
    }

    void write(int position, byte[] source, int offset, int length) {
        extendTo(position + length);
        System.arraycopy(source, offset, bytes, position, length);
    }

    void extendTo(int minSize) {
        if (minSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(minSize, 2 * bytes.length));
        }
        size = Math.max(size, minSize);
    }

    void truncate(int maxSize) {
        if (maxSize < size) {
            Arrays.fill(bytes, maxSize, size, (byte) 0);
            size = maxSize;
        }
    }

    Content copy() {
        var copy = new Content();
        copy.write(0, bytes, 0, size);
        return copy;
    }
}
