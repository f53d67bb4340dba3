package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parts of the coordinator benchmark, for a run on several machines. */
@Command(
        name = "benchmarks/fleet",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT,
        description = "Load running coordinators with modelled sites, record the answers, and check them afterwards.")
public final class FleetCommand {
    /** What {@code sites} prints once it could connect. */
    static final String READY_LINE = "ready";

    private FleetCommand() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new FleetCommand()).execute(args));
    }

    @Command(name = "plan", description = "Write the plan that the other commands share, shortly before the run.")
    void writePlan(@Parameters(paramLabel = "PLAN") Path planFile, @Mixin FleetOptions options) throws IOException {
        options.createPlan().write(planFile);
    }

    @Command(name = "create", description = "Create the plan's rankings in an initialized cluster.")
    void createRankings(@Parameters(paramLabel = "PLAN") Path planFile, @Mixin ClusterAccess cluster)
            throws IOException {
        FleetPlan plan = FleetPlan.read(planFile);
        var admin = new AdminClient(cluster.urls, cluster.createOptions());
        for (var ranking : plan.listRankings().entrySet()) {
            if (!ranking.getKey().equals(RankingDefinition.DEFAULT_NAME)) {
                admin.put("/v1/admin/rankings/" + ranking.getKey(), ranking.getValue(), Object.class);
            }
        }
    }

    @Command(
            name = "sites",
            description = "Run one process's sites: from the first line of standard input until its end.")
    void runSites(
            @Parameters(paramLabel = "PLAN") Path planFile,
            @Option(names = "--process", required = true, description = "From 0.") int processIndex,
            @Option(names = "--tls-dir", required = true, description = "Has s1, s2 and so on.") Path tlsDirectory,
            @Option(names = "--coordinators", required = true, split = ",", paramLabel = "HOST:PORT")
                    List<String> addresses,
            @Option(names = "--cuts", required = true, description = "New file for `check`.") Path cutFile)
            throws IOException {
        try (var fleet = new SiteFleet(FleetPlan.read(planFile), processIndex, tlsDirectory, cutFile)) {
            System.out.println(READY_LINE);
            if (System.in.read() >= 0) {
                fleet.connectSites(addresses.stream()
                        .map(address -> URI.create("//" + address))
                        .map(uri -> InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort()))
                        .toList());
                System.in.transferTo(OutputStream.nullOutputStream());
            }
        }
    }

    @Command(name = "read", description = "Record the answers of every ranking until the end of standard input.")
    void readAnswers(
            @Parameters(paramLabel = "PLAN") Path planFile,
            @Mixin ClusterAccess cluster,
            @Option(names = "--answers", required = true, description = "New file for `check`.") Path answerFile)
            throws IOException {
        try (var unused =
                new AnswerRecorder(FleetPlan.read(planFile), cluster.urls, cluster.createOptions(), answerFile)) {
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    @Command(name = "check", description = "Check every recorded version, and print the delays.")
    void checkAnswers(
            @Parameters(index = "0", paramLabel = "PLAN") Path planFile,
            @Parameters(index = "1", paramLabel = "ANSWERS") Path answerFile,
            @Parameters(index = "2..*", paramLabel = "CUTS") List<Path> cutFiles,
            @Option(names = "--interval", defaultValue = "10", description = "Seconds a row.") int intervalSeconds)
            throws IOException {
        FleetPlan plan = FleetPlan.read(planFile);
        var checker = new RunChecker(plan, cutFiles, answerFile);
        long startMs = checker.getConnectedEpochMs();
        System.out.printf(
                Locale.ROOT,
                "All %d versions are exact. Every ranking was live %.1f s after connecting.%n%n| second | longest delay, s |%n|---|---|%n",
                checker.getCheckedCount(),
                checker.getSecondsUntilLive(plan.listRankings().keySet(), startMs));
        for (long fromMs = startMs; fromMs < checker.getEndEpochMs(); fromMs += 1000L * intervalSeconds) {
            System.out.printf(
                    Locale.ROOT,
                    "| %d | %.2f |%n",
                    (fromMs - startMs) / 1000,
                    checker.getMaxDelaySeconds(fromMs, fromMs + 1000L * intervalSeconds));
        }
    }

    /** How to call the coordinators. */
    static final class ClusterAccess {
        @Option(names = "--coordinator-urls", required = true, split = ",", paramLabel = "URL")
        private List<URI> urls = List.of();

        @Option(names = "--ca-file", description = "For HTTPS.")
        private @Nullable Path caFile;

        @Option(names = "--token-file")
        private @Nullable Path tokenFile;

        ClientOptions createOptions() throws IOException {
            ClientOptions.Builder options = ClientOptions.builder();
            options = caFile == null ? options : options.caFile(caFile);
            return (tokenFile == null
                            ? options
                            : options.token(Files.readString(tokenFile).strip()))
                    .build();
        }
    }
}
