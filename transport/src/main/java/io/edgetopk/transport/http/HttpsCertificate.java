package io.edgetopk.transport.http;

import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.Reloadable;
import io.edgetopk.transport.tls.CertifiedKey;
import io.edgetopk.transport.tls.NodeCredentials;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.util.List;

/** The certificate of an HTTPS server, and its TLS context. */
record HttpsCertificate(CertifiedKey key, SslContext context) {
    /** Loads {@code files}, and adds their metrics. An expired certificate does not replace the one in force. */
    static Reloadable<HttpsCertificate> load(HttpSettings.HttpsFiles files, Metrics metrics) throws IOException {
        var certificate = new Reloadable<>(
                List.of(files.certificateFile(), files.keyFile()),
                () -> create(CertifiedKey.load(files.certificateFile(), files.keyFile())),
                current -> create(loadChangedKey(files, current.key)));
        CertifiedKey.registerMetrics(metrics, "https", () -> certificate.get().key);
        certificate.registerMetrics(metrics, "https");
        return certificate;
    }

    private static CertifiedKey loadChangedKey(HttpSettings.HttpsFiles files, CertifiedKey currentKey)
            throws IOException {
        if (files.tlsDirectory().isPresent()) {
            return NodeCredentials.loadRenewedKey(files.tlsDirectory().get(), currentKey);
        }
        CertifiedKey key = CertifiedKey.load(files.certificateFile(), files.keyFile());
        key.checkValidity(files.certificateFile());
        return key;
    }

    private static HttpsCertificate create(CertifiedKey key) throws IOException {
        return new HttpsCertificate(
                key,
                SslContextBuilder.forServer(key.privateKey(), key.chain())
                        .protocols("TLSv1.3", "TLSv1.2")
                        .build());
    }
}
