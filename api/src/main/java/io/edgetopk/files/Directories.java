package io.edgetopk.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** Not a part of the client API. */
public final class Directories {
    private Directories() {}

    /** Like {@link Files#createDirectories}, which rejects a symbolic link to a directory on older JDKs (JDK-8294193). */
    public static Path createIfAbsent(Path directory, FileAttribute<?>... attributes) throws IOException {
        return Files.isDirectory(directory) ? directory : Files.createDirectories(directory, attributes);
    }
}
