package io.edgetopk.site;

import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.http.HttpSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The settings of a {@link SiteServer}.
 *
 * @param coordinators the site-link address of every coordinator replica
 * @param mirrors the site-link address of every mirror
 * @param httpThreadCount the threads that read and parse requests
 */
public record SiteServerSettings(
        SiteSettings protocol,
        Path dataDirectory,
        StoreSettings store,
        Path tlsDirectory,
        List<InetSocketAddress> coordinators,
        List<InetSocketAddress> mirrors,
        HttpSettings http,
        int httpThreadCount) {

    public static final int MAX_MIRROR_COUNT = 2;

    public SiteServerSettings {
        coordinators = List.copyOf(coordinators);
        if (coordinators.isEmpty() || Set.copyOf(coordinators).size() < coordinators.size()) {
            throw new IllegalArgumentException("coordinators must list each replica's address exactly once");
        }
        mirrors = List.copyOf(mirrors);
        if (mirrors.size() > MAX_MIRROR_COUNT || Set.copyOf(mirrors).size() < mirrors.size()) {
            throw new IllegalArgumentException("mirrors must list at most " + MAX_MIRROR_COUNT + " distinct addresses");
        }
        if (httpThreadCount < 1) {
            throw new IllegalArgumentException("httpThreadCount=" + httpThreadCount + " must be positive");
        }
    }
}
