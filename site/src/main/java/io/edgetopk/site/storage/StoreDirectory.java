package io.edgetopk.site.storage;

import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A store's disk, and the background tasks that work on it. Only the writer thread starts tasks. */
final class StoreDirectory implements Closeable {
    /** What follows the prefix in a file name: a position, or a range of spills. */
    static final String NUMBERS_PATTERN = "[0-9a-f]{16}(-[0-9a-f]{16})?";

    private final Disk disk;
    private final Executor executor;
    private final List<BackgroundTask<?>> tasks = new ArrayList<>();
    private final AtomicLong writtenBytes = new AtomicLong();
    private volatile boolean closed;

    StoreDirectory(Disk disk, Executor executor) {
        this.disk = disk;
        this.executor = executor;
    }

    Disk getDisk() {
        return disk;
    }

    /** Returns the complete files whose name starts with {@code prefix}, in ascending order. */
    List<String> listFiles(String prefix) throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.matches(prefix + NUMBERS_PATTERN))
                .toList();
    }

    /** Formats a number for a file name, so that names sort like their numbers. */
    static String formatNumber(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    /** Returns the number that {@link #formatNumber} wrote at {@code index} of {@code name}. */
    static long parseNumber(String name, int index) {
        return HexFormat.fromHexDigitsToLong(name, index, index + 2 * Long.BYTES);
    }

    void writeFile(DiskFile file, long position, byte[] bytes, int length) throws IOException {
        file.write(position, bytes, 0, length);
        writtenBytes.addAndGet(length);
    }

    long getWrittenBytes() {
        return writtenBytes.get();
    }

    /** Returns true if a file of {@code bytes} would leave some space for the log. */
    boolean hasSpaceFor(long bytes) throws IOException {
        return disk.getUsableBytes() >= bytes + bytes / 8;
    }

    /** Aborts a background task after {@link #close()}. */
    void checkOpen() throws IOException {
        if (closed) {
            throw new IOException("the store is closed");
        }
    }

    <T> BackgroundTask<T> startTask(Callable<T> work) {
        tasks.removeIf(BackgroundTask::isDone);
        var task = new BackgroundTask<>(work);
        tasks.add(task);
        executor.execute(task);
        return task;
    }

    /** Deletes obsolete files, which can take seconds. The next start deletes what a failure leaves. */
    void deleteInBackground(List<String> names) {
        if (!names.isEmpty()) {
            startTask(() -> {
                for (String name : names) {
                    disk.deleteFile(name);
                }
                return names;
            });
        }
    }

    /** Aborts the tasks and waits for them. */
    @Override
    public void close() {
        closed = true;
        tasks.forEach(BackgroundTask::waitUntilDone);
    }
}
