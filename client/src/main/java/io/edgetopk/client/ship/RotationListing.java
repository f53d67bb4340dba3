package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a followed path at one moment.
 *
 * @param live the file at the path itself
 * @param rotated the files with names such as {@code access.log.2.gz} or {@code access.log-20270107}, oldest first
 * @param others all other files, one of which can be the log after a rename by hand
 */
record RotationListing(@Nullable FileStatus live, List<FileStatus> rotated, List<FileStatus> others) {
    private static final String GZIP_EXTENSION = ".gz";
    private static final Pattern SUFFIX = Pattern.compile("[._-]([0-9][0-9._-]*?)(\\.gz)?");

    /** A longer suffix is a date, which grows with time. A shorter one is an index, which grows with age. */
    private static final Pattern INDEX = Pattern.compile("[0-9]{1,5}");

    static RotationListing read(Path path) throws IOException {
        var rotated = new ArrayList<FileStatus>();
        var others = new ArrayList<FileStatus>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path.resolveSibling("."))) {
            for (Path entry : entries) {
                Path sibling = path.resolveSibling(entry.getFileName());
                FileStatus status = sibling.equals(path) || isBeingCompressed(sibling) ? null : readIfAllowed(sibling);
                if (status != null) {
                    (isRotationOf(path, sibling) ? rotated : others).add(status);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        rotated.sort(Comparator.comparing(status -> getSortKey(getSuffix(path, status.path()))));
        return new RotationListing(FileStatus.read(path), rotated, others);
    }

    static boolean isRotationOf(Path path, Path other) {
        return !getSuffix(path, other).isEmpty();
    }

    /** Returns whether both listings have the same inodes under the log's names, and the same empty ones. */
    boolean hasSameFiles(RotationListing other) {
        return describeFiles().equals(other.describeFiles());
    }

    private List<String> describeFiles() {
        var names = new ArrayList<String>();
        names.add(live == null ? "" : Long.toString(live.inode()));
        rotated.forEach(status -> names.add(status.inode() + " " + (status.size() == 0) + " " + status.path()));
        return names;
    }

    private static String getSuffix(Path path, Path other) {
        String prefix = path.toString();
        String name = other.toString();
        Matcher matcher = SUFFIX.matcher(name.startsWith(prefix) ? name.substring(prefix.length()) : "");
        return matcher.matches() ? matcher.group(1) : "";
    }

    private static String getSortKey(String suffix) {
        return INDEX.matcher(suffix).matches() ? "i" + (200_000 - Integer.parseInt(suffix)) : "d" + suffix;
    }

    /** gzip and logrotate delete the original once its archive is complete. */
    private static boolean isBeingCompressed(Path file) {
        String name = file.toString();
        return name.endsWith(GZIP_EXTENSION)
                && Files.exists(Path.of(name.substring(0, name.length() - GZIP_EXTENSION.length())));
    }

    /** An unrelated symbolic link can point into a directory that this user cannot search. */
    private static @Nullable FileStatus readIfAllowed(Path file) throws IOException {
        try {
            return FileStatus.read(file);
        } catch (AccessDeniedException e) {
            return null;
        }
    }
}
