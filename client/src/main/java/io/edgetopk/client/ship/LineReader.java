package io.edgetopk.client.ship;

import io.edgetopk.client.format.ByteArrays;
import java.io.IOException;
import java.io.InputStream;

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
    private byte[] buffer = {};
    private int bufferLength;
    private ReadPosition position;

    interface LineHandler {
        /** Takes a line without its terminator. One longer than {@link #MAX_LINE_LENGTH} may be cut short after that. */
        void handleLine(byte[] bytes, int start, int end, long lineNumber);
    }

    /** {@code input} starts at {@code position}. */
    LineReader(InputStream input, ReadPosition position) {
        this.input = input;
        this.position = position;
    }

    /** Returns the position after the consumed lines. */
    ReadPosition getPosition() {
        return position;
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
            boolean isTooLong = end - start == buffer.length;
            if (end == bufferLength && !isFinal && !isDiscarding && !isTooLong) {
                break;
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
        bufferLength -= count;
        System.arraycopy(buffer, count, buffer, 0, bufferLength);
    }
}
