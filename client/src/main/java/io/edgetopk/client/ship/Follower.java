package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.FileCursor.Result;
import io.edgetopk.client.ship.Generation.Status;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ships the generations that a {@link LogWatcher} has opened, and tells the site how current each argument is. The watcher,
 * the shipping and the reports can each have a thread.
 */
final class Follower implements Closeable {
    /** The most logs that have a batch in flight. */
    private static final int MAX_CONCURRENCY = 8;

    /** A file is often held only until the end of the rotation that made it, so a shorter hold is not reported. */
    private static final long MIN_REPORTED_HOLD_NS = FileStatus.SECOND_NS;

    private static final String PROCESS_ID = UUID.randomUUID().toString();

    /** Every line that was written before {@code timeNs} is acknowledged by the site's process {@code processId}. */
    private record Completion(long timeNs, String processId) {}

    private final SiteClient client;
    private final FileTable table;
    private final SiteSession session;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final FollowedPaths paths;
    private final List<Path> arguments;
    private final LogWatcher watcher;
    private final ExecutorService executor =
            Executors.newFixedThreadPool(MAX_CONCURRENCY, Follower::createDaemonThread);
    private final Map<FollowedLog, BatchSender> senders = new HashMap<>();
    private final Map<Path, PatternCheck> patternChecks = new HashMap<>();
    private final Map<Generation, Long> problemTimesNs = new HashMap<>();
    private final Set<Generation> reportedProblems = new HashSet<>();
    private final Set<String> forgottenIds = new HashSet<>();
    private @Nullable String processId;
    private long positionsReadNs;
    private long foreignChangeCount;
    private volatile @Nullable Completion completion;
    private volatile int problemCount;
    private boolean hasWarned;

    /** @param arguments absolute paths and patterns */
    Follower(SiteClient client, FileTable table, List<Path> arguments, ShipSettings settings, ShipStatistics statistics)
            throws IOException {
        this.client = client;
        this.table = table;
        this.arguments = arguments;
        this.settings = settings;
        this.statistics = statistics;
        session = new SiteSession(client, table, settings);
        paths = table.compute(() -> new FollowedPaths(table, arguments, settings.rotatedGlobs(), client.getUrl()));
        // A path that was an argument, and now matches a pattern, no longer has a sender of its own.
        table.update(() -> {
            List<FollowedLog> before = table.getLogs().stream()
                    .filter(log -> log.argument.equals(log.path))
                    .toList();
            paths.listLogs();
            before.stream().filter(log -> !log.argument.equals(log.path)).forEach(log -> forgottenIds.add(log.id));
        });
        watcher = new LogWatcher(table, session, paths, settings);
    }

    static Thread createDaemonThread(Runnable task) {
        var thread = new Thread(task, "edgetopk-ship");
        thread.setDaemon(true);
        return thread;
    }

    LogWatcher getWatcher() {
        return watcher;
    }

    long getBacklogSize() {
        return watcher.getCursors().values().stream()
                .mapToLong(FileCursor::getBacklogSize)
                .sum();
    }

    /** Returns the number of files that were held or missing at the last report. */
    int getProblemCount() {
        return problemCount;
    }

    /** Ships at most one batch of each open generation. */
    Result shipRound() throws IOException {
        Long observedNs = watcher.getCompleteAtNs();
        boolean hasNewPositions = readPositions();
        var tasks = new ArrayList<Callable<Result>>();
        listCursorsByLog().forEach((sender, cursors) -> {
            if (!cursors.stream().allMatch(cursor -> !isFinal(cursor) && cursor.isUnchanged())) {
                tasks.add(() -> shipChunks(sender, cursors));
            }
        });
        Result result = Result.IDLE;
        for (Result logResult : runTasks(tasks)) {
            result = logResult.compareTo(result) > 0 ? logResult : result;
        }
        if (result != Result.BEHIND && observedNs != null && observedNs - positionsReadNs > 0 && processId != null) {
            completion = new Completion(observedNs, processId);
        }
        return hasNewPositions ? Result.BEHIND : result;
    }

