package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.benchmarks.readload.ReadLoad;
import io.edgetopk.benchmarks.readload.ReadLoadReport;
import io.edgetopk.benchmarks.readload.ReadLoadSettings;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures three real coordinator processes under modelled sites, and then checks every version of every ranking. */
@Command(
        name = "benchmarks/coordinator",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measure the coordinator's cost, its reads and its failover, on drifting regional traffic.")
public final class CoordinatorBenchmark implements Callable<Integer> {
    private static final String PROTOCOL_THREAD_NAME = "protocol";
    private static final int FAULT_MS = 5_000;
    private static final int START_TIMEOUT_SECONDS = 300;

    enum Phase {
        /** Only the checker reads: a stream of each ranking, from the first two followers. */
        STEADY,

        /** Creates one of the last rankings, which the start has left out. */
        CREATE,
        LEADER_READS,
        FOLLOWER_READS,
        /** The streams are all on the leader. */
        STREAMS,
        /** Both on the leader, at once. */
        READS_AND_STREAMS,
        KILL,
        PAUSE
    }

    @Parameters(
            paramLabel = "PHASE",
            split = ",",
            defaultValue = "steady,leader_reads,follower_reads,streams,kill,pause",
            description = "Run in order: ${COMPLETION-CANDIDATES}.")
    private List<Phase> phases;

    @Option(names = "--launcher", defaultValue = "${sys:edgetopk.home}/bin/edgetopk", description = "Version to run.")
    private Path launcher;

    @Option(names = "--dir", required = true, description = "A new directory for the replicas' data and logs.")
    private Path directory;

    @Option(names = "--base-port", defaultValue = "7000", description = "The first of 9 ports.")
    private int basePort;

    @Mixin
    private FleetOptions fleetOptions = new FleetOptions();

    @Option(names = "--https-token", description = "Serve HTTPS, and require this token of 16 or more characters.")
    private @Nullable String token;

    @Option(names = "--gzip", description = "The readers ask for compressed answers.")
    private boolean acceptsGzip;

    @Option(names = "--summary", description = "The readers ask for sites=summary.")
    private boolean requestsSummary;

    @Option(names = "--reads", defaultValue = "10000", description = "Requests a second to one replica.")
    private int readsPerSecond;

    @Option(names = "--connections", defaultValue = "300", description = "Connections that share the requests.")
    private int connectionCount;

    @Option(names = "--streams", defaultValue = "1000", description = "Stream readers.")
    private int streamCount;

    @Option(names = "--seconds", defaultValue = "20", description = "Duration of the warm-up and of each phase.")
    private int seconds;

    /** A row of the result. */
    private record Measurement(Phase phase, long startEpochMs, long endEpochMs, String usage, String result) {}

    private final List<FleetProcess> fleets = new ArrayList<>();
    private final List<ReplicaProcess> replicas = new CopyOnWriteArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new CoordinatorBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws Exception {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> replicas.forEach(ReplicaProcess::killProcess)));
        var authority = CertificateAuthority.openOrCreate(
                Files.createDirectory(directory).resolve("ca"));
        Path tlsDirectory = directory.resolve("tls");
        for (int index = 0; index < ReplicaProcess.COUNT; index++) {
            String id = ReplicaProcess.getId(index);
            authority.issueCertificate(new NodeIdentity(NodeRole.COORDINATOR, id), tlsDirectory.resolve(id));
            replicas.add(new ReplicaProcess(launcher, directory, index, basePort, token));
        }
        FleetPlan plan = fleetOptions.createPlan();
        startSites(plan, authority, tlsDirectory);
        replicas.get(0).getAdminClient().post("/v1/admin/init", null, Admin.Result.class);
        List<String> names = List.copyOf(plan.listRankings().keySet());
        List<String> firstNames = names.subList(0, names.size() - Collections.frequency(phases, Phase.CREATE));
        for (String name : firstNames.subList(1, firstNames.size())) {
            createRanking(plan, name);
        }
        Iterator<String> laterNames = names.listIterator(firstNames.size());
        ReplicaProcess leader = findReplica(CoordinatorStatus.Role.LEADER);
        List<URI> urls = replicas.stream().map(ReplicaProcess::getUrl).toList();
        List<URI> followerUrls =
                urls.stream().filter(url -> !url.equals(leader.getUrl())).toList();
        Path answerFile = directory.resolve("answers.gz");
        List<Measurement> measurements = new ArrayList<>();
        try (var recorder =
                new AnswerRecorder(plan, followerUrls, leader.createClientOptions(Duration.ZERO), answerFile)) {
            for (FleetProcess fleet : fleets) {
                fleet.waitUntilReady();
            }
            for (FleetProcess fleet : fleets) {
                fleet.connectSites();
            }
            waitForLiveRankings(recorder, firstNames.size());
            runReadLoad(urls, readsPerSecond / 5, 0);
            for (Phase phase : phases) {
                measurements.add(measurePhase(phase, () -> createRankingAndWait(plan, laterNames.next(), recorder)));
            }
        }
        List<Path> cutFiles = new ArrayList<>();
        for (FleetProcess fleet : fleets) {
            cutFiles.add(fleet.stopSites());
        }
        replicas.forEach(ReplicaProcess::killProcess);
        printResult(new RunChecker(plan, cutFiles, answerFile), firstNames, measurements);
        return 0;
    }

    private void startSites(FleetPlan plan, CertificateAuthority authority, Path tlsDirectory) throws IOException {
        for (int site = 0; site < plan.siteCount(); site++) {
            String id = Traffic.getSiteId(site);
            authority.issueCertificate(new NodeIdentity(NodeRole.SITE, id), tlsDirectory.resolve(id));
        }
        Path planFile = directory.resolve("plan.json");
        plan.write(planFile);
        for (int index = 0; index < plan.processCount(); index++) {
            fleets.add(new FleetProcess(planFile, index, tlsDirectory, replicas));
        }
    }

    private void createRanking(FleetPlan plan, String name) throws IOException {
        replicas.get(0)
                .getAdminClient()
                .put(
                        "/v1/admin/rankings/" + name,
                        Objects.requireNonNull(plan.listRankings().get(name)),
                        Object.class);
    }

    private String createRankingAndWait(FleetPlan plan, String name, AnswerRecorder recorder)
            throws IOException, InterruptedException {
        int liveCount = recorder.countLiveRankings();
        long startNanos = System.nanoTime();
        createRanking(plan, name);
        waitForLiveRankings(recorder, liveCount + 1);
        String result = String.format(Locale.ROOT, "live after %.1f s", (System.nanoTime() - startNanos) / 1e9);
        Thread.sleep(FAULT_MS);
        return result;
    }

    private static void printResult(RunChecker checker, List<String> firstNames, List<Measurement> measurements) {
        System.out.printf(
                Locale.ROOT,
                "All %d versions are exact. Every ranking was live %.1f s after connecting.%n%n",
                checker.getCheckedCount(),
                checker.getSecondsUntilLive(firstNames, checker.getConnectedEpochMs()));
        System.out.println(
                "| phase | longest delay s | cores | protocol thread's cores | RSS MB | peak RSS MB | elections"
                        + " | sites' cores | result |\n" + "|---".repeat(9) + "|");
        for (Measurement row : measurements) {
            System.out.printf(
                    Locale.ROOT,
                    "| %s | %.2f | %s | %s |%n",
                    row.phase().name().toLowerCase(Locale.ROOT),
                    checker.getMaxDelaySeconds(row.startEpochMs(), row.endEpochMs()),
                    row.usage(),
                    row.result());
        }
    }

    private Measurement measurePhase(Phase phase, Callable<String> creation) throws Exception {
        ReplicaProcess leader = findReplica(CoordinatorStatus.Role.LEADER);
        ReplicaProcess follower = findReplica(CoordinatorStatus.Role.FOLLOWER);
        ReplicaProcess measured = switch (phase) {
            case STEADY, CREATE, LEADER_READS, STREAMS, READS_AND_STREAMS -> leader;
            case FOLLOWER_READS, KILL, PAUSE -> follower;
        };
        var usage = new ProcessUsage(measured.getPid());
        long startTerm = measured.getStatus().term();
        double startCpuSeconds = usage.getCpuSeconds();
        double startFleetSeconds = sumFleetCpuSeconds();
        long startThreadNanos = usage.getThreadCpuNanos(PROTOCOL_THREAD_NAME);
        long startEpochMs = System.currentTimeMillis();
        String result = runPhase(phase, leader, measured, creation);
        long endEpochMs = System.currentTimeMillis();
        double elapsedSeconds = (endEpochMs - startEpochMs) / 1e3;
        String usageText = String.format(
                Locale.ROOT,
                "%.2f | %.3f | %d | %d | %d | %.1f",
                (usage.getCpuSeconds() - startCpuSeconds) / elapsedSeconds,
                (usage.getThreadCpuNanos(PROTOCOL_THREAD_NAME) - startThreadNanos) / 1e9 / elapsedSeconds,
                usage.getResidentBytes() / 1_000_000,
                usage.getPeakResidentBytes() / 1_000_000,
                measured.getStatus().term() - startTerm,
                (sumFleetCpuSeconds() - startFleetSeconds) / elapsedSeconds);
        return new Measurement(phase, startEpochMs, endEpochMs, usageText, result);
    }

    private double sumFleetCpuSeconds() {
        return fleets.stream().mapToDouble(FleetProcess::getCpuSeconds).sum();
    }

    private String runPhase(Phase phase, ReplicaProcess leader, ReplicaProcess measured, Callable<String> creation)
            throws Exception {
        List<URI> urls = List.of(measured.getUrl());
        return switch (phase) {
            case STEADY -> {
                Thread.sleep(seconds * 1000L);
                yield String.valueOf(leader.getStatus().statistics());
            }
            case CREATE -> creation.call();
            case LEADER_READS, FOLLOWER_READS ->
                runReadLoad(urls, readsPerSecond, 0).requests().toString();
            case STREAMS -> runReadLoad(urls, 0, streamCount).streams().toString();
            case READS_AND_STREAMS -> {
                ReadLoadReport report = runReadLoad(urls, readsPerSecond, streamCount);
                yield "reads: " + report.requests() + "; streams: " + report.streams();
            }
            case KILL -> {
                leader.killProcess();
                Thread.sleep(FAULT_MS);
                leader.restartProcess();
                yield waitForRejoin(leader);
            }
            case PAUSE -> {
                leader.sendSignal("STOP");
                Thread.sleep(FAULT_MS);
                leader.sendSignal("CONT");
                yield waitForRejoin(leader);
            }
        };
    }

    private static String waitForRejoin(ReplicaProcess replica) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (replica.getStatus().notReadyReason() != null) {
            Thread.sleep(50);
        }
        String result = String.format(Locale.ROOT, "ready again after %.1f s", (System.nanoTime() - startNanos) / 1e9);
        // A random duration, so that the next fault comes at another point of the tick.
        Thread.sleep(FAULT_MS + (long) (Math.random() * FAULT_MS / 2));
        return result;
    }

    private ReplicaProcess findReplica(CoordinatorStatus.Role role) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < START_TIMEOUT_SECONDS; attempt++) {
            for (ReplicaProcess replica : replicas) {
                if (replica.getStatus().role() == role) {
                    return replica;
                }
            }
            Thread.sleep(1000);
        }
        throw new IOException("no replica has role=" + role + "; see the logs in " + directory);
    }

    private void waitForLiveRankings(AnswerRecorder recorder, int rankingCount)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS);
        while (recorder.countLiveRankings() < rankingCount) {
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException(
                        "no live answer within " + START_TIMEOUT_SECONDS + " s; see the logs in " + directory);
            }
            Thread.sleep(50);
        }
    }

    private ReadLoadReport runReadLoad(List<URI> urls, int requestsPerSecond, int readerCount)
            throws IOException, InterruptedException {
        ReadLoadReport report = ReadLoad.run(new ReadLoadSettings(
                urls,
                token,
                replicas.get(0).getCaFile(),
                Duration.ofSeconds(1),
                Duration.ofSeconds(seconds),
                requestsPerSecond,
                connectionCount,
                acceptsGzip,
                requestsSummary,
                readerCount));
        if (!report.violations().isEmpty()) {
            throw new IOException("the reads broke a promise: " + report.violations());
        }
        return report;
    }
}
