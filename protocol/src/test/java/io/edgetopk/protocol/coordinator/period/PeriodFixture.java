package io.edgetopk.protocol.coordinator.period;

import static io.edgetopk.protocol.coordinator.Answer.SiteState.ACTIVE;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * One replica's {@link PeriodCloser} for the hourly ranking {@code r}, on the real catalog and ledger. The sites' files, the archive
 * and the proofs are models, which a test sets through the fields.
 */
final class PeriodFixture implements PeriodCloser.Replica, AnswerArchive {
    static final long HOUR_MS = 3_600_000;
    static final long START_MS = 500_000 * HOUR_MS;
    static final Window.Calendar HOUR = new Window.Calendar(Window.Period.HOUR, ZoneId.of("UTC"));
    static final long GRACE_END_MS = START_MS + HOUR_MS + HOUR.graceMs();
    static final long RETENTION_MS = 30 * 24 * HOUR_MS;
    static final long CLUSTER_ID = 77;

    /** A site's files. Its index in {@link #sites} is its link id. */
    static final class Site {
        final NavigableMap<Long, byte[]> answers = new TreeMap<>();
        final Queue<byte[]> frames = new ArrayDeque<>();
        long clusterId = CLUSTER_ID;
        int versionEra = 1;
        Map<String, String> labels = Map.of();
        Answer.SiteState state = ACTIVE;
        boolean isConnected = true;
        boolean isPaused;
        boolean isDiskFull;
        int requestCount;
        long byteCount;
        private byte[] upload = {};

        private BackupMessage createReply(BackupMessage request) {
            if (request instanceof BackupMessage.Delete delete) {
                answers.headMap(delete.keepFromMs()).clear();
            } else if (request instanceof BackupMessage.Read read) {
                byte[] bytes = answers.get(read.timeMs());
                int end = Math.min(bytes.length, read.offset() + read.maxLength());
                return new Chunk(end == bytes.length, Arrays.copyOfRange(bytes, read.offset(), end));
            } else if (isDiskFull) {
                return new BackupMessage.Failure("No space left on device");
            } else if (request instanceof BackupMessage.Write write) {
                byte[] bytes = write.chunk().bytes();
                upload = Arrays.copyOf(upload, write.offset() + bytes.length);
                System.arraycopy(bytes, 0, upload, write.offset(), bytes.length);
                if (write.chunk().isLast()) {
                    answers.put(write.timeMs(), upload);
                }
            }
            return new BackupMessage.Done();
        }
    }

    final List<Site> sites = new ArrayList<>();
    final NavigableMap<Long, byte[]> storedAnswers = new TreeMap<>();
    final List<PeriodUpdate> proposals = new ArrayList<>();
    RankingCatalog catalog;
    PeriodLedger ledger = PeriodLedger.EMPTY;
    long timeMs = START_MS;
    long oldestMs;
    int linkBytesPerSecond = 8000;
    int answerLength = 3000;
    boolean isLeader = true;
    boolean isCatalogKnown = true;
    boolean isArchiveCurrent = true;
    boolean isZoneDatabaseShared = true;
    boolean isStoredByMajority;
    boolean hasClockStepped;
    boolean commitsProposals = true;

    /** How many of the first sites have reported a due period. */
    int reportedCount = Integer.MAX_VALUE;

    Answer.BlockedReason blockedReason;
    private PeriodCloser closer;
    private long nowMs;

    PeriodFixture(int siteCount, Map<String, Object> fields) {
        IntStream.range(0, siteCount).forEach(index -> sites.add(new Site()));
        catalog = RankingCatalog.INITIAL.withRanking(
                1, "r", RankingDefinition.fromFields(fields).withWindow(HOUR), START_MS);
        restartReplica();
    }

    PeriodFixture(int siteCount) {
        this(siteCount, Map.of());
    }

    static Answer.Site createSite(String id, Answer.SiteState state, long windowStartMs) {
        return new Answer.Site(id, 1, 1, false, true, state, 0, false, 0, 1, windowStartMs, null, 0);
    }

    static Answer createAnswer(long version, List<Answer.Site> listed, Answer.BlockedReason reason) {
        Answer.Status status = reason == null ? Answer.Status.LIVE : Answer.Status.BLOCKED;
        return new Answer(
                version, 1, status, START_MS, List.of(), reason, List.of(), listed, List.of(), BigInteger.ZERO, null);
    }

    static RankingStatus createStatus(int id, RankingDefinition definition, Answer all, Answer reachable) {
        return new RankingStatus(id, definition, START_MS, all, reachable, all, all, EventCounts.ZERO, true);
    }

    /** Returns bytes that differ for each {@code version}, and end with their checksum. */
    byte[] createBytes(long version) {
        var bytes = new byte[answerLength];
        new SplittableRandom(version).nextBytes(bytes);
        return ByteBuffer.wrap(bytes)
                .putLong(answerLength - Long.BYTES, computeChecksum(bytes))
                .array();
    }

    Window.Closing getClosing() {
        return catalog.findClosing("r").orElseThrow();
    }

    PeriodState getState() {
        SortedMap<String, ClosingPeriod> closings = new TreeMap<>();
        for (RankingCatalog.Entry ranking : catalog.listRankings()) {
            catalog.findClosingEntry(ranking.name())
                    .ifPresent(entry -> closings.put(ranking.name(), captureClosing(ranking, entry)));
        }
        List<RegisteredSite> registered = IntStream.range(0, sites.size())
                .mapToObj(index -> new RegisteredSite(
                        "s" + index,
                        sites.get(index).state,
                        sites.get(index).isConnected,
                        true,
                        0,
                        sites.get(index).labels))
                .toList();
        var clock =
                new ClockReading(new Stamp(1, nowMs, timeMs), OptionalLong.of(timeMs), hasClockStepped ? 0 : timeMs);
        return new PeriodState(CLUSTER_ID, 0, catalog.version(), isCatalogKnown, clock, ledger, closings, registered);
    }

