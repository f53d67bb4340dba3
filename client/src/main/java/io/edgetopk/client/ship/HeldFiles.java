package io.edgetopk.client.ship;

import io.edgetopk.client.ship.Generation.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operator's decisions about the files that a follower holds or misses. A running follower applies them within a second. */
public final class HeldFiles {
    private final FileTable table;

    public HeldFiles(Path stateDirectory) throws IOException {
        if (!Files.isDirectory(stateDirectory)) {
            throw new IOException(stateDirectory + " is not a state directory; name the follower's with --state-dir");
        }
        table = new FileTable(stateDirectory);
    }

    /** Returns one sentence for each file that waits for a decision. */
    public List<String> listProblems() throws IOException {
        return table.compute(() -> table.getGenerations().stream()
                .filter(HeldFiles::hasProblem)
                .map(generation -> Objects.requireNonNull(describeProblem(generation)))
                .toList());
    }

    /** Makes a file that is held, ignored or left out count from its start. */
    public void adoptFile(Path path) throws IOException {
        table.update(() -> {
            for (Generation generation : findGenerations(
                    path, other -> !other.isGone && (other.status != Status.ACTIVE || hasProblem(other)))) {
                generation.status = Status.ACTIVE;
                generation.problem = null;
                table.put(generation);
            }
        });
    }

    /** Gives up the unshipped lines of a file that is held or missing. A live file continues after the lines that it can repeat. */
    public void ignoreFile(Path path) throws IOException {
        table.update(() -> {
            for (Generation generation : findGenerations(path, HeldFiles::hasProblem)) {
                FileStatus file = FileStatus.read(generation.file.path());
                if (generation.status == Status.HELD && !table.isLive(generation)) {
                    generation.repeatedSize = generation.size;
                } else if (generation.status == Status.ACTIVE && !generation.isGone) {
                    generation.repeatedSize = Generation.UNKNOWN_SIZE; // No later line can be read either.
                } else if (generation.status == Status.HELD && file != null && generation.file.isSameFile(file)) {
                    try (LogFile content = LogFile.open(file)) {
                        generation.startOffset = content.findLineStart(generation.repeatedSize);
                    }
                }
                generation.status = Status.IGNORED;
                generation.problem = null;
                table.put(generation);
            }
        });
    }

    /** Finds a present file by its inode, as it can have been renamed since the last scan, and a missing one by its last path. */
    private List<Generation> findGenerations(Path path, Predicate<Generation> filter) throws IOException {
        FileStatus file = FileStatus.read(path);
        Path realPath = Directories.resolveDirectory(path.toAbsolutePath().normalize());
        List<Generation> candidates =
                table.getGenerations().stream().filter(filter).toList();
        List<Generation> found = candidates.stream()
                .filter(other -> (other.isGone || file == null)
                        ? other.file.path().equals(realPath)
                        : other.file.isSameFile(file))
                .toList();

        if (found.isEmpty()) {
            throw new IOException(path + " does not wait for this decision in " + table.getDirectory()
                    + "; 'edgetopk ship held' lists the files that do");
        }
        return found;
    }

    private static boolean hasProblem(Generation generation) {
        return !generation.logIds.isEmpty() && describeProblem(generation) != null;
    }

    /** Considers the latest log of each site. */
    private static @Nullable String describeProblem(Generation generation) {
        var logIdsBySite = new HashMap<String, String>();
        generation.progress.forEach((logId, progress) -> logIdsBySite.put(progress.site, logId));
        return logIdsBySite.isEmpty()
                ? generation.describeProblem(null)
                : logIdsBySite.values().stream()
                        .map(generation::describeProblem)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }
}
