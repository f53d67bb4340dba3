package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves a ranking from one certificate per site. Nothing is published except what this class proves.
 *
 * <p>It sums what the sites have certified, not what a plan asked of them, so the certificates may come from any mix
 * of plans and ticks. Its time is linear in the sites, in the keys, and in the entries of the sites that have changed. Of the dormant keys it visits only those near rank k.
 *
 * <p>A locator is a candidate like any other key, for the names under it that no site has stated. Its lower bound is 0 and it wins
 * every tie, so it is never published, and nothing is published that one of those names could precede.
 */
public final class Verifier {
    /**
     * The limit on each of the three parts of a key's upper bound: the sum of its entries, of its offsets, and of the
     * borders. With half of it for its locator's entries, their sum fits a long. The sum of all keys has no limit.
     */
    public static final long MAX_KEY_SUM = 1L << 61;

    /** A key whose estimate is above the k-th count divided by this is a candidate, so that the planner sees it. */
    private static final int CANDIDATE_DIVISOR = 4;

    private static final Comparator<Bounds> BY_ESTIMATE =
            Comparator.comparingLong(Bounds::estimate).reversed();
    private final DormantKeys dormantKeys;
    private final CertificateTable table;
    private final KeyBounds.Buffers buffers = new KeyBounds.Buffers();

    /** The sums of the current verification. */
    private EntrySums sums;

    private int keyCount;

    /** In that verification, the best position that a key can have if no site tracks it. */
    private Position untracked = new Position(0, null);

    public Verifier(DormantKeys dormantKeys, Locators locators) {
        this.dormantKeys = dormantKeys;
        dormantKeys.indexBy(locators);
        table = new CertificateTable(locators);
        sums = table.computeSums(/* includesUnreachable= */ false);
    }

    /** Replaces a site's certificate. Its entries must stay readable until this method has replaced it in turn. */
    public void putCertificate(String siteId, Certificate certificate) {
        table.putCertificate(siteId, certificate);
    }

    /** Chooses the sites to verify. One that has not been put has the empty certificate. */
    public void selectSites(Collection<String> reachableIds, Collection<String> unreachableIds) {
        table.selectSites(reachableIds, unreachableIds);
    }

    /** Makes {@code next}, by site id, the only certificates, and selects their sites as reachable. */
    public void replaceAll(Map<String, Certificate> next) {
        table.listSiteIds().forEach(siteId -> putCertificate(siteId, next.getOrDefault(siteId, Certificate.EMPTY)));
        next.forEach(this::putCertificate);
        selectSites(next.keySet(), List.of());
    }

    /** Does most of the next verification's work, in tasks that {@code runner} may run in parallel. It changes no result. */
    public void updateSums(Consumer<List<Runnable>> runner) {
        table.updateSums(runner);
    }

    public boolean hasDormantKeys() {
        return dormantKeys.getKeyCount() > 0;
    }

    /** Returns the keys of all certificates, whether their sites are selected or not. */
    public KeyTable getKeyTable() {
        return table.keys;
    }

    public IndexedCertificate getCertificate(String siteId) {
        return table.getCertificate(siteId);
    }

    /**
     * Returns the proved top {@code k} over all selected sites, or what is unproved.
     *
     * @param requireExactCounts true if a ranked key with a range of possible counts is unproved too
     */
    public VerificationResult verify(int k, boolean requireExactCounts) {
        return verifySites(/* includesUnreachable= */ true, dormantKeys, k, requireExactCounts);
    }

    /** Like {@link #verify}, over the reachable sites. */
    public VerificationResult verifyReachable(int k, boolean requireExactCounts) {
        return verifySites(/* includesUnreachable= */ false, dormantKeys, k, requireExactCounts);
    }

    /** Like {@link #verifyReachable}, as if no key were dormant. The result may guide plans, but proves nothing. */
    public VerificationResult estimateWithoutOffsets(int k, boolean requireExactCounts) {
        return verifySites(/* includesUnreachable= */ false, new DormantKeys(), k, requireExactCounts);
    }

