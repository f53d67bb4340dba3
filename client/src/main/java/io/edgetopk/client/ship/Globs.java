package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.PatternSyntaxException;

/** Refuses the patterns that {@link Directories} would not match as a shell does. */
public final class Globs {
    private Globs() {}

    /** Returns the regular files that {@code pattern} matches now, and fails if there is none. */
    public static List<Path> listMatches(Path pattern) throws IOException {
        Path absolute = pattern.toAbsolutePath().normalize();
        checkFollowedPattern(absolute);
        var matches = new ArrayList<Path>();
        for (Path directory : Directories.expandDirectories(Objects.requireNonNull(absolute.getParent()))) {
            Directories.listEntries(directory).stream()
                    .filter(Directories.createNameMatcher(absolute).and(Files::isRegularFile))
                    .forEach(matches::add);
        }
        if (matches.isEmpty()) {
            throw new IOException("no file matches the pattern " + pattern);
        }
        return matches;
    }

    static void checkFollowedPattern(Path pattern) throws IOException {
        checkSyntax(pattern);
        if ((pattern + "/").contains("/**/")) {
            throw createError(pattern, "** is not supported; give one pattern with * for each depth");
        } else if (RotationNames.isArchive(pattern)) {
            throw createError(
                    pattern,
                    "a compressed file cannot be followed. Without the last extension, the pattern also takes the"
                            + " archives that appear later");
        }
    }

    static void checkSyntax(Path pattern) throws IOException {
        for (Path prefix = pattern; prefix != null && Directories.isPattern(prefix); prefix = prefix.getParent()) {
            String name = RotationNames.getName(prefix);
            if (name.matches("(?s).*\\[.*\\[:[a-z]+:].*")) {
                throw createError(pattern, "a named class is not supported; give a range such as [0-9]");
            } else if (name.matches("(?s).*\\{[^,}]*\\.\\.[^,}]*}.*")) {
                throw createError(pattern, "a sequence is not supported; give a list such as {1,2,3}");
            }
            try {
                var unused = Directories.createNameMatcher(prefix);
            } catch (PatternSyntaxException e) {
                throw createError(pattern, name + " is invalid between two slashes: " + e.getDescription());
            }
        }
    }

    private static IOException createError(Path pattern, String cause) {
        return new IOException("cannot use the pattern " + pattern + ": " + cause);
    }
}
