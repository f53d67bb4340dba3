package io.edgetopk.client.ship;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The names of rotated files, such as {@code access.log.2.gz} or {@code access.log-20270107}. */
final class RotationNames {
    private static final Pattern ARCHIVE_EXTENSION = Pattern.compile("\\.(gz|zst)\\z");
    private static final Pattern UNSUPPORTED_EXTENSION = Pattern.compile("\\.(xz|bz2|lz4|lzma|lzo|lz|br|zip|7z|Z)\\z");
    /** logrotate appends {@code -YYYYMMDDHH.backup} to a rotated file whose name it needs. */
    private static final Pattern SUFFIX =
            Pattern.compile("[._-]([0-9][0-9._-]*?)(\\.gz|\\.zst|(?<=-[0-9]{10})\\.backup)?");

    private static final Pattern NUMBER = Pattern.compile("[._-][0-9]+(?=[^/]*\\z)");
    private static final Pattern INDEX = Pattern.compile("[0-9]{1,5}");
    private static final Pattern DATE = Pattern.compile("[._-]((19|20)[0-9]{2}([._-]?[0-9]{2}){1,5}|[0-9]{10})\\z");
    /** Also needs no separator, and can have a short year or an ISO time. Files that only this matches are never read. */
    private static final Pattern REPORTED_DATE = Pattern.compile(
            "(?<![0-9])((19|20)[0-9]{2}([._T:-]?[0-9]{2}){1,5}|[0-9]{10}|[0-9]{2}(0[1-9]|1[0-2])[0-3][0-9])\\z");
    /** Four digits after a whole date: a time of day or a port. */
    private static final Pattern DATE_SUFFIX = Pattern.compile("[0-9]{4}(?:[._-]?[0-9]{2}){2}[._-]([0-9]{4})\\z");

    private static final Pattern TIME_OF_DAY = Pattern.compile("([01][0-9]|2[0-3])[0-5][0-9]");
    private static final Pattern BACKUP_EXTENSION = Pattern.compile("([._-](orig|bak|backup|old|save|tmp)|~)\\z");
    private static final int MAX_TARGET_INDEX_LENGTH = 3;

    /**
     * The age that a name states: either an index, which grows with age, or a date, which grows with time.
     *
     * @param index -1 for a date
     * @param date empty for an index
     */
    record Age(int index, String date) {
        static final Comparator<Age> OLDEST_FIRST = Comparator.comparing(Age::date)
                .thenComparing(Comparator.comparingInt(Age::index).reversed());

        /** An index and a date are not comparable. */
        boolean isOlderThan(Age other) {
            return date.isEmpty() == other.date.isEmpty() && OLDEST_FIRST.compare(this, other) < 0;
        }
    }

    private RotationNames() {}

    static boolean isRotationOf(Path livePath, Path other) {
        return !getSuffix(livePath, other.toString()).isEmpty();
    }

    /**
     * Returns whether {@code other}, in any compression, is a rotation of a link's {@code target}. The user has not
     * named that directory, so {@code access_log_8080} and {@code worker-2} are taken for other logs.
     */
    static boolean isRotationOfLinkTarget(Path target, Path other) {
        String name = removeUnsupportedExtension(other);
        String suffix = getSuffix(target, name);
        return !suffix.isEmpty()
                && (!INDEX.matcher(suffix).matches()
                        || (suffix.length() <= MAX_TARGET_INDEX_LENGTH && name.startsWith(target + ".")));
    }

    /** Returns whether {@code other} is a rotation of {@code livePath} in a compression that cannot be read. */
    static boolean isUnsupportedArchiveOf(Path livePath, Path other) {
        String name = removeUnsupportedExtension(other);
        return !name.equals(other.toString()) && !getSuffix(livePath, name).isEmpty();
    }

    /** Returns whether {@code other} is named like a link's {@code target} but for a final date of the same form, as by cronolog. */
    static boolean isDatedSibling(Path target, Path other) {
        return differOnlyInDate(DATE, target.toString(), removeArchiveExtension(other));
    }

