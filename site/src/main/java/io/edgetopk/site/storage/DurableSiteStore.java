package io.edgetopk.site.storage;

import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The origin of a log's frames: turns batches into frames, and decides when the table spills. */
final class DurableSiteStore implements SiteStore {
    private static final AppendResult.Refused DISK_FULL = new AppendResult.Refused(
            AppendResult.Reason.DISK_FULL, "the site cannot write to its data directory, whose disk may be full");
    private static final AppendResult.Refused OVERLOADED = new AppendResult.Refused(
            AppendResult.Reason.OVERLOADED, "the site is at its memory limit while cold keys move to disk");

    /** The fractions of the free memory that the new table may take at the start and at the end of a spill's run. */
    private static final double FIRST_SPILL_ALLOWANCE = 0.15;

    private static final double LAST_SPILL_ALLOWANCE = 0.9;

    private enum Phase {
        APPENDING,
        WRITTEN,
        SYNCED
    }

    private final StoreSettings settings;
    private final LoggedState logged;
    private final StoreState state;
    private final WriteAheadLog log;
    private final CommitGroup group;
    private final ColdScanner scanner;
    private final ByteWriter frame = new ByteWriter();
    private Phase phase = Phase.APPENDING;
    /** The ids from this one on have no {@code KEYS} record yet. */
    private int loggedKeyCount;

    private long loggedKeyBytes;
    private boolean writeFailed;
    private @Nullable StoreCut cut;
    private long commitCount;
    private long spillCount;

    private DurableSiteStore(LoggedState logged, StoreSettings settings) {
        this.settings = settings;
        this.logged = logged;
        state = logged.getState();
        log = logged.getLog();
        group = new CommitGroup(state);
        scanner = new ColdScanner(state.getCounts());
        markKeysLogged();
    }

    static SiteStore open(StoreDirectory directory, StoreSettings settings, RandomGenerator random) throws IOException {
        if (LoggedState.isEmpty(directory)) {
            LoggedState.create(directory, generateId(random), random.nextLong());
        }
        return LoggedState.recover(directory, settings).promote(random);
    }

    static SiteStore startIncarnation(LoggedState logged, StoreSettings settings, RandomGenerator random)
            throws IOException {
        var store = new DurableSiteStore(logged, settings);
        var incarnation = new History.Incarnation(generateId(random), store.getWatermark(), store.log.getEndPosition());
        if (!store.trySaveRecord(output -> LogRecords.writeIncarnation(output, incarnation))) {
            store.close();
            throw new IOException("cannot start a new incarnation: " + DISK_FULL.message());
        }
        return store;
    }

    @Override
    public boolean hasCapacity() {
        return !(isAtMemoryLimit() || isAheadOfSpill()) || isDiskFull();
    }

    @Override
    public Optional<String> getWriteRefusal() {
        return writeFailed || (isDiskFull() && isAtMemoryLimit()) ? Optional.of(DISK_FULL.message()) : Optional.empty();
    }

    @Override
    public void append(EventBatch batch, Consumer<AppendResult> callback) {
        checkPhase(Phase.APPENDING);
        // While writes fail, a batch could only add keys that have to be logged later.
        if (writeFailed && !tryWriteFrame(new ByteWriter())) {
            group.addResult(DISK_FULL, callback);
        } else if (isAtMemoryLimit()) {
            group.addResult(isDiskFull() ? DISK_FULL : OVERLOADED, callback);
        } else {
            try {
                group.addBatch(batch, callback);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read a sender's state", e);
            }
        }
    }

    @Override
    public void write() {
        checkPhase(Phase.APPENDING);
        if (group.getRecords().getSize() > 0 && !tryWriteFrame(group.getRecords())) {
            group.refuseAll(DISK_FULL);
        }
        phase = Phase.WRITTEN;
    }

    @Override
    public void sync() {
        checkPhase(Phase.WRITTEN);
        log.sync();
        phase = Phase.SYNCED;
    }

    @Override
    public void apply() {
        checkPhase(Phase.SYNCED);
        commitCount += group.getRecords().getSize() > 0 ? 1 : 0;
        applyRecords(group.getRecords());
        phase = Phase.APPENDING;
        group.complete();
        runMaintenance(false);
    }

    @Override
    public void maintain() {
        runMaintenance(true);
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        if (cut == null || cut.getWatermark() != getWatermark()) {
            if (cut != null) {
                cut.markReplaced();
            }
            state.getCounts().seal(getWatermark());
            cut = new StoreCut(state.getCounts(), scanner, getWatermark());
        }
        return cut;
    }

    @Override
    public long getWatermark() {
        return state.getWatermark();
    }

    @Override
    public long getLogId() {
        return state.getLogId();
    }

    @Override
    public long getIncarnationId() {
        return state.getHistory().getIncarnationId();
    }

    @Override
    public boolean containsHistory(long incarnationId, long watermark) {
        return logged.findIncarnationEnd(incarnationId)
                .filter(end -> watermark <= end.watermark())
                .isPresent();
    }

    @Override
    public Optional<Registration> getRegistration() {
        return state.getHistory().getRegistration();
    }

    @Override
    public void saveRegistrationAndSync(Registration registration) {
        if (!trySaveRecord(output -> LogRecords.writeRegistration(output, registration))) {
            throw new UncheckedIOException(new IOException("cannot save the registration: " + DISK_FULL.message()));
        }
    }

    @Override
    public Point getEnd() {
        return logged.getEnd();
    }

    @Override
    public boolean containsPoint(Point point) {
        return logged.containsPoint(point);
    }

    @Override
    public Optional<byte[]> readFrames(long position, int maxBytes) throws IOException {
        return logged.readFrames(position, maxBytes);
    }

