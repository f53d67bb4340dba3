package io.edgetopk.benchmarks.replay;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.benchmarks.wan.LogRecorder;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures what every replica does with the log, without Raft and the network: decoding, verifying and publishing. */
@Command(
        name = "replay-benchmark",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Records the replicated log of a scenario, and applies it in this process. Every proved answer must"
                        + " equal the recorded one, which was checked against the true counts.")
public final class ReplayBenchmark implements Callable<Integer> {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    @Mixin
    private LogRecorder recorder = new LogRecorder();

    @Option(names = "--log", description = "Reads the log from this file, or records it there if the file is missing.")
    private @Nullable Path logFile;

    @Option(names = "--copies", description = "How many sites replay the reports of each recorded one.")
    private int copyCount = 1;

    @Option(names = "--measured-seconds", description = "The last seconds of the log that are measured.")
    private int measuredSeconds = 60;

    @Option(names = "--snapshot-seconds", description = "The seconds of the log between snapshots, on another thread.")
    private int snapshotSeconds = 15;

    @Spec
    private CommandSpec command;

    /** What the process has used so far. */
    private record Usage(long processCpuNanos, long threadCpuNanos, long allocatedBytes, long pauseMs, long wallNanos) {
        static final Usage NONE = new Usage(0, 0, 0, 0, 0);

        /** Java threads exclude the compiler and the collector. */
        static Usage sample() {
            long[] threadIds = THREADS.getAllThreadIds();
            return new Usage(
                    SYSTEM.getProcessCpuTime(),
                    Arrays.stream(THREADS.getThreadCpuTime(threadIds)).sum(),
                    Arrays.stream(THREADS.getThreadAllocatedBytes(threadIds)).sum(),
                    ManagementFactory.getGarbageCollectorMXBeans().stream()
                            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                            .sum(),
                    System.nanoTime());
        }

        Usage add(Usage other, int sign) {
            return new Usage(
                    processCpuNanos + sign * other.processCpuNanos,
                    threadCpuNanos + sign * other.threadCpuNanos,
                    allocatedBytes + sign * other.allocatedBytes,
                    pauseMs + sign * other.pauseMs,
                    wallNanos + sign * other.wallNanos);
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReplayBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        List<RecordedEntry> log = loadLog();
        long baseHeapBytes = measureLiveHeapBytes();
        CoordinatorProtocol replica = createReplica();
        replayLog(log, replica);
        printLine(
                "Peak resident %.0f MB; live heap %.0f MB",
                new ProcessUsage(ProcessHandle.current().pid()).getPeakResidentBytes() / 1e6,
                (measureLiveHeapBytes() - baseHeapBytes) / 1e6);
        measureSnapshot(replica);
        return 0;
    }

    private List<RecordedEntry> loadLog() throws IOException {
        if (logFile != null && Files.exists(logFile)) {
            BitReader reader = new BitReader(Files.readAllBytes(logFile));
            return reader.readList(() -> RecordedEntry.read(reader));
        }
        List<RecordedEntry> log = new ArrayList<>();
        Map<String, Long> provedAtMs = new HashMap<>();
        recorder.recordLog((entry, protocol) -> {
            List<RecordedEntry.Proof> proofs = new ArrayList<>();
            protocol.getRankings().forEach((name, status) -> {
                Answer answer = status.answer();
                if (answer != null
                        && !Objects.equals(provedAtMs.put(name, answer.asOfEpochMs()), answer.asOfEpochMs())) {
                    proofs.add(RecordedEntry.Proof.of(name, answer));
                }
            });
            log.add(new RecordedEntry(entry.stamp(), entry.command(), proofs));
        });
        if (logFile != null) {
            BitWriter writer = new BitWriter();
            writer.writeList(log, entry -> entry.write(writer));
            Files.write(logFile, writer.toByteArray());
        }
        return log;
    }

