package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.coordinator.query.QueryStatus;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.check.QueryChecker;
import io.edgetopk.simulator.cluster.CoordinatorNode;
import io.edgetopk.simulator.core.Clock;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** In some runs the sites retain their records, and an operator keeps starting queries, through all faults and phases. During the random
 * faults, the operator also creates rankings that are backfilled. */
final class QueryPhases {
    static final List<String> FIELDS = List.of("key", "status", "bytes");

    private static final double RUN_PROBABILITY = 0.25;
    private static final double PURGE_PROBABILITY = 0.03;
    private static final double CANCEL_PROBABILITY = 0.05;
    private static final double BACKFILL_PROBABILITY = 0.25;
    private static final String BACKFILLED_NAME = "backfilled";
    private static final int MAX_INTERVAL_MS = 30_000;
    private static final int MAX_RUNNING_COUNT = 3;
    private static final Window.Retention RETENTION = new Window.Retention(60_000, 1 << 20);

    /** The scan's background task, two ticks, and the rounds. */
    private static final long QUERY_TIMEOUT_US = 12 * SECOND_US;

    /** For any progress. Each step has a background task of up to 2 s, and can wait for a spill, and a busy site needs hundreds. */
    private static final long BACKFILL_PROGRESS_TIMEOUT_US = 30 * SECOND_US;

    /** For the whole backfill. Most take about 3 s, and that of a busy site with the smallest steps up to 50 s. */
    private static final long BACKFILL_TIMEOUT_US = 120 * SECOND_US;

    private final SimulationContext context;
    private final QueryChecker checker;
    /** Separate, so that the runs without queries do not depend on them. */
    private final RandomGenerator random;

    private final boolean isEnabled;
    /** By id, when each query was submitted. */
    private final Map<String, Long> startTimesUs = new LinkedHashMap<>();

    private boolean startsQueries = true;
    private boolean createsRankings = true;

    QueryPhases(SimulationContext context, QueryChecker checker, long seed) {
        this.context = context;
        this.checker = checker;
        random = new SplittableRandom(~seed);
        isEnabled = drawChance(random, RUN_PROBABILITY);
    }

    boolean isEnabled() {
        return isEnabled;
    }

    void start() {
        if (isEnabled) {
            context.scheduler.schedule(SECOND_US, this::runOperatorStep);
        }
    }

    void stopCreatingRankings() {
        createsRankings = false;
    }

    /** Checks the results that a replica has after an entry. */
    void checkResults(CoordinatorProtocol protocol) {
        for (RankingCatalog.Entry entry : protocol.getCatalog().listQueries()) {
            String queryId = entry.name().substring(RankingCatalog.QUERY_PREFIX.length());
            QueryResult result =
                    protocol.getQueries().findStatus(queryId).orElseThrow().result();
            if (result != null
                    && checker.checkResult(
                            queryId,
                            entry.definition(),
                            result,
                            protocol.getCatalog(),
                            startTimesUs.getOrDefault(queryId, 0L))) {
                context.trace(() -> "QUERY " + queryId + ": " + result);
                if (!result.ranking().isEmpty()) {
                    context.features.add(
                            result.getStatus() == Answer.Status.LIVE ? Feature.QUERY : Feature.INCOMPLETE_QUERY);
                }
            }
        }
    }

    void handleLogReplaced() {
        checker.forgetResults();
    }

    /** Without faults, a query of a recent interval must be proved over all running sites, without a gap. It then leaves no query running. */
    void finish(Liveness liveness) {
        if (!isEnabled) {
            return;
        }
        startsQueries = false;
        context.trace(() -> "PHASE query without faults");
        liveness.waitUntil("the retention of records", Liveness.RECOVERY_TIMEOUT_US, () -> {
            RankingCatalog catalog = context.getLeader().getProtocol().getCatalog();
            return catalog.findRetention().isPresent()
                    && context.getRunningSites().stream()
                            .allMatch(site -> site.isServing()
                                    && site.getCatalog().findRetention().equals(catalog.findRetention()));
        });
        cancelQueries(liveness);
        if (canProveQueries(liveness)) {
            // A site knows the times of the records that it lacks to within 1 s.
            long fromMs = getNowMs() + 6000;
            context.scheduler.runFor(9 * SECOND_US);
            checkLiveQuery(startQuery(fromMs, getNowMs()), liveness);
            checkLiveBackfill(getNowMs() - fromMs, liveness);
        }
        cancelQueries(liveness);
    }

