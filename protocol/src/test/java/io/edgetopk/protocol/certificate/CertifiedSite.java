package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.DormantOffsets;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Counts with their certificate. Each report passes through the codecs, and is checked against the counts. */
final class CertifiedSite {
    /** Which events a ranking counts. */
    enum Kind {
        ALL_TIME,
        WINDOW,
        WEIGHTED_WINDOW,
        /** Its progress often restarts at its total. */
        RESTARTING_WINDOW
    }

    /** So narrow that most keys collide. */
    static final Locators LOCATORS = new Locators(1, 2);

    private static final int PANES_PER_WINDOW = 4;
    private static final long STEP_MS = 2000;

    final String id;
    private final List<Key> keys;
    private final Kind kind;
    private final DormantKeys dormantKeys;
    private final Deque<Map<Key, Long>> panes = new ArrayDeque<>();
    private final Map<Key, Long> counts = new HashMap<>();
    private long progress;
    private long watermark;
    private long windowStartMs;
    private MapCut cut = new MapCut(counts);
    private CertificateBuilder builder;
    private SiteCertificate latest;
    private boolean startsStream;
    private boolean findsLocators;
    private DiffCodec.Step lastStep;

    CertifiedSite(String id, List<Key> keys, Kind kind, DormantKeys dormantKeys) {
        this.id = id;
        this.keys = keys;
        this.kind = kind;
        this.dormantKeys = dormantKeys;
        startStream();
    }

    Certificate getCertificate() {
        return latest.certificate();
    }

    DiffCodec.Step getLastStep() {
        return lastStep;
    }

    MapCut getCut() {
        return cut;
    }

    /** Discards the entries and the offsets. A report must follow before the next verification. */
    void startStream() {
        latest = SiteCertificate.EMPTY;
        startsStream = true;
        startSession();
    }

    void startSession() {
        builder = new CertificateBuilder(latest, 1);
    }

