package io.edgetopk.cli;

import io.edgetopk.cli.cluster.ClassArchives;
import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "cluster",
        description = {
            "Run a cluster on loopback, every node as its own process.",
            "Stays in the foreground until Ctrl-C or SIGTERM, and does not restart nodes that die. Once the cluster is"
                    + " ready, DIR/cluster.json lists each node's URL, process id and command. An existing DIR is"
                    + " reopened, and omitted options then keep their previous values."
        })
final class ClusterCommand implements Callable<Integer> {
    /** From here on, the archives save gigabytes of memory, and about as much time as their creation takes. */
    private static final int MIN_SITES_FOR_CLASS_ARCHIVES = 100;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            required = true,
            description = "Directory for the data, logs and certificates of all nodes.")
    private Path dataDirectory;

    @Option(names = "--sites", paramLabel = "N", description = "Number of sites. Default: 5.")
    private @Nullable Integer siteCount;

    @Option(names = "--coordinators", paramLabel = "N", description = "Number of coordinator replicas. Default: 3.")
    private @Nullable Integer coordinatorCount;

    @Option(names = "--mirrors", paramLabel = "N", description = "Mirrors of each site, 0 to 2. Default: 0.")
    private @Nullable Integer mirrorCount;

    @Option(names = "--k", paramLabel = "K", description = "Length of the ranking. Default: 100.")
    private @Nullable Integer k;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "HTTP port of coordinator c1. Site s1 has PORT+100. 0 picks free ports. Default: 7000.")
    private @Nullable Integer basePort;

    @Option(names = "--exact-counts", description = "Start the coordinators with --exact-counts.")
    private @Nullable Boolean exactCounts;

    @Option(
            names = "--site-arg",
            parameterConsumer = NodeArgumentConsumer.class,
            paramLabel = "ARG",
            description = "Pass ARG to every site, as in --site-arg=--memory-limit=2GiB. Repeatable.")
    private List<String> siteArguments = new ArrayList<>();

    @Option(
            names = "--coordinator-arg",
            parameterConsumer = NodeArgumentConsumer.class,
            paramLabel = "ARG",
            description = "Pass ARG to every coordinator. Repeatable.")
    private List<String> coordinatorArguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings settings = ClusterSettings.builder(dataDirectory)
                .siteCount(siteCount)
                .coordinatorCount(coordinatorCount)
                .mirrorCount(mirrorCount)
                .k(k)
                .basePort(basePort)
                .siteArguments(siteArguments)
                .exactCounts(exactCounts)
                .coordinatorArguments(coordinatorArguments)
                .build();
        if (siteCount != null && siteCount >= MIN_SITES_FOR_CLASS_ARCHIVES && ClassArchives.needsCreation()) {
            LoggerFactory.getLogger(ClusterCommand.class).info("Creating class-data sharing archives, once");
            ClassArchives.createArchives();
        }
        try (LocalCluster cluster = LocalCluster.start(settings)) {
            printSummary(cluster.getManifest(), settings.dataDirectory());
            cluster.logNodeExits();
            new CountDownLatch(1).await(); // A signal ends the JVM, and the cluster's shutdown hook stops the nodes.
        }
        return ExitCode.OK;
    }

    private void printSummary(ClusterManifest manifest, Path directory) {
        URI coordinatorUrl = manifest.coordinators().get(0).url();
        URI siteUrl = manifest.sites().get(0).url();
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                "Cluster ready (coordinators: %d, sites: %d). Ctrl-C stops it.%n",
                manifest.coordinators().size(), manifest.sites().size());
        out.printf("  Send keys   printf '/a\\n/b\\n/a\\n' | curl --data-binary @- %s/v1/events%n", siteUrl);
        out.printf(
                "  Add window  edgetopk rankings create hot --window 5m --url %s   (counts from now on)%n",
                coordinatorUrl);
        out.printf("  Send a log  edgetopk ship --url %s --format combined access.log%n", siteUrl);
        out.printf("  Ranking     edgetopk top --url %s [--ranking hot]%n", coordinatorUrl);
        out.printf("  Dashboard   %s/%n", coordinatorUrl);
        out.printf("  Nodes       %s%n", directory.resolve(ClusterManifest.FILE_NAME));
        out.flush();
    }

    /** Picocli would refuse a value that is also an option of this command, such as {@code --exact-counts}. */
    static final class NodeArgumentConsumer implements IParameterConsumer {
        @Override
        public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
            if (arguments.isEmpty()) {
                throw new ParameterException(
                        command.commandLine(), "Missing required parameter for " + ((OptionSpec) option).longestName());
            }
            option.<List<String>>getValue().add(arguments.pop());
        }
    }
}
