package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.simulator.network.WireCost;
import java.util.Collections;
import java.util.Locale;
import java.util.Set;
import java.util.WeakHashMap;

/** Counts what the links send by path and cause: a type of message, a copy of one, or the link layer's own packets. */
final class PacketAttribution {
    private static final String WRITES = "writes ";
    private static final String BYTES = "written bytes ";
    private static final String PAYLOAD = "written payload ";

    private static final Set<String> DATA_KINDS = Set.of("DATA", "CONTINUED", "BULK");

    /** Arrays are equal only by identity. */
    private final Set<byte[]> sentFrames = Collections.newSetFromMap(new WeakHashMap<>());

    private final Totals sums = new Totals();

    void addPacket(String kind, byte[] frame, boolean isDatagram, int byteCount) {
        String cause = (isDatagram ? "UDP|" : "TLS|") + findCause(kind, frame);
        sums.add(WRITES + cause, 1);
        sums.add(PAYLOAD + cause, frame.length);
        long ipBytes = isDatagram
                ? WireCost.DATAGRAM_HEADER_BYTES + byteCount
                : WireCost.getSenderBytes(byteCount) + WireCost.getAckBytes(byteCount);
        sums.add(BYTES + cause, (double) ipBytes);
    }

    void copyTo(Totals totals) {
        sums.listSuffixes("").forEach(name -> totals.set(name, sums.get(name)));
    }

    static String format(RunResult result) {
        var table = new Table(
                Report.getTitle(result) + "packets per site and second", "path|cause|writes/s|payload B/s|IP B/s");
        double remainingRate = result.getSiteRate(Totals.IP_BYTES);
        for (String cause : result.getMeasuredTotals().listSuffixes(WRITES)) {
            double byteRate = result.getSiteRate(BYTES + cause);
            remainingRate -= byteRate;
            if (byteRate > 0) {
                table.addRow(
                        "%s|%.3f|%.1f|%.1f",
                        cause, result.getSiteRate(WRITES + cause), result.getSiteRate(PAYLOAD + cause), byteRate);
            }
        }
        table.addRow("TCP|keepalives, handshakes, retransmissions|-|-|%.1f", remainingRate);
        return table.format();
    }

    private String findCause(String kind, byte[] frame) {
        boolean isData = DATA_KINDS.contains(kind);
        if (!isData || frame.length == 0) {
            return isData ? "heartbeat" : kind.toLowerCase(Locale.ROOT);
        }
        return getTypeName(frame) + (sentFrames.add(frame) ? "" : ", repeated");
    }

    private static String getTypeName(byte[] frame) {
        if (BackupCodec.isBackupFrame(frame)) {
            return "Backup " + BackupCodec.decode(frame).getClass().getSimpleName();
        }
        Message message = MessageCodec.decode(frame);
        if (message instanceof Message.Report report && !report.isTick()) {
            return report.rankings().isEmpty() ? "Report, empty" : "Report between ticks";
        }
        return message.getClass().getSimpleName();
    }
}
