package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DormantKeys.DormantKey;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves a ranking from one certificate per site. Nothing is published except what this class proves.
 *
 * <p>It sums what the sites have certified, not what a plan asked of them, so the certificates may come from any mix
 * of plans and ticks. Its time is linear in the keys and in the entries of the sites that have changed. Of the dormant keys it visits only those near rank k.
 */
public final class Verifier {
    /** Nothing is proved over sites whose totals sum to more. Up to here no sum of bounds overflows. */
    public static final long MAX_TOTAL = 1L << 61;

    /** A key whose estimate is above the k-th count divided by this is a candidate, for the planner's sake. */
    private static final int CANDIDATE_DIVISOR = 4;

    /** Beyond k, this many dormant keys are candidates. That limits the keys that one round wakes. */
    private static final int EXTRA_DORMANT_CANDIDATES = 200;

    private static final Comparator<Bounds> BY_ESTIMATE_ONLY =
            Comparator.comparingLong(Bounds::estimate).reversed();
    private static final Comparator<Bounds> BY_ESTIMATE = BY_ESTIMATE_ONLY.thenComparing(Bounds::key);
    private static final Comparator<Bounds> BY_LOWER_BOUND =
            Comparator.comparingLong(Bounds::lower).reversed();
    private static final Comparator<Bounds> BY_UPPER_BOUND =
            Comparator.comparingLong(Bounds::upper).reversed().thenComparing(Bounds::key);

    private final DormantKeys dormantKeys;
    private final Map<Key, Total> totals = new HashMap<>();

    /** The certificates whose entries are in the sums, by site id. */
    private final Map<String, Certificate> certificates = new HashMap<>();

    /** For each ordered pair, how much more of a lead the order rules prove than the guards alone. */
    private final Map<Pair, Long> extraLeads = new HashMap<>();

    /** The added sites, by their index in {@link #dormantKeys}. */
    private final BitSet addedSites = new BitSet();

    /** By that index: what a dormant key adds to an upper bound in place of the site's border, apart from its offset. */
    private long[] dormantAdjustments;

    /** The best position that a key can have if no site tracks it. */
    private Position untracked = new Position(0, null);

    private long dormantExcessSum;
    private long totalSum;
    private boolean limitReached;

    public Verifier(DormantKeys dormantKeys) {
        this.dormantKeys = dormantKeys;
        dormantAdjustments = new long[dormantKeys.getSiteCount()];
    }

    /**
     * Makes {@code next}, by site id, the certificates to verify. The sums are exact integers, so subtracting a replaced
     * certificate gives the same state as starting anew, at a cost that follows the sites that have changed.
     */
    @SuppressWarnings("ReferenceEquality") // A certificate that is equal but not the same is only replaced needlessly.
    public void replaceAll(Map<String, Certificate> next) {
        List<String> replacedIds = certificates.keySet().stream()
                .filter(siteId -> certificates.get(siteId) != next.get(siteId))
                .toList();
        if (limitReached || 2 * replacedIds.size() > certificates.size()) {
            certificates.clear();
            totals.clear();
            extraLeads.clear();
        } else {
            replacedIds.forEach(siteId -> addEntries(Objects.requireNonNull(certificates.remove(siteId)), -1));
        }
        addedSites.clear();
        dormantAdjustments = new long[dormantKeys.getSiteCount()];
        untracked = new Position(0, null);
        dormantExcessSum = 0;
        totalSum = 0;
        limitReached = false;
        next.forEach(this::add);
    }

    /** Adds the certificate of one more site. */
    public void add(String siteId, Certificate certificate) {
        limitReached |=
                certificate.coverage().stopped() || certificate.coverage().total() > MAX_TOTAL - totalSum;
        if (limitReached) {
            return;
        }
        totalSum += certificate.coverage().total();
        long border = certificate.getBorder();
        Backlog backlog = certificate.backlog();
        // A key that reaches the sum of the borders reaches each of them, so it follows every tie key.
        Key tieKey = backlog.raisedBorder() > certificate.getPlannedBorder() ? backlog.tieKey() : null;
        boolean isLaterTieKey = tieKey != null && (untracked.key() == null || tieKey.compareTo(untracked.key()) > 0);
        untracked = new Position(untracked.count() + border, isLaterTieKey ? tieKey : untracked.key());
        int siteIndex = dormantKeys.findSiteIndex(siteId);
        if (siteIndex >= 0) {
            addedSites.set(siteIndex);
            dormantAdjustments[siteIndex] = backlog.dormantExcess() - border;
            dormantExcessSum += backlog.dormantExcess();
        }
        if (certificates.putIfAbsent(siteId, certificate) == null) {
            addEntries(certificate, 1);
        }
    }

