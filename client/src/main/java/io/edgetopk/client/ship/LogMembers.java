package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FileMatcher.Match;
import io.edgetopk.client.ship.Generation.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds generations to one followed log during a {@link LogScan}, and tells them from those of other logs. */
final class LogMembers {
    private final FileTable table;
    private final FollowedLog log;
    private final Set<Path> livePaths;
    private long takenOverNs = Long.MAX_VALUE;

    /** @param livePaths the real paths of all followed files */
    LogMembers(FileTable table, FollowedLog log, Set<Path> livePaths) {
        this.table = table;
        this.log = log;
        this.livePaths = livePaths;
    }

    /** Returns the time of the oldest generation that was taken over from a path that is no longer followed. */
    long getTakenOverNs() {
        return takenOverNs;
    }

    void setStatus(Generation generation, Status status, @Nullable String problem, long unprovenSinceNs) {
        generation.status = status;
        generation.problem = status == Status.HELD ? problem : null;
        generation.unprovenSinceNs = status == Status.HELD ? unprovenSinceNs : 0;
        addMember(generation);
    }

    void addMember(Generation generation) {
        generation.logIds.add(log.id);
        table.put(generation);
    }

    void removeMember(Generation generation) {
        generation.logIds.remove(log.id);
        table.put(generation);
        if (generation.logIds.isEmpty()) {
            table.remove(generation.id);
        }
    }

    /** Moves {@code generation} to this log from one that has lost its file. */
    void takeOver(Generation generation) {
        if (isForeign(generation)) {
            takenOverNs = Math.min(takenOverNs, generation.file.modifiedNs());
            generation.logIds.clear();
        }
        addMember(generation);
    }

    /** Returns whether {@code generation} belongs to other arguments only. Separate logs can have equal lines. */
    boolean isForeign(Generation generation) {
        List<FollowedLog> logs = table.listLogs(generation);
        return !logs.isEmpty() && logs.stream().noneMatch(other -> other.argument.equals(log.argument));
    }

    /** Returns whether {@code generation} belongs to this log, or to another that has a followed file. */
    boolean isWatched(Generation generation) {
        return table.listLogs(generation).stream()
                .anyMatch(other -> other.equals(log) || livePaths.contains(other.realPath));
    }

    /** Returns whether no path of {@code generation} has a file, so that no other process can be following it either. */
    boolean isAbandoned(Generation generation) {
        return !isWatched(generation)
                && table.listLogs(generation).stream().noneMatch(other -> Files.exists(other.path));
    }

    /** Returns whether the log of {@code generation} has yet to search its own rotations for it. */
    boolean awaitsOtherScan(Generation generation) {
        return generation.hasVanished && !generation.logIds.contains(log.id) && isWatched(generation);
    }

    /** Returns whether a file of a pattern repeats another, and has that file's name with a number or a date. */
    boolean isNumberedCopy(Match match) {
        Path copy = match.file().path();
        Path original = match.generation().file.path();
        return match.isCopy()
                && !isForeign(match.generation())
                && RotationNames.isSameLog(copy, original)
                && RotationNames.countNumbers(copy) > RotationNames.countNumbers(original);
    }
}
