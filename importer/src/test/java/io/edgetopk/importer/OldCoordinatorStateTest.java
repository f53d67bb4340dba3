package io.edgetopk.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.importer.v4.state.RankingState;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.state.ImportedState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.coordinator.state.SnapshotCodec;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the logs of every release. Each entry has the checksum of the snapshot that its release took after it. */
class OldCoordinatorStateTest {
    private static final long NEW_TERM = 1000;

    private static final Map<String, byte[]> SNAPSHOTS_BY_CHECKSUM = GoldenFiles.readLines("snapshots.txt.gz").stream()
            .distinct()
            .map(Base64.getDecoder()::decode)
            .collect(Collectors.toMap(OldCoordinatorStateTest::formatChecksum, snapshot -> snapshot));

    private record LogEntry(long term, long monotonicMs, long epochMs, String command, String checksum) {
        void applyTo(OldCoordinatorState state) {
            byte[] bytes = Base64.getDecoder().decode(command);
            assertThat(OldCoordinatorState.startsWithOldVersion(bytes)).isTrue();
            state.applyCommand(term, monotonicMs, epochMs, bytes);
        }

        OldCoordinatorState decodeSnapshot() {
            byte[] snapshot = SNAPSHOTS_BY_CHECKSUM.get(checksum);
            assertThat(OldCoordinatorState.isOldSnapshot(snapshot)).isTrue();
            return OldCoordinatorState.decodeSnapshot(snapshot);
        }
    }