    /** Ships what the logs have now, with their unterminated last lines, and then makes the site forget their senders. */
    void shipToEnd(BooleanSupplier isStopped) throws IOException {
        boolean isComplete = false;
        while (!isComplete && !isStopped.getAsBoolean()) {
            isComplete = watcher.poll(true) && !readPositions();
            for (Map.Entry<BatchSender, List<FileCursor>> entry :
                    isComplete ? listCursorsByLog().entrySet() : Set.<Map.Entry<BatchSender, List<FileCursor>>>of()) {
                for (FileCursor cursor : entry.getValue()) {
                    cursor.shipToEnd(entry.getKey(), isStopped);
                    isComplete &= !cursor.isTruncated() && Objects.equals(processId, session.getProcessId());
                    closeCursor(cursor);
                }
            }
        }
        List<String> problems = table.compute(() -> watcher.getLogs().stream()
                .flatMap(log -> listProblems(log).values().stream())
                .distinct()
                .toList());
        if (!problems.isEmpty()) {
            throw new IncompleteLogException(problems);
        }
        for (Path argument : isComplete ? arguments : List.<Path>of()) {
            forgetSender(table.compute(() -> paths.getArgumentLog(argument).id));
        }
    }

    /** Logs each new problem. It needs no site. Returns the arguments that have one. */
    Set<Path> reportProblems() throws IOException {
        var problems = new HashMap<Generation, String>();
        var incompleteArguments = new HashSet<Path>();
        long nowNs = System.nanoTime();
        synchronized (problemTimesNs) {
            table.update(() -> watcher.getLogs()
                    .forEach(log -> listProblems(log).forEach((generation, problem) -> {
                        problems.put(generation, problem);
                        long heldNs = nowNs - problemTimesNs.computeIfAbsent(generation, unused -> nowNs);
                        // Only a rotation in progress can explain a file that repeats another.
                        if (heldNs >= MIN_REPORTED_HOLD_NS
                                || generation.status != Status.HELD
                                || generation.unprovenSinceNs != 0) {
                            incompleteArguments.add(log.argument);
                        }
                        if (heldNs >= MIN_REPORTED_HOLD_NS && reportedProblems.add(generation)) {
                            settings.reportNotice(
                                    problem + ". The log is incomplete until " + describeRemedy(generation));
                        }
                    })));
            problemTimesNs.keySet().retainAll(problems.keySet());
            reportedProblems.retainAll(problems.keySet());
            problemCount = reportedProblems.size();
        }
        return incompleteArguments;
    }

