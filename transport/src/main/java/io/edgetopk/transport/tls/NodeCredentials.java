package io.edgetopk.transport.tls;

import io.edgetopk.transport.Metrics;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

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
    public static final String DATAGRAM_LINK_PROTOCOL = "etk3";

    /** The same in releases 0.2 to 0.4, whose coordinators close the link of a later site without telling it why. */
    public static final String OLD_DATAGRAM_LINK_PROTOCOL = "etk2";

    private static final String PROTOCOL = "TLSv1.3";

    private final NodeIdentity identity;
    private final CertifiedKey key;
    private final X509TrustManager chainValidator;

    private NodeCredentials(Path directory) throws IOException, GeneralSecurityException {
        chainValidator = createChainValidator(PemFiles.readCertificates(directory.resolve(AUTHORITY_FILE)));
        key = CertifiedKey.load(directory.resolve(CERTIFICATE_FILE), directory.resolve(KEY_FILE));
        identity = NodeIdentity.fromCertificate(key.chain().get(0));
        key.chain().get(0).checkValidity();
    }

    /**
     * Loads {@code directory}.
     *
     * @throws IOException if a file is missing or malformed, or the certificate is expired or not for {@code expected}
     */
    public static NodeCredentials load(Path directory, NodeIdentity expected) throws IOException {
        try {
            var credentials = new NodeCredentials(directory);
            if (!credentials.identity.equals(expected)) {
                throw new CertificateException("it was issued to " + credentials.identity);
            }
            return credentials;
        } catch (GeneralSecurityException e) {
            throw new IOException(
                    directory.resolve(CERTIFICATE_FILE) + " is not valid for " + expected + ": " + e.getMessage(), e);
        }
    }

    public NodeIdentity getIdentity() {
        return identity;
    }

    public Instant getExpiryTime() {
        return key.getExpiryTime();
    }

    public void registerMetrics(Metrics metrics) {
        key.registerMetrics(metrics, "node");
    }

    /** Returns a key manager for TLS stacks other than this module's. */
    public KeyManager createKeyManager() {
        try {
            char[] password = {};
            KeyStore store = createEmptyKeyStore();
            store.setKeyEntry("node", key.privateKey(), password, key.chain().toArray(X509Certificate[]::new));
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, password);
            return factory.getKeyManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot create a key manager for " + identity, e);
        }
    }

    /** Returns a trust manager that accepts only this cluster's nodes with {@code peerRole}, under any host name. */
    public TrustManager createTrustManager(NodeRole peerRole) {
        return new RoleTrustManager(chainValidator, peerRole, certificate -> false);
    }

    public SslContext createServerContext(NodeRole clientRole, Predicate<PeerCertificate> isRevoked)
            throws SSLException {
        return SslContextBuilder.forServer(key.privateKey(), key.chain())
                .protocols(PROTOCOL)
                .applicationProtocolConfig(createAlpn(identity.role()))
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(new RoleTrustManager(chainValidator, clientRole, isRevoked))
                .build();
    }

    public SslContext createClientContext(NodeRole serverRole) throws SSLException {
        return SslContextBuilder.forClient()
                .protocols(PROTOCOL)
                .applicationProtocolConfig(createAlpn(serverRole))
                .keyManager(key.privateKey(), key.chain())
                .trustManager(createTrustManager(serverRole))
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private static ApplicationProtocolConfig createAlpn(NodeRole serverRole) {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                serverRole == NodeRole.COORDINATOR
                        ? List.of(DATAGRAM_LINK_PROTOCOL, OLD_DATAGRAM_LINK_PROTOCOL)
                        : List.of(MIRROR_LINK_PROTOCOL));
    }

    private static X509TrustManager createChainValidator(List<X509Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = createEmptyKeyStore();
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    private static KeyStore createEmptyKeyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        return store;
    }
}
