package io.edgetopk.client.ship;

import io.edgetopk.client.ship.Generation.Status;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Watches the followed paths, scans a log when its files change, and keeps each generation with unshipped lines open. It
 * never waits for the site. One thread polls, and others can call the remaining methods.
 */
final class LogWatcher implements Closeable {
    /** How often rotated files, directories and the table's other users are checked. Live files are checked at each poll. */
    private static final long CHECK_INTERVAL_NS = FileStatus.SECOND_NS / 2;

    /** The number of generations without a file that are remembered, so that a restored file does not count again. */
    private static final int MAX_GONE_COUNT = 2000;

    /** One followed path. */
    private static final class Watch {
        final FollowedLog log;

        /** The files that the path has had since the last scan. The last one is at the path, if that has a file. */
        final List<LogFile> openedFiles = new ArrayList<>();

        @Nullable
        FileStatus status;

        @Nullable
        FileStatus realStatus;

        /** A compressed file at a path of a pattern. It is no live file, and the scan takes it for a rotated one. */
        @Nullable
        FileStatus archiveStatus;

        Fingerprint liveEnd = Fingerprint.EMPTY;

        @Nullable
        Generation live;

        @Nullable
        Long lastPollNs;

        long truncatedSize = -1;
        boolean needsScan = true;
        boolean hasLiveFingerprint;
        boolean isUnreadable;
        boolean hasHeldFiles;
        List<FileStatus> examinedFiles = List.of();
        Set<Path> directories = Set.of();

        Watch(FollowedLog log) {
            this.log = log;
        }
    }

    private final FileTable table;
    private final SiteSession session;
    private final ShipSettings settings;
    private final FollowedPaths paths;
    private final DirectoryEvents events = new DirectoryEvents();
    private final Map<FollowedLog, Watch> watches = new LinkedHashMap<>();
    private final Map<Generation, FileCursor> cursors = new ConcurrentHashMap<>();
    private final AtomicBoolean isScanRequested = new AtomicBoolean(true);
    private volatile List<FollowedLog> logs = List.of();
    private volatile @Nullable Long completeAtNs;
    private long nextCheckNs = System.nanoTime();
    private long foreignChangeCount;
    private boolean hasDormantLog;

    LogWatcher(FileTable table, SiteSession session, FollowedPaths paths, ShipSettings settings) {
        this.table = table;
        this.session = session;
        this.paths = paths;
        this.settings = settings;
    }

    List<FollowedLog> getLogs() {
        return logs;
    }

    /** The generations that are open. A cursor is added and removed in a transaction. */
    Map<Generation, FileCursor> getCursors() {
        return cursors;
    }

    /** Returns the {@link System#nanoTime} before which every written line is in an open generation, or null. */
    @Nullable
    Long getCompleteAtNs() {
        return completeAtNs;
    }

    /** Makes the next poll scan every log, as the site lacks other lines than before. */
    void requestScan() {
        isScanRequested.set(true);
    }

    /** Returns after {@code timeout}, or earlier if a directory changes. */
    void waitForEvents(Duration timeout) throws InterruptedException {
        events.waitForEvents(timeout);
    }

