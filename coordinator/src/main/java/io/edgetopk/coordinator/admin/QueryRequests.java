package io.edgetopk.coordinator.admin;

import static io.edgetopk.coordinator.http.RequestBodies.createBadRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RecordRetention;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.coordinator.query.QueryStatus;
import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.Durations;
import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.QuantityParser;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.transport.http.HttpException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the JSON of queries and of the retention to the protocol's types, and back. An invalid request is a 400. */
final class QueryRequests {
    private static final List<String> RANKING_FIELDS = List.of("key", "separator", "where", "weight", "sites", "k");
    private static final List<String> OWN_FIELDS = List.of("match", "from", "to");
    private static final int MAX_K = 1000;
    private static final int MAX_RETAINED_FIELDS = 16;
    private static final long DEFAULT_INTERVAL_MS = 5 * 60_000;
    private static final String DEFAULT_RETENTION = "30m";
    private static final String DEFAULT_MAX_SIZE = "20GiB";

    /** A client that asks for the whole retention computes its start a little earlier than the cluster does. */
    private static final long RETENTION_TOLERANCE_MS = 5000;

    private QueryRequests() {}

    /** Returns the internal ranking of a query that the records of the catalog's entry {@code retained} can answer. */
    static RankingDefinition parseQuery(Map<String, Object> fields, RankingCatalog.Entry retained, long nowMs) {
        for (String name : fields.keySet()) {
            if (!RANKING_FIELDS.contains(name) && !OWN_FIELDS.contains(name)) {
                throw createBadRequest(name + " is not a field of a query; expected "
                        + String.join(", ", RANKING_FIELDS) + ", " + String.join(", ", OWN_FIELDS));
            }
        }
        Map<String, Object> rankingFields = new LinkedHashMap<>(fields);
        rankingFields.keySet().retainAll(RANKING_FIELDS);
        RankingDefinition ranking = AdminApi.parseDefinition(rankingFields);
        if (ranking.k() > MAX_K) {
            throw createBadRequest("k=" + ranking.k() + " must be in 1.." + MAX_K + " in a query");
        }
        RankingDefinition query = ranking.withWindow(parseWindow(fields, retained, nowMs));
        List<String> retainedNames = retained.definition().projection().keyFields();
        for (String name : query.listFieldNames()) {
            if (!retainedNames.contains(name)) {
                throw new HttpException(
                        400,
                        "not_retained",
                        "the field '" + name + "' is not retained; the sites retain "
                                + String.join(", ", retainedNames));
            }
        }
        return query;
    }

