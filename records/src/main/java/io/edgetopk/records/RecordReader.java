package io.edgetopk.records;

import static io.edgetopk.records.ParsedRecord.KEY_INDEX;
import static io.edgetopk.records.ParsedRecord.UNREADABLE_TIME;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a text in one pass, and extracts only the requested fields. It does not modify the text. Not
 * thread-safe.
 *
 * <p>A line passes these stages: the <i>envelope</i>, a JSON object in which a shipper such as Vector sends the line, if
 * {@code line_field} is set; the {@link LineUnwrapper}; the format's {@link LineParser}; and the selection of the key and
 * the time. Whether a line is valid does not depend on the requested fields.
 */
public final class RecordReader {
    private static final int LINE_INDEX = 0;

    private final LogFormat format;
    private final ParsedRecord record;
    private final LineParser parser;
    private final @Nullable LineUnwrapper unwrapper;
    private final ParsedRecord envelope;
    private final @Nullable JsonRecordParser envelopeParser;
    private final int[] keyIndexes;
    private final byte[] keySeparator;
    private final boolean requiresKey;
    private final int timeIndex;

    /** For each field of the record, its index in the envelope. It is empty if no field is inherited. */
    private final int[] inheritedIndexes;

    /** True if the parser would read the first of several lines, and drop the others. */
    private final boolean ignoresLineBreaks;

    /** Field 0 is {@code key}. The other distinct {@code fieldNames} follow in order. */
    public RecordReader(LogFormat format, List<String> fieldNames) {
        this(format, fieldNames, List.of(), true, false);
    }

    /**
     * Creates a reader that also extracts {@code envelopeFieldNames} into {@link #getEnvelope}.
     *
     * @param needsTime false if the time stamps of an access log need not be read
     * @param inheritsFields true if a field that a line lacks is taken from its envelope
     */
    public RecordReader(
            LogFormat format,
            List<String> fieldNames,
            List<String> envelopeFieldNames,
            boolean needsTime,
            boolean inheritsFields) {
        this.format = format;
        String lineField = format.getParameter("line_field");
        String timeField = format.getParameter("time_field");
        List<String> names = prependName("key", fieldNames);
        names.addAll(format.getKeyFields());
        if (timeField != null) {
            names.add(timeField);
        }
        if (lineField == null) {
            names.addAll(envelopeFieldNames);
        }
        record = new ParsedRecord(names, format.getTimeZone());
        List<String> inheritedNames = inheritsFields && lineField != null ? record.getFieldNames() : List.of();
        List<String> envelopeNames = Stream.concat(envelopeFieldNames.stream(), inheritedNames.stream())
                .toList();
        envelope = lineField == null ? record : new ParsedRecord(prependName(lineField, envelopeNames));
        inheritedIndexes = inheritedNames.stream().mapToInt(envelope::findIndex).toArray();
        envelopeParser = lineField == null ? null : new JsonRecordParser(envelope, List.of(lineField));
        unwrapper = format.createUnwrapper();
        parser = format.getType().createParser(format, record, needsTime && timeField == null);
        keyIndexes = format.getKeyFields().stream().mapToInt(record::findIndex).toArray();
        keySeparator = Objects.requireNonNullElse(format.getParameter("key_separator"), "")
                .getBytes(StandardCharsets.UTF_8);
        requiresKey = format.requiresKey();
        timeIndex = timeField == null ? -1 : record.findIndex(timeField);
        ignoresLineBreaks = format.getType() != FormatType.KEYS && format.getType() != FormatType.JSON;
        String header = format.getParameter("header");
        if (header != null) {
            byte[] headerBytes = header.getBytes(StandardCharsets.UTF_8);
            parser.readDirective(headerBytes, 0, headerBytes.length);
        }
    }

    /** Returns the object that handlers receive, for looking up the indexes of fields. */
    public ParsedRecord getRecord() {
        return record;
    }

    /** Returns the outermost JSON object of the current record, also of a rejected one if its syntax is valid. */
    public ParsedRecord getEnvelope() {
        return envelope;
    }

