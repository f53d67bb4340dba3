package io.edgetopk.site.ingest.otlp;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads an OTLP message field by field, so that the memory does not grow with the number of its elements. */
interface OtlpCursor {
    /**
     * Skips to the current message's next field among {@code candidates}. Enters it if it is a message. Otherwise the
     * caller must read its value. At the end of the current message, leaves it and returns null.
     */
    @Nullable
    OtlpField nextField(OtlpField... candidates) throws IOException;

    /** Returns the name or number of a field that the latest {@link #nextField} has skipped as no candidate, if any. */
    @Nullable
    String getUnknownField();

    /** Returns the bytes of a string, which may be invalid UTF-8. */
    byte[] readString() throws IOException;

    /** Returns a number or a boolean as text, which is the same in both encodings. */
    String readScalar(OtlpField field) throws IOException;
}