    private boolean canProveQueries(Liveness liveness) {
        long neededBytes = context.streams.getKeys().stream()
                .mapToLong(key -> key.getLength() + 64L)
                .sum();
        return !liveness.hasLowLimit()
                && !context.isCombined
                && !context.features.contains(Feature.CLOCK_STEP)
                && context.getRunningSites().stream().allMatch(site -> site.getQueryTableBytes() > neededBytes);
    }

    private void checkLiveQuery(String queryId, Liveness liveness) {
        Supplier<Optional<QueryResult>> result = () -> context.getLeader()
                .getProtocol()
                .getQueries()
                .findStatus(queryId)
                .map(QueryStatus::result);
        liveness.waitUntil(
                "the result of a query",
                QUERY_TIMEOUT_US + liveness.getProgressTimeoutUs(),
                () -> result.get().isPresent());
        QueryResult ended = result.get().orElseThrow();
        boolean excludesRunningSite = context.getRunningSites().stream()
                .anyMatch(site -> ended.excludedSites().contains(site.getId()));
        if (excludesRunningSite
                || (ended.blockedReason() != null && !ended.sites().isEmpty())
                || ended.sites().stream().anyMatch(site -> !site.gaps().isEmpty())) {
            throw new PromiseViolation("query: id=" + queryId + " is incomplete without a fault: " + ended);
        }
    }

    /** Without faults, every running site must fill a new ranking from a recent interval on. */
    private void checkLiveBackfill(long maxBackfillMs, Liveness liveness) {
        String name = "filled";
        context.submitToLeader(Commands.putRanking(
                name,
                new RankingDefinition(
                        RecordProjection.KEY,
                        Window.ALL,
                        5,
                        false,
                        Labels.NONE,
                        RankingDefinition.NO_TTL,
                        maxBackfillMs / 1000 * 1000)));
        long deadlineUs = context.scheduler.getNowUs() + BACKFILL_TIMEOUT_US;
        while (!isFilled(name, liveness)) {
            long unfilledCount = countUnfilledPositions(name, liveness);
            liveness.waitUntil(
                    "a backfill that ends without a gap, or progresses",
                    BACKFILL_PROGRESS_TIMEOUT_US + liveness.getProgressTimeoutUs(),
                    () -> isFilled(name, liveness) || countUnfilledPositions(name, liveness) < unfilledCount);
            if (context.scheduler.getNowUs() > deadlineUs) {
                throw new PromiseViolation("liveness: expected the end of a backfill within "
                        + BACKFILL_TIMEOUT_US / SECOND_US + " s: " + listFreshSites(name, liveness));
            }
        }
        context.submitToLeader(Commands.deleteRanking(name));
    }

    private boolean isFilled(String rankingName, Liveness liveness) {
        List<Answer.Site> sites = listFreshSites(rankingName, liveness);
        return sites.size() == context.getRunningSites().size()
                && sites.stream().allMatch(site -> site.gapFirst() == LateAdoptions.NO_GAP);
    }

    /** Returns {@link Long#MAX_VALUE} until every running site is fresh in the ranking's answer. */
    private long countUnfilledPositions(String rankingName, Liveness liveness) {
        List<Answer.Site> sites = listFreshSites(rankingName, liveness);
        return sites.size() == context.getRunningSites().size()
                ? sites.stream().mapToLong(site -> site.first() - 1).sum()
                : Long.MAX_VALUE;
    }

    /** The new ranking can make the limit on entries too low for a proof. Its backfill must still end, as the prefix then shows. */
    private List<Answer.Site> listFreshSites(String rankingName, Liveness liveness) {
        RankingStatus ranking = context.checker.getRankings().get(rankingName);
        if (ranking == null || ranking.backfill() == null) {
            return List.of();
        }
        Answer answer = ranking.reachableAnswer();
        if (answer != null && answer.blockedReason() == Answer.BlockedReason.STATE_LIMIT && liveness.hasLowLimit()) {
            answer = ranking.prefixAnswer();
        }
        return answer == null
                ? List.of()
                : answer.sites().stream()
                        .filter(site -> !site.stale()
                                && context.getRunningSites().stream()
                                        .anyMatch(running -> running.getId().equals(site.id())))
                        .toList();
    }

