package io.edgetopk.importer;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Converts the catalog. Sites and coordinators convert their copies separately, so the result depends on the input alone. */
final class CatalogConverter {
    private CatalogConverter() {}

    static RankingCatalog convertCatalog(io.edgetopk.importer.v4.ranking.RankingCatalog old) {
        return new RankingCatalog(
                        old.version(),
                        old.allEntries().stream()
                                .map(entry -> new RankingCatalog.Entry(
                                        entry.id(),
                                        entry.name(),
                                        convertDefinition(entry.definition()),
                                        entry.createdAtMs()))
                                .toList(),
                        old.builtInFollowsOptions())
                .withSites(old.merges().values().stream()
                        .map(CatalogConverter::convertMerge)
                        .toList());
    }

    static RankingDefinition convertDefinition(io.edgetopk.importer.v4.ranking.RankingDefinition old) {
        var projection = new RecordProjection(
                old.projection().keyFields(),
                old.projection().separator(),
                old.projection().conditions().stream()
                        .map(condition -> new Condition(
                                condition.field(),
                                Condition.Operator.valueOf(condition.operator().name()),
                                condition.value()))
                        .toList(),
                old.projection().weightField());
        return new RankingDefinition(
                projection, convertWindow(old.window()), old.k(), old.exactCounts(), old.siteLabels());
    }

    static EventCounts convertEventCounts(io.edgetopk.importer.v4.ranking.EventCounts old) {
        return new EventCounts(old.counted(), old.skipped(), old.tooOld());
    }

    static <K, A, B> SortedMap<K, B> convertValues(Map<K, A> old, Function<A, B> converter) {
        SortedMap<K, B> converted = new TreeMap<>();
        old.forEach((key, value) -> converted.put(key, converter.apply(value)));
        return converted;
    }

    private static Window convertWindow(io.edgetopk.importer.v4.ranking.Window old) {
        if (old instanceof io.edgetopk.importer.v4.ranking.Window.Sliding sliding) {
            return new Window.Sliding(sliding.durationMs(), sliding.stepMs());
        } else if (old instanceof io.edgetopk.importer.v4.ranking.Window.Calendar calendar) {
            return convertCalendar(calendar);
        } else if (old instanceof io.edgetopk.importer.v4.ranking.Window.Closing closing) {
            return new Window.Closing(
                    convertCalendar(closing.calendar()), closing.countsId(), closing.startMs(), closing.isDue());
        }
        return Window.ALL;
    }

    private static Window.Calendar convertCalendar(io.edgetopk.importer.v4.ranking.Window.Calendar old) {
        return new Window.Calendar(
                Window.Period.valueOf(old.period().name()), old.zoneId(), old.zoneRules(), old.graceMs());
    }

    /** A saved catalog lacks the log id of the receiver, which the first certificate that lists the merged log supplies. */
    private static SiteEntry convertMerge(io.edgetopk.importer.v4.ranking.RegisteredMerge old) {
        SortedMap<Integer, LogSummary.Ranking> rankings = convertValues(
                old.log().rankings(),
                ranking ->
                        new LogSummary.Ranking(convertEventCounts(ranking.eventCounts()), ranking.closedWatermarks()));
        var log = new LogSummary(old.log().logId(), old.log().watermark(), rankings);
        return new SiteEntry(
                old.revision(),
                old.siteId(),
                old.generation(),
                SiteEntry.NO_LOSS,
                old.registeredAtMs(),
                /* isRetired= */ false,
                log.logId(),
                log.watermark(),
                old.labels(),
                new RegisteredMerge(0, old.receiverLabels(), log),
                SiteEntry.NOT_REVOKED);
    }
}
