package io.edgetopk.transport.link;

import io.edgetopk.transport.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** Traffic totals of a set of links. Bytes are counted at the socket, so they include TLS records and handshakes. */
public final class LinkCounters {
    final LongAdder messagesSent = new LongAdder();
    final LongAdder messagesReceived = new LongAdder();
    final LongAdder bytesSent = new LongAdder();
    final LongAdder bytesReceived = new LongAdder();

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

    /** Adds {@code <prefix>_{messages,bytes}_{sent,received}_total}. */
    public void registerMetrics(Metrics metrics, String prefix) {
        metrics.addCounter(prefix + "_messages_sent", "Link messages sent.", messagesSent::sum);
        metrics.addCounter(prefix + "_messages_received", "Link messages received.", messagesReceived::sum);
        metrics.addCounter(prefix + "_bytes_sent", "Bytes written to link sockets, with TLS.", bytesSent::sum);
        metrics.addCounter(prefix + "_bytes_received", "Bytes read from link sockets, with TLS.", bytesReceived::sum);
    }
}