    /** Adds a pane, in which each key has events with probability {@code activeShare}. */
    void addRandomEvents(Random random, long maxIncrement, double activeShare) {
        Map<Key, Long> pane = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            long bound = maxIncrement < 10 ? maxIncrement : maxIncrement / (index + 1);
            pane.put(keys.get(index), random.nextDouble() < activeShare ? random.nextLong(bound) : 0);
        }
        pane.forEach((key, count) -> counts.merge(key, count, Long::sum));
        progress += MapCut.sumCounts(pane);
        watermark = isWeighted() ? watermark + 1 + random.nextInt(100) : progress;
        panes.add(pane);
        while (hasWindow() && panes.size() > PANES_PER_WINDOW && random.nextBoolean()) {
            panes.remove().forEach((key, count) -> counts.merge(key, -count, Long::sum));
            windowStartMs += STEP_MS;
        }
        if (kind == Kind.RESTARTING_WINDOW && random.nextBoolean()) {
            progress = MapCut.sumCounts(counts);
        }
    }

    /** Returns a valid plan with no regard to the true order, so that predecessors may even form cycles. */
    Plan createRandomPlan(Random random) {
        boolean allowsLocators = random.nextBoolean();
        findsLocators = random.nextInt(4) > 0;
        List<Key> newKeys = keys.stream()
                .filter(key -> random.nextInt(3) > 0)
                .map(key -> allowsLocators && random.nextInt(4) == 0 ? LOCATORS.computeLocator(key) : key)
                .distinct()
                .toList();
        List<Plan.Assignment> assignments = new ArrayList<>();
        int unwatchedPercent = random.nextInt(3) * 50;
        for (int reference = -newKeys.size(); reference < 0; reference++) {
            int guard = random.nextInt(3) == 0 ? SlackLevel.EXACT : createRandomLevel(random);
            int predecessor = random.nextBoolean() ? reference + 1 : random.nextInt(-newKeys.size(), 5);
            Rule watch = new Rule(guard, predecessor, predecessor == 0 ? random.nextInt(2) : createRandomLevel(random));
            Rule release = random.nextBoolean() ? Rule.createDormant(0.125 * random.nextInt(2)) : Rule.LOCAL;

            assignments.add(new Plan.Assignment(reference, random.nextInt(100) < unwatchedPercent ? release : watch));
        }
        long borderShare = random.nextBoolean() ? 0 : FixedPointRatio.ONE >> random.nextInt(8);
        Limits limits = new Limits(
                borderShare,
                random.nextInt(random.nextInt(3) == 0 ? 8 : 20),
                false,
                random.nextInt(4),
                random.nextInt(SlackLevel.MAX_STEP + 1));
        return new Plan(
                false,
                limits.withLocators(LOCATORS.getBitCount(), allowsLocators ? LocatorMode.ON : LocatorMode.OFF),
                newKeys,
                assignments);
    }

    /** Half of the levels are the coarsest steps and the narrowest guards, which matter even with small counts. */
    private static int createRandomLevel(Random random) {
        return random.nextBoolean() ? SlackLevel.MAX_STEP + random.nextInt(-2, 4) : random.nextInt(SlackLevel.LOCAL);
    }

    /** Seals a cut and reports it. Returns the encoded diff. */
    Payload report(List<Plan> plans, long byteBudget) {
        Certificate draft = getCertificate();
        List<Payload> encodedPlans = new ArrayList<>();
        for (Plan plan : plans) {
            encodedPlans.add(PlanCodec.encode(plan, draft));
            assertThat(PlanCodec.decode(encodedPlans.get(encodedPlans.size() - 1), draft))
                    .isEqualTo(plan);
            draft = draft.adopt(plan);
        }
        cut = new MapCut(counts, createCoverage(), null, findsLocators).follow(cut);
        CutKind cutKind =
                !plans.isEmpty() && cut.coverage().equals(draft.coverage().withFindsLocators(false))
                        ? CutKind.SAME
                        : CutKind.NEW;
        CertificateBuilder.Result result = builder.build(
                encodedPlans,
                cut,
                cutKind,
                1,
                new KeyBudget(
                        byteBudget,
                        cutKind == CertificateBuilder.CutKind.NEW ? byteBudget / 4 : byteBudget,
                        3 * byteBudget));
        latest = result.certificate();
        CertificateUpdate update =
                DiffCodec.decode(List.of(draft), result.payload()).get(0);
        lastStep = result.step();
        assertThat(update.certificate()).isEqualTo(getCertificate()).isEqualTo(copyThroughCodec(getCertificate()));
        dormantKeys.applyReport(id, startsStream, update.reactivatedKeys(), update.deactivatedKeys());
        startsStream = false;
        checkCertificateIsTrue();
        return result.payload();
    }

    private boolean hasWindow() {
        return kind == Kind.WINDOW || isWeighted();
    }

    private boolean isWeighted() {
        return kind == Kind.WEIGHTED_WINDOW || kind == Kind.RESTARTING_WINDOW;
    }

    private Coverage createCoverage() {
        long total = MapCut.sumCounts(counts);
        long windowEndMs = windowStartMs + STEP_MS * panes.size();
        return hasWindow()
                ? new Coverage(
                        1, watermark, progress, total, isWeighted(), false, windowStartMs, windowEndMs, List.of())
                : Coverage.createAllTime(total);
    }

    private static Certificate copyThroughCodec(Certificate certificate) {
        BitWriter writer = new BitWriter();
        CertificateCodec.writeCertificate(writer, certificate, writer::writeKey);
        BitReader reader = new BitReader(writer.toByteArray());
        return CertificateCodec.readCertificate(reader, reader::readKey);
    }

    private void checkCertificateIsTrue() {
        Certificate certificate = getCertificate();
        Set<Key> entryKeys = new HashSet<>(certificate.getKeys());
        Key tieKey = certificate.backlog().tieKey();
        for (Key key : keys) {
            long offset = latest.offsets().find(key);
            assertThat(dormantKeys.findOffsetBound(id, key).isPresent()).isEqualTo(offset != DormantOffsets.NONE);
            if (offset != DormantOffsets.NONE) {
                assertThat(entryKeys).doesNotContain(key);
                assertThat(cut.getCount(key))
                        .isLessThanOrEqualTo(offset + certificate.backlog().dormantExcess());
            } else if (!entryKeys.contains(key) && !entryKeys.contains(LOCATORS.computeLocator(key))) {
                boolean winsTie = tieKey != null && key.compareTo(tieKey) < 0;
                assertThat(cut.getCount(key)).isLessThanOrEqualTo(certificate.getBorder() - (winsTie ? 1 : 0));
            }
        }
        for (Entry entry : certificate.entries()) {
            assertThat(getCount(entry)).isBetween(certificate.getLowerBound(entry), certificate.getUpperBound(entry));
            int index = certificate.findIndex(entry.predecessor());
            if (index >= 0 && !certificate.getKeys().get(index).isLocator()) {
                Entry predecessor = certificate.entries().get(index);
                assertThat(getResidual(entry) - getResidual(predecessor))
                        .isLessThanOrEqualTo(certificate.getSlack(predecessor, entry));
            }
        }
    }

    private long getResidual(Entry entry) {
        return getCount(entry) - getCertificate().getEstimate(entry);
    }

    /** That of a locator is the count of the largest name under it with neither an entry nor an offset. */
    private long getCount(Entry entry) {
        return !entry.key().isLocator()
                ? cut.getCount(entry.key())
                : keys.stream()
                        .filter(key -> LOCATORS.computeLocator(key).equals(entry.key()))
                        .filter(key -> !getCertificate().getKeys().contains(key)
                                && latest.offsets().find(key) == DormantOffsets.NONE)
                        .mapToLong(cut::getCount)
                        .max()
                        .orElse(0);
    }
}
