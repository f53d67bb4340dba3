package io.edgetopk.cli.load;

import io.edgetopk.cli.cluster.ClusterDirectory;
import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.cluster.TemporaryDirectory;
import io.edgetopk.cli.terminal.RankingDisplay;
import io.edgetopk.cli.terminal.Section;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.RecordRetention;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.history.AnalysisSettings;
import io.edgetopk.workload.history.IntervalStatistics;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.history.ReportText;
import io.edgetopk.workload.load.LoadRun;
import io.edgetopk.workload.load.LoadSettings;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = {
            "Start a local cluster, send it skewed traffic with a flash crowd, and show the live ranking of all time and of the last minute.",
            "Then attack one object, and find its clients in the retained records.",
            "Every answer is checked. At the end the cluster and its data are removed."
        })
public final class DemoCommand implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final String WINDOW_RANKING = "last-minute";
    private static final int KEY_COUNT = 1_000_000;
    private static final int KEY_BYTES = 32;
    private static final int PLAIN_ROW_COUNT = 10;
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);

    @Spec
    private CommandSpec spec;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Time for which to send. Default: 60s.")
    private Duration duration = Duration.ofSeconds(60);

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Number of sites. Default: 3, or 8 with 8 cores or more.")
    private int siteCount = Runtime.getRuntime().availableProcessors() >= 8 ? 8 : 3;

    @Option(names = "--rate", paramLabel = "N", description = "Mean events per second at a site. Default: 20000.")
    private int eventsPerSecond = 20_000;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of all streams. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Port of the dashboard; the other nodes use higher ones. Default: any free ports.")
    private int basePort;

    private final AtomicBoolean hasQuit = new AtomicBoolean();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var workload = new WorkloadSettings(
                WorkloadKind.FLASH_CROWD,
                seed,
                eventsPerSecond,
                KEY_COUNT,
                KEY_BYTES,
                WorkloadSettings.DEFAULT_ZIPF_EXPONENT,
                Math.toIntExact(duration.toSeconds() / 4),
                WorkloadSettings.DEFAULT_SEGMENTS_PER_SECOND,
                /* singleUseShare= */ 0,
                /* hasRecords= */ true);
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Starting %d coordinators and %d sites, each in its own process...%n", COORDINATOR_COUNT, siteCount);
        out.flush();
        try (var directory = new TemporaryDirectory("edgetopk-demo-");
                var cluster = startCluster(directory.getPath())) {
            ClusterManifest manifest = cluster.getManifest();
            LoadReport report = runWorkload(manifest, workload, out);
            OutputOptions.printLines(ReportText.formatSummary(report), out);
            return OutputOptions.getExitCode(report.isPassed()
                    && (hasQuit.get()
                            || DemoIncident.runIncident(
                                    LoadCommand.getUrls(manifest.sites()),
                                    LoadCommand.getUrls(manifest.coordinators()),
                                    out)));
        }
    }

    private LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
        ClusterSettings settings = ClusterSettings.builder(directory)
                .siteCount(siteCount)
                .coordinatorCount(COORDINATOR_COUNT)
                .basePort(basePort)
                .build();
        return LocalCluster.start(ClusterDirectory.open(settings), DemoCommand::disableOptimizingCompiler);
    }

    /** In a short run at a low rate, the optimizing compilers of all the JVMs use more CPU time than they save. */
    private static NodeSpec disableOptimizingCompiler(NodeSpec node) {
        var command = new ArrayList<>(node.command());
        command.add(1, "-XX:TieredStopAtLevel=1");
        return node.withCommand(command);
    }

    private LoadReport runWorkload(ClusterManifest manifest, WorkloadSettings workload, PrintWriter out)
            throws IOException, InterruptedException {
        List<URI> coordinatorUrls = LoadCommand.getUrls(manifest.coordinators());
        LoadSettings settings = LoadSettings.of(LoadCommand.getUrls(manifest.sites()), coordinatorUrls, workload)
                .withBatchInterval(BATCH_INTERVAL);
        var admin = new AdminClient(coordinatorUrls, ClientOptions.createDefault());
        admin.put("/v1/admin/rankings/" + WINDOW_RANKING, Map.of("window", "1m"), Object.class);
        admin.put(
                "/v1/admin/records", new RecordRetention("15m", DemoIncident.RETAINED_FIELDS, "256MiB"), Object.class);
        var reader = new TopKReader(coordinatorUrls, ClientOptions.createDefault());
        try (LoadRun run = LoadRun.start(settings, AnalysisSettings.DEFAULT)) {
            try (var display = RankingDisplay.open(out, PLAIN_ROW_COUNT, () -> hasQuit.set(true))) {
                long shownVersion = -1;
                for (Duration elapsed = Duration.ZERO;
                        elapsed.compareTo(duration) <= 0 && !hasQuit.get() && !run.hasFailed();
                        elapsed = elapsed.plus(REFRESH_INTERVAL)) {
                    run.waitUntilElapsed(elapsed);
                    TopK answer = reader.getCurrentWithRates();
                    Optional<TopK> recent = run.findLatestAnswer(WINDOW_RANKING);
                    if (answer.version() > shownVersion && recent.isPresent()) {
                        shownVersion = answer.version();
                        display.showNotes(formatNotes(coordinatorUrls.get(0), workload, elapsed, run));
                        display.showSections(
                                List.of(new Section("All time", answer), new Section("Last minute", recent.get())));
                    }
                }
            }
            return run.finish();
        }
    }

    private List<String> formatNotes(URI dashboardUrl, WorkloadSettings workload, Duration elapsed, LoadRun run) {
        long secondsToFlashCrowd = workload.flashStartSeconds() - elapsed.toSeconds();
        String phase = secondsToFlashCrowd > 0
                ? "regional traffic; flash crowd in " + secondsToFlashCrowd + " s"
                : "flash crowd: 300 new keys climb, and then tie around rank 100";
        IntervalStatistics statistics = run.getSummary();
        return List.of(
                "Dashboard  " + dashboardUrl + "/",
                "Load       " + elapsed.toSeconds() + " of " + duration.toSeconds() + " s, " + phase,
                "Checked    " + run.getCheckedVersionCount() + " versions against a full recount, "
                        + run.getViolations().size() + " violations",
                String.format(
                        Locale.ROOT,
                        "WAN        %,d bytes so far; forwarding would have sent %,d",
                        statistics.wanByteCount(),
                        statistics.eventBytes()));
    }
}
