package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.JsonTokens.isWhitespace;
import static io.edgetopk.records.JsonTokens.skipWhitespace;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the requested fields from JSON objects. The name {@code a.b} matches the field {@code b} of the object {@code a},
 * and also a field named {@code a.b}. A value is a string, or a number or a boolean as written.
 *
 * <p>It checks the syntax and slices the values in one pass over the bytes. Jackson took three times as long, and
 * refuses the invalid UTF-8 that nginx's {@code escape=json} copies from any client's headers into its log. Such bytes
 * invalidate a record only if they are part of a key. JsonSyntaxTest compares the two.
 *
 * <p>The private methods return the index after what they have read, or an error as {@link JsonTokens} does.
 */
final class JsonRecordParser implements LineParser {
    private static final int MAX_NESTING_DEPTH = 64;

    /** The node of every value that is not requested. */
    private static final PathNode UNUSED = new PathNode();

    /** Receives each element of a document, after the record is filled from it. */
    interface ElementHandler {
        void handleElement(int number, @Nullable Rejection rejection);
    }

    /** A requested path, or the start of one. */
    private static final class PathNode {
        byte[][] names = {};
        PathNode[] children = {};
        int fieldIndex = -1;
        boolean isKeyField;

        void addChild(String name, PathNode child) {
            names = Arrays.copyOf(names, names.length + 1);
            children = Arrays.copyOf(children, names.length);
            names[names.length - 1] = name.getBytes(StandardCharsets.UTF_8);
            children[names.length - 1] = child;
        }

        PathNode findChild(byte[] text, int start, int end) {
            for (int index = 0; index < names.length; index++) {
                byte[] name = names[index];
                if (name.length == end - start && ByteArrays.startsWith(text, start, end, name)) {
                    return children[index];
                }
            }
            return UNUSED;
        }
    }

    private final ParsedRecord record;
    private final PathNode root = new PathNode();
    private @Nullable ParsedRecord decodedName;
    private boolean isTooDeep;

    /** A boolean is not a value of the fields {@code keyFieldNames}. */
    JsonRecordParser(ParsedRecord record, List<String> keyFieldNames) {
        this.record = record;
        Map<String, PathNode> nodes = new HashMap<>();
        for (String name : record.getFieldNames()) {
            PathNode leaf = addPath(name, nodes);
            leaf.fieldIndex = record.findIndex(name);
            leaf.isKeyField = keyFieldNames.contains(name);
        }
    }

    /** Skips a line that is blank, or has only the bracket of an array whose elements are on lines of their own. */
    @Override
    public boolean readDirective(byte[] line, int start, int end) {
        int textStart = skipFraming(line, start, end);
        return textStart == end || (line[textStart] != '{' && trimFraming(line, textStart, end) == textStart);
    }

