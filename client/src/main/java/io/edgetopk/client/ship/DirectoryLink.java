package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A followed path as it was given. Its directory can be a link that a deployment moves, as in {@code
 * current/access.log}, while a state belongs to the real path. The last real path is therefore saved.
 */
record DirectoryLink(Path givenPath) {
    /** Resolves the directory only: the file can be absent, or a symbolic link that moves at each rotation. */
    Path resolvePath() throws IOException {
        return givenPath
                .toAbsolutePath()
                .resolveSibling(".")
                .toRealPath()
                .resolve(Objects.toString(givenPath.getFileName(), ""));
    }

    /** Returns the real path of the log, or null while there is no such file. */
    @Nullable
    Path findExistingTarget() throws IOException {
        try {
            Path target = resolvePath();
            return Files.exists(target) ? target : null;
        } catch (NoSuchFileException e) {
            return null; // The link is being replaced.
        }
    }

    /** Returns the real path that was followed last, unless that is {@code path}. */
    @Nullable
    Path loadPreviousTarget(StateDirectory states, Path path) throws IOException {
        Path file = getTargetFile(states);
        String target = Files.exists(file) ? Files.readString(file) : path.toString();
        return target.equals(path.toString()) ? null : Path.of(target);
    }

    void saveTarget(StateDirectory states, Path path) throws IOException {
        StateFile.replaceAndSync(getTargetFile(states), path.toString().getBytes(UTF_8));
    }

    private Path getTargetFile(StateDirectory states) {
        return states.resolveFollowFile(givenPath.toAbsolutePath(), ".target");
    }
}
