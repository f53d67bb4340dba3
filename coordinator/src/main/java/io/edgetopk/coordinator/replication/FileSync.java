package io.edgetopk.coordinator.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

public final class FileSync {
    private FileSync() {}

    public static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Gives {@code file} its name once it is durable. Ratis's {@code AtomicFileOutputStream} does so also after a failed write. */
    public static void createFile(Path file, byte[] content) throws IOException {
        Path temporary = Files.write(Path.of(file + ".tmp"), content);
        syncPath(temporary);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.toAbsolutePath().resolveSibling("."));
    }

    /**
     * Writes the content of {@code file} over itself. After a failed sync, Linux keeps the pages readable but marks them
     * clean, so a later sync succeeds without writing them.
     */
    public static void rewriteFile(Path file) throws IOException {
        Files.write(file, Files.readAllBytes(file), StandardOpenOption.WRITE);
    }

    /** Syncs {@code directory} and everything in it, if it exists. */
    public static void syncTree(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return;
        }
        for (Path path : listTree(directory)) {
            syncPath(path);
        }
    }

    /** Lists {@code directory}, which can link to the root of a volume, and everything in it but {@code lost+found}. */
    public static List<Path> listTree(Path directory) throws IOException {
        var paths = new ArrayList<>(List.of(directory));
        try (var children = Files.newDirectoryStream(directory, child -> !child.endsWith("lost+found"))) {
            for (Path child : children) {
                try (var descendants = Files.walk(child, FileVisitOption.FOLLOW_LINKS)) {
                    descendants.forEach(paths::add);
                }
            }
        }
        return paths;
    }
}
