package io.edgetopk.cli;

import io.edgetopk.site.MirrorServer;
import io.edgetopk.site.MirrorServerSettings;
import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mirror", description = "Run one mirror: keep a copy of a site's log on another machine.")
final class MirrorCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Option(
            names = "--site-listen",
            defaultValue = "127.0.0.1:7201",
            paramLabel = "HOST:PORT",
            description = "Address for the site's link, which is its --mirror. Default: ${DEFAULT-VALUE}.")
    private String siteListenAddress;

    @Mixin
    private HttpServerOptions httpOptions = new HttpServerOptions(7200);

    @Override
    public Integer call() throws IOException, InterruptedException {
        new MirrorServer(new MirrorServerSettings(
                        node.getId(),
                        node.getDataDirectory(),
                        node.getTlsDirectory(),
                        Addresses.parse(siteListenAddress),
                        httpOptions.createSettings(node.getTlsDirectory())))
                .run();
        return 0;
    }
}
