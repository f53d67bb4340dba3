package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.skipDigits;
import static io.edgetopk.records.ByteArrays.startsWith;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.records.LogFormat.Wrapper;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the message in a line that syslog, a CRI container runtime or Docker's json-file driver has wrapped. */
final class LineUnwrapper {
    /** Bounds the records that one line adds to a batch. */
    private static final int MAX_REPETITIONS = 10_000;

    private static final byte[] DOCKER_PREFIX = "{\"log\":".getBytes(US_ASCII);
    private static final byte[] CRI_STREAM_PREFIX = "std".getBytes(US_ASCII);
    private static final byte[] REPETITION_PREFIX = "message repeated ".getBytes(US_ASCII);
    private static final byte[] REPETITION_SUFFIX = " times: [".getBytes(US_ASCII);
    private static final int BSD_TIME_LENGTH = "Jan  8 10:00:10 ".length();
    private static final int CRI_TAGS_LENGTH = "stdout F".length();

    /** The time, the host, the application, the process and the message ID. */
    private static final int RFC5424_FIELD_COUNT = 5;

    private final boolean acceptsSyslog;
    private final boolean acceptsCri;
    private final boolean isRequired;
    private final @Nullable JsonRecordParser dockerParser;
    private final ParsedRecord dockerRecord = new ParsedRecord(List.of("log", "stream"));
    final SplitLines splitLines;

    // The result of the last call.
    byte[] bytes = {};
    int start;
    int end;
    int repetitionCount;

    /** True if a container runtime wrote the line. */
    boolean isFromRuntime;

    /** True if the message continues in a later line. The result is then empty. */
    boolean isPartial;

    /** The offset from UTC of the syslog header's time, or 0 if it has none. */
    int offsetMs;

    /** Without {@code isRequired}, a line that has none of the wrappers is its own message. */
    LineUnwrapper(Set<Wrapper> wrappers, boolean isRequired, String openStreams) {
        splitLines = new SplitLines(openStreams);
        this.isRequired = isRequired;
        acceptsSyslog = wrappers.contains(Wrapper.SYSLOG);
        acceptsCri = wrappers.contains(Wrapper.CRI);
        dockerParser = wrappers.contains(Wrapper.DOCKER) ? new JsonRecordParser(dockerRecord, List.of()) : null;
    }

    /** Sets the result to the message of a line that is not empty. Returns null, or the cause if it is invalid. */
    @Nullable
    Rejection unwrapLine(int number, byte[] line, int lineStart, int lineEnd) {
        if (bytes != line) {
            bytes = line;
        }
        start = lineStart;
        end = lineEnd;
        repetitionCount = 1;
        isFromRuntime = false;
        isPartial = false;
        offsetMs = 0;
        Rejection rejection = removeWrapper(number);
        // A program in a container can write a syslog header too.
        return rejection == null && isFromRuntime && acceptsSyslog && end > start
                ? unwrapSyslog(findTimeEnd())
                : rejection;
    }

    private @Nullable Rejection removeWrapper(int number) {
        if (dockerParser != null
                && bytes[start] == '{'
                && (isRequired || startsWith(bytes, start, end, DOCKER_PREFIX))) {
            return unwrapDocker(number, dockerParser);
        }
        int timeEnd = findTimeEnd();
        if (timeEnd >= 0 && acceptsCri && isCriTags(timeEnd)) {
            start = Math.min(timeEnd + CRI_TAGS_LENGTH + 1, end);
            return joinParts(number, isStderr(bytes, timeEnd, end), bytes[timeEnd + CRI_TAGS_LENGTH - 1] == 'F');
        }
        return unwrapSyslog(timeEnd);
    }

    private @Nullable Rejection unwrapSyslog(int timeEnd) {
        int messageStart = acceptsSyslog ? findSyslogMessage(timeEnd) : -1;
        if (messageStart < 0) {
            start = acceptsSyslog ? skipPriority() : start; // For systemd, programs write a priority alone.
            return isRequired ? Rejection.MISSING_WRAPPER : null;
        }
        readOffset(timeEnd >= 0 ? timeEnd : skipWord(skipWord(start)));
        start = LineScanner.skipByteOrderMark(bytes, messageStart, end);
        return readRepetition();
    }

    /** Unwraps one line, which can have its terminator. Returns whether a container runtime wrote it. */
    boolean isWrappedByRuntime(byte[] line, int lineStart, int lineEnd) {
        var lines = new LineScanner(line, lineStart, lineEnd, LineScanner.Mode.RECORDS);
        if (!lines.findNextLine()) {
            return false;
        }
        var unused = unwrapLine(1, line, lines.start, lines.end);
        return isFromRuntime;
    }

    void releaseBuffers() {
        if (dockerParser != null) {
            dockerParser.releaseBuffers();
        }
    }

    private @Nullable Rejection unwrapDocker(int number, JsonRecordParser parser) {
        dockerRecord.clear(false);
        if (parser.parseLine(bytes, start, end) != null || !dockerRecord.has(0)) {
            return Rejection.MISSING_WRAPPER;
        }
        bytes = dockerRecord.getBytes(0);
        start = dockerRecord.getStart(0);
        end = LineScanner.trimTerminator(bytes, start, dockerRecord.getEnd(0));
        boolean isStderr = isStderr(dockerRecord.getBytes(1), dockerRecord.getStart(1), dockerRecord.getEnd(1));
        return joinParts(number, isStderr, end < dockerRecord.getEnd(0));
    }

