package io.edgetopk.transport.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents a node's current certificate, for a TLS stack whose context cannot be replaced. It ignores the issuers that a peer names,
 * because such a context names those of its start.
 */
final class CurrentKeyManager extends X509ExtendedKeyManager {
    private final Supplier<CertifiedKey> currentKey;

    /** By serial number. A handshake reads the chain and the key of one alias separately, and a reload can come between. */
    private final Map<String, CertifiedKey> keysByAlias = new ConcurrentHashMap<>();

    CurrentKeyManager(Supplier<CertifiedKey> currentKey) {
        this.currentKey = currentKey;
    }

    @Override
    public @Nullable String chooseClientAlias(
            String[] keyTypes, Principal @Nullable [] issuers, @Nullable Socket socket) {
        return chooseAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(
            String[] keyTypes, Principal @Nullable [] issuers, @Nullable SSLEngine engine) {
        return chooseAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal @Nullable [] issuers, @Nullable Socket socket) {
        return chooseAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(
            String keyType, Principal @Nullable [] issuers, @Nullable SSLEngine engine) {
        return chooseAlias(keyType);
    }

    @Override
    public String[] getClientAliases(String keyType, Principal @Nullable [] issuers) {
        return Stream.ofNullable(chooseAlias(keyType)).toArray(String[]::new);
    }

    @Override
    public String[] getServerAliases(String keyType, Principal @Nullable [] issuers) {
        return getClientAliases(keyType, issuers);
    }

    @Override
    public X509Certificate @Nullable [] getCertificateChain(String alias) {
        CertifiedKey key = keysByAlias.get(alias);
        return key == null ? null : key.chain().toArray(X509Certificate[]::new);
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
        CertifiedKey key = keysByAlias.get(alias);
        return key == null ? null : key.privateKey();
    }

    private @Nullable String chooseAlias(String... keyTypes) {
        CertifiedKey key = currentKey.get();
        if (!List.of(keyTypes).contains(key.privateKey().getAlgorithm())) {
            return null;
        }
        String alias = key.chain().get(0).getSerialNumber().toString();
        keysByAlias.put(alias, key);
        return alias;
    }
}
