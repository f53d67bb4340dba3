package io.edgetopk.client.ship;

import io.edgetopk.client.ship.RotationNames.Age;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
 * @param ages what the name of each rotated file states, and of each archive that is being written from one
 * @param others all other files, one of which can be the log after a rename by hand
 * @param hasBirthTimes whether a file of the log has a birth time that is not merely its modification time
 */
record RotationListing(
        @Nullable FileStatus live,
        List<FileStatus> rotated,
        Map<FileStatus, Age> ages,
        List<FileStatus> others,
        boolean hasBirthTimes) {
    static final RotationListing EMPTY = new RotationListing(null, List.of(), new HashMap<>(), List.of(), false);

    static RotationListing read(Path path) throws IOException {
        FileStatus live = FileStatus.read(path);
        var rotated = new ArrayList<FileStatus>();
        var others = new ArrayList<FileStatus>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path.resolveSibling("."))) {
            for (Path entry : entries) {
                Path sibling = path.resolveSibling(entry.getFileName());
                FileStatus status = sibling.equals(path) ? null : readIfAllowed(sibling);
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
        rotated.removeAll(listRedundantArchives(rotated));
        rotated.sort(Comparator.comparing((FileStatus status) -> ages.get(status), Age.OLDEST_FIRST)
                .thenComparing(FileStatus::path));
        boolean hasBirthTimes = Stream.concat(Stream.ofNullable(live), rotated.stream())
                .anyMatch(status -> status.createdNs() != status.modifiedNs());
        return new RotationListing(live, rotated, ages, others, hasBirthTimes);
    }

    /** Returns a listing in which {@code file} is a rotated file, whatever its name and directory. */
    RotationListing addRotatedFile(FileStatus file) {
        boolean isListed = Stream.concat(Stream.ofNullable(live), rotated.stream())
                .anyMatch(listed -> listed.inode() == file.inode() && listed.createdNs() == file.createdNs());
        return isListed
                ? this
                : new RotationListing(
                        live,
                        Stream.concat(Stream.of(file), rotated.stream()).toList(),
                        ages,
                        others.stream()
                                .filter(other -> !other.path().equals(file.path()))
                                .toList(),
                        hasBirthTimes);
    }

    /** Returns the other files whose names begin with that of the live file, such as {@code access.log.1.tmp}. */
    List<FileStatus> listTemporaryFiles() {
        return others.stream()
                .filter(file -> live != null
                        && file.path().toString().startsWith(live.path().toString()))
                .toList();
    }

    List<FileStatus> listFiles() {
        return Stream.of(Stream.ofNullable(live), rotated.stream(), others.stream())
                .flatMap(files -> files)
                .toList();
    }

    /** Returns whether one rotation rule can have given both files their names. */
    boolean areInOneSequence(FileStatus first, FileStatus second) {
        return (isOlder(first, second) || isOlder(second, first))
                && RotationNames.haveSamePattern(first.path(), second.path());
    }

    /** A rule that compresses a name does not keep a plain file under it. */
    boolean hasArchiveOfSameName(FileStatus file) {
        return ages.keySet().stream().anyMatch(other -> isArchiveName(other, file));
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
        for (FileStatus status : rotated) {
            // logrotate's shred overwrites a file beside its archive, which changes whether the two are copies.
            long modifiedNs = hasArchiveOfSameName(status) ? status.modifiedNs() : 0;
            names.add(status.inode() + " " + (status.size() == 0) + " " + modifiedNs + " " + status.path());
        }
        return names;
    }

    private static List<FileStatus> listRedundantArchives(List<FileStatus> rotated) throws IOException {
        var filesByPath = new HashMap<String, FileStatus>();
        rotated.forEach(file -> filesByPath.put(file.path().toString(), file));
        var archives = new ArrayList<FileStatus>();
        for (FileStatus file : rotated) {
            FileStatus plain = filesByPath.get(RotationNames.removeArchiveExtension(file.path()));
            if (plain != null && !plain.equals(file) && isBeingCompressed(plain, file)) {
                archives.add(file);
            }
        }
        return archives;
    }

    /**
     * gzip, zstd --rm and logrotate delete the original once its archive is complete. A plain file that was written last
     * can be the incomplete output of a decompression, and one with other content is another generation.
     */
    private static boolean isBeingCompressed(FileStatus plain, FileStatus archive) throws IOException {
        try (LogFile plainContent = LogFile.open(plain);
                LogFile archiveContent = LogFile.open(archive)) {
            ReadPosition sample = archiveContent.readPosition(archiveContent.isCompressed() ? LogFile.SAMPLE_SIZE : 0);
            return !sample.hasContent()
                    || (plain.modifiedNs() <= archive.modifiedNs()
                            && plainContent.compare(sample) == LogFile.Match.FULL);
        } catch (AccessDeniedException e) {
            return true; // gzip sets the permissions of its output last.
        } catch (NoSuchFileException e) {
            return !archive.isCurrent();
        }
    }

    private static boolean isArchiveName(FileStatus archive, FileStatus plain) {
        return !archive.equals(plain)
                && RotationNames.removeArchiveExtension(archive.path())
                        .equals(plain.path().toString());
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
