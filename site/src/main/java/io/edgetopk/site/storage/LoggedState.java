package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.SharedRunFiles;
import io.edgetopk.site.storage.disk.BlockChunkReader;
import io.edgetopk.site.storage.disk.BlockFileWriter;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.log.WriteAheadLog;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The state together with the files that make it durable: recovery, frame application and background work. */
final class LoggedState implements ReplicaStore {
    private static final List<String> FILE_PREFIXES = List.of(
            Snapshot.PREFIX,
            WriteAheadLog.PREFIX,
            RankingCounts.INITIAL_RUN_PREFIX,
            RankingCounts.RUN_PREFIX,
            SharedRunFiles.PREFIX,
            StoreState.SENDER_RUN_PREFIX);

    /** Either limit makes a backlog. They keep a replica that always lags from creating many small files. */
    private static final int BACKLOG_FRAME_COUNT = 256;

    private static final int BACKLOG_BYTES = 64 << 10;

    /** A block of the file system, and one of its directory. */
    private static final int EMPTY_RUN_BYTES = 8192;

    /** A replica is short of space unless this many of its largest writes fit. */
    private static final int HEADROOM_WRITE_COUNT = 4;

    /** A replay buffers one event for this much of the memory. It takes about a sixteenth of that. */
    private static final int BYTES_PER_BUFFERED_EVENT = 640;

    /** A received frame, at the offsets {@code [start, end)} of its message. */
    private record Frame(int start, int end, ByteReader payload, boolean isSpill) {}

    private final StoreDirectory directory;
    private final StoreState state;
    private final DiskReserve reserve;
    private final WriteAheadLog log;
    private final LogRecords records;
    private final Snapshotter snapshotter;
    private final SpillPolicy replicaSpillPolicy;
    private final long minSpillGrowthBytes;
    private long maxWriteBytes;

    private LoggedState(StoreDirectory directory, StoreSettings settings, StoreState state, long position)
            throws IOException {
        this.directory = directory;
        this.state = state;
        reserve = new DiskReserve(directory, settings);
        log = new WriteAheadLog(
                directory, state.getLogId(), position, settings.minSnapshotLogBytes(), reserve::overwriteFile);
        state.getCounts().limitCaches(settings.getCacheHeapBytes());
        records = new LogRecords(state);
        replicaSpillPolicy = new SpillPolicy(settings, state.getCounts());
        minSpillGrowthBytes = settings.tableBytes() / 8;
        snapshotter = new Snapshotter(directory, settings, state, log);
    }

    /** Returns true if no store has been created in {@code directory}. */
    static boolean isEmpty(StoreDirectory directory) throws IOException {
        return listStoreFiles(directory).allMatch(name -> name.endsWith(BlockFileWriter.TEMPORARY_SUFFIX));
    }

    /** Creates a store, which is the snapshot of an empty state. */
    static void create(StoreDirectory directory, PageMemory memory, long logId, long hashSeed) throws IOException {
        try (var state = new StoreState(directory, memory, logId, hashSeed)) {
            state.getCounts().applyCatalog(RankingCatalog.INITIAL, 1);
            new Snapshot(state, 0, 0).writeAndSync(directory);
        }
    }

    static LoggedState recover(StoreDirectory directory, PageMemory memory, StoreSettings settings) throws IOException {
        // A killed process can leave names that are not durable yet, and older files are deleted in their favour.
        directory.getDisk().syncDirectory();
        List<String> snapshotNames = directory.listFiles(Snapshot.PREFIX);
        if (snapshotNames.isEmpty()) {
            throw new CorruptDataException("file " + Snapshot.PREFIX + "* is missing");
        }
        long position =
                StoreDirectory.parseNumber(snapshotNames.get(snapshotNames.size() - 1), Snapshot.PREFIX.length());
        StoreState state = Snapshot.read(directory, memory, position);
        LoggedState store = null;
        try {
            store = new LoggedState(directory, settings, state, position);
            store.deleteUnusedFiles();
            store.replayLog(settings);
            return store;
        } catch (IOException e) {
            (store == null ? state : store).close();
            throw e;
        }
    }

    StoreState getState() {
        return state;
    }

    WriteAheadLog getLog() {
        return log;
    }

    Snapshotter getSnapshotter() {
        return snapshotter;
    }

    DiskReserve getReserve() {
        return reserve;
    }

    StoreDirectory getDirectory() {
        return directory;
    }

    /** Applies the records of a synced frame. A spill must be the log's last frame. */
    void applyFrame(ByteReader payload) throws IOException {
        boolean isSpill = LogRecords.isSpill(payload);
        if (isSpill && !finishPendingSnapshot()) {
            throw new IOException("the disk has no space for the snapshot that must precede a spill");
        }
        records.applyRecords(payload);
        if (isSpill) {
            snapshotter.startSnapshot();
        }
        state.getCounts().mergeDeltas();
    }

