package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FollowedLog.Interval;
import io.edgetopk.client.ship.Generation.Status;
import io.edgetopk.client.ship.RotationOwners.Owner;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that can be rotations of one followed path, and the proof that one of them is a new generation. */
final class RotatedFiles {
    private final FileTable table;
    private final FollowedLog log;
    private final LogScan.Observation observation;

    /** A file that appears after an interval was not at the path in it, unless only its name was unknown then. */
    private final List<Interval> earlierIntervals;

    private final boolean hasNewGlobs;

    /** The generations that had a file at the last scan, oldest first, with the paths of those files. */
    private final Map<Generation, Path> earlierPaths = new LinkedHashMap<>();

    /** The path, and the real paths to which it leads and last led. logrotate can rotate any of them. */
    private final Set<Path> livePaths = new LinkedHashSet<>();

    private final Set<Path> directories = new LinkedHashSet<>();
    private final Set<Path> globMatches = new HashSet<>();

    /** The matches of a glob that starts with a wildcard, and that are named like the rotations of an unknown log. */
    private final Set<Path> wildcardMatches = new HashSet<>();

    private final RotationOwners owners;

    /** Whether the log has a rotation with its own name. */
    private boolean usesOwnNames;

    /** Whether one of {@link #wildcardMatches} has been counted for the log. */
    private boolean usesOtherNames;

    /** If a link to a directory has moved, the directories that it can have named in between. */
    private final Set<Path> skippedDirectories = new HashSet<>();

    private final List<FileStatus> files = new ArrayList<>();

    RotatedFiles(
            FileTable table, FollowedLog log, LogScan.Observation observation, Directories listings, List<String> globs)
            throws IOException {
        this.table = table;
        this.log = log;
        this.observation = observation;
        earlierIntervals = List.copyOf(log.intervals);
        hasNewGlobs = !globs.equals(log.rotatedGlobs);
        FileStatus live = observation.live();
        livePaths.add(Directories.resolveDirectory(log.path));
        Optional.ofNullable(live).ifPresent(file -> livePaths.add(file.path()));
        Optional.ofNullable(log.realPath).ifPresent(livePaths::add);
        livePaths.forEach(path -> directories.add(path.getParent()));
        owners = new RotationOwners(table, log, livePaths, listings);
        for (Path pattern : resolveGlobs(globs, directories)) {
            for (Path directory : Directories.expandDirectories(Objects.requireNonNull(pattern.getParent()))) {
                directories.add(directory.toRealPath());
                listings.listFiles(directory.toRealPath()).stream()
                        .map(FileStatus::path)
                        .filter(Directories.createNameMatcher(pattern))
                        .forEach(path -> addGlobMatch(pattern, path));
            }
        }
        if (live != null && log.realPath != null && observation.lastPollNs() == null) {
            skippedDirectories.addAll(listSimilarDirectories(log.realPath.resolveSibling(""), live.getDirectory()));
        }
        directories.addAll(skippedDirectories);
        table.listMembers(log).stream()
                .filter(member -> !member.isGone || member.hasVanished)
                .forEach(member -> earlierPaths.put(member, member.file.path()));
        earlierPaths.values().forEach(path -> directories.add(path.getParent()));
        for (Path directory : directories) {
            for (FileStatus file : listings.listFiles(directory)) {
                if (!file.isSameFile(live)
                        && !observation.otherLivePaths().contains(file.path())
                        && !belongsToOtherLog(file)) {
                    files.add(file);
                }
            }
        }
    }

    /** Returns each glob as an absolute pattern. A relative one applies to {@code logDirectories} and the working directory. */
    static List<Path> resolveGlobs(List<String> globs, Collection<Path> logDirectories) {
        return Stream.concat(logDirectories.stream(), Stream.of(Path.of("").toAbsolutePath()))
                .flatMap(directory ->
                        globs.stream().map(glob -> directory.resolve(glob).normalize()))
                .distinct()
                .toList();
    }

    Set<Path> getDirectories() {
        return directories;
    }

    /** Returns the files of the directories that are at no followed path, oldest first. */
    List<FileStatus> listFiles(Predicate<FileStatus> filter) {
        return files.stream()
                .filter(filter)
                .sorted(Comparator.<FileStatus>comparingInt(file -> -RotationNames.parseIndex(file.path()))
                        .thenComparingLong(FileStatus::modifiedNs))
                .toList();
    }

