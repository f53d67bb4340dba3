package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.benchmarks.readload.ReadLoad;
import io.edgetopk.benchmarks.readload.ReadLoadReport;
import io.edgetopk.benchmarks.readload.ReadLoadSettings;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import io.edgetopk.workload.stream.WorkloadKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures three real coordinator processes under modelled sites, and checks every version that it reads. */
@Command(
        name = "benchmarks/coordinator",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measure the coordinator's cost, its reads and its failover, on drifting regional traffic.")
public final class CoordinatorBenchmark implements Callable<Integer> {
    private static final int AGE_SECONDS = 3_600;
    private static final int FLASH_CROWD_AGE_SECONDS = 600;

    /** Windows of 5 minutes are full from the start. */
    private static final int CDN_AGE_SECONDS = 300;

    private static final Map<String, Map<String, Object>> CDN_RANKINGS = Map.of(
            "hot", Map.of("window", "5m"),
            "hour", Map.of("window", "1h"),
            "heavy", Map.of("weight", "bytes", "window", "1h"),
            "clients", Map.of("key", List.of("client"), "window", "5m"),
            "errors", Map.of("key", List.of("path"), "where", List.of("status>=500"), "window", "5m"));

    private static final String PROTOCOL_THREAD_NAME = "protocol";
    private static final int FAULT_MS = 5_000;
    private static final int START_TIMEOUT_SECONDS = 300;

    enum Phase {
        /** Only the checker reads, 60 times a second. */
        STEADY,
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

    @Option(names = "--sites", defaultValue = "400", description = "Sites of 200,000 events/s on average.")
    private int siteCount;

    @Option(names = "--flash-crowd", description = "300 keys climb to rank 100 in 30 s, and stay there.")
    private boolean hasFlashCrowd;

    @Option(names = "--flash-start", defaultValue = "0", description = "The second at which the flash crowd starts.")
    private int flashStartSeconds;

    @Option(
            names = "--modelled-objects",
            defaultValue = "5000",
            description = "Objects with counts of their own. Each is sampled at each site in each tick.")
    private int modelledObjectCount;

    @Option(names = "--cdn", description = "Six rankings of CDN records, at 60,000 events/s a site.")
    private boolean hasCdnRankings;

    @Option(
            names = "--cdn-rankings",
            split = ",",
            defaultValue = "hot,hour,heavy,clients,errors",
            description = "The rankings that --cdn adds to the default one.")
    private List<String> cdnRankingNames;

    @Option(names = "--https-token", description = "Serve HTTPS, and require this token of 16 or more characters.")
    private @Nullable String token;

    @Option(names = "--gzip", description = "The readers ask for compressed answers.")
    private boolean acceptsGzip;

    @Option(names = "--reads", defaultValue = "10000", description = "Requests a second to one replica.")
    private int readsPerSecond;

    @Option(names = "--connections", defaultValue = "300", description = "Connections that share the requests.")
    private int connectionCount;

    @Option(names = "--streams", defaultValue = "1000", description = "Stream readers.")
    private int streamCount;

    @Option(names = "--seconds", defaultValue = "20", description = "Duration of the warm-up and of each phase.")
    private int seconds;

    @Option(names = "--seed", defaultValue = "1", description = "Seed of the traffic.")
    private long seed;

    private final List<ReplicaProcess> replicas = new CopyOnWriteArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new CoordinatorBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> replicas.forEach(ReplicaProcess::killProcess)));
        var authority = CertificateAuthority.openOrCreate(
                Files.createDirectory(directory).resolve("ca"));
        Path tlsDirectory = directory.resolve("tls");
        for (int index = 0; index < ReplicaProcess.COUNT; index++) {
            String id = ReplicaProcess.getId(index);
            authority.issueCertificate(new NodeIdentity(NodeRole.COORDINATOR, id), tlsDirectory.resolve(id));
            replicas.add(new ReplicaProcess(launcher, directory, index, basePort, token));
        }
        Map<String, RankingDefinition> definitions = createDefinitions();
        var traffic = new Traffic(createTrafficSpec(), seed, System.currentTimeMillis(), definitions);
        replicas.get(0).getAdminClient().post("/v1/admin/init", null, Admin.Result.class);
        if (hasCdnRankings) {
            for (String name : cdnRankingNames) {
                replicas.get(0).getAdminClient().put("/v1/admin/rankings/" + name, getCdnFields(name), Object.class);
            }
        }
        List<URI> urls = replicas.stream().map(ReplicaProcess::getUrl).toList();
        try (var fleet = new SiteFleet(traffic);
                var poller = new AnswerPoller(traffic, fleet, replicas)) {
            fleet.connectSites(authority, tlsDirectory, replicas);
            waitForFreshAnswer(poller);
            runReadLoad(urls, readsPerSecond / 5, 0);
            System.out.println(
                    "| phase | cores | protocol thread's cores | peak RSS MB | longest gap s | elections | result |\n"
                            + "|---".repeat(7) + "|");
            for (Phase phase : phases) {
                measurePhase(phase, poller);
            }
            System.out.println(
                    "\nAll " + poller.getCheckedCount() + " versions that were read after the start are exact.");
        }
        return 0;
    }

    private static Map<String, Object> getCdnFields(String rankingName) {
        Map<String, Object> fields = CDN_RANKINGS.get(rankingName);
        if (fields == null) {
            throw new IllegalArgumentException(
                    "--cdn-rankings=" + rankingName + " must be among " + new TreeMap<>(CDN_RANKINGS).keySet());
        }
        return fields;
    }

    private TrafficSpec createTrafficSpec() {
        var spec = new TrafficSpec();
        spec.siteCount = siteCount;
        spec.flashStartSeconds = flashStartSeconds;
        spec.modelledObjectCount = modelledObjectCount;
        spec.samplerCount = SiteFleet.THREAD_COUNT;
        spec.followsSearchThreshold = false;
        spec.kind = hasFlashCrowd ? WorkloadKind.MIXED : WorkloadKind.DRIFTING;
        spec.ageSeconds = hasFlashCrowd ? FLASH_CROWD_AGE_SECONDS : AGE_SECONDS;
        if (hasCdnRankings) {
            spec.kind = WorkloadKind.CDN;
            spec.ageSeconds = CDN_AGE_SECONDS;
            spec.eventsPerSecond = 60_000;
            spec.singleUseShare = 0.1;
            // Records multiply the sampling time by the number of statuses, and a window alone needs none.
            spec.hasRecords =
                    cdnRankingNames.stream().anyMatch(name -> getCdnFields(name).size() > 1);
        }
        return spec;
    }

    private Map<String, RankingDefinition> createDefinitions() {
        Map<String, RankingDefinition> definitions = new TreeMap<>();
        definitions.put(RankingDefinition.DEFAULT_NAME, RankingDefinition.fromFields(Map.of()));
        if (hasCdnRankings) {
            cdnRankingNames.forEach(name -> definitions.put(name, RankingDefinition.fromFields(getCdnFields(name))));
        }
        return definitions;
    }

    private void measurePhase(Phase phase, AnswerPoller poller)
            throws IOException, InterruptedException, ExecutionException {
        ReplicaProcess leader = findReplica(CoordinatorStatus.Role.LEADER);
        ReplicaProcess follower = findReplica(CoordinatorStatus.Role.FOLLOWER);
        ReplicaProcess measured = switch (phase) {
            case STEADY, LEADER_READS, STREAMS, READS_AND_STREAMS -> leader;
            case FOLLOWER_READS, KILL, PAUSE -> follower;
        };
        var usage = new ProcessUsage(measured.getPid());
        long startTerm = measured.getStatus().term();
        double startCpuSeconds = usage.getCpuSeconds();
        long startThreadNanos = usage.getThreadCpuNanos(PROTOCOL_THREAD_NAME);
        long startNanos = System.nanoTime();
        poller.takeMaxGapSeconds();
        String result = runPhase(phase, leader, measured, poller);
        System.out.printf(
                Locale.ROOT,
                "| %s | %.2f | %.3f | %d | %.2f | %d | %s |%n",
                phase.name().toLowerCase(Locale.ROOT),
                (usage.getCpuSeconds() - startCpuSeconds) * 1e9 / (System.nanoTime() - startNanos),
                (double) (usage.getThreadCpuNanos(PROTOCOL_THREAD_NAME) - startThreadNanos)
                        / (System.nanoTime() - startNanos),
                usage.getPeakResidentBytes() / 1_000_000,
                poller.takeMaxGapSeconds(),
                measured.getStatus().term() - startTerm,
                result);
    }

    private String runPhase(Phase phase, ReplicaProcess leader, ReplicaProcess measured, AnswerPoller poller)
            throws IOException, InterruptedException, ExecutionException {
        List<URI> urls = List.of(measured.getUrl());
        return switch (phase) {
            case STEADY -> {
                poller.startDelayMeasurement();
                Thread.sleep(seconds * 1000L);
                yield String.format(
                        Locale.ROOT,
                        "longest delay so far %.2f s, %s",
                        poller.getMaxDelaySeconds(),
                        leader.getStatus().statistics());
            }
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

    private void waitForFreshAnswer(AnswerPoller poller) throws IOException, InterruptedException {
        int second = 0;
        for (; !poller.hasFreshAnswer(); second++) {
            if (second == START_TIMEOUT_SECONDS) {
                throw new IOException("no live answer within " + second + " s; see the logs in " + directory);
            }
            Thread.sleep(1000);
        }
        System.out.println("The first live answer over all sites came within " + second + " s of connecting.\n");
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
                readerCount));
        if (!report.violations().isEmpty()) {
            throw new IOException("the reads broke a promise: " + report.violations());
        }
        return report;
    }
}