    static List<String> listLogs() throws IOException {
        return GoldenFiles.listNames("log-");
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void everySnapshotAndItsTailGiveTheRecordedState(String log) {
        var replayed = new OldCoordinatorState();
        var restored = new OldCoordinatorState();
        for (LogEntry entry : readLog(log)) {
            entry.applyTo(replayed);
            entry.applyTo(restored);

            OldCoordinatorState recorded = entry.decodeSnapshot();
            byte[] expected = encodeSnapshot(StateConverter.convertState(recorded.state));
            for (OldCoordinatorState actual : List.of(replayed, restored)) {
                assertThat(encodeSnapshot(StateConverter.convertState(actual.state)))
                        .as("the state after %s", entry)
                        .isEqualTo(expected);
            }
            restored = recorded;
        }
    }

    /** A release can have stopped after any entry. The new leader's clock is an hour behind, so it raises no version. */
    @ParameterizedTest
    @MethodSource("listLogs")
    void importAfterAnyEntryKeepsCertificatesAndContinuesAnswers(String log) {
        for (LogEntry entry : readLog(log)) {
            importAndCheck(entry.decodeSnapshot(), entry.epochMs() - 3_600_000);
        }
    }

    @Test
    void dormantKeysKeepTheirBoundsAtEachSite() {
        var old = OldCoordinatorState.decodeSnapshot(GoldenFiles.readBytes("dormant-keys-4.snapshot.gz"));

        CoordinatorProtocol replica = importAndCheck(old, 0);

        var oldKeys = old.state.rankings.get(RankingCatalog.BUILT_IN_ID).getDormantKeys();
        var keys = replica.listVerifications("default").get(0).dormantKeys();
        assertThat(keys.getKeyCount()).isEqualTo(oldKeys.records.size()).isEqualTo(610);
        // Each key occurs once at one site, and twice at the other.
        Map<Key, Long> firstSiteOffsets = keys.sumOffsets(Set.of("s1"));
        oldKeys.records.forEach((oldKey, record) -> {
            Key key = Statements.convertKey(oldKey);
            if (record.holders().cardinality() == 2) {
                assertThat(keys.findOffsetBound("s2", key)).hasValue(3);
                assertThat(firstSiteOffsets.get(key))
                        .isEqualTo(1 + Long.parseLong(key.toString().substring(2)) % 2);
            }
        });
    }

    @Test
    void calendarRankingOfFormat2GetsFinalAnswersFromTheNextPeriod() {
        var old = new OldCoordinatorState();
        List<LogEntry> entries = readLog("log-2-several-rankings.txt");
        entries.forEach(entry -> entry.applyTo(old));
        LogEntry last = entries.get(entries.size() - 1);
        long nowMs = last.epochMs();
        String createDailyRanking = "ZpRkYWlseVGAa2V5gMBq0EV1cm9wZS9CZXJsaW4w";
        new LogEntry(last.term(), last.monotonicMs(), nowMs, createDailyRanking, "").applyTo(old);

        RankingCatalog catalog = importAndCheck(old, nowMs).getCatalog();

        Window.Closing closing = catalog.findClosing("daily").orElseThrow();
        assertThat(closing.calendar().zoneRules()).isNotNull();
        assertThat(closing.startMs()).isEqualTo(closing.getPaneEndMs(nowMs));
    }

    @Test
    void siteOfRelease03CountsAsUpgradedFromItsFirstConnection() {
        List<LogEntry> entries = readLog("log-3-current-view.txt");
        ImportedState imported =
                entries.get(entries.size() - 1).decodeSnapshot().finish(NEW_TERM, 0, 0);
        ReplicatedState state = SnapshotCodec.decode(encodeSnapshot(imported));
        ImportedState.Site first = imported.sites().get(0);
        var open = new Command.Open(
                first.id(),
                imported.clusterId(),
                first.generation(),
                first.logId(),
                0,
                imported.catalog(),
                Labels.NONE,
                Set.of(),
                0,
                false,
                0);

        for (int number = 1; number <= 2; number++) {
            var batch = new Command.Batch(NEW_TERM, number, imported.options(), List.of(), List.of(open));
            state.apply(new Stamp(NEW_TERM, number, 5000L * number), batch, ParallelRunner.SERIAL);
        }

        assertThat(state.sites.getAll()).extracting(SiteRecord::getUpgradedAtMs).startsWith(5000L, Long.MAX_VALUE);
    }

    private static CoordinatorProtocol importAndCheck(OldCoordinatorState old, long epochMs) {
        Map<Integer, List<Long>> servedVersions = old.state.rankings.getAll().stream()
                .collect(Collectors.toMap(
                        ranking -> ranking.id,
                        ranking -> listAnswers(ranking).stream()
                                .map(answer -> answer == null ? 0 : answer.version())
                                .toList()));
        ImportedState imported = old.finish(NEW_TERM, 0, epochMs);
        byte[] snapshot = encodeSnapshot(imported);
        assertThat(OldCoordinatorState.isOldSnapshot(snapshot)).isFalse();
        var replica = new CoordinatorProtocol(new CoordinatorSettings(1, false, 1));
        replica.restoreSnapshot(snapshot);

        assertThat(replica.getClusterId().orElse(0)).isEqualTo(old.state.getClusterId());
        assertThat(replica.getSites()).hasSize(old.state.sites.size());
        for (RankingCatalog.Entry entry : replica.getCatalog().entries()) {
            RankingState ranking = old.state.rankings.get(entry.id());
            ranking.sites.forEach((siteId, site) -> Statements.checkSameBounds(
                    site.getCertificate(),
                    replica.getCertificate(entry.name(), siteId).orElseThrow()));
        }

        List<RankingCatalog.Entry> entries = replica.getCatalog().entries();
        List<Integer> rankingIds =
                entries.stream().map(RankingCatalog.Entry::id).toList();
        var firstBatch = new Command.Batch(NEW_TERM, 1, imported.options(), rankingIds, List.of());
        replica.handleCommitted(new Stamp(NEW_TERM, 1, epochMs), CommandCodec.encode(firstBatch), 0);
        // The old log may be a backup, so the answers first wait for any sites that are upgraded already.
        boolean hasVoter = imported.sites().stream()
                .anyMatch(site ->
                        site.logId() != 0 && site.state() == Answer.SiteState.ACTIVE && site.receiverId() == null);
        assertThat(replica.isWithholdingAnswers() || !hasVoter).isTrue();
        replica.handleCommitted(new Stamp(NEW_TERM, 10_001, epochMs), Commands.createBarrier(), 0);
        for (RankingCatalog.Entry entry : entries) {
            var oldAnswers = listAnswers(old.state.rankings.get(entry.id()));
            RankingStatus status = replica.getStatus(entry);
            List<Answer> answers = Arrays.asList(
                    status.answer(), status.reachableAnswer(), status.prefixAnswer(), status.currentAnswer());
            for (int index = 0; index < answers.size(); index++) {
                if (oldAnswers.get(index) != null) {
                    assertThat(answers.get(index).version())
                            .isGreaterThanOrEqualTo(
                                    servedVersions.get(entry.id()).get(index));
                    checkContinuation(oldAnswers.get(index), answers.get(index));
                }
            }
        }
        return replica;
    }

    /** A version has one content, no watermark goes back, and no site is shown as fresh. */
    private static void checkContinuation(io.edgetopk.importer.v4.coordinator.Answer old, Answer next) {
        assertThat(next.version()).isGreaterThanOrEqualTo(old.version());
        assertThat(next.sites()).allMatch(Answer.Site::stale);
        List<String> oldPositions = new ArrayList<>();
        for (var oldSite : old.sites()) {
            oldPositions.add(oldSite.id() + oldSite.generation() + "@" + oldSite.watermark() + oldSite.windowStartMs());
            next.sites().stream()
                    .filter(site -> site.id().equals(oldSite.id()) && site.generation() <= oldSite.generation())
                    .forEach(site -> assertThat(site.watermark()).isGreaterThanOrEqualTo(oldSite.watermark()));
        }
        boolean hasSamePositions = next.sites().stream()
                .map(site -> site.id() + site.generation() + "@" + site.watermark() + site.windowStartMs())
                .toList()
                .equals(oldPositions);
        assertThat(hasSamePositions || next.version() > old.version()).isTrue();
        if (hasSamePositions && next.k() == old.k()) {
            assertThat(next.ranking().stream().map(Answer.RankedKey::key))
                    .containsExactlyElementsOf(old.ranking().stream()
                            .map(ranked -> Statements.convertKey(ranked.key()))
                            .toList());
        }
    }

    private static List<io.edgetopk.importer.v4.coordinator.Answer> listAnswers(RankingState ranking) {
        return Arrays.asList(
                ranking.publication.getAnswer(),
                ranking.reachablePublication.getAnswer(),
                ranking.prefixPublication.getAnswer(),
                ranking.currentView.getAnswer());
    }

    private static List<LogEntry> readLog(String name) {
        List<LogEntry> entries = GoldenFiles.readLines(name).stream()
                .map(line -> line.split(" ", -1))
                .map(fields -> new LogEntry(
                        Long.parseLong(fields[0]),
                        Long.parseLong(fields[1]),
                        Long.parseLong(fields[2]),
                        fields[3],
                        fields[4]))
                .toList();
        assertThat(entries).isNotEmpty();
        return entries;
    }

    private static byte[] encodeSnapshot(ImportedState imported) {
        var snapshot = new ByteArrayOutputStream();
        imported.encodeSnapshot().forEach(snapshot::writeBytes);
        return snapshot.toByteArray();
    }

    private static String formatChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
