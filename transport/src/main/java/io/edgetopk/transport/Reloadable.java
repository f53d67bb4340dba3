package io.edgetopk.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that follows its files. If they become invalid, the last valid value stays in force. Thread-safe.
 *
 * <p>It compares the contents, so it notices every way of replacing a file, such as the symbolic links of a Kubernetes secret. A change
 * is loaded once two polls have read the same, because a copy of several files is not atomic.
 */
public final class Reloadable<T> {
    private static final long POLL_INTERVAL_MS = 500;
    private static final Logger LOG = LoggerFactory.getLogger(Reloadable.class);
    private static final ScheduledExecutorService POLLER =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("reload", true));

    /** Reads the files. It throws {@link IOException} or {@link IllegalArgumentException} if they are invalid. */
    public interface Loader<T> {
        T load() throws IOException;
    }

    /** Reads changed files, and can be stricter than the first {@link Loader}. {@code current} is the value in force. */
    public interface Reloader<T> {
        T reload(T current) throws IOException;
    }

    /** Ends the polling. */
    public interface Polling extends AutoCloseable {
        @Override
        void close();
    }

    private final List<Path> files;
    private final Reloader<T> reloader;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile T value;
    private volatile @Nullable String failure;
    private List<Optional<ByteBuffer>> loadedContents;
    private List<Optional<ByteBuffer>> polledContents;

    public Reloadable(List<Path> files, Loader<T> loader) throws IOException {
        this(files, loader, current -> loader.load());
    }

    public Reloadable(List<Path> files, Loader<T> loader, Reloader<T> reloader) throws IOException {
        this.files = files;
        this.reloader = reloader;
        loadedContents = readContents();
        polledContents = loadedContents;
        value = loader.load();
    }

    /** Returns a value without files. */
    public static <T> Reloadable<T> ofConstant(T value) {
        try {
            return new Reloadable<>(List.of(), () -> value);
        } catch (IOException e) {
            throw new AssertionError("the loader reads no file", e);
        }
    }

    public T get() {
        return value;
    }

    /** {@code listener} runs on the polling thread after each new value. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** {@code purpose} is the value of the label {@code files}. */
    public void registerMetrics(Metrics metrics, String purpose) {
        metrics.addGaugeSeries(
                "edgetopk_reload_failed",
                "1 while changed certificate or token files are invalid, so that the earlier ones stay in force.",
                "files",
                purpose,
                () -> failure == null ? 0 : 1);
    }

    public Polling startPolling() {
        Future<?> task = POLLER.scheduleWithFixedDelay(
                this::pollFiles, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        return () -> task.cancel(false);
    }

    /** Invalid files are read again at each poll, because a certificate can become valid by time alone. */
    synchronized void pollFiles() {
        List<Optional<ByteBuffer>> previousContents = polledContents;
        polledContents = readContents();
        if (polledContents.equals(loadedContents)) {
            failure = null;
        } else if (polledContents.equals(previousContents)) {
            try {
                value = reloader.reload(value);
                loadedContents = polledContents;
                failure = null;
                LOG.info("Reloaded {}", files);
                listeners.forEach(Runnable::run);
            } catch (IOException | RuntimeException e) {
                String cause = e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage());
                if (!cause.equals(failure)) {
                    LOG.error("Cannot reload {}, so the earlier content stays in force: {}", files, cause);
                }
                failure = cause;
            }
        }
    }

    private List<Optional<ByteBuffer>> readContents() {
        return files.stream().map(Reloadable::readContent).toList();
    }

    /** A pipe, as in {@code --read-token-file <(command)}, can be read only once, which the loader does. */
    private static Optional<ByteBuffer> readContent(Path file) {
        try {
            return Files.isRegularFile(file)
                    ? Optional.of(ByteBuffer.wrap(Files.readAllBytes(file)))
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.empty(); // The loader reports the cause.
        }
    }
}
