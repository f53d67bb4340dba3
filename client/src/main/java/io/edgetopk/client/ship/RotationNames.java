package io.edgetopk.client.ship;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names that logrotate gives to a rotated file, such as {@code access.log.2.gz} or {@code access.log-20270107}. */
final class RotationNames {
    private static final String COMPRESSION = "\\.(?:gz|zst|xz|bz2)";
    private static final Pattern ARCHIVE_EXTENSION = Pattern.compile(COMPRESSION + "\\z");

    /** An index, a date, or only a compression. logrotate appends {@code -DATE.backup} to a file whose name it needs. */
    private static final String SUFFIX = "(?:\\.(?<index>[0-9]{1,5})|[._-](?<date>[0-9][0-9._T:-]{4,}?[0-9]))?(?:"
            + COMPRESSION + ")?(?<backup>-[0-9]{10}\\.backup)?";

    private static final Pattern SUFFIX_PATTERN = Pattern.compile(SUFFIX);
    private static final Pattern NAME_PATTERN = Pattern.compile("(?s)(.+?)" + SUFFIX);

    /** With logrotate's {@code extension}, and with Caddy, the index or the date precedes the extension. */
    private static final Pattern INFIX_PATTERN = Pattern.compile(
            "(?:\\.[0-9]{1,5}|[._-][0-9][0-9._T:-]{4,}[0-9])(\\.[^.0-9][^.]*)?(?:-[0-9]{10}\\.backup)?");

    private static final Pattern NUMBER = Pattern.compile("[._-][0-9]+");

    private static final Pattern DIGITS = Pattern.compile("[0-9]+");

    private RotationNames() {}

    /** Returns text, because a name that the locale cannot encode does not convert back to a path. */
    static String getName(Path path) {
        return String.valueOf(path.getFileName());
    }

    static boolean isRotationOf(Path livePath, Path other) {
        return matchSuffix(livePath, other) != null;
    }

    /** Returns the index of a rotation, which grows with its age, or 0. */
    static int parseIndex(Path path) {
        Matcher matcher = NAME_PATTERN.matcher(getName(path));
        return matcher.matches() && matcher.group("index") != null ? Integer.parseInt(matcher.group("index")) : 0;
    }

    /** Returns the name of the file of which {@code path} is a rotation, or its own name. */
    static String findLiveName(Path path) {
        Matcher matcher = NAME_PATTERN.matcher(getName(path));
        return matcher.matches() ? matcher.group(1) : getName(path);
    }

    /** Returns the names of which {@code name} can be a rotation, longest first. The extension can follow the number. */
    static List<String> listLogNames(String name) {
        String plainName = removeCompression(name);
        var logNames = new ArrayList<String>();
        Matcher matcher = INFIX_PATTERN.matcher(plainName);
        for (int index = plainName.length() - 1; index > 0; index--) {
            if (matcher.region(index, plainName.length()).matches()) {
                logNames.add(plainName.substring(0, index) + Objects.requireNonNullElse(matcher.group(1), ""));
            }
        }
        return logNames;
    }

    /**
     * Returns a positive number if the names show that {@code first} is a newer rotation of {@code livePath} than
     * {@code second}, a negative number if it is older, and otherwise 0.
     */
    static int compareAge(Path livePath, Path first, Path second) {
        Matcher firstSuffix = matchSuffix(livePath, first);
        Matcher secondSuffix = matchSuffix(livePath, second);
        if (firstSuffix == null
                || secondSuffix == null
                || firstSuffix.group("backup") != null
                || secondSuffix.group("backup") != null) {
            return 0;
        } else if (firstSuffix.group("index") != null && secondSuffix.group("index") != null) {
            return Integer.parseInt(secondSuffix.group("index")) - Integer.parseInt(firstSuffix.group("index"));
        } else if (firstSuffix.group("date") != null && secondSuffix.group("date") != null) {
            return Arrays.compare(parseNumbers(firstSuffix.group("date")), parseNumbers(secondSuffix.group("date")));
        }
        return 0;
    }

    /** Returns whether the name of {@code other} is that of {@code livePath}, or that without its extension, and a number. */
    static boolean resembles(Path livePath, Path other) {
        String liveName = getName(livePath);
        String stem = liveName.lastIndexOf('.') > 0 ? liveName.substring(0, liveName.lastIndexOf('.')) : liveName;
        String name = getName(other);
        return (name.startsWith(stem) && name.substring(stem.length()).matches("(?s)[._-].*[0-9].*"))
                || maskNumbers(livePath).equals(maskNumbers(other));
    }

    /** Returns whether the names differ only in numbers and compression, and the directories are equal or adjacent. */
    static boolean isSameLog(Path first, Path second) {
        Path directory = first.resolveSibling("");
        Path other = second.resolveSibling("");
        return removeNumbers(first).equals(removeNumbers(second))
                && (directory.equals(other)
                        || directory.equals(other.getParent())
                        || other.equals(directory.getParent()));
    }

    /** Returns whether logrotate can have given both names to one log. */
    static boolean areGenerations(Path first, Path second) {
        return !getName(first).equals(getName(second))
                && findLiveName(first).equals(findLiveName(second))
                && isSameLog(first, second);
    }

    static boolean isArchive(Path path) {
        return ARCHIVE_EXTENSION.matcher(path.toString()).find();
    }

    static String removeCompression(String name) {
        return ARCHIVE_EXTENSION.matcher(name).replaceFirst("");
    }

    static boolean differOnlyInCompression(Path first, Path second) {
        return removeCompression(first.toString()).equals(removeCompression(second.toString()));
    }

    static String removeNumbers(Path path) {
        return NUMBER.matcher(removeCompression(getName(path))).replaceAll("");
    }

    static long countNumbers(Path path) {
        return NUMBER.matcher(getName(path)).results().count();
    }

    static String maskNumbers(Path path) {
        return DIGITS.matcher(removeCompression(getName(path))).replaceAll("0");
    }

    private static BigInteger[] parseNumbers(String date) {
        return Pattern.compile("[^0-9]+")
                .splitAsStream(date)
                .map(BigInteger::new)
                .toArray(BigInteger[]::new);
    }

    private static @Nullable Matcher matchSuffix(Path livePath, Path other) {
        String prefix = livePath.toString();
        String name = other.toString();
        Matcher matcher = name.length() > prefix.length() && name.startsWith(prefix)
                ? SUFFIX_PATTERN.matcher(name.substring(prefix.length()))
                : null;
        return matcher != null && matcher.matches() ? matcher : null;
    }
}