    private VerificationResult verifySites(
            boolean includesUnreachable, DormantKeys offsets, int k, boolean requireExactCounts) {
        List<CertificateTable.Site> sites = table.getSelectedSites(includesUnreachable);
        sums = table.computeSums(includesUnreachable);
        keyCount = sums.countKeys();
        untracked = new Position(0, null);
        boolean limitReached = sums.hasKeyAbove(MAX_KEY_SUM);
        // Unlike the limit, this ends when the sites have sent their largest keys.
        boolean areBordersTooHigh = false;
        long untrackedSum = 0;
        for (CertificateTable.Site site : sites) {
            limitReached |= site.isStopped;
            untrackedSum += Math.max(site.border, site.dormantExcess);
            areBordersTooHigh |= untrackedSum > MAX_KEY_SUM;
            addBorder(site.border, site.tieKey);
        }
        if (limitReached || areBordersTooHigh) {
            return new VerificationResult(
                    k, List.of(), /* borderProved= */ false, Set.of(), 0, null, keyCount, limitReached);
        }
        KeyBounds keys = new KeyBounds(sites, sums, offsets, untracked.count(), k, buffers);
        List<Bounds> leaders = keys.findLeaders(k);
        int aboveBorderCount = (int) leaders.stream()
                .filter(bounds -> precedesUntracked(bounds.estimate(), bounds))
                .count();
        if (untracked.count() == 0 || aboveBorderCount == k) {
            return verifyOrder(keys, leaders, k, requireExactCounts);
        }
        VerificationResult aboveBorder = aboveBorderCount == 0
                ? null
                : verifyOrder(keys, leaders.subList(0, aboveBorderCount), aboveBorderCount, requireExactCounts);
        return new VerificationResult(k, leaders, /* borderProved= */ false, Set.of(), 0, aboveBorder, keyCount, false);
    }

    private void addBorder(long border, @Nullable Key tieKey) {
        // A key that reaches the sum of the borders reaches each of them, so it follows every tie key.
        boolean isLaterTieKey = tieKey != null && (untracked.key() == null || tieKey.compareTo(untracked.key()) > 0);
        untracked = new Position(untracked.count() + border, isLaterTieKey ? tieKey : untracked.key());
    }

    /**
     * Checks that {@code ranked}, the first k of {@code keys} by estimate, are in order and precede all others.
     *
     * <p>While ranked keys lack names, their lower bounds exclude nothing, and a round would ask for every key. So it first tests
     * what their names would leave unproved. That test is weaker, so only its failure is a result.
     */
    private VerificationResult verifyOrder(KeyBounds keys, List<Bounds> ranked, int k, boolean requireExactCounts) {
        if (ranked.size() == k && ranked.stream().anyMatch(bounds -> keys.hasUnnamedCount(bounds.key()))) {
            Bounds last = ranked.get(k - 1);
            long unnamedCount = keys.hasUnnamedCount(last.key()) ? last.estimate() - last.lower() : 0;
            VerificationResult result =
                    compareKeys(keys, ranked, k, requireExactCounts, keys.estimateKthLowerBound(k), unnamedCount);
            if (!result.isProved()) {
                return result;
            }
        }
        // At least k keys reach the k-th largest lower bound, so a key that stays below it is not ranked.
        return compareKeys(keys, ranked, k, requireExactCounts, keys.findKthLowerBound(k), 0);
    }

