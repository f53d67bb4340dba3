package io.edgetopk.protocol.certificate;

import static java.lang.Math.addExact;
import static java.lang.Math.subtractExact;

import io.edgetopk.protocol.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves a ranking from one certificate per site. Nothing is published except what this class proves.
 *
 * <p>It sums what the sites have certified, not what a plan asked of them, so the certificates may come from any mix
 * of plans and ticks.
 */
public final class Verifier {
    private static final Comparator<Total> BY_ESTIMATE_ONLY =
            Comparator.<Total>comparingLong(total -> total.estimate).reversed();
    private static final Comparator<Total> BY_ESTIMATE = BY_ESTIMATE_ONLY.thenComparing(total -> total.key);
    private static final Comparator<Total> BY_LOWER_BOUND =
            Comparator.<Total>comparingLong(total -> total.lower).reversed();

    private final Map<Key, Total> totals = new HashMap<>();

    /** For each ordered pair, how much more of a lead the order rules prove than the guards alone. */
    private final Map<Pair, Long> extraLeads = new HashMap<>();

    private long borderSum;

    /** Adds the certificate of one more site. */
    public void add(Certificate certificate) {
        long border = certificate.getBorder();
        borderSum = addExact(borderSum, border);
        for (Entry entry : certificate.entries()) {
            Total total = totals.get(entry.key()); // Unlike computeIfAbsent, this is small enough to be inlined.
            if (total == null) {
                total = new Total(entry.key());
                totals.put(entry.key(), total);
            }
            long estimate = certificate.getEstimate(entry);
            long upper = certificate.getUpperBound(entry);
            total.estimate = addExact(total.estimate, estimate);
            total.lower = addExact(total.lower, certificate.getLowerBound(entry));
            total.upperLessBorders = addExact(total.upperLessBorders, upper - border);

            int predecessorIndex = certificate.findIndex(entry.predecessor());
            if (predecessorIndex >= 0) {
                Entry predecessor = certificate.entries().get(predecessorIndex);
                long leadByRule =
                        certificate.getEstimate(predecessor) - estimate - certificate.getSlack(predecessor, entry);
                long leadByGuards = certificate.getLowerBound(predecessor) - upper;
                if (leadByRule > leadByGuards) {
                    extraLeads.merge(
                            new Pair(predecessor.key(), entry.key()), leadByRule - leadByGuards, Math::addExact);
                }
            }
        }
    }

    /**
     * Returns the proved top {@code k} over the sites added so far, or what is unproved.
     *
     * @param requireExactCounts true if a ranked key with a range of possible counts is unproved too
     * @throws ArithmeticException if a total does not fit in a long
     */
    public VerificationResult verify(int k, boolean requireExactCounts) {
        // An untracked key can win a tie, so the borders must sum to strictly less than the k-th count.
        List<Total> leaders = findFirst(totals.values(), k, BY_ESTIMATE_ONLY);
        if (borderSum > 0 && (leaders.size() < k || borderSum >= leaders.get(k - 1).estimate)) {
            return new VerificationResult(k, toBounds(leaders), /* borderProved= */ false, Set.of(), totals.size());
        }

        // At least k keys reach the k-th largest lower bound, so a key that stays below it is not ranked. It remains a
        // candidate only if it is near enough to interest the planner.
        long threshold = leaders.size() < k
                ? 0
                : findFirst(totals.values(), k, BY_LOWER_BOUND).get(k - 1).lower;
        List<Total> candidates = sortCandidates(
                totals.values().stream()
                        .filter(total ->
                                getUpperBound(total) >= Math.max(1, threshold) || total.estimate > threshold / 4)
                        .toList(),
                k);

        Set<Key> unproved = new LinkedHashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            Total total = candidates.get(index);
            if (index > 0) {
                Total predecessor = candidates.get(Math.min(index, k) - 1);
                if (!isOrderProved(predecessor, total)) {
                    unproved.add(predecessor.key);
                    unproved.add(total.key);
                }
            }
            if (index < k && (total.lower == 0 || (requireExactCounts && total.lower != getUpperBound(total)))) {
                unproved.add(total.key);
            }
        }
        if (borderSum > 0 && borderSum >= candidates.get(k - 1).lower) {
            unproved.add(candidates.get(k - 1).key);
        }
        return new VerificationResult(k, toBounds(candidates), /* borderProved= */ true, unproved, totals.size());
    }

    /** Returns the first {@code count} totals in {@code order}. There can be millions, so the others are not sorted. */
    private static List<Total> findFirst(Collection<Total> totals, int count, Comparator<Total> order) {
        Queue<Total> first = new PriorityQueue<>(order.reversed());
        for (Total total : totals) {
            if (first.size() < count) {
                first.add(total);
            } else if (order.compare(total, first.element()) < 0) {
                first.remove();
                first.add(total);
            }
        }
        return first.stream().sorted(order).toList();
    }

    /** Each key below rank k is compared with the k-th only, so their ties, which can be many, stay unordered. */
    private static List<Total> sortCandidates(List<Total> candidates, int k) {
        List<Total> ranked = findFirst(candidates, k, BY_ESTIMATE);
        Set<Total> rankedSet = new HashSet<>(ranked);
        Stream<Total> others = candidates.stream().filter(total -> !rankedSet.contains(total));
        return Stream.concat(ranked.stream(), others.sorted(BY_ESTIMATE_ONLY)).toList();
    }

    private List<VerificationResult.Bounds> toBounds(List<Total> selected) {
        return selected.stream()
                .map(total ->
                        new VerificationResult.Bounds(total.key, total.estimate, total.lower, getUpperBound(total)))
                .toList();
    }

    private boolean isOrderProved(Total first, Total second) {
        long lead = addExact(
                subtractExact(first.lower, getUpperBound(second)),
                extraLeads.getOrDefault(new Pair(first.key, second.key), 0L));
        return lead > 0 || (lead == 0 && first.key.compareTo(second.key) < 0);
    }

    private long getUpperBound(Total total) {
        return addExact(total.upperLessBorders, borderSum);
    }

    private record Pair(Key first, Key second) {}

    /** One key's sums over the sites. */
    private static final class Total {
        final Key key;
        long estimate;
        long lower;

        /** Less the borders of the sites that track the key, so that adding all borders gives its upper bound. */
        long upperLessBorders;

        Total(Key key) {
            this.key = key;
        }
    }
}
