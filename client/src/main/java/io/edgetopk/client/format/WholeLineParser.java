package io.edgetopk.client.format;

import org.jspecify.annotations.Nullable;

/** Takes the whole line as the key. */
public final class WholeLineParser extends KeyParser {
    @Override
    public @Nullable Rejection parse(byte[] line, int start, int end) {
        setKey(line, start, end);
        return null;
    }
}
