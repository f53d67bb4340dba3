package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.Verification;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sums and the acceptance rule of release 0.2's verifier, computed anew by key for each comparison. It has no key
 * ids, keeps no state and visits every dormant key. The oracle shows that what is published is true; this also shows that
 * the product's bounds are no wider, and that it proves all that it should.
 *
 * <p>A locator is a key with a lower bound of 0, and its entries are copied to the names under it, site by site.
 */
final class ReferenceVerifier {
    private static final Comparator<Bounds> BY_ESTIMATE =
            Comparator.comparingLong(Bounds::estimate).reversed().thenComparing(Bounds::key);

    private record Pair(Key first, Key second) {}

    private final Map<Key, Bounds> boundsByKey = new HashMap<>();

    /** For each ordered pair, how much more of a lead the order rules prove than the guards alone. */
    private final Map<Pair, Long> extraLeads = new HashMap<>();

    private final long borderSum;

    /** An untracked key whose count reaches {@link #borderSum} follows this key, if there is one. */
    private @Nullable Key tieKey;

    private ReferenceVerifier(Verification verification) {
        Map<String, Certificate> certificates = verification.certificates();
        borderSum =
                certificates.values().stream().mapToLong(Certificate::getBorder).sum();
        Map<Key, Long> offsetSums = verification.dormantKeys().sumOffsets(certificates.keySet());
        offsetSums.forEach((key, offsetSum) -> addToBounds(key, offsetSum, 0, offsetSum, offsetSum));
        certificates.values().forEach(this::addCertificate);
        Map<Key, List<Key>> namesByLocator = boundsByKey.keySet().stream()
                .filter(key -> !key.isLocator())
                .collect(Collectors.groupingBy(verification.locators()::computeLocator));
        certificates.forEach((siteId, certificate) -> {
            for (Key key : offsetSums.keySet()) {
                if (verification.dormantKeys().findOffsetBound(siteId, key).isPresent()) {
                    addToBounds(key, 0, 0, certificate.backlog().dormantExcess() - certificate.getBorder(), 0);
                }
            }
            addLocatorsToNames(certificate, namesByLocator, offsetSums.keySet());
        });
    }

    /** @throws PromiseViolation if the product's result has other bounds or another verdict */
    static void checkResult(Verification verification, boolean requiresExactCounts) {
        VerificationResult result = verification.result();
        if (exceedsTotalLimit(verification)) {
            checkEqual("isProved", result.isProved(), false);
            return;
        }
        var reference = new ReferenceVerifier(verification);
        for (Bounds bounds : result.candidates()) {
            checkEqual("bounds", bounds, reference.boundsByKey.get(bounds.key()));
        }
        List<Bounds> sorted = reference.boundsByKey.values().stream()
                .filter(bounds -> bounds.upper() != 0)
                .sorted(BY_ESTIMATE)
                .toList();
        checkEqual("isProved", result.isProved(), reference.isProved(sorted, result.k(), requiresExactCounts));
        if (result.isProved()) {
            checkEqual("ranking", result.getRanking(), sorted.subList(0, Math.min(result.k(), sorted.size())));
        }
    }

    private static boolean exceedsTotalLimit(Verification verification) {
        Map<Key, BigInteger> upperSums = new HashMap<>();
        BigInteger untrackedSum = BigInteger.ZERO;
        for (Certificate certificate : verification.certificates().values()) {
            if (certificate.coverage().stopped()) {
                return true;
            }
            untrackedSum = untrackedSum.add(BigInteger.valueOf(
                    Math.max(certificate.getBorder(), certificate.backlog().dormantExcess())));
            for (Entry entry : certificate.entries()) {
                upperSums.merge(
                        entry.key(),
                        BigInteger.valueOf(certificate.getUpperBound(entry))
                                .shiftLeft(entry.key().isLocator() ? 1 : 0),
                        BigInteger::add);
            }
        }
        return upperSums.values().stream()
                        .reduce(untrackedSum, BigInteger::max)
                        .compareTo(BigInteger.valueOf(Verifier.MAX_KEY_SUM))
                > 0;
    }

    private static void checkEqual(String name, Object actual, @Nullable Object expected) {
        if (!actual.equals(expected)) {
            throw new PromiseViolation("reference: the verifier has " + name + "=" + actual + ", expected " + expected);
        }
    }