    /** Tells the site how current each argument is. It also finds out whether the site has restarted. */
    void reportSenders() throws IOException {
        StreamPositions site = session.connect();
        Completion known = completion;
        Set<Path> incompleteArguments = reportProblems();
        Path hostNameFile = Path.of("/proc/sys/kernel/hostname"); // InetAddress would wait for DNS.
        String hostName =
                Files.exists(hostNameFile) ? Files.readString(hostNameFile).strip() : "";
        try {
            for (Path argument : arguments) {
                Long lagMs = known == null || !known.processId().equals(site.processId())
                        ? null
                        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - known.timeNs());
                var report = new SenderReport(
                        hostName + ":" + argument,
                        PROCESS_ID,
                        lagMs,
                        site.clockMs(),
                        incompleteArguments.contains(argument) ? true : null);
                client.reportSender(table.compute(() -> paths.getArgumentLog(argument).id), report);
            }
            for (String id : List.copyOf(forgottenIds)) {
                forgetSender(id);
                forgottenIds.remove(id);
            }
        } catch (IOException e) {
            if (e instanceof ApiException refusal && !refusal.isRetryable() && !hasWarned) {
                hasWarned = true;
                settings.reportNotice("the site will not notice if this shipper stops: " + e.getMessage());
            }
        }
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        watcher.close();
    }

    /**
     * Reads the positions of all generations from each new process of the site, and of those that a process for another site
     * has shipped first. Returns whether it has done so.
     */
    private boolean readPositions() throws IOException {
        String current = session.getProcessId() == null ? session.connect().processId() : session.getProcessId();
        boolean isNewProcess = !Objects.equals(current, processId);
        List<FollowedLog> logs = watcher.getLogs();
        senders.keySet().retainAll(Set.copyOf(logs));
        boolean hasRead = isNewProcess;
        Map<Path, List<FollowedLog>> newLogsByArgument = logs.stream()
                .filter(log -> isNewProcess || !senders.containsKey(log))
                .collect(Collectors.groupingBy(log -> log.argument, LinkedHashMap::new, Collectors.toList()));
        for (Map.Entry<Path, List<FollowedLog>> entry : newLogsByArgument.entrySet()) {
            List<Generation> members = table.compute(() -> listActiveMembers(entry.getValue()));
            List<Generation> history = table.compute(() -> listActiveMembers(table.getLogs().stream()
                    .filter(log -> log.argument.equals(entry.getKey()))
                    .toList()));
            session.readPositions(members, history);
            for (FollowedLog log : entry.getValue()) {
                if (!senders.containsKey(log)) {
                    senders.put(log, createSender(log, history));
                }
            }
            hasRead |= members.size() > entry.getValue().size();
        }
        if (foreignChangeCount != table.getForeignChangeCount()) {
            foreignChangeCount = table.getForeignChangeCount();
            List<Generation> unknown = table.compute(() -> listActiveMembers(logs).stream()
                    .filter(member -> !member.progress.isEmpty() && !member.progress.containsKey(session.getLogId()))
                    .toList());
            session.readPositions(unknown, List.of());
            hasRead |= !unknown.isEmpty();
        }
        processId = current;
        if (hasRead) {
            watcher.requestScan();
            positionsReadNs = System.nanoTime();
        }
        return hasRead;
    }

    private List<Generation> listActiveMembers(List<FollowedLog> logs) {
        return logs.stream()
                .flatMap(log -> table.listMembers(log).stream())
                .filter(member -> member.status == Status.ACTIVE)
                .distinct()
                .toList();
    }

    /** @param history the generations of all paths of the log's argument */
    private BatchSender createSender(FollowedLog log, List<Generation> history) throws IOException {
        return table.compute(() -> {
            PatternCheck patternCheck = !log.isOfPattern()
                    ? new PatternCheck(false)
                    : patternChecks.computeIfAbsent(
                            log.argument,
                            unused -> new PatternCheck(listFormats(history)
                                    .anyMatch(settings.format().toQuery()::equals)));
            String format = listFormats(listActiveMembers(List.of(log)))
                    .reduce((first, second) -> second)
                    .orElse("");
            return new BatchSender(client, log.path.toString(), format, patternCheck, settings, statistics);
        });
    }

    /** Returns the queries with which lines of {@code generations} were last counted. */
    private Stream<String> listFormats(List<Generation> generations) {
        return generations.stream()
                .map(member -> member.findProgress(session.getLogId()))
                .map(progress -> progress == null ? "" : Objects.requireNonNullElse(progress.format, ""))
                .filter(query -> !query.isEmpty());
    }

    /** Returns the open generations of each log, oldest first. One that two logs share belongs to the first. */
    private Map<BatchSender, List<FileCursor>> listCursorsByLog() throws IOException {
        return table.compute(() -> {
            var sendersById = new HashMap<String, BatchSender>();
            senders.forEach((log, sender) -> sendersById.put(log.id, sender));
            var cursorsByLog = new HashMap<BatchSender, List<FileCursor>>();
            for (FileCursor cursor : watcher.getCursors().values().stream()
                    .sorted(Comparator.comparingLong(other -> other.getGeneration().sequence))
                    .toList()) {
                Generation generation = cursor.getGeneration();
                cursor.setLive(table.isLive(generation));
                if (generation.status != Status.ACTIVE || !generation.equals(table.getGeneration(generation.id))) {
                    watcher.getCursors().remove(generation);
                    cursor.close();
                } else {
                    generation.logIds.stream()
                            .map(sendersById::get)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .ifPresent(sender -> cursorsByLog
                                    .computeIfAbsent(sender, unused -> new ArrayList<>())
                                    .add(cursor));
                }
            }
            return cursorsByLog;
        });
    }

    /** A backlog has one generation in memory at a time, and the newest files are shipped beside it. */
    private Result shipChunks(BatchSender sender, List<FileCursor> cursors) throws IOException {
        Result result = Result.IDLE;
        for (FileCursor cursor : cursors) {
            if (result == Result.BEHIND && !cursor.isLive()) {
                continue;
            }
            LogFile file = cursor.getFile();
            boolean isFinal = isFinal(cursor);
            try {
                Result chunkResult = cursor.shipChunk(sender, isFinal);
                result = chunkResult.compareTo(result) > 0 ? chunkResult : result;
                if (isFinal && chunkResult == Result.IDLE && cursor.isSettled()) {
                    if (file != null
                            && !file.isCompressed()
                            && table.compute(() -> canHaveWriter(cursor.getGeneration()))) {
                        cursor.resetIdleTime();
                    } else {
                        closeCursor(cursor, file, null);
                    }
                }
            } catch (InvalidContentException e) {
                if (cursor.isLive()
                        && !table.compute(() ->
                                table.listLogs(cursor.getGeneration()).stream().allMatch(FollowedLog::isOfPattern))) {
                    throw new IOException("cannot follow " + cursor.getName(), e);
                }
                closeCursor(cursor, file, e.getMessage());
            } catch (IOException e) {
                throw new IOException("cannot follow " + cursor.getName(), e);
            }
        }
        return result;
    }

    /** Returns whether no more lines are expected in the cursor's file. */
    private boolean isFinal(FileCursor cursor) {
        LogFile file = cursor.getFile();
        return !cursor.isLive() && (file == null || file.isCompressed() || cursor.isIdleFor(settings.rotationWait()));
    }

    /**
     * Returns whether nothing shows that the writer has left a vanished file, which could not be opened again. A line in a later
     * file shows that. So does the end of a pattern's path, as that of a deleted pod never has a later file.
     */
    private boolean canHaveWriter(Generation generation) {
        return generation.isGone
                && table.listLogs(generation).stream()
                        .anyMatch(log -> !(log.isOfPattern() && log.isAbsent)
                                && table.listMembers(log).stream()
                                        .noneMatch(other ->
                                                other.sequence > generation.sequence && !other.fingerprint.isEmpty()));
    }

    private void closeCursor(FileCursor cursor) throws IOException {
        closeCursor(cursor, cursor.getFile(), null);
    }

    /** Does nothing if the watcher has replaced {@code file} meanwhile. */
    private void closeCursor(FileCursor cursor, @Nullable LogFile file, @Nullable String problem) throws IOException {
        table.update(() -> {
            Generation generation = cursor.getGeneration();
            if (Objects.equals(cursor.getFile(), file)) {
                watcher.getCursors().remove(generation);
                cursor.close();
                if (problem != null && file != null && generation.file.isUnchanged(file.getStatus())) {
                    generation.problem = problem;
                    generation.size = Generation.UNKNOWN_SIZE;
                    table.put(generation);
                } else if (generation.hasUnshippedLines(session.getLogId()) && !generation.isGone) {
                    watcher.requestScan();
                }
            }
        });
    }

    private Map<Generation, String> listProblems(FollowedLog log) {
        var problems = new LinkedHashMap<Generation, String>();
        for (Generation member : table.listMembers(log)) {
            String problem =
                    watcher.getCursors().containsKey(member) ? null : member.describeProblem(session.getLogId());
            if (problem != null) {
                problems.put(member, problem);
            }
        }
        return problems;
    }

    private String describeRemedy(Generation generation) {
        String options = "--state-dir " + table.getDirectory() + " " + generation.file.path();
        return (generation.status == Status.HELD && !generation.isGone
                ? "'edgetopk ship adopt " + options + "' counts the file, or 'ship ignore' leaves it out"
                : "the file is restored, or --rotated names it, or 'edgetopk ship ignore " + options
                        + "' gives up its lines");
    }

    private void forgetSender(String id) throws IOException {
        try {
            client.forgetSender(id);
        } catch (ApiException e) {
            if (e.getStatusCode() != 404) {
                throw e;
            }
        }
    }

    private List<Result> runTasks(List<Callable<Result>> tasks) throws IOException {
        var results = new ArrayList<Result>();
        try {
            if (tasks.size() == 1) {
                var task = new FutureTask<>(tasks.get(0));
                task.run();
                return List.of(task.get());
            }
            for (Future<Result> future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
        } catch (ExecutionException | InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
        return results;
    }
}