    /**
     * Returns whether three names differ only in a date before their extension, and that of {@code middle} is between the
     * others. A last number that those have in common can be a port or a worker, so {@code middle} must have it too.
     */
    static boolean isDatedBetween(Path first, Path middle, Path last) {
        String firstStem = removeExtension(first);
        String middleStem = removeExtension(middle);
        String lastStem = removeExtension(last);
        return haveSamePattern(first, last)
                && haveSamePattern(middle, last)
                && differOnlyInDate(REPORTED_DATE, lastStem, firstStem)
                && differOnlyInDate(REPORTED_DATE, lastStem, middleStem)
                && firstStem.compareTo(middleStem) < 0
                && middleStem.compareTo(lastStem) < 0
                && (!getLastNumber(firstStem).equals(getLastNumber(lastStem))
                        || getLastNumber(middleStem).equals(getLastNumber(lastStem)));
    }

    private static String removeExtension(Path path) {
        return removeArchiveExtension(path).replaceFirst("[^0-9/]+\\z", "");
    }

    private static String getLastNumber(String stem) {
        return stem.replaceFirst("(?s).*[^0-9]", "");
    }

    private static boolean differOnlyInDate(Pattern datePattern, String targetName, String otherName) {
        Matcher date = datePattern.matcher(targetName);
        return date.find()
                && !otherName.equals(targetName)
                && otherName.startsWith(targetName.substring(0, date.start()))
                && otherName.replaceAll("[0-9]", "0").equals(targetName.replaceAll("[0-9]", "0"))
                && findPort(otherName).equals(findPort(targetName));
    }

    /** Returns the digits after the date in {@code name} if they are no time of day, and otherwise an empty string. */
    private static String findPort(String name) {
        Matcher suffix = DATE_SUFFIX.matcher(name);
        return suffix.find() && !TIME_OF_DAY.matcher(suffix.group(1)).matches() ? suffix.group(1) : "";
    }

    /** Returns whether {@code other} is named like the backup that an edit of {@code path} leaves. */
    static boolean isBackupOf(Path path, Path other) {
        return other.toString().startsWith(path.toString())
                || BACKUP_EXTENSION.matcher(other.toString()).find();
    }

    /** {@code path} must be a {@link #isDatedSibling dated sibling}. */
    static Age parseDate(Path path) {
        Matcher date = DATE.matcher(removeArchiveExtension(path));
        return new Age(-1, date.find() ? date.group(1) : "");
    }

    static String removeUnsupportedExtension(Path path) {
        return UNSUPPORTED_EXTENSION.matcher(path.toString()).replaceFirst("");
    }

    /** {@code rotatedPath} must be a rotation of {@code livePath}. */
    static Age parseAge(Path livePath, Path rotatedPath) {
        String suffix = getSuffix(livePath, rotatedPath.toString());
        return INDEX.matcher(suffix).matches() ? new Age(Integer.parseInt(suffix), "") : new Age(-1, suffix);
    }

    /** Returns each path of which {@code rotatedPath} can be a rotation, longest first. */
    static List<Path> listLivePaths(Path rotatedPath) {
        String name = String.valueOf(rotatedPath.getFileName());
        return IntStream.range(1, name.length())
                .mapToObj(suffixLength -> rotatedPath.resolveSibling(name.substring(0, name.length() - suffixLength)))
                .filter(livePath -> isRotationOf(livePath, rotatedPath))
                .toList();
    }

    /** Returns whether the paths differ only in numbers and compression, as {@code a.log} and {@code a.1.log.gz} do. */
    static boolean isSameLog(Path first, Path second) {
        return removeNumbers(first).equals(removeNumbers(second));
    }

    static boolean differOnlyInCompression(Path first, Path second) {
        return removeArchiveExtension(first).equals(removeArchiveExtension(second));
    }

    static boolean hasArchiveExtension(Path path) {
        return ARCHIVE_EXTENSION.matcher(path.toString()).find();
    }

    /** Returns text, because a name that the locale cannot encode does not convert back to a path. */
    static String removeArchiveExtension(Path path) {
        return ARCHIVE_EXTENSION.matcher(path.toString()).replaceFirst("");
    }

    /** Returns whether the paths differ only in the values of their numbers, and in compression. */
    static boolean haveSamePattern(Path first, Path second) {
        return maskNumbers(first).equals(maskNumbers(second));
    }

    private static String maskNumbers(Path path) {
        return removeArchiveExtension(path).replaceAll("[0-9]+", "0");
    }

    static String removeNumbers(Path path) {
        return NUMBER.matcher(removeArchiveExtension(path)).replaceAll("");
    }

    private static String getSuffix(Path livePath, String name) {
        String prefix = livePath.toString();
        Matcher matcher = SUFFIX.matcher(name.startsWith(prefix) ? name.substring(prefix.length()) : "");
        return matcher.matches() ? matcher.group(1) : "";
    }
}