    /** Installs finished background work, and starts the merges that it makes due. */
    void collectTasks() throws IOException {
        mergeRuns(snapshotter.collectTask());
        state.getCounts().mergeDeltas();
    }

    /** Starts the background work that has failed, or has been waiting for disk space. */
    void retryTasks() throws IOException {
        if (snapshotter.isWaitingForSpace()) {
            snapshotter.discardObsoleteRuns();
        }
        snapshotter.startTaskIfSpace();
        snapshotter.deleteObsoleteSegments();
        mergeRuns(true);
    }

    /** Emptying a run, and the snapshot that drops a ranking, each write before they free anything. */
    void freeDiskSpace() throws IOException {
        if (state.getCounts().hasObsoleteRuns()) {
            reserve.releaseUntilUsable(EMPTY_RUN_BYTES);
        }
        snapshotter.discardObsoleteRuns();
        reserve.releaseUntilUsable(snapshotter.getAwaitedBytes());
    }

    /** Returns where an incarnation ended, if the log holds it. */
    Optional<History.Incarnation> findIncarnationEnd(long incarnationId) {
        return state.getHistory()
                .findEnd(incarnationId, new History.Incarnation(0, getWatermark(), log.getEndPosition()));
    }

    @Override
    public int getFrameLength(byte[] bytes, int offset, long position) {
        return Blocks.getTag(bytes, offset) == log.getTag(position)
                ? Blocks.getBlockLength(bytes, offset, Integer.MAX_VALUE)
                : -1;
    }

    @Override
    public boolean appendFramesAndSync(byte[] frames, Runnable syncListener) throws IOException {
        List<Frame> parsed = parseFrames(frames);
        for (int index = 0; index < parsed.size(); ) {
            List<Frame> unit = selectWriteUnit(parsed.subList(index, parsed.size()));
            int start = unit.get(0).start();
            int length = unit.get(unit.size() - 1).end() - start;
            if ((unit.get(0).isSpill() && !finishPendingSnapshot())
                    || !tryAppendUnit(frames, start, length, unit.size())) {
                return false;
            }
            log.sync();
            index += unit.size();
            if (index == parsed.size()) {
                syncListener.run();
            }
            for (Frame frame : unit) {
                applyFrame(frame.payload());
            }
        }
        if (hasOutgrownSpill()) {
            snapshotter.finishPending();
        }
        collectTasks();
        snapshotter.startSnapshotIfDue();
        return true;
    }

    @Override
    public void maintain() throws IOException {
        collectTasks();
        if (isShortOfSpace() || snapshotter.isWaitingForSpace()) {
            freeDiskSpace();
        }
        retryTasks();
        reserve.restore();
        snapshotter.startSnapshotIfDue();
    }

    @Override
    public boolean isShortOfSpace() {
        try {
            // The site's next spill cannot be saved before a waiting one, and is near once the next table has grown.
            return reserve.isInUse()
                    || (snapshotter.isWaitingForSpace() && hasOutgrownSpill())
                    || !directory.hasSpaceFor(HEADROOM_WRITE_COUNT * maxWriteBytes);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the free space of the data directory", e);
        }
    }

    @Override
    public boolean pollExpiredKeys() throws IOException {
        return !snapshotter.isBusy() && replicaSpillPolicy.pollDeadKeys();
    }

    @Override
    public int getDeletionCount() {
        return state.getCounts().getDeletionCount();
    }

    @Override
    public long getWatermark() {
        return state.getWatermark();
    }

    @Override
    public Point getEnd() {
        return new Point(state.getLogId(), state.getHistory().getIncarnationId(), log.getEndPosition());
    }

    @Override
    public boolean containsPoint(Point point) {
        return point.logId() == state.getLogId()
                && findIncarnationEnd(point.incarnationId())
                        .filter(end -> point.position() <= end.position())
                        .isPresent();
    }

    @Override
    public Optional<BlockChunkReader> openFrames(long position, int maxBytes) throws IOException {
        return log.openFrames(position, maxBytes);
    }

    @Override
    public List<ExportedFile> exportFiles() throws IOException {
        List<ExportedFile> files = new ArrayList<>();
        for (String name : getUsedFileNames()) {
            DiskFile file = directory.getDisk().openFile(name);
            long size = name.startsWith(WriteAheadLog.PREFIX) ? log.getFrameBytes(name) : file.getSize();
            files.add(new ExportedFile(name, size, file));
        }
        return files;
    }

    @Override
    public void close() throws IOException {
        directory.close();
        try (state) {
            log.close();
        }
    }

