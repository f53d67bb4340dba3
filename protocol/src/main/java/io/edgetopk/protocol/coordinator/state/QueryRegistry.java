package io.edgetopk.protocol.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.coordinator.query.QueryStatus;
import io.edgetopk.protocol.coordinator.query.QueryView;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated queries. A query is an internal ranking until the entry that gives it a result, which never changes.
 *
 * <pre>
 *       START                  proved, or timed out              REMOVE_ENDED                10 minutes
 * none -------> in the catalog --------------------> with result ------------> result only ------------> none
 * </pre>
 *
 * <p>{@code CANCEL} and {@code PURGE} lead to none from every state.
 */
public final class QueryRegistry {
    /** No query runs for longer. */
    public static final long QUERY_TIMEOUT_MS = 5 * 60_000;

    /** The refusal of a command that would exceed {@link RankingCatalog#MAX_QUERIES}. */
    public static final String LIMIT_REFUSAL =
            RankingCatalog.MAX_QUERIES + " queries are running, which is the limit: wait for one, or cancel it";

    private static final long RESULT_LIFETIME_MS = 10 * 60_000;

    /** Beyond this size the oldest results are dropped early. */
    private static final long MAX_RESULT_BYTES = 16 << 20;

    /** While no site reports, only the leader's own entries advance the timeouts. */
    private static final long MAX_ENTRY_INTERVAL_MS = 2000;

    /** The query that confirms a command covers an instant this far ahead, so that it reads no record. */
    private static final long CONFIRMATION_LEAD_MS = 24 * 3_600_000;

    /** The result is encoded, which keeps it small and makes a snapshot cheap. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    private record Ended(RankingDefinition definition, long endedAtMs, byte[] result) {}

    private final ReplicatedState state;
    // Both are by the name of the query's entry. The results are oldest first.
    private final SortedMap<String, RunningQuery> running = new TreeMap<>();
    private final Map<String, Ended> ended = new LinkedHashMap<>();

    /** The sum of the times between the entries of each term, which no wall clock affects. */
    private long nowMs;

    private long purgeCount;

    /** Null after a change of {@link #ended}. */
    private @Nullable QueryView view;

    QueryRegistry(ReplicatedState state) {
        this.state = state;
    }

    public Optional<QueryStatus> findStatus(String queryId) {
        return captureView().findStatus(queryId);
    }

    /** Returns the same view until a query or the catalog changes. */
    @SuppressWarnings("ReferenceEquality") // The catalog is immutable.
    public QueryView captureView() {
        if (view == null || view.catalog() != getCatalog() || !running.isEmpty()) {
            Map<String, Supplier<QueryStatus>> statuses = new HashMap<>();
            for (RankingCatalog.Entry entry : getCatalog().listQueries()) {
                double progress = RunningQuery.computeProgress(state.rankings.get(entry.id()), getWindow(entry));
                statuses.put(entry.name(), () -> new QueryStatus(entry.definition(), progress, null));
            }
            ended.forEach((name, query) -> statuses.put(
                    name,
                    () -> new QueryStatus(query.definition(), 1, QueryResult.read(new BitReader(query.result())))));
            view = new QueryView(getCatalog(), statuses);
        }
        return view;
    }

    /** Returns a number that changes with each purge, after which a replica must erase its log. */
    public long getPurgeCount() {
        return purgeCount;
    }

