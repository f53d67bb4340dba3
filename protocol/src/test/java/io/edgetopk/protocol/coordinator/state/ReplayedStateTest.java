package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.GoldenFile;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Release 0.5.0 wrote {@code logs-5.txt.gz}: the Raft log of each of its text scenarios, with its snapshot after each quarter.
 * A rule that the state machine has gained since must not change what those entries did.
 */
class ReplayedStateTest {
    static Stream<Named<List<String>>> listLogs() throws IOException {
        try (var input = new GZIPInputStream(Files.newInputStream(GoldenFile.getPath("golden/logs-5.txt.gz")))) {
            return Stream.of(new String(input.readAllBytes(), StandardCharsets.UTF_8).split("(?m)^log "))
                    .skip(1)
                    .map(log -> log.lines().toList())
                    .map(lines -> Named.of(lines.get(0), lines.subList(1, lines.size())));
        }
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void replayFromAnySnapshotKeepsEveryEffectAndVersion(List<String> lines) {
        int comparisonCount = 0;
        for (int end = 0; end < lines.size(); end++) {
            if (isSnapshot(lines.get(end))) {
                ReplicatedState expected = SnapshotCodec.decode(decodeLastField(lines.get(end)));
                for (int start = 0; start <= end; start++) {
                    if (start == 0 || isSnapshot(lines.get(start))) {
                        ReplicatedState actual = importLog(lines.subList(start, end + 1));

                        assertThat(listEffects(actual))
                                .as("lines %d to %d", start, end)
                                .isEqualTo(listEffects(expected));
                        assertThat(actual.rankings.maxDeletedVersion)
                                .isGreaterThanOrEqualTo(expected.rollbackCheck.getMaxVersion());
                        comparisonCount++;
                    }
                }
            }
        }
        assertThat(comparisonCount).isGreaterThan(1);
    }

    @Test
    void removalThatAnOutageHadSuspendedStaysRefused() {
        long startMs = 1_800_000_000_000L;
        var replayed = new ReplayedState();
        var definition = RankingDefinition.fromFields(Map.of("ttl", "30s"));
        applyCommand(replayed, new Stamp(1, 0, startMs), new Command.Initialize(1, Integer.SIZE, List.of()));
        var barrier = new Command.Barrier(Command.Barrier.Cause.READ);
        applyCommand(replayed, new Stamp(2, 0, startMs + 600_000), barrier);
        var creation = new Command.PutRanking("incident", definition, OmittedSettings.NONE);
        assertThat(applyCommand(replayed, new Stamp(2, 1000, startMs + 601_000), creation))
                .isEmpty();
        applyCommand(replayed, new Stamp(2, 60_000, startMs + 660_000), barrier);

        var removal = new Command.UpdateQueries(QueryCommand.REMOVE_ENDED);
        assertThat(applyCommand(replayed, new Stamp(2, 61_000, startMs + 661_000), removal))
                .contains("no query has ended and no ranking has expired");
    }

    private static Optional<String> applyCommand(ReplayedState replayed, Stamp stamp, Command command) {
        return replayed.applyCommand(stamp, CommandCodec.encode(command), ParallelRunner.SERIAL);
    }

    private static ReplicatedState importLog(List<String> lines) {
        ReplayedState replayed = isSnapshot(lines.get(0))
                ? ReplayedState.decodeSnapshot(decodeLastField(lines.get(0)))
                : new ReplayedState();
        for (String line : lines) {
            if (!isSnapshot(line)) {
                String[] fields = line.split(" ", -1);
                var stamp = new Stamp(Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3]));
                replayed.applyCommand(stamp, decodeLastField(line), ParallelRunner.SERIAL);
            }
        }
        var snapshot = new ByteArrayOutputStream();
        replayed.encodeSnapshot().forEach(snapshot::writeBytes);
        return SnapshotCodec.decode(snapshot.toByteArray());
    }

    /** Returns what the operators and the sites rely on: the rankings, the sites' logs and revocations, and every certificate. */
    private static List<List<Object>> listEffects(ReplicatedState state) {
        List<List<Object>> effects = new ArrayList<>();
        effects.add(List.of(state.getClusterId(), state.getVersionEra(), state.sites.getAwaitedIds()));
        effects.add(List.copyOf(state.rankings.catalog.allEntries()));
        for (SiteRecord site : state.sites.getAll()) {
            effects.add(List.of(
                    site.id,
                    site.getState(),
                    site.isMerged(),
                    site.generation,
                    site.logId,
                    site.certifiedWatermark,
                    state.rankings.catalog.getRevokedBeforeMs(site.id)));
        }
        for (RankingState ranking : state.rankings.getAll()) {
            ranking.sites.forEach(
                    (siteId, site) -> effects.add(List.of(ranking.id, siteId, site.sequence, site.getCertificate())));
        }
        return effects;
    }

    private static boolean isSnapshot(String line) {
        return line.startsWith("snapshot ");
    }

    private static byte[] decodeLastField(String line) {
        return Base64.getDecoder().decode(line.substring(line.lastIndexOf(' ') + 1));
    }
}
