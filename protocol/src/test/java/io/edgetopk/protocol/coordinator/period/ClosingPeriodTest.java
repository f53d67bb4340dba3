package io.edgetopk.protocol.coordinator.period;

import static io.edgetopk.protocol.coordinator.Answer.SiteState.ACTIVE;
import static io.edgetopk.protocol.coordinator.Answer.SiteState.RETIRED;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.HOUR;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.HOUR_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.START_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.createSite;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which proof is the answer of the period from {@link PeriodFixture#START_MS} plus an hour, and which sites it awaits. */
class ClosingPeriodTest {
    private static final long PERIOD_MS = START_MS + HOUR_MS;
    private static final RankingDefinition DEFINITION = RankingDefinition.fromFields(Map.of("window", "hour"));

    private final Answer.Site first = createSite("s1", ACTIVE, PERIOD_MS);
    private final Answer.Site second = createSite("s2", ACTIVE, PERIOD_MS);
    private final Answer.Site third = createSite("s3", ACTIVE, PERIOD_MS);
    private List<Answer.Site> liveSites = List.of();
    private List<Answer.Site> provedSites = List.of();

    /** Those of the proof over the reachable sites, if that differs. */
    private List<Answer.Site> reachableSites;

    private Answer.BlockedReason blockedReason;
    private Set<String> incompleteIds = Set.of();
    private Map<String, Long> retirementTimesMs = Map.of();
    private Map<String, ClosingPeriod.MergedSite> mergedSites = Map.of();

    @Test
    void retiredSiteIsExcludedUnlessItWasRetiredBeforeThePeriod() {
        liveSites = List.of(
                createSite("cut-off", RETIRED, START_MS),
                createSite("earlier", RETIRED, START_MS),
                new Answer.Site(
                        "merged-earlier", 1, 1, true, false, RETIRED, 0, false, 0, 1, PERIOD_MS + HOUR_MS, "s1", 0),
                createSite("s1", ACTIVE, PERIOD_MS + HOUR_MS));
        retirementTimesMs = Map.of("cut-off", PERIOD_MS + 1, "earlier", PERIOD_MS - 1, "merged-earlier", START_MS + 1);
        provedSites = List.of(first);

        assertThat(findProof().isComplete()).isTrue();
        assertThat(findProof().answer().scope()).isEqualTo(Answer.Scope.REACHABLE);
        assertThat(findProof().answer().excludedSites()).containsExactly("cut-off");
    }

    @Test
    void siteWithEventsOfThePeriodIsExcludedAlthoughAWrongClockHasDatedItsRetirementEarlier() {
        liveSites = List.of(first, createSite("s2", RETIRED, PERIOD_MS + HOUR_MS));
        retirementTimesMs = Map.of("s2", START_MS);
        provedSites = List.of(first);

        assertThat(findProof().answer().excludedSites()).containsExactly("s2");
    }

    @Test
    void proofOverEveryActiveSiteIsCompleteAlthoughAnotherCoversAsManySites() {
        Answer.Site retired = createSite("s3", RETIRED, PERIOD_MS);
        liveSites = List.of(first, second, retired);
        retirementTimesMs = Map.of("s3", PERIOD_MS + 2 * HOUR_MS);
        provedSites = List.of(first, createSite("s2", ACTIVE, 0), retired);
        reachableSites = List.of(first, second);

        assertThat(findProof().isComplete()).isTrue();
        assertThat(findProof().answer().excludedSites()).containsExactly("s3");
    }

    @Test
    void proofThatALostSiteBlocksYieldsToTheOneOverTheReachableSites() {
        liveSites = List.of(first, second, third);
        provedSites = List.of(first, second, createSite("s3", ACTIVE, 0));
        reachableSites = List.of(first, third);
        blockedReason = Answer.BlockedReason.UNREACHABLE_SITES;

        assertThat(findProof().awaitedSiteIds()).containsExactly("s2");
    }

    @ParameterizedTest
    @EnumSource(names = {"ACTIVE", "RETIRED"})
    void blockedProofYieldsAlthoughItCoversMoreSites(Answer.SiteState stateOfS4) {
        Answer.Site returnedOrMerged = createSite("s4", stateOfS4, PERIOD_MS);
        liveSites = List.of(first, second, third, returnedOrMerged);
        mergedSites = stateOfS4 == RETIRED ? Map.of("s4", new ClosingPeriod.MergedSite("s1", 1)) : Map.of();
        provedSites = List.of(first, second, third);
        reachableSites = List.of(first, returnedOrMerged);
        blockedReason = Answer.BlockedReason.UNREACHABLE_SITES;

        assertThat(findProof().awaitedSiteIds()).containsExactly("s2", "s3");
    }

    @Test
    void blockedProofThatIsCompleteDoesNotYield() {
        liveSites = List.of(first, second);
        provedSites = liveSites;
        reachableSites = List.of(first);
        blockedReason = Answer.BlockedReason.UNREACHABLE_SITES;

        assertThat(findProof().isComplete()).isTrue();
    }

    @Test
    void periodAwaitsAMergedSiteUntilAProofHasIt() {
        liveSites = List.of(first, createSite("s2", RETIRED, PERIOD_MS));
        retirementTimesMs = Map.of("s2", PERIOD_MS + 2 * HOUR_MS);
        mergedSites = Map.of("s2", new ClosingPeriod.MergedSite("s1", 0));
        provedSites = List.of(first);
        assertThat(findProof().awaitedSiteIds()).containsExactly("s2");

        provedSites = liveSites;

        assertThat(findProof().isComplete()).isTrue();
    }

    @Test
    void periodAwaitsAMergedSiteUntilItIsRetiredAfterItsLostReceiver() {
        var merged = new Answer.Site("s3", 1, 1, true, false, RETIRED, 0, false, 0, 1, PERIOD_MS, "s2", 0);
        liveSites = List.of(first, createSite("s2", RETIRED, PERIOD_MS), merged);
        provedSites = List.of(first);
        retirementTimesMs = Map.of("s2", PERIOD_MS + HOUR_MS, "s3", PERIOD_MS + 1);
        assertThat(findProof().awaitedSiteIds()).containsExactly("s3");

        retirementTimesMs = Map.of("s2", PERIOD_MS + HOUR_MS, "s3", PERIOD_MS + HOUR_MS);

        assertThat(findProof().isComplete()).isTrue();
    }

    @Test
    void laggingSendersAreThoseOfThePeriodAndNotOfThePresent() {
        liveSites =
                List.of(first, new Answer.Site("s2", 1, 1, false, true, ACTIVE, 0, false, 0, 1, PERIOD_MS, null, 2));
        provedSites = liveSites;
        incompleteIds = Set.of("s1");

        assertThat(findProof().answer().sites())
                .extracting(Answer.Site::laggingSenders)
                .containsExactly(1, 0);
    }

    @Test
    void openPeriodAwaitsEverySiteWhileARebuildIsIncomplete() {
        var regional = RankingDefinition.fromFields(Map.of("window", "hour", "sites", Map.of("region", "eu")));
        RankingStatus ranking = PeriodFixture.createStatus(1, regional, null, null);

        assertThat(createRebuiltState(false).listActiveSites(ranking)).containsExactly("s1", "s2");
    }

    @Test
    void openRegionalPeriodAwaitsAListedSiteThatWasResetInARebuild() {
        var regional = RankingDefinition.fromFields(Map.of("window", "hour", "sites", Map.of("region", "eu")));
        Answer answer = PeriodFixture.createAnswer(1, List.of(first), null);

        assertThat(createRebuiltState(true).listActiveSites(PeriodFixture.createStatus(1, regional, answer, answer)))
                .containsExactly("s1");
    }

    private static PeriodState createRebuiltState(boolean isCatalogKnown) {
        List<RegisteredSite> sites = Stream.of("retired", "s1", "s2")
                .map(id -> new RegisteredSite(id, id.equals("retired") ? RETIRED : ACTIVE, false, false, 0, Map.of()))
                .toList();
        return new PeriodState(
                1, 0, 1, isCatalogKnown, ClockReading.UNKNOWN, PeriodLedger.EMPTY, new TreeMap<>(), sites);
    }

    private PeriodProof findProof() {
        Answer live = PeriodFixture.createAnswer(1, liveSites, null);
        RankingStatus status = PeriodFixture.createStatus(
                2,
                DEFINITION,
                PeriodFixture.createAnswer(1, provedSites, blockedReason),
                PeriodFixture.createAnswer(1, Objects.requireNonNullElse(reachableSites, provedSites), null));
        Set<String> retiredIds = liveSites.stream()
                .filter(site -> site.state() == RETIRED)
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
        return new ClosingPeriod(
                        2,
                        new Window.Closing(HOUR, 0, PERIOD_MS, true),
                        PeriodFixture.createStatus(1, DEFINITION, live, live),
                        status,
                        Set.of(),
                        incompleteIds,
                        Map.of(),
                        retirementTimesMs,
                        mergedSites,
                        retiredIds)
                .findProof()
                .orElseThrow();
    }
}
