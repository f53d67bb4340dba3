package io.edgetopk.client.ship;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Drains a pipe on its own thread while a batch is in flight. Otherwise the pipe's 64 KiB would limit each batch. */
final class PipeReader implements LineReader.Input {
    private static final int BLOCK_SIZE = 1 << 16;

    /** An empty block marks the end of the input, or {@link #failure}. */
    private final BlockingQueue<ByteBuffer> blocks = new ArrayBlockingQueue<>(LineReader.MAX_BATCH_SIZE / BLOCK_SIZE);

    private final Thread thread;
    private volatile @Nullable IOException failure;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private boolean hasEnded;

    /**
     * @param pipe can be compressed
     * @param isStopped ends the input at the next line feed, so that no line is taken from the pipe and not shipped
     */
    PipeReader(InputStream pipe, BooleanSupplier isStopped) {
        thread = new Thread(() -> copyBlocks(pipe, isStopped), "edgetopk-pipe");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
        if (!block.hasRemaining() && !hasEnded) {
            try {
                block = blocks.take();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted");
            }
            hasEnded = !block.hasRemaining();
        }
        if (hasEnded && failure != null) {
            throw failure;
        }
        int count = Math.min(length, block.remaining());
        block.get(target, start, count);
        return hasEnded ? -1 : count;
    }

    @Override
    public boolean wouldBlock() {
        return !block.hasRemaining() && blocks.isEmpty();
    }

    void stop() {
        thread.interrupt();
    }

    private void copyBlocks(InputStream pipe, BooleanSupplier isStopped) {
        try {
            try (var content = new InputDecoder(new StoppableInput(pipe, isStopped))) {
                byte[] buffer = new byte[BLOCK_SIZE];
                for (int count = content.read(buffer); count >= 0; count = content.read(buffer)) {
                    if (count > 0) {
                        blocks.put(ByteBuffer.wrap(Arrays.copyOf(buffer, count)));
                    }
                }
            } catch (IOException e) {
                failure = e;
            } catch (RuntimeException e) {
                failure = new IOException(e);
            }
            blocks.put(ByteBuffer.allocate(0));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** After the stop it reads single bytes, as a writer with a buffer ends hardly any write with a line. */
    private static final class StoppableInput extends BulkInputStream {
        private final InputStream pipe;
        private final BooleanSupplier isStopped;
        private boolean isAtLineStart = true;

        StoppableInput(InputStream pipe, BooleanSupplier isStopped) {
            this.pipe = pipe;
            this.isStopped = isStopped;
        }

        @Override
        public int read(byte[] target, int start, int length) throws IOException {
            boolean isStopping = isStopped.getAsBoolean();
            int count = isStopping && isAtLineStart
                    ? -1
                    : pipe.read(target, start, isStopping ? Math.min(1, length) : length);
            isAtLineStart = count > 0 ? target[start + count - 1] == '\n' : isAtLineStart;
            return count;
        }
    }
}
