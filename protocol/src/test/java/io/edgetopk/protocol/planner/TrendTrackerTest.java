package io.edgetopk.protocol.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.Verifier;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TrendTrackerTest {
    private static final Key KEY = Key.of("/a");
    private static final long TOTAL = 100_000;

    /** 400 sites are one task, and 1,200 are three. Every number of a trend is a sum over the sites, or is 0 here. */
    @Test
    void parallelTasksGiveTheSumsOverAllSites() throws IllegalAccessException {
        Trend single = computeTrend(400);
        Trend tripled = computeTrend(1200);

        assertThat(single.growth).isPositive();
        assertThat(single.lostLower).isPositive();
        for (Field field : Trend.class.getDeclaredFields()) {
            if (field.getType() == double.class
                    && !Modifier.isStatic(field.getModifiers())
                    && Double.isFinite(field.getDouble(single))) {
                assertThat(field.getDouble(tripled))
                        .as(field.getName())
                        .isCloseTo(3 * field.getDouble(single), withinPercentage(1e-6));
            }
        }
        assertThat(tripled.trackingSiteCount).isEqualTo(3 * single.trackingSiteCount);
    }

    /** Every fourth site is unreachable, and every fifth lacks the key. */
    private static Trend computeTrend(int siteCount) {
        var verifier = new Verifier(new DormantKeys(), Locators.createForCluster(1));
        List<String> ids =
                IntStream.range(0, siteCount).mapToObj(String::valueOf).toList();
        ids.forEach(id -> verifier.putCertificate(id, createCertificate(Integer.parseInt(id) % 5 > 0)));
        verifier.selectSites(
                ids.stream().filter(TrendTrackerTest::isReachable).toList(),
                ids.stream().filter(id -> !isReachable(id)).toList());
        var input = new PlannerInput(
                ids.stream()
                        .map(id -> new PlannerInput.Site(verifier.getCertificate(id), isReachable(id)))
                        .toList(),
                verifier.getKeyTable(),
                verifier.verify(1, false),
                verifier.verifyReachable(1, false),
                false,
                100,
                0,
                true,
                Map.of(),
                1,
                1000,
                0);
        var tracker = new TrendTracker(tasks -> tasks.parallelStream().forEach(Runnable::run));
        return Objects.requireNonNull(
                tracker.update(input, /* allowsDormancy= */ false).get(KEY));
    }

    private static boolean isReachable(String id) {
        return Integer.parseInt(id) % 4 > 0;
    }

    private static Certificate createCertificate(boolean hasKey) {
        var entry = new Entry(
                1,
                KEY,
                TOTAL - 1000,
                20_000,
                FixedPointRatio.ONE / 5,
                0,
                1,
                0,
                0,
                0,
                SlackLevel.MAX,
                Rule.NO_PREDECESSOR,
                0);
        return new Certificate(
                Coverage.createAllTime(TOTAL),
                1000,
                0,
                1,
                new Limits(FixedPointRatio.ONE / 100, 100, /* holdCut= */ false),
                Backlog.NONE,
                2,
                hasKey ? List.of(entry) : List.of(),
                0);
    }
}
