package io.edgetopk.records;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts into which a container runtime has split a line. Docker and containerd split at 16 KiB, and CRI-O
 * wherever one of its reads ends. The parts of stdout and stderr can be interleaved.
 */
final class SplitLines {
    /** The value of the parameter {@code open_streams} for each set of streams, in which stdout is bit 0. */
    private static final String[] STREAM_SETS = {"", "stdout", "stderr", "stdout,stderr"};

    /** The parts so far of one stream's current line. */
    static final class OpenLine {
        byte[] bytes = {};
        int length;
        boolean isOpen;

        /** The line number of the last part, or 0 if that is in an earlier text. */
        int number;

        @Nullable
        Rejection rejection;

        void addPart(int lineNumber, byte[] source, int start, int end) {
            if (!isOpen) {
                isOpen = true;
                length = 0;
                rejection = null;
            }
            number = lineNumber;
            int newLength = length + end - start;
            if (newLength > LineScanner.MAX_LINE_LENGTH) {
                rejection = Rejection.LINE_TOO_LONG;
                return;
            } else if (newLength > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * newLength);
            }
            System.arraycopy(source, start, bytes, length, end - start);
            length = newLength;
        }
    }

    private final OpenLine[] lines = {new OpenLine(), new OpenLine()};

    /** {@code openStreams} names the streams whose first line began in an earlier text, and is therefore rejected. */
    SplitLines(String openStreams) {
        for (int stream = 0; stream < lines.length; stream++) {
            lines[stream].isOpen = openStreams.contains(STREAM_SETS[1 << stream]);
            lines[stream].rejection = Rejection.PARTIAL_LINE;
        }
    }

    static boolean isStreamSet(String text) {
        return Arrays.asList(STREAM_SETS).contains(text);
    }

    OpenLine getLine(int stream) {
        return lines[stream];
    }

    /** Returns the value of {@code open_streams} for the next text, or null if no line is open. */
    @Nullable
    String formatOpenStreams() {
        int set = (lines[0].isOpen ? 1 : 0) | (lines[1].isOpen ? 2 : 0);
        return set == 0 ? null : STREAM_SETS[set];
    }

    /** Rejects the lines whose last part is not in this text. */
    void rejectOpenLines(RecordHandler handler) {
        for (OpenLine line : lines) {
            if (line.isOpen && line.number > 0) {
                handler.handleRejection(line.number, Rejection.PARTIAL_LINE);
            }
            line.isOpen = false;
        }
    }
}
