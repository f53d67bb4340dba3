package io.edgetopk.client;

import io.edgetopk.client.format.KeyBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects keys into batches for one sender thread. One batch fills while the previous one is in flight, so batches grow
 * with the rate, and writers block when the site is slower than they are. A failure of the handler is final.
 *
 * <p>Thread-safe. It is public for the log shipper; applications use {@link Producer}.
 *
 * @param <C> the type of a checkpoint, which tells the handler how far the input had been read
 */
public final class BatchQueue<C> implements AutoCloseable {
    /** Writers block once the open batch has this size. */
    private static final int FULL_BATCH_BYTES = 1 << 20;

    private final Handler<C> handler;
    private final Duration linger;
    private final Thread senderThread;

    private KeyBatch openBatch = new KeyBatch();
    private @Nullable C openCheckpoint;
    private long openedAtNs;
    private long appendCount;
    private long handledAppendCount;
    private long flushedAppendCount;
    private @Nullable Throwable failure;

    public interface Handler<C> {
        /** Returns once {@code batch}, which can be empty, is saved. {@code checkpoint} is that of its last append. */
        void handleBatch(KeyBatch batch, C checkpoint) throws IOException;
    }

    /** Adds keys to the open batch, under the queue's lock. */
    public interface Appender {
        void appendKeys(KeyBatch batch);
    }

    private BatchQueue(Handler<C> handler, Duration linger) {
        this.handler = handler;
        this.linger = linger;
        this.senderThread = new Thread(this::runSender, "edgetopk-sender");
        senderThread.setDaemon(true);
    }

    /** Starts the sender thread. A batch that is not full waits at most {@code linger} for more keys. */
    public static <C> BatchQueue<C> start(Duration linger, Handler<C> handler) {
        var queue = new BatchQueue<>(handler, linger);
        queue.senderThread.start();
        return queue;
    }

    /** Waits for room, then runs {@code appender}. Its keys and {@code checkpoint} go into the same batch. */
    public synchronized void append(C checkpoint, Appender appender) throws IOException {
        throwIfFailed();
        while (isFull()) {
            waitForSender();
        }
        appender.appendKeys(openBatch);
        appendCount++;
        if (openCheckpoint == null) {
            openedAtNs = System.nanoTime();
            notifyAll();
        } else if (isFull()) {
            notifyAll();
        }
        openCheckpoint = checkpoint;
    }

    /** Waits until everything appended before this call is saved. */
    public synchronized void flush() throws IOException {
        long target = appendCount;
        flushedAppendCount = target;
        notifyAll();
        while (handledAppendCount < target) {
            waitForSender();
        }
    }

    public synchronized void throwIfFailed() throws IOException {
        if (failure instanceof IOException ioFailure) {
            throw ioFailure;
        } else if (failure != null) {
            throw new IllegalStateException("the sender has stopped", failure);
        }
    }

    /** Stops the sender without flushing, and waits until it has stopped. */
    @Override
    public void close() {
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
        return openBatch.getByteCount() >= FULL_BATCH_BYTES;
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
        KeyBatch batch = new KeyBatch();
        try {
            while (true) {
                C checkpoint;
                long takenAppendCount;
                synchronized (this) {
                    checkpoint = waitForDueBatch();
                    takenAppendCount = appendCount;
                    KeyBatch emptyBatch = batch;
                    batch = openBatch;
                    openBatch = emptyBatch;
                    openCheckpoint = null;
                    notifyAll();
                }
                handler.handleBatch(batch, checkpoint);
                batch.clear();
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

    private C waitForDueBatch() throws InterruptedException {
        while (openCheckpoint == null) {
            wait();
        }
        long dueNs = openedAtNs + linger.toNanos();
        while (!isFull() && flushedAppendCount <= handledAppendCount && dueNs - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, dueNs - System.nanoTime());
        }
        return openCheckpoint;
    }

    private synchronized void fail(Throwable cause) {
        failure = cause;
        notifyAll();
    }
}