    /** The start of a query can still be on its way to the log, so each is cancelled when it first appears. */
    private void cancelQueries(Liveness liveness) {
        Set<String> cancelledIds = new HashSet<>();
        liveness.waitUntil("the end of all queries", Liveness.RECOVERY_TIMEOUT_US, () -> {
            listRunningIds().stream()
                    .filter(cancelledIds::add)
                    .forEach(queryId -> submitCommand(QueryCommand.ofCancel(queryId)));
            return listRunningIds().isEmpty();
        });
    }

    /** It also does what the leader's {@code QueryMaintenance} does. */
    private void runOperatorStep() {
        context.scheduler.schedule(SECOND_US, this::runOperatorStep);
        CoordinatorNode leader = context.cluster.getLog().getLeader();
        if (leader == null) {
            return;
        }
        CoordinatorProtocol protocol = leader.getProtocol();
        List<String> runningIds = listRunningIds();
        if (protocol.getQueries().isRemovalDue(leader.getClock().getMonotonicMs(), getNowMs())) {
            submitCommand(QueryCommand.REMOVE_ENDED);
        } else if (protocol.getCatalog().findRetention().isEmpty()) {
            submitCommand(QueryCommand.ofRetain(createQueryId(), FIELDS, RETENTION));
        } else if (!startsQueries) {
            return;
        } else if (createsRankings && drawChance(random, BACKFILL_PROBABILITY)) {
            context.submitToLeader(
                    protocol.getCatalog().findEntry(BACKFILLED_NAME).isPresent() && random.nextBoolean()
                            ? Commands.deleteRanking(BACKFILLED_NAME)
                            : RankingCommands.drawBackfilledCreation(random, BACKFILLED_NAME));
        } else if (drawChance(random, PURGE_PROBABILITY)) {
            submitCommand(QueryCommand.ofPurge(createQueryId()));
        } else if (!runningIds.isEmpty() && drawChance(random, CANCEL_PROBABILITY)) {
            submitCommand(QueryCommand.ofCancel(drawElement(random, runningIds)));
        } else if (runningIds.size() < MAX_RUNNING_COUNT && random.nextBoolean()) {
            long toMs = getNowMs() - drawLogUniform(random, 1, MAX_INTERVAL_MS);
            startQuery(toMs - random.nextInt(1, MAX_INTERVAL_MS), toMs);
        }
    }

    private String startQuery(long fromMs, long toMs) {
        List<Key> keys = context.streams.getKeys();
        List<KeyMatch> matches = drawChance(random, 0.2)
                ? List.of(new KeyMatch(List.of("key"), "", keys.get(drawLogUniform(random, 1, keys.size()) - 1)))
                : List.of();
        var query = new RankingDefinition(
                random.nextBoolean() ? RecordProjection.KEY : Event.WEIGHTED,
                new Window.Past(fromMs, toMs, matches),
                drawLogUniform(random, 1, 50),
                true,
                new TreeMap<>(drawChance(random, 0.2) ? RankingCommands.REGION : Map.of()));
        String queryId = createQueryId();
        submitCommand(QueryCommand.ofStart(queryId, query));
        return queryId;
    }

    private List<String> listRunningIds() {
        return context.getLeader().getProtocol().getCatalog().listQueries().stream()
                .map(entry -> entry.name().substring(RankingCatalog.QUERY_PREFIX.length()))
                .toList();
    }

    private String createQueryId() {
        String queryId = "q" + startTimesUs.size();
        startTimesUs.put(queryId, context.scheduler.getNowUs());
        return queryId;
    }

    private void submitCommand(QueryCommand command) {
        context.trace(() -> "the operator submits " + command);
        context.submitToLeader(Commands.updateQueries(command));
    }

    private long getNowMs() {
        return Clock.toTrueEpochMs(context.scheduler.getNowUs());
    }
}