    /** Omits the later keys whose upper bounds are below {@code threshold}, and gives the k-th key {@code assumedLead} over the others. */
    private VerificationResult compareKeys(
            KeyBounds keys, List<Bounds> ranked, int k, boolean requireExactCounts, long threshold, long assumedLead) {
        Set<Key> rankedKeys = ranked.stream().map(Bounds::key).collect(Collectors.toSet());
        List<Bounds> candidates = new ArrayList<>(ranked);
        // Each key below rank k is compared with the k-th only, so their ties, which can be many, stay unordered.
        keys.selectKeys(Math.max(1, threshold), threshold / CANDIDATE_DIVISOR).stream()
                .filter(bounds -> !rankedKeys.contains(bounds.key()))
                .sorted(BY_ESTIMATE)
                .forEach(candidates::add);

        Set<Key> unproved = new LinkedHashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            Bounds bounds = candidates.get(index);
            // If the k-th estimate is that of a dormant key, its lower bound of 0 precedes no candidate.
            if (index > 0 && (index < k || bounds.upper() >= threshold)) {
                Bounds predecessor = candidates.get(Math.min(index, k) - 1);
                if (!isOrderProved(predecessor, bounds, index < k ? 0 : assumedLead)) {
                    unproved.add(predecessor.key());
                    unproved.add(bounds.key());
                }
            }
            if (index < k && !isPublishable(bounds, requireExactCounts)) {
                unproved.add(bounds.key());
            }
        }
        if (untracked.count() > 0 && !precedesUntracked(candidates.get(k - 1).lower(), candidates.get(k - 1))) {
            unproved.add(candidates.get(k - 1).key());
        }
        int rankCount = Math.min(k, candidates.size());
        int prefixLength =
                unproved.isEmpty() ? rankCount : findPrefixLength(candidates, rankCount, threshold, requireExactCounts);
        return new VerificationResult(
                k, candidates, /* borderProved= */ true, unproved, prefixLength, null, keyCount, false);
    }

    /**
     * Returns the first index whose key is not proved to precede all later keys. Going up from the last rank, {@code
     * unorderedLimit} is the best position of a later key that the current one is not known to precede.
     */
    private int findPrefixLength(List<Bounds> candidates, int rankCount, long threshold, boolean requireExactCounts) {
        Position unorderedLimit = untracked.chooseBetter(new Position(threshold - 1, null));
        for (Bounds bounds : candidates.subList(rankCount, candidates.size())) {
            unorderedLimit = new Position(bounds.upper(), bounds.key()).chooseBetter(unorderedLimit);
        }
        int prefixLength = rankCount;
        for (int index = rankCount - 1; index >= 0; index--) {
            Bounds bounds = candidates.get(index);
            if (index + 1 < rankCount && !isOrderProved(bounds, candidates.get(index + 1), 0)) {
                Bounds next = candidates.get(index + 1);
                unorderedLimit = new Position(next.upper(), next.key()).chooseBetter(unorderedLimit);
            }
            if (unorderedLimit != null && unorderedLimit.isPrecededBy(bounds.lower(), bounds.key())) {
                unorderedLimit = null;
            }
            if (unorderedLimit != null || !isPublishable(bounds, requireExactCounts)) {
                prefixLength = index;
            }
        }
        return prefixLength;
    }

    private static boolean isPublishable(Bounds bounds, boolean requireExactCounts) {
        return bounds.lower() > 0 && (!requireExactCounts || bounds.lower() == bounds.upper());
    }

    private boolean precedesUntracked(long count, Bounds bounds) {
        return untracked.isPrecededBy(count, bounds.key());
    }

    private boolean isOrderProved(Bounds first, Bounds second, long assumedLead) {
        long lead = first.lower() + assumedLead - second.upper() + sums.getExtraLead(first.key(), second.key());
        return lead > 0 || (lead == 0 && first.key().compareTo(second.key()) < 0);
    }

    /** A limit in the ranking order: at most {@code count}, and at that count not before {@code key} unless it is null. */
    private record Position(long count, @Nullable Key key) {
        /** Returns true if {@code otherKey} with {@code otherCount} precedes every other key within this limit. */
        boolean isPrecededBy(long otherCount, Key otherKey) {
            return otherCount > count || (otherCount == count && key != null && otherKey.compareTo(key) <= 0);
        }

        Position chooseBetter(@Nullable Position other) {
            return other == null || (key == null ? count >= other.count : other.isPrecededBy(count, key))
                    ? this
                    : other;
        }
    }
}
