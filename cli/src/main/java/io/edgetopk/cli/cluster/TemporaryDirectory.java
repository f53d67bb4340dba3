package io.edgetopk.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory for the data of child processes, which is deleted on {@link #close()} or when a signal ends the JVM. */
public final class TemporaryDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);
    private static final long CHILD_EXIT_TIMEOUT_SECONDS = 20;

    private final Path path;

    public TemporaryDirectory(String prefix) throws IOException {
        path = Files.createTempDirectory(prefix);
        Runtime.getRuntime().addShutdownHook(new Thread(this::deleteAfterChildrenExit, "temporary-directory"));
    }

    public Path getPath() {
        return path;
    }

    /** Shutdown hooks run concurrently, and another one stops the processes that write to the directory. */
    private void deleteAfterChildrenExit() {
        if (Files.exists(path)) {
            ProcessHandle.current()
                    .children()
                    .forEach(child -> child.onExit()
                            .completeOnTimeout(child, CHILD_EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .join());
            close();
        }
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(path)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(path)) {
            for (Path entry : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(entry);
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot delete {}: {}", path, e.toString());
        }
    }
}
