package io.edgetopk.cli;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.DryRun;
import io.edgetopk.client.ship.Globs;
import io.edgetopk.client.ship.HeldFiles;
import io.edgetopk.client.ship.IncompleteLogException;
import io.edgetopk.client.ship.KafkaSettings;
import io.edgetopk.client.ship.ShipSettings;
import io.edgetopk.client.ship.ShipStatistics;
import io.edgetopk.client.ship.Shipper;
import io.edgetopk.records.ParsedRecord;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "ship",
        description = {
            "Send log files or a Kafka topic to a site, counting each line once.",
            "A rerun, also after a crash or a rotation, sends only the lines that this site has not counted.",
            "'ship held' lists the files that a follower cannot account for. 'ship adopt FILE' counts such a file, and"
                    + " 'ship ignore FILE' leaves it out."
        })
final class ShipCommand implements Callable<Integer> {
    private static final Path STANDARD_INPUT = Path.of("-");
    private static final Duration FILE_PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration FOLLOW_PROGRESS_INTERVAL = Duration.ofMinutes(1);
    private static final int DRY_RUN_KEY_COUNT = 10;
    private static final long STOP_TIMEOUT_SECONDS = 3;

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "FILE",
            arity = "0..*",
            description =
                    "Plain, gzip, zstd, xz or bzip2 files, or - for standard input. With --follow, also quoted patterns.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--url",
            paramLabel = "SITE",
            description = "Base URL of the site. Required, except with --dry-run.")
    private @Nullable URI url;

    @Mixin
    private LogFormatOptions logFormat = new LogFormatOptions();

    @Mixin
    private KafkaOptions kafkaOptions = new KafkaOptions();

    @Option(names = "--follow", description = "Keep sending new lines, across rotations, until stopped.")
    private boolean follow;

    @Option(
            names = "--rotated",
            paramLabel = "GLOB",
            description =
                    "The names of rotated files, if logrotate does not give them, such as 'access-*.log*'. Relative"
                            + " to the followed file's directory. Can be repeated.")
    private List<String> rotatedGlobs = new ArrayList<>();

    @Option(
            names = "--from-end",
            description = "With --follow: the first run skips the lines that the file or the topic has already.")
    private boolean fromEnd;

    @Option(names = "--dry-run", description = "Show the first keys and the rejected lines. Send and save nothing.")
    private boolean dryRun;

    @Option(
            names = "--allow-mismatches",
            description = "Continue although most of the first lines do not fit the format or a ranking.")
    private boolean allowsMismatches;

    @Option(names = "--again", description = "Count the files again from their start. Not with --follow.")
    private boolean again;

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description = "Where the read positions are kept. Default: ~/.local/state/edgetopk/ship.")
    private @Nullable Path stateDirectory;

    @Option(
            names = "--rotation-wait",
            paramLabel = "DURATION",
            description = "Idle time after which a rotated file's unterminated last line counts, and the file is"
                    + " closed. Default: 30s.")
    private Duration rotationWait = Duration.ofSeconds(30);

    @Option(
            names = "--retry-timeout",
            paramLabel = "DURATION",
            description =
                    "Give up when the site has been unavailable this long. Default: 30s; never with --follow or a pipe.")
    private @Nullable Duration retryTimeout;

    @Option(
            names = "--metrics-listen",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics at this address. Beyond loopback it needs --https-cert and"
                    + " --read-token-file, or --allow-insecure-http.")
    private @Nullable String metricsAddress;

    @Mixin
    private HttpAccessOptions metricsAccess = new HttpAccessOptions();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    private final ShipReporter reporter = new ShipReporter();
    private Optional<KafkaSettings> kafka = Optional.empty();

    @Override
    public Integer call() throws IOException {
        String verb = files.isEmpty() ? "" : files.get(0).toString();
        if (List.of("held", "adopt", "ignore").contains(verb)) {
            decideHeldFiles(verb, files.subList(1, files.size()));
            return 0;
        }
        kafka = kafkaOptions.createSettings();
        follow |= kafka.isPresent();
        var settings = new ShipSettings(
                logFormat.createFormat(),
                getStateDirectory(),
                rotationWait,
                fromEnd,
                allowsMismatches,
                rotatedGlobs,
                reporter::logNotice);
        checkArguments();
        PrintWriter out = spec.commandLine().getOut();
        ShipStatistics.Snapshot statistics = dryRun ? parseFiles(settings, out) : shipFiles(settings, out);
        if ((dryRun || !follow) && statistics.getReadCount() > 0 && statistics.countedCount() == 0) {
            throw new IOException("every line was rejected: "
                    + String.join("; ", statistics.rejectedByCause().keySet()) + " (check --format)");
        } else if (!follow && statistics.countedCount() > 0 && statistics.unusedCount() == statistics.countedCount()) {
            throw new IOException("no ranking counted any line; after correcting the options, add --again");
        }
        return 0;
    }

    private void decideHeldFiles(String verb, List<Path> paths) throws IOException {
        if (verb.equals("held") != paths.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "use 'ship held', 'ship adopt FILE...' or 'ship ignore FILE...'; a log with that name is ./"
                            + verb);
        }
        PrintWriter out = spec.commandLine().getOut();
        var heldFiles = new HeldFiles(getStateDirectory());
        for (Path path : paths) {
            if (verb.equals("adopt")) {
                heldFiles.adoptFile(path);
                out.println(
                        TerminalText.escape("Adopted " + path + ". Its follower ships it, now or at its next start."));
            } else {
                heldFiles.ignoreFile(path);
                out.println(TerminalText.escape("Ignored " + path + "."));
            }
        }
        if (paths.isEmpty()) {
            List<String> problems = heldFiles.listProblems();
            (problems.isEmpty() ? List.of("No file is held.") : problems)
                    .forEach(text -> out.println(TerminalText.escape(text)));
        }
    }

    private ShipStatistics.Snapshot shipFiles(ShipSettings settings, PrintWriter out) throws IOException {
        if (url == null) {
            throw new ParameterException(spec.commandLine(), "Missing required option: '--url=SITE'");
        }
        ClientOptions.Builder options = connection.createBuilder().retryListener(reporter::logRetry);
        findRetryTimeout().ifPresent(options::retryTimeout);
        var shipper = new Shipper(new SiteClient(url, options.build()), settings);
        if (metricsAddress != null) {
            ShipMetrics.startServer(
                    metricsAccess.createSettings(metricsAddress, Optional.empty(), Map.of()), shipper, reporter);
        }
        shipWithReports(shipper, out);
        return shipper.getStatistics();
    }

    /** Returns nothing for the client's default. What has been read from a pipe exists nowhere else. */
    Optional<Duration> findRetryTimeout() {
        boolean hasPipe = files.stream().anyMatch(file -> file.equals(STANDARD_INPUT) || isPipe(file));
        return Optional.ofNullable(
                retryTimeout == null && (follow || hasPipe) ? ClientOptions.UNLIMITED : retryTimeout);
    }

    private ShipStatistics.Snapshot parseFiles(ShipSettings settings, PrintWriter out) throws IOException {
        var recordCount = new AtomicLong();
        var keylessCount = new AtomicLong();
        var run = new DryRun(settings, (name, lineNumber, record) -> {
            keylessCount.addAndGet(record.has(ParsedRecord.KEY_INDEX) ? 0 : 1);
            if (recordCount.getAndIncrement() < DRY_RUN_KEY_COUNT) {
                String key = record.has(ParsedRecord.KEY_INDEX)
                        ? "key " + TerminalText.escapeKey(record.getText(ParsedRecord.KEY_INDEX))
                        : "no key";
                String time = record.getTimeMs() == ParsedRecord.NO_TIME
                        ? "no time"
                        : Instant.ofEpochMilli(record.getTimeMs()).toString();
                out.println(TerminalText.escape(name + ":" + lineNumber + ": " + time + ", " + key));
            }
        });
        if (kafka.isPresent()) {
            run.parseTopic(kafka.get());
        }
        var inputs = new ArrayList<Path>();
        for (Path file : files) {
            inputs.addAll(Shipper.isPattern(file) ? Globs.listMatches(file) : List.of(file));
        }
        for (Path file : inputs) {
            boolean isStandardInput = file.equals(STANDARD_INPUT);
            try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file)) {
                run.parseInput(isStandardInput ? "standard input" : file.toString(), input);
            } catch (IOException e) {
                throw new IOException("cannot read " + file, e);
            }
        }
        out.print("Dry run, nothing was sent. ");
        reporter.printSummary(out, run.getStatistics());
        if (keylessCount.get() > 0) {
            out.println("  " + TerminalText.formatCount(keylessCount.get())
                    + " without a key: only a ranking by other fields counts them (check --format and --key-field)");
        }
        return run.getStatistics();
    }

    /** Fails before anything is counted. */
    private void checkArguments() throws IOException {
        if (kafka.isEmpty() && files.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "Missing required parameter: 'FILE', or --kafka-brokers and --kafka-topic");
        } else if (kafka.isPresent() && (!files.isEmpty() || again || !rotatedGlobs.isEmpty())) {
            throw new ParameterException(
                    spec.commandLine(), "a topic cannot be shipped with a FILE, --again or --rotated");
        } else if (follow && (again || files.contains(STANDARD_INPUT))) {
            throw new ParameterException(spec.commandLine(), "--follow cannot be used with --again or with -");
        } else if (fromEnd && !follow) {
            throw new ParameterException(spec.commandLine(), "--from-end needs --follow");
        } else if (!logFormat.namesFormat()
                && (kafka.isPresent() || !files.stream().allMatch(STANDARD_INPUT::equals))) {
            throw new ParameterException(
                    spec.commandLine(),
                    (kafka.isPresent() ? "a topic" : "a file")
                            + " needs --format: combined for an access log, json, csv or"
                            + " w3c, or keys if each line is a key; --dry-run shows the result");
        }
        for (Path file : files) {
            if (Files.isDirectory(file)) {
                throw new IOException(file + " is a directory");
            } else if (!follow && !file.equals(STANDARD_INPUT) && !Shipper.isPattern(file)) {
                file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
                if (Files.isRegularFile(file)) {
                    Shipper.checkIsText(file);
                }
            }
        }
    }

    private void shipWithReports(Shipper shipper, PrintWriter out) throws IOException {
        var finished = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(shipper, finished, out)));
        Duration interval = follow ? FOLLOW_PROGRESS_INTERVAL : FILE_PROGRESS_INTERVAL;
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused = timer.scheduleAtFixedRate(
                    () -> reporter.logProgress(shipper, interval),
                    interval.toSeconds(),
                    interval.toSeconds(),
                    TimeUnit.SECONDS);
            if (kafka.isPresent()) {
                shipper.followTopic(kafka.get());
            } else if (follow) {
                shipper.followFiles(files);
            } else {
                shipSources(shipper, out);
            }
            reporter.printSummary(out, shipper.getStatistics());
        } finally {
            timer.shutdownNow();
            if (shipper.getStatistics().getReadCount() > 0) {
                reporter.printSummary(out, shipper.getStatistics());
            }
            finished.countDown();
        }
    }

    /** A later file can be the one that a followed log misses, so that log gets a second attempt. */
    private void shipSources(Shipper shipper, PrintWriter out) throws IOException {
        var incompleteFiles = new ArrayList<Path>();
        for (Path file : files) {
            try {
                shipSource(shipper, file, out);
            } catch (IOException e) {
                if (!(e.getCause() instanceof IncompleteLogException)) {
                    throw e;
                }
                incompleteFiles.add(file);
            }
        }
        for (Path file : incompleteFiles) {
            shipSource(shipper, file, out);
        }
    }

    private void shipSource(Shipper shipper, Path file, PrintWriter out) throws IOException {
        try {
            if (file.equals(STANDARD_INPUT)) {
                // The buffer of System.in would keep lines that a stopped shipper has taken from the pipe.
                shipper.shipStream("standard input", new FileInputStream(FileDescriptor.in));
            } else if (isPipe(file)) {
                try (InputStream pipe = Files.newInputStream(file)) {
                    shipper.shipStream(file.toString(), pipe);
                }
            } else {
                long skippedCount = shipper.shipFile(file, again);
                if (skippedCount > 0) {
                    out.println(
                            TerminalText.escape(file.toString()) + ": skipped " + TerminalText.formatCount(skippedCount)
                                    + " lines that were shipped to this site before (--again counts them again)");
                }
            }
        } catch (IOException e) {
            throw new IOException("cannot ship " + file, e);
        }
    }

    private static boolean isPipe(Path file) {
        return Files.exists(file) && !Files.isRegularFile(file);
    }

    /** Waiting is only for a complete summary: the state is safe at any moment. */
    private void stopOnSignal(Shipper shipper, CountDownLatch finished, PrintWriter out) {
        shipper.requestStop();
        try {
            if (!finished.await(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                reporter.printSummary(out, shipper.getStatistics());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Path getStateDirectory() {
        if (stateDirectory != null) {
            return stateDirectory;
        }
        String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        return (stateHome.isEmpty() ? Path.of(home, ".local", "state") : Path.of(stateHome)).resolve("edgetopk/ship");
    }
}