    /** Returns true if a site has stopped counting, or the totals exceed {@link #MAX_TOTAL}. */
    public boolean isLimitReached() {
        return limitReached;
    }

    /**
     * Returns the proved top {@code k} over the sites added so far, or what is unproved.
     *
     * @param requireExactCounts true if a ranked key with a range of possible counts is unproved too
     */
    public VerificationResult verify(int k, boolean requireExactCounts) {
        if (limitReached) {
            return new VerificationResult(k, List.of(), /* borderProved= */ false, Set.of(), 0, null, totals.size());
        }
        List<Bounds> keys = computeBounds(k);
        List<Bounds> leaders = findFirst(keys, k, BY_ESTIMATE);
        int aboveBorderCount = (int) leaders.stream()
                .filter(bounds -> precedesUntracked(bounds.estimate(), bounds))
                .count();
        if (untracked.count() == 0 || aboveBorderCount == k) {
            return verifyOrder(keys, leaders, k, requireExactCounts);
        }
        VerificationResult aboveBorder = aboveBorderCount == 0
                ? null
                : verifyOrder(keys, leaders.subList(0, aboveBorderCount), aboveBorderCount, requireExactCounts);
        return new VerificationResult(k, leaders, /* borderProved= */ false, Set.of(), 0, aboveBorder, totals.size());
    }

    /** {@code sign} is -1 to subtract entries that were added before. */
    private void addEntries(Certificate certificate, int sign) {
        long border = certificate.getBorder();
        for (Entry entry : certificate.entries()) {
            addEntry(certificate, entry, border, sign);
        }
    }

    private void addEntry(Certificate certificate, Entry entry, long border, int sign) {
        Total total = totals.get(entry.key()); // Unlike computeIfAbsent, this is small enough to be inlined.
        if (total == null) {
            total = new Total();
            totals.put(entry.key(), total);
        }
        long estimate = certificate.getEstimate(entry);
        long upper = certificate.getUpperBound(entry);
        total.estimate += sign * estimate;
        total.lower += sign * certificate.getLowerBound(entry);
        total.upperLessBorders += sign * (upper - border);
        total.entryCount += sign;
        if (total.entryCount == 0) {
            totals.remove(entry.key());
        }

        int predecessorIndex = certificate.findIndex(entry.predecessor());
        if (predecessorIndex >= 0) {
            Entry predecessor = certificate.entries().get(predecessorIndex);
            long leadByRule =
                    certificate.getEstimate(predecessor) - estimate - certificate.getSlack(predecessor, entry);
            long leadByGuards = certificate.getLowerBound(predecessor) - upper;
            if (leadByRule > leadByGuards) {
                extraLeads.merge(
                        new Pair(predecessor.key(), entry.key()),
                        sign * (leadByRule - leadByGuards),
                        (sum, change) -> sum + change == 0 ? null : sum + change);
            }
        }
    }

    /**
     * Returns the bounds of every key with an entry, and of the dormant keys with the highest upper bounds. There are
     * more than k of those unless none is omitted, and a key that precedes one of them precedes every omitted key.
     */
    private List<Bounds> computeBounds(int k) {
        IdentityHashMap<BitSet, Long> adjustments = new IdentityHashMap<>();
        List<Bounds> keys = new ArrayList<>(totals.size());
        totals.forEach((key, total) -> keys.add(computeBounds(key, total, dormantKeys.find(key), adjustments)));
        int limit = k + EXTRA_DORMANT_CANDIDATES;
        Queue<Bounds> highest = new PriorityQueue<>(BY_UPPER_BOUND.reversed());
        for (NavigableSet<DormantKey> group : dormantKeys.getGroups()) {
            boolean isTooLow = highest.size() == limit
                    && group.first().total() + untracked.count() + dormantExcessSum
                            < highest.element().upper();
            if (isTooLow || !group.first().holders().intersects(addedSites)) {
                continue;
            }
            for (DormantKey dormant : group) {
                if (!totals.containsKey(dormant.key())
                        && !offer(
                                highest,
                                limit,
                                computeBounds(dormant.key(), new Total(), dormant, adjustments),
                                BY_UPPER_BOUND)) {
                    break;
                }
            }
        }
        keys.addAll(highest);
        keys.removeIf(bounds -> bounds.upper() == 0);
        return keys;
    }

