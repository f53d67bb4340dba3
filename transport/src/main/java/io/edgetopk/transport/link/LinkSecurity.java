package io.edgetopk.transport.link;

import io.edgetopk.transport.tls.NodeCredentials;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;

/**
 * The TLS context of a server's or a client's links, which follows the node's credentials, and what a reload means for the open links. Thread-safe.
 *
 * <p>A link whose peer is no longer trusted is closed. A client also replaces the links that have its earlier certificate, so that the servers
 * know the new one before they drop the earlier authority.
 */
final class LinkSecurity {
    interface ContextFactory {
        SslContext createContext() throws SSLException;
    }

    /** {@code tls} and the credentials from which it was created. */
    record Context(SslContext tls, X509Certificate certificate, List<X509Certificate> authorities) {}

    private final NodeCredentials credentials;
    private final ContextFactory factory;
    private final Map<Link, Context> contextsByLink = new ConcurrentHashMap<>();
    private volatile Context context;

    LinkSecurity(NodeCredentials credentials, ContextFactory factory) throws SSLException {
        this.credentials = credentials;
        this.factory = factory;
        context = createContext();
        credentials.addReloadListener(this::handleReload);
    }

    Context getContext() {
        return context;
    }

    /** Call it when a handshake with {@code used} has succeeded. A reload may have happened meanwhile. */
    void addLink(Link link, Context used) {
        contextsByLink.put(link, used);
        link.getChannel().closeFuture().addListener(closed -> contextsByLink.remove(link));
        reviewLink(link, used);
    }

    private void handleReload() {
        try {
            context = createContext();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
        contextsByLink.forEach(this::reviewLink);
    }

    private void reviewLink(Link link, Context used) {
        Context current = context;
        if (!current.authorities().equals(used.authorities()) && !credentials.trustsPeer(link.getPeerCertificate())) {
            link.close("its certificate is not valid by the reloaded " + NodeCredentials.AUTHORITY_FILE);
        } else if (used.tls().isClient() && !current.certificate().equals(used.certificate())) {
            link.getChannel().eventLoop().execute(() -> link.requestReplacement("this node has a new certificate"));
        }
    }

    private Context createContext() throws SSLException {
        return new Context(factory.createContext(), credentials.getCertificate(), credentials.getAuthorities());
    }
}