    /** Returns true if the leader, whose clocks are the arguments, should propose {@link QueryCommand#REMOVE_ENDED}. */
    public boolean isRemovalDue(long monotonicMs, long epochMs) {
        boolean isIdle = monotonicMs - state.monotonicMs > MAX_ENTRY_INTERVAL_MS;
        return !listEndedNames().isEmpty()
                || (isIdle
                        && !(running.isEmpty()
                                && listExpiredNames(createdAtMs -> epochMs).isEmpty()));
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String applyCommand(QueryCommand command, long epochMs) {
        String name = RankingCatalog.QUERY_PREFIX + command.queryId();
        boolean exists = running.containsKey(name) || ended.containsKey(name);
        boolean startsQuery =
                command.kind() != QueryCommand.Kind.CANCEL && command.kind() != QueryCommand.Kind.REMOVE_ENDED;
        List<String> removedNames = new ArrayList<>(listEndedNames());
        if (startsQuery && exists) {
            return null; // The command is repeated.
        } else if (command.kind() == QueryCommand.Kind.PURGE) {
            removedNames.addAll(running.keySet());
            removedNames.add(RankingCatalog.RETENTION_NAME);
            ended.clear();
            purgeCount++;
        } else if (startsQuery && running.size() >= RankingCatalog.MAX_QUERIES) {
            return LIMIT_REFUSAL;
        } else if (command.kind() == QueryCommand.Kind.CANCEL) {
            ended.remove(name);
            removedNames.add(name);
        } else if (!startsQuery && removedNames.isEmpty()) {
            return "no query has ended and no ranking has expired";
        }
        int version = state.rankings.getNextVersion(state.getVersionEra());
        RankingCatalog catalog = getCatalog();
        for (String removedName : removedNames) {
            catalog =
                    catalog.findEntry(removedName).isPresent() ? catalog.withoutRanking(version, removedName) : catalog;
        }
        if (command.kind() == QueryCommand.Kind.RETAIN) {
            catalog = catalog.withRanking(
                    version, RankingCatalog.RETENTION_NAME, requireNonNull(command.definition()), epochMs);
        }
        if (startsQuery) {
            RankingDefinition query = command.kind() == QueryCommand.Kind.START
                    ? requireNonNull(command.definition())
                    : createConfirmation(epochMs + CONFIRMATION_LEAD_MS);
            catalog = catalog.withRanking(version, name, query, epochMs);
        }
        state.rankings.setCatalog(catalog, state.sites.getAll());
        view = null;
        return null;
    }

    /** Call after each entry's verification. {@code elapsedMs} is the time since the previous entry, or 0 in a new term. */
    void update(long elapsedMs, long epochMs) {
        nowMs += elapsedMs;
        running.keySet().removeIf(name -> getCatalog().findEntry(name).isEmpty());
        for (RankingCatalog.Entry entry : getCatalog().listQueries()) {
            RankingState ranking = state.rankings.get(entry.id());
            if (ended.containsKey(entry.name())) {
                continue;
            }
            RunningQuery query = running.computeIfAbsent(entry.name(), name -> RunningQuery.start(ranking, nowMs));
            QueryResult result =
                    ranking.needsVerification() ? null : query.tryEnd(ranking, getWindow(entry), nowMs, epochMs);
            if (result != null) {
                var writer = new BitWriter();
                result.write(writer);
                running.remove(entry.name());
                view = null;
                ended.put(entry.name(), new Ended(entry.definition(), nowMs, writer.toByteArray()));
            }
        }
        dropOldResults();
    }

    void write(BitWriter writer) {
        writer.writeUnsigned(nowMs);
        writer.writeUnsigned(purgeCount);
        writer.writeList(running.entrySet(), query -> {
            writer.writeString(query.getKey());
            query.getValue().write(writer);
        });
        writer.writeList(ended.entrySet(), query -> {
            writer.writeString(query.getKey());
            query.getValue().definition().write(writer);
            writer.writeUnsigned(query.getValue().endedAtMs());
            writer.writeBytes(query.getValue().result());
        });
    }

    void read(BitReader reader) {
        nowMs = reader.readUnsigned();
        purgeCount = reader.readUnsigned();
        for (int remaining = reader.readInt("running query count"); remaining > 0; remaining--) {
            running.put(reader.readString(), RunningQuery.read(reader));
        }
        for (int remaining = reader.readInt("result count"); remaining > 0; remaining--) {
            ended.put(
                    reader.readString(),
                    new Ended(RankingDefinition.read(reader), reader.readUnsigned(), reader.readBytes()));
        }
    }

    /** A result stays while its entry does, which would otherwise run again. */
    private void dropOldResults() {
        long byteCount = ended.values().stream()
                .mapToLong(query -> query.result().length)
                .sum();
        for (Iterator<Map.Entry<String, Ended>> oldest = ended.entrySet().iterator(); oldest.hasNext(); ) {
            Map.Entry<String, Ended> query = oldest.next();
            // No query starts during a recovery, and a lost entry may have purged the results of the backup.
            boolean isDue = state.rollbackCheck.isRecovering()
                    || byteCount > MAX_RESULT_BYTES
                    || nowMs - query.getValue().endedAtMs() > RESULT_LIFETIME_MS;
            if (!isDue || getCatalog().findEntry(query.getKey()).isPresent()) {
                return;
            }
            byteCount -= query.getValue().result().length;
            oldest.remove();
            view = null;
        }
    }

    /** Returns the catalog's queries that have a result, and its rankings that have expired by the cluster's clock. */
    private List<String> listEndedNames() {
        Stream<String> queryNames = getCatalog().listQueries().stream()
                .map(RankingCatalog.Entry::name)
                .filter(ended::containsKey);
        // A removal that release 0.5 refused would take a catalog version, and so change the ids of later rankings.
        LongUnaryOperator clock = state.entryFormatVersion < 6
                ? createdAtMs -> state.getClockReading().expiryTimeMs()
                : state.clock::getExpiryTimeMs;
        return Stream.concat(queryNames, listExpiredNames(clock).stream()).toList();
    }

    /** {@code clock} gives the present time for a ranking's creation time. */
    private List<String> listExpiredNames(LongUnaryOperator clock) {
        return getCatalog().listRankings().stream()
                .filter(entry -> entry.getExpiryTimeMs() <= clock.applyAsLong(entry.createdAtMs()))
                .map(RankingCatalog.Entry::name)
                .toList();
    }

    private RankingCatalog getCatalog() {
        return state.rankings.getCatalog();
    }

    private static Window.Past getWindow(RankingCatalog.Entry query) {
        return (Window.Past) query.definition().window();
    }

    private static RankingDefinition createConfirmation(long timeMs) {
        return RankingDefinition.createDefault(1, true).withWindow(new Window.Past(timeMs, timeMs + 1, List.of()));
    }
}
