package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Checks each result of a query: it equals a brute-force recount of the positions that it states, it names every site that has events of
 * its interval, and it is the same on every replica for as long as it exists.
 */
public final class QueryChecker {
    private final Map<String, ExpectedLog> expectedLogs;
    private final List<Key> keys;
    private final ClockHistory clocks;
    private final Map<String, QueryResult> seenResults = new HashMap<>();

    /** {@code expectedLogs} is by site id, and {@code keys} by key id. */
    public QueryChecker(Map<String, ExpectedLog> expectedLogs, List<Key> keys, ClockHistory clocks) {
        this.clocks = clocks;
        this.expectedLogs = expectedLogs;
        this.keys = keys;
    }

    /** Returns true if no replica has had a result of this query before. */
    public boolean checkResult(
            String queryId, RankingDefinition query, QueryResult result, RankingCatalog catalog, long startedAtUs) {
        QueryResult seen = seenResults.putIfAbsent(queryId, result);
        if (seen != null && !seen.equals(result)) {
            throw new PromiseViolation("query: id=" + queryId + " has a second result: " + result + " after " + seen);
        } else if (seen == null) {
            checkCounts(queryId, query, result);
            result.sites().forEach(site -> checkEventTimes(queryId, (Window.Past) query.window(), site, startedAtUs));
            expectedLogs.forEach((siteId, log) -> {
                // No node can know of the events that a site saves after an operator has retired it.
                SiteEntry entry = catalog.sites().get(siteId);
                boolean isListed =
                        result.sites().stream().anyMatch(site -> site.id().equals(siteId));
                if (isListed || entry == null || entry.endedAtMs() > ((Window.Past) query.window()).fromMs()) {
                    checkCoverage(queryId, query, result, log, startedAtUs);
                }
            });
        }
        return seen == null;
    }

    /** A query that a rebuilt or restored cluster finds in the catalog runs again. */
    public void forgetResults() {
        seenResults.clear();
    }

    private void checkCounts(String queryId, RankingDefinition query, QueryResult result) {
        var window = (Window.Past) query.window();
        var counts = new long[keys.size()];
        for (QueryResult.Site site : result.sites()) {
            long position = 0;
            for (Event event : ExpectedLog.find(expectedLogs, site.id()).listEvents(site.watermark())) {
                long current = ++position;
                if (event.timeMs() >= window.fromMs()
                        && event.timeMs() < window.toMs()
                        && site.gaps().stream().noneMatch(gap -> gap.first() <= current && current <= gap.last())
                        && window.matches().stream()
                                .allMatch(match -> match.key().equals(keys.get(event.keyId())))) {
                    counts[event.keyId()] +=
                            query.projection().equals(Event.WEIGHTED) ? Math.max(0, event.weight()) : 1;
                }
            }
        }
        List<KeyCount> expected = IntStream.range(0, counts.length)
                .filter(keyId -> counts[keyId] > 0)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(keyId -> -counts[keyId])
                        .thenComparing(keyId -> keys.get(keyId).toByteArray(), Arrays::compareUnsigned))
                .limit(
                        result.blockedReason() == null
                                ? query.k()
                                : result.ranking().size())
                .map(keyId -> new KeyCount(keys.get(keyId), counts[keyId]))
                .toList();
        long total = Arrays.stream(counts).sum();
        if (!BigInteger.valueOf(total).equals(result.total())
                || !result.ranking().equals(expected)) {
            throw new PromiseViolation("query: id=" + queryId + " has total=" + result.total() + ", expected " + total
                    + ", over " + result.sites() + " in " + window + ", with " + result.ranking() + ", expected "
                    + expected);
        }
    }

    /** Once the clocks have agreed, an event that a wrong one has moved into or out of the interval gives its site a gap. */
    private void checkEventTimes(String queryId, Window.Past window, QueryResult.Site site, long startedAtUs) {
        if (!clocks.hasJudgedTimesBefore(site.id(), startedAtUs)) {
            return;
        }
        long toleranceMs = clocks.getMaxUnflaggedTimeErrorMs(site.id());
        for (Event event : ExpectedLog.find(expectedLogs, site.id()).listEvents(site.watermark())) {
            boolean isCounted = event.timeMs() >= window.fromMs() && event.timeMs() < window.toMs();
            long marginMs = isCounted ? toleranceMs : -toleranceMs;
            boolean belongs =
                    event.trueTimeMs() >= window.fromMs() - marginMs && event.trueTimeMs() < window.toMs() + marginMs;
            if (isCounted != belongs && site.gaps().isEmpty()) {
                throw new PromiseViolation(
                        "query: id=" + queryId + " of " + window + " has no gap for " + event + " at " + site);
            }
        }
    }

    private static void checkCoverage(
            String queryId, RankingDefinition query, QueryResult result, ExpectedLog log, long startedAtUs) {
        if (result.excludedSites().contains(log.getSiteId())
                || !log.labels.wasAlwaysSelected(query)
                || log.hasReplacedDisk()) {
            return;
        }
        var window = (Window.Past) query.window();
        long watermark = result.sites().stream()
                .filter(site -> site.id().equals(log.getSiteId()))
                .mapToLong(QueryResult.Site::watermark)
                .sum();
        log.findOmission(log.findBatch(watermark), startedAtUs).stream()
                .flatMap(batch -> batch.getEvents().stream())
                .filter(event -> event.timeMs() == event.trueTimeMs())
                .filter(event -> event.timeMs() >= window.fromMs() && event.timeMs() < window.toMs())
                .findAny()
                .ifPresent(event -> {
                    throw new PromiseViolation("query: id=" + queryId + " omits " + event + " of site="
                            + log.getSiteId() + ", which was acknowledged before it started: " + result);
                });
    }
}
