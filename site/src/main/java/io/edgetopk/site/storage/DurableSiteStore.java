package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.BlockChunkReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.log.WriteAheadLog;
import io.edgetopk.site.storage.retained.RetainedRecords;
import io.edgetopk.site.storage.run.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The origin of a log's frames: takes each group of batches through its write, sync and count. */
final class DurableSiteStore implements SiteStore {
    private static final AppendResult.Refused DISK_FULL = new AppendResult.Refused(
            AppendResult.Reason.DISK_FULL, "the site cannot write to its data directory, whose disk may be full");
    private static final AppendResult.Refused OVERLOADED = new AppendResult.Refused(
            AppendResult.Reason.OVERLOADED, "the site is at its memory limit while cold keys move to disk");

    private enum Phase {
        APPENDING,
        WRITTEN,
        SYNCED,
        COUNTED
    }

    private final LoggedState logged;
    private final StoreState state;
    private final Counts counts;
    private final WriteAheadLog log;
    private final CommitGroup group;
    private final DiskReserve reserve;
    private final FrameWriter frames;
    private final StoreMaintenance maintenance;
    private final RegistrationWriter registrations;
    private final RetainedRecords retained;
    private final Backfills backfills;
    private final long logHeadroomBytes;
    private final long loggedTimeMs;
    private Phase phase = Phase.APPENDING;
    private long commitCount;
    private long futureEventCount;

    private DurableSiteStore(LoggedState logged, StoreSettings settings, FrameWriter frames) throws IOException {
        this.logged = logged;
        state = logged.getState();
        counts = state.getCounts();
        log = logged.getLog();
        group = new CommitGroup(state, logged.getDirectory().getDisk());
        reserve = logged.getReserve();
        this.frames = frames;
        maintenance = new StoreMaintenance(settings, logged, frames);
        registrations = new RegistrationWriter(state, group, frames, maintenance);
        logHeadroomBytes = settings.getLogHeadroomBytes();
        loggedTimeMs = findPassedTimeMs();
        retained = new RetainedRecords(
                logged.getDirectory(),
                state.getHistory(),
                counts.getDictionary().getHasher(),
                settings.getQueryTableBytes(),
                registrations.getCatalog(),
                this::getLogEnd);
        backfills = new Backfills(state, logged.getDirectory(), retained, settings.getBackfillStepBytes());
    }

    static SiteStore startIncarnation(LoggedState logged, StoreSettings settings, RandomGenerator random)
            throws IOException {
        var frames = new FrameWriter(logged);
        var incarnation = new History.Incarnation(
                generateId(random), logged.getWatermark(), logged.getLog().getEndPosition());
        if (!frames.trySaveRecord(output -> LogRecords.writeIncarnation(output, incarnation))) {
            logged.close();
            throw new IOException("cannot start a new incarnation: " + DISK_FULL.message());
        }
        logged.getReserve().restore();
        return new DurableSiteStore(logged, settings, frames);
    }

