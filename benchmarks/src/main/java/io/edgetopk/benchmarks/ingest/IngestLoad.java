package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends every key once, then consecutive parts of one seeded stream, so that no request body is ever repeated. */
final class IngestLoad {
    private static final int CHUNK_SIZE = 4000;
    /** Lets the producers connect before the first batch is due. */
    private static final long START_DELAY_NANOS = 100_000_000;

    private final URI site;
    private final Workload workload;
    private final AtomicLong streamPosition = new AtomicLong();

    /**
     * The totals of one phase.
     *
     * @param latencyMicros from a batch's scheduled time if there is a rate, so that a stall delays later batches too
     */
    record Totals(long eventCount, long retryCount, double seconds, Histogram latencyMicros) {}

    IngestLoad(URI site, Workload workload) {
        this.site = site;
        this.workload = workload;
    }

    void sendEveryKey() throws IOException {
        int[] keyIds = new int[CHUNK_SIZE];
        try (var producer = new ProducerConnection(site, BodyForm.KEYS, workload.getKeyFormat())) {
            for (int start = 0; start < workload.getKeyIdLimit(); start += CHUNK_SIZE) {
                int firstId = start;
                // Multiplying by a large prime permutes the IDs, so that popular keys are not neighbours in memory.
                Arrays.setAll(keyIds, index -> (int) ((firstId + index) * 2_654_435_761L % workload.getKeyIdLimit()));
                producer.prepareBatch(keyIds, Math.min(CHUNK_SIZE, workload.getKeyIdLimit() - start));
                producer.sendBatch();
            }
        }
    }

    Totals runPhase(Scenario scenario, double seconds) throws InterruptedException, ExecutionException {
        List<SiteStream> streams = Stream.generate(() -> workload.openStream(0))
                .limit(scenario.connectionCount())
                .toList();
        var phase = new Phase(scenario, seconds);
        List<Callable<Void>> producers = new ArrayList<>();
        for (SiteStream stream : streams) {
            producers.add(() -> {
                phase.runProducer(stream);
                return null;
            });
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Void> producer : threads.invokeAll(producers)) {
                producer.get();
            }
        } finally {
            threads.shutdown();
        }
        return new Totals(
                phase.latencyMicros.getTotalCount() * scenario.batchSize(),
                phase.retryCount.sum(),
                (System.nanoTime() - phase.startNanos) * 1e-9,
                phase.latencyMicros);
    }

    long getSentEventCount() {
        return workload.getKeyIdLimit() + streamPosition.get();
    }

    /** Replays the stream, and throws unless {@code answer} has the true order and its bounds hold the true counts. */
    void checkRanking(TopK answer) {
        long[] counts = new long[workload.getKeyIdLimit()];
        Arrays.fill(counts, 1);
        SiteStream stream = workload.openStream(0);
        int[] keyIds = new int[CHUNK_SIZE];
        for (long position = 0; position < streamPosition.get(); position += CHUNK_SIZE) {
            int count = (int) Math.min(CHUNK_SIZE, streamPosition.get() - position);
            stream.readKeyIds(position, keyIds, count);
            Arrays.stream(keyIds, 0, count).forEach(keyId -> counts[keyId]++);
        }
        long minCount = Arrays.stream(counts)
                .sorted()
                .skip(counts.length - workload.getK())
                .findFirst()
                .orElseThrow();
        List<Integer> expected = IntStream.range(0, counts.length)
                .filter(keyId -> counts[keyId] >= minCount)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(keyId -> -counts[keyId])
                        .thenComparing(
                                keyId -> getKey(keyId).getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned))
                .toList();
        for (int index = 0; index < workload.getK(); index++) {
            TopK.Entry actual = answer.ranking().get(index);
            String key = getKey(expected.get(index));
            long count = counts[expected.get(index)];
            if (!actual.key().equals(key) || count < actual.countMin() || count > actual.countMax()) {
                throw new IllegalStateException("answer has " + actual + ", expected key=" + key + " count=" + count);
            }
        }
    }

    private String getKey(int keyId) {
        return workload.getKeyFormat().getKey(keyId);
    }

    private final class Phase {
        final Scenario scenario;
        final long startNanos;
        final long endNanos;
        final AtomicLong batchCount = new AtomicLong();
        final LongAdder retryCount = new LongAdder();
        final Histogram latencyMicros = new ConcurrentHistogram(TimeUnit.MINUTES.toMicros(10), 3);

        Phase(Scenario scenario, double seconds) {
            this.scenario = scenario;
            startNanos = System.nanoTime();
            endNanos = startNanos + (long) (seconds * 1e9);
        }

        void runProducer(SiteStream stream) throws IOException {
            int[] keyIds = new int[scenario.batchSize()];
            try (var producer = new ProducerConnection(site, scenario.form(), workload.getKeyFormat())) {
                while (System.nanoTime() < endNanos) {
                    stream.readKeyIds(streamPosition.getAndAdd(keyIds.length), keyIds, keyIds.length);
                    producer.prepareBatch(keyIds, keyIds.length);
                    long dueNanos = waitUntilDue();
                    retryCount.add(producer.sendBatch());
                    latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
                }
            }
        }

        private long waitUntilDue() {
            if (scenario.eventsPerSecond() == 0) {
                return System.nanoTime();
            }
            double intervalNanos = 1e9 * scenario.batchSize() / scenario.eventsPerSecond();
            long dueNanos = startNanos + START_DELAY_NANOS + (long) (batchCount.getAndIncrement() * intervalNanos);
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            return dueNanos;
        }
    }
}
