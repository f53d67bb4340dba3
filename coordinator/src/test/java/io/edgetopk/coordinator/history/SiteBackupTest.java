package io.edgetopk.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteBackupTest {
    private static final long CLUSTER_ID = 77;
    private static final int RANKING_ID = 5;
    private static final String DIRECTORY = "hourly.5.periods";
    private static final int LINK_BYTES_PER_SECOND = 8000;
    private static final long FIRST_MS = HourFiles.HOUR_MS - 1;
    private static final long SECOND_MS = 2 * HourFiles.HOUR_MS - 1;

    private static final class Site {
        final NavigableMap<Long, byte[]> answers = new TreeMap<>();
        final Queue<byte[]> frames = new ArrayDeque<>();
        long clusterId = CLUSTER_ID;
        long closedBeforeMs = SECOND_MS + 1;
        boolean isPaused;
        boolean isDiskFull;
        int requestCount;
        long byteCount;
        byte[] upload = {};

        BackupMessage createReply(BackupMessage request) {
            if (request instanceof BackupMessage.ListTimes list) {
                answers.headMap(list.keepFromMs()).clear();
                return new BackupMessage.Times(new TreeSet<>(answers.keySet()));
            } else if (request instanceof BackupMessage.Read read) {
                byte[] bytes = answers.get(read.timeMs());
                int end = Math.min(bytes.length, read.offset() + read.maxLength());
                return new Chunk(end == bytes.length, Arrays.copyOfRange(bytes, read.offset(), end));
            } else if (isDiskFull) {
                return new BackupMessage.Failure("No space left on device");
            }
            var write = (BackupMessage.Write) request;
            byte[] bytes = write.chunk().bytes();
            upload = Arrays.copyOf(upload, write.offset() + bytes.length);
            System.arraycopy(bytes, 0, upload, write.offset(), bytes.length);
            if (write.chunk().isLast()) {
                answers.put(write.timeMs(), upload);
            }
            return new BackupMessage.Written();
        }
    }

    @TempDir
    Path root;

    /** The index is the link id. */
    private final List<Site> sites = new ArrayList<>();

    private HourFiles files;
    private SiteBackup backup;
    private long nowMs;
    private long oldestMs;
    private boolean isLeader = true;

    @BeforeEach
    void storeAnswers() throws IOException {
        files = new HourFiles(root.resolve("first"), () -> {});
        for (long timeMs : List.of(FIRST_MS, SECOND_MS)) {
            files.addAnswers(DIRECTORY, new TreeMap<>(Map.of(timeMs, createAnswer(timeMs))));
        }
    }

    @Test
    void restoresNothingWhileTheStartOfTheRetentionIsUnknown() throws IOException {
        addSites(3);
        startReplica();
        runForSeconds(30);
        oldestMs = -1;
        restartWithEmptyDisk();
        runForSeconds(30);
        assertThat(files.listTimes(DIRECTORY)).isEmpty();

        oldestMs = FIRST_MS + 1;
        runForSeconds(30);
        assertThat(files.listTimes(DIRECTORY)).containsExactly(SECOND_MS);
    }

    @Test
    void followerWithAnEmptyDiskRestoresEachAnswerFromOneOfThreeCopies() throws IOException {
        addSites(8);
        startReplica();
        runForSeconds(30);
        assertThat(countCopies(FIRST_MS)).isEqualTo(3);
        assertThat(countCopies(SECOND_MS)).isEqualTo(3);

        isLeader = false;
        restartWithEmptyDisk();
        runForSeconds(30);

        assertThat(files.findAnswer(DIRECTORY, FIRST_MS, FIRST_MS)).contains(createAnswer(FIRST_MS));
        assertThat(files.findAnswer(DIRECTORY, SECOND_MS, SECOND_MS)).contains(createAnswer(SECOND_MS));
    }

    @Test
    void newLeaderAddsNoCopiesAndSendsNothingAfterItsLists() {
        addSites(8);
        startReplica();
        runForSeconds(30);
        sites.forEach(site -> site.requestCount = 0);

        startReplica();
        runForSeconds(60);

        assertThat(sites).allMatch(site -> site.requestCount == 1);
    }

    @Test
    void transferTakesAnEighthOfTheLink() {
        addSites(1);
        startReplica();
        runForSeconds(3);

        assertThat(sites.get(0).byteCount).isBetween(1000L, 3L * LINK_BYTES_PER_SECOND / 8);
    }

    @Test
    void copiesGoToOtherSitesIfOneIsLostPausedOrFull() {
        addSites(3);
        startReplica();
        runForSeconds(2);
        sites.get(0).isPaused = true;
        sites.get(1).isDiskFull = true;
        runForSeconds(30);
        backup.removeLink(2);
        addSites(3);
        IntStream.range(3, 6).forEach(this::sendOffer);
        runForSeconds(120);

        assertThat(sites.subList(3, 6)).allMatch(site -> site.answers.size() == 2);
    }

    @Test
    void siteGetsAPeriodOnlyOnceItsCatalogHasClosedIt() {
        addSites(1);
        sites.get(0).closedBeforeMs = FIRST_MS + 1;
        startReplica();
        runForSeconds(30);
        assertThat(sites.get(0).answers).containsOnlyKeys(FIRST_MS);

        sites.get(0).closedBeforeMs = SECOND_MS + 1;
        sendOffer(0);
        runForSeconds(30);
        assertThat(sites.get(0).answers).containsOnlyKeys(FIRST_MS, SECOND_MS);
    }

    @Test
    void damagedCopyIsReplacedByThatOfAnotherSite() throws IOException {
        addSites(2);
        startReplica();
        runForSeconds(30);
        sites.get(0).answers.get(FIRST_MS)[100] ^= 1;
        sites.get(1).isPaused = true;

        restartWithEmptyDisk();
        runForSeconds(30);
        assertThat(files.listTimes(DIRECTORY)).containsExactly(SECOND_MS);

        sites.get(1).isPaused = false;
        runForSeconds(30);
        assertThat(files.findAnswer(DIRECTORY, FIRST_MS, FIRST_MS)).contains(createAnswer(FIRST_MS));
        assertThat(sites.get(0).answers.get(FIRST_MS))
                .isEqualTo(sites.get(1).answers.get(FIRST_MS));
    }

    @Test
    void expiredAnswerIsNotRestoredAndOnlyTheLeaderDeletesItsCopies() throws IOException {
        addSites(1);
        startReplica();
        runForSeconds(30);
        oldestMs = FIRST_MS + 1;

        isLeader = false;
        restartWithEmptyDisk();
        runForSeconds(30);
        assertThat(files.listTimes(DIRECTORY)).containsExactly(SECOND_MS);
        assertThat(sites.get(0).answers).containsOnlyKeys(FIRST_MS, SECOND_MS);

        isLeader = true;
        startReplica();
        runForSeconds(30);
        assertThat(sites.get(0).answers).containsOnlyKeys(SECOND_MS);
    }

    @Test
    void siteOfAnotherClusterGetsNoRequest() {
        addSites(1);
        sites.get(0).clusterId = CLUSTER_ID + 1;
        startReplica();
        runForSeconds(30);

        assertThat(sites.get(0).requestCount).isZero();
    }

    /** It takes several chunks. */
    private static TopK createAnswer(long timeMs) {
        var random = new SplittableRandom(timeMs);
        List<TopK.Entry> ranking = IntStream.rangeClosed(1, 200)
                .mapToObj(rank -> new TopK.Entry(rank, "/" + random.nextLong(), 1000 - rank, 1000 - rank))
                .toList();
        return new TopK(timeMs, 200, TopK.Status.LIVE, Instant.EPOCH, List.of(), null, ranking, List.of(), List.of());
    }

    private void addSites(int count) {
        IntStream.range(0, count).forEach(index -> sites.add(new Site()));
    }

    private void restartWithEmptyDisk() {
        files = new HourFiles(root.resolve("second"), () -> {});
        startReplica();
    }

    private void startReplica() {
        backup = new SiteBackup(files, (linkId, frame, rate) -> {
            Site site = sites.get((int) linkId);
            site.frames.add(frame);
            site.requestCount++;
            site.byteCount += frame.length;
        });
        sites.forEach(site -> site.frames.clear());
        IntStream.range(0, sites.size()).forEach(this::sendOffer);
    }

    private void sendOffer(int index) {
        Site site = sites.get(index);
        var closedBeforeMs = new TreeMap<>(Map.of(RANKING_ID, site.closedBeforeMs));
        sendMessage(index, new BackupMessage.Offer(site.clusterId, LINK_BYTES_PER_SECOND, closedBeforeMs));
    }

    private void sendMessage(int index, BackupMessage message) {
        backup.handleFrame(index, "s" + index, BackupCodec.encode(message), nowMs);
    }

    private void runForSeconds(int seconds) {
        for (long endMs = nowMs + 1000L * seconds; nowMs < endMs; nowMs += 250) {
            backup.runDueWork(
                    new SiteBackup.Scope(CLUSTER_ID, Map.of(RANKING_ID, DIRECTORY), oldestMs, isLeader), nowMs);
            for (int index = 0; index < sites.size(); index++) {
                Site site = sites.get(index);
                if (!site.isPaused && !site.frames.isEmpty()) {
                    sendMessage(index, site.createReply(BackupCodec.decode(site.frames.remove())));
                }
            }
        }
    }

    private long countCopies(long timeMs) {
        return sites.stream().filter(site -> site.answers.containsKey(timeMs)).count();
    }
}