    static long generateId(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public ActiveProjections getProjections() {
        return registrations.getProjections();
    }

    @Override
    public boolean hasCapacity() {
        return maintenance.hasCapacity();
    }

    @Override
    public Optional<String> getWriteRefusal() {
        return frames.hasFailed() || reserve.isInUse() || (maintenance.isDiskFull() && maintenance.isAtMemoryLimit())
                ? Optional.of(DISK_FULL.message())
                : Optional.empty();
    }

    @Override
    public void append(EventBatch batch, Consumer<AppendResult> callback) {
        checkPhase(Phase.APPENDING);
        try {
            if (!refuseIfUnavailable(callback)) {
                group.addBatch(batch, callback);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a sender's state", e);
        }
    }

    @Override
    public void appendMergeStep(MergeStep step, Consumer<AppendResult> callback) {
        checkPhase(Phase.APPENDING);
        checkNoUnwrittenBatch();
        if (!refuseIfUnavailable(callback)) {
            group.addMergeStep(step, callback);
        }
    }

    @Override
    public Set<SenderIdentity> getReportingSenders() {
        return Collections.unmodifiableSet(state.getReportingSenders());
    }

    @Override
    public void appendReportingSenders(Set<SenderIdentity> senders, Consumer<AppendResult> callback) {
        checkPhase(Phase.APPENDING);
        checkNoUnwrittenBatch();
        if (!refuseIfUnavailable(callback)) {
            group.addReportingSenders(senders, callback);
        }
    }

    @Override
    public boolean appendBackfillStep(BooleanSupplier isBatchWaiting, Runnable listener) {
        checkPhase(Phase.APPENDING);
        checkNoUnwrittenBatch();
        if (!backfills.isRunning()) {
            return false;
        } else if (maintenance.isDiskFull()) {
            backfills.failAll(); // The retained records give up their space.
            return false;
        }
        try {
            return maintenance.hasSpareCapacity() && backfills.appendStep(group, isBatchWaiting, listener);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the retained records for a backfill", e);
        }
    }

    @Override
    public boolean isBackfilling() {
        return backfills.isRunning();
    }

    @Override
    public void write() {
        checkPhase(Phase.APPENDING);
        if (group.getRecords().getSize() > 0 && !frames.tryWriteFrame(group.getRecords())) {
            group.refuseAll(DISK_FULL);
        }
        phase = Phase.WRITTEN;
    }

    @Override
    public List<AppendResult> getPendingResults() {
        return group.getResults();
    }

    @Override
    public void sync() {
        checkPhase(Phase.WRITTEN);
        log.sync();
        phase = Phase.SYNCED;
    }

    @Override
    public void apply() {
        if (phase != Phase.COUNTED) {
            countGroup();
        }
        phase = Phase.APPENDING;
        group.complete();
        maintenance.handleGroupApplied();
    }

    @Override
    public boolean isErasureBlocked() {
        return phase == Phase.SYNCED && state.hasDataToErase();
    }

    @Override
    public void countGroup() {
        checkPhase(Phase.SYNCED);
        commitCount += group.getRecords().getSize() > 0 ? 1 : 0;
        futureEventCount += group.getFutureEventCount();
        frames.applyRecords(group.getRecords());
        group.getRetainedBatches().forEach(retained::addBatch);
        if (backfills.isRunning()) {
            backfills.startScans();
        }
        group.clearRecords();
        phase = Phase.COUNTED;
    }

    @Override
    public void maintain() {
        maintenance.maintain(
                phase != Phase.APPENDING, phase == Phase.COUNTED || (phase == Phase.APPENDING && group.isEmpty()));
    }

    @Override
    public void maintainRetainedRecords(SiteTime time) {
        // A snapshot writes the tables, and a merge can rewrite all runs.
        long countBytes = counts.getUsedBytes()
                + counts.listRuns().stream().mapToLong(Run::getSize).sum();
        retained.maintain(time, loggedTimeMs, logHeadroomBytes + countBytes, maintenance.isDiskFull());
    }

    @Override
    public long getLoggedTimeMs() {
        return loggedTimeMs;
    }

    @Override
    public void advanceWindows(Map<Integer, Long> windowStartsMsById) {
        var records = new ByteWriter();
        windowStartsMsById.forEach((rankingId, windowStartMs) -> {
            if (retained.isQuery(rankingId)) {
                return;
            }
            RankingCounts ranking = getRanking(rankingId);
            long startMs = ranking.getDefinition().window().getPaneStartMs(Math.max(0, windowStartMs));
            // A period's cut stays empty until its backfill has ended, so that the final answer has those events.
            if (startMs > ranking.getWindowStartMs() && !(ranking.isClosing() && ranking.needsBackfill())) {
                LogRecords.writeWindowStart(records, ranking.getNumber(), startMs);
            }
        });
        if (records.getSize() > 0) {
            checkNoUnwrittenBatch();
            // On a full disk the windows keep their starts, and their cuts say so.
            frames.trySaveRecord(output -> output.writeBytes(records.getBytes(), 0, records.getSize()));
        }
    }

    @Override
    public Map<Integer, Long> getWindowStarts() {
        return counts.getRankings().stream()
                .filter(ranking -> !ranking.isClosing() && ranking.getWindowStartMs() > 0)
                .collect(Collectors.toMap(RankingCounts::getRankingId, RankingCounts::getWindowStartMs));
    }

    @Override
    public Cut sealCut(int rankingId, long windowStartMs) {
        if (retained.isQuery(rankingId)) {
            return sealQueryCut(rankingId);
        }
        advanceWindows(Map.of(rankingId, windowStartMs));
        return state.sealCut(getRanking(rankingId));
    }

    @Override
    public long getWatermark() {
        return state.getWatermark();
    }

    @Override
    public long getRetainedBytes() {
        return retained.getStatistics().byteCount();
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
    public long getLastEventIncarnationId() {
        return state.getHistory().findIncarnationId(getWatermark());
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
        saveRegistration(registration, AdoptionGaps.CLOCK_TOLERANCE_MS);
    }

    @Override
    public void saveCatalogUpdateAndSync(Registration registration) {
        saveRegistration(registration, AdoptionGaps.CATALOG_UPDATE_TOLERANCE_MS);
    }

    @Override
    public void saveUndatedRegistrationAndSync(Registration registration) {
        saveRegistration(registration, AdoptionGaps.UNDATED_TOLERANCE_MS);
    }

    @Override
    public void saveClockCorrection(ClockCorrection received) {
        checkNoUnwrittenBatch();
        registrations.saveClockCorrection(received);
    }

    @Override
    public long getPurgePosition() {
        return logged.getSnapshotter().getPurgePosition();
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
    public Optional<BlockChunkReader> openFrames(long position, int maxBytes) throws IOException {
        return logged.openFrames(position, maxBytes);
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
    public StoreStatistics getStatistics() {
        List<Run> runs = counts.listRuns();
        return new StoreStatistics(
                getWatermark(),
                counts.getDictionary().getKeyCount(),
                counts.getUsedBytes(),
                runs.stream().mapToLong(Run::getEntryCount).sum(),
                runs.stream().mapToLong(Run::getSize).sum(),
                log.getEndPosition() - logged.getSnapshotter().getSavedPosition(),
                state.getSenders().getSenderCount(),
                maintenance.isDiskFull(),
                logged.getDirectory().getWrittenBytes(),
                commitCount,
                logged.getSnapshotter().getSnapshotCount(),
                maintenance.getSpillCount(),
                counts.getLookupCount(),
                counts.getScanCount(),
                futureEventCount,
                retained.getStatistics());
    }

    @Override
    public void close() throws IOException {
        retained.close();
        logged.close();
    }

    private void saveRegistration(Registration registration, long toleranceMs) {
        checkNoUnwrittenBatch();
        registrations.saveRegistration(registration, toleranceMs);
        retained.applyCatalog(registrations.getCatalog());
        backfills.startScans();
    }

    private long findPassedTimeMs() {
        long timeMs = state.getBatchTimes().checkedMs();
        for (RankingCounts ranking : counts.getRankings()) {
            long lengthMs =
                    ranking.getDefinition().window() instanceof Window.Sliding sliding ? sliding.durationMs() : 0;
            if (!ranking.isClosing() && ranking.getWindowStartMs() > 0) {
                timeMs = Math.max(timeMs, ranking.getWindowStartMs() + lengthMs);
            }
        }
        return timeMs;
    }

    private Cut sealQueryCut(int rankingId) {
        try {
            return retained.sealCut(rankingId);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot scan the retained records for ranking id=" + rankingId, e);
        }
    }

    private RetainedRecords.LogEnd getLogEnd() {
        long maxTimeMs = state.getMaxEventTimeMs();
        return new RetainedRecords.LogEnd(
                getWatermark(), maxTimeMs == 0 ? Long.MAX_VALUE : maxTimeMs, state.getMistimedRecords());
    }

    private RankingCounts getRanking(int rankingId) {
        int countsId = getRegistration().stream()
                .flatMap(registration -> registration.catalog().allEntries().stream())
                .filter(entry -> entry.id() == rankingId)
                .mapToInt(RankingCatalog.Entry::getCountsId)
                .findAny()
                .orElse(rankingId);
        return counts.findById(countsId)
                .orElseThrow(() -> new IllegalArgumentException("the log has no ranking with id=" + rankingId));
    }

    private boolean refuseIfUnavailable(Consumer<AppendResult> callback) {
        // While writes fail, a batch could only add keys that have to be logged later.
        if (reserve.isInUse() || (frames.hasFailed() && !frames.tryWriteFrame(new ByteWriter()))) {
            group.addResult(DISK_FULL, callback);
        } else if (maintenance.isAtMemoryLimit()) {
            group.addResult(maintenance.isDiskFull() ? DISK_FULL : OVERLOADED, callback);
        } else {
            return false;
        }
        return true;
    }

    private void checkPhase(Phase expected) {
        if (phase != expected) {
            throw new IllegalStateException("the commit group has phase=" + phase + ", expected " + expected);
        }
    }

    /** A batch that is appended and not written would follow the next record in the log, but was encoded before it. */
    private void checkNoUnwrittenBatch() {
        if (phase == Phase.APPENDING && !group.isEmpty()) {
            throw new IllegalStateException("the commit group must be written first");
        }
    }
}
