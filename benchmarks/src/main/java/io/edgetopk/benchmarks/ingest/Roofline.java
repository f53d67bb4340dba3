package io.edgetopk.benchmarks.ingest;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.edgetopk.workload.stream.KeyFormat;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/**
 * The least work that counts a request body exactly: split it, then hash, find and increment each key.
 *
 * <p>It has no network, log, cut or growth. The table is sized in advance, the count is in the key's record, and the
 * cache misses of a group of events overlap. It shares no code with the site.
 */
final class Roofline {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final long MEASURED_CPU_NANOS = 5_000_000_000L;
    private static final int BATCH_SIZE = 4000;
    private static final int GROUP_SIZE = 250;
    /** A record is one word with {@code count << 16 | length}, then the key. */
    private static final int COUNT_SHIFT = 16;

    private static final long LOW_BITS = 0x0101010101010101L;

    private final Workload workload;
    /** {@code hash << 32 | record offset}, or 0. */
    private final long[] slots;

    private final byte[] arena;
    private final byte[] body;
    private final int[] starts = new int[GROUP_SIZE + 1];
    private final int[] hashes = new int[GROUP_SIZE];
    private final int[] records = new int[GROUP_SIZE];
    private int arenaSize = Long.BYTES;
    private long loadSum;

    private Roofline(Workload workload) {
        this.workload = workload;
        int keyCount = workload.getKeyIdLimit();
        slots = new long[4 * Integer.highestOneBit(keyCount)];
        arena = new byte
                [Math.multiplyExact(keyCount + 1, workload.getKeyFormat().getMaxWriteLength())];
        body = new byte[BATCH_SIZE * workload.getKeyFormat().getMaxWriteLength()];
    }

    /** Runs {@link #main} in a JVM with huge pages and without load barriers, which are the best settings for it. */
    static void runInNewJvm(long seed, int keyCount) throws IOException, InterruptedException {
        int exitCode = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-XX:+UseTransparentHugePages",
                        "-Xms2g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Roofline.class.getName(),
                        Long.toString(seed),
                        Integer.toString(keyCount))
                .inheritIO()
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("the roofline exited with code=" + exitCode);
        }
    }

    /** Takes the seed and the key count. */
    public static void main(String[] args) {
        Workload workload = IngestLoad.createWorkload(Long.parseLong(args[0]), Integer.parseInt(args[1]));
        System.out.printf(Locale.ROOT, "In-memory roofline: %,.0f events/CPU-s%n", measureRate(workload));
    }

    /** Returns events per CPU-second, without the time that generating them takes. */
    private static double measureRate(Workload workload) {
        var roofline = new Roofline(workload);
        int[] keyIds = new int[BATCH_SIZE];
        long eventCount = 0;
        for (; eventCount < workload.getKeyIdLimit(); eventCount += BATCH_SIZE) {
            long firstIndex = eventCount;
            Arrays.setAll(keyIds, index -> IngestLoad.permuteKeyId(firstIndex + index, workload));
            roofline.countBatch(keyIds);
        }
        SiteStream stream = workload.openStream(0);
        long position = 0;
        long cpuNanos = 0;
        for (; cpuNanos < MEASURED_CPU_NANOS; position += BATCH_SIZE) {
            stream.readKeyIds(position, keyIds, BATCH_SIZE);
            cpuNanos += roofline.countBatch(keyIds);
        }
        roofline.checkTotals(eventCount + position);
        return position / (cpuNanos * 1e-9);
    }

    /** Returns the CPU time in nanoseconds. */
    private long countBatch(int[] keyIds) {
        KeyFormat keys = workload.getKeyFormat();
        int length = 0;
        for (int keyId : keyIds) {
            length = keys.writeLine(keyId, body, length);
        }
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        for (starts[0] = 0; starts[0] < length; starts[0] = starts[GROUP_SIZE]) {
            hashLines();
            loadSlots();
            loadRecords();
            for (int i = 0; i < GROUP_SIZE; i++) {
                incrementKey(hashes[i], starts[i], starts[i + 1] - 1);
            }
        }
        return threads.getCurrentThreadCpuTime() - startNanos;
    }

    private void hashLines() {
        for (int i = 0; i < GROUP_SIZE; i++) {
            int end = findLineFeed(starts[i]);
            hashes[i] = (int) HASHER.hashBytesToLong(body, starts[i], end - starts[i]);
            starts[i + 1] = end + 1;
        }
    }

    private int findLineFeed(int start) {
        for (int offset = start; ; offset += Long.BYTES) {
            long word = (long) LONG.get(body, offset) ^ ('\n' * LOW_BITS);
            long zeroFlags = (word - LOW_BITS) & ~word & (LOW_BITS << 7);
            if (zeroFlags != 0) {
                return offset + Long.numberOfTrailingZeros(zeroFlags) / Byte.SIZE;
            }
        }
    }

    private void loadSlots() {
        long sum = 0;
        for (int hash : hashes) {
            sum += slots[hash & (slots.length - 1)];
        }
        loadSum += sum;
    }

    private void loadRecords() {
        for (int i = 0; i < GROUP_SIZE; i++) {
            records[i] = (int) slots[findSlotIndex(hashes[i], hashes[i])];
        }
        long sum = 0;
        for (int i = 0; i < GROUP_SIZE; i++) {
            sum += arena[records[i]] + arena[records[i] + Long.BYTES + starts[i + 1] - starts[i] - 2];
        }
        loadSum += sum;
    }

    /** Returns the first slot from {@code startIndex} that is empty or has {@code hash}. */
    private int findSlotIndex(int hash, int startIndex) {
        int index = startIndex & (slots.length - 1);
        while (slots[index] != 0 && (int) (slots[index] >> Integer.SIZE) != hash) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private void incrementKey(int hash, int start, int end) {
        for (int index = findSlotIndex(hash, hash); ; index = findSlotIndex(hash, index + 1)) {
            if (slots[index] == 0) {
                slots[index] = (long) hash << Integer.SIZE | arenaSize;
                LONG.set(arena, arenaSize, (long) (end - start));
                System.arraycopy(body, start, arena, arenaSize + Long.BYTES, end - start);
                arenaSize += Long.BYTES + end - start;
            }
            int record = (int) slots[index];
            long header = (long) LONG.get(arena, record);
            if (Arrays.equals(arena, record + Long.BYTES, record + Long.BYTES + (char) header, body, start, end)) {
                LONG.set(arena, record, header + (1L << COUNT_SHIFT));
                return;
            }
        }
    }

    private void checkTotals(long expectedEventCount) {
        var counts = Arrays.stream(slots)
                .filter(slot -> slot != 0)
                .map(slot -> (long) LONG.get(arena, (int) slot) >>> COUNT_SHIFT)
                .summaryStatistics();
        if (counts.getSum() != expectedEventCount || counts.getCount() != workload.getKeyIdLimit()) {
            throw new IllegalStateException("the roofline counted " + counts + " with loadSum=" + loadSum
                    + ", expected " + expectedEventCount + " events of " + workload.getKeyIdLimit() + " keys");
        }
    }
}
