package io.edgetopk.site;

import io.edgetopk.site.mirror.Connection;
import io.edgetopk.transport.link.Link;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A TLS link as a connection of the mirror protocol. */
record LinkConnection(Link link) implements Connection {
    /** A call into the mirror protocol. */
    interface ProtocolCall {
        void run() throws IOException;
    }

    /** Runs {@code call} where a checked exception cannot pass. The unchecked one ends the process. */
    static void runUnchecked(ProtocolCall call) {
        try {
            call.run();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use the data directory", e);
        }
    }

    @Override
    public void send(byte[] message) {
        link.send(message);
    }

    @Override
    public void close(String reason) {
        link.close(reason);
    }
}
