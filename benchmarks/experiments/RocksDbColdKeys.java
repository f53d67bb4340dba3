import com.sun.management.OperatingSystemMXBean;
import io.edgetopk.workload.stream.KeyFormat;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.rocksdb.*;

/**
 * The cost of RocksDB as the store for cold keys: blind merges of distinct keys, then point reads.
 * Run: java -cp rocksdbjni.jar:edgetopk.jar RocksDbColdKeys.java DIRECTORY KEY_COUNT LEVEL|UNIVERSAL
 */
public final class RocksDbColdKeys {
    private static final KeyFormat KEYS =
            new Workload(WorkloadSettings.of(WorkloadKind.ZIPF, 1, 1000, 1000), 1, 100).getKeyFormat();
    private static final byte[] ONE = {1, 0, 0, 0, 0, 0, 0, 0};
    private static final byte[] LINE = new byte[KEYS.getMaxWriteLength()];

    public static void main(String[] args) throws Exception {
        int keyCount = Integer.parseInt(args[1]);
        RocksDB.loadLibrary();
        var options = new Options().setCreateIfMissing(true).setMergeOperator(new UInt64AddOperator())
                .setCompactionStyle(CompactionStyle.valueOf(args[2])).setCompressionType(CompressionType.NO_COMPRESSION);
        try (RocksDB database = RocksDB.open(options, args[0]); var writeOptions = new WriteOptions().setDisableWAL(true)) {
            long startCpuNanos = getCpuNanos();
            long startNanos = System.nanoTime();
            for (int start = 0; start < keyCount; start += 4000) {
                try (var batch = new WriteBatch()) {
                    for (int keyId = start; keyId < start + 4000; keyId++) {
                        batch.merge(getKey(keyId), ONE);
                    }
                    database.write(writeOptions, batch);
                }
            }
            System.out.printf("%s merge: %d CPU ns/key, %.0f keys/s%n", args[2],
                    (getCpuNanos() - startCpuNanos) / keyCount, keyCount / ((System.nanoTime() - startNanos) * 1e-9));
            Files.readAllLines(Path.of("/proc/self/io")).stream().filter(line -> line.startsWith("wchar")).forEach(System.out::println);
            var random = new SplittableRandom(1);
            startNanos = System.nanoTime();
            for (int i = 0; i < 100_000; i++) {
                if (!Arrays.equals(database.get(getKey(random.nextInt(keyCount))), ONE)) {
                    throw new IllegalStateException("a count is not 1");
                }
            }
            System.out.printf("%s get: %d ns%n", args[2], (System.nanoTime() - startNanos) / 100_000);
        }
    }

    private static byte[] getKey(int keyId) {
        return Arrays.copyOf(LINE, KEYS.writeLine(keyId, LINE, 0) - 1);
    }

    private static long getCpuNanos() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }
}
