package io.edgetopk.simulator.network;

/** What crossed one direction of a host's access link since the start. */
public final class WireCounters {
    private long messageCount;
    private long payloadBytes;
    private long wireBytes;
    private long packetCount;
    private long datagramCount;
    private long datagramBytes;

    public long getMessageCount() {
        return messageCount;
    }

    /** Returns the bytes inside frames, without their length prefixes. */
    public long getPayloadBytes() {
        return payloadBytes;
    }

    /** Returns the bytes at the IP layer, with ACKs, retransmissions, handshakes and keepalive probes. */
    public long getWireBytes() {
        return wireBytes;
    }

    /** Returns the IP packets of both TCP and UDP. */
    public long getPacketCount() {
        return packetCount;
    }

    public long getDatagramCount() {
        return datagramCount;
    }

    /** Returns the part of {@link #getWireBytes()} that is UDP. */
    public long getDatagramBytes() {
        return datagramBytes;
    }

    void addDatagram(long byteCount) {
        datagramCount++;
        datagramBytes += byteCount;
    }

    void addMessage(int frameLength) {
        messageCount++;
        payloadBytes += frameLength;
    }

    void addWireBytes(long byteCount) {
        wireBytes += byteCount;
        packetCount += WireCost.getPacketCount(byteCount);
    }
}
