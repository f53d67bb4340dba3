package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.LogrotateModel.Log;
import io.edgetopk.client.ship.LogrotateModel.Rule;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded histories of several logs in one directory, of which one is not followed. The system calls of logrotate and of the
 * writers run between the shipper's own. Each key names its log. {@code -DfirstSeed=M -Dseeds=N} runs other seeds,
 * and {@code -Dtrace=true} adds the changes of the table to the history of a failure.
 */
@Timeout(120)
@Tag("system")
class SeveralLogsModelTest {
    private static final int STEP_COUNT = 40;
    private static final Pattern KEY = Pattern.compile("/key/[^ \n]+(?=[ \n])");
    private static final String FOLLOWED_SUFFIX = ".access.log";
    private static final String ERROR_LOG_NAME = "error" + FOLLOWED_SUFFIX;

    private enum Content {
        /** Each write has enough lines to identify its file. */
        DISTINCTIVE,
        /** Each write is one line. */
        SPARSE
    }

    @TempDir
    private Path directory;

    @AutoClose
    private final FakeSite site = new FakeSite();

    @AutoClose
    private TestFollower follower;

    @AutoClose
    private final FakeSite secondSite = new FakeSite();

    /** In some histories, it ships the same logs to {@link #secondSite}, with the same state directory. */
    private TestFollower secondFollower;

    @AutoClose
    private FileAccessHook hook;

    private final List<String> history = Collections.synchronizedList(new ArrayList<>());
    private final Set<String> expectedKeys = new HashSet<>();
    private final List<Path> unreadablePaths = new ArrayList<>();
    private final Map<String, String> tracesById = new HashMap<>();
    private Random random;
    private LogrotateModel model;
    private Path logDirectory;
    private ShipSettings settings;
    private Content content;
    private boolean hasTimes;
    private boolean hasPattern;
    private int interleavingPercent;
    private int lineCount;

