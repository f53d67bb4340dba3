package io.edgetopk.client.ship;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The names of rotated files, such as {@code access.log.2.gz} or {@code access.log-20270107}. */
final class RotationNames {
    private static final Pattern GZIP_EXTENSION = Pattern.compile("\\.gz\\z");
    private static final Pattern SUFFIX = Pattern.compile("[._-]([0-9][0-9._-]*?)(\\.gz)?");
    private static final Pattern NUMBER = Pattern.compile("[._-][0-9]+(?=[^/]*\\z)");

    /** A longer suffix is a date, which grows with time. A shorter one is an index, which grows with age. */
    private static final Pattern INDEX = Pattern.compile("[0-9]{1,5}");

    private RotationNames() {}

    static boolean isRotationOf(Path livePath, Path other) {
        return !getSuffix(livePath, other).isEmpty();
    }

    /** Returns each path of which {@code rotatedPath} can be a rotation, longest first. */
    static List<Path> listLivePaths(Path rotatedPath) {
        String name = String.valueOf(rotatedPath.getFileName());
        return IntStream.range(1, name.length())
                .mapToObj(suffixLength -> rotatedPath.resolveSibling(name.substring(0, name.length() - suffixLength)))
                .filter(livePath -> isRotationOf(livePath, rotatedPath))
                .toList();
    }

    /** Returns whether the paths differ only in {@code .gz} and in numbers, as {@code a.log} and {@code a.1.log} do. */
    static boolean isSameLog(Path first, Path second) {
        return removeNumbers(first).equals(removeNumbers(second));
    }

    static boolean hasGzipExtension(Path path) {
        return GZIP_EXTENSION.matcher(path.toString()).find();
    }

    static Path removeGzipExtension(Path path) {
        return Path.of(GZIP_EXTENSION.matcher(path.toString()).replaceFirst(""));
    }

    /** Orders the rotations of {@code livePath}, oldest first. */
    static Comparator<Path> createAgeComparator(Path livePath) {
        return Comparator.comparing(path -> {
            String suffix = getSuffix(livePath, path);
            return INDEX.matcher(suffix).matches() ? "i" + (200_000 - Integer.parseInt(suffix)) : "d" + suffix;
        });
    }

    private static String removeNumbers(Path path) {
        return NUMBER.matcher(removeGzipExtension(path).toString()).replaceAll("");
    }

    private static String getSuffix(Path livePath, Path other) {
        String prefix = livePath.toString();
        String name = other.toString();
        Matcher matcher = SUFFIX.matcher(name.startsWith(prefix) ? name.substring(prefix.length()) : "");
        return matcher.matches() ? matcher.group(1) : "";
    }
}
