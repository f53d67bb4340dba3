package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.coordinator.state.EntryShares;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the cluster has for its rankings, and whether another fits (journal/ranking-admission.md). Immutable.
 *
 * @param definitions the rankings by name
 * @param linkBytesPerSecond by site id, for the sites that are connected to this replica
 */
public record RankingCapacity(
        Map<String, RankingDefinition> definitions,
        List<RegisteredSite> sites,
        int maxTrackedEntries,
        Map<String, Integer> linkBytesPerSecond) {

    /** A settled ranking of skewed traffic takes about 0.8. */
    private static final int BYTES_PER_SECOND_PER_RANK = 1;

    /** Returns the capacity after {@code changes}, by name, have created or changed rankings. */
    public RankingCapacity withDefinitions(Map<String, RankingDefinition> changes) {
        Map<String, RankingDefinition> changed = new HashMap<>(definitions);
        changed.putAll(changes);
        return new RankingCapacity(changed, sites, maxTrackedEntries, linkBytesPerSecond);
    }

    /** Returns why the ranking {@code name} must not get {@code definition}. Only a creation or a larger k can be refused. */
    public Optional<String> findRefusal(String name, RankingDefinition definition) {
        RankingDefinition existing = definitions.get(name);
        if (existing != null && existing.k() >= definition.k()) {
            return Optional.empty();
        }
        Collection<RankingDefinition> all =
                withDefinitions(Map.of(name, definition)).definitions.values();
        return findMemoryRefusal(definition, all)
                .or(() -> findLinkRefusal(definition, all))
                .map(reason -> "ranking " + name + " with k=" + definition.k() + " does not fit " + reason);
    }

    private Optional<String> findMemoryRefusal(RankingDefinition definition, Collection<RankingDefinition> all) {
        long reserve = computeReserve(definition);
        long otherReserves = all.stream().mapToLong(this::computeReserve).sum() - reserve;
        return reserve == 0 || reserve + otherReserves <= maxTrackedEntries
                ? Optional.empty()
                : Optional.of(
                        "the coordinators' memory: it needs " + reserve + " entries, and the other rankings reserve "
                                + otherReserves + " of --max-tracked-entries=" + maxTrackedEntries
                                + ". Lower k, select fewer sites, delete a ranking, or raise the coordinators' heap and that limit");
    }

    private Optional<String> findLinkRefusal(RankingDefinition definition, Collection<RankingDefinition> all) {
        return listSites(definition).stream()
                .filter(site -> estimateBytesPerSecond(site, all) > getLinkBytesPerSecond(site))
                .min(Comparator.comparingInt(this::getLinkBytesPerSecond))
                .map(site -> "the link of site " + site.id() + ": its rankings would take about "
                        + estimateBytesPerSecond(site, all) * Byte.SIZE / 1000 + " kbit/s, and it has --link-kbit="
                        + (long) getLinkBytesPerSecond(site) * Byte.SIZE / 1000
                        + ". Lower k, select other sites, delete a ranking, or raise that option");
    }

    /** A calendar ranking has a second set of certificates while a period closes. */
    private long computeReserve(RankingDefinition definition) {
        return EntryShares.computeReserve(definition.k(), listSites(definition).size())
                * (definition.window() instanceof Window.Calendar ? 2 : 1);
    }

    private static long estimateBytesPerSecond(RegisteredSite site, Collection<RankingDefinition> all) {
        return all.stream()
                .filter(definition -> definition.selectsSite(site.labels()))
                .mapToLong(definition -> (long) BYTES_PER_SECOND_PER_RANK * definition.k())
                .sum();
    }

    private int getLinkBytesPerSecond(RegisteredSite site) {
        return linkBytesPerSecond.getOrDefault(site.id(), Integer.MAX_VALUE);
    }

    private List<RegisteredSite> listSites(RankingDefinition definition) {
        return sites.stream()
                .filter(site -> site.state() != Answer.SiteState.RETIRED && definition.selectsSite(site.labels()))
                .toList();
    }
}