    /** Parses one object. An array's bracket may precede it, and a comma or a bracket may follow. */
    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        int objectStart = skipFraming(line, start, end);
        int objectEnd = trimFraming(line, objectStart, end);
        boolean isObject = objectEnd > objectStart && line[objectStart] == '{';
        return isObject && readObject(line, objectStart, objectEnd, root, 1) == objectEnd
                ? null
                : Rejection.INVALID_JSON;
    }

    /** Reads arrays of objects and objects back to back. A syntax error throws, as the next object cannot be found. */
    void parseDocument(byte[] text, int start, int end, ElementHandler handler) {
        int number = 0;
        for (int index = skipWhitespace(text, start, end); index < end; index = skipWhitespace(text, index, end)) {
            boolean isArray = text[index] == '[';
            index = isArray ? skipWhitespace(text, index + 1, end) : index;
            for (boolean hasElement = !(isArray && isAt(text, index, end, ']')); hasElement; ) {
                record.clear(false);
                boolean isObject = isAt(text, index, end, '{');
                index = readValue(text, index, end, isObject ? root : UNUSED, isArray ? 1 : 0);
                if (index < 0) {
                    throw createSyntaxError(text, start, ~index, end);
                }
                handler.handleElement(++number, isObject ? null : Rejection.INVALID_JSON);
                index = skipWhitespace(text, index, end);
                hasElement = isArray && isAt(text, index, end, ',');
                index = hasElement ? skipWhitespace(text, index + 1, end) : index;
            }
            if (isArray && !isAt(text, index++, end, ']')) {
                throw createSyntaxError(text, start, index - 1, end);
            }
        }
    }

    private InvalidInputException createSyntaxError(byte[] text, int start, int index, int end) {
        int line = 1 + ByteArrays.count(text, start, index, '\n');
        int column = index - Math.max(start - 1, ByteArrays.findLast(text, start, index, '\n'));
        String cause = isTooDeep
                ? "the nesting depth exceeds " + MAX_NESTING_DEPTH
                : index == end
                        ? "the text ends inside a value"
                        : "unexpected text '"
                                + new String(text, index, Math.min(16, end - index), StandardCharsets.UTF_8) + "'";
        return new InvalidInputException("invalid JSON at line " + line + ", column " + column + ": " + cause, true);
    }

    /** {@code depth} is the number of arrays and objects around the value. */
    private int readValue(byte[] text, int start, int end, PathNode node, int depth) {
        if (start >= end) {
            return ~end;
        }
        byte first = text[start];
        if (first == '"') {
            return readString(text, start + 1, end, record, node.fieldIndex);
        } else if (first == '{' || first == '[') {
            isTooDeep = depth == MAX_NESTING_DEPTH;
            if (isTooDeep) {
                return ~start;
            }
            return first == '{'
                    ? readObject(text, start, end, node, depth + 1)
                    : skipArray(text, start, end, depth + 1);
        }
        int valueEnd = JsonTokens.skipLiteral(text, start, end);
        if (valueEnd >= 0 && first != 'n' && !(node.isKeyField && (first == 't' || first == 'f'))) {
            record.setField(node.fieldIndex, text, start, valueEnd);
        }
        return valueEnd;
    }

    /** {@code start} follows the opening quote. */
    private static int readString(byte[] text, int start, int end, ParsedRecord target, int fieldIndex) {
        int stop = ByteArrays.findStringStop(text, start, end);
        if (isAt(text, stop, end, '"')) {
            target.setField(fieldIndex, text, start, stop);
            return stop + 1;
        }
        int quote = JsonTokens.findClosingQuote(text, stop, end);
        if (quote >= 0 && fieldIndex >= 0) {
            JsonStrings.setStringField(target, fieldIndex, text, start, quote);
        }
        return quote < 0 ? quote : quote + 1;
    }

    private int readObject(byte[] text, int start, int end, PathNode parent, int depth) {
        int index = skipWhitespace(text, start + 1, end);
        if (isAt(text, index, end, '}')) {
            return index + 1;
        }
        while (isAt(text, index, end, '"')) {
            int stop = ByteArrays.findStringStop(text, index + 1, end);
            int quote = JsonTokens.findClosingQuote(text, stop, end);
            if (quote < 0) {
                return quote;
            }
            PathNode node = stop == quote
                    ? parent.findChild(text, index + 1, quote)
                    : findEscapedChild(parent, text, index + 1, end);
            index = skipWhitespace(text, quote + 1, end);
            if (!isAt(text, index, end, ':')) {
                return ~index;
            }
            index = readValue(text, skipWhitespace(text, index + 1, end), end, node, depth);
            if (index < 0) {
                return index;
            }
            index = skipWhitespace(text, index, end);
            if (!isAt(text, index, end, ',')) {
                return isAt(text, index, end, '}') ? index + 1 : ~index;
            }
            index = skipWhitespace(text, index + 1, end);
        }
        return ~index;
    }

    private PathNode findEscapedChild(PathNode parent, byte[] text, int start, int end) {
        ParsedRecord name = decodedName == null ? new ParsedRecord(List.of("name")) : decodedName;
        decodedName = name;
        name.clear(false);
        readString(text, start, end, name, 0);
        return name.has(0) ? parent.findChild(name.getBytes(0), name.getStart(0), name.getEnd(0)) : UNUSED;
    }

    private int skipArray(byte[] text, int start, int end, int depth) {
        int index = skipWhitespace(text, start + 1, end);
        for (boolean hasElement = !isAt(text, index, end, ']'); hasElement; ) {
            index = readValue(text, index, end, UNUSED, depth);
            if (index < 0) {
                return index;
            }
            index = skipWhitespace(text, index, end);
            hasElement = isAt(text, index, end, ',');
            index = hasElement ? skipWhitespace(text, index + 1, end) : index;
        }
        return isAt(text, index, end, ']') ? index + 1 : ~index;
    }

    /** Links every prefix of {@code path} that ends at a dot to every longer one. Returns the node of the whole path. */
    private PathNode addPath(String path, Map<String, PathNode> nodes) {
        PathNode node = root;
        for (int end = 0; end <= path.length(); end++) {
            if (end == path.length() || path.charAt(end) == '.') {
                node = nodes.computeIfAbsent(path.substring(0, end), unused -> new PathNode());
                root.addChild(path.substring(0, end), node);
                for (int dot = path.indexOf('.'); dot >= 0 && dot < end; dot = path.indexOf('.', dot + 1)) {
                    nodes.getOrDefault(path.substring(0, dot), root).addChild(path.substring(dot + 1, end), node);
                }
            }
        }
        return node;
    }

    private static int skipFraming(byte[] line, int start, int end) {
        int index = start;
        while (index < end && (isWhitespace(line[index]) || line[index] == '[')) {
            index++;
        }
        return index;
    }

    private static int trimFraming(byte[] line, int start, int end) {
        int index = end;
        while (index > start && (isWhitespace(line[index - 1]) || line[index - 1] == ',' || line[index - 1] == ']')) {
            index--;
        }
        return index;
    }
}
