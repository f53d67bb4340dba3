package io.edgetopk.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Credentials, timeouts and a connection pool. Immutable; clients that share an instance share its connections. */
public final class ClientOptions {
    /** A retry timeout that never expires. */
    public static final Duration UNLIMITED = ChronoUnit.CENTURIES.getDuration();

    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** Connections are reused only among requests with the same factory. */
    final @Nullable SSLSocketFactory socketFactory;

    final @Nullable String token;
    final @Nullable Duration requestTimeout;
    final Duration retryTimeout;
    final Consumer<IOException> retryListener;
    private final @Nullable SSLContext sslContext;
    private @Nullable HttpClient httpClient;

    private ClientOptions(Builder builder) {
        sslContext = builder.sslContext;
        socketFactory = sslContext == null ? null : sslContext.getSocketFactory();
        token = builder.token;
        requestTimeout = builder.requestTimeout;
        retryTimeout = builder.retryTimeout;
        retryListener = builder.retryListener;
    }

    /** Creating it loads the default trust store, which the clients of a site do not need for plain HTTP. */
    synchronized HttpClient getHttpClient() {
        if (httpClient == null) {
            HttpClient.Builder http =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
            httpClient = (sslContext == null ? http : http.sslContext(sslContext)).build();
        }
        return httpClient;
    }

    /** Returns options with no token, the JVM's trust store and the default timeouts. */
    public static ClientOptions createDefault() {
        return builder().build();
    }

    public static Builder builder() {
        return new Builder();
    }

    public static final class Builder {
        private @Nullable String token;
        private @Nullable SSLContext sslContext;
        private @Nullable Duration requestTimeout;
        private Duration retryTimeout = Duration.ofSeconds(30);
        private Consumer<IOException> retryListener = failure -> {};

        private Builder() {}

        /** Sends {@code token} as a bearer token. */
        public Builder token(String token) {
            if (!token.matches("\\p{Graph}+")) {
                throw new IllegalArgumentException("token must be one word of printable ASCII characters");
            }
            this.token = token;
            return this;
        }

        /** Trusts the certificates in the PEM file {@code caFile}, and no others. */
        public Builder caFile(Path caFile) throws IOException {
            try (InputStream input = Files.newInputStream(caFile)) {
                KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
                store.load(null, null);
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                    store.setCertificateEntry("ca" + store.size(), certificate);
                }
                if (store.size() == 0) {
                    throw new IOException("CA file " + caFile + " has no certificate");
                }
                var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
                trust.init(store);
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, trust.getTrustManagers(), null);
                return sslContext(context);
            } catch (GeneralSecurityException e) {
                throw new IOException("CA file " + caFile + " is not a PEM certificate", e);
            }
        }

        public Builder sslContext(SSLContext sslContext) {
            this.sslContext = sslContext;
            return this;
        }

        /**
         * Limits one attempt. The default is 3 s for {@link TopKReader}, and 30 s for the other clients. Only that doubles when
         * a large batch times out, up to 30 s for each 64 KiB.
         */
        public Builder requestTimeout(Duration requestTimeout) {
            if (requestTimeout.isNegative() || requestTimeout.isZero()) {
                throw new IllegalArgumentException("requestTimeout=" + requestTimeout + " must be positive");
            }
            this.requestTimeout = requestTimeout;
            return this;
        }

        /** Limits the time for which a call is retried. Each URL is tried at least once. The default is 30 s. */
        public Builder retryTimeout(Duration retryTimeout) {
            this.retryTimeout = retryTimeout;
            return this;
        }

        /** Calls {@code retryListener} with each failure that is followed by a retry. */
        public Builder retryListener(Consumer<IOException> retryListener) {
            this.retryListener = retryListener;
            return this;
        }

        public ClientOptions build() {
            return new ClientOptions(this);
        }
    }
}
