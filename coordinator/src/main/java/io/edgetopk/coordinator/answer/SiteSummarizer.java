package io.edgetopk.coordinator.answer;

import io.edgetopk.client.api.SiteCondition;
import io.edgetopk.client.api.SiteSummary;
import io.edgetopk.client.api.TopK;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reduces an answer to its form with {@code sites=summary}, whose size does not depend on the number of sites. */
public final class SiteSummarizer {
    private SiteSummarizer() {}

    /** {@code answer} lists all of its sites. It does not describe the excluded ones, so the result only names them. */
    public static TopK summarize(TopK answer) {
        return summarize(answer, List.of(), answer.countSites(), answer.sumSites());
    }

    /** {@code answer} lists at least the sites with a condition, and {@code sums} is over all of them. */
    static TopK summarize(TopK answer, List<TopK.Site> excludedSites, int siteCount, SiteSummary sums) {
        Map<String, Integer> counts = new LinkedHashMap<>();
        List<List<String>> groups = new ArrayList<>(List.of(listRetiredBlockers(answer)));
        for (SiteCondition condition : SiteCondition.values()) {
            List<String> ids = answer.listSiteIds(condition);
            if (!ids.isEmpty()) {
                counts.put(condition.getKey(), ids.size());
                groups.add(ids);
            }
        }
        Set<String> listedIds = selectIds(groups);
        int omittedCount =
                (int) groups.stream().flatMap(List::stream).distinct().count() - listedIds.size();
        return new TopK(
                answer.version(),
                answer.k(),
                answer.status(),
                answer.asOf(),
                answer.blockedBy().stream().filter(listedIds::contains).toList(),
                answer.blockedReason(),
                answer.ranking(),
                Stream.concat(answer.sites().stream(), excludedSites.stream())
                        .filter(site -> listedIds.contains(site.id()))
                        .sorted(Comparator.comparing(TopK.Site::id))
                        .toList(),
                answer.excludedSites().stream().filter(listedIds::contains).toList(),
                answer.scope(),
                answer.total(),
                answer.createdAt(),
                answer.eventRate(),
                siteCount,
                new SiteSummary(sums.watermarkSum(), sums.windowStart(), sums.maxFirst(), counts, omittedCount),
                answer.countedFrom());
    }

    /** {@link TopK#findRemedy} names the first of these. */
    private static List<String> listRetiredBlockers(TopK answer) {
        Set<String> retiredIds = new HashSet<>(answer.listSiteIds(SiteCondition.RETIRED));
        return answer.blockedBy().stream().filter(retiredIds::contains).toList();
    }

    /** Takes one site of each group in turn, so that a common condition hides no rare one. */
    private static Set<String> selectIds(List<List<String>> groups) {
        return Stream.iterate(0, index -> index + 1)
                .limit(SiteSummary.MAX_LISTED_SITES)
                .flatMap(index ->
                        groups.stream().filter(ids -> index < ids.size()).map(ids -> ids.get(index)))
                .distinct()
                .limit(SiteSummary.MAX_LISTED_SITES)
                .collect(Collectors.toSet());
    }
}