    private static boolean isStderr(byte[] text, int textStart, int textEnd) {
        return isAt(text, textStart + CRI_STREAM_PREFIX.length, textEnd, 'e');
    }

    private @Nullable Rejection joinParts(int number, boolean isStderr, boolean isLastPart) {
        isFromRuntime = true;
        SplitLines.OpenLine line = splitLines.getLine(isStderr ? 1 : 0);
        if (isLastPart && !line.isOpen) {
            return null;
        }
        line.addPart(number, bytes, start, end);
        line.isOpen = !isLastPart;
        isPartial = !isLastPart;
        bytes = line.bytes;
        start = 0;
        end = isLastPart ? line.length : 0;
        return isLastPart ? line.rejection : null;
    }

    /** Reads the offset of the RFC 3339 time stamp that ends, with a space, before {@code timeEnd}. */
    private void readOffset(int timeEnd) {
        int minStart = Math.max(start, timeEnd - "+00:00 ".length());
        int offsetStart = Math.max(
                ByteArrays.findLast(bytes, minStart, timeEnd, '+'), ByteArrays.findLast(bytes, minStart, timeEnd, '-'));
        long epochMs = offsetStart > start ? Timestamps.subtractOffset(0, bytes, offsetStart, timeEnd - 1) : 0;
        offsetMs = epochMs == ParsedRecord.UNREADABLE_TIME ? 0 : (int) -epochMs;
    }

    private boolean isCriTags(int index) {
        int tagsEnd = index + CRI_TAGS_LENGTH;
        return (tagsEnd == end || isAt(bytes, tagsEnd, end, ' '))
                && startsWith(bytes, index, end, CRI_STREAM_PREFIX)
                && bytes[tagsEnd - 2] == ' '
                && (bytes[tagsEnd - 1] == 'F' || bytes[tagsEnd - 1] == 'P');
    }

    /** Returns the index after an optional priority, a BSD or RFC 3339 time stamp and a space, or -1. */
    private int findTimeEnd() {
        int index = skipPriority();
        if (end - index <= BSD_TIME_LENGTH) {
            return -1;
        } else if (bytes[index + 3] == ' ' && bytes[index + 9] == ':' && bytes[index + 12] == ':') {
            return skipWord(index + BSD_TIME_LENGTH - 1);
        }
        return bytes[index + 4] == '-' && bytes[index + 10] == 'T' && bytes[index + 13] == ':' ? skipWord(index) : -1;
    }

    private int skipPriority() {
        int digitsEnd = bytes[start] == '<' ? skipDigits(bytes, start + 1, end) : end;
        return isAt(bytes, digitsEnd, end, '>') ? digitsEnd + 1 : start;
    }

    /** Returns the start of the message after {@code [host [facility.level ]]tag: } or after the header of RFC 5424, or -1. */
    private int findSyslogMessage(int timeEnd) {
        if (timeEnd >= 0) {
            int index = skipWord(timeEnd);
            if (bytes[index - 2] != ':') {
                int wordStart = index;
                index = skipWord(index);
                if (bytes[index - 2] != ':' && find(bytes, wordStart, index, '.') < index) {
                    index = skipWord(index);
                }
            }
            return bytes[index - 2] == ':' ? index : -1;
        }
        int index = skipPriority();
        if (index == start || !isAt(bytes, index, end, '1') || !isAt(bytes, index + 1, end, ' ')) {
            return -1;
        }
        for (int count = 0; count <= RFC5424_FIELD_COUNT; count++) {
            index = skipWord(index);
        }
        while (isAt(bytes, index, end, '[')) { // Structured data escapes ']' in its values.
            do {
                index = find(bytes, index + 1, end, ']');
            } while (index < end && bytes[index - 1] == '\\');
            index++;
        }
        return index < end ? skipWord(index) : -1;
    }

    /** rsyslog replaces the repetitions of a message with {@code message repeated N times: [ MESSAGE]}. */
    private @Nullable Rejection readRepetition() {
        if (!startsWith(bytes, start, end, REPETITION_PREFIX) || bytes[end - 1] != ']') {
            return null;
        }
        int countStart = start + REPETITION_PREFIX.length;
        int countEnd = skipDigits(bytes, countStart, end);
        long count = ByteArrays.parseDigits(bytes, countStart, countEnd);
        if (count > MAX_REPETITIONS) {
            return Rejection.TOO_MANY_REPETITIONS;
        } else if (count > 0 && startsWith(bytes, countEnd, end, REPETITION_SUFFIX)) {
            repetitionCount = (int) count;
            start = countEnd + REPETITION_SUFFIX.length;
            start += bytes[start] == ' ' ? 1 : 0;
            end--;
        }
        return null;
    }

    private int skipWord(int index) {
        return Math.min(find(bytes, index, end, ' ') + 1, end);
    }
}
