package io.edgetopk.benchmarks.load;

import io.edgetopk.workload.history.HistoryEntry;
import io.edgetopk.workload.load.RunClock;
import io.edgetopk.workload.load.Workers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The kernel's traffic counters of one network interface, on Linux. */
final class InterfaceCounters {
    private static final long SAMPLE_INTERVAL_MS = 1000;
    private static final int ETHERNET_ADDRESS_BYTES = 6;
    private static final int ETHERNET_HEADER_BYTES = 14;

    private final Path directory;
    private final int linkHeaderBytes;

    /** @param directory the interface's directory in {@code /sys/class/net} */
    InterfaceCounters(Path directory) throws IOException {
        this.directory = directory;
        linkHeaderBytes = readNumber("addr_len") == ETHERNET_ADDRESS_BYTES ? ETHERNET_HEADER_BYTES : 0;
    }

    /** Returns the bytes of the IP packets received and sent. */
    long readIpByteCount() throws IOException {
        long packetCount = readNumber("statistics/rx_packets") + readNumber("statistics/tx_packets");
        return readNumber("statistics/rx_bytes") + readNumber("statistics/tx_bytes") - linkHeaderBytes * packetCount;
    }

    void sampleUntilStopped(Workers workers, int siteCount, Consumer<HistoryEntry> history)
            throws IOException, InterruptedException {
        long previousMs = RunClock.getTimeMs();
        long previousByteCount = readIpByteCount();
        while (workers.sleepUntil(previousMs + SAMPLE_INTERVAL_MS)) {
            long nowMs = RunClock.getTimeMs();
            long byteCount = readIpByteCount();
            history.accept(
                    new HistoryEntry.IpTraffic(nowMs, nowMs - previousMs, siteCount, byteCount - previousByteCount));
            previousMs = nowMs;
            previousByteCount = byteCount;
        }
    }

    private long readNumber(String name) throws IOException {
        return Long.parseLong(Files.readString(directory.resolve(name)).strip());
    }
}
