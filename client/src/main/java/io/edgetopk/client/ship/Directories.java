package io.edgetopk.client.ship;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists the regular files of directories, each directory once. A directory that is missing or unreadable has none. */
final class Directories {
    private static final int MAX_LISTING_COUNT = 5;

    private final Map<Path, List<FileStatus>> listings = new HashMap<>();
    private final Map<String, List<String>> logNamesByName = new HashMap<>();

    static boolean isPattern(Path path) {
        return path.toString().matches("(?s).*[*?\\[{].*") && !Files.exists(path);
    }

    /** Returns the existing directories that the absolute {@code pattern} matches, with their symbolic links. */
    static List<Path> expandDirectories(Path pattern) throws IOException {
        Path parent = pattern.getParent();
        if (parent == null || !isPattern(pattern)) {
            return Files.isDirectory(pattern) ? List.of(pattern) : List.of();
        }
        var matches = new ArrayList<Path>();
        for (Path directory : expandDirectories(parent)) {
            listEntries(directory).stream()
                    .filter(createNameMatcher(pattern).and(Files::isDirectory))
                    .forEach(matches::add);
        }
        return matches;
    }

    /** Returns a test of a path's last element against that of {@code pattern}. */
    static Predicate<Path> createNameMatcher(Path pattern) {
        String glob = RotationNames.getName(pattern);
        PathMatcher matcher = pattern.getFileSystem().getPathMatcher("glob:" + glob.replace("[^", "[!"));
        // As in a shell, no wildcard matches the dot of a hidden file, such as the temporary file of rsync.
        boolean skipsHiddenFiles = glob.matches("(?s)[*?\\[].*");
        return path -> matcher.matches(path.getFileName())
                && !(skipsHiddenFiles && RotationNames.getName(path).startsWith("."));
    }

    static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (NoSuchFileException | NotDirectoryException | AccessDeniedException e) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Returns the sibling of {@code path} with {@code name}, or {@code path} itself if the locale cannot encode that. */
    static Path resolveName(Path path, String name) {
        try {
            return name.equals(RotationNames.getName(path)) ? path : path.resolveSibling(name);
        } catch (InvalidPathException e) {
            return path;
        }
    }

    /** Returns {@code path} with the real path of its directory, if that exists. */
    static Path resolveDirectory(Path path) throws IOException {
        Path directory = path.getParent();
        try {
            return directory == null ? path : directory.toRealPath().resolve(path.getFileName());
        } catch (NoSuchFileException e) {
            return path;
        }
    }

    /** A listing can miss a file that is renamed meanwhile, so it is repeated until the inodes stay the same. */
    List<FileStatus> listFiles(Path directory) throws IOException {
        List<FileStatus> files = listings.get(directory);
        if (files == null) {
            files = readFiles(directory);
            List<FileStatus> previous = List.of();
            for (int count = 1;
                    count < MAX_LISTING_COUNT
                            && (count == 1 || !listInodes(files).equals(listInodes(previous)));
                    count++) {
                previous = files;
                files = readFiles(directory);
            }
            listings.put(directory, files);
        }
        return files;
    }

    /** Returns {@link RotationNames#listLogNames}, which the scans of all logs of a directory need for each of its files. */
    List<String> listLogNames(String name) {
        return logNamesByName.computeIfAbsent(name, RotationNames::listLogNames);
    }

    private static List<String> listInodes(List<FileStatus> files) {
        return files.stream().map(file -> file.inode() + " " + file.path()).toList();
    }

    private static List<FileStatus> readFiles(Path directory) throws IOException {
        var files = new ArrayList<FileStatus>();
        for (Path entry : Files.isExecutable(directory) ? listEntries(directory) : List.<Path>of()) {
            Optional.ofNullable(FileStatus.read(entry, LinkOption.NOFOLLOW_LINKS))
                    .ifPresent(files::add);
        }
        return files;
    }
}