    /** A setting that {@code request} omits keeps its value in {@code current}, or else takes its default. */
    static QueryCommand parseRetention(String queryId, RecordRetention request, Optional<RecordRetention> current) {
        List<String> names = Optional.ofNullable(request.fields())
                .or(() -> current.map(RecordRetention::fields))
                .orElse(List.of());
        String duration = Optional.ofNullable(request.retention())
                .or(() -> current.map(RecordRetention::retention))
                .orElse(DEFAULT_RETENTION);
        String size = Optional.ofNullable(request.maxSize())
                .or(() -> current.map(RecordRetention::maxSize))
                .orElse(DEFAULT_MAX_SIZE);
        if (names.isEmpty()
                || names.size() > MAX_RETAINED_FIELDS
                || names.stream().anyMatch(Objects::isNull)) {
            throw createBadRequest(
                    "fields must name 1 to " + MAX_RETAINED_FIELDS + " fields, such as key, client and status");
        } else if (Durations.parseDuration(duration) < 0) {
            throw createBadRequest("retention='" + duration + "' must be a duration from 1m to 7d");
        }
        try {
            names.forEach(name -> RecordProjection.checkFieldName("fields", name));
            KeyFields parsed = KeyFields.parse(names, "");
            if (!parsed.networks().isEmpty()) {
                throw createBadRequest(
                        "fields are retained whole: name the field of the address, and rank its networks with a key such as client/24");
            }
            var retention =
                    new Window.Retention(Durations.parseDuration(duration), QuantityParser.SIZES.parseQuantity(size));
            return QueryCommand.ofRetain(
                    queryId, parsed.names().stream().distinct().toList(), retention);
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }

    static RecordRetention convertRetention(RankingCatalog.Entry retained) {
        var retention = (Window.Retention) retained.definition().window();
        return new RecordRetention(
                Durations.formatDuration(retention.durationMs()),
                retained.definition().projection().key().listTexts(),
                QuantityParser.formatSize(retention.maxBytes()),
                Instant.ofEpochMilli(retained.createdAtMs()),
                null);
    }

    static QueryAnswer convertAnswer(String queryId, QueryStatus status) {
        QuerySpec query = convertQuery(status.definition());
        int k = status.definition().k();
        QueryResult result = status.result();
        if (result == null) {
            return new QueryAnswer(
                    queryId,
                    false,
                    status.progress(),
                    query,
                    k,
                    null,
                    null,
                    null,
                    List.of(),
                    null,
                    List.of(),
                    List.of());
        }
        List<TopK.Entry> ranking = new ArrayList<>();
        result.ranking()
                .forEach(ranked -> ranking.add(
                        new TopK.Entry(ranking.size() + 1, ranked.key().toString(), ranked.count(), ranked.count())));
        Answer.BlockedReason reason = result.blockedReason();
        return new QueryAnswer(
                queryId,
                true,
                status.progress(),
                query,
                k,
                TopK.Status.valueOf(result.getStatus().name()),
                reason == null ? null : TopK.BlockedReason.valueOf(reason.name()),
                Instant.ofEpochMilli(result.asOfEpochMs()),
                ranking,
                result.total(),
                result.sites().stream().map(QueryRequests::convertSite).toList(),
                result.excludedSites());
    }

    private static Window.Past parseWindow(Map<String, Object> fields, RankingCatalog.Entry retained, long nowMs) {
        long oldestMs = retained.definition().window().getStartMs(nowMs);
        long toMs = Math.min(nowMs, parseTimeMs(fields, "to", nowMs).orElse(nowMs));
        long fromMs = parseTimeMs(fields, "from", nowMs)
                .orElse(Math.min(toMs - 1, Math.max(toMs - DEFAULT_INTERVAL_MS, oldestMs)));
        if (fromMs < oldestMs - RETENTION_TOLERANCE_MS) {
            throw new HttpException(
                    400,
                    "not_retained",
                    "from=" + Instant.ofEpochMilli(fromMs) + " is beyond the retention of "
                            + convertRetention(retained).retention() + ", which starts at "
                            + Instant.ofEpochMilli(oldestMs));
        }
        try {
            return new Window.Past(fromMs, toMs, parseMatches(fields.get("match")));
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }

    private static Optional<Long> parseTimeMs(Map<String, Object> fields, String name, long nowMs) {
        return Optional.ofNullable(fields.get(name)).map(Object::toString).map(text -> {
            long ageMs = Durations.parseDuration(text);
            return ageMs >= 0
                    ? nowMs - ageMs
                    : QueryParameters.parseTime(name, text).toEpochMilli();
        });
    }

    private static List<KeyMatch> parseMatches(@Nullable Object json) {
        List<KeyMatch> matches = new ArrayList<>();
        for (Object element :
                json instanceof List<?> list ? list : Stream.ofNullable(json).toList()) {
            if (!(element instanceof Map<?, ?> match)
                    || !(match.get("value") instanceof String value)
                    || !UTF_8.newEncoder().canEncode(value)
                    || !match.keySet().stream().allMatch(Set.of("key", "separator", "value")::contains)) {
                throw createBadRequest(
                        "match must be a list of objects such as {\"key\": [\"path\"], \"value\": \"/a\"}");
            }
            Map<String, Object> keyFields = new HashMap<>();
            Stream.of("key", "separator").forEach(name -> keyFields.put(name, match.get(name)));
            RecordProjection projection =
                    RankingDefinition.fromFields(keyFields).projection();
            matches.add(new KeyMatch(projection.key(), Key.of(value)));
        }
        return matches;
    }

    private static QuerySpec convertQuery(RankingDefinition query) {
        RecordProjection projection = query.projection();
        var window = (Window.Past) query.window();
        return new QuerySpec(
                projection.key().listTexts(),
                projection.separator(),
                projection.conditions().stream().map(Condition::toString).toList(),
                projection.weightField(),
                query.siteLabels().isEmpty() ? null : query.siteLabels(),
                window.matches().stream()
                        .map(match -> new QuerySpec.Match(
                                match.fields().listTexts(),
                                match.fields().separator(),
                                match.key().toString()))
                        .toList(),
                Instant.ofEpochMilli(window.fromMs()).toString(),
                Instant.ofEpochMilli(window.toMs()).toString(),
                query.k());
    }

    private static QueryAnswer.Site convertSite(QueryResult.Site site) {
        return new QueryAnswer.Site(
                site.id(),
                site.generation(),
                site.watermark(),
                site.gaps().stream()
                        .map(gap -> new QueryAnswer.Gap(
                                gap.first(),
                                gap.last(),
                                gap.untilMs() == Long.MAX_VALUE ? null : Instant.ofEpochMilli(gap.untilMs())))
                        .toList(),
                site.forked() ? true : null,
                site.clockOffsetMs() == 0 ? null : site.clockOffsetMs(),
                site.laggingSenders(),
                site.lostBeforeMs() == SiteEntry.NO_LOSS ? null : Instant.ofEpochMilli(site.lostBeforeMs()));
    }
}
