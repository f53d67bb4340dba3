package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.site.RuleChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Counts with their certificate. Each report passes through the codecs, and is checked against the counts. */
final class CertifiedSite {
    private final List<Key> keys;
    private final Map<Key, Long> counts = new HashMap<>();
    private MapCut cut = new MapCut(counts);
    private Certificate certificate = Certificate.EMPTY;

    CertifiedSite(List<Key> keys) {
        this.keys = keys;
    }

    Certificate getCertificate() {
        return certificate;
    }

    MapCut getCut() {
        return cut;
    }

    void addRandomEvents(Random random, long maxIncrement) {
        for (int index = 0; index < keys.size(); index++) {
            long bound = maxIncrement < 10 ? maxIncrement : maxIncrement / (index + 1);
            counts.merge(keys.get(index), random.nextLong(bound), Long::sum);
        }
    }

    /** Returns a valid plan with no regard to the true order, so that predecessors may even form cycles. */
    Plan createRandomPlan(Random random) {
        List<Key> newKeys = keys.stream().filter(key -> random.nextInt(3) > 0).toList();
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (int reference = -newKeys.size(); reference < 0; reference++) {
            int guard = random.nextInt(random.nextBoolean() ? 3 : SlackLevel.LOCAL + 1);
            int predecessor = random.nextBoolean() ? reference + 1 : random.nextInt(-newKeys.size(), 5);
            assignments.add(new Plan.Assignment(
                    reference, new Rule(guard, predecessor, predecessor == 0 ? 0 : random.nextInt(4))));
        }
        Limits limits = new Limits(
                random.nextBoolean() ? 0 : FixedPointRatio.ONE >> random.nextInt(8), random.nextInt(20), false);
        return new Plan(false, limits, newKeys, assignments);
    }

    void report(List<Plan> plans) {
        for (Plan plan : plans) {

            assertThat(PlanCodec.decode(PlanCodec.encode(plan))).isEqualTo(plan);
        }
        cut = new MapCut(counts);
        Certificate draft = certificate.adopt(plans);
        CertificateDiff diff = RuleChecker.computeDiff(draft, cut, cut.getWatermark() - draft.watermark(), 1 << 20);
        certificate = draft.apply(DiffCodec.decode(draft, DiffCodec.encode(draft, diff)));
        assertThat(certificate).isEqualTo(draft.apply(diff));
        checkCertificateIsTrue();
    }

    private void checkCertificateIsTrue() {
        keys.stream()
                .filter(key -> !certificate.getKeys().contains(key))
                .forEach(key -> assertThat(cut.getCount(key)).isLessThanOrEqualTo(certificate.getBorder()));
        for (Entry entry : certificate.entries()) {
            assertThat(cut.getCount(entry.key()))
                    .isBetween(certificate.getLowerBound(entry), certificate.getUpperBound(entry));
            int index = certificate.findIndex(entry.predecessor());
            if (index >= 0) {
                Entry predecessor = certificate.entries().get(index);
                assertThat(getResidual(entry) - getResidual(predecessor))
                        .isLessThanOrEqualTo(certificate.getSlack(predecessor, entry));
            }
        }
    }

    private long getResidual(Entry entry) {
        return cut.getCount(entry.key()) - certificate.getEstimate(entry);
    }
}
