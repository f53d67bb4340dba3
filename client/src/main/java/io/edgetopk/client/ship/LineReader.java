package io.edgetopk.client.ship;

import io.edgetopk.client.format.ByteArrays;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Splits a stream into lines, one chunk at a time. The stream may grow after it has reported its end. Empty lines,
 * leading NULs and a leading byte-order mark are skipped.
 */
final class LineReader {
    static final int MAX_LINE_LENGTH = 1 << 20;

    /** Room for the longest line with CRLF. */
    private static final int BUFFER_SIZE = MAX_LINE_LENGTH + 2;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final InputStream input;
    private final Checksum checksum;
    private byte[] buffer = {};
    private int bufferLength;
    private ReadPosition position;

    /** Whether the rest of the last consumed line is of no interest, as the line is rejected or reported already. */
    private boolean isRestIgnorable;

    interface LineHandler {
        /** Takes a line without its terminator. One longer than {@link #MAX_LINE_LENGTH} may be cut short after that. */
        void handleLine(byte[] bytes, int start, int end, long lineNumber);
    }

    /** {@code input} starts at {@code position}. */
    LineReader(InputStream input, ReadPosition position) {
        this(input, position, new CRC32C());
    }

    /** The reader adds each byte that it consumes to {@code checksum}. */
    LineReader(InputStream input, ReadPosition position, Checksum checksum) {
        this.input = input;
        this.checksum = checksum;
        this.position = position;
    }

    /** Returns the position after the consumed lines. */
    ReadPosition getPosition() {
        return position;
    }

    /** Returns the position after the buffer, which can end in a partial line. */
    ReadPosition getBufferEnd() {
        return position.advance(buffer, bufferLength, position.lineCount());
    }

    long getChecksum() {
        return checksum.getValue();
    }

    /** Returns whether the buffer continues a line that was consumed as final, before it had a line feed. */
    boolean continuesFinalLine() {
        return position.endsInsideLine()
                && !isRestIgnorable
                && bufferLength > 0
                && buffer[0] != '\r'
                && buffer[0] != '\n';
    }

    boolean hasPartialLine() {
        return bufferLength > 0;
    }

    /** Reads a chunk, which {@link #consumeLines} must process next. Returns false at the end of the stream. */
    boolean readChunk() throws IOException {
        if (buffer.length == 0) {
            buffer = new byte[BUFFER_SIZE];
        }
        while (true) {
            int count = input.read(buffer, bufferLength, buffer.length - bufferLength);
            if (count < 0) {
                return false;
            }
            bufferLength += count;
            if (!position.hasContent()) {
                skipLeadingNuls();
            }
            if (bufferLength > 0) {
                return true;
            }
        }
    }

    /**
     * Passes the complete lines of the buffer to {@code handler}.
     *
     * @param isFinal whether a last line without a line feed is complete
     */
    void consumeLines(boolean isFinal, LineHandler handler) {
        boolean isDiscarding = position.endsInsideLine();
        long lineCount = position.lineCount();
        int start = 0;
        while (start < bufferLength) {
            int end = ByteArrays.find(buffer, start, bufferLength, '\n');
            if (end == bufferLength) {
                isRestIgnorable = isDiscarding || isInvalidPartialLine(start, end);
                if (!isFinal && !isRestIgnorable) {
                    break;
                }
            }
            if (!isDiscarding) {
                handleLine(start, end, ++lineCount, handler);
            }
            isDiscarding = false;
            start = Math.min(end + 1, bufferLength);
        }
        position = position.advance(buffer, start, lineCount);
        removeBytes(start);
    }

    /** Consumes the whole buffer without counting its lines. */
    void skipBuffer() {
        position = getBufferEnd();
        removeBytes(bufferLength);
    }

    /** Such a line is passed on at once, because a file with CR line ends never gets a line feed. */
    private boolean isInvalidPartialLine(int start, int end) {
        return end - start == buffer.length || ByteArrays.find(buffer, start, end, '\r') < end - 1;
    }

    private void handleLine(int start, int end, long lineNumber, LineHandler handler) {
        boolean hasByteOrderMark = lineNumber == 1 && ByteArrays.startsWith(buffer, start, end, BYTE_ORDER_MARK);
        boolean isTooLong = end - start == buffer.length;
        int textStart = hasByteOrderMark && !isTooLong ? start + BYTE_ORDER_MARK.length : start;
        int textEnd = end > textStart && buffer[end - 1] == '\r' ? end - 1 : end;
        if (textEnd > textStart) {
            handler.handleLine(buffer, textStart, textEnd, lineNumber);
        }
    }

    private void skipLeadingNuls() {
        int count = 0;
        while (count < bufferLength && buffer[count] == 0) {
            count++;
        }
        position = position.skipLeadingNuls(count);
        removeBytes(count);
    }

    private void removeBytes(int count) {
        checksum.update(buffer, 0, count);
        bufferLength -= count;
        System.arraycopy(buffer, count, buffer, 0, bufferLength);
    }
}
