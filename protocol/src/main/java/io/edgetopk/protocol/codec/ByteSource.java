package io.edgetopk.protocol.codec;

/** Immutable bytes that need not be in memory, such as a snapshot's file. */
public interface ByteSource {
    long getLength();

    /** Copies {@code length} bytes from {@code offset} on to {@code target}, at {@code targetStart}. */
    void readBytes(long offset, byte[] target, int targetStart, int length);

    /** Returns the bytes from {@code offset} on, but at most {@code maxLength}. */
    default byte[] readBytes(long offset, long maxLength) {
        byte[] bytes = new byte[Math.toIntExact(Math.min(maxLength, getLength() - offset))];
        readBytes(offset, bytes, 0, bytes.length);
        return bytes;
    }

    default byte[] toByteArray() {
        return readBytes(0, getLength());
    }

    static ByteSource of(byte[] bytes) {
        return new ByteSource() {
            @Override
            public long getLength() {
                return bytes.length;
            }

            @Override
            public void readBytes(long offset, byte[] target, int targetStart, int length) {
                System.arraycopy(bytes, Math.toIntExact(offset), target, targetStart, length);
            }
        };
    }
}
