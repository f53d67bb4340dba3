package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The sites of an hour's answers, as one series of numbers for each site. Reading one answer or adding one creates no object for the
 * sites of the others. The fields that sites have in common, such as the flags and the window's start, are kept once as a template.
 */
final class HourSites {
    /** A site's values in the answers at the ascending {@code indexes}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Series(int[] indexes, long[] templateIndexes, long[] firsts, long[] watermarks) {
        static final Series EMPTY = create(0);

        static Series create(int length) {
            return new Series(new int[length], new long[length], new long[length], new long[length]);
        }

        Series truncate(int length) {
            return length == indexes.length
                    ? this
                    : new Series(
                            Arrays.copyOf(indexes, length),
                            Arrays.copyOf(templateIndexes, length),
                            Arrays.copyOf(firsts, length),
                            Arrays.copyOf(watermarks, length));
        }
    }

    /** The answer at index {@code i} of {@code sites} becomes that at {@code newIndexes[i]}, or is dropped if that is negative. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Source(HourSites sites, int[] newIndexes) {}

    private final List<TopK.Site> templates;
    private final SortedMap<String, Series> seriesById;

    private HourSites(List<TopK.Site> templates, SortedMap<String, Series> seriesById) {
        this.templates = templates;
        this.seriesById = seriesById;
    }

    static HourSites of(List<TopK> answers) {
        Map<TopK.Site, Integer> templateIndexes = new LinkedHashMap<>();
        SortedMap<String, Series> seriesById = new TreeMap<>();
        Map<String, Integer> lengths = new HashMap<>();
        for (int index = 0; index < answers.size(); index++) {
            for (TopK.Site site : answers.get(index).sites()) {
                Series series = seriesById.computeIfAbsent(site.id(), id -> Series.create(answers.size()));
                int row = lengths.merge(site.id(), 1, Integer::sum) - 1;
                series.indexes[row] = index;
                series.templateIndexes[row] = findOrAdd(templateIndexes, replacePosition(site, "", 1, 0));
                series.firsts[row] = site.first();
                series.watermarks[row] = site.watermark();
            }
        }
        seriesById.replaceAll((id, series) -> series.truncate(lengths.getOrDefault(id, 0)));
        return new HourSites(List.copyOf(templateIndexes.keySet()), seriesById);
    }

    /** No two answers of the sources have the same new index, and each source keeps its order. */
    static HourSites merge(Source first, Source second) {
        Map<TopK.Site, Integer> templateIndexes = new LinkedHashMap<>();
        SortedMap<String, Series> seriesById = new TreeMap<>();
        for (Source source : List.of(first, second)) {
            int[] newTemplateIndexes = source.sites.templates.stream()
                    .mapToInt(template -> findOrAdd(templateIndexes, template))
                    .toArray();
            source.sites.seriesById.forEach((id, series) -> seriesById.put(
                    id,
                    insertRows(
                            seriesById.getOrDefault(id, Series.EMPTY), series, source.newIndexes, newTemplateIndexes)));
        }
        seriesById.values().removeIf(series -> series.indexes.length == 0);
        return new HourSites(List.copyOf(templateIndexes.keySet()), seriesById);
    }

    /** Returns the sites of the answer at {@code index}, in order of id. Their {@code lagMs} is -1. */
    List<TopK.Site> listSites(int index) {
        List<TopK.Site> sites = new ArrayList<>();
        seriesById.forEach((id, series) -> {
            int row = Arrays.binarySearch(series.indexes, index);
            if (row >= 0) {
                TopK.Site template = templates.get((int) series.templateIndexes[row]);
                sites.add(replacePosition(template, id, series.firsts[row], series.watermarks[row]));
            }
        });
        return sites;
    }

    /** Returns for each answer how many of its sites lack events. */
    long[] countIncompleteSites(int answerCount) {
        int[] increments = templates.stream()
                .mapToInt(template -> template.lacksEvents() ? 1 : 0)
                .toArray();
        long[] counts = new long[answerCount];
        for (Series series : seriesById.values()) {
            for (int row = 0; row < series.indexes.length; row++) {
                counts[series.indexes[row]] += increments[(int) series.templateIndexes[row]];
            }
        }
        return counts;
    }

    void write(CodedOutputStream output) throws IOException {
        Sections.writeJson(output, templates);
        Sections.writeStrings(output, seriesById.keySet());
        // One field at a time, so that Deflate sees like values together.
        for (Series series : seriesById.values()) {
            Sections.writeIndexes(output, series.indexes);
            Sections.writeSeries(output, 1, series.templateIndexes);
            Sections.writeSeries(output, 1, series.firsts);
        }
        for (Series series : seriesById.values()) {
            Sections.writeSeries(output, 2, series.watermarks);
        }
    }

    static HourSites read(CodedInputStream input) throws IOException {
        List<TopK.Site> templates = Sections.readJson(input, TopK.Site.class);
        SortedMap<String, Series> seriesById = new TreeMap<>();
        for (String id : Sections.readStrings(input)) {
            int[] indexes = Sections.readIndexes(input);
            long[] templateIndexes = Sections.readSeries(input, 1, indexes.length);
            long[] firsts = Sections.readSeries(input, 1, indexes.length);
            seriesById.put(id, new Series(indexes, templateIndexes, firsts, Series.EMPTY.watermarks));
        }
        for (Map.Entry<String, Series> entry : seriesById.entrySet()) {
            Series series = entry.getValue();
            long[] watermarks = Sections.readSeries(input, 2, series.indexes.length);
            entry.setValue(new Series(series.indexes, series.templateIndexes, series.firsts, watermarks));
        }
        return new HourSites(templates, seriesById);
    }

    private static Series insertRows(Series base, Series added, int[] newIndexes, int[] newTemplateIndexes) {
        Series merged = Series.create(base.indexes.length + added.indexes.length);
        int length = 0;
        for (int baseRow = 0, addedRow = 0; baseRow < base.indexes.length || addedRow < added.indexes.length; ) {
            int addedIndex = addedRow < added.indexes.length ? newIndexes[added.indexes[addedRow]] : Integer.MAX_VALUE;
            if (addedIndex < 0) {
                addedRow++;
                continue;
            }
            boolean isBase = baseRow < base.indexes.length && base.indexes[baseRow] < addedIndex;
            Series source = isBase ? base : added;
            int row = isBase ? baseRow++ : addedRow++;
            merged.indexes[length] = isBase ? base.indexes[row] : addedIndex;
            merged.templateIndexes[length] =
                    isBase ? base.templateIndexes[row] : newTemplateIndexes[(int) added.templateIndexes[row]];
            merged.firsts[length] = source.firsts[row];
            merged.watermarks[length++] = source.watermarks[row];
        }
        return merged.truncate(length);
    }

    private static int findOrAdd(Map<TopK.Site, Integer> templateIndexes, TopK.Site template) {
        return templateIndexes.computeIfAbsent(template, unused -> templateIndexes.size());
    }

    private static TopK.Site replacePosition(TopK.Site site, String id, long first, long watermark) {
        return new TopK.Site(
                id,
                site.generation(),
                watermark,
                site.stale(),
                site.reachable(),
                site.state(),
                -1,
                first,
                site.windowStart(),
                site.mergedInto(),
                site.forked(),
                site.clockOffsetMs(),
                site.laggingSenders(),
                site.gapFirst(),
                site.lostBefore());
    }
}
