package io.edgetopk.protocol.coordinator.period;

import static io.edgetopk.protocol.coordinator.Answer.SiteState.RETIRED;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.HOUR_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteBackupTest {
    private static final long FIRST_MS = START_MS - HOUR_MS - 1;
    private static final long SECOND_MS = START_MS - 1;

    private PeriodFixture cluster;

    @Test
    void restoresNothingWhileTheStartOfTheRetentionIsUnknown() {
        copyAnswers(3);
        cluster.oldestMs = -1;
        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);
        assertThat(cluster.storedAnswers).isEmpty();

        cluster.oldestMs = FIRST_MS + 1;
        cluster.runForSeconds(30);

        assertThat(cluster.storedAnswers).containsOnlyKeys(SECOND_MS);
    }

    /** The time jumps after a restore from a backup that is over a minute old. */
    @Test
    void restoresWhileTheExpiryIsSuspended() {
        copyAnswers(3);
        cluster.oldestMs = -1;
        cluster.hasClockStepped = true;
        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);

        assertThat(cluster.storedAnswers).containsOnlyKeys(FIRST_MS, SECOND_MS);
    }

    @Test
    void followerWithAnEmptyDiskRestoresEachAnswerFromOneOfThreeCopies() {
        copyAnswers(8);
        assertThat(cluster.countCopies(FIRST_MS)).isEqualTo(3);
        assertThat(cluster.countCopies(SECOND_MS)).isEqualTo(3);

        cluster.isLeader = false;
        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);

        assertThat(cluster.storedAnswers.get(FIRST_MS)).isEqualTo(cluster.createBytes(FIRST_MS));
        assertThat(cluster.storedAnswers.get(SECOND_MS)).isEqualTo(cluster.createBytes(SECOND_MS));
    }

    @Test
    void answerOfLastYearIsCopiedRestoredAndCopiedAgainWhenASiteLosesIt() {
        long oldMs = FIRST_MS - 365 * 24 * HOUR_MS;
        storeAnswers(new PeriodFixture(3));
        cluster.storedAnswers.put(oldMs, cluster.createBytes(oldMs));
        cluster.runForSeconds(30);
        assertThat(cluster.countCopies(oldMs)).isEqualTo(3);

        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);
        assertThat(cluster.storedAnswers.get(oldMs)).isEqualTo(cluster.createBytes(oldMs));

        cluster.sites.get(0).answers.remove(oldMs);
        cluster.connectSite(0);
        cluster.runForSeconds(90);
        assertThat(cluster.countCopies(oldMs)).isEqualTo(3);
    }

    @Test
    void newLeaderSendsNothingWhileTheCopiesAreComplete() {
        copyAnswers(8);
        cluster.sites.forEach(site -> site.requestCount = 0);

        cluster.restartReplica();
        cluster.runForSeconds(60);

        assertThat(cluster.sites).allMatch(site -> site.requestCount == 0);
    }

    @Test
    void transferTakesAnEighthOfTheLink() {
        storeAnswers(new PeriodFixture(1));
        cluster.runForSeconds(3);

        assertThat(cluster.sites.get(0).byteCount).isBetween(2000L, 3L * (cluster.linkBytesPerSecond / 8 + 32));
    }

    @Test
    void copiesGoToOtherSitesIfOneIsLostPausedFullOrRetired() {
        storeAnswers(new PeriodFixture(7));
        IntStream.range(4, 7).forEach(cluster::disconnectSite);
        cluster.runForSeconds(1);
        cluster.sites.get(0).isPaused = true;
        cluster.sites.get(1).isDiskFull = true;
        cluster.runForSeconds(30);
        cluster.disconnectSite(2);
        cluster.sites.get(3).state = RETIRED;
        IntStream.range(4, 7).forEach(cluster::connectSite);
        cluster.runForSeconds(120);

        assertThat(cluster.sites.subList(4, 7)).allMatch(site -> site.answers.size() == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void regionalAnswerLeavesItsRegionOnlyIfThatHasTooFewSites(int regionalCount) {
        storeAnswers(new PeriodFixture(8, Map.of("sites", Map.of("region", "eu"))));
        cluster.sites.subList(0, regionalCount).forEach(site -> site.labels = Map.of("region", "eu"));
        cluster.runForSeconds(30);

        assertThat(cluster.countCopies(FIRST_MS)).isEqualTo(3);
        assertThat(cluster.sites.subList(regionalCount, 8).stream().anyMatch(site -> !site.answers.isEmpty()))
                .isEqualTo(regionalCount < 3);
    }

    @Test
    void damagedCopyIsReplacedByThatOfAnotherSite() {
        copyAnswers(2);
        cluster.sites.get(0).answers.get(FIRST_MS)[100] ^= 1;
        cluster.sites.get(1).isPaused = true;
        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);
        assertThat(cluster.storedAnswers).containsOnlyKeys(SECOND_MS);

        cluster.sites.get(1).isPaused = false;
        cluster.runForSeconds(90);

        assertThat(cluster.storedAnswers.get(FIRST_MS))
                .isEqualTo(cluster.createBytes(FIRST_MS))
                .isEqualTo(cluster.sites.get(0).answers.get(FIRST_MS));
    }

    @Test
    void expiredAnswerIsNotRestoredAndOnlyTheLeaderDeletesItsCopies() {
        copyAnswers(1);
        cluster.oldestMs = FIRST_MS + 1;
        cluster.isLeader = false;
        cluster.rebuildCluster(cluster.catalog);
        cluster.runForSeconds(30);
        assertThat(cluster.storedAnswers).containsOnlyKeys(SECOND_MS);
        assertThat(cluster.sites.get(0).answers).containsOnlyKeys(FIRST_MS, SECOND_MS);

        cluster.isLeader = true;
        cluster.runForSeconds(30);

        assertThat(cluster.sites.get(0).answers).containsOnlyKeys(SECOND_MS);
    }

    @Test
    void siteOfAnotherClusterGetsNoRequest() {
        storeAnswers(new PeriodFixture(1));
        cluster.sites.get(0).clusterId++;
        cluster.restartReplica();
        cluster.runForSeconds(30);

        assertThat(cluster.sites.get(0).requestCount).isZero();
    }

    private void copyAnswers(int siteCount) {
        storeAnswers(new PeriodFixture(siteCount));
        cluster.runForSeconds(30);
    }

    /** Each takes several chunks. */
    private void storeAnswers(PeriodFixture fixture) {
        cluster = fixture;
        List.of(FIRST_MS, SECOND_MS).forEach(timeMs -> cluster.storedAnswers.put(timeMs, cluster.createBytes(timeMs)));
    }
}
