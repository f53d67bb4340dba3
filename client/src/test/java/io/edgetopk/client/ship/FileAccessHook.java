package io.edgetopk.client.ship;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.security.Permission;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Runs a step before each stat, listing and open that the creating thread makes below one directory, and denies the
 * permission to read files, also to root. The JDK calls a security manager at exactly these points.
 */
@SuppressWarnings("removal")
final class FileAccessHook extends SecurityManager implements AutoCloseable {
    interface Step {
        void run() throws IOException;
    }

    private static final Set<String> READING_METHODS = Set.of("newFileChannel", "isReadable");

    private final String prefix;
    private final Thread owner = Thread.currentThread();
    private final Set<Long> unreadableInodes = ConcurrentHashMap.newKeySet();
    private Step step = () -> {};
    private boolean isSuspended;

    FileAccessHook(Path directory) {
        prefix = directory.toString();
        try {
            System.setSecurityManager(this);
        } catch (UnsupportedOperationException e) {
            abort("this JDK needs -Djava.security.manager=allow");
        }
    }

    void setStep(Step nextStep) {
        step = nextStep;
    }

    void denyReading(Path path) throws IOException {
        unreadableInodes.add(FileStatus.read(path).inode());
    }

    void allowReading(Path path) throws IOException {
        unreadableInodes.remove(FileStatus.read(path).inode());
    }

    /** Runs {@code action} without the step and with all permissions. */
    void runSuspended(Step action) throws IOException {
        runAction(action, true);
    }

    void runResumed(Step action) throws IOException {
        runAction(action, false);
    }

    @Override
    public void checkPermission(Permission permission) {}

    @Override
    public void checkRead(String file) {
        if (!file.startsWith(prefix) || !Thread.currentThread().equals(owner) || isSuspended) {
            return;
        }
        try {
            runSuspended(step);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            runSuspended(() -> checkIsReadable(file));
        } catch (IOException e) {
            ExceptionUtils.rethrow(e);
        }
    }

    @Override
    public void close() {
        System.setSecurityManager(null);
    }

    private void runAction(Step action, boolean suspends) throws IOException {
        boolean wasSuspended = isSuspended;
        isSuspended = suspends;
        try {
            action.run();
        } finally {
            isSuspended = wasSuspended;
        }
    }

    private void checkIsReadable(String file) throws IOException {
        FileStatus status = unreadableInodes.isEmpty() ? null : FileStatus.read(Path.of(file));
        if (status != null
                && unreadableInodes.contains(status.inode())
                && StackWalker.getInstance()
                        .walk(frames -> frames.anyMatch(frame -> READING_METHODS.contains(frame.getMethodName())))) {
            throw new AccessDeniedException(file);
        }
    }
}