    private Bounds computeBounds(
            Key key, Total total, @Nullable DormantKey dormant, IdentityHashMap<BitSet, Long> adjustments) {
        long upper = total.upperLessBorders + untracked.count();
        if (dormant == null || !dormant.holders().intersects(addedSites)) {
            return new Bounds(key, total.estimate, total.lower, upper, 0);
        }
        long adjustment = adjustments.computeIfAbsent(
                dormant.holders(),
                holders -> holders.stream()
                        .mapToLong(index -> dormantAdjustments[index])
                        .sum());
        return new Bounds(
                key,
                total.estimate + dormant.total(),
                total.lower,
                upper + dormant.total() + adjustment,
                dormant.total());
    }

    /** Checks that {@code ranked}, the first k of {@code keys} by estimate, are in order and precede all others. */
    private VerificationResult verifyOrder(List<Bounds> keys, List<Bounds> ranked, int k, boolean requireExactCounts) {
        // At least k keys reach the k-th largest lower bound, so a key that stays below it is not ranked.
        long threshold = ranked.size() < k
                ? 0
                : findFirst(keys, k, BY_LOWER_BOUND).get(k - 1).lower();
        Set<Key> rankedKeys = ranked.stream().map(Bounds::key).collect(Collectors.toSet());
        List<Bounds> candidates = new ArrayList<>(ranked);
        // Each key below rank k is compared with the k-th only, so their ties, which can be many, stay unordered.
        keys.stream()
                .filter(bounds ->
                        bounds.upper() >= Math.max(1, threshold) || bounds.estimate() > threshold / CANDIDATE_DIVISOR)
                .filter(bounds -> !rankedKeys.contains(bounds.key()))
                .sorted(BY_ESTIMATE_ONLY)
                .forEach(candidates::add);

        Set<Key> unproved = new LinkedHashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            Bounds bounds = candidates.get(index);
            if (index > 0) {
                Bounds predecessor = candidates.get(Math.min(index, k) - 1);
                if (!isOrderProved(predecessor, bounds)) {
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
                k, candidates, /* borderProved= */ true, unproved, prefixLength, null, totals.size());
    }

    /**
     * Returns the first index whose key is not proved to precede all later keys. Going up from the last rank, {@code
     * rival} is the best position of a later key that the current one is not known to precede.
     */
    private int findPrefixLength(List<Bounds> candidates, int rankCount, long threshold, boolean requireExactCounts) {
        Position rival = untracked.chooseBetter(new Position(threshold - 1, null));
        for (Bounds bounds : candidates.subList(rankCount, candidates.size())) {
            rival = new Position(bounds.upper(), bounds.key()).chooseBetter(rival);
        }
        int prefixLength = rankCount;
        for (int index = rankCount - 1; index >= 0; index--) {
            Bounds bounds = candidates.get(index);
            if (index + 1 < rankCount && !isOrderProved(bounds, candidates.get(index + 1))) {
                Bounds next = candidates.get(index + 1);
                rival = new Position(next.upper(), next.key()).chooseBetter(rival);
            }
            if (rival != null && rival.isPrecededBy(bounds.lower(), bounds.key())) {
                rival = null;
            }
            if (rival != null || !isPublishable(bounds, requireExactCounts)) {
                prefixLength = index;
            }
        }
        return prefixLength;
    }

    /** Returns the first {@code count} keys in {@code order}. There can be millions, so the others are not sorted. */
    private static List<Bounds> findFirst(List<Bounds> keys, int count, Comparator<Bounds> order) {
        Queue<Bounds> first = new PriorityQueue<>(order.reversed());
        keys.forEach(bounds -> offer(first, count, bounds, order));
        return first.stream().sorted(order).toList();
    }

    /** Returns false if {@code first} has {@code limit} keys that all precede {@code bounds}. */
    private static boolean offer(Queue<Bounds> first, int limit, Bounds bounds, Comparator<Bounds> order) {
        if (first.size() == limit) {
            if (order.compare(bounds, first.element()) >= 0) {
                return false;
            }
            first.remove();
        }
        return first.add(bounds);
    }

    private static boolean isPublishable(Bounds bounds, boolean requireExactCounts) {
        return bounds.lower() > 0 && (!requireExactCounts || bounds.lower() == bounds.upper());
    }

    private boolean precedesUntracked(long count, Bounds bounds) {
        return untracked.isPrecededBy(count, bounds.key());
    }

    private boolean isOrderProved(Bounds first, Bounds second) {
        long lead = first.lower() - second.upper() + extraLeads.getOrDefault(new Pair(first.key(), second.key()), 0L);
        return lead > 0 || (lead == 0 && first.key().compareTo(second.key()) < 0);
    }

    private record Pair(Key first, Key second) {}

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

    /** One key's sums over its entries. */
    private static final class Total {
        int entryCount;
        long estimate;
        long lower;

        /** Less the borders of the sites that track the key, so that adding all borders gives its upper bound. */
        long upperLessBorders;
    }
}
