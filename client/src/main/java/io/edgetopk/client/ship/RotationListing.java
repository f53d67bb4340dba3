package io.edgetopk.client.ship;

import io.edgetopk.client.ship.RotationNames.Age;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a followed path at one moment.
 *
 * @param live the file at the path itself
 * @param rotated the files with names such as {@code access.log.2.gz} or {@code access.log-20270107}, oldest first
 * @param ages what the name of each rotated file states
 * @param others all other files, one of which can be the log after a rename by hand
 * @param hasBirthTimes whether a file of the log has a birth time that is not merely its modification time
 */
record RotationListing(
        @Nullable FileStatus live,
        List<FileStatus> rotated,
        Map<FileStatus, Age> ages,
        List<FileStatus> others,
        boolean hasBirthTimes) {
    static RotationListing read(Path path) throws IOException {
        FileStatus live = FileStatus.read(path);
        var rotated = new ArrayList<FileStatus>();
        var others = new ArrayList<FileStatus>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path.resolveSibling("."))) {
            for (Path entry : entries) {
                Path sibling = path.resolveSibling(entry.getFileName());
                FileStatus status = sibling.equals(path) || isBeingCompressed(sibling) ? null : readIfAllowed(sibling);
                // A link between the path and a sibling, such as that of rotatelogs -L, is not a rotation.
                if (status != null && (live == null || status.inode() != live.inode())) {
                    (RotationNames.isRotationOf(path, sibling) ? rotated : others).add(status);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        var ages = new HashMap<FileStatus, Age>();
        rotated.forEach(status -> ages.put(status, RotationNames.parseAge(path, status.path())));
        rotated.sort(Comparator.comparing(ages::get, Age.OLDEST_FIRST));
        boolean hasBirthTimes = Stream.concat(Stream.ofNullable(live), rotated.stream())
                .anyMatch(status -> status.createdNs() != status.modifiedNs());
        return new RotationListing(live, rotated, ages, others, hasBirthTimes);
    }

    /** Returns whether both listings have the same inodes under the log's names, and the same empty ones. */
    boolean hasSameFiles(RotationListing other) {
        return describeFiles().equals(other.describeFiles());
    }

    /** Returns whether both are rotated files, and their names show that {@code first} was rotated earlier. */
    boolean isOlder(@Nullable FileStatus first, @Nullable FileStatus second) {
        Age firstAge = ages.get(first);
        Age secondAge = ages.get(second);
        return firstAge != null && secondAge != null && firstAge.isOlderThan(secondAge);
    }

    private List<String> describeFiles() {
        var names = new ArrayList<String>();
        names.add(live == null ? "" : Long.toString(live.inode()));
        rotated.forEach(status -> names.add(status.inode() + " " + (status.size() == 0) + " " + status.path()));
        return names;
    }

    /** gzip, zstd --rm and logrotate delete the original once its archive is complete. */
    private static boolean isBeingCompressed(Path file) {
        return RotationNames.hasArchiveExtension(file) && Files.exists(RotationNames.removeArchiveExtension(file));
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
