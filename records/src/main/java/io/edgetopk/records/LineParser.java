package io.edgetopk.records;

import org.jspecify.annotations.Nullable;

/** Sets the requested fields of one {@link ParsedRecord} from a line of one format. */
@FunctionalInterface
interface LineParser {
    /** Parses {@code line[start..end)}, which has no terminator. Returns null, or the cause if the line is invalid. */
    @Nullable
    Rejection parseLine(byte[] line, int start, int end);

    /** Returns true if the line is a header or a comment, and not a record. It applies to the following lines. */
    default boolean readDirective(byte[] line, int start, int end) {
        return false;
    }

    /** Is called at the end of each input. The parser stays usable. */
    default void releaseBuffers() {}
}
