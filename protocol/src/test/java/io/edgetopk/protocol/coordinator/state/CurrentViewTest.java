package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.Scope;
import io.edgetopk.protocol.coordinator.Answer.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CurrentViewTest {
    private final Publication all = new Publication(Publication.Kind.ALL_SITES);
    private final Publication reachable = new Publication(Publication.Kind.REACHABLE);
    private final Publication prefix = new Publication(Publication.Kind.PREFIX);
    private final CurrentView view = new CurrentView(all, reachable, prefix);

    @Test
    void reachableAnswerThatIsBehindThePrefixIsNotShown() {
        setAnswer(all, Status.BLOCKED, 1000, createSite(10, true));
        setAnswer(reachable, Status.BLOCKED, 1000, createSite(10, true));
        setAnswer(prefix, Status.DEGRADED, 2000, createSite(20, true));
        assertThat(updateView()).isEqualTo(Scope.PREFIX);

        setAnswer(reachable, Status.DEGRADED, 1000, createSite(10, true));
        assertThat(updateView()).isEqualTo(Scope.PREFIX);
    }

    @Test
    void laterMainAnswerIsShownAfterTheLeaderClockHasGoneBack() {
        setAnswer(reachable, Status.LIVE, 9000, createSite(10, false));
        setAnswer(all, Status.DEGRADED, 1000, createSite(20, true));
        assertThat(updateView()).isEqualTo(Scope.ALL);
    }

    @Test
    void siteThatIsStaleByItsClockStillAdvances() {
        setAnswer(all, Status.DEGRADED, 1000, createSite(10, true));
        setAnswer(reachable, Status.DEGRADED, 2000, createSite(20, true));
        assertThat(updateView()).isEqualTo(Scope.REACHABLE);
    }

    @Test
    void viewOfARebuiltClusterWithoutAPrefixIsDegradedWhileItsSourceIsBlocked() {
        setAnswer(reachable, Status.LIVE, 1000, createSite(10, false));
        assertThat(updateView()).isEqualTo(Scope.REACHABLE);

        setAnswer(reachable, Status.BLOCKED, 2000, createSite(10, true));

        assertThat(updateView()).isEqualTo(Scope.REACHABLE);
        assertThat(view.getAnswer().status()).isEqualTo(Status.DEGRADED);
        assertThat(view.getAnswer().sites()).allMatch(Answer.Site::stale);
    }

    private Scope updateView() {
        view.update(1);
        return view.getAnswer().scope();
    }

    private static Answer.Site createSite(long watermark, boolean isStale) {
        return new Answer.Site("s1", 1, watermark, isStale, true, Answer.SiteState.ACTIVE, -1, false, 0, 1, 0, null, 0);
    }

    private static void setAnswer(Publication publication, Status status, long asOfEpochMs, Answer.Site site) {
        publication.restore(
                new Publication.Proof(1, asOfEpochMs, List.of(), SitePositions.of(List.of()), null),
                new Answer(
                        asOfEpochMs,
                        1,
                        status,
                        asOfEpochMs,
                        List.of(),
                        null,
                        List.of(),
                        List.of(site),
                        List.of(),
                        null,
                        null),
                Long.MAX_VALUE);
    }
}