    private void replayLog(List<RecordedEntry> log, CoordinatorProtocol replica) {
        long startMs = log.get(log.size() - 1).stamp().epochMs() - 1000L * measuredSeconds;
        Usage usage = Usage.NONE;
        double appliedEntryCount = 0;
        long proofCount = 0;
        long logBytes = 0;
        long maxEntryCount = 0;
        SiteCopier copier = new SiteCopier(copyCount);
        CompletableFuture<Void> snapshot = CompletableFuture.completedFuture(null);
        long snapshotAtMs = log.get(0).stamp().epochMs();
        Iterator<RecordedEntry> entries = log.stream()
                .flatMap(entry -> copier.copyEntry(entry, replica.getCatalog()).stream())
                .iterator();
        while (entries.hasNext()) {
            RecordedEntry entry = entries.next();
            Usage before = Usage.sample();
            replica.handleCommitted(entry.stamp(), entry.command(), 0);
            if (entry.stamp().epochMs() >= snapshotAtMs + 1000L * snapshotSeconds) {
                snapshotAtMs = entry.stamp().epochMs();
                snapshot.join();
                Stream<byte[]> chunks = replica.captureSnapshot();
                snapshot = CompletableFuture.runAsync(() -> chunks.forEach(chunk -> {}));
            }
            if (entry.stamp().epochMs() > startMs) {
                usage = usage.add(Usage.sample(), 1).add(before, -1);
                logBytes += entry.command().length;
                appliedEntryCount += countAppliedEntries(entry, replica);
            }
            maxEntryCount = Math.max(maxEntryCount, replica.getStatistics().trackedEntries());
            proofCount += checkProofs(entry, replica);
        }
        snapshot.join();
        printLine(
                "%d sites x %d rankings, %d entries (at most %d); %d proofs checked; %.0f kB of log a second",
                replica.getSites().size(),
                replica.getRankings().size(),
                replica.getStatistics().trackedEntries(),
                maxEntryCount,
                proofCount,
                logBytes / 1e3 / measuredSeconds);
        printLine(
                "For each entry of a reported certificate: %.1f CPU ns (%.1f without the collector and the compiler),"
                        + " %.1f allocated bytes",
                usage.processCpuNanos() / appliedEntryCount,
                usage.threadCpuNanos() / appliedEntryCount,
                usage.allocatedBytes() / appliedEntryCount);
        printLine(
                "For each second of the log: %.3f cores, %.0f ms elapsed, of which %.1f ms in pauses",
                usage.processCpuNanos() / 1e9 / measuredSeconds,
                usage.wallNanos() / 1e6 / measuredSeconds,
                (double) usage.pauseMs() / measuredSeconds);
    }

    /** Returns the number of entries in the certificates that {@code entry} has replaced. */
    private static long countAppliedEntries(RecordedEntry entry, CoordinatorProtocol replica) {
        if (!(CommandCodec.decode(entry.command()) instanceof Batch batch)) {
            return 0;
        }
        Map<Integer, String> names = new HashMap<>();
        replica.getCatalog().listRankings().forEach(ranking -> names.put(ranking.id(), ranking.name()));
        return batch.updates().stream()
                .flatMap(update -> update instanceof Certify certify
                        ? certify.certificates().stream()
                                .filter(next -> names.containsKey(next.rankingId()))
                                .flatMap(next -> replica
                                        .getCertificate(
                                                Objects.requireNonNull(names.get(next.rankingId())), update.siteId())
                                        .stream())
                        : null)
                .mapToLong(certificate -> certificate.entries().size())
                .sum();
    }

    private static int checkProofs(RecordedEntry entry, CoordinatorProtocol replica) {
        Map<String, RankingStatus> rankings = entry.proofs().isEmpty() ? Map.of() : replica.getRankings();
        for (RecordedEntry.Proof expected : entry.proofs()) {
            Answer answer =
                    Objects.requireNonNull(rankings.get(expected.rankingName())).answer();
            if (answer == null || !expected.equals(RecordedEntry.Proof.of(expected.rankingName(), answer))) {
                throw new IllegalStateException(
                        "ranking=" + expected.rankingName() + " differs from the recorded answer at " + entry.stamp());
            }
        }
        return entry.proofs().size();
    }

    private void measureSnapshot(CoordinatorProtocol replica) {
        long startNanos = System.nanoTime();
        Stream<byte[]> captured = replica.captureSnapshot();
        long capturedNanos = System.nanoTime();
        List<byte[]> chunks = captured.toList();
        long encodedNanos = System.nanoTime();
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        chunks.forEach(joined::writeBytes);
        byte[] snapshot = joined.toByteArray();
        CoordinatorProtocol restored = createReplica();
        long restoreStartNanos = System.nanoTime();
        restored.restoreSnapshot(snapshot);
        long restoredNanos = System.nanoTime();
        if (!Arrays.equals(restored.createSnapshot(), snapshot)) {
            throw new IllegalStateException("the restored replica has another snapshot");
        }
        printLine(
                "Snapshot of %.1f MB: %.0f ms on the protocol thread, %.0f ms to encode, %.0f ms to restore",
                snapshot.length / 1e6,
                (capturedNanos - startNanos) / 1e6,
                (encodedNanos - capturedNanos) / 1e6,
                (restoredNanos - restoreStartNanos) / 1e6);
    }

    /** The log has the settings that take effect. The tasks run as in the server. */
    private static CoordinatorProtocol createReplica() {
        return new CoordinatorProtocol(
                new CoordinatorSettings(1, false, 1),
                tasks -> tasks.parallelStream().forEach(Runnable::run));
    }

    private static long measureLiveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private void printLine(String format, Object... values) {
        command.commandLine().getOut().println(String.format(Locale.ROOT, format, values));
    }
}
