package io.edgetopk.transport.tls;

import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.Reloadable;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * The contents of a node's TLS directory: the trusted authorities, the node's certificate and its key.
 *
 * <p>Netty's contexts use BoringSSL, which adds 22 bytes to a record. The JDK's provider, used on a platform without
 * the native library, adds 38 (journal/tls-provider.md).
 */
public final class NodeCredentials {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "node.crt";
    public static final String KEY_FILE = "node.key";

    /** The ALPN name of links to a mirror. It tells a link port from a Raft or HTTPS port with the same certificate. */
    public static final String MIRROR_LINK_PROTOCOL = "etk1";

    /** The ALPN name of links to a coordinator, which can also use datagrams. */
    public static final String DATAGRAM_LINK_PROTOCOL = "etk4";

    /** The same in releases 0.5, and 0.2 to 0.4, whose coordinators close the link of a later site without telling it why. */
    public static final List<String> OLD_DATAGRAM_LINK_PROTOCOLS = List.of("etk3", "etk2");

    private static final String PROTOCOL = "TLSv1.3";

    private final NodeIdentity identity;
    private final Reloadable<TlsDirectory> contents;

    private NodeCredentials(NodeIdentity identity, Reloadable<TlsDirectory> contents) {
        this.identity = identity;
        this.contents = contents;
    }

    /**
     * Loads {@code directory}.
     *
     * @throws IOException if a file is missing or malformed, or the certificate is expired or not for {@code expected}
     */
    public static NodeCredentials load(Path directory, NodeIdentity expected) throws IOException {
        List<Path> files = Stream.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)
                .map(directory::resolve)
                .toList();
        return new NodeCredentials(
                expected,
                new Reloadable<>(
                        files,
                        () -> TlsDirectory.load(directory, expected),
                        current -> TlsDirectory.reload(directory, expected)));
    }

    /** Returns the key in {@code directory}, or throws if the node that has {@code currentKey} would refuse to reload it. */
    public static CertifiedKey loadRenewedKey(Path directory, CertifiedKey currentKey) throws IOException {
        try {
            return TlsDirectory.reload(
                            directory,
                            NodeIdentity.fromCertificate(currentKey.chain().get(0)))
                    .key();
        } catch (CertificateException e) {
            throw new IOException("the certificate in force is not a node's", e);
        }
    }

    /** Follows the changes of the directory until the result is closed. */
    public Reloadable.Polling startReloading() {
        return contents.startPolling();
    }

    /** {@code listener} runs after each change. A context that was created before it has the earlier certificate. */
    public void addReloadListener(Runnable listener) {
        contents.addListener(listener);
    }

    public NodeIdentity getIdentity() {
        return identity;
    }

    public X509Certificate getCertificate() {
        return getKey().chain().get(0);
    }

    public List<X509Certificate> getAuthorities() {
        return contents.get().authorities();
    }

    public Instant getExpiryTime() {
        return getKey().getExpiryTime();
    }

    /** Returns true if {@code peer} is valid now, by the current authorities. */
    public boolean trustsPeer(PeerCertificate peer) {
        return contents.get().trustsChain(peer.chain());
    }

    public void registerMetrics(Metrics metrics) {
        CertifiedKey.registerMetrics(metrics, "node", this::getKey);
        contents.registerMetrics(metrics, "node");
    }

    /** Returns a key manager for TLS stacks other than this module's. It follows a reload. */
    public KeyManager createKeyManager() {
        return new CurrentKeyManager(this::getKey);
    }

    /** Returns a trust manager that accepts only this cluster's nodes with {@code peerRole}, under any host name. It follows a reload. */
    public TrustManager createTrustManager(NodeRole peerRole) {
        return createTrustManager(peerRole, certificate -> false);
    }

    public SslContext createServerContext(NodeRole clientRole, Predicate<PeerCertificate> isRevoked)
            throws SSLException {
        CertifiedKey key = getKey();
        return SslContextBuilder.forServer(key.privateKey(), key.chain())
                .protocols(PROTOCOL)
                .applicationProtocolConfig(createAlpn(identity.role()))
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(createTrustManager(clientRole, isRevoked))
                .build();
    }

    public SslContext createClientContext(NodeRole serverRole) throws SSLException {
        CertifiedKey key = getKey();
        return SslContextBuilder.forClient()
                .protocols(PROTOCOL)
                .applicationProtocolConfig(createAlpn(serverRole))
                .keyManager(key.privateKey(), key.chain())
                .trustManager(createTrustManager(serverRole))
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private CertifiedKey getKey() {
        return contents.get().key();
    }

    private TrustManager createTrustManager(NodeRole peerRole, Predicate<PeerCertificate> isRevoked) {
        return new RoleTrustManager(() -> contents.get().chainValidator(), peerRole, isRevoked);
    }

    private static ApplicationProtocolConfig createAlpn(NodeRole serverRole) {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                serverRole == NodeRole.COORDINATOR
                        ? Stream.concat(Stream.of(DATAGRAM_LINK_PROTOCOL), OLD_DATAGRAM_LINK_PROTOCOLS.stream())
                                .toList()
                        : List.of(MIRROR_LINK_PROTOCOL));
    }
}