    /** Reads one record a line. Throws {@link InvalidInputException} if the text as a whole would be misread. */
    public void readLines(byte[] bytes, int start, int end, RecordHandler handler) {
        boolean isFile = format.getParameter("origin") != null;
        // The shipper checks the start of a file. No result may depend on where it divides the rest.
        if (!isFile && !hasVerbatimKeys(bytes, start, end)) {
            InputChecks.checkIsText(bytes, start, end);
            if (!format.isJson()) {
                InputChecks.checkLineEnds(bytes, start, end);
            }
        }
        if (format.getParameter("format") == null && format.isPlainKeys()) {
            InputChecks.checkIsKeys(bytes, start, end);
        }
        LineScanner.Mode keysMode = isFile ? LineScanner.Mode.FILE_KEYS : LineScanner.Mode.EXACT_KEYS;
        var lines = new LineScanner(bytes, start, end, format.isPlainKeys() ? keysMode : LineScanner.Mode.RECORDS);
        if (format.isPlainKeys()) {
            readKeys(bytes, lines, handler);
        }
        while (lines.findNextLine()) {
            envelope.clear(lines.isAscii);
            if (lines.rejection != null) {
                rejectUnparsed(lines.number, lines.rejection, handler);
            } else if (envelopeParser == null) {
                readLine(lines.number, bytes, lines.start, lines.end, handler);
            } else if (!envelopeParser.readDirective(bytes, lines.start, lines.end)) {
                readEnvelope(lines.number, envelopeParser.parseLine(bytes, lines.start, lines.end), handler);
            }
        }
        finishText(handler);
    }

    /** Reads arrays of JSON objects, and objects back to back. The format must be JSON or have a {@code line_field}. */
    public void readDocument(byte[] bytes, int start, int end, RecordHandler handler) {
        InputChecks.checkIsText(bytes, start, end);
        int textStart = LineScanner.skipByteOrderMark(bytes, start, end);
        if (envelopeParser != null) {
            envelopeParser.parseDocument(
                    bytes, textStart, end, (number, rejection) -> readEnvelope(number, rejection, handler));
        } else {
            ((JsonRecordParser) parser)
                    .parseDocument(
                            bytes, textStart, end, (number, rejection) -> finishRecord(number, rejection, 1, handler));
        }
        finishText(handler);
    }

    /** A producer starts its keys with an empty line, so that no first key makes the body resemble another encoding. */
    private boolean hasVerbatimKeys(byte[] bytes, int start, int end) {
        return format.isPlainKeys()
                && format.getParameter("format") != null
                && ByteArrays.isAt(bytes, start, end, '\n');
    }

    /** Plain keys pass none of the stages, so they have a loop of their own. */
    private void readKeys(byte[] bytes, LineScanner lines, RecordHandler handler) {
        while (lines.findNextLine()) {
            record.clear(lines.isAscii);
            record.setField(KEY_INDEX, bytes, lines.start, lines.end);
            Rejection rejection =
                    lines.rejection != null ? lines.rejection : record.validateKey(bytes, lines.start, lines.end);
            if (rejection == null) {
                handler.handleRecord(lines.number, record);
            } else {
                handler.handleRejection(lines.number, rejection);
            }
        }
    }

    private void readEnvelope(int number, @Nullable Rejection syntaxRejection, RecordHandler handler) {
        if (syntaxRejection != null) {
            rejectUnparsed(number, syntaxRejection, handler);
        } else if (!envelope.has(LINE_INDEX)) {
            handler.handleRejection(number, Rejection.MISSING_LINE_FIELD);
        } else {
            byte[] line = envelope.getBytes(LINE_INDEX);
            int start = envelope.getStart(LINE_INDEX);
            int end = LineScanner.trimTerminator(line, start, envelope.getEnd(LINE_INDEX));
            record.clear(envelope.isAscii());
            if (end - start > LineScanner.MAX_LINE_LENGTH) {
                handler.handleRejection(number, Rejection.LINE_TOO_LONG);
            } else if (end == start) {
                handler.handleRejection(number, Rejection.MISSING_LINE_FIELD);
            } else {
                readLine(number, line, start, end, handler);
            }
        }
    }

