package io.edgetopk.site.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A store's disk, and the background tasks that work on it. Thread-safe. */
public final class StoreDirectory implements Closeable {
    /** What follows the prefix in a file name: a position, or a range of spills that a ranking's number can precede. */
    public static final String NUMBERS_PATTERN = "[0-9a-f]{16}(-[0-9a-f]{16}){0,2}";

    private final Disk disk;
    private final Executor executor;
    private final Queue<BackgroundTask<?>> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong writtenBytes = new AtomicLong();
    private volatile boolean closed;

    public StoreDirectory(Disk disk, Executor executor) {
        this.disk = disk;
        this.executor = executor;
    }

    public Disk getDisk() {
        return disk;
    }

    public Executor getExecutor() {
        return executor;
    }

    /** Returns the complete files whose name starts with {@code prefix}, in ascending order. */
    public List<String> listFiles(String prefix) throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix)
                        && name.substring(prefix.length()).matches(NUMBERS_PATTERN))
                .toList();
    }

    /** Formats a number for a file name, so that names sort like their numbers. */
    public static String formatNumber(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    /** Returns the number that {@link #formatNumber} wrote at {@code index} of {@code name}. */
    public static long parseNumber(String name, int index) {
        return HexFormat.fromHexDigitsToLong(name, index, index + 2 * Long.BYTES);
    }

    public void writeFile(DiskFile file, long position, byte[] bytes, int length) throws IOException {
        writeFile(file, position, bytes, 0, length);
    }

    public void writeFile(DiskFile file, long position, byte[] bytes, int offset, int length) throws IOException {
        file.write(position, bytes, offset, length);
        writtenBytes.addAndGet(length);
    }

    public long getWrittenBytes() {
        return writtenBytes.get();
    }

    /** Returns true if a file of {@code bytes} would leave some space for the log. */
    public boolean hasSpaceFor(long bytes) throws IOException {
        return disk.getUsableBytes() >= addHeadroom(bytes);
    }

    public static long addHeadroom(long fileBytes) {
        return fileBytes + fileBytes / 8;
    }

    /** Aborts a background task after {@link #close()}. */
    public void checkOpen() throws IOException {
        if (closed) {
            throw new IOException("the store is closed");
        }
    }

    public <T> BackgroundTask<T> startTask(Callable<T> work) {
        var task = new BackgroundTask<>(work);
        tasks.removeIf(BackgroundTask::isDone);
        tasks.add(task);
        executor.execute(task);
        return task;
    }

    /** Deletes obsolete files, which can take seconds. The next start deletes what a failure leaves. */
    public void deleteInBackground(List<String> names) {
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
