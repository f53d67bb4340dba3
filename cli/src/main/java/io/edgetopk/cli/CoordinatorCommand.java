package io.edgetopk.cli;

import io.edgetopk.coordinator.CoordinatorServer;
import io.edgetopk.coordinator.ServerSettings;
import io.edgetopk.coordinator.history.HistoryRetention;
import io.edgetopk.coordinator.replication.ReplicaSettings;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.transport.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "coordinator", description = "Run one coordinator replica: prove the ranking and serve it.")
final class CoordinatorCommand implements Callable<Integer> {
    private static final int MEMORY_UNITS =
            CoordinatorSettings.computeMemoryUnits(Runtime.getRuntime().maxMemory());

    @Mixin
    private NodeOptions node;

    @Option(
            names = "--peers",
            required = true,
            split = ",",
            paramLabel = "ID=HOST:PORT",
            description = "The Raft address of every replica, this one included. Run 1, 3 or 5.")
    private List<String> peers;

    @Option(
            names = "--site-listen",
            defaultValue = "127.0.0.1:7010",
            paramLabel = "HOST:PORT",
            description = "Address that sites connect to. Default: ${DEFAULT-VALUE}.")
    private String siteListenAddress;

    @Option(
            names = "--raft-listen",
            paramLabel = "HOST:PORT",
            description = "Address that peers connect to. Default: this replica's entry of --peers.")
    private @Nullable String raftListenAddress;

    @Option(
            names = "--k",
            defaultValue = "100",
            paramLabel = "N",
            description = "Length of the ranking 'default'; the leader's value applies, until 'rankings create default'"
                    + " sets another. Default: ${DEFAULT-VALUE}.")
    private int k;

    @Option(names = "--exact-counts", description = "Publish exact counts, not bounds. Costs WAN bytes in every tick.")
    private boolean exactCounts;

    @Option(
            names = "--max-tracked-entries",
            paramLabel = "N",
            description = "Limit on the (site, key) entries of all rankings together; a ranking that needs more than"
                    + " its share is blocked. Default: one for each 160 bytes of the heap.")
    private int maxTrackedEntries = MEMORY_UNITS;

    @Option(
            names = "--election-timeout",
            defaultValue = ReplicaSettings.DEFAULT_ELECTION_TIMEOUT_MS + "ms",
            paramLabel = "DURATION",
            description = "Silence of the leader before an election; use one value on all replicas."
                    + " Default: ${DEFAULT-VALUE}.")
    private Duration electionTimeout;

    @Option(
            names = "--long-tick",
            description =
                    "Let the sites report every 1.25 s at any round trip; the leader's value applies. Saves WAN bytes,"
                            + " but a failover can then delay answers beyond 2 s.")
    private boolean usesLongTick;

    @Option(
            names = "--history-retention",
            defaultValue = "30d",
            paramLabel = "DURATION",
            description = "How long each ranking's answers, one a minute, are kept. Default: ${DEFAULT-VALUE}.")
    private Duration historyRetention;

    @Option(
            names = "--final-retention",
            paramLabel = "DURATION",
            description =
                    "How long the final answers of calendar periods are kept. Default: 400d, or --history-retention if that is longer.")
    private @Nullable Duration finalRetention;

    @Mixin
    private HttpServerOptions httpOptions = new HttpServerOptions(7000);

    /** Needs no shutdown hook: a committed entry is durable, so every stop is handled like a crash. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        // The gRPC inside Ratis logs through the JDK, in another format.
        Logger.getLogger("").setLevel(Level.SEVERE);
        var settings = new ServerSettings(
                node.getId(),
                node.getDataDirectory(),
                node.getTlsDirectory(),
                httpOptions.createSettings(node.getTlsDirectory()),
                Addresses.parse(siteListenAddress),
                PeerList.parse(peers),
                raftListenAddress == null ? null : Addresses.parse(raftListenAddress),
                (int) Math.min(electionTimeout.toMillis(), Integer.MAX_VALUE),
                usesLongTick,
                finalRetention == null
                        ? HistoryRetention.createDefault(historyRetention)
                        : new HistoryRetention(historyRetention, finalRetention),
                new CoordinatorSettings(k, exactCounts, maxTrackedEntries, MEMORY_UNITS));
        CoordinatorServer.start(settings).awaitFailure();
        return 0;
    }
}
