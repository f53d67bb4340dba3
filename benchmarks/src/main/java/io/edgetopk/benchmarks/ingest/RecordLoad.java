package io.edgetopk.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.workload.load.BodyEncoder;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** Posts consecutive parts of one seeded stream as combined log lines, and keeps the time of each batch. Thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // BodyEncoder allocates its buffer.
final class RecordLoad {
    static final int BATCH_SIZE = 1000;

    private static final int CONNECTION_COUNT = 16;

    private final URI site;
    private final Workload workload;
    private final Hosts hosts;
    private final byte[][] linePrefixes;
    private final List<Long> batchTimesMs = Collections.synchronizedList(new ArrayList<>());
    private final Recorder latencyMicros = new Recorder(3);
    private final LongAdder retryCount = new LongAdder();

    RecordLoad(URI site, Workload workload, Hosts hosts) {
        this.site = site;
        this.workload = workload;
        this.hosts = hosts;
        linePrefixes = IntStream.range(0, Math.max(1, hosts.getCount()))
                .mapToObj(host -> (Hosts.getName(host) + " ").getBytes(US_ASCII))
                .toArray(byte[][]::new);
    }

    /** Measured from a batch's scheduled time, so that a stall delays later batches too. */
    Recorder getLatencyMicros() {
        return latencyMicros;
    }

    Workload getWorkload() {
        return workload;
    }

    long takeRetryCount() {
        return retryCount.sumThenReset();
    }

    long getSentEventCount() {
        return (long) BATCH_SIZE * batchTimesMs.size();
    }

    /** Compiles the encoder, so that a site's first seconds do not share the cores with this process's compiler. */
    void warmUp() {
        var encoder = new Encoder();
        for (int batch = 0; batch < CONNECTION_COUNT * CONNECTION_COUNT; batch++) {
            encoder.encodeBatch((long) batch * BATCH_SIZE, 0);
        }
    }

    /** Sends {@code eventCount} events. The first is due at {@code startNanos}. With a {@code rate} of 0, all are. */
    void sendEvents(long eventCount, int rate, long startNanos) throws InterruptedException, ExecutionException {
        long firstPosition = getSentEventCount();
        var remainingCount = new AtomicLong(eventCount);
        Callable<Void> producer = () -> {
            var encoder = new Encoder();
            try (var connection = new ProducerConnection(site, BodyForm.COMBINED, workload.getKeyFormat())) {
                while (remainingCount.getAndAdd(-BATCH_SIZE) > 0) {
                    long timeMs = System.currentTimeMillis() / 1000 * 1000;
                    long position = takePosition(timeMs);
                    connection.prepareRequest(encoder.encodeBatch(position, timeMs));
                    long offsetNanos = rate == 0 ? 0 : (long) ((double) (position - firstPosition) * 1e9 / rate);
                    sendWhenDue(connection, startNanos + offsetNanos);
                }
            }
            return null;
        };
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            long connectionCount = Math.min(CONNECTION_COUNT, eventCount / BATCH_SIZE);
            for (Future<Void> result : threads.invokeAll(Collections.nCopies((int) connectionCount, producer))) {
                result.get();
            }
        } finally {
            threads.shutdown();
        }
    }

    /** Returns the indexes of the batches in a window from {@code startMs}. */
    BitSet selectBatches(long startMs) {
        var batches = new BitSet();
        for (int index = 0; index < batchTimesMs.size(); index++) {
            batches.set(index, batchTimesMs.get(index) >= startMs);
        }
        return batches;
    }

    Recount recountBatches(BitSet batches) {
        var recount = new Recount(workload);
        batches.stream().forEach(index -> recount.addEvents((long) index * BATCH_SIZE, (index + 1L) * BATCH_SIZE));
        return recount;
    }

    private synchronized long takePosition(long timeMs) {
        batchTimesMs.add(timeMs);
        return getSentEventCount() - BATCH_SIZE;
    }

    private void sendWhenDue(ProducerConnection connection, long dueNanos) throws IOException {
        while (System.nanoTime() < dueNanos) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        retryCount.add(connection.sendBatch());
        latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
    }

    /** Puts the host before each line. */
    private final class Encoder {
        final SiteStream stream = workload.openStream(0);
        final BodyEncoder lineEncoder = new BodyEncoder(workload, 0, stream);
        final int[] keyIds = new int[BATCH_SIZE];
        final ByteArrayOutputStream body = new ByteArrayOutputStream();

        ByteArrayOutputStream encodeBatch(long position, long timeMs) {
            ByteBuffer lines = lineEncoder.encodeEvents(position, BATCH_SIZE, timeMs);
            byte[] bytes = lines.array();
            stream.readKeyIds(position, keyIds, BATCH_SIZE);
            body.reset();
            for (int index = 0, start = 0, end = 0; index < BATCH_SIZE; index++, start = ++end) {
                while (bytes[end] != '\n') {
                    end++;
                }
                long objectId = keyIds[index] == SiteStream.SINGLE_USE ? -position - index : keyIds[index];
                body.writeBytes(linePrefixes[hosts.findHost(objectId)]);
                body.write(bytes, start, end + 1 - start);
            }
            return body;
        }
    }
}
