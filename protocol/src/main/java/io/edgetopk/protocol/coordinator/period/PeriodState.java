package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calendar periods as of an applied entry. Immutable, so any thread may read it.
 *
 * @param isCatalogKnown false while a rebuilt cluster may still learn a newer catalog
 * @param closings by the name of the calendar ranking
 */
public record PeriodState(
        long clusterId,
        int versionEra,
        int catalogVersion,
        boolean isCatalogKnown,
        ClockReading clock,
        PeriodLedger ledger,
        SortedMap<String, ClosingPeriod> closings,
        List<RegisteredSite> sites) {
    public static final PeriodState INITIAL =
            new PeriodState(0, 0, 0, false, ClockReading.UNKNOWN, PeriodLedger.EMPTY, new TreeMap<>(), List.of());

    public Optional<ClosingPeriod> findClosing(int rankingId) {
        return closings.values().stream()
                .filter(closing -> closing.ranking().id() == rankingId)
                .findAny();
    }

    /** Returns the answers that readers may see, and that the replicas have yet to store. */
    public List<AnswerPart> listClosedAnswers() {
        return ledger.streamAnswers().filter(answer -> isClosed(answer.id())).toList();
    }

    boolean isClosed(AnswerId id) {
        return findClosing(id.rankingId())
                .filter(closing -> id.timeMs() < closing.window().startMs())
                .isPresent();
    }

    /** Returns the sites that a period of {@code ranking} waits for. */
    public List<String> listActiveSites(RankingStatus ranking) {
        // The answer also lists a site that has lost the labels, and one whose labels a rebuilt cluster does not know.
        Set<String> listedIds = Stream.of(ranking.answer(), ranking.prefixAnswer())
                .filter(Objects::nonNull)
                .flatMap(answer -> answer.sites().stream())
                .filter(site -> site.state() != Answer.SiteState.RETIRED)
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
        return streamActiveSites()
                .filter(site -> ranking.definition().selectsSite(site.labels())
                        || listedIds.contains(site.id())
                        || (!site.hasLog() && !isCatalogKnown))
                .map(RegisteredSite::id)
                .toList();
    }

    Stream<RegisteredSite> streamActiveSites() {
        return sites.stream().filter(site -> site.state() != Answer.SiteState.RETIRED);
    }
}