    Optional<AnswerPart> findDecision() {
        return ledger.streamAnswers().findFirst();
    }

    /** A new process has only the replicated state, by way of a snapshot, and the archive. */
    void restartReplica() {
        var writer = new BitWriter();
        ledger.write(writer);
        ledger = PeriodLedger.read(new BitReader(writer.toByteArray()));
        closer = new PeriodCloser(this, this, Duration.ofMillis(RETENTION_MS));
        sites.forEach(site -> site.frames.clear());
        IntStream.range(0, sites.size())
                .filter(index -> sites.get(index).isConnected)
                .forEach(this::connectSite);
    }

    /** Loses every coordinator disk, while the sites have {@code savedCatalog}. */
    void rebuildCluster(RankingCatalog savedCatalog) {
        catalog = savedCatalog;
        ledger = PeriodLedger.EMPTY;
        storedAnswers.clear();
        restartReplica();
    }

    void connectSite(int index) {
        Site site = sites.get(index);
        site.isConnected = true;
        catalog.collectClosings()
                .keySet()
                .forEach(rankingId -> sendMessage(
                        index,
                        new BackupMessage.Offer(
                                site.clusterId,
                                site.versionEra,
                                linkBytesPerSecond,
                                rankingId,
                                new TreeSet<>(site.answers.keySet()))));
    }

    void disconnectSite(int index) {
        sites.get(index).isConnected = false;
        sites.get(index).frames.clear();
        closer.getBackup().removeLink(index);
    }

    void commit(PeriodUpdate update) {
        if (update.catalogVersion() == catalog.version()) {
            update.closings()
                    .forEach((name, closing) -> catalog = catalog.withClosing(
                            update.catalogVersion() + 1, name, closing.calendar(), closing.startMs(), closing.isDue()));
            ledger = ledger.apply(update, catalog);
        }
    }

    void runForSeconds(int seconds) {
        for (int count = 0; count < 1000L * seconds / PeriodCloser.INTERVAL_MS; count++) {
            runStep();
        }
    }

    void runStep() {
        Output output = closer.runDueWork(getState(), nowMs);
        for (Output.Proposal proposal : output.proposals()) {
            proposals.add(((Command.UpdatePeriods) CommandCodec.decode(proposal.command())).update());
            if (commitsProposals) {
                commit(proposals.get(proposals.size() - 1));
            }
            closer.handleProposalEnded();
        }
        for (Output.Send send : output.sends()) {
            Site site = sites.get((int) send.linkId());
            site.frames.add(send.frame());
            site.requestCount++;
            site.byteCount += send.frame().length;
        }
        for (int index = 0; index < sites.size(); index++) {
            Site site = sites.get(index);
            if (!site.isPaused && !site.frames.isEmpty()) {
                var request = (BackupMessage.Request) BackupCodec.decode(site.frames.remove());
                BackupMessage reply = site.createReply(request);
                if (request.changesOffer()) {
                    connectSite(index);
                }
                sendMessage(index, reply);
            }
        }
        nowMs += PeriodCloser.INTERVAL_MS;
        timeMs += PeriodCloser.INTERVAL_MS;
    }

    long countCopies(long answerTimeMs) {
        return sites.stream()
                .filter(site -> site.answers.containsKey(answerTimeMs))
                .count();
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public boolean isZoneDatabaseShared() {
        return isZoneDatabaseShared;
    }

    @Override
    public boolean isStoredByMajority(AnswerId id) {
        return isStoredByMajority;
    }

    @Override
    public void logWarning(String message) {}

    @Override
    public boolean isCurrent(int rankingId) {
        return isArchiveCurrent;
    }

    @Override
    public long getOldestTimeMs() {
        return oldestMs;
    }

    @Override
    public NavigableSet<Long> listTimes(int rankingId) {
        return storedAnswers.navigableKeySet();
    }

    @Override
    public Optional<byte[]> readAnswer(AnswerId id) {
        return Optional.ofNullable(storedAnswers.get(id.timeMs()));
    }

    @Override
    public void restoreAnswer(AnswerId id, byte[] bytes) {
        storedAnswers.put(id.timeMs(), bytes);
    }

    @Override
    public byte[] encodeProof(AnswerId id, PeriodProof proof) {
        return createBytes(proof.answer().version());
    }

    @Override
    public void checkAnswer(AnswerId id, byte[] bytes) throws IOException {
        if (ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES) != computeChecksum(bytes)) {
            throw new IOException("wrong checksum");
        }
    }

    /** Each step has a new version, as the period is proved again with each report. */
    private ClosingPeriod captureClosing(RankingCatalog.Entry ranking, RankingCatalog.Entry entry) {
        var window = (Window.Closing) entry.definition().window();
        List<Answer.Site> listed = IntStream.range(0, sites.size())
                .filter(index -> ranking.definition().selectsSite(sites.get(index).labels))
                .mapToObj(index ->
                        createSite("s" + index, sites.get(index).state, index < reportedCount ? window.startMs() : 0))
                .toList();
        Answer answer = createAnswer(nowMs, listed, blockedReason);
        RankingStatus status = createStatus(ranking.id(), ranking.definition(), answer, answer);
        return new ClosingPeriod(
                entry.id(),
                window,
                status,
                window.isDue() ? status : null,
                Set.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Set.of());
    }

    private void sendMessage(int index, BackupMessage message) {
        closer.getBackup().handleFrame(index, "s" + index, BackupCodec.encode(message), nowMs);
    }

    private static long computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Long.BYTES);
        return checksum.getValue();
    }
}
