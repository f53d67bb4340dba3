package io.edgetopk.transport.link;

import io.edgetopk.transport.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** Traffic totals of a set of links. Bytes are counted at the sockets, so they include encryption and handshakes, but no IP, TCP or UDP header. */
public final class LinkCounters {
    final LongAdder messagesSent = new LongAdder();
    final LongAdder messagesReceived = new LongAdder();
    final LongAdder bytesSent = new LongAdder();
    final LongAdder bytesReceived = new LongAdder();
    final LongAdder datagramLinks = new LongAdder();
    private final LongAdder datagramsSent = new LongAdder();
    private final LongAdder datagramsReceived = new LongAdder();
    private final LongAdder datagramsRejected = new LongAdder();

    /** Returns the number of links that use datagrams now. */
    public long getDatagramLinkCount() {
        return datagramLinks.sum();
    }

    public long getMessagesSent() {
        return messagesSent.sum();
    }

    public long getMessagesReceived() {
        return messagesReceived.sum();
    }

    public long getBytesSent() {
        return bytesSent.sum();
    }

    public long getBytesReceived() {
        return bytesReceived.sum();
    }

    /** Adds {@code <prefix>_{messages,bytes,datagrams}_{sent,received}_total}, and two more about datagrams. */
    public void registerMetrics(Metrics metrics, String prefix) {
        metrics.addCounter(prefix + "_messages_sent", "Link messages sent.", messagesSent::sum);
        metrics.addCounter(prefix + "_messages_received", "Link messages received.", messagesReceived::sum);
        metrics.addCounter(prefix + "_bytes_sent", "Bytes written to link sockets, with TLS.", bytesSent::sum);
        metrics.addCounter(prefix + "_bytes_received", "Bytes read from link sockets, with TLS.", bytesReceived::sum);
        metrics.addCounter(prefix + "_datagrams_sent", "UDP datagrams sent.", datagramsSent::sum);
        metrics.addCounter(prefix + "_datagrams_received", "UDP datagrams accepted.", datagramsReceived::sum);
        metrics.addCounter(
                prefix + "_datagrams_rejected",
                "UDP datagrams that were repeated, old or not authentic.",
                datagramsRejected::sum);
        metrics.addGauge(prefix + "_datagram_links", "Links that carry reports over UDP.", datagramLinks::sum);
    }

    void countSentDatagram(int byteCount) {
        datagramsSent.increment();
        bytesSent.add(byteCount);
    }

    void countReceivedDatagram(int byteCount, boolean isAccepted) {
        (isAccepted ? datagramsReceived : datagramsRejected).increment();
        bytesReceived.add(isAccepted ? byteCount : 0);
    }
}
