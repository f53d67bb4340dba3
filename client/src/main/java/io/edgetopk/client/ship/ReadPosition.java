package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * How much of a file has been consumed, with a fingerprint of that part. Offsets refer to the decompressed content. The
 * fingerprint's strings hold one byte a character.
 *
 * @param headOffset the number of leading NUL bytes
 * @param head the first consumed bytes after the leading NULs
 * @param tail the last consumed bytes
 */
record ReadPosition(long offset, long lineCount, long headOffset, String head, String tail) {
    static final int FINGERPRINT_LENGTH = 1024;
    static final ReadPosition START = new ReadPosition(0, 0, 0, "", "");

    /** Returns whether any byte other than a leading NUL has been consumed. */
    boolean hasContent() {
        return !head.isEmpty();
    }

    /** Returns whether the last consumed line had no line feed yet. The rest of that line must be discarded. */
    boolean endsInsideLine() {
        return hasContent() && !tail.endsWith("\n");
    }

    ReadPosition skipLeadingNuls(int count) {
        return new ReadPosition(offset + count, 0, offset + count, "", "");
    }

    /** Returns the position after {@code bytes[0..length)}. */
    ReadPosition advance(byte[] bytes, int length, long newLineCount) {
        String newHead = head + new String(bytes, 0, Math.min(length, FINGERPRINT_LENGTH - head.length()), ISO_8859_1);
        int tailLength = Math.min(length, FINGERPRINT_LENGTH);
        String newTail = tail.substring(Math.max(0, tail.length() + tailLength - FINGERPRINT_LENGTH))
                + new String(bytes, length - tailLength, tailLength, ISO_8859_1);
        return new ReadPosition(offset + length, newLineCount, headOffset, newHead, newTail);
    }
}
