package io.edgetopk.site;

import io.edgetopk.transport.http.HttpSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * The settings of a {@link MirrorServer}.
 *
 * @param mirrorId {@code SITE.NAME}, as in the certificate
 * @param siteListenAddress where the site connects
 */
public record MirrorServerSettings(
        String mirrorId,
        Path dataDirectory,
        Path tlsDirectory,
        InetSocketAddress siteListenAddress,
        HttpSettings http) {}