    private void addCertificate(Certificate certificate) {
        Backlog backlog = certificate.backlog();
        Key siteTieKey = backlog.raisedBorder() > certificate.getPlannedBorder() ? backlog.tieKey() : null;
        if (siteTieKey != null && (tieKey == null || siteTieKey.compareTo(tieKey) > 0)) {
            tieKey = siteTieKey;
        }
        for (Entry entry : certificate.entries()) {
            long estimate = certificate.getEstimate(entry);
            long upper = certificate.getUpperBound(entry);
            addToBounds(
                    entry.key(),
                    estimate,
                    entry.key().isLocator() ? 0 : certificate.getLowerBound(entry),
                    upper - certificate.getBorder(),
                    0);
            int predecessorIndex = certificate.findIndex(entry.predecessor());
            if (predecessorIndex >= 0
                    && !certificate.getKeys().get(predecessorIndex).isLocator()) {
                Entry predecessor = certificate.entries().get(predecessorIndex);
                long leadByRule =
                        certificate.getEstimate(predecessor) - estimate - certificate.getSlack(predecessor, entry);
                long leadByGuards = certificate.getLowerBound(predecessor) - upper;
                extraLeads.merge(
                        new Pair(predecessor.key(), entry.key()), Math.max(0, leadByRule - leadByGuards), Long::sum);
            }
        }
    }

    /** A locator's entry replaces the border for a name without an entry. For a name that is dormant anywhere, it can only raise the bound. */
    private void addLocatorsToNames(
            Certificate certificate, Map<Key, List<Key>> namesByLocator, Set<Key> dormantNames) {
        Set<Key> trackedKeys = new HashSet<>(certificate.getKeys());
        for (Entry entry : certificate.entries()) {
            long excess = certificate.getUpperBound(entry) - certificate.getBorder();
            for (Key name : namesByLocator.getOrDefault(entry.key(), List.of())) {
                if (!trackedKeys.contains(name)) {
                    addToBounds(name, certificate.getEstimate(entry), 0, excess, 0);
                }
                if (dormantNames.contains(name)) {
                    addToBounds(name, 0, 0, Math.max(0, -excess), 0);
                }
            }
        }
    }

    /** A key starts as untracked at every site. */
    private void addToBounds(Key key, long estimate, long lower, long upper, long offsetSum) {
        Bounds old = boundsByKey.getOrDefault(key, new Bounds(key, 0, 0, borderSum, 0));
        boundsByKey.put(
                key,
                new Bounds(
                        key,
                        old.estimate() + estimate,
                        old.lower() + lower,
                        old.upper() + upper,
                        old.dormantTotal() + offsetSum));
    }

    private boolean isProved(List<Bounds> sorted, int k, boolean requiresExactCounts) {
        if (borderSum > 0 && (sorted.size() < k || !precedesUntrackedKeys(sorted.get(k - 1)))) {
            return false;
        }
        // At least k keys reach the k-th largest lower bound, so a key that stays far below it is not ranked.
        long threshold = sorted.stream()
                .map(Bounds::lower)
                .sorted(Comparator.reverseOrder())
                .skip(k - 1L)
                .findFirst()
                .orElse(0L);
        for (int index = 0; index < sorted.size(); index++) {
            Bounds bounds = sorted.get(index);
            boolean isCandidate = index < k || bounds.upper() >= threshold || bounds.estimate() > threshold / 4;
            boolean isPublishable = bounds.lower() > 0 && (!requiresExactCounts || bounds.lower() == bounds.upper());
            if ((index < k && !isPublishable)
                    || (index > 0 && isCandidate && !precedes(sorted.get(Math.min(index, k) - 1), bounds))) {
                return false;
            }
        }
        return true;
    }

    private boolean precedesUntrackedKeys(Bounds bounds) {
        return bounds.lower() > borderSum
                || (bounds.lower() == borderSum
                        && tieKey != null
                        && bounds.key().compareTo(tieKey) <= 0);
    }

    private boolean precedes(Bounds first, Bounds second) {
        long lead = first.lower() - second.upper() + extraLeads.getOrDefault(new Pair(first.key(), second.key()), 0L);
        return lead > 0
                || (lead == 0 && !second.key().isLocator() && first.key().compareTo(second.key()) < 0);
    }
}
