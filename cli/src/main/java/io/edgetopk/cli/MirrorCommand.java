package io.edgetopk.cli;

import io.edgetopk.site.MirrorServer;
import io.edgetopk.site.MirrorServerSettings;
import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mirror", description = "Run one mirror: keep a copy of a site's log on another machine.")
final class MirrorCommand implements Callable<Integer> {
    @Option(
            names = "--id",
            required = true,
            paramLabel = "SITE.NAME",
            description = "The mirror's id, as in its certificate, such as s1.m1 for a mirror of site s1.")
    private String id;

    @Option(
            names = "--site-listen",
            defaultValue = "127.0.0.1:7201",
            paramLabel = "HOST:PORT",
            description = "Address for the site's link, which is its --mirror. Default: ${DEFAULT-VALUE}.")
    private String siteListenAddress;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1:7200",
            paramLabel = "HOST:PORT",
            description = "Address of the HTTP API, for status and metrics. Default: ${DEFAULT-VALUE}.")
    private String listenAddress;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Holds the copy of the log.")
    private Path dataDirectory;

    @Option(
            names = "--tls-dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds ca.crt, node.crt and node.key from 'edgetopk certs --mirror'.")
    private Path tlsDirectory;

    @Mixin
    private HttpServerOptions httpOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new MirrorServer(new MirrorServerSettings(
                        id,
                        dataDirectory,
                        tlsDirectory,
                        Addresses.parse(siteListenAddress),
                        httpOptions.createSettings(listenAddress, tlsDirectory)))
                .run();
        return 0;
    }
}
