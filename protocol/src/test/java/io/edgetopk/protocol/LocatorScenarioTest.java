package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which names cross a link. Each of three sites has keys of its own, and the first site has all ranked ones. */
class LocatorScenarioTest {
    private static final int K = 4;
    private static final int KEYS_PER_SITE = 14;
    private static final Locators LOCATORS = Locators.createForCluster(TestCluster.CLUSTER_ID);

    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(K, false, 100_000));
    private final TestSite first = cluster.sites.get(0);
    private final TestSite second = cluster.sites.get(1);
    private final Key smallKey = createKey(second, 5);

    @BeforeEach
    void startTraffic() {
        runTraffic(5);
    }

    @Test
    void siteNamesOnlyItsLargestKeysAndTheRankedOnesThatItHas() {
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().ranking()).hasSize(K);
        assertThat(listNames(first)).containsExactlyInAnyOrderElementsOf(createKeys(first, K));
        assertThat(listNames(second)).containsExactlyInAnyOrderElementsOf(createKeys(second, K));
        assertThat(getCertificate(second).getKeys())
                .contains(LOCATORS.computeLocator(smallKey), LOCATORS.computeLocator(createKey(first, 0)));
    }

    @Test
    void firstEventOfARankedKeyBringsItsName() {
        second.add(createKey(first, 0).toString(), 1);
        runTraffic(2);

        assertThat(listNames(second)).contains(createKey(first, 0)).doesNotContain(createKey(first, 1));
    }

    @Test
    void keyThatRisesAtOnceIsRankedWithinTwoSeconds() {
        second.add(smallKey.toString(), 1_000_000);
        runTraffic(2);

        assertThat(cluster.getAnswer().ranking().get(0).key()).isEqualTo(smallKey);
    }

    @Test
    void oneSiteThatCannotFindItsKeysEndsLocatorsEverywhere() {
        first.findsLocators = false;
        runTraffic(8);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        cluster.sites.forEach(site -> assertThat(getCertificate(site).getKeys()).noneMatch(Key::isLocator));
        assertThat(listNames(second)).containsAll(createKeys(first, K)).contains(smallKey);
    }

    @Test
    void idleSiteNamesItsKeys() {
        cluster.runFor(5000);

        assertThat(listNames(second)).contains(smallKey);
    }

    @Test
    void idleSitesGetNoPlanThatPausesLocators() {
        cluster.runFor(200_000);

        assertThat(getCertificate(second).limits().locatorMode()).isEqualTo(LocatorMode.ON);
    }

    @Test
    void longLivedKeyIsNamedWhileLocatorsLast() {
        for (int step = 0; step < 100; step++) {
            for (TestSite site : cluster.sites) {
                site.add("/videos/" + site.id + "/short-lived/" + step, 160L * cluster.getNowMs() / 1000);
            }
            runTraffic(1);
        }

        assertThat(getCertificate(second).limits().allowsLocators()).isTrue();
        assertThat(listNames(second)).contains(smallKey);
    }

    @Test
    void locatorsPauseWhereTheySaveNothing() {
        runTraffic(150);

        assertThat(getCertificate(second).limits().locatorMode()).isEqualTo(LocatorMode.PAUSED);
        assertThat(listNames(second)).containsExactlyInAnyOrderElementsOf(createKeys(second, KEYS_PER_SITE));
    }

    @Test
    void streamContinuesAfterAFailoverAndARestart() {
        int nextHandle = getCertificate(second).nextHandle();
        List<Key> keys = getCertificate(second).getKeys();
        cluster.failOver();
        runTraffic(2);
        cluster.restart(second);
        runTraffic(2);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(getCertificate(second).getKeys()).isEqualTo(keys);
        assertThat(getCertificate(second).nextHandle()).isEqualTo(nextHandle);
    }

    @Test
    void lostSitesLocatorBoundsAKeyOnlyFromAbove() {
        Key key = smallKey;
        long upperBound = getCertificate(second).getUnnamedBound(key, LOCATORS);
        cluster.disconnect(second);
        runTraffic(2);
        long kthCount = cluster.getReachableAnswer().ranking().get(K - 1).countMax();
        cluster.runFor(2000);
        first.add(
                key.toString(),
                cluster.getReachableAnswer().ranking().get(K - 1).countMax() - upperBound / 2);
        cluster.runFor(4000);

        assertThat(upperBound).isBetween(1L, kthCount);
        assertThat(cluster.getReachableAnswer().status()).isNotEqualTo(Answer.Status.BLOCKED);
        assertThat(cluster.getAnswer().blockedReason()).isEqualTo(Answer.BlockedReason.UNREACHABLE_SITES);
        assertThat(cluster.getAnswer().blockedBy()).containsExactly(second.id);
    }

    /** The first site's ranked keys have 1,000 to 700 events a second. The others are between a border and a third of those. */
    private void runTraffic(int seconds) {
        for (int step = 0; step < 2 * seconds; step++) {
            for (TestSite site : cluster.sites) {
                for (int index = 0; index < KEYS_PER_SITE; index++) {
                    site.add(
                            createKey(site, index).toString(),
                            site == first && index < K ? 500 - 50 * index : 110 - 4 * index);
                }
            }
            cluster.runFor(500);
        }
    }

    private List<Key> listNames(TestSite site) {
        return getCertificate(site).getKeys().stream()
                .filter(key -> !key.isLocator())
                .toList();
    }

    private Certificate getCertificate(TestSite site) {
        return cluster.coordinator.getCertificate("default", site.id).orElseThrow();
    }

    private static List<Key> createKeys(TestSite site, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> createKey(site, index))
                .toList();
    }

    private static Key createKey(TestSite site, int index) {
        return Key.of("/videos/" + site.id + "/channel-" + index + "/playlist.m3u8");
    }
}
