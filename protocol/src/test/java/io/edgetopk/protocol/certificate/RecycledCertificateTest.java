package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the coordinator's recycled certificates and running sums with the sites' immutable ones and a new verifier. */
class RecycledCertificateTest {
    private static final int K = 3;
    private static final Locators LOCATORS = Locators.createForCluster(1);
    private static final List<Key> KEYS =
            IntStream.range(0, 14).mapToObj(index -> Key.of("key-" + index)).toList();

    private final Random random = new Random(1);
    private final DormantKeys dormantKeys = new DormantKeys();
    private final Verifier verifier = new Verifier(dormantKeys, LOCATORS);
    private final DiffDecoder decoder = new DiffDecoder(new RowPool());
    private final Map<String, Certificate> stored = new HashMap<>();
    private int rejectedCount;

    @ParameterizedTest
    @EnumSource(CertifiedSite.Kind.class)
    void storedCertificatesAndSumsFollowTheSites(CertifiedSite.Kind kind) {
        List<CertifiedSite> sites = IntStream.range(0, 20)
                .mapToObj(index -> new CertifiedSite("s" + index, KEYS, kind, dormantKeys))
                .toList();
        List<CertifiedSite> reachable = new ArrayList<>(sites);
        List<CertifiedSite> unreachable = new ArrayList<>();
        for (int step = 0; step < 150; step++) {
            // Few reports are subtracted from the sums, and many make them start from zero.
            for (int remaining = random.nextBoolean() ? 2 : 25; remaining > 0; remaining--) {
                storeNextReport(sites.get(random.nextInt(sites.size())));
            }
            CertifiedSite moved = sites.get(random.nextInt(sites.size()));
            reachable.remove(moved);
            unreachable.remove(moved);
            List.of(reachable, reachable, unreachable, new ArrayList<CertifiedSite>())
                    .get(random.nextInt(4))
                    .add(moved);
            verifier.selectSites(listIds(reachable), listIds(unreachable));

            List<CertifiedSite> selected = new ArrayList<>(reachable);
            selected.addAll(unreachable);
            checkSameResult(verifier.verifyReachable(K, false), verifyAnew(reachable));
            checkSameResult(verifier.verify(K, false), verifyAnew(selected));
            assertThat(verifier.getKeyTable().streamKeys())
                    .containsExactlyInAnyOrderElementsOf(sites.stream()
                            .flatMap(site -> site.getCertificate().getKeys().stream())
                            .collect(Collectors.toSet()));
            sites.forEach(site -> assertThat(getStored(site)).isEqualTo(site.getCertificate()));
        }
        assertThat(rejectedCount).isGreaterThan(1000);
    }

    @Test
    void releasedEntriesCannotBeReadButCopiesCan() {
        CertifiedSite site = new CertifiedSite("s1", KEYS, CertifiedSite.Kind.ALL_TIME, dormantKeys);
        site.addRandomEvents(random, 100_000, 1);
        Plan plan = new Plan(true, new Limits(0, 20, false), List.of(), List.of());
        Certificate certificate = decode(site, List.of(plan), site.report(List.of(plan), 1000));
        Certificate copy = certificate.copy();

        certificate.releaseEntries();

        assertThatIllegalStateException().isThrownBy(() -> certificate.entries().get(0));
        assertThatIllegalStateException().isThrownBy(certificate::retainEntries);
        assertThat(certificate.getKeys()).containsExactlyInAnyOrderElementsOf(KEYS);
        assertThat(copy).isEqualTo(site.getCertificate());
    }

    /** Decodes a damaged copy of the report first, which must leave the stored certificate as it was. */
    private void storeNextReport(CertifiedSite site) {
        Certificate previous = site.getCertificate();
        List<Plan> plans =
                previous.planEpoch() == 0 || random.nextBoolean() ? List.of(site.createRandomPlan(random)) : List.of();
        site.addRandomEvents(random, 100_000, List.of(1.0, 0.2, 0.0).get(random.nextInt(3)));
        Payload report = site.report(plans, 1000);
        byte[] damaged = report.bytes().clone();
        damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        try {
            decode(site, plans, new Payload(damaged, report.keys())).releaseEntries();
        } catch (MalformedDataException expected) {
            rejectedCount++;
        }
        assertThat(getStored(site)).isEqualTo(previous);

        Certificate next = decode(site, plans, report);
        verifier.putCertificate(site.id, next);
        getStored(site).releaseEntries();
        stored.put(site.id, next);
    }

    private Certificate decode(CertifiedSite site, List<Plan> plans, Payload report) {
        DiffDecoder.Base base = new DiffDecoder.Base(
                getStored(site), plans.stream().map(PlanCodec::encode).toList());
        return decoder.decode(List.of(base), report).get(0).certificate();
    }

    private Certificate getStored(CertifiedSite site) {
        return stored.getOrDefault(site.id, Certificate.EMPTY);
    }

    private VerificationResult verifyAnew(List<CertifiedSite> sites) {
        Verifier fresh = new Verifier(dormantKeys, LOCATORS);
        fresh.replaceAll(sites.stream().collect(Collectors.toMap(site -> site.id, CertifiedSite::getCertificate)));
        return fresh.verify(K, false);
    }

    /** Below rank k, keys with equal estimates are in no defined order. */
    private static void checkSameResult(VerificationResult actual, VerificationResult expected) {
        assertThat(actual.candidates()).containsExactlyInAnyOrderElementsOf(expected.candidates());
        for (Function<VerificationResult, Object> getPart : List.<Function<VerificationResult, Object>>of(
                VerificationResult::getRanking,
                VerificationResult::getProvedPrefix,
                VerificationResult::unprovedKeys,
                VerificationResult::borderProved,
                VerificationResult::trackedKeyCount)) {
            assertThat(getPart.apply(actual)).isEqualTo(getPart.apply(expected));
        }
    }

    private static List<String> listIds(List<CertifiedSite> sites) {
        return sites.stream().map(site -> site.id).toList();
    }
}