    private void readLine(int number, byte[] line, int start, int end, RecordHandler handler) {
        if (unwrapper == null) {
            parseMessage(number, line, start, end, 1, handler);
            return;
        }
        Rejection rejection = unwrapper.unwrapLine(number, line, start, end);
        if (rejection != null) {
            handler.handleRejection(number, rejection);
        } else if (unwrapper.end > unwrapper.start) {
            if (unwrapper.bytes != line) {
                record.markNonAscii();
            }
            record.getTimestamps().setDefaultOffsetMs(unwrapper.offsetMs);
            parseMessage(number, unwrapper.bytes, unwrapper.start, unwrapper.end, unwrapper.repetitionCount, handler);
        }
    }

    private void parseMessage(int number, byte[] line, int start, int end, int repetitionCount, RecordHandler handler) {
        boolean isEmbedded = envelopeParser != null || (unwrapper != null && unwrapper.isFromRuntime);
        if (isEmbedded && ignoresLineBreaks && LineScanner.hasSeveralLines(line, start, end)) {
            handler.handleRejection(number, Rejection.SEVERAL_LINES);
        } else if (!parser.readDirective(line, start, end)) {
            finishRecord(number, parser.parseLine(line, start, end), repetitionCount, handler);
        }
    }

    private void finishRecord(
            int number, @Nullable Rejection lineRejection, int repetitionCount, RecordHandler handler) {
        if (lineRejection == Rejection.INVALID_JSON && envelope == record) {
            rejectUnparsed(number, lineRejection, handler);
            return;
        }
        if (timeIndex >= 0 && !record.has(timeIndex)) {
            record.setDurationMs(0); // An envelope's time is not the request's start.
        }
        inheritFields();
        Rejection rejection = lineRejection != null ? lineRejection : selectKey();
        if (rejection == null && timeIndex >= 0 && record.has(timeIndex)) {
            record.parseTime(record.getBytes(timeIndex), record.getStart(timeIndex), record.getEnd(timeIndex));
            rejection = record.getTimeMs() == UNREADABLE_TIME ? Rejection.INVALID_TIME : null;
        }
        if (rejection != null) {
            handler.handleRejection(number, rejection);
            return;
        }
        for (int count = 0; count < repetitionCount; count++) {
            handler.handleRecord(number, record);
        }
    }

    private void inheritFields() {
        for (int index = 0; index < inheritedIndexes.length; index++) {
            int source = inheritedIndexes[index];
            if (!record.has(index) && envelope.has(source)) {
                record.setField(index, envelope.getBytes(source), envelope.getStart(source), envelope.getEnd(source));
                record.markNonAscii();
            }
        }
    }

    /** The fields that were read before a syntax error must not be used. */
    private void rejectUnparsed(int number, Rejection cause, RecordHandler handler) {
        envelope.clear(false);
        handler.handleRejection(number, cause);
    }

    private @Nullable Rejection selectKey() {
        int length = record.getJoinedLength(keyIndexes, keySeparator.length);
        if (length < 0) {
            return requiresKey ? findMissingKeyCause() : null;
        } else if (keyIndexes.length > 1) {
            int start = record.allocateScratch(length);
            record.copyJoined(keyIndexes, keySeparator, record.getScratch(), start);
            record.setField(KEY_INDEX, record.getScratch(), start, start + length);
        } else if (keyIndexes[0] != KEY_INDEX) {
            int index = keyIndexes[0];
            record.setField(KEY_INDEX, record.getBytes(index), record.getStart(index), record.getEnd(index));
        }
        return record.validateKey(record.getBytes(KEY_INDEX), record.getStart(KEY_INDEX), record.getEnd(KEY_INDEX));
    }

    private Rejection findMissingKeyCause() {
        if (format.getParameter("key_part") == null) {
            return Rejection.MISSING_FIELD;
        }
        return record.has(record.findIndex("path")) ? Rejection.MISSING_HOST : Rejection.MISSING_PATH;
    }

    private void finishText(RecordHandler handler) {
        parser.releaseBuffers();
        if (envelopeParser != null) {
            envelopeParser.releaseBuffers();
        }
        if (unwrapper != null) {
            unwrapper.splitLines.rejectOpenLines(handler);
            unwrapper.releaseBuffers();
        }
    }

    private static List<String> prependName(String name, List<String> otherNames) {
        List<String> names = new ArrayList<>(List.of(name));
        names.addAll(otherNames);
        return names;
    }
}
