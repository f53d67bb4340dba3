package io.edgetopk.records;

/** Finds the end of a JSON value that Jackson refuses to read. It follows brackets and quotes, and checks no syntax. */
final class JsonValues {
    private JsonValues() {}

    /** Returns the end of the first value in {@code [start, end)}, which a comma may precede, or -1 if it has none. */
    static int findValueEnd(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && isSeparator(bytes[index])) {
            index++;
        }
        if (index < end && bytes[index] != '{' && bytes[index] != '[' && bytes[index] != '"') {
            int valueStart = index;
            while (index < end && !isSeparator(bytes[index]) && bytes[index] != ']') {
                index++;
            }
            return index > valueStart ? index : -1;
        }
        for (int depth = 0; index < end; index++) {
            switch (bytes[index]) {
                case '"' -> index = ByteArrays.findUnescapedQuote(bytes, index + 1, end);
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                default -> {}
            }
            if (depth == 0 && index < end) {
                return index + 1;
            }
        }
        return -1;
    }

    private static boolean isSeparator(byte value) {
        return value == ',' || value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
