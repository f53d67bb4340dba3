package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A followed path as it was given. Its directory can be a link that a deployment moves, as in {@code
 * current/access.log}, while a state belongs to the real path. {@link LinkTargets} therefore saves the real paths.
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
}
