package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.PageMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The data directory of a stopped site, as the source of a merge. */
public final class RetiredDirectory implements Closeable {
    /** Followed by the id of the site that has the counts, or may have them if its answer was lost. */
    private static final String MARKER_PREFIX = "merged-into-";

    /** A step holds up the receiving site's writer for a few milliseconds. */
    private static final int MAX_KEY_BYTES_PER_STEP = 512 << 10;

    /** The site that receives the counts. */
    public interface Receiver {
        /**
         * Saves a step. Returns true if the log had been merged before. For a step with counts it may return early, and
         * leave the failure to the next call.
         */
        boolean saveStep(MergeStep step) throws IOException;
    }

    private final Disk disk;
    private final String sourceId;
    private final LoggedState logged;
    private final Registration registration;
    private final List<SenderIdentity> senders;

    private RetiredDirectory(Disk disk, String sourceId, LoggedState logged, Registration registration) {
        this.disk = disk;
        this.sourceId = sourceId;
        this.logged = logged;
        this.registration = registration;
        senders = new ArrayList<>(logged.getState().getReportingSenders());
    }

    /**
     * Recovers the log without adding to it.
     *
     * @param sourceId the site that the directory belongs to, or empty if that is unknown
     * @throws IOException if {@code disk} has no log that a coordinator has counted
     */
    public static RetiredDirectory open(Disk disk, String sourceId) throws IOException {
        var directory = new StoreDirectory(disk, Runnable::run);
        if (LoggedState.isEmpty(directory)) {
            throw new IOException(disk + " is not the data directory of a site");
        }
        StoreSettings settings = StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);
        LoggedState logged = LoggedState.recover(directory, new PageMemory(), settings);
        Optional<Registration> registration = logged.getState().getHistory().getRegistration();
        if (registration.isEmpty() || registration.get().diverged()) {
            logged.close();
            throw new IOException(
                    "no coordinator counts the log in " + disk + ": it never registered, or is an old copy");
        }
        return new RetiredDirectory(disk, sourceId, logged, registration.get());
    }

    /** Returns the site into which the counts on {@code disk} have been merged, if any. */
    public static Optional<String> findReceiver(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .map(name -> name.substring(MARKER_PREFIX.length()))
                .findAny();
    }

    /** Like {@link #findReceiver}, without the lock of {@code directory}, which need not exist. */
    public static boolean isMerged(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(directory, MARKER_PREFIX + "*")) {
            return markers.iterator().hasNext();
        }
    }

    /** Adds the senders that the directory has outside its log. */
    public void addSenders(List<SenderIdentity> added) {
        senders.addAll(added);
    }

    public long getWatermark() {
        return logged.getWatermark();
    }

    /** Returns the names of the directory's rankings that a site with {@code labels} does not count. */
    public List<String> listRankingsForOtherLabels(SortedMap<String, String> labels) {
        RankingCatalog selected = registration.catalog().selectForSite(labels);
        return registration.getCountedRankings().entries().stream()
                .filter(entry -> !selected.containsId(entry.id()))
                .map(RankingCatalog.Entry::name)
                .toList();
    }

    /**
     * Adds the counts of every ranking to the site {@code siteId}, and marks the directory as merged.
     *
     * @return false if that site had them already
     * @throws IOException if a step fails, as the first does if another site may count them. The call can then be repeated.
     */
    public boolean mergeInto(String siteId, Receiver receiver, RandomGenerator random) throws IOException {
        // An attempt leaves out the windows that are behind at the receiver, and the next one is refused for them.
        for (boolean isNew = false; ; isNew = true) {
            var attempt = new Attempt(receiver, random.nextLong());
            if (attempt.sendStep(null, null)) {
                writeMarker(siteId);
                return isNew;
            }
            List<MergeStep.RankingTotal> totals = new ArrayList<>();
            for (RankingCounts ranking : listRankings()) {
                totals.add(attempt.sendRanking(ranking));
            }
            writeMarker(siteId);
            attempt.sendStep(null, totals);
        }
    }

    @Override
    public void close() throws IOException {
        logged.close();
    }

    /** A ranking that has stopped lacks events, and its certificate must go on saying so. */
    private List<RankingCounts> listRankings() {
        return logged.getState().getCounts().getRankings().stream()
                .filter(ranking -> !ranking.isStopped())
                .toList();
    }

    private static MergeStep.@Nullable ClosedPane findLastClosedPane(RankingCounts ranking) {
        SortedMap<Long, Long> closedWatermarks = ranking.createSummary().closedWatermarks();
        return ranking.getDefinition().window() instanceof Window.Closing closing && !closedWatermarks.isEmpty()
                ? new MergeStep.ClosedPane(
                        closedWatermarks.lastKey(), closing.calendar().graceMs())
                : null;
    }

    private void writeMarker(String siteId) throws IOException {
        disk.createFile(MARKER_PREFIX + siteId).close();
        disk.syncDirectory();
        for (String name : disk.listFiles()) {
            if (name.startsWith(MARKER_PREFIX) && !name.equals(MARKER_PREFIX + siteId)) {
                disk.deleteFile(name);
            }
        }
    }

    /** A time that no leader has checked can be too early by any amount, and release 0.2 logs none. */
    private long findLatestTimeMs() {
        StoreState state = logged.getState();
        return state.getMaxEventTimeMs() == 0 || state.getBatchTimes().untilMs() != 0
                ? LogSummary.UNKNOWN_TIME
                : state.widenPriorTime(state.getMaxEventTimeMs());
    }

    private byte[] encodeSource() throws IOException {
        var log = new LogSummary(logged.getState().getLogId(), getWatermark(), new TreeMap<>(), findLatestTimeMs());
        listRankings().forEach(ranking -> log.rankings().put(ranking.getRankingId(), ranking.createSummary()));
        SortedMap<Integer, List<Long>> nestedLogIds = new TreeMap<>();
        listRankings()
                .forEach(ranking -> nestedLogIds.put(
                        ranking.getRankingId(),
                        ranking.getMergedLogs().stream()
                                .map(Coverage.MergedLog::logId)
                                .toList()));
        var writer = new BitWriter();
        new MergeSource(
                        log,
                        logged.getState().getHistory().getEndWatermarks(getWatermark(), MergeSource.MAX_INCARNATIONS),
                        nestedLogIds,
                        sourceId)
                .write(writer);
        return writer.toByteArray();
    }

    private final class Attempt {
        private final Receiver receiver;
        private final long attemptId;
        private final List<MergeStep.Log> logs = new ArrayList<>();
        private final List<byte[]> keys = new ArrayList<>();
        private final LongArrayList panes = new LongArrayList();
        private final LongArrayList counts = new LongArrayList();
        private int keyBytes;
        private long nextSequence;

        Attempt(Receiver receiver, long attemptId) {
            this.receiver = receiver;
            this.attemptId = attemptId;
            logs.add(new MergeStep.Log(logged.getState().getLogId(), getWatermark()));
            logs.addAll(logged.getState().getMerges().getMergedLogs());
        }

        boolean sendStep(MergeStep.@Nullable Chunk chunk, @Nullable List<MergeStep.RankingTotal> commit)
                throws IOException {
            Map<Integer, Long> startsMs = listRankings().stream()
                    .collect(Collectors.toMap(RankingCounts::getRankingId, RankingCounts::getWindowStartMs));
            byte[] source = nextSequence == 0 ? encodeSource() : null;
            return receiver.saveStep(new MergeStep(
                    attemptId,
                    nextSequence++,
                    registration.clusterId(),
                    registration.catalog().version(),
                    startsMs,
                    logs,
                    chunk,
                    commit,
                    source,
                    senders));
        }

        MergeStep.RankingTotal sendRanking(RankingCounts ranking) throws IOException {
            Coverage coverage = logged.getState().sealCut(ranking).getCoverage();
            Map<Long, Long> paneTotals = new TreeMap<>();
            ranking.visitCounts((key, pane, count) -> {
                paneTotals.merge(pane, count, Long::sum);
                keys.add(key);
                panes.add(pane);
                counts.add(count);
                keyBytes += key.length;
                if (keys.size() == MergeStep.MAX_KEY_COUNT || keyBytes >= MAX_KEY_BYTES_PER_STEP) {
                    sendChunk(ranking);
                }
            });
            sendChunk(ranking);
            if (paneTotals.values().stream().reduce(0L, Long::sum) != ranking.getTotal()) {
                throw new CorruptDataException("the counts in " + disk + " do not have total=" + ranking.getTotal());
            }
            List<Coverage.MergedLog> coveredLogs = new ArrayList<>(coverage.mergedLogs());
            // The cut of a closing period can end before the events of later periods.
            long watermark = ranking.isClosing() ? getWatermark() : coverage.watermark();
            coveredLogs.add(new Coverage.MergedLog(logged.getState().getLogId(), coverage.first(), watermark));
            WindowDamage unchecked = logged.getState().getBatchTimes().estimateDamage();
            WindowDamage damage = coverage.hasWindow()
                    ? ranking.getDamage().add(unchecked, ranking.getWindowStartMs())
                    : WindowDamage.NONE;
            boolean hasUncheckedTimes = coverage.hasWindow() && !unchecked.equals(WindowDamage.NONE);
            return new MergeStep.RankingTotal(
                    ranking.getRankingId(),
                    paneTotals,
                    damage,
                    hasUncheckedTimes,
                    coveredLogs,
                    findLastClosedPane(ranking));
        }

        private void sendChunk(RankingCounts ranking) throws IOException {
            sendStep(
                    new MergeStep.Chunk(ranking.getRankingId(), keys, panes.toLongArray(), counts.toLongArray()), null);
            keys.clear();
            panes.clear();
            counts.clear();
            keyBytes = 0;
        }
    }
}
