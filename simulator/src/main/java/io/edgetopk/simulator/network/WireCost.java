package io.edgetopk.simulator.network;

import io.edgetopk.protocol.datagram.DatagramCodec;

/** The IP-layer cost of a frame over TLS 1.3, TCP with timestamps and IPv4, at an MTU of 1,500 bytes. */
public final class WireCost {
    /** An IPv4 header and a TCP header with the timestamp option. It is also the size of an ACK or a probe. */
    public static final int PACKET_HEADER_BYTES = 52;

    /** An IPv4 header and a UDP header. */
    public static final int DATAGRAM_HEADER_BYTES = 28;

    public static final int MAX_SEGMENT_BYTES = 1448;

    /** What each end sends in the TCP and mutual TLS handshakes, with EC certificates. */
    static final int HANDSHAKE_BYTES = 2_000;

    private static final int TLS_RECORD_OVERHEAD_BYTES = 22;
    private static final int MAX_TLS_RECORD_BYTES = 16_384;

    private WireCost() {}

    /** Returns the bytes that the sender of a frame transmits: length prefix, TLS records and packet headers. */
    public static long getSenderBytes(long frameLength) {
        return getStreamBytes(frameLength) + getSegmentCount(frameLength) * PACKET_HEADER_BYTES;
    }

    /** Returns the bytes that the receiver of a frame transmits: one ACK for two segments, never piggybacked. */
    public static long getAckBytes(long frameLength) {
        return divideRoundingUp(getSegmentCount(frameLength), 2) * PACKET_HEADER_BYTES;
    }

    /** Returns what a frame costs in both directions on a link with datagrams: one of those if it fits, or else TLS. */
    public static long getDatagramLinkBytes(long frameLength) {
        long datagramLength = DatagramCodec.OVERHEAD_BYTES + frameLength;
        return datagramLength <= DatagramCodec.MAX_DATAGRAM_BYTES
                ? DATAGRAM_HEADER_BYTES + datagramLength
                : getSenderBytes(frameLength + 1) + getAckBytes(frameLength + 1);
    }

    static long getPacketCount(long wireBytes) {
        return divideRoundingUp(wireBytes, MAX_SEGMENT_BYTES + PACKET_HEADER_BYTES);
    }

    static long getSegmentCount(long frameLength) {
        return divideRoundingUp(getStreamBytes(frameLength), MAX_SEGMENT_BYTES);
    }

    /** Returns the length of {@code value} as an unsigned varint. */
    public static int getVarintLength(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    private static long getStreamBytes(long frameLength) {
        long plaintextBytes = getVarintLength(frameLength) + frameLength;
        return plaintextBytes + divideRoundingUp(plaintextBytes, MAX_TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES;
    }

    private static long divideRoundingUp(long dividend, long divisor) {
        return (dividend + divisor - 1) / divisor;
    }
}
