package io.edgetopk.cli;

import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.site.HeapPacer;
import io.edgetopk.site.SiteServer;
import io.edgetopk.site.SiteServerSettings;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "site", description = "Run one site: save and count its events, and report to the coordinator.")
final class SiteCommand implements Callable<Integer> {
    private static final long STOP_TIMEOUT_MS = 1000;

    private static final int BYTES_PER_KILOBIT = 125;

    @Mixin
    private NodeOptions node;

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The --site-listen address of every coordinator replica.")
    private List<String> coordinators;

    @Option(
            names = "--mirror",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The --site-listen address of one or two mirrors. Without any, losing the disk loses events.")
    private List<String> mirrors = new ArrayList<>();

    @Option(
            names = "--memory-limit",
            converter = SizeConverter.class,
            paramLabel = "SIZE",
            description = "Resident memory at which cold keys move to disk. Default: 1GiB, or 60%% of a smaller"
                    + " machine or container.")
    private @Nullable Long memoryLimitBytes;

    @Option(
            names = "--link-kbit",
            defaultValue = "256",
            paramLabel = "N",
            description = "Capacity of the link to the coordinator in kbit/s. Default: ${DEFAULT-VALUE}.")
    private int linkKilobitsPerSecond;

    @Option(
            names = "--http-threads",
            defaultValue = "1",
            paramLabel = "N",
            description = "Threads that read and parse requests. Default: ${DEFAULT-VALUE}.")
    private int httpThreadCount;

    @Option(
            names = "--label",
            split = ",",
            paramLabel = "NAME=VALUE",
            description = "Labels by which counts can be grouped, such as region=eu.")
    private Map<String, String> labels = new TreeMap<>();

    @Mixin
    private HttpServerOptions httpOptions = new HttpServerOptions(7100);

    /** An acknowledged event is durable, so a signal waits only briefly, for the retained records that are still in memory. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        HeapPacer.startThread();
        var server = new SiteServer(createSettings()).enableWarmUp();
        var stopped = new CompletableFuture<Boolean>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.requestStop();
            stopped.completeOnTimeout(false, STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        }));
        try {
            server.run(address -> {});
        } finally {
            stopped.complete(true);
        }
        return 0;
    }

    SiteServerSettings createSettings() throws IOException {
        int linkBytesPerSecond = (int) Math.min((long) linkKilobitsPerSecond * BYTES_PER_KILOBIT, Integer.MAX_VALUE);
        return new SiteServerSettings(
                new SiteSettings(
                        node.getId(),
                        linkBytesPerSecond,
                        new TreeMap<>(labels),
                        Runtime.getRuntime().maxMemory()),
                node.getDataDirectory(),
                StoreSettings.forMemoryLimit(MemoryLimits.chooseLimit(memoryLimitBytes))
                        .withProcessHeap(Runtime.getRuntime()::totalMemory),
                node.getTlsDirectory(),
                coordinators.stream().map(Addresses::parse).toList(),
                mirrors.stream().map(Addresses::parse).toList(),
                httpOptions.createSettings(node.getTlsDirectory()),
                httpThreadCount);
    }
}