    /**
     * Returns false if a file changed during a scan, which the next poll repeats.
     *
     * @param checksAll whether to check now what is otherwise checked twice a second
     */
    boolean poll(boolean checksAll) throws IOException {
        long startNs = System.nanoTime();
        long clockNs = FileStatus.readClockNs();
        boolean scansAll = isScanRequested.getAndSet(false);
        boolean isCheckDue = checksAll || scansAll || startNs - nextCheckNs >= 0;
        boolean hasEvents = events.readEvents();
        if (isCheckDue) {
            nextCheckNs = startNs + CHECK_INTERVAL_NS;
            events.watchMore(Set.copyOf(paths.listPatternDirectories()));
            table.update(() -> {
                for (FileCursor cursor : cursors.values()) {
                    saveSizeIfGone(cursor);
                }
            });
            scansAll |= foreignChangeCount != table.getForeignChangeCount();
            foreignChangeCount = table.getForeignChangeCount();
        }
        Set<Path> changedDirectories = isCheckDue ? events.takeChangedDirectories() : Set.of();
        if (hasEvents || scansAll || hasDormantLog || !changedDirectories.isEmpty()) {
            updateLogs();
        }
        var livePaths = new HashSet<Path>();
        for (Watch watch : watches.values()) {
            watch.needsScan |= scansAll
                    || (isCheckDue && hasChanged(watch, changedDirectories))
                    || events.takeRenameFlag(watch.log.path);
            observePath(watch);
            Optional.ofNullable(watch.realStatus).ifPresent(status -> livePaths.add(status.path()));
        }
        var directories = new Directories();
        boolean isComplete = true;
        for (Watch watch : List.copyOf(watches.values())) {
            if (watch.isUnreadable) {
                isComplete = false;
            } else if (!watch.needsScan || tryScan(watch, directories, livePaths)) {
                watch.lastPollNs = clockNs;
            } else {
                // The listings are out of date. The next poll starts with the other logs.
                watches.remove(watch.log);
                watches.put(watch.log, watch);
                return false;
            }
        }
        if (isComplete) {
            completeAtNs = startNs;
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        events.close();
        for (Watch watch : watches.values()) {
            IOUtils.close(watch.openedFiles.toArray(Closeable[]::new));
        }
        IOUtils.close(cursors.values().toArray(Closeable[]::new));
    }

    private void updateLogs() throws IOException {
        logs = table.compute(paths::listLogs);
        hasDormantLog = false;
        watches.keySet().retainAll(Set.copyOf(logs));
        logs.forEach(log -> watches.computeIfAbsent(log, Watch::new));
        var directories = new HashSet<>(paths.listPatternDirectories());
        watches.values().forEach(watch -> directories.addAll(watch.directories));
        events.watch(directories, logs.stream().map(log -> log.path).toList());
    }

    private static boolean hasChanged(Watch watch, Set<Path> changedDirectories) throws IOException {
        for (FileStatus file : watch.examinedFiles) {
            if (!file.equals(FileStatus.read(file.path()))) {
                return true;
            }
        }
        FileStatus status = watch.status;
        boolean hasShortFingerprint = watch.live != null
                && status != null
                && watch.live.fingerprint.size() < Math.min(status.size(), LogFile.SAMPLE_SIZE);
        return watch.hasHeldFiles
                || hasShortFingerprint
                || !Collections.disjoint(watch.directories, changedDirectories);
    }

    /** Opens a new file at once, so that no later rename or deletion can take it away. */
    private void observePath(Watch watch) throws IOException {
        try {
            FileStatus previous = watch.status;
            FileStatus status = FileStatus.read(watch.log.path);
            watch.status = status;
            if (status == null || previous == null || status.inode() != previous.inode()) {
                watch.needsScan |= status != null || previous != null;
            } else if (status.size() < previous.size()) {
                watch.truncatedSize =
                        watch.needsScan && !watch.openedFiles.isEmpty() ? watch.truncatedSize : previous.size();
                watch.needsScan = true;
            } else if (!status.equals(previous) && !watch.needsScan) {
                FileCursor cursor = watch.live == null ? null : cursors.get(watch.live);
                LogFile file = cursor == null ? null : cursor.getFile();
                watch.needsScan = cursor == null
                        || file == null
                        || !cursor.getGeneration().hasRecords
                        || !file.contains(cursor.getGeneration().fingerprint);
            }
            if (watch.needsScan) {
                openLiveFile(watch);
            }
            watch.isUnreadable = false;
        } catch (NoSuchFileException | ClosedChannelException e) {
            watch.needsScan = true; // The scan finds that the path has changed.
        } catch (AccessDeniedException e) {
            if (watch.lastPollNs == null && !watch.log.isOfPattern()) {
                throw new IOException("cannot follow " + watch.log.path, e);
            } else if (!watch.isUnreadable) {
                settings.reportNotice("permission to read " + watch.log.path + " is denied; retrying");
            }
            watch.isUnreadable = true;
        }
    }

    private static void openLiveFile(Watch watch) throws IOException {
        watch.realStatus = null;
        watch.archiveStatus = null;
        FileStatus status = FileStatus.readReal(watch.log.path);
        if (status != null) {
            LogFile file = findOpenedFile(watch, status);
            if (file == null) {
                file = LogFile.open(status);
                watch.openedFiles.add(file);
            }
            if (!file.isCompressedNow()) {
                watch.liveEnd = file.readEndFingerprint();
                watch.realStatus = status;
            } else if (watch.log.isOfPattern()) {
                watch.archiveStatus = status;
            } else {
                throw new IOException("cannot follow " + watch.log.path + ": it is compressed");
            }
        }
    }

    private static @Nullable LogFile findOpenedFile(Watch watch, FileStatus status) {
        return watch.openedFiles.stream()
                .filter(file -> file.getStatus().isSameFile(status))
                .findFirst()
                .orElse(null);
    }

    private boolean tryScan(Watch watch, Directories directories, Set<Path> livePaths) throws IOException {
        FileStatus live = watch.realStatus;
        try {
            LogScan scan = table.compute(() -> {
                var observation = new LogScan.Observation(
                        live,
                        watch.lastPollNs,
                        // A process that shares the table can have handled the truncation.
                        watch.hasLiveFingerprint && Objects.equals(watch.live, table.getGeneration(watch.log.liveId))
                                ? watch.truncatedSize
                                : -1,
                        watch.openedFiles,
                        listOpenGenerations(watch),
                        events.getRenamedPaths(watch.log.path),
                        livePaths);
                var attempt = new LogScan(table, watch.log, observation, directories, settings);
                attempt.run();
                // The scan has read the live file several times, and has relied on what the path had.
                FileStatus current = FileStatus.read(watch.log.path);
                LogFile file = live == null ? null : findOpenedFile(watch, live);
                if (live == null
                        ? current != null && !current.isSameFile(watch.archiveStatus)
                        : current == null
                                || !(watch.liveEnd.isEmpty() ? live.isUnchanged(current) : live.isSameFile(current))
                                || file == null
                                || !file.contains(watch.liveEnd)) {
                    throw new NoSuchFileException(watch.log.path.toString());
                }
                return attempt;
            });
            scan.getNotices().forEach(settings::reportNotice);
            watch.examinedFiles = scan.getExaminedFiles();
            watch.directories = scan.getDirectories();
            watch.truncatedSize = -1;
            if (live != null) { // The scan has handled what has happened up to this later status.
                watch.status =
                        new FileStatus(watch.log.path, live.inode(), live.size(), live.createdNs(), live.modifiedNs());
            }
            watch.lastPollNs = watch.lastPollNs == null ? watch.log.observedNs : watch.lastPollNs;
            table.update(() -> updateCursors(watch));
            watch.hasHeldFiles |= scan.hasUnreadableFiles();
        } catch (NoSuchFileException e) {
            return false;
        }
        IOUtils.close(watch.openedFiles.toArray(Closeable[]::new));
        watch.openedFiles.clear();
        watch.needsScan = false;
        events.watchMore(watch.directories);
        return true;
    }

    private void updateCursors(Watch watch) throws IOException {
        Generation previousLive = watch.live;
        watch.live = watch.log.isAbsent ? null : table.getGeneration(watch.log.liveId);
        watch.hasLiveFingerprint = watch.live != null && !watch.live.fingerprint.isEmpty();
        List<Generation> members = table.listMembers(watch.log);
        for (Generation member : members) {
            FileCursor cursor = cursors.get(member);
            if (cursor != null && member.equals(previousLive) && !member.equals(watch.live)) {
                cursor.resetIdleTime();
            }
            boolean isLive = table.isLive(member);
            boolean needsFile = member.status == Status.ACTIVE
                    && (member.problem == null || member.problem.equals(Generation.PERMISSION_PROBLEM))
                    && (isLive || member.hasUnshippedLines(session.getLogId()));
            LogFile file = cursor == null ? null : cursor.getFile();
            if (file != null && member.status == Status.ACTIVE && isBestFile(file, member, isLive)) {
                saveSizeIfGone(Objects.requireNonNull(cursor));
                continue;
            }
            LogFile next = needsFile ? openFile(watch, member) : null;
            if (next != null || cursor != null) {
                cursors.computeIfAbsent(member, unused -> new FileCursor(member, table, session, settings.format()))
                        .setFile(next);
            }
        }
        watch.hasHeldFiles = members.stream()
                .anyMatch(member -> !member.isGone
                        && (member.status == Status.HELD || Generation.PERMISSION_PROBLEM.equals(member.problem)));
        if (watch.log.isAbsent || members.stream().anyMatch(member -> member.isGone)) {
            removeOldRows(watch, members);
        }
    }

    /** After a crash, the rest of a vanished generation is then reported as missing. */
    private void saveSizeIfGone(FileCursor cursor) throws IOException {
        Generation generation = cursor.getGeneration();
        LogFile file = cursor.getFile();
        if (generation.isGone && file != null && generation.equals(table.getGeneration(generation.id))) {
            new FileMatcher(table, settings.format(), new Directories(), false).readVanishedFile(generation, file);
        }
    }

    private Map<Generation, LogFile> listOpenGenerations(Watch watch) {
        var files = new HashMap<Generation, LogFile>();
        for (Generation member : table.listMembers(watch.log)) {
            FileCursor cursor = cursors.get(member);
            LogFile file = cursor == null ? null : cursor.getFile();
            Optional.ofNullable(file == null && !member.isGone ? findOpenedFile(watch, member.file) : file)
                    .ifPresent(found -> files.put(member, found));
        }
        return files;
    }

    /** An open file can be read on after it has been compressed or deleted. */
    private boolean isBestFile(LogFile file, Generation generation, boolean isLive) throws IOException {
        long inode = file.getStatus().inode();
        if (file.isCompressed()) {
            return generation.isGone || generation.file.isUnchanged(file.getStatus());
        } else if (inode == generation.file.inode()) {
            return file.contains(generation.fingerprint);
        }
        boolean isTruncated = generation.file.inode() == FileStatus.NO_INODE
                || table.listByInode(inode).stream()
                        .anyMatch(other -> !other.isGone && other.file.isSameFile(file.getStatus()));
        return !isLive && !isTruncated && file.getSize() >= generation.size && file.contains(generation.fingerprint);
    }

    private @Nullable LogFile openFile(Watch watch, Generation generation) throws IOException {
        LogFile opened = findOpenedFile(watch, generation.file);
        if (opened != null && opened.contains(generation.fingerprint)) {
            watch.openedFiles.remove(opened);
            return opened;
        }
        try {
            LogFile file = generation.isGone ? null : LogFile.open(generation.file);
            setProblem(generation, null);
            return file;
        } catch (AccessDeniedException e) {
            setProblem(generation, Generation.PERMISSION_PROBLEM);
            return null;
        }
    }

    private void setProblem(Generation generation, @Nullable String problem) {
        if (!Objects.equals(generation.problem, problem)) {
            generation.problem = problem;
            table.put(generation);
        }
    }

    private void removeOldRows(Watch watch, List<Generation> members) {
        Predicate<Generation> isForgettable = generation -> generation.isGone
                && !cursors.containsKey(generation)
                && generation.describeProblem(session.getLogId()) == null;
        if (watch.log.isAbsent
                && watch.log.isOfPattern()
                && members.stream().allMatch(isForgettable)
                && watch.examinedFiles.isEmpty()) {
            watch.log.isDormant = true;
            table.put(watch.log);
            hasDormantLog = true;
        }
        List<Generation> gone = table.getGenerations().stream()
                .filter(generation -> !generation.logIds.isEmpty() && isForgettable.test(generation))
                .sorted(Comparator.comparingLong(generation -> generation.sequence))
                .toList();
        gone.subList(0, Math.max(0, gone.size() - MAX_GONE_COUNT)).forEach(generation -> table.remove(generation.id));
        List.copyOf(table.getLogs()).stream()
                .filter(log -> log.isDormant && table.listMembers(log).isEmpty())
                .forEach(log -> table.remove(log.id));
    }
}
