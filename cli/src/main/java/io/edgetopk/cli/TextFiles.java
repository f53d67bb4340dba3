package io.edgetopk.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that options name. */
final class TextFiles {
    private TextFiles() {}

    /** Returns the UTF-8 content of {@code file} without a leading byte-order mark. */
    static String readText(Path file) throws IOException {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IOException("cannot read " + file, e);
        }
    }
}
