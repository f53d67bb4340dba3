package io.edgetopk.simulator.network;

/** What crossed one direction of a host's access link since the start. */
public final class WireCounters {
    private long messageCount;
    private long payloadBytes;
    private long wireBytes;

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

    void addMessage(int frameLength) {
        messageCount++;
        payloadBytes += frameLength;
    }

    void addWireBytes(long byteCount) {
        wireBytes += byteCount;
    }
}
