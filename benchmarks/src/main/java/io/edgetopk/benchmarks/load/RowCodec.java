package io.edgetopk.benchmarks.load;

import io.edgetopk.workload.history.HistoryEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shortens a feeder's frequent entries to rows of numbers, which are relative to earlier entries of the file. Each end
 * of a file has one instance, and passes it every entry through {@link #advance}.
 *
 * <p>An acknowledgement is {@code [time difference, site, difference from the site's last event count, latency, age of the
 * events]}, with
 * the latency rounded up to 0.1 ms. One with unexpected positions has no row, and is written in full. WAN traffic is
 * the time difference and its other four fields, and a 0, so that the length tells the two apart.
 */
final class RowCodec {
    private static final int ACK_ROW_LENGTH = 5;
    private static final int TRAFFIC_ROW_LENGTH = 6;
    private static final long LATENCY_UNIT_US = 100;

    private final Map<Integer, HistoryEntry.Acknowledgement> lastAcks = new HashMap<>();
    private long lastTimeMs;

    /** Returns null if {@code entry} has no row. */
    long @Nullable [] encodeRow(HistoryEntry entry) {
        long elapsedMs = entry.timeMs() - lastTimeMs;
        if (entry instanceof HistoryEntry.WanTraffic traffic) {
            return new long[] {
                elapsedMs, traffic.durationMs(), traffic.messageCount(), traffic.byteCount(), traffic.eventBytes(), 0
            };
        }
        if (entry instanceof HistoryEntry.Acknowledgement ack) {
            HistoryEntry.Acknowledgement last = lastAcks.get(ack.site());
            if (last != null
                    && ack.first() == last.watermark() + 1
                    && ack.watermark() == last.watermark() + ack.eventCount()) {
                long latency = (ack.latencyUs() + LATENCY_UNIT_US - 1) / LATENCY_UNIT_US;
                return new long[] {
                    elapsedMs,
                    ack.site(),
                    ack.eventCount() - last.eventCount(),
                    latency,
                    ack.timeMs() - ack.eventTimeMs()
                };
            }
        }
        return null;
    }

    HistoryEntry decodeRow(long[] row) throws IOException {
        if (row.length == TRAFFIC_ROW_LENGTH) {
            return new HistoryEntry.WanTraffic(lastTimeMs + row[0], row[1], row[2], row[3], row[4]);
        }
        HistoryEntry.Acknowledgement last = row.length == ACK_ROW_LENGTH ? lastAcks.get((int) row[1]) : null;
        if (last == null) {
            throw new IOException("invalid row after time_ms=" + lastTimeMs);
        }
        int eventCount = last.eventCount() + (int) row[2];
        return new HistoryEntry.Acknowledgement(
                lastTimeMs + row[0],
                last.site(),
                last.watermark() + 1,
                last.watermark() + eventCount,
                eventCount,
                row[3] * LATENCY_UNIT_US,
                lastTimeMs + row[0] - row[4]);
    }

    void advance(HistoryEntry entry) {
        lastTimeMs = entry.timeMs();
        if (entry instanceof HistoryEntry.Acknowledgement ack) {
            lastAcks.put(ack.site(), ack);
        }
    }
}
