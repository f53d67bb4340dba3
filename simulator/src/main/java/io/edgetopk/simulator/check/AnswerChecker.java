package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers after every entry of the replicated log, on every replica. A barrier can follow any entry, so
 * each of these answers is one that a client can read.
 */
public final class AnswerChecker {
    public static final long FRESHNESS_BOUND_US = 2 * Scheduler.SECOND_US;

    private final Map<String, ExpectedLog> expectedLogs;
    private final List<Key> keys;
    private final ClockHistory clocks;
    private final List<Map<String, RankingStatus>> rankingsByIndex = new ArrayList<>();

    /** By ranking id, deleted rankings too. */
    private final Map<Integer, RankingInvariants> checkers = new HashMap<>();

    /** The highest version under each name. */
    private final Map<String, Long> maxVersions = new HashMap<>();

    private boolean isRebuilt;
    private long term;
    private long expiryMs;

    /** {@code expectedLogs} is by site id, and {@code keys} by key id. */
    public AnswerChecker(Map<String, ExpectedLog> expectedLogs, List<Key> keys, ClockHistory clocks) {
        this.clocks = clocks;
        this.expectedLogs = expectedLogs;
        this.keys = keys;
        RankingCatalog.Entry builtIn = RankingCatalog.INITIAL.entries().get(0);
        checkers.put(
                builtIn.id(),
                new RankingInvariants(
                        expectedLogs, keys, clocks, builtIn.id(), builtIn.definition(), builtIn.createdAtMs()));
    }

    /** Checks {@code protocol} after it has applied {@code entry}, which is at {@code index}. Returns true for the first replica that does. */
    public boolean checkEntry(CoordinatorProtocol protocol, long index, SimulatedRaftLog.Entry entry) {
        Map<String, RankingStatus> rankings = protocol.getRankings();
        if (index < rankingsByIndex.size()) {
            Map<String, RankingStatus> expected = rankingsByIndex.get(Math.toIntExact(index));
            if (!rankings.equals(expected)) {
                throw new PromiseViolation(
                        "P3: replicas differ after index=" + index + ":\n" + rankings + "\n" + expected);
            }
            return false;
        }
        if (index > 0 && entry.stamp().term() == term && entry.stamp().monotonicMs() < expiryMs) {
            // Until they expire, the previous answers are served without a new entry.
            getRankings().values().forEach(ranking -> getChecker(ranking).checkFreshSites(ranking, entry));
        }
        term = entry.stamp().term();
        expiryMs = protocol.getAnswerExpiryMs();
        rankingsByIndex.add(rankings);
        rankings.forEach((name, ranking) -> {
            getChecker(ranking).checkState(protocol, name, ranking);
            getChecker(ranking).checkFreshSites(ranking, entry);
            checkVersion(name, ranking.answer());
        });
        return true;
    }

    /** Starts again at index 0, after the loss of every coordinator disk. Versions must still increase. */
    public void handleLogErased() {
        rankingsByIndex.clear();
        isRebuilt = true;
        checkers.values().forEach(RankingInvariants::handleLogErased);
    }

    /**
     * Call it at a backup. The result continues after as many entries as its argument says, to which that backup has returned the
     * log. No answer may go back.
     */
    public LongConsumer captureLog() {
        List<Map<String, RankingStatus>> captured = List.copyOf(rankingsByIndex);
        return entryCount -> {
            rankingsByIndex.clear();
            rankingsByIndex.addAll(captured.subList(0, Math.toIntExact(entryCount)));
            expiryMs = Long.MIN_VALUE;
            checkers.values().forEach(RankingInvariants::handleLogRestored);
        };
    }

    /** Returns the rankings of the last entry, by name. */
    public Map<String, RankingStatus> getRankings() {
        return rankingsByIndex.isEmpty() ? Map.of() : rankingsByIndex.get(rankingsByIndex.size() - 1);
    }

    /** Returns the checker of the ranking that no fault deletes. */
    public RankingInvariants getDefault() {
        return Objects.requireNonNull(checkers.get(RankingCatalog.BUILT_IN_ID));
    }

    /** Returns the checkers of the current rankings. */
    public List<RankingInvariants> getLiveRankings() {
        return Stream.concat(
                        Stream.of(getDefault()), getRankings().values().stream().map(this::getChecker))
                .distinct()
                .toList();
    }

    public boolean hasDormantKeys(String siteId) {
        return getRankings().values().stream()
                .anyMatch(ranking -> getChecker(ranking).hasDormantKeys(siteId));
    }

    public boolean hasHadDormantKeys() {
        return checkers.values().stream().anyMatch(RankingInvariants::hasHadDormantKeys);
    }

    public boolean hasHadLocatedKey() {
        return checkers.values().stream().anyMatch(RankingInvariants::hasHadLocatedKey);
    }

    public boolean hasHadRoundedCount() {
        return checkers.values().stream().anyMatch(RankingInvariants::hasHadRoundedCount);
    }

    public long getCheckedCount() {
        return checkers.values().stream()
                .mapToLong(RankingInvariants::getCheckedCount)
                .sum();
    }

    private RankingInvariants getChecker(RankingStatus ranking) {
        return checkers.computeIfAbsent(ranking.id(), id -> {
            var checker =
                    new RankingInvariants(expectedLogs, keys, clocks, id, ranking.definition(), ranking.createdAtMs());
            if (isRebuilt) {
                checker.handleLogErased(); // The cluster may still lack the labels of a site that never returned.
            }
            return checker;
        });
    }

    /** Versions under a name do not go back when it is deleted and created again. */
    private void checkVersion(String name, @Nullable Answer answer) {
        Long previous = answer == null ? null : maxVersions.put(name, answer.version());
        if (answer != null && previous != null && answer.version() < previous) {
            throw new PromiseViolation(
                    "P3: ranking=" + name + " has version=" + answer.version() + " after version=" + previous);
        }
    }
}
