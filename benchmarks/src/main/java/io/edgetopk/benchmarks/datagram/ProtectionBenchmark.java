package io.edgetopk.benchmarks.datagram;

import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.datagram.LinkEnd;
import io.edgetopk.protocol.datagram.SiteEnd;
import io.edgetopk.simulator.network.WireCost;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Compares the product's protection of datagrams with the JDK's DTLS 1.2, in memory. The only argument is a directory
 * for certificates. CPU times are those of both ends together.
 */
public final class ProtectionBenchmark {
    private static final int REPORT_BYTES = 14;
    private static final int SESSION_COUNT = 300;
    private static final int REPORT_COUNT = 300_000;

    /** The kind, acknowledgement and sequence, which DTLS would carry inside its record. */
    private static final int LINK_HEADER_BYTES = 2;

    private ProtectionBenchmark() {}

    /** Both ends of one session. Each method returns the IP bytes that it has sent. */
    private interface Session {
        long connect() throws SSLException;

        long sendReport() throws SSLException;
    }

    private interface SessionFactory {
        Session createSession();
    }

    public static void main(String[] arguments) throws IOException, GeneralSecurityException {
        SSLContext site = createContext(Path.of(arguments[0]), NodeRole.SITE, NodeRole.COORDINATOR);
        SSLContext coordinator = createContext(Path.of(arguments[0]), NodeRole.COORDINATOR, NodeRole.SITE);
        for (int run = 0; run < 4; run++) { // The first is the warm-up.
            measure("AES-GCM with offered keys", OfferedKeySession::new);
            for (String cipher : List.of("CHACHA20_POLY1305_SHA256", "AES_128_GCM_SHA256")) {
                measure("DTLS " + cipher, () -> new DtlsSession(site, coordinator, "TLS_ECDHE_ECDSA_WITH_" + cipher));
            }
        }
    }

    private static void measure(String name, SessionFactory factory) throws SSLException {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<Session> sessions = new ArrayList<>();
        long setupBytes = 0;
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(factory.createSession());
            setupBytes += sessions.get(index).connect();
        }
        long connectedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long reportBytes = 0;
        for (int index = 0; index < REPORT_COUNT; index++) {
            reportBytes += sessions.get(index % SESSION_COUNT).sendReport();
        }
        long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        System.out.printf(
                Locale.ROOT,
                "%-30s set-up: %5d B, %6.0f us; report of %d B: %d B, %.1f us%n",
                name,
                setupBytes / SESSION_COUNT,
                (connectedNanos - startNanos) / 1e3 / SESSION_COUNT,
                REPORT_BYTES,
                reportBytes / REPORT_COUNT,
                (endNanos - connectedNanos) / 1e3 / REPORT_COUNT);
    }

    private static SSLContext createContext(Path directory, NodeRole role, NodeRole peerRole)
            throws IOException, GeneralSecurityException {
        var identity = new NodeIdentity(role, role.toString());
        CertificateAuthority.openOrCreate(directory).issueCertificate(identity, directory.resolve(identity.id()));
        NodeCredentials credentials = NodeCredentials.load(directory.resolve(identity.id()), identity);
        SSLContext context = SSLContext.getInstance("DTLSv1.2");
        context.init(
                new KeyManager[] {credentials.createKeyManager()},
                new TrustManager[] {credentials.createTrustManager(peerRole)},
                null);
        return context;
    }

    private static final class OfferedKeySession implements Session {
        /** About as often as a heartbeat, the coordinator sends a frame, which acknowledges the reports. */
        private static final int REPORTS_PER_ACKNOWLEDGEMENT = 7;

        private final CoordinatorEnd coordinator = new CoordinatorEnd(0, new SecureRandom());
        private final SiteEnd site = new SiteEnd(true, () -> false);
        private long nowMs;

        @Override
        public long connect() {
            coordinator.expectFrame(0, nowMs);
            return transfer(coordinator, site)
                    + transfer(site, coordinator)
                    + transfer(coordinator, site)
                    + transfer(site, coordinator);
        }

        @Override
        public long sendReport() {
            if (++nowMs % REPORTS_PER_ACKNOWLEDGEMENT == 0) {
                coordinator.sendFrame(new byte[1], Delivery.ROUTINE, Integer.MAX_VALUE, nowMs);
                transfer(coordinator, site);
            }
            site.sendFrame(new byte[REPORT_BYTES], Delivery.ROUTINE, Integer.MAX_VALUE, nowMs);
            return transfer(site, coordinator);
        }

        private long transfer(LinkEnd source, LinkEnd destination) {
            LinkEnd.Output output = source.takeOutput();
            long byteCount = 0;
            for (byte[] datagram : output.datagrams()) {
                destination.handleDatagram(datagram, nowMs);
                byteCount += WireCost.DATAGRAM_HEADER_BYTES + (long) datagram.length;
            }
            for (byte[] packet : output.streamWrites()) {
                destination.handleStreamPacket(packet, nowMs);
                byteCount += WireCost.getSenderBytes(packet.length) + WireCost.getAckBytes(packet.length);
            }
            return byteCount;
        }
    }

    private static final class DtlsSession implements Session {
        private static final ByteBuffer DATAGRAM = ByteBuffer.allocate(1 << 15);
        private static final ByteBuffer PLAINTEXT = ByteBuffer.allocate(1 << 15);

        private final SSLEngine site;
        private final SSLEngine coordinator;

        DtlsSession(SSLContext siteContext, SSLContext coordinatorContext, String cipherSuite) {
            site = siteContext.createSSLEngine();
            site.setUseClientMode(true);
            site.setEnabledCipherSuites(new String[] {cipherSuite});
            coordinator = coordinatorContext.createSSLEngine();
            coordinator.setUseClientMode(false);
            coordinator.setNeedClientAuth(true);
        }

        @Override
        public long connect() throws SSLException {
            site.beginHandshake();
            coordinator.beginHandshake();
            long byteCount = 0;
            while (needsWrap(site) || needsWrap(coordinator)) {
                byteCount += needsWrap(site) ? transfer(site, coordinator, 0) : transfer(coordinator, site, 0);
            }
            return byteCount;
        }

        @Override
        public long sendReport() throws SSLException {
            long byteCount = transfer(site, coordinator, LINK_HEADER_BYTES + REPORT_BYTES);
            if (PLAINTEXT.position() != LINK_HEADER_BYTES + REPORT_BYTES) {
                throw new IllegalStateException("the report did not arrive: length=" + PLAINTEXT.position());
            }
            return byteCount;
        }

        private static boolean needsWrap(SSLEngine engine) throws SSLException {
            while (true) {
                switch (engine.getHandshakeStatus()) {
                    case NEED_TASK -> engine.getDelegatedTask().run();
                    case NEED_UNWRAP_AGAIN -> engine.unwrap(ByteBuffer.allocate(0), PLAINTEXT.clear());
                    default -> {
                        return engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
                    }
                }
            }
        }

        private static long transfer(SSLEngine source, SSLEngine destination, int length) throws SSLException {
            int byteCount =
                    source.wrap(ByteBuffer.allocate(length), DATAGRAM.clear()).bytesProduced();
            for (DATAGRAM.flip(); DATAGRAM.hasRemaining(); ) {
                if (destination.unwrap(DATAGRAM, PLAINTEXT.clear()).bytesConsumed() == 0 && needsWrap(destination)) {
                    break;
                }
            }
            return byteCount == 0 ? 0 : WireCost.DATAGRAM_HEADER_BYTES + (long) byteCount;
        }
    }
}
