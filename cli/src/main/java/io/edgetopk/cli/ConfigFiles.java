package io.edgetopk.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;

/** Reads a config file in Java's properties format, and refuses what that format would silently misread. */
final class ConfigFiles {
    private static final Pattern COMMENTED_OR_QUOTED_VALUE =
            Pattern.compile("[\\w-]++\\s*+[=:]?+\\s*+(.+\\s[#;].*|\"[^\"]*\"|'[^']*')");
    private static final Pattern UNESCAPED_TRAILING_WHITESPACE = Pattern.compile("(?m)(?<!\\\\)[ \\t\\f]+$");
    private static final Pattern SEPARATOR_LINE = Pattern.compile("(key-)?separator([\\s=:].*)?");

    /** {@link Properties#load} would keep only the last value of a name. */
    private static final class UniqueProperties extends Properties {
        private static final long serialVersionUID = 1L;

        @Override
        public synchronized Object put(Object name, Object value) {
            Object previous = super.put(name, value);
            if (previous != null && !previous.equals(value)) {
                throw new IllegalArgumentException("'" + name + "' is set more than once, and only one value would"
                        + " apply; keep one line, with commas between the values of a list");
            }
            return previous;
        }
    }

    private ConfigFiles() {}

    /** A value has whitespace at an end only if that is escaped. */
    static Properties readProperties(Path file) throws IOException {
        String text = TextFiles.readText(file);
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            checkLine(lines.get(index), file + ":" + (index + 1));
        }
        var properties = new UniqueProperties();
        try {
            properties.load(
                    new StringReader(UNESCAPED_TRAILING_WHITESPACE.matcher(text).replaceAll("")));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
        return properties;
    }

    /** A properties file has neither trailing comments nor quoting, so both would silently change a value. */
    private static void checkLine(String line, String location) throws IOException {
        if (COMMENTED_OR_QUOTED_VALUE.matcher(line.strip()).matches()) {
            throw new IOException(location + ": a trailing comment or enclosing quotes would be part of the value;"
                    + " remove them, or put a backslash before a literal #, ; or quote");
        } else if (SEPARATOR_LINE.matcher(line.strip()).matches()
                && UNESCAPED_TRAILING_WHITESPACE.matcher(line).find()) {
            throw new IOException(location + ": the line ends in whitespace, which may be meant as part of the"
                    + " separator; remove it, or write \\u0020 for a space and \\t for a tab");
        }
    }
}
