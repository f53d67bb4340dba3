package io.edgetopk.transport.http;

import io.edgetopk.transport.tls.NodeCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Where and how an HTTP server listens.
 *
 * @param allowsInsecure permits a non-loopback address without both HTTPS and tokens
 * @param hostNames the server's own DNS names, besides the host of {@code address}
 */
public record HttpSettings(
        InetSocketAddress address,
        Optional<HttpsFiles> https,
        AccessTokens tokens,
        boolean allowsInsecure,
        HttpLimits limits,
        List<String> hostNames) {

    public HttpSettings(
            InetSocketAddress address,
            Optional<HttpsFiles> https,
            AccessTokens tokens,
            boolean allowsInsecure,
            HttpLimits limits) {
        this(address, https, tokens, allowsInsecure, limits, List.of());
    }

    /**
     * A PEM certificate chain and its private key.
     *
     * @param tlsDirectory present if they are the node's own, so that a change which the node refuses is refused for HTTPS too
     */
    public record HttpsFiles(Path certificateFile, Path keyFile, Optional<Path> tlsDirectory) {
        public HttpsFiles(Path certificateFile, Path keyFile) {
            this(certificateFile, keyFile, Optional.empty());
        }

        public static HttpsFiles ofNode(Path tlsDirectory) {
            return new HttpsFiles(
                    tlsDirectory.resolve(NodeCredentials.CERTIFICATE_FILE),
                    tlsDirectory.resolve(NodeCredentials.KEY_FILE),
                    Optional.of(tlsDirectory));
        }
    }

    /** Returns settings for plain HTTP without tokens, which a server accepts on a loopback address only. */
    public static HttpSettings createPlain(InetSocketAddress address) {
        return new HttpSettings(address, Optional.empty(), AccessTokens.NONE, false, HttpLimits.DEFAULT);
    }

    public HttpSettings withLimits(HttpLimits newLimits) {
        return new HttpSettings(address, https, tokens, allowsInsecure, newLimits, hostNames);
    }

    public HttpSettings withHostNames(List<String> names) {
        return new HttpSettings(address, https, tokens, allowsInsecure, limits, names);
    }
}