    /** Returns whether logrotate's rules, a glob or an observed rename name {@code file}, or it is at a live path. */
    boolean isRotated(FileStatus file) {
        return hasProvableName(file) || (wildcardMatches.contains(file.path()) && !isOfOtherLog(file));
    }

    private boolean hasProvableName(FileStatus file) {
        return hasLogrotateName(file) || isNamedExplicitly(file) || livePaths.contains(file.path());
    }

    /** Returns whether {@code file} has the live file's name with an index or a date, in any directory. */
    boolean hasOwnName(FileStatus file) {
        return hasLogrotateName(file) || owners.findOwner(file.path()) == Owner.THIS_LOG;
    }

    /** Returns whether {@code file} has the time of an unseen generation, while the log's scheme of names is unknown. */
    boolean canBeRotated(FileStatus file) {
        for (Interval interval : log.intervals.stream()
                .filter(other -> other.contains(file) && !isOfOtherLog(file))
                .toList()) {
            Generation previous = table.getGeneration(interval.previousId());
            FileStatus renamed = previous == null || previous.isGone || table.isLive(previous) ? null : previous.file;
            if (skippedDirectories.contains(file.getDirectory())
                    && !livePaths.contains(file.path())
                    && RotationNames.getName(file.path()).startsWith(RotationNames.getName(log.path))) {
                return true;
            } else if (renamed != null
                    ? hasLogrotateName(renamed) || globMatches.contains(renamed.path())
                    : usesKnownNames()) {
                continue;
            }
            // After a rename to an unrelated name, the next such name is unknown too.
            if (resemblesLog(file)
                    || (renamed != null
                            && !resemblesLog(renamed)
                            && observation.lastPollNs() == null
                            && file.createdNs() >= interval.startNs()
                            && file.getDirectory().equals(renamed.getDirectory()))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the interval in which {@code file} was at the followed path, if that is proven: it has a rotated name, it was
     * last written in the interval, and it is neither the generation before the interval nor older.
     *
     * @param own the generation as which it is held. A later interval proves nothing about it.
     */
    @Nullable
    Interval findProof(FileStatus file, @Nullable Generation own) {
        for (Interval interval : hasProvableName(file) ? log.intervals : List.<Interval>of()) {
            Generation previous = table.getGeneration(interval.previousId());
            boolean isNewlyNamed = isNamedExplicitly(file) && (hasNewGlobs || !globMatches.contains(file.path()));
            boolean isRelated = (own == null || !own.logIds.contains(log.id))
                    ? (!earlierIntervals.contains(interval) || isNewlyNamed)
                    : (interval.endNs() == own.intervalEndNs
                            || (isNewlyNamed && interval.endNs() <= own.unprovenSinceNs));
            // Without the previous generation's file, this one can be its edited copy.
            boolean isPreviousLost = previous != null
                    ? previous.isGone && previous.hasRecords
                    : log.isOfPattern()
                            && !hasLogrotateName(file)
                            && !(globMatches.contains(file.path()) && hasOwnName(file));
            if (interval.contains(file) && isRelated && !isPreviousLost) {
                int order = previous == null || previous.isGone ? 0 : compareAge(file, previous.file);
                if (order > 0
                        || (file.path().equals(log.realPath) && previous != null && !previous.isGone)
                        || ((order == 0 || globMatches.contains(file.path())) && !canReplaceMember(file))) {
                    return interval;
                }
            }
        }
        return null;
    }

    /**
     * Returns whether {@code file} has appeared in the interval in which {@code generation} left the path.
     *
     * @param own the generation as which the file is held
     */
    boolean appearedAfter(Generation generation, FileStatus file, @Nullable Generation own) {
        return log.intervals.stream()
                .anyMatch(interval -> generation.id.equals(interval.previousId())
                        && interval.contains(file)
                        && (own == null
                                ? !earlierIntervals.contains(interval)
                                : interval.endNs() == own.intervalEndNs));
    }

    boolean isLivePath(Path path) {
        return livePaths.contains(path);
    }

    /** Notes how the members that have been located are named. A log with other names has all that a wildcard matches. */
    void learnNames() {
        List<Generation> rotations = table.listMembers(log).stream()
                .filter(member -> !member.isGone && member.isDecided() && !livePaths.contains(member.file.path()))
                .toList();
        usesOwnNames = rotations.stream().anyMatch(member -> hasOwnName(member.file));
        usesOtherNames = rotations.stream()
                .anyMatch(member -> member.status == Status.ACTIVE && wildcardMatches.contains(member.file.path()));
        if (usesOtherNames && !usesOwnNames) {
            globMatches.addAll(wildcardMatches);
        }
    }

    boolean isOfOtherLog(FileStatus file) {
        return isOfNeighbor(file) || (wildcardMatches.contains(file.path()) && usesOwnNames && !usesOtherNames);
    }

    private boolean isOfNeighbor(FileStatus file) {
        return owners.findOwner(file.path()) == Owner.NEIGHBOR && !hasLogrotateName(file);
    }

    /** Returns the end of the interval that this scan has added, or 0. */
    long getNewIntervalEndNs() {
        return log.intervals.isEmpty() || earlierIntervals.contains(log.intervals.get(0))
                ? 0
                : log.intervals.get(0).endNs();
    }

    /** Returns whether {@code file} has the time of a generation that has just been missed, and no older name. */
    boolean canBeNew(FileStatus file) {
        return log.intervals.stream().anyMatch(interval -> {
            Generation previous = table.getGeneration(interval.previousId());
            return !earlierIntervals.contains(interval)
                    && interval.contains(file)
                    && (previous == null
                            || previous.isGone
                            || globMatches.contains(file.path())
                            || compareAge(file, previous.file) >= 0);
        });
    }

    /** Returns the plain file from which the archive {@code file} is being written, or null. */
    @Nullable
    FileStatus findPlainSibling(FileStatus file) throws IOException {
        FileStatus plain = FileStatus.read(Directories.resolveName(
                file.path(), RotationNames.removeCompression(RotationNames.getName(file.path()))));
        if (plain == null || plain.path().equals(file.path())) {
            return null;
        }
        try (LogFile archive = LogFile.open(file);
                LogFile original = LogFile.open(plain)) {
            return original.contains(archive.readFingerprint(LogFile.SAMPLE_SIZE)) ? plain : null;
        } catch (AccessDeniedException e) {
            return plain; // logrotate sets the owner of an archive when it is complete.
        }
    }

    private void addGlobMatch(Path pattern, Path path) {
        Owner owner = owners.findOwner(path);
        if (owner == Owner.UNKNOWN_LOG && RotationNames.getName(pattern).startsWith("*")) {
            wildcardMatches.add(path);
        } else if (owner != Owner.NEIGHBOR) {
            globMatches.add(path);
        }
    }

    /** A directory can have thousands of such files. */
    private boolean belongsToOtherLog(FileStatus file) {
        for (Generation known : table.listByInode(file.inode())) {
            if (known.file.isSameFile(file) && known.logIds.contains(log.id)) {
                return false;
            } else if (known.file.isUnchanged(file)
                    && !known.isGone
                    && known.isDecided()
                    && !table.listLogs(known).isEmpty()) {
                return true;
            }
        }
        return isOfNeighbor(file);
    }

    private boolean hasLogrotateName(FileStatus file) {
        return livePaths.stream().anyMatch(path -> RotationNames.isRotationOf(path, file.path()));
    }

    private boolean isNamedExplicitly(FileStatus file) {
        return globMatches.contains(file.path()) || (isRenameTarget(file) && isRenameConfirmed(file));
    }

    private boolean isRenameTarget(FileStatus file) {
        return observation.renamedPaths().stream()
                .anyMatch(path -> RotationNames.differOnlyInCompression(path, file.path()));
    }

    /**
     * The file system reports a deletion, or a move to another directory, and the next creation just as it reports a rename.
     * So a target must have had a known generation, or be of an interval that began with such a rename.
     */
    private boolean isRenameConfirmed(FileStatus target) {
        return table.listMembers(log).stream()
                .filter(member -> member.status == Status.ACTIVE && isRenameTarget(member.file))
                .anyMatch(member -> RotationNames.differOnlyInCompression(member.file.path(), target.path())
                        || log.intervals.stream()
                                .anyMatch(interval ->
                                        member.id.equals(interval.previousId()) && interval.contains(target)));
    }

    boolean resemblesLog(FileStatus file) {
        return livePaths.stream().anyMatch(path -> RotationNames.resembles(path, file.path()));
    }

    /** Returns whether the log has rotated files, and logrotate or a glob names all of them. */
    private boolean usesKnownNames() {
        List<FileStatus> rotated = table.listMembers(log).stream()
                .filter(member -> !member.isGone && !table.isLive(member))
                .map(member -> member.file)
                .toList();
        return !rotated.isEmpty()
                && rotated.stream().allMatch(file -> hasLogrotateName(file) || globMatches.contains(file.path()));
    }

    /**
     * Returns whether {@code file} can be the edited copy of a generation that has vanished since the last scan. Retention
     * deletes the oldest file, and a rotation keeps the order of the others.
     */
    boolean canReplaceMember(FileStatus file) {
        var olderMembers = new ArrayList<Generation>();
        for (Generation member : earlierPaths.keySet()) {
            boolean isRotation = !member.id.equals(log.liveId)
                    && (member.status == Status.ACTIVE || member.status == Status.EXCLUDED);
            if (member.isGone
                    && member.hasRecords
                    && ((isRotation && olderMembers.stream().anyMatch(other -> !hadNewerName(other, member)))
                            || canHaveNameOf(member, file))) {
                return true;
            } else if (!member.isGone && isRotation) {
                olderMembers.add(member);
            }
        }
        return false;
    }

    /** The table orders generations as they were found, and an archive can be found after a later file. */
    private boolean hadNewerName(Generation member, Generation vanished) {
        return isShifted(member, 0)
                && compareInDirectory(Objects.requireNonNull(earlierPaths.get(member)), vanished.file.path()) > 0;
    }

    /** Returns whether the rotations since the last scan can have given {@code vanished} the name of {@code file}. */
    private boolean canHaveNameOf(Generation vanished, FileStatus file) {
        Path lastPath = vanished.file.path();
        List<Generation> laterMembers = earlierPaths.keySet().stream()
                .filter(other -> other.sequence > vanished.sequence && !other.isGone && other.isDecided())
                .filter(other -> !livePaths.contains(other.file.path()))
                .toList();
        List<Generation> shiftedMembers = laterMembers.stream()
                .filter(other -> isShifted(other, RotationNames.parseIndex(lastPath)))
                .toList();
        if (!shiftedMembers.isEmpty() && hasOwnName(file)) {
            return shiftedMembers.stream().noneMatch(other -> compareInDirectory(file.path(), other.file.path()) > 0);
        }
        return RotationNames.differOnlyInCompression(lastPath, file.path())
                || (laterMembers.isEmpty() && compareInDirectory(file.path(), lastPath) < 0);
    }

    /** Returns whether the name of {@code member} shows that indexes grow with age. Those of Log4j grow with time. */
    private boolean isShifted(Generation member, int olderIndex) {
        int earlierIndex = RotationNames.parseIndex(Objects.requireNonNull(earlierPaths.get(member)));
        int index = RotationNames.parseIndex(member.file.path());
        return index > earlierIndex && (earlierIndex > 0 || index <= olderIndex);
    }

    /** Like {@link RotationNames#compareAge}, also in an {@code olddir}. */
    private int compareInDirectory(Path first, Path second) {
        return RotationNames.compareAge(
                Directories.resolveName(first, RotationNames.findLiveName(first)), first, second);
    }

    private int compareAge(FileStatus first, FileStatus second) {
        return livePaths.stream()
                .mapToInt(path -> RotationNames.compareAge(path, first.path(), second.path()))
                .filter(order -> order != 0)
                .findFirst()
                .orElse(0);
    }

    /** Returns the directories whose paths have the elements that {@code first} and {@code second} have in common. */
    private static List<Path> listSimilarDirectories(Path first, Path second) throws IOException {
        if (first.equals(second) || first.getNameCount() != second.getNameCount()) {
            return List.of();
        }
        Path pattern = Objects.requireNonNull(first.getRoot());
        for (int index = 0; index < first.getNameCount(); index++) {
            pattern = pattern.resolve(
                    first.getName(index).equals(second.getName(index)) ? first.getName(index) : Path.of("*"));
        }
        return Directories.expandDirectories(pattern).stream()
                .filter(directory -> !Files.isSymbolicLink(directory))
                .toList();
    }
}
