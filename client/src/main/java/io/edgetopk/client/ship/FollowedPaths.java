package io.edgetopk.client.ship;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The paths that the arguments of {@code --follow} name, and their rows in the table. Use it in a transaction. */
final class FollowedPaths {
    private final FileTable table;
    private final List<Path> arguments;
    private final List<String> rotatedGlobs;
    private final URI siteUrl;

    /** The arguments that are patterns, which is decided once. */
    private final List<Path> patterns = new ArrayList<>();

    /** @param arguments absolute paths and patterns */
    FollowedPaths(FileTable table, List<Path> arguments, List<String> rotatedGlobs, URI siteUrl) throws IOException {
        this.siteUrl = siteUrl;
        this.table = table;
        this.arguments = arguments;
        this.rotatedGlobs = rotatedGlobs;
        for (Path argument : arguments) {
            if (isPattern(argument)) {
                Globs.checkFollowedPattern(argument);
                patterns.add(argument);
            }
        }
        for (String glob : rotatedGlobs) {
            Globs.checkSyntax(Path.of(glob));
        }
    }

    /** Returns the row of {@code path}, also if it was followed under another name of its directory, or null. */
    static @Nullable FollowedLog findLog(FileTable table, Path path, Collection<Path> otherPaths, URI siteUrl)
            throws IOException {
        for (FollowedLog log : table.getLogs()) {
            if (log.path.equals(path)) {
                return log;
            }
        }
        Path resolved = Directories.resolveDirectory(path);
        Path legacyPath = LegacyStates.findLinkTarget(table.getDirectory(), siteUrl, path);
        FollowedLog renamed = null;
        for (FollowedLog log : table.getLogs()) {
            if (!otherPaths.contains(log.argument)
                    && (log.path.equals(legacyPath == null ? resolved : legacyPath)
                            || (resolved.equals(log.realPath) && log.path.endsWith(path.getFileName())))) {
                renamed = log;
            }
        }
        return renamed;
    }

    /** Returns the directories in which a path of a pattern can appear. */
    List<Path> listPatternDirectories() throws IOException {
        var directories = new ArrayList<Path>();
        for (Path pattern : patterns) {
            directories.addAll(Directories.expandDirectories(Objects.requireNonNull(pattern.getParent())));
        }
        return directories;
    }

    /** Returns the row of an argument, whose id names its sender. */
    FollowedLog getArgumentLog(Path argument) throws IOException {
        return getLog(argument, argument, 0);
    }

    /** Returns the row of each path that is followed now, and adds the rows of new paths. */
    List<FollowedLog> listLogs() throws IOException {
        var logs = new LinkedHashMap<Path, FollowedLog>();
        for (Path argument : arguments) {
            if (!patterns.contains(argument)) {
                logs.put(argument, getArgumentLog(argument));
            }
        }
        for (Path argument : patterns) {
            FollowedLog pattern = getArgumentLog(argument);
            table.getLogs().stream()
                    .filter(log -> log.argument.equals(argument) && !log.equals(pattern) && !log.isDormant)
                    .forEach(log -> logs.putIfAbsent(log.path, log));
            for (Path path : expandPattern(argument, logs.keySet())) {
                if (!logs.containsKey(path)) {
                    logs.put(path, getLog(path, argument, pattern.observedNs));
                }
            }
            if (pattern.observedNs == 0) {
                pattern.observedNs = FileStatus.readClockNs() - FileStatus.TICK_NS;
                table.put(pattern);
            }
        }
        return List.copyOf(logs.values());
    }

    /** A name with a wildcard stays what it has been followed as, whether or not a file has that name now. */
    private boolean isPattern(Path argument) {
        List<FollowedLog> logs = table.getLogs().stream()
                .filter(log -> log.argument.equals(argument))
                .toList();
        return logs.stream().anyMatch(FollowedLog::isOfPattern)
                || (Directories.isPattern(argument) && logs.stream().allMatch(log -> log.realPath == null));
    }

    /** Returns the matches that are no rotations, and the matching paths of which only a rotation or an archive exists. */
    private Set<Path> expandPattern(Path pattern, Set<Path> knownPaths) throws IOException {
        Predicate<Path> matches = Directories.createNameMatcher(pattern);
        var paths = new LinkedHashSet<Path>();
        for (Path directory : Directories.expandDirectories(Objects.requireNonNull(pattern.getParent()))) {
            Predicate<Path> isRotated = RotatedFiles.resolveGlobs(rotatedGlobs, List.of(directory)).stream()
                    .filter(glob -> directory.equals(glob.getParent()))
                    .map(Directories::createNameMatcher)
                    .reduce(path -> false, Predicate::or);
            for (Path entry : Directories.listEntries(directory)) {
                Path plain =
                        Directories.resolveName(entry, RotationNames.removeCompression(RotationNames.getName(entry)));
                Path live = Directories.resolveName(entry, RotationNames.findLiveName(entry));
                boolean isRotation = !matches.test(plain) || knownPaths.contains(live) || Files.exists(live);
                Path path = matches.test(live) && isRotation ? live : plain;
                if (matches.test(path)
                        && !knownPaths.contains(path)
                        && !isRotated.test(path)
                        && Files.isRegularFile(entry)) {
                    paths.add(path);
                }
            }
        }
        return paths;
    }

    /** @param observedNs for a new row, since when its files are new, or 0 if only the live file is */
    private FollowedLog getLog(Path path, Path argument, long observedNs) throws IOException {
        FollowedLog log = findLog(table, path, arguments, siteUrl);
        if (log == null) {
            log = new FollowedLog();
            log.observedNs = observedNs;
        } else if (log.path.equals(path) && log.argument.equals(argument) && !log.isDormant) {
            return log;
        }
        log.isDormant = false;
        log.path = path;
        log.argument = argument;
        table.put(log);
        return log;
    }
}