    private void replayLog(StoreSettings settings) throws IOException {
        long maxBufferedEvents =
                Math.min(settings.tableBytes(), Runtime.getRuntime().maxMemory()) / BYTES_PER_BUFFERED_EVENT;
        records.startReplay(directory);
        log.replay(payload -> {
            boolean isSpill = LogRecords.isSpill(payload);
            applyFrame(payload);
            if (isSpill) {
                records.startReplay(directory);
            }
            state.getCounts().enlargeBuffers(maxBufferedEvents);
        });
        records.finishReplay();
        state.getCounts().restoreBuffers();
    }

    /** Returns false if a spill must still wait, although what is obsolete has been freed. */
    private boolean finishPendingSnapshot() throws IOException {
        if (snapshotter.finishPending()) {
            return true;
        }
        freeDiskSpace();
        return snapshotter.finishPending();
    }

    /** Takes space from the reserve if necessary. */
    private boolean tryAppendUnit(byte[] frames, int start, int length, int frameCount) throws IOException {
        maxWriteBytes = Math.max(maxWriteBytes, length);
        while (!(frameCount == 1
                ? log.tryAppend(frames, start, length)
                : log.tryAppendSegment(frames, start, length))) {
            if (!reserve.releaseStep()) {
                return false;
            }
        }
        return true;
    }

    /** A replica does not know its site's memory limit, but the size at which the tables spilled implies it. */
    private boolean hasOutgrownSpill() {
        Counts counts = state.getCounts();
        return snapshotter.getSpillProgress().isPresent()
                && counts.getUsedBytes() - counts.getUsedBytesAtSpill()
                        > Math.max(minSpillGrowthBytes, SpillPolicy.estimateMaxGrowthBytes(counts));
    }

    private void mergeRuns(boolean startsAll) throws IOException {
        state.getCounts().mergeRuns(startsAll);
        RunSet senderRuns = state.getSenders().getRuns();
        if (senderRuns.collectMerges() || startsAll) {
            senderRuns.startMergeIfDue(RunSet.Retention.ALL);
        }
    }

    private List<Frame> parseFrames(byte[] frames) throws IOException {
        List<Frame> parsed = new ArrayList<>();
        for (int offset = 0; offset < frames.length; ) {
            long position = log.getEndPosition() + offset;
            ByteReader payload = Blocks.parseBlock(frames, offset, frames.length - offset, log.getTag(position));
            if (payload == null) {
                throw new IllegalArgumentException(
                        "frames has no valid frame for log position=" + position + " at offset=" + offset);
            }
            int end = offset + Blocks.getBlockLength(frames, offset, frames.length - offset);
            parsed.add(new Frame(offset, end, payload, LogRecords.isSpill(payload)));
            offset = end;
        }
        return parsed;
    }

    /**
     * Returns the frames to save with the next sync. A replica that synced each frame would barely gain on a site
     * that is limited by its own syncs, so a backlog is saved as one segment.
     */
    private static List<Frame> selectWriteUnit(List<Frame> frames) {
        int count = (int) frames.stream().takeWhile(frame -> !frame.isSpill()).count();
        boolean isBacklog = count >= BACKLOG_FRAME_COUNT
                || (count > 2 && frames.get(count - 1).end() - frames.get(0).start() >= BACKLOG_BYTES);
        return frames.subList(0, isBacklog ? count : 1);
    }

    private Set<String> getUsedFileNames() {
        Set<String> names = new LinkedHashSet<>(log.getSegmentNames(snapshotter.getSavedPosition()));
        state.getCounts().listRuns().forEach(run -> names.addAll(List.of(run.getName(), run.getDataName())));
        state.getSenders().getRuns().getRuns().forEach(run -> names.add(run.getName()));
        names.add(Snapshot.getFileName(snapshotter.getSavedPosition()));
        return names;
    }

    /** Deletes unfinished and replaced files, before replay can start a task that writes the same names. */
    private void deleteUnusedFiles() throws IOException {
        log.removeSegmentsBefore(snapshotter.getSavedPosition());
        Set<String> usedNames = getUsedFileNames();
        for (String name : listStoreFiles(directory).toList()) {
            if (!usedNames.contains(name)) {
                directory.getDisk().deleteFile(name);
            }
        }
    }

    static boolean isDataFile(String name) {
        return name.matches("(" + String.join("|", FILE_PREFIXES) + ")" + StoreDirectory.NUMBERS_PATTERN + "(\\.tmp)?");
    }

    private static Stream<String> listStoreFiles(StoreDirectory directory) throws IOException {
        return directory.getDisk().listFiles().stream().filter(LoggedState::isDataFile);
    }
}
