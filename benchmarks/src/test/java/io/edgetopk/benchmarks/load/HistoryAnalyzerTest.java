package io.edgetopk.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.check.Oracle;
import io.edgetopk.workload.check.Promise;
import io.edgetopk.workload.check.RankingModel;
import io.edgetopk.workload.check.ReplayedEvents;
import io.edgetopk.workload.check.Violation;
import io.edgetopk.workload.history.AnalysisSettings;
import io.edgetopk.workload.history.HistoryEntry;
import io.edgetopk.workload.history.IntervalStatistics;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.history.ReportText;
import io.edgetopk.workload.history.RunDescription;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run of 10 s in which two sites each save a batch a second, and an answer counts both 700 ms later. */
class HistoryAnalyzerTest {
    private static final int BATCH_SIZE = 2000;
    private static final int BATCH_COUNT = 11;
    private static final List<LogId> LOGS = List.of(new LogId("s1", 1), new LogId("s2", 1));
    private static final RunDescription RUN = createRun(1);

    private final List<List<HistoryEntry>> feeders = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<HistoryEntry> reader = new ArrayList<>();

    @TempDir
    private Path directory;

    @BeforeEach
    void recordCorrectRun() {
        reader.add(new HistoryEntry.Definition(-1, "default", RankingModel.DEFAULT_SPEC));
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            long timeMs = batch * 1000L;
            for (int site = 0; site < LOGS.size(); site++) {
                feeders.get(site).add(createAck(timeMs, site, batch));
                feeders.get(site).add(new HistoryEntry.WanTraffic(timeMs, 1000, 2, 100, 65 * BATCH_SIZE));
            }
            TopK answer = createAnswer(batch, (batch + 1L) * BATCH_SIZE, RUN);
            reader.add(new HistoryEntry.Answer(timeMs + 700, "default", "stream", 0, batch, answer));
            reader.add(new HistoryEntry.Answer(timeMs + 900, "default", "poller", timeMs + 800, batch, answer));
        }
    }

    @Test
    void reportsStatisticsOfTheMergedFiles() throws IOException {
        feeders.get(0).add(new HistoryEntry.IpTraffic(5000, 2000, 2, 800));

        LoadReport report = analyze(new AnalysisSettings(
                Duration.ofSeconds(2), Duration.ofSeconds(5), Duration.ofMillis(700), Duration.ZERO));

        assertThat(report.violations()).isEmpty();
        assertThat(report.isPassed()).isTrue();
        assertThat(report.checkedVersionCount()).isEqualTo(BATCH_COUNT);
        IntervalStatistics summary = report.summary();
        assertThat(summary.eventCount()).isEqualTo(9 * 2 * BATCH_SIZE);
        assertThat(summary.eventBytes()).isEqualTo(65 * summary.eventCount());
        assertThat(summary.delay().maxMs()).isEqualTo(700);
        assertThat(summary.delay().longestGapMs()).isEqualTo(1000);
        assertThat(summary.wanMessagesPerSiteSecond()).isEqualTo(2);
        assertThat(summary.wanBytesPerSiteSecond()).isEqualTo(100);
        assertThat(summary.ipBytesPerSiteSecond()).isEqualTo(200);
        assertThat(report.intervals())
                .extracting(IntervalStatistics::eventsPerSecond)
                .containsExactly(4000.0, 4000.0);
        assertThat(ReportText.formatSummary(report)).last().asString().startsWith("PASSED");
    }

    @Test
    void reportsOneWrongVersionAmongRightOnes() throws IOException {
        TopK wrong = createAnswer(5, 6L * BATCH_SIZE, createRun(2));
        reader.replaceAll(entry -> entry instanceof HistoryEntry.Answer read && read.version() == 5
                ? new HistoryEntry.Answer(read.timeMs(), "default", read.readerId(), read.startedAtMs(), 5, wrong)
                : entry);

        assertViolations(AnalysisSettings.DEFAULT, Promise.P2);
    }

    @Test
    void checksOnlyTheSelectedRankings() throws IOException {
        TopK wrong = createAnswer(5, 6L * BATCH_SIZE, createRun(2));
        reader.add(new HistoryEntry.Definition(-1, "other", RankingModel.DEFAULT_SPEC));
        reader.add(new HistoryEntry.Answer(5700, "other", "stream", 0, 5, wrong));
        List<Path> files = writeFiles();

        assertThat(MergedHistory.analyzeFiles(files, "default"::equals, AnalysisSettings.DEFAULT, 2)
                        .isPassed())
                .isTrue();
        assertThat(MergedHistory.analyzeFiles(files, "other"::equals, AnalysisSettings.DEFAULT, 2)
                        .violations())
                .extracting(Violation::promise)
                .contains(Promise.P2);
        assertThat(MergedHistory.analyzeFiles(files, "unknown"::equals, AnalysisSettings.DEFAULT, 2)
                        .isPassed())
                .isFalse();
    }

    @Test
    void keepsChangedContentOfARepeatedVersion() throws IOException {
        reader.add(new HistoryEntry.Answer(
                5950, "default", "poller", 5940, 5, createAnswer(5, 6L * BATCH_SIZE, createRun(2))));

        assertViolations(AnalysisSettings.DEFAULT, Promise.P3);
    }

    @Test
    void reportsEventsLostWhileTheFeederWasDown() throws IOException {
        feeders.get(0).add(new HistoryEntry.LogExtent(10_100, 0, 10L * BATCH_SIZE, true));
        feeders.get(0).add(createAck(10_200, 0, 10));

        assertViolations(AnalysisSettings.DEFAULT, Promise.P1);
    }

    @Test
    void acceptsBatchesWhoseAcknowledgementsWereNotRecorded() throws IOException {
        feeders.get(0).remove(createAck(4000, 0, 4));
        feeders.get(0).add(new HistoryEntry.LogExtent(4950, 0, 5L * BATCH_SIZE, true));

        assertViolations(AnalysisSettings.DEFAULT);
    }

    @Test
    void reportsDelayAboveTheLimit() throws IOException {
        Duration interval = Duration.ofSeconds(5);

        assertViolations(
                new AnalysisSettings(Duration.ZERO, interval, Duration.ofMillis(699), Duration.ZERO), Promise.P4);
    }

    @Test
    void reportsTooManyMessagesOnStableTraffic() throws IOException {
        feeders.get(1).add(new HistoryEntry.WanTraffic(5000, 1000, 400, 100, 0));

        assertViolations(AnalysisSettings.DEFAULT, Promise.P5);
    }

    @Test
    void failsRunInWhichAFeederFailed() throws IOException {
        feeders.get(1).add(new HistoryEntry.Failure(10_000, "HTTP 401"));

        LoadReport report = analyze(AnalysisSettings.DEFAULT);

        assertThat(report.isPassed()).isFalse();
        assertThat(report.errors()).containsExactly("HTTP 401");
    }

    @Test
    void readsCompleteEntriesOfAFileTruncatedAtAnyByte() throws IOException {
        List<HistoryEntry> written = feeders.get(0);
        written.add(new HistoryEntry.Acknowledgement(11_000, 0, 11L * BATCH_SIZE + 1, 11L * BATCH_SIZE + 5, 5, 700, 0));
        written.add(new HistoryEntry.Acknowledgement(11_100, 0, 11L * BATCH_SIZE + 6, 11L * BATCH_SIZE + 9, 5, 700, 0));
        written.add(new HistoryEntry.Failure(12_000, "watermark"));
        Path file = writeFile("feeder", RUN, written);
        byte[] content = Files.readAllBytes(file);
        long headerLength = Files.size(writeFile("header", RUN, List.of()));

        assertThat(readEntries(file)).isEqualTo(written);
        for (int length = content.length - 1; length > headerLength; length--) {
            List<HistoryEntry> entries = readEntries(Files.write(file, Arrays.copyOf(content, length)));
            assertThat(entries).isEqualTo(written.subList(0, entries.size()));
            assertThat(entries).hasSizeGreaterThanOrEqualTo(length > content.length - 40 ? written.size() - 1 : 0);
        }
    }

    private static List<HistoryEntry> readEntries(Path file) throws IOException {
        List<HistoryEntry> entries = new ArrayList<>();
        try (MergedHistory history = new MergedHistory(List.of(file))) {
            for (HistoryEntry entry = history.readEntry(); entry != null; entry = history.readEntry()) {
                entries.add(entry);
            }
        }
        return entries;
    }

    @Test
    void refusesFilesOfDifferentRunsAndForeignFiles() throws IOException {
        List<Path> files = List.of(writeFile("first", RUN, List.of()), writeFile("second", createRun(2), List.of()));
        List<Path> foreign = List.of(Files.writeString(directory.resolve("notes"), "text"));

        assertThatIOException()
                .isThrownBy(() -> new MergedHistory(files))
                .withMessageContaining("second has another workload");
        assertThatIOException()
                .isThrownBy(() -> new MergedHistory(foreign))
                .withMessageContaining("notes is not a history file");
    }

    private void assertViolations(AnalysisSettings settings, Promise... expected) throws IOException {
        assertThat(analyze(settings).violations())
                .extracting(Violation::promise)
                .containsExactly(expected);
    }

    private LoadReport analyze(AnalysisSettings settings) throws IOException {
        return MergedHistory.analyzeFiles(writeFiles(), name -> true, settings, 2);
    }

    private List<Path> writeFiles() throws IOException {
        return List.of(
                writeFile("reader", null, reader),
                writeFile("s1", RUN, feeders.get(0)),
                writeFile("s2", RUN, feeders.get(1)));
    }

    private Path writeFile(String name, RunDescription run, List<HistoryEntry> entries) throws IOException {
        Path file = directory.resolve(name);
        try (HistoryWriter writer = new HistoryWriter(file, run)) {
            entries.stream()
                    .sorted(Comparator.comparingLong(HistoryEntry::timeMs))
                    .forEach(writer);
        }
        return file;
    }

    private static RunDescription createRun(long seed) {
        return new RunDescription(WorkloadSettings.of(WorkloadKind.ZIPF, seed, BATCH_SIZE, 1000), 5, LOGS);
    }

    private static HistoryEntry createAck(long timeMs, int site, long batch) {
        return new HistoryEntry.Acknowledgement(
                timeMs, site, batch * BATCH_SIZE + 1, (batch + 1) * BATCH_SIZE, BATCH_SIZE, 3000, timeMs);
    }

    private static TopK createAnswer(long version, long watermark, RunDescription run) {
        Oracle oracle = new Oracle(new ReplayedEvents(run.createWorkload(), LOGS), 1);
        List<TopK.Entry> ranking = new ArrayList<>();
        for (Oracle.KeyCount entry :
                oracle.computeRanking(Map.of(LOGS.get(0), watermark, LOGS.get(1), watermark), run.k())) {
            ranking.add(new TopK.Entry(ranking.size() + 1, entry.key(), entry.count(), entry.count()));
        }
        List<TopK.Site> sites = LOGS.stream()
                .map(log -> new TopK.Site(log.siteId(), 1, watermark, false, true, TopK.SiteState.ACTIVE, 0))
                .toList();
        return new TopK(version, run.k(), TopK.Status.LIVE, Instant.EPOCH, List.of(), null, ranking, sites, List.of());
    }
}
