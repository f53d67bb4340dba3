package io.edgetopk.client.ship;

import io.edgetopk.client.ship.RotationNames.Age;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a followed path at one moment. If the path is a symbolic link, its target's rotations belong to it too.
 *
 * @param live the file at the path itself
 * @param target the result of {@link #findLinkTarget}
 * @param rotated the files with names such as {@code access.log.2.gz} or {@code access.log-20270107}, oldest first
 * @param ages what the name of each rotated file states, and of each archive that is being written from one
 * @param others all other files, one of which can be the log after a rename by hand
 * @param unsupportedArchives the other files that are rotations in an unsupported compression, without a readable copy
 * @param unorderedFiles the rotated files that are named after the link's target, or are logrotate's backups
 * @param archivedPaths the path that each archive among {@code ages} has without its extension
 * @param hasBirthTimes whether a file of the log, or one named like its link's target, has a birth time that is not merely its modification time
 */
record RotationListing(
        @Nullable FileStatus live,
        Path target,
        List<FileStatus> rotated,
        Map<FileStatus, Age> ages,
        List<FileStatus> others,
        List<FileStatus> unsupportedArchives,
        Set<FileStatus> unorderedFiles,
        Set<String> archivedPaths,
        boolean hasBirthTimes) {
    static final RotationListing EMPTY = new RotationListing(
            null, Path.of(""), List.of(), new HashMap<>(), List.of(), List.of(), Set.of(), Set.of(), false);

    /** The kernel's limit. */
    private static final int MAX_LINK_COUNT = 40;

    static RotationListing read(Path path) throws IOException {
        FileStatus live = FileStatus.read(path);
        Path target = findLinkTarget(path);
        boolean isLink = !target.equals(path.toAbsolutePath());
        var files = new ArrayList<>(listSiblings(path, sibling -> true));
        if (!Objects.equals(target.getParent(), path.toAbsolutePath().getParent())) {
            files.addAll(listSiblings(
                    target,
                    sibling -> sibling.toString().startsWith(target.toString())
                            || RotationNames.haveSamePattern(target, sibling)));
        }
        var rotated = new ArrayList<FileStatus>();
        var others = new ArrayList<FileStatus>();
        var ages = new HashMap<FileStatus, Age>();
        var unorderedFiles = new HashSet<FileStatus>();
        for (FileStatus file : files) {
            // A link between the path and a sibling, such as that of rotatelogs -L, is not a rotation.
            if (live != null && file.inode() == live.inode()) {
                continue;
            }
            Path livePath = RotationNames.isRotationOf(path, file.path())
                            || !RotationNames.isRotationOfLinkTarget(target, file.path())
                    ? path
                    : target;
            boolean isRotation = RotationNames.isRotationOf(livePath, file.path());
            if (!isRotation && !(isLink && RotationNames.isDatedSibling(target, file.path()))) {
                others.add(file);
                continue;
            }
            rotated.add(file);
            ages.put(
                    file,
                    isRotation ? RotationNames.parseAge(livePath, file.path()) : RotationNames.parseDate(file.path()));
            if (!isRotation || !livePath.equals(path) || file.path().toString().endsWith(".backup")) {
                unorderedFiles.add(file);
            }
        }
        Set<String> readablePaths = rotated.stream()
                .map(file -> RotationNames.removeArchiveExtension(file.path()))
                .collect(Collectors.toSet());
        List<FileStatus> unsupportedArchives = others.stream()
                .filter(file -> RotationNames.isUnsupportedArchiveOf(path, file.path())
                        || (RotationNames.isUnsupportedArchiveOf(target, file.path())
                                && RotationNames.isRotationOfLinkTarget(target, file.path())))
                .filter(file -> !readablePaths.contains(RotationNames.removeUnsupportedExtension(file.path())))
                .toList();
        Set<String> archivedPaths = rotated.stream()
                .filter(file -> RotationNames.hasArchiveExtension(file.path()))
                .map(file -> RotationNames.removeArchiveExtension(file.path()))
                .collect(Collectors.toSet());
        rotated.removeAll(listRedundantArchives(rotated));
        rotated.sort(Comparator.comparing((FileStatus status) -> ages.get(status), Age.OLDEST_FIRST)
                .thenComparing(FileStatus::path));
        Stream<FileStatus> otherTargets =
                others.stream().filter(file -> isLink && RotationNames.haveSamePattern(target, file.path()));
        boolean hasBirthTimes = Stream.of(Stream.ofNullable(live), rotated.stream(), otherTargets)
                .flatMap(statuses -> statuses)
                .anyMatch(status -> status.createdNs() != status.modifiedNs());
        return new RotationListing(
                live, target, rotated, ages, others, unsupportedArchives, unorderedFiles, archivedPaths, hasBirthTimes);
    }

    /** Returns the file that {@code path} links to, which can be absent. Without a link or a readable directory, that is {@code path}. */
    static Path findLinkTarget(Path path) throws IOException {
        Path target = path.toAbsolutePath();
        try {
            for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
                target = new DirectoryLink(target.resolveSibling(Files.readSymbolicLink(target))).resolvePath();
            }
            Path directory = target.resolveSibling(".");
            if (Files.isSameFile(directory, path.resolveSibling("."))) {
                return path.toAbsolutePath().resolveSibling(target.getFileName());
            }
            return Files.isReadable(directory) ? target : path.toAbsolutePath();
        } catch (NoSuchFileException | NotLinkException | AccessDeniedException e) {
            return path.toAbsolutePath();
        }
    }

    private static List<FileStatus> listSiblings(Path path, Predicate<Path> filter) throws IOException {
        var files = new ArrayList<FileStatus>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path.resolveSibling("."))) {
            for (Path entry : entries) {
                Path sibling = path.resolveSibling(entry.getFileName());
                FileStatus status = sibling.equals(path) || !filter.test(sibling) ? null : readIfAllowed(sibling);
                if (status != null) {
                    files.add(status);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return files;
    }

    /** Returns a listing in which {@code file} is a rotated file, whatever its name and directory. */
    RotationListing addRotatedFile(FileStatus file) {
        boolean isListed = Stream.concat(Stream.ofNullable(live), rotated.stream())
                .anyMatch(listed -> listed.inode() == file.inode() && listed.createdNs() == file.createdNs());
        return isListed
                ? this
                : new RotationListing(
                        live,
                        target,
                        Stream.concat(Stream.of(file), rotated.stream()).toList(),
                        ages,
                        others.stream()
                                .filter(other -> !other.path().equals(file.path()))
                                .toList(),
                        unsupportedArchives,
                        unorderedFiles,
                        archivedPaths,
                        hasBirthTimes);
    }

    /** Returns the other files whose names begin with that of the live file or its target, such as {@code access.log.1.tmp}. */
    List<FileStatus> listTemporaryFiles() {
        return others.stream()
                .filter(file -> live != null
                        && Stream.of(live.path(), target)
                                .anyMatch(name -> file.path().toString().startsWith(name.toString())))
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
        return archivedPaths.contains(file.path().toString());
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

    /** An unrelated symbolic link can point into a directory that this user cannot search. */
    private static @Nullable FileStatus readIfAllowed(Path file) throws IOException {
        try {
            return FileStatus.read(file);
        } catch (AccessDeniedException e) {
            return null;
        }
    }
}