    @Override
    public void retainFrames(long position) {
        log.setRetainedPosition(position);
    }

    @Override
    public List<ExportedFile> exportFiles() throws IOException {
        return logged.exportFiles();
    }

    @Override
    public long getColdScanCount() {
        return scanner.getScanCount();
    }

    @Override
    public StoreStatistics getStatistics() {
        ColdCounts cold = state.getCounts().getCold();
        return new StoreStatistics(
                getWatermark(),
                getTable().getKeyCount(),
                state.getCounts().getUsedBytes(),
                cold.getRuns().getRuns().stream().mapToLong(Run::getEntryCount).sum(),
                cold.getRuns().getRuns().stream().mapToLong(Run::getSize).sum(),
                log.getEndPosition() - logged.getSnapshotter().getSavedPosition(),
                state.getSenders().getSenderCount(),
                isDiskFull(),
                logged.getWrittenBytes(),
                commitCount,
                logged.getSnapshotter().getSnapshotCount(),
                spillCount,
                cold.getLookupCount(),
                getColdScanCount());
    }

    @Override
    public void close() throws IOException {
        logged.close();
    }

    /** Retries are left to {@link #maintain()}, so that a failing disk is not tried at every commit. */
    private void runMaintenance(boolean withRetries) {
        try {
            logged.collectTasks();
            if (withRetries) {
                logged.retryTasks();
            }
            if (phase == Phase.APPENDING && group.isEmpty()) {
                if (writeFailed && withRetries) {
                    tryWriteFrame(new ByteWriter());
                }
                if (!writeFailed) {
                    startSnapshotIfDue();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("background work on the data directory failed", e);
        }
    }

    private void startSnapshotIfDue() throws IOException {
        Snapshotter snapshotter = logged.getSnapshotter();
        if (snapshotter.isPending()) {
            return;
        }
        // The last quarter of the memory takes the new table until the frozen one is on disk.
        if (state.getCounts().getUsedBytes() >= settings.tableBytes() / 4 * 3
                || getTable().getKeyCount() >= settings.maxKeysInMemory()) {
            int[] retainedIds = state.getCounts().selectRetainedIds();
            if (trySaveRecord(output -> LogRecords.writeSpill(output, retainedIds))) {
                markKeysLogged();
                spillCount++;
            }
        } else if (snapshotter.isDue()) {
            log.sync();
            snapshotter.startSnapshot();
        }
    }

    /** Writes the keys that are not logged yet, and {@code records}, as one frame. */
    private boolean tryWriteFrame(ByteWriter records) {
        KeyArena arena = getTable().getArena();
        int keyCount = arena.getKeyCount();
        boolean written = tryAppendFrame(output -> {
            // Growing by steps would leave twice the size of a large frame as garbage.
            output.ensureCapacity(Math.toIntExact(
                    LogRecords.getMaxKeysBytes(keyCount - loggedKeyCount, arena.getKeyBytes() - loggedKeyBytes)
                            + records.getSize()));
            LogRecords.writeKeys(output, arena.openCursor(loggedKeyCount, keyCount));
            output.writeBytes(records.getBytes(), 0, records.getSize());
        });
        if (written) {
            markKeysLogged();
        }
        writeFailed = !written;
        return written;
    }

    private void markKeysLogged() {
        loggedKeyCount = getTable().getKeyCount();
        loggedKeyBytes = getTable().getArena().getKeyBytes();
    }

    /** Writes, syncs and applies one record in a frame of its own. */
    private boolean trySaveRecord(Consumer<ByteWriter> recordWriter) {
        var record = new ByteWriter();
        recordWriter.accept(record);
        if (!tryAppendFrame(output -> output.writeBytes(record.getBytes(), 0, record.getSize()))) {
            writeFailed = true;
            return false;
        }
        log.sync();
        applyRecords(record);
        return true;
    }

    private boolean tryAppendFrame(Consumer<ByteWriter> payloadWriter) {
        int start = Blocks.beginBlock(frame);
        payloadWriter.accept(frame);
        Blocks.endBlock(frame, start, log.getTag(log.getEndPosition()));
        boolean written = log.tryAppend(frame.getBytes(), frame.getSize());
        frame.clear();
        return written;
    }

    private void applyRecords(ByteWriter records) {
        try {
            logged.applyFrame(records.toReader());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot apply the log at position=" + log.getEndPosition(), e);
        }
    }

    private boolean isAtMemoryLimit() {
        return state.getCounts().getUsedBytes() >= settings.tableBytes()
                || state.getSenders().getUsedBytes() > 2 * settings.senderBytes();
    }

    /** Pacing the new table by the run's progress turns one long wait at the memory limit into many short ones. */
    private boolean isAheadOfSpill() {
        OptionalDouble progress = logged.getSnapshotter().getSpillProgress();
        if (progress.isEmpty()) {
            return false;
        }
        double allowance =
                FIRST_SPILL_ALLOWANCE + (LAST_SPILL_ALLOWANCE - FIRST_SPILL_ALLOWANCE) * progress.getAsDouble();
        long startBytes = state.getCounts().getUsedBytesAtSpill();
        return state.getCounts().getUsedBytes() - startBytes > allowance * (settings.tableBytes() - startBytes);
    }

    private boolean isDiskFull() {
        return writeFailed || logged.getSnapshotter().isWaitingForSpace();
    }

    private CountTable getTable() {
        return state.getCounts().getTable();
    }

    private void checkPhase(Phase expected) {
        if (phase != expected) {
            throw new IllegalStateException("the commit group has phase=" + phase + ", expected " + expected);
        }
    }

    private static long generateId(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