    static IntStream getSeeds() {
        return RotationModelTest.getSeeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void countsEachLineOnceAndHoldsNothingUnderLogrotate(int seed) throws IOException {
        runHistory(seed, () -> {
            for (int step = 0; step < STEP_COUNT; step++) {
                runUsualAction(step);
                assertNoSurplus();
            }
            assertComplete();
        });
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void namesEachMissingLineAndIsExactAfterTheOperatorsDecisions(int seed) throws IOException {
        runHistory(~seed, () -> {
            for (int step = 0; step < STEP_COUNT; step++) {
                switch (random.nextInt(24)) {
                    case 0 -> copyLiveFile(step);
                    case 1 -> deleteEmptyLiveFile();
                    case 2 -> rotateWhileUnmounted();
                    case 3 -> rotateUnreadableFile();
                    case 4 -> addLog("new" + step + FOLLOWED_SUFFIX);
                    case 5 -> decideHeldFiles();
                    default -> runUsualAction(step);
                }
                assertNoSurplus();
            }
            decideHeldFiles();
            assertComplete();
        });
    }

    @AfterEach
    void stopSecondFollower() throws IOException {
        IOUtils.close(secondFollower);
    }

    private void runHistory(int seed, FileAccessHook.Step actions) throws IOException {
        createModel(seed);
        try {
            hook.runSuspended(actions);
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError(e + "\n" + String.join("\n", history), e);
        }
    }

    private void createModel(int seed) throws IOException {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        logDirectory = directory.toRealPath().resolve("volume/logs");
        Files.createDirectories(logDirectory.resolve("old"));
        Rule rule = Rule.createRandom(random);
        model = new LogrotateModel(rule, history::add);
        content = List.of(Content.values()).get(random.nextInt(2));
        hasTimes = random.nextBoolean();
        hasPattern = random.nextBoolean();
        interleavingPercent = List.of(0, 2, 10, 30).get(random.nextInt(4));
        model.addLog(logDirectory.resolve("admin.log"));
        var arguments = new ArrayList<Path>();
        for (String name : List.of("api", "www", "www2").subList(0, 1 + random.nextInt(3))) {
            arguments.add(model.addLog(logDirectory.resolve(name + FOLLOWED_SUFFIX)).path);
        }
        if (hasPattern) {
            arguments.clear();
            arguments.add(logDirectory.resolve(
                    List.of("*.access.log", "*.access.log*", "*.access*.log").get(random.nextInt(3))));
        }
        settings = new ShipSettings(
                LogFormat.fromQuery(hasTimes ? "format=combined" : "format=keys"),
                directory.resolve("state"),
                random.nextBoolean() ? Duration.ZERO : Duration.ofHours(1),
                false,
                false,
                rule.hasOlddir() ? List.of("old/*") : rule.hasExtension() ? List.of("*.access[.-]*.log*") : List.of(),
                notice -> history.add("  notice: " + notice));
        history.add("%s %s hasTimes=%s interleavingPercent=%d rotationWait=%s %s"
                .formatted(rule, content, hasTimes, interleavingPercent, settings.rotationWait(), arguments));
        follower = createFollower(site, arguments);
        if (seed % 3 == 0) {
            secondSite.setName("s2");
            secondFollower = createFollower(secondSite, arguments);
            history.add("with a second follower");
        }
        hook = new FileAccessHook(logDirectory);
        drainFollowers();
        if (hasTimes && hasPattern && random.nextBoolean()) {
            appendLines(model.getLogs().get(1));
            drainFollowers();
            addLog(ERROR_LOG_NAME);
        }
        hook.setStep(this::runConcurrentStep);
    }

    private TestFollower createFollower(FakeSite target, List<Path> arguments) {
        var client = new SiteClient(
                target.getUrl(),
                ClientOptions.builder().retryTimeout(Duration.ZERO).build());
        return new TestFollower(client, settings, arguments.toArray(Path[]::new));
    }

    private List<TestFollower> listFollowers() {
        return secondFollower == null ? List.of(follower) : List.of(follower, secondFollower);
    }

    private List<FakeSite> listSites() {
        return secondFollower == null ? List.of(site) : List.of(site, secondSite);
    }

    private TestFollower pickFollower() {
        return listFollowers().get(random.nextInt(listFollowers().size()));
    }

    private void runUsualAction(int step) throws IOException {
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> appendLines(pickLog());
            case 4, 5, 6 -> model.startRotation();
            case 7, 8 -> {
                for (int count = random.nextInt(12); count >= 0; count--) {
                    model.runNextStep();
                }
            }
            case 9 -> stopFollower();
            case 10 -> {
                // The output of grep has lines of a followed log.
                Path source = pickLog().path;
                List<String> lines = Files.exists(source) ? Files.readAllLines(source) : List.of();
                Files.write(
                        logDirectory.resolve("extract-" + step + ".txt"),
                        lines.stream().skip(1).toList());
                history.add("extract lines of " + source.getFileName());
            }
            case 11 -> {
                drainFollowers();
                if (follower.listProblems().isEmpty()) {
                    model.allowRetention();
                }
            }
            default -> {
                for (int count = random.nextInt(6); count >= 0; count--) {
                    runFollower("poll", pickFollower()::poll);
                    model.runNextStep();
                }
            }
        }
    }

    private void runConcurrentStep() throws IOException {
        if (model.hasPendingSteps() && random.nextInt(100) < interleavingPercent) {
            for (int count = random.nextInt(4) == 0 ? random.nextInt(8) : 0; count >= 0; count--) {
                model.runNextStep();
            }
            if (random.nextInt(4) == 0) {
                appendLines(pickLog());
            }
        }
    }

    private Log pickLog() {
        return model.getLogs().get(random.nextInt(model.getLogs().size()));
    }

    private void appendLines(Log log) throws IOException {
        String name = log.path.getFileName().toString();
        var keys = new ArrayList<String>();
        var lines = new StringBuilder();
        for (int count = content == Content.SPARSE ? 1 : 12 + random.nextInt(40); count > 0; count--) {
            String key = "/key/" + name + "/" + lineCount++;
            if (name.equals(ERROR_LOG_NAME)) {
                lines.append("2027/01/01 00:00:00 [error] %d#0: open() failed\n".formatted(lineCount));
            } else {
                keys.add(key);
                lines.append(
                        hasTimes
                                ? "192.0.2.1 - - [01/Jan/2027:00:00:00 +0000] \"GET " + key + " HTTP/1.1\" 200 1\n"
                                : key + "\n");
            }
        }
        if (model.tryAppend(log, lines.toString()) && name.endsWith(FOLLOWED_SUFFIX)) {
            expectedKeys.addAll(keys);
        }
    }

    /** Adds a log that the pattern matches. It starts like a container's, with lines of another format. */
    private void addLog(String name) throws IOException {
        if (hasPattern
                && (!hasTimes
                        || listSites().stream().noneMatch(each -> each.getKeys().isEmpty()))) {
            Log log = model.addLog(logDirectory.resolve(name));
            for (int index = 0; index < (hasTimes ? 12 : 0); index++) {
                model.tryAppend(log, name + ": start worker process " + index + "\n");
            }
            appendLines(log);
        }
    }

    /** Without times, a file of a pattern that repeats another is a log of its own. */
    private void copyLiveFile(int step) throws IOException {
        model.runPendingSteps();
        Path source = model.getLogs().get(1).path;
        if (hasTimes && readKeys(source).size() >= 12) {
            model.queueCopy(source, logDirectory.resolve("backup-of-step" + step + FOLLOWED_SUFFIX));
        }
    }

    private void deleteEmptyLiveFile() throws IOException {
        drainFollowers();
        Path path = pickLog().path;
        if (Files.size(path) == 0) {
            stopFollower();
            Files.delete(path);
            history.add("delete " + path.getFileName());
            drainFollowers();
            decideHeldFiles();
            Files.createFile(path);
        }
    }

    private void rotateWhileUnmounted() throws IOException {
        drainFollowers();
        Path volume = logDirectory.getParent();
        Path unmounted = Files.move(volume, volume.resolveSibling("unmounted"));
        history.add("unmount");
        drainFollowers();
        site.restart();
        drainFollowers();
        Files.move(unmounted, volume);
        history.add("mount");
        appendLines(pickLog());
        model.startRotation();
        model.runPendingSteps();
    }

    private void rotateUnreadableFile() throws IOException {
        drainFollowers();
        stopFollower();
        for (int count = 0; count < 2; count++) {
            appendLines(model.getLogs().get(1));
            model.startRotation();
            model.runPendingSteps();
        }
        for (Path parent : List.of(logDirectory, logDirectory.resolve("old"))) {
            for (Path path : TestLog.listDirectory(parent)) {
                if (model.getLogs().stream().noneMatch(log -> log.path.equals(path))
                        && !path.toString().endsWith(FOLLOWED_SUFFIX)
                        && random.nextBoolean()) {
                    hook.denyReading(path);
                    unreadablePaths.add(path);
                    history.add("deny reading " + path.getFileName());
                }
            }
        }
        drainFollowers();
        for (Path path : unreadablePaths) {
            hook.allowReading(path);
        }
        unreadablePaths.clear();
        history.add("allow reading");
    }

    /** Checks that each missing line is in a held file. Then adopts the files with missing lines, and ignores the others. */
    private void decideHeldFiles() throws IOException {
        drainFollowers();
        Set<String> missingKeys = findMissingKeys();
        var decisions = new TreeMap<Path, Boolean>();
        for (String problem : follower.listProblems()) {
            history.add("  problem: " + problem);
            Path path = Path.of(problem.replaceFirst("^[^/]*(\\S+) .*", "$1"));
            boolean isCopy = path.getFileName().toString().startsWith("backup");
            decisions.merge(
                    path,
                    problem.contains(" is held: ") && !isCopy && missingKeys.removeAll(readKeys(path)),
                    Boolean::logicalOr);
        }
        assertThat(missingKeys).as("keys that are neither counted nor held").isEmpty();
        var heldFiles = new HeldFiles(settings.stateDirectory());
        for (Map.Entry<Path, Boolean> decision : decisions.entrySet()) {
            history.add((decision.getValue() ? "adopt " : "ignore ") + decision.getKey());
            if (decision.getValue()) {
                heldFiles.adoptFile(decision.getKey());
            } else {
                heldFiles.ignoreFile(decision.getKey());
            }
        }
    }

    private static Set<String> readKeys(Path path) throws IOException {
        try (InputStream file = Files.newInputStream(path);
                var input = new InputDecoder(file)) {
            return new HashSet<>(KEY.matcher(new String(input.readAllBytes(), UTF_8))
                    .results()
                    .map(MatchResult::group)
                    .toList());
        }
    }

    private void stopFollower() throws IOException {
        history.add("kill");
        pickFollower().close();
    }

    private void drainFollowers() throws IOException {
        model.runPendingSteps();
        for (TestFollower each : listFollowers()) {
            runFollower("drain", each::pollUntilIdle);
        }
    }

    private void runFollower(String description, FileAccessHook.Step step) throws IOException {
        history.add("> " + description);
        hook.runResumed(step);
        history.add("< " + site.getKeys().size() + " counted");
        if (Boolean.getBoolean("trace")) {
            var table = new FileTable(settings.stateDirectory());
            table.update(() -> table.getGenerations().forEach(this::traceGeneration));
        }
    }

    private void traceGeneration(Generation generation) {
        String text = "  %s %s %s%s%s '%s'"
                .formatted(
                        generation.sequence,
                        generation.file.path().getFileName(),
                        generation.status,
                        generation.isGone ? " gone" : "",
                        generation.hasUnknownEnd ? " unknown end" : "",
                        KEY.matcher(generation.fingerprint.head())
                                .results()
                                .map(MatchResult::group)
                                .findFirst()
                                .orElse(""));
        if (!text.equals(tracesById.put(generation.id, text))) {
            history.add(text);
        }
    }

    private void assertNoSurplus() {
        for (FakeSite each : listSites()) {
            var counts = new HashMap<String, Integer>();
            each.getKeys().forEach(key -> counts.merge(key, 1, Integer::sum));
            counts.entrySet().removeIf(entry -> entry.getValue() == 1 && expectedKeys.contains(entry.getKey()));
            assertThat(counts).as("keys that count twice, or are not followed").isEmpty();
        }
    }

    private void assertComplete() throws IOException {
        drainFollowers();
        assertNoSurplus();
        assertThat(follower.listProblems()).as("held files").isEmpty();
        assertThat(findMissingKeys())
                .as("keys that are neither counted nor held")
                .isEmpty();
    }

    private Set<String> findMissingKeys() {
        var missingKeys = new HashSet<String>();
        for (FakeSite each : listSites()) {
            Set<String> counted = Set.copyOf(each.getKeys());
            expectedKeys.stream().filter(key -> !counted.contains(key)).forEach(missingKeys::add);
        }
        return missingKeys;
    }
}
