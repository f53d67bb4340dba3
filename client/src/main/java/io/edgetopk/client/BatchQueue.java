package io.edgetopk.client;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects lines into batches, and sends them to a site on one thread. One batch fills while the previous one is in
 * flight, so batches grow with the rate, and writers block when the site is slower than they are. A failure to send is
 * final. Thread-safe.
 */
final class BatchQueue implements Closeable {
    static final Duration DEFAULT_LINGER = Duration.ofMillis(10);

    /** Writers block once the open batch has this size. */
    private static final int FULL_BATCH_BYTES = 1 << 20;

    private final LineSender sender;
    private final Duration linger;
    private final Thread senderThread;

    private final ByteArrayOutputStream openBatch = new ByteArrayOutputStream();
    private long openedAtNs;
    private long appendCount;
    private long handledAppendCount;
    private long flushedAppendCount;
    private @Nullable Throwable failure;

    private BatchQueue(LineSender sender, Duration linger) {
        this.sender = sender;
        this.linger = linger;
        this.senderThread = new Thread(this::runSender, "edgetopk-sender");
        senderThread.setDaemon(true);
    }

    /** Starts the sender thread. A batch that is not full waits at most {@code linger} for more lines. */
    static BatchQueue start(LineSender sender, Duration linger) {
        var queue = new BatchQueue(sender, linger);
        queue.senderThread.start();
        return queue;
    }

    /** Waits for room, then adds the line {@code bytes[start..end)}, which is not empty and has no line feed. */
    synchronized void appendLine(byte[] bytes, int start, int end) throws IOException {
        throwIfFailed();
        while (isFull()) {
            waitForSender();
        }
        boolean isFirstLine = openBatch.size() == 0;
        if (isFirstLine) {
            openedAtNs = System.nanoTime();
            openBatch.write('\n'); // Required by LineSender.
        }
        openBatch.write(bytes, start, end - start);
        if (bytes[end - 1] == '\r') {
            openBatch.write('\r'); // The site strips one CR with the LF.
        }
        openBatch.write('\n');
        appendCount++;
        if (isFirstLine || isFull()) {
            notifyAll();
        }
    }

    /** Waits until everything appended before this call is saved. */
    synchronized void flush() throws IOException {
        long target = appendCount;
        flushedAppendCount = target;
        notifyAll();
        while (handledAppendCount < target) {
            waitForSender();
        }
    }

    private void throwIfFailed() throws IOException {
        if (failure instanceof IOException ioFailure) {
            throw ioFailure;
        } else if (failure != null) {
            throw new IllegalStateException("the sender has stopped", failure);
        }
    }

    /** Flushes, then stops the sender, also after a failure. */
    @Override
    public void close() throws IOException {
        try {
            flush();
        } catch (IOException e) {
            // try-with-resources cannot suppress the instance that its body has thrown.
            throw e instanceof ApiException refusal ? refusal.copy() : new IOException(e.getMessage(), e);
        } finally {
            stopSender();
        }
    }

    private void stopSender() {
        senderThread.interrupt();
        boolean wasInterrupted = false;
        while (senderThread.isAlive()) {
            try {
                senderThread.join();
            } catch (InterruptedException e) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isFull() {
        return openBatch.size() >= FULL_BATCH_BYTES;
    }

    @SuppressWarnings("WaitNotInLoop") // The callers loop.
    private void waitForSender() throws IOException {
        throwIfFailed();
        try {
            wait();
        } catch (InterruptedException e) {
            throw Endpoints.convertInterrupt();
        }
    }

    private void runSender() {
        try {
            while (true) {
                byte[] batch;
                long takenAppendCount;
                synchronized (this) {
                    waitForDueBatch();
                    takenAppendCount = appendCount;
                    batch = openBatch.toByteArray();
                    openBatch.reset();
                    notifyAll();
                }
                sender.sendLines(batch);
                synchronized (this) {
                    handledAppendCount = takenAppendCount;
                    notifyAll();
                }
            }
        } catch (InterruptedException e) {
            fail(new IOException("the sender is closed"));
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
        }
    }

    private void waitForDueBatch() throws InterruptedException {
        while (openBatch.size() == 0) {
            wait();
        }
        long dueNs = openedAtNs + linger.toNanos();
        while (!isFull() && flushedAppendCount <= handledAppendCount && dueNs - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, dueNs - System.nanoTime());
        }
    }

    private synchronized void fail(Throwable cause) {
        failure = cause;
        notifyAll();
    }
}
