package io.edgetopk.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.Verification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares one verifier with the reference while arbitrary certificates replace each other and sites come and go. */
final class ReferenceVerifierTest {
    private static final int STEP_COUNT = 20_000;
    private static final int SITE_COUNT = 4;
    private static final int KEY_COUNT = 12;
    private static final long TOTAL = 100_000;

    private static final Locators LOCATORS = new Locators(1, 4);

    private final Random random = new Random(1);
    private final DormantKeys dormantKeys = new DormantKeys();

    @Test
    void verifierAgreesWithTheReference() {
        var verifier = new Verifier(dormantKeys, LOCATORS);
        Map<String, Certificate> certificates = new HashMap<>();
        int provedCount = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            String siteId = "s" + random.nextInt(SITE_COUNT);
            if (random.nextInt(4) == 0) {
                certificates.remove(siteId);
            } else {
                certificates.put(siteId, drawCertificate(siteId));
            }
            if (random.nextInt(50) == 0) {
                dormantKeys.trimSiteOffsets(random.nextInt(KEY_COUNT * SITE_COUNT));
            }
            boolean requiresExactCounts = random.nextInt(10) == 0;
            verifier.replaceAll(Map.copyOf(certificates));
            VerificationResult result = verifier.verify(random.nextInt(1, 5), requiresExactCounts);
            ReferenceVerifier.checkResult(
                    new Verification(certificates, dormantKeys, LOCATORS, result), requiresExactCounts);
            provedCount += result.isProved() ? 1 : 0;
        }
        assertThat(provedCount).as("both verdicts are common").isBetween(STEP_COUNT / 10, STEP_COUNT * 9 / 10);
    }

    /** Each step replaces or reselects enough entries for several shards, by subtraction in every second one. */
    @Test
    void sumsOfParallelShardsAgreeWithTheReference() {
        var verifier = new Verifier(dormantKeys, LOCATORS);
        Map<String, Certificate> certificates = new HashMap<>();
        int siteCount = 600;
        List<Integer> shardCounts = new ArrayList<>();
        for (int step = 0; step < 4; step++) {
            for (int site = 0; site < (step % 2 == 0 ? siteCount : siteCount / 4); site++) {
                certificates.put("s" + site, drawLargeCertificate());
                verifier.putCertificate("s" + site, certificates.get("s" + site));
            }
            Map<String, Certificate> reachable = new HashMap<>(certificates);
            List<String> unreachableIds = List.of("s" + step, "s" + (step + 100));
            unreachableIds.forEach(reachable::remove);
            verifier.selectSites(reachable.keySet(), unreachableIds);
            verifier.updateSums(tasks -> {
                shardCounts.add(tasks.size());
                tasks.parallelStream().forEach(Runnable::run);
            });
            ReferenceVerifier.checkResult(
                    new Verification(certificates, dormantKeys, LOCATORS, verifier.verify(3, false)), false);
            ReferenceVerifier.checkResult(
                    new Verification(reachable, dormantKeys, LOCATORS, verifier.verifyReachable(3, false)), false);
        }
        assertThat(shardCounts).allMatch(shardCount -> shardCount > 1);
    }

    private Certificate drawLargeCertificate() {
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            if (random.nextInt(20) > 0 || index < 10) {
                Key key = index % 100 == 50 ? Key.ofLocator(index / 100) : Key.of("key-" + index);
                entries.add(drawEntry(entries.size(), key, TOTAL / (index + 2) + random.nextInt(10)));
            }
        }
        return new Certificate(
                Coverage.createAllTime(TOTAL),
                TOTAL / 10,
                0,
                1,
                new Limits(0, 1000, /* holdCut= */ false),
                new Backlog(random.nextInt(100), null, 0, /* growing= */ false),
                entries.size(),
                entries,
                0);
    }

    /** Counts are multiples of a few steps, so that ties with each other and with the borders are common. */
    private Certificate drawCertificate(String siteId) {
        List<Entry> entries = new ArrayList<>();
        List<KeyCount> offsets = new ArrayList<>();
        for (int index = 0; index < KEY_COUNT; index++) {
            Key key = createKey(index);
            long count = 100L * random.nextInt(1, 4) * (KEY_COUNT / (index + 1));
            switch (random.nextInt(index < 4 ? 20 : 4)) {
                case 0 -> offsets.add(new KeyCount(key, count));
                case 1 -> {}
                default -> entries.add(drawEntry(entries.size(), key, count));
            }
        }
        random.ints(random.nextInt(3), 0, 1 << LOCATORS.getBitCount())
                .distinct()
                .boxed()
                .toList()
                .forEach(value ->
                        entries.add(drawEntry(entries.size(), Key.ofLocator(value), 100L * random.nextInt(5))));
        dormantKeys.applyReport(siteId, /* startsStream= */ true, List.of(), offsets);
        long border = 100L * random.nextInt(4);
        Key tieKey = border > 0 && random.nextBoolean() ? createKey(random.nextInt(KEY_COUNT)) : null;
        return new Certificate(
                Coverage.createAllTime(TOTAL),
                random.nextInt(2) * TOTAL / 10,
                0,
                1,
                new Limits(0, KEY_COUNT, /* holdCut= */ false),
                new Backlog(border, tieKey, random.nextInt(2) * 100L, /* growing= */ false),
                entries.size(),
                entries,
                0);
    }

    private Entry drawEntry(int handle, Key key, long count) {
        int predecessor = handle > 0 && random.nextBoolean() ? handle - 1 : Rule.NO_PREDECESSOR;
        int guard = random.nextBoolean() ? SlackLevel.EXACT : random.nextInt(SlackLevel.MAX + 1);
        return new Entry(
                handle,
                key,
                TOTAL,
                count,
                random.nextLong(1L << 28),
                0,
                1,
                0,
                /* expiryShare= */ 0,
                /* errorWidth= */ random.nextInt(4) == 0 ? random.nextInt(7) : 0,
                guard,
                predecessor,
                random.nextInt(SlackLevel.MAX + 1));
    }

    private static Key createKey(int index) {
        return Key.of("key-" + index * 5 % KEY_COUNT);
    }
}
